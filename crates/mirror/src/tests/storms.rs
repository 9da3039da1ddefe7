//! Fetching snapshots, alone and in crowds, while things go wrong.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use kedge_api::feed::{Source, Subscriber};
use kedge_store::{FileSource, MemoryDisk, PIECES};
use kedge_trust::Code;
use tokio::time::sleep;

use super::fleet::{Fleet, Running, until};
use super::ledger::SNAPSHOT_EVERY;
use super::seconds;
use crate::Seeder;

#[tokio::test(start_paused = true)]
async fn a_storm_costs_the_replicas_under_three_snapshots_and_eight_feeds() {
    let fleet = Fleet::new(7, 50);
    let _flow = fleet.flow(seconds(2));
    let running = fleet.start_all();
    fleet.all_current(&running, seconds(10)).await;
    assert!(fleet.snapshot_bytes_seeded() <= 3 * fleet.ledger.snapshot_bytes());

    let sent = || {
        fleet
            .seeders
            .iter()
            .map(|(seeder, _)| seeder.served().bytes)
            .sum::<u64>()
    };
    let (sent_before, received_before) = (sent(), running[49].port.down.carried());
    (0..3).for_each(|_| fleet.ledger.pay(2000));
    fleet.all_current(&running, seconds(10)).await;
    assert!(sent() - sent_before <= 8 * (running[49].port.down.carried() - received_before));
}

#[tokio::test(start_paused = true)]
async fn a_storm_ends_although_the_gateways_the_roots_and_a_replica_die_in_it() {
    let fleet = Fleet::new(3, 40);
    let _flow = fleet.flow(seconds(2));
    let mut running = fleet.start_all();
    until(seconds(5), "the storm is under way", || {
        running[0].fetched() > 0.1
    })
    .await;
    running.drain(..8);
    fleet.seeders[0].1.kill();
    fleet.all_current(&running, seconds(40)).await;
}

