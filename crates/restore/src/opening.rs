//! How an epoch's log begins: its members, then one block, both of term 0.
//!
//! The block holds the genesis record or the endorsement, any changes to the directory, and the
//! evidence for the last cuts of the epoch before. An identity whose log holds no more than this
//! has not opened.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_books::{Block, Change, Executor, Reply, Request, Signer, Stamp, State};
use kedge_store::{Disk, Entry, EntryId, Head, Index, Membership, Payload, Tail, write_atomic};
use kedge_trust::{
    BlockHeader, Completeness, Endorsement, Evidence, Format, Link, Seqno, ServiceKey, Term,
};
use serde::{Deserialize, Serialize};

use crate::{Error, evidence_in};

/// The first open segment of an epoch, as yet in memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstSegment {
    pub head: Head,
    pub entries: Vec<Entry>,
}

/// What a recovery decides about the epoch that it opens.
#[derive(Clone, Debug)]
pub struct EpochPlan {
    pub completeness: Completeness,
    pub operators_replaced: bool,
    pub membership: Membership,
    pub changes: Vec<Change>,
    /// For those of the parent's cuts that its own ledger has no evidence of.
    pub evidence: Vec<Evidence>,
}

impl FirstSegment {
    /// The opening of a new ledger.
    pub fn genesis(
        signer: &Signer,
        membership: Membership,
        changes: Vec<Change>,
    ) -> Result<Self, Error> {
        Self::genesis_in(Format::NEWEST, signer, membership, changes)
    }

    /// The opening of a new ledger in any format, as a synthetic history may have.
    pub fn genesis_in(
        format: Format,
        signer: &Signer,
        membership: Membership,
        changes: Vec<Change>,
    ) -> Result<Self, Error> {
        let genesis = Request::Genesis {
            ledger: signer.ledger,
            key: signer.key.public(),
        };
        let head = Head::genesis(format, signer.ledger, signer.key.public());
        let requests = [genesis, Request::Changes(changes)];
        Self::sign(
            &mut Executor::new(State::new(format)),
            signer,
            head,
            membership,
            &requests,
        )
    }

    /// Endorses the epoch that `parent` is the last head of, as ending where `executor` stands, and opens
    /// the next. The executor is left as it was. A signer must do this only once.
    pub fn after(
        executor: &mut Executor,
        parent: &Head,
        signer: &Signer,
        epoch_plan: EpochPlan,
    ) -> Result<Self, Error> {
        let claims = Endorsement {
            operators_replaced: epoch_plan.operators_replaced,
            ..endorsement(parent, executor.state(), epoch_plan.completeness)
        };
        let link = Link::sign(&claims, &signer.key);
        let requests = requests_after(&link, epoch_plan.changes, epoch_plan.evidence);
        let head = parent.next_epoch(executor.state().frontier(), signer.key.public(), link);
        Self::sign(executor, signer, head, epoch_plan.membership, &requests)
    }

    /// Whether [`Self::after`] makes these very entries of `membership` and `changes`, where `executor` stands.
    /// Its minter chooses only the secret, and the cuts of which it has evidence. The head, the link, the
    /// signature and those digests are checked as it is stored.
    pub fn is_made_of(
        &self,
        executor: &mut Executor,
        membership: Membership,
        changes: Vec<Change>,
    ) -> bool {
        let Some((link, block)) = self.head.link.as_ref().zip(self.block()) else {
            return false;
        };
        let cuts = BTreeMap::from_iter(evidence_in(self).map(|it| (it.seqno, it)));
        let requests = requests_after(link, changes, cuts.into_values());
        // Only the header's signature depends on the key.
        let stand_in = Signer {
            key: Arc::new(ServiceKey::from_seed([0; 32])),
            ledger: self.head.ledger,
            epoch: self.head.epoch,
        };
        let stamp = Stamp {
            time: executor.state().time(),
            secret: block.stamp.map(|it| it.secret).unwrap_or_default(),
        };
        let (mut due, _) = executor.execute_stamped(&requests, &stand_in, Term(0), stamp);
        executor.rollback();
        let header = std::mem::replace(&mut due.signature, block.signature.clone());
        BlockHeader::peek(&header).ok() == BlockHeader::peek(&block.signature).ok()
            && self.entries == entries(membership, due)
    }

    fn sign(
        executor: &mut Executor,
        signer: &Signer,
        head: Head,
        membership: Membership,
        requests: &[Request],
    ) -> Result<Self, Error> {
        let (block, replies) = executor.execute(requests, signer, Term(0));
        executor.rollback();
        for reply in replies {
            if let Reply::Changes(Err(refusal)) = reply {
                return Err(Error::BadOpening(refusal));
            }
        }
        Ok(FirstSegment {
            head,
            entries: entries(membership, block),
        })
    }

    /// The opening as a log.
    pub fn tail(&self) -> Tail {
        Tail::new(self.head.clone(), self.entries.clone())
    }

    /// The opening block, if the entries are those of an opening.
    pub(crate) fn block(&self) -> Option<&Block> {
        let [
            Entry {
                payload: Payload::Members(membership),
                ..
            },
            second,
        ] = self.entries.as_slice()
        else {
            return None;
        };
        second
            .block()
            .filter(|block| self.entries == entries(membership.decode(), (*block).clone()))
    }

    /// Durably writes the epoch's first open file, whole or not at all. It replaces any file of
    /// that name, so it is only for a disk on which this identity has no log yet.
    pub fn write(&self, disk: &dyn Disk) -> Result<(), Error> {
        let mut bytes = self.head.encode();
        self.entries
            .iter()
            .for_each(|entry| entry.encode(&mut bytes));
        write_atomic(disk, &self.head.open_name().to_string(), &bytes)
            .map_err(|error| Error::storage(disk, error))
    }
}

/// What the successor of `parent`'s identity must say of it, if its epoch ends in the state `end`.
pub(crate) fn endorsement(parent: &Head, end: &State, completeness: Completeness) -> Endorsement {
    Endorsement {
        ledger: parent.ledger,
        epoch: parent.epoch.next(),
        previous: parent.key,
        first: parent
            .link
            .as_ref()
            .map_or(Seqno(1), |link| link.claims().last.next()),
        last: end.seqno(),
        root: end.frontier().root(),
        previous_link: parent.link.as_ref().map(Link::hash),
        completeness,
        operators_replaced: false,
    }
}

fn requests_after(
    link: &Link,
    changes: Vec<Change>,
    evidence: impl IntoIterator<Item = Evidence>,
) -> Vec<Request> {
    let first = [
        Request::Endorsement(link.clone()),
        Request::Changes(changes),
    ];
    let evidence = evidence.into_iter().map(Request::Evidence);
    first.into_iter().chain(evidence).collect()
}

fn entries(membership: Membership, block: Block) -> Vec<Entry> {
    let entry = |(index, payload)| Entry {
        id: EntryId {
            term: Term(0),
            index: Index(index),
        },
        payload,
    };
    (0..)
        .zip([
            Payload::Members(membership.into()),
            Payload::Block(block.into()),
        ])
        .map(entry)
        .collect()
}
