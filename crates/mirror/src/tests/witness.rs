//! What a mirror shows of the ledger, and tells a last resort.

use std::sync::Arc;

use kedge_api::feed::Source;
use kedge_api::service::Service;
use kedge_books::{Change, Member};
use kedge_protocol::{AskSource, Connection, Refusal, SourceReport, TypedCall};
use kedge_trust::{Checkpoint, Fingerprint, Seqno};
use tokio::time::sleep;

use super::fleet::{Fleet, Running, until};
use super::ledger::{BANK, SNAPSHOT_EVERY};
use super::network::Through;
use super::seconds;
use crate::relay::runs_of;

const OPERATOR: Fingerprint = Fingerprint([5; 32]);
const EMPTY_MACHINE: Fingerprint = Fingerprint([6; 32]);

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
async fn with_every_replica_lost_a_restarted_mirror_tells_only_the_operator_what_it_has_seen() {
    let fleet = Fleet::new(3, 1);
    fleet.ledger.change(Change::AddOperator { key: OPERATOR });
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    go_on(&fleet, &running, 2).await;
    sleep(seconds(2)).await;
    fleet.seeders.iter().for_each(|(_, port)| port.kill());
    let running = fleet.restart(0, running.into_iter().next().unwrap());

    assert!(ask(&fleet, EMPTY_MACHINE).await.is_err());
    let claim = |seqno| Checkpoint {
        seqno: Seqno(seqno),
        root: kedge_trust::Hash([0; 32]),
    };
    [7, 9, 8]
        .into_iter()
        .for_each(|seqno| running.node.note_claim(BANK, claim(seqno)));

    let report = ask(&fleet, OPERATOR).await.unwrap();
    assert_eq!(report.claims, [(BANK.into(), claim(9))]);
    assert_eq!(report.mirrors, fleet.mirrors);

    assert!(ask(&fleet, EMPTY_MACHINE).await.is_err());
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
async fn a_block_in_two_runs_is_executed_once() {
    let fleet = Fleet::new(3, 1);
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    fleet.seeders.iter().for_each(|(_, port)| port.kill());
    (0..3).for_each(|_| fleet.ledger.pay(2));

    let blocks = fleet.ledger.blocks();
    let blocks = &blocks[blocks.len() - 3..];
    let (signer, mirror) = (
        fleet.ledger.replica_status().unwrap().signer,
        &running[0].mirror,
    );
    let runs = [&blocks[..2], &blocks[1..]].map(|some| runs_of(some, &signer));
    mirror.follower.relay.send_modify(|relayed| {
        let backlog = relayed.backlog.as_mut().unwrap();
        runs.concat().into_iter().for_each(|run| backlog.push(run));
    });

    let applied = mirror.books.reached(fleet.ledger.seqno()).await;
    let end = Checkpoint::of(applied.unwrap().executor.read().state().frontier());
    assert_eq!(end, fleet.ledger.confirm().await.unwrap());
    assert_eq!(mirror.status().alarms, [""; 0]);
}
