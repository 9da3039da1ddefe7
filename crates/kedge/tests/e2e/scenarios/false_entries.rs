//! What keepers make of entries that the service key and a replica's key sign, but no leader made.

use std::sync::Arc;

use kedge_books::{Change, Executor, Member, NewAccount, Plan, Proposal, Request, Signer, State};
use kedge_node::host::{KeyFolder, Vault};
use kedge_protocol::Request as _;
use kedge_protocol::keeper::{Delivery, Keep, SignList};
use kedge_store::{Entry, EntryId, Index, LocalDisk, Payload, Tail};
use kedge_trust::{
    Anchor, BlockHeader, Checkpoint, Code, Fingerprint, Format, KeeperList, OwnKey, Roster, Seqno,
    ServiceKey, Signed, Statement, Term,
};

use super::rights::{ask, key_at, key_of};
use crate::harness::{Cluster, Witness, eventually};

/// Makes blocks that follow the keepers' log, with the key of a replica that has stopped.
struct Forger {
    executor: Executor,
    signer: Signer,
    last: EntryId,
    identity: Fingerprint,
}

impl Forger {
    fn take_over() -> (Cluster, Witness, Self) {
        Self::take_over_after(|_| ())
    }

    fn take_over_after(prepare: impl FnOnce(&Cluster)) -> (Cluster, Witness, Self) {
        let flags = "--replicas 3 --keepers 3 --banks 1 --operators 3 --operators-needed 2 \
                     --banks-follow approved";
        let cluster = Cluster::up(flags);
        let witness = Witness::of(&cluster);
        witness.pay(3);
        prepare(&cluster);
        let paid = cluster.change("directory").ok()["as_of"].as_u64().unwrap();
        for keeper in cluster.keepers() {
            let has_all =
                || (cluster.wait_open(&keeper)["commit"].as_u64() >= Some(paid)).then_some(());
            eventually("the keeper has the payments", has_all);
        }
        cluster.replicas().iter().for_each(|node| node.kill());
        let anchor = Anchor::from_pem(&std::fs::read(cluster.identity()).unwrap()).unwrap();
        let (identity, disk) = (
            anchor.fingerprint(),
            LocalDisk::new(&cluster.keepers()[0].data),
        );
        let log = Tail::read(&disk, &identity).unwrap().unwrap();
        let mut executor = Executor::new(State::empty());
        for block in log.entries().filter_map(Entry::block) {
            executor.replay(block).unwrap();
            executor.commit();
        }
        let keys = KeyFolder(cluster.replicas()[0].data.parent().unwrap().into());
        let signer = Signer {
            key: Arc::new(keys.get(&identity).unwrap().unwrap()),
            ledger: log.head().ledger,
            epoch: log.head().epoch,
        };
        let last = log.last_id().unwrap();
        (
            cluster,
            witness,
            Self {
                executor,
                signer,
                last,
                identity,
            },
        )
    }

    /// The next entry. If it `closes` its segment, which is not full, it does not execute.
    fn entry(&self, requests: &[Request], closes: bool) -> Entry {
        let (mut executor, term) = (self.executor.clone(), self.last.term);
        let (mut block, _) = executor.execute(requests, &self.signer, term);
        block.closes = closes.then(|| executor.commit().frontier().clone());
        let index = Index::after(Some(self.last));
        Entry {
            id: EntryId { term, index },
            payload: Payload::Block(block.into()),
        }
    }

    /// An executor asks for no approval in a block that begins as an opening does.
    fn changing(&self, changes: Vec<Change>) -> Entry {
        let (ledger, key) = (self.signer.ledger, self.signer.key.public());
        let entry = self.entry(
            &[Request::Genesis { ledger, key }, Request::Changes(changes)],
            false,
        );
        assert!(entry.block().unwrap().count > 1);
        entry
    }

    /// The next entry, with the one leaf that `request` leaves where nobody must sign.
    fn inventing(&self, request: Request) -> Entry {
        let (name, key) = ("bank01".into(), Fingerprint([7; 32]));
        let requests = [
            Request::Changes(vec![Change::AddBank { name, key }]),
            request,
        ];
        let mut elsewhere = Executor::new(State::new(Format::V4));
        let (made, _) = elsewhere.execute(&requests, &self.signer, Term(1));
        let mut entry = self.entry(&[Request::Changes(vec![Change::TimePassed])], false);
        let (block, record) = (entry.block_mut().unwrap(), made.records().nth(1).unwrap());
        let (length, seqno) = (
            (record.len() as u16).to_le_bytes(),
            block.first.0.to_be_bytes(),
        );
        (block.count, block.records) = (1, [&length[..], &seqno, &record[8..]].concat().into());
        let mut tree = self.executor.state().frontier().clone();
        tree.push(block.leaf_hashes()[0]);
        let header = BlockHeader {
            size: block.last(),
            root: tree.root(),
            ..BlockHeader::peek(&block.signature).unwrap()
        };
        block.signature = header.sign(&self.signer.key);
        entry
    }

