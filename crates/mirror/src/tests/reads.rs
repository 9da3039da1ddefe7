//! Reads on mirrors, and who is served.

use kedge_books::Change;
use tokio::time::sleep;

use super::fleet::{Fleet, until};
use super::ledger::account;
use super::seconds;
use crate::wire::{self, Feed, StreamPurpose};

#[tokio::test(start_paused = true)]
async fn a_mirror_that_is_cut_off_refuses_reads_until_it_has_caught_up() {
    let fleet = Fleet::new(3, 6);
    let _flow = fleet.flow(seconds(1));
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    running[5].port.down.limit(0);
    assert!(running[5].balance(&account(0)).await.is_err());
    sleep(seconds(40)).await;
    assert!(!running[5].is_open());

    running[5].port.down.limit(20_000_000);
    fleet.all_current(&running, seconds(30)).await;
}

#[tokio::test(start_paused = true)]
async fn the_tree_mends_when_relays_die_or_freeze() {
    let fleet = Fleet::new(3, 30);
    let _flow = fleet.flow(seconds(5));
    let mut running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    let frozen = running.remove(4);
    frozen.port.up.limit(0);
    running.drain(..3);
    fleet.seeders[0].1.kill();
    sleep(seconds(12)).await;
    fleet.all_current(&running, seconds(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_succeeds_although_the_mirrors_parent_has_just_frozen() {
    let fleet = Fleet::new(3, 14);
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    running[4].port.up.limit(0);
    fleet.all_current(&running[12..], seconds(0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_revoked_mirror_gets_nothing_more_from_anyone() {
    let fleet = Fleet::new(3, 8);
    let mut running = fleet.start_all();
    fleet.all_current(&running, seconds(20)).await;
    let revoked = running.remove(4);
    fleet.ledger.change(Change::RemoveMirror {
        name: fleet.mirrors[4].name.clone(),
    });
    sleep(seconds(1)).await;
    let seen = revoked.mirror.status().commit;

    let _flow = fleet.flow(seconds(1));
    until(seconds(30), "it closes", || !revoked.is_open()).await;
    assert!(revoked.balance(&account(0)).await.is_err());
    assert_eq!(revoked.mirror.status().commit, seen);
    let identity = fleet.ledger.anchor().fingerprint();
    for node in fleet.replicas.iter().chain(&fleet.mirrors[..4]) {
        for opening in [
            StreamPurpose::Pieces {
                identity,
                insist: true,
            },
            StreamPurpose::Feed {
                identity,
                after: seen,
                insist: true,
            },
        ] {
            let stream = wire::open(
                &super::network::Through(revoked.port.clone()),
                node,
                opening,
            )
            .await
            .unwrap();
            let error = wire::split(stream, Default::default())
                .0
                .message::<Feed>()
                .await
                .unwrap_err();
            assert_eq!(error.kind(), std::io::ErrorKind::UnexpectedEof);
        }
    }
    fleet.all_current(&running, seconds(20)).await;
}

/// A snapshot's directory may be an earlier identity's, whose replicas a recovery has replaced.
#[tokio::test(start_paused = true)]
async fn no_commit_point_is_believed_on_the_strength_of_a_snapshots_directory() {
    let mut fleet = Fleet::new(3, 1);
    fleet.ledger.pay(5);
    fleet.ledger.stop_at_the_snapshot();
    fleet.start_replicas();
    let running = fleet.start(0);
    let has_loaded = || running.mirror.status().commit == fleet.ledger.seqno();
    until(seconds(30), "it loads the snapshot", has_loaded).await;
    for _ in 0..30 {
        assert!(running.balance(&account(0)).await.is_err() && !running.is_open());
        sleep(seconds(1)).await;
    }
}
