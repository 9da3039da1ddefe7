//! The log that a mirror keeps, and gives to a recovery.

use std::sync::Arc;

use kedge_api::feed::Source;
use kedge_api::service::Service;
use kedge_books::{Change, Member};
use kedge_protocol::{
    AskSource, Connection, ListUnsealed, ReadFile, Refusal, SourceReport, TypedCall,
};
use kedge_store::{Disk, FileSource, LEDGER, OpenSegment, SET_ASIDE, Sealed, Tail};
use kedge_trust::{BlockHeader, Checkpoint, Fingerprint, Seqno};
use tokio::time::sleep;

use super::fleet::{Fleet, Running, until};
use super::ledger::{BANK, SNAPSHOT_EVERY};
use super::network::Through;
use super::seconds;
use crate::relay::{Gatherer, runs_of};

const OPERATOR: Fingerprint = Fingerprint([5; 32]);
const EMPTY_MACHINE: Fingerprint = Fingerprint([6; 32]);

fn kept(running: &Running) -> Vec<OpenSegment> {
    let disk = &*running.disk;
    let read = |(name, length): (String, u64)| match Sealed::open(disk, &name, length) {
        Ok(sealed) => vec![OpenSegment {
            head: sealed.head().clone(),
            entries: sealed.entries(disk).unwrap().into(),
        }],
        Err(_) => Tail::of_file(disk, &name).unwrap().segments,
    };
    let files = disk.list(LEDGER).unwrap();
    files.into_iter().flat_map(read).collect()
}

/// The ledger's own segments, from where `running`'s begin.
fn expected(fleet: &Fleet, running: &Running) -> Vec<OpenSegment> {
    let mut segments = fleet.ledger.segments();
    let first = kept(running)[0].head.first();
    segments.retain(|segment| segment.head.first() >= first);
    segments
}

async fn go_on(fleet: &Fleet, running: &[Running], segments: usize) {
    for _ in 0..segments * 2 {
        fleet.ledger.idle();
        fleet.ledger.pay(SNAPSHOT_EVERY / 2);
        sleep(seconds(1) / 10).await;
    }
    let has_all = |one: &Running| one.mirror.status().commit == fleet.ledger.seqno();
    until(seconds(20), "all is executed", || {
        running.iter().all(has_all)
    })
    .await;
}

fn connect(fleet: &Fleet, caller: Fingerprint) -> Connection {
    let network = Arc::new(Through(fleet.wires.plug(caller)));
    Connection::new(network, fleet.mirrors[0].clone())
}

async fn ask(fleet: &Fleet, caller: Fingerprint) -> Result<SourceReport, Refusal> {
    let asked = AskSource {
        identity: fleet.ledger.anchor().fingerprint(),
        replicas: vec![Member {
            key: EMPTY_MACHINE,
            ..fleet.replicas[0].clone()
        }],
        with_mirrors: true,
        has_opened: false,
    };
    connect(fleet, caller)
        .ask(&TypedCall::for_files(asked), seconds(30))
        .await
}

