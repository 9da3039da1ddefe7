//! Choosing among logs that differ, and among recoveries that compete.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use super::{busy_cluster, fingerprint, save_receipt};
use crate::harness::{Backup, Node, alter, files_under};

/// Long enough for a leader to write what it was sent. No verdict depends on it.
const A_MOMENT: Duration = Duration::from_secs(1);

#[test]
fn the_right_log_wins_over_longer_ones() {
    let (cluster, witness) = busy_cluster(7);
    cluster.command("down").ok();
    let backups: Vec<_> = cluster
        .replicas()
        .iter()
        .map(|node| Backup::of(&node.data))
        .collect();
    cluster.command("recover").ok();
    witness.pay(2);
    cluster.settle();

    let leader = cluster.leader();
    let (backups, others): (Vec<_>, Vec<_>) = backups
        .into_iter()
        .zip(cluster.replicas())
        .filter(|(_, node)| node.name != leader.name)
        .unzip();
    let (bank, doomed) = (cluster.bank("bank01"), witness.request(2000));
    bank.get(&leader.url, "/v1/status").unwrap();
    others.iter().for_each(|node| node.signal(Signal::STOP));
    let unheard = bank.post_within(A_MOMENT, &leader.url, "/v1/payments", &doomed);
    assert!(!unheard.is_ok_and(|reply| reply.status == 200));
    cluster.crash();
    cluster.start_with_keepers(&others);
    witness.pay(3);
    for node in &others {
        cluster.wait_open(node);
    }
    cluster.crash();

    let newest = files_under(&others[0].data.join("ledger")).pop().unwrap();
    alter(&newest, |bytes| {
        bytes.extend((0..1_000_000u32).map(|n| (n % 251) as u8))
    });
    backups[1].restore(&others[1].data);
    cluster.command("recover").ok();
    let ledger = witness.check();
    assert!(
        ledger
            .iter()
            .all(|found| found["channel"] != doomed["channel"])
    );
    cluster.settle();
}

#[test]
fn a_receipt_shows_that_every_disk_was_rolled_back() {
    let (cluster, witness) = busy_cluster(3);
    let early = save_receipt(&cluster, &witness, witness.pay(1));
    cluster.command("down").ok();
    let backups: Vec<_> = cluster
        .replicas()
        .iter()
        .map(|node| Backup::of(&node.data))
        .collect();
    let backed_up = cluster
        .node("replica1")
        .offline("rehearse", &cluster.identity())
        .ok();
    let backed_up = backed_up["seqno"].as_u64().unwrap();
    let put_keepers_back = cluster.image_keepers();
    cluster.command("up").ok();
    let newest = witness.pay(20);
    let late = save_receipt(&cluster, &witness, newest);
    cluster.crash();
    for (node, backup) in cluster.replicas().iter().zip(&backups) {
        backup.restore(&node.data);
        // Whole machines go back, or their pledges would show the loss.
        for note in ["marks", "pledge"] {
            fs::remove_file(node.data.with_file_name(note)).unwrap();
        }
    }
    put_keepers_back();

    let refusal = cluster
        .command("recover")
        .with("--receipts", &early)
        .arg(late)
        .refused();
    assert_eq!(refusal.code, "receipt_not_in_ledger");
    assert!(refusal.message.contains(&newest.to_string()), "{refusal:?}");
    assert!(
        refusal.message.contains(&backed_up.to_string()),
        "{refusal:?}"
    );
    assert!(cluster.replicas().iter().all(|node| !node.is_running()));

    cluster.command("recover").with("--receipts", early).ok();
    witness.forget_after(backed_up);
    witness.check();
}

#[test]
fn rolled_back_replicas_commit_nothing_that_conflicts_with_a_current_one() {
    let (cluster, witness) = busy_cluster(3);
    cluster.command("down").ok();
    let backups = [0, 1].map(|index| Backup::of(&cluster.replicas()[index].data));
    cluster.command("up").ok();
    witness.pay(20);
    cluster.settle();

    let rolled_back = &cluster.replicas()[..2];
    rolled_back.iter().for_each(Node::kill);
    for (node, backup) in rolled_back.iter().zip(&backups) {
        backup.restore(&node.data);
    }
    cluster.start(rolled_back);
    witness.move_to(rolled_back.iter().map(|node| node.url.clone()).collect());
    witness.pay(20);
    witness.check();
}

#[test]
fn the_part_of_a_service_that_missed_its_recovery_acknowledges_nothing() {
    let (cluster, witness) = busy_cluster(7);
    let old_bank = cluster.bank("bank01");
    witness.under_load(|| {
        let leader = cluster.leader();
        let follower = cluster
            .replicas()
            .into_iter()
            .find(|node| node.name != leader.name);
        let cut_off = [leader, follower.unwrap()];
        cut_off.iter().for_each(|node| node.signal(Signal::STOP));
        cluster.command("recover").ok();
        witness.wait_for_more();

        let last = witness.pay(1);
        cut_off.iter().for_each(|node| node.signal(Signal::CONT));
        for node in &cut_off {
            // If it has rejoined by now, it may pass the request on to the new service.
            let reply =
                old_bank.post_within(A_MOMENT, &node.url, "/v1/payments", &witness.request(1));
            if let Some(reply) = reply.ok().filter(|reply| reply.status == 200) {
                assert!(reply.json()["results"][0]["seqno"].as_u64().unwrap() > last);
                assert_eq!(cluster.wait_open(node)["epoch"], 1);
            }
        }
        for node in &cut_off {
            assert_eq!(
                cluster.wait_open(node)["fingerprint"],
                fingerprint(&cluster)
            );
        }
    });
    witness.check();
}

#[test]
fn recoveries_that_start_at_once_leave_one_service() {
    let (cluster, witness) = busy_cluster(5);
    witness.under_load(|| {
        for round in 0..6 {
            if round % 2 == 1 {
                cluster.crash();
            }
            let rivals = [(); 2].map(|()| cluster.command("recover").spawn());
            let outcomes = rivals.map(|rival| rival.wait_with_output().unwrap());
            for outcome in outcomes.iter().filter(|outcome| !outcome.status.success()) {
                let refusal: Value = serde_json::from_slice(&outcome.stdout).unwrap();
                let code = refusal["error"]["code"].as_str().unwrap();
                assert!(
                    ["recovery_superseded", "stale_identity"].contains(&code),
                    "{refusal}"
                );
            }
            if !outcomes.iter().any(|outcome| outcome.status.success()) {
                cluster.command("recover").ok();
            }
            witness.wait_for_more();
            let current = fingerprint(&cluster);
            for node in cluster.replicas() {
                assert_eq!(cluster.wait_open(&node)["fingerprint"], current);
            }
        }
    });
    witness.check();
}