    fn opening_an_account(&self, closes: bool) -> Entry {
        let account = NewAccount {
            id: "forged".into(),
            bank: "bank01".into(),
            currency: "EUR".into(),
            credit_limit: 0,
        };
        self.entry(&[Request::accounts(vec![account]).unwrap()], closes)
    }

    fn delivery(&self, entry: &Entry) -> Delivery {
        let after = Checkpoint::of(self.executor.committed().frontier());
        Delivery::new(after, vec![entry.clone()].into(), &self.signer.key)
    }

    /// Where each keeper's log ends after the holder of `credentials` has made that delivery.
    fn deliver(
        &self,
        cluster: &Cluster,
        credentials: &str,
        delivery: impl Fn() -> Delivery,
    ) -> Vec<Result<Seqno, Code>> {
        let caller = key_at(&cluster.dir().join(credentials));
        let end_on = |keeper| {
            let keep = Keep {
                released: None,
                delivery: Some(delivery()),
                pulse: None,
            };
            Ok(ask(&caller, keeper, &keep.under(self.identity))?
                .end
                .unwrap()
                .seqno)
        };
        cluster.keepers().iter().map(end_on).collect()
    }
}

const REPLICA: &str = "nodes/replica1/node";

#[test]
fn the_replicas_keys_and_one_operators_change_neither_the_keepers_nor_the_operators() {
    let (cluster, _, forger) = Forger::take_over();
    let key = Fingerprint([7; 32]);
    let (name, url) = ("keeper9".into(), "https://127.0.0.1:1".into());
    let stranger = Member { name, url, key };
    let pem = std::fs::read(cluster.dir().join("operators/operator1.key")).unwrap();
    let directory = forger.executor.state().directory();
    for change in [
        Change::AddKeeper(stranger.clone()),
        Change::AddOperator { key },
        Change::OperatorsNeeded(1),
    ] {
        let (version, plan) = (
            directory.threshold().version,
            Plan::Changes(vec![change.clone()]),
        );
        let approval = Proposal::new(forger.identity, version, plan)
            .approval()
            .statement;
        let by_one =
            Change::Approved(Signed::by(&OwnKey::from_pem(&pem).unwrap(), approval).into());
        for changes in [vec![change.clone()], vec![by_one, change]] {
            let entry = forger.changing(changes);
            let ends = forger.deliver(&cluster, REPLICA, || forger.delivery(&entry));
            assert_eq!(ends, [Err(Code::NotApproved); 3]);
        }
    }

    let list = directory.keeper_list(&forger.identity).unwrap();
    let keepers = [&list.keepers[..], &[(&stranger).into()]].concat();
    let next = SignList(KeeperList::after(
        Some(list),
        list.ledger,
        list.identity,
        keepers,
    ));
    let (call, replica) = (next.under(forger.identity), key_of(&cluster.replicas()[0]));
    for keeper in cluster.keepers() {
        assert!(ask(&replica, &keeper, &call).is_err());
        assert!((cluster.wait_open(&keeper)["alarms"].to_string()).contains("no sound leader"));
    }
}

/// Lists and rosters need no approval, and an identity's first of each needs no signature either.
#[test]
fn keepers_take_no_list_or_roster_of_an_identity_that_he_has_made_up() {
    let (cluster, _, forger) = Forger::take_over();
    let records = forger.executor.state().directory().lineage();
    let (roster, list) = (
        records.last_roster().unwrap(),
        records.last_keeper_list().unwrap(),
    );
    let identity = Fingerprint([7; 32]);
    let his = KeeperList::after(Some(list), list.ledger, identity, roster.replicas.clone());
    let elsewhere = Roster {
        identity,
        version: roster.version + 1,
        previous: Some(roster.hash()),
        ..roster.clone()
    };
    let elsewhere = Change::Roster(Signed::new(elsewhere).into());
    for changes in [
        vec![
            elsewhere.clone(),
            Change::KeeperList(Signed::new(his).into()),
        ],
        vec![elsewhere],
    ] {
        let entry = forger.changing(changes);
        let ends = forger.deliver(&cluster, REPLICA, || forger.delivery(&entry));
        assert_eq!(ends, [Err(Code::NotApproved); 3]);
    }
}