#[tokio::test(start_paused = true)]
async fn a_fleet_fetches_one_snapshot_although_first_packets_take_seconds() {
    // The storms begin at different times before a cut.
    for seed in 3..7 {
        let fleet = Fleet::new(7, 40);
        let _flow = fleet.flow(seconds(7));
        sleep(seconds(14 + seed)).await;
        fleet.wires.delay_first_packets(seconds(4), seed);
        let running = fleet.start_all();
        let mut chosen = BTreeMap::new();
        until(seconds(20), &format!("seed {seed}: all open"), || {
            for (number, one) in running.iter().enumerate() {
                let first = chosen.entry(number).or_insert(None);
                *first = first.or(one.mirror.swarm.stock.oldest());
            }
            running.iter().all(Running::is_open)
        })
        .await;
        assert!(chosen.values().all(|one| *one == chosen[&0]), "seed {seed}");
        assert!(fleet.snapshot_bytes_seeded() <= 3 * fleet.ledger.snapshot_bytes());
        fleet.all_current(&running, seconds(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_joiner_finishes_the_snapshot_that_it_began() {
    let fleet = Fleet::new(3, 4);
    let _flow = fleet.flow(seconds(1));
    let others: Vec<_> = (0..3).map(|number| fleet.start(number)).collect();
    fleet.all_current(&others, seconds(20)).await;

    let slow = fleet.start(3);
    slow.port.down.limit(fleet.ledger.snapshot_bytes() / 30);
    let fetching = || slow.mirror.swarm.stock.oldest();
    until(seconds(5), "it chooses a snapshot", || fetching().is_some()).await;
    let (began, before) = (fetching(), fleet.ledger.snapshots().len());
    until(seconds(120), "it loads a state", || {
        let loaded = slow.mirror.books.applied().is_some();
        assert!(loaded || (fetching() == began && slow.mirror.swarm.stock.floor() == began));
        loaded
    })
    .await;
    assert!(fleet.ledger.snapshots().len() > before + 20);
    assert!(slow.port.down.carried() < 2 * fleet.ledger.snapshot_bytes());
    fleet.all_current(&[slow], seconds(20)).await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_joiners_hold_expires() {
    let fleet = Fleet::new(1, 2);
    let _flow = fleet.flow(seconds(1));
    let host = [fleet.start(0)];
    fleet.all_current(&host, seconds(20)).await;
    let joiner = fleet.start(1);
    joiner.port.down.limit(fleet.ledger.snapshot_bytes() / 40);
    sleep(seconds(20)).await;
    let (held, oldest) = (joiner.mirror.swarm.stock.oldest(), || {
        host[0].mirror.swarm.stock.oldest()
    });
    assert!(joiner.fetched() < 1.0);
    assert_eq!(oldest(), held);

    joiner.port.up.limit(0);
    joiner.port.down.limit(0);
    until(seconds(15), "the hold expires", || oldest() > held).await;
}

#[tokio::test(start_paused = true)]
async fn fetches_switch_away_from_sources_that_crawl_or_stall() {
    let fleet = Fleet::new(3, 30);
    let _flow = fleet.flow(seconds(2));
    let mut running = fleet.start_all();
    until(seconds(5), "the storm is under way", || {
        running[29].fetched() > 0.2
    })
    .await;
    let bad: Vec<Running> = [20, 11, 2].map(|number| running.remove(number)).into();
    for (source, rate) in bad.iter().zip([0, 2_000, 20_000]) {
        source.port.up.limit(rate);
    }
    let loaded = |one: &Running| one.mirror.books.applied().is_some();
    until(seconds(8), "the others load a state", || {
        running.iter().all(loaded)
    })
    .await;
    fleet.all_current(&running, seconds(30)).await;
}

#[tokio::test(start_paused = true)]
async fn a_fetch_that_was_killed_resumes() {
    let fleet = Fleet::new(3, 1);
    let first = fleet.start(0);
    first.port.down.limit(1_000_000);
    until(seconds(20), "it is past halfway", || first.fetched() > 0.6).await;
    sleep(seconds(1) / 50).await;
    let second = [fleet.restart(0, first)];
    fleet.all_current(&second, seconds(30)).await;
    assert!(second[0].port.down.carried() < fleet.ledger.snapshot_bytes() / 2);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_twenty_identities_old_spares_the_pieces_that_still_serve() {
    let mut fleet = Fleet::new(3, 1);
    let old = [fleet.start(0)];
    fleet.all_current(&old, seconds(20)).await;
    let [old] = old;
    let largest = old
        .disk
        .list(PIECES)
        .unwrap()
        .into_iter()
        .max_by_key(|(_, size)| *size)
        .unwrap();
    old.disk.flip_bit(&largest.0, 77).unwrap();
    (0..20).for_each(|_| fleet.ledger.recover());
    fleet.start_replicas();

    let refusal = old.balance("any").await.unwrap_err();
    assert!(
        refusal.is(Code::Recovering) && refusal.message.contains("new certificate"),
        "{refusal}"
    );
    let new = [fleet.restart(0, old)];
    fleet.all_current(&new, seconds(20)).await;
    assert!(new[0].port.down.carried() < fleet.ledger.snapshot_bytes() / 2);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_proved_too_old_is_not_taken_again() {
    let fleet = Fleet::new(3, 2);
    // The first replica has restarted from an old snapshot, and offers that.
    let (stale, ledger) = (Seeder::new(), fleet.ledger.clone());
    stale.published(ledger.load_snapshot(&Default::default()).unwrap());
    (0..4).for_each(|_| ledger.pay(SNAPSHOT_EVERY));
    fleet.seeders[0].1.listen(move |key, stream| {
        let (stale, ledger) = (stale.clone(), ledger.clone());
        async move { stale.serve(ledger, key, stream).await }
    });
    let disk = Arc::new(MemoryDisk::new(0));
    let running = fleet.start_with(1, disk, fleet.replicas[..1].to_vec());
    fleet.all_current(&[running], seconds(10)).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_replica_with_no_leader_serves_its_snapshot() {
    let fleet = Fleet::new(3, 10);
    fleet.ledger.has_leader.store(false, Ordering::Relaxed);
    fleet.seeders[..2].iter().for_each(|(_, port)| port.kill());
    let running = fleet.start_all();
    let loaded = |one: &Running| one.mirror.status().commit == fleet.ledger.seqno();
    until(seconds(30), "all hold the ledger", || {
        running.iter().all(loaded)
    })
    .await;
    assert!(!running.iter().any(Running::is_open));

    fleet.ledger.has_leader.store(true, Ordering::Relaxed);
    fleet.all_current(&running, seconds(20)).await;
}

#[tokio::test(start_paused = true)]
async fn with_no_replica_at_all_one_mirror_serves_the_snapshot_on_its_disk() {
    let fleet = Fleet::new(3, 10);
    let holder = fleet.start(5);
    until(seconds(20), "it opens", || holder.is_open()).await;
    sleep(seconds(1)).await;
    fleet.seeders.iter().for_each(|(_, port)| port.kill());
    let _holder = fleet.restart(5, holder);

    let peers = [&fleet.replicas[..], &fleet.mirrors[5..6]].concat();
    let start = |number| fleet.start_with(number, Arc::new(MemoryDisk::new(0)), peers.clone());
    let others: Vec<_> = (0..10).filter(|number| *number != 5).map(start).collect();
    let digest = fleet.ledger.snapshots().last().map(|(_, digest)| *digest);
    until(seconds(30), "all hold it", || {
        others
            .iter()
            .all(|one| one.mirror.status().snapshot_digest == digest)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn pieces_wait_while_consensus_needs_the_replica() {
    let fleet = Fleet::new(3, 2);
    fleet.ledger.strained.store(true, Ordering::Relaxed);
    let running = fleet.start_all();
    sleep(seconds(5)).await;
    assert_eq!(fleet.snapshot_bytes_seeded(), 0);
    fleet.ledger.strained.store(false, Ordering::Relaxed);
    fleet.all_current(&running, seconds(20)).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_does_not_stop_a_mirror() {
    let fleet = Fleet::new(3, 1);
    let running = fleet.start_all();
    running[0].disk.set_capacity(100_000);
    fleet.all_current(&running, seconds(20)).await;
}