#[tokio::test(start_paused = true)]
async fn every_mirror_keeps_the_replicas_own_entries_until_the_archive_has_them() {
    let fleet = Fleet::new(3, 12);
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    go_on(&fleet, &running, 5).await;
    sleep(seconds(3)).await;
    for one in &running {
        assert!(kept(one).len() > 5 && kept(one) == expected(&fleet, one));
        for (name, bytes) in &fleet.ledger.sealed()[1..] {
            assert!(one.disk.read(name, 0..u64::MAX).unwrap() == bytes);
        }
    }

    let unarchived = kept(&running[0])[3].head.first();
    *fleet.ledger.archived.lock() = unarchived;
    go_on(&fleet, &running, 1).await;
    sleep(seconds(3)).await;
    for one in &running {
        assert_eq!(kept(one)[0].head.first(), unarchived);
        assert!(kept(one) == expected(&fleet, one));
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_restarts_with_a_torn_log_holds_each_entry_once() {
    let fleet = Fleet::new(3, 1);
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    go_on(&fleet, &running, 2).await;
    fleet.ledger.pay(3);
    sleep(seconds(3)).await;
    let (name, length) = running[0].disk.list(LEDGER).unwrap().pop().unwrap();
    let mut file = running[0].disk.open(&name).unwrap();
    file.truncate(length - 7)
        .and_then(|()| file.sync())
        .unwrap();

    let running = Vec::from_iter(running.into_iter().map(|one| fleet.restart(0, one)));
    fleet.all_current(&running, seconds(20)).await;
    go_on(&fleet, &running, 1).await;
    assert!(kept(&running[0]).len() > 4 && kept(&running[0]) == expected(&fleet, &running[0]));
    sleep(seconds(3)).await;
    assert_eq!(running[0].disk.list(SET_ASIDE).unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_lost_log_begins_again_at_the_first_cut_that_gets_evidence() {
    let fleet = Fleet::new(3, 1);
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    go_on(&fleet, &running, 1).await;
    fleet.ledger.close_unattested();
    fleet.ledger.pay(3);
    sleep(seconds(3)).await;
    let disk = &*running[0].disk;
    for name in disk.list_unsealed().unwrap() {
        disk.remove(&name).unwrap();
    }
    sleep(seconds(3)).await;

    fleet.ledger.close_unattested();
    go_on(&fleet, &running, 1).await;
    sleep(seconds(3)).await;
    let log = Tail::read(disk, &fleet.ledger.anchor().fingerprint()).unwrap();
    assert_eq!(log.map(|it| it.last_seqno()), Some(fleet.ledger.seqno()));

    go_on(&fleet, &running, 1).await;
    sleep(seconds(3)).await;
    let (name, bytes) = fleet.ledger.sealed().pop().unwrap();
    assert!(disk.read(&name, 0..u64::MAX).unwrap() == bytes);
}

#[tokio::test(start_paused = true)]
async fn with_every_replica_lost_a_restarted_mirror_gives_its_log_to_the_operator_and_those_named()
{
    let fleet = Fleet::new(3, 1);
    fleet.ledger.change(Change::AddOperator { key: OPERATOR });
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    go_on(&fleet, &running, 2).await;
    sleep(seconds(2)).await;
    fleet.seeders.iter().for_each(|(_, port)| port.kill());
    let running = fleet.restart(0, running.into_iter().next().unwrap());

    let list = TypedCall::for_files(ListUnsealed);
    assert!(ask(&fleet, EMPTY_MACHINE).await.is_err());
    assert!(
        connect(&fleet, EMPTY_MACHINE)
            .ask(&list, seconds(30))
            .await
            .is_err()
    );
    let claim = |seqno| Checkpoint {
        seqno: Seqno(seqno),
        root: kedge_trust::Hash([0; 32]),
    };
    [7, 9, 8]
        .into_iter()
        .for_each(|seqno| running.node.note_claim(BANK, claim(seqno)));

    let (report, anchor) = (ask(&fleet, OPERATOR).await.unwrap(), fleet.ledger.anchor());
    let header = BlockHeader::verify(&report.header.unwrap(), &anchor.key()).unwrap();
    let committed = Checkpoint::verify(&report.checkpoint.unwrap(), &anchor).unwrap();
    assert_eq!([header.size, committed.seqno], [fleet.ledger.seqno(); 2]);
    assert_eq!(report.claims, [(BANK.into(), claim(9))]);
    assert_eq!(report.mirrors, fleet.mirrors);

    assert!(ask(&fleet, EMPTY_MACHINE).await.is_err());
    assert!(kept(&running) == expected(&fleet, &running));
    let named = connect(&fleet, EMPTY_MACHINE);
    for (name, end) in running.disk.list(LEDGER).unwrap() {
        let (own, start) = (running.disk.read(&name, 0..end).ok(), 0);
        let read = TypedCall::for_files(ReadFile { name, start, end });
        assert!(named.ask(&read, seconds(30)).await.unwrap() == own);
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_stays_within_its_budget_and_says_that_the_archive_lacked_the_rest() {
    let mut fleet = Fleet::new(3, 1);
    fleet.disk_budget = 1 << 20;
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    go_on(&fleet, &running, 10).await;
    sleep(seconds(3)).await;
    assert!(kept(&running[0]).len() == 5 && kept(&running[0]) == expected(&fleet, &running[0]));
    assert_eq!(
        kedge_store::snapshot::list(&*running[0].disk)
            .unwrap()
            .len(),
        1
    );
    let alarms = running[0].mirror.status().alarms;
    assert!(
        matches!(&alarms[..], [alarm] if alarm.contains("disk_budget")),
        "{alarms:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_mirror_shows_a_checkpoint_that_the_service_signed() {
    let fleet = Fleet::new(3, 7);
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    go_on(&fleet, &running, 1).await;
    let (shown, signed) = running[6].node.signed_checkpoint().unwrap();
    assert_eq!(
        Checkpoint::verify(&signed, &fleet.ledger.anchor()).unwrap(),
        shown
    );
    assert_eq!(shown.seqno, fleet.ledger.seqno());
}

/// Replicas divide the ledger into different runs, so a new parent's may overlap the old one's.
#[tokio::test(start_paused = true)]
async fn a_block_in_two_runs_is_executed_and_logged_once() {
    let fleet = Fleet::new(3, 1);
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    fleet.seeders.iter().for_each(|(_, port)| port.kill());
    (0..3).for_each(|_| fleet.ledger.pay(2));

    let open = fleet.ledger.segments().pop().unwrap();
    let mut gatherer = Gatherer::in_segment(open.head);
    let blocks = Vec::from_iter(open.entries.iter().filter_map(|it| gatherer.push(it)));
    let blocks = &blocks[blocks.len() - 3..];
    let (signer, mirror) = (
        fleet.ledger.replica_status().unwrap().signer,
        &running[0].mirror,
    );
    let runs = [&blocks[..2], &blocks[1..]].map(|some| runs_of(some, &None, &signer));
    mirror.follower.relay.send_modify(|relayed| {
        let backlog = relayed.backlog.as_mut().unwrap();
        runs.concat().into_iter().for_each(|run| backlog.push(run));
    });

    let applied = mirror.books.reached(fleet.ledger.seqno()).await;
    let end = Checkpoint::of(applied.unwrap().executor.read().state().frontier());
    assert_eq!(end, fleet.ledger.confirm().await.unwrap());
    assert_eq!(mirror.status().alarms, [""; 0]);
    assert!(kept(&running[0]) == expected(&fleet, &running[0]));
}
