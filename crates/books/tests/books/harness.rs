//! Small builders that let the tests read as stories.

use std::sync::Arc;

use kedge_books::*;
use kedge_trust::merkle::{Frontier, leaf_hash};
use kedge_trust::{
    Completeness, Endorsement, Epoch, Evidence, Fingerprint, Format, Hash, LedgerId, Link,
    ProvenEvidence, Receipt, Seqno, ServiceKey, Term, Time, leaf,
};

pub const TERM: Term = Term(1);

pub fn signer() -> Signer {
    Signer {
        key: Arc::new(ServiceKey::from_seed([1; 32])),
        ledger: LedgerId([2; 16]),
        epoch: Epoch(0),
    }
}

pub fn key(number: u8) -> Fingerprint {
    Fingerprint([number; 32])
}

pub fn add_bank(name: &str, number: u8) -> Change {
    Change::AddBank {
        name: name.into(),
        key: key(number),
    }
}

pub fn account(id: &str, bank: &str, currency: &str, credit_limit: u64) -> NewAccount {
    NewAccount {
        id: id.into(),
        bank: bank.into(),
        currency: currency.into(),
        credit_limit,
    }
}

pub fn open(accounts: impl IntoIterator<Item = NewAccount>) -> Request {
    Request::accounts(accounts.into_iter().collect()).unwrap()
}

pub fn payment(from: &str, to: &str, amount: u64) -> Payment {
    Payment {
        from: from.into(),
        to: to.into(),
        amount,
        currency: "EUR".into(),
        ..Payment::default()
    }
}

pub fn pay(bank: &str, channel: &str, sequence: u64, payments: &[Payment]) -> Request {
    Request::Payments(Batch::new(bank, channel, sequence, payments).unwrap())
}

/// An executor that keeps every block it commits, with a shadow that follows.
#[derive(Clone)]
pub struct Leader {
    pub executor: Executor,
    pub shadow: Shadow,
    pub blocks: Vec<Block>,
    /// Its clock, which moves on by a second with each block.
    pub time: Time,
    secret: Hash,
    signer: Signer,
}

impl Leader {
    pub fn empty() -> Self {
        Self::empty_in(Format::V1)
    }

    pub fn empty_in(format: Format) -> Self {
        Self {
            time: Time::from_millis(1_800_000_000_250),
            secret: Hash::sha256(b"the leader's"),
            executor: Executor::new(State::new(format)),
            shadow: Shadow::new(State::empty()),
            blocks: Vec::new(),
            signer: signer(),
        }
    }

    /// Two banks: `north` owns `n1` (with 100 of credit) and `n2`, and `south` owns `s1`.
    pub fn small() -> Self {
        Self::small_in(Format::V1)
    }

    pub fn small_in(format: Format) -> Self {
        let mut leader = Self::empty_in(format);
        leader.commit(&[
            Request::Changes(vec![add_bank("north", 1), add_bank("south", 2)]),
            open([
                account("n1", "north", "EUR", 100),
                account("n2", "north", "EUR", 0),
                account("s1", "south", "EUR", 0),
            ]),
        ]);
        leader
    }

    pub fn execute(&mut self, requests: &[Request]) -> (Block, Vec<Reply>) {
        self.execute_at(Time::from_millis(self.time.millis() + 1000), requests)
    }

    pub fn execute_at(&mut self, time: Time, requests: &[Request]) -> (Block, Vec<Reply>) {
        (self.time, self.secret) = (time, Hash::sha256(&self.secret.0));
        let stamp = Stamp {
            time: self.time,
            secret: self.secret.0,
        };
        self.executor
            .execute_stamped(requests, &self.signer, TERM, stamp)
    }

    /// The request with which a recovery would begin `epoch` here.
    pub fn recovery(&self, epoch: Epoch, is_loss: bool) -> Request {
        let (disks, of, after) = (1, 1, self.executor.tip());
        let claims = Endorsement {
            ledger: self.signer.ledger,
            epoch,
            previous: self.signer.key.public(),
            previous_link: None,
            first: Seqno(1),
            last: after,
            root: self.executor.state().frontier().root(),
            completeness: match is_loss {
                true => Completeness::LossAccepted { disks, of, after },
                false => Completeness::Quorum { disks, of },
            },
            operators_replaced: false,
        };
        Request::Endorsement(Link::sign(&claims, &ServiceKey::from_seed([3; 32])))
    }

    pub fn with_other_secrets(self) -> Self {
        Self {
            secret: Hash::sha256(b"somebody else's"),
            ..self
        }
    }

    pub fn commit_oldest(&mut self) {
        let committed = self.executor.commit();
        self.shadow.apply(&committed);
        self.blocks.push(committed.block);
    }

    pub fn commit(&mut self, requests: &[Request]) -> Vec<Reply> {
        let (_, replies) = self.execute(requests);
        self.commit_oldest();
        replies
    }

    pub fn ask(&mut self, request: Request) -> Reply {
        self.commit(&[request]).remove(0)
    }

    pub fn balance(&self, id: &str) -> i64 {
        self.executor.committed().account(id).unwrap().balance
    }

    /// Another executor that has replayed all that this one committed.
    pub fn follower(&self) -> Executor {
        let mut follower = Executor::new(State::empty());
        for block in &self.blocks {
            follower.replay(block).unwrap();
            follower.commit();
        }
        follower
    }
}

/// Evidence as the verifier hands it over, proved under a made-up tree.
pub fn proven(evidence: &Evidence) -> ProvenEvidence {
    let Signer { key, ledger, epoch } = signer();
    let at = evidence.seqno.next();
    let mut leaf = Vec::new();
    leaf::put_header(&mut leaf, at, leaf::Kind::Evidence);
    leaf.extend(evidence.encode());
    let path = vec![leaf_hash(b"earlier"); evidence.seqno.0.count_ones() as usize];
    let mut tree = Frontier::from_parts(evidence.seqno.0, path.clone()).unwrap();
    tree.push(leaf_hash(&leaf));
    let receipt = Receipt::sign(
        &key,
        ledger,
        epoch,
        Seqno(tree.size()),
        tree.root(),
        &leaf,
        path,
    );
    receipt
        .verify(&key.anchor(ledger, epoch), None)
        .unwrap()
        .evidence()
        .unwrap()
}

/// A state's pieces, as a loader would have them.
pub fn pieces(state: &State) -> Vec<Piece> {
    let decode = |id| Piece::decode(id, state.piece(id).unwrap()).unwrap();
    let outline = state.clone().outline();
    outline
        .pieces
        .iter()
        .map(|entry| decode(entry.id))
        .collect()
}