#[test]
fn keepers_take_no_block_that_another_key_signed_or_that_has_other_transactions() {
    let (cluster, _, mut forger) = Forger::take_over();
    let sound = forger.opening_an_account(false);
    let mut swapped = forger.entry(&[Request::Changes(vec![Change::TimePassed])], false);
    let block = swapped.block_mut().unwrap();
    block.signature = sound.block().unwrap().signature.clone();
    let key = std::mem::replace(
        &mut forger.signer.key,
        Arc::new(ServiceKey::from_seed([7; 32])),
    );
    let by_another = forger.opening_an_account(false);
    forger.signer.key = key;

    for entry in [by_another, swapped] {
        let ends = forger.deliver(&cluster, REPLICA, || forger.delivery(&entry));
        assert!(ends.iter().all(Result::is_err), "{ends:?}");
    }
    for keeper in cluster.keepers() {
        assert!((cluster.wait_open(&keeper)["alarms"].to_string()).contains("no sound leader"));
    }
    let ends = forger.deliver(&cluster, REPLICA, || forger.delivery(&sound));
    assert_eq!(ends, [Ok(forger.executor.tip().next()); 3]);
}

#[test]
fn keepers_take_entries_only_from_a_replica_and_as_the_service_key_committed_them() {
    let (cluster, _, forger) = Forger::take_over();
    let entry = forger.opening_an_account(false);
    let sound = || forger.delivery(&entry);
    let renumbered = || {
        let mut delivery = sound();
        let mut entries = delivery.entries.to_vec();
        entries[0].id.term = Term(99);
        delivery.entries = entries.into();
        delivery
    };
    assert_eq!(
        forger.deliver(&cluster, "operators/operator1", sound),
        [Err(Code::NotAdmitted); 3]
    );
    assert_eq!(
        forger.deliver(&cluster, REPLICA, renumbered),
        [Err(Code::BadRequest); 3]
    );
    assert_eq!(
        forger.deliver(&cluster, REPLICA, sound),
        [Ok(forger.executor.tip().next()); 3]
    );
}

#[test]
fn no_keeper_holds_a_block_that_does_not_execute_and_a_recovery_leaves_it_out() {
    let (cluster, witness, forger) = Forger::take_over();
    let entry = forger.opening_an_account(true);
    let ends = forger.deliver(&cluster, REPLICA, || forger.delivery(&entry));
    assert!(
        !ends.contains(&Ok(forger.executor.tip().next())),
        "{ends:?}"
    );
    for keeper in cluster.keepers() {
        eventually("the keeper refuses the block", || {
            let alarms = cluster.status(&keeper)?["alarms"].to_string();
            alarms.contains("has refused it").then_some(())
        });
    }

    cluster.replicas().iter().for_each(|node| node.empty_disk());
    cluster.carry_out(|| cluster.command("recover"));
    witness.check();
    witness.pay(1);
}

#[test]
fn where_all_must_sign_no_keeper_holds_what_he_invents_and_a_recovery_keeps_all_from_before() {
    let (cluster, witness, forger) = Forger::take_over_after(|cluster| {
        cluster.carry_out(|| cluster.change("policy --require-signatures all"));
    });
    let bank = "bank01";
    let inventions = [
        Request::cancel(bank, "forged".parse().unwrap()).with_ids_unchecked(),
        Request::Changes(vec![Change::Stop { bank: bank.into() }]),
        Request::Changes(vec![Change::Reopened]),
    ];
    let entries = inventions.map(|it| forger.inventing(it));
    let (replica, last) = (key_at(&cluster.dir().join(REPLICA)), forger.executor.tip());
    for (keeper, entry) in cluster.keepers().iter().zip(entries) {
        let keep = Keep {
            released: None,
            delivery: Some(forger.delivery(&entry)),
            pulse: None,
        };
        let shown = ask(&replica, keeper, &keep.under(forger.identity));
        assert!(!shown.is_ok_and(|it| it.end.unwrap().seqno > last));
        eventually("the keeper refuses the block", || {
            let alarms = cluster.status(keeper)?["alarms"].to_string();
            (alarms.contains("must sign") && alarms.contains("has refused it")).then_some(())
        });
    }

    cluster.replicas().iter().for_each(|node| node.empty_disk());
    cluster.carry_out(|| cluster.command("recover"));
    assert_eq!(witness.check()[last.0 as usize]["kind"], "endorsement");
}
