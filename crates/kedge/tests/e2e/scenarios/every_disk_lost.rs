//! Every disk is lost. The archive, any backups and the operator's certificates remain.

use std::fs;

use serde_json::Value;

use super::SNAPSHOT_EVERY;
use crate::harness::{Backup, Cluster, Kedge, Node, Scratch, Witness, eventually, scratch};

fn archiving(replicas: usize) -> (Cluster, Witness, Scratch) {
    let (cluster, archive) = (Cluster::empty(), scratch());
    let flags = format!("up --replicas {replicas} --banks 1 --snapshot-every {SNAPSHOT_EVERY}");
    (cluster.command(&flags).with("--archive", archive.path())).ok();
    let witness = Witness::of(&cluster);
    witness.pay(SNAPSHOT_EVERY * 2);
    witness.pay(3);
    (cluster, witness, archive)
}

fn until_archived(cluster: &Cluster) {
    cluster.settle();
    eventually("everything is in the archive", || {
        let status = cluster.wait_open(&cluster.leader());
        (status["unarchived"] == 0 && status["opening_archived"] == true).then_some(())
    });
}

fn lose_every_disk(cluster: &Cluster) {
    cluster.crash();
    cluster.replicas().iter().for_each(Node::empty_disk);
    cluster.lose_keepers();
}

fn last_resort(cluster: &Cluster) -> Kedge {
    cluster.command("recover --without-keepers")
}

/// Runs the command, and again with the loss that it offers.
fn accepting_the_loss(recover: impl Fn() -> Kedge) -> Value {
    let refusal = recover().refused();
    let offer = refusal.message.rsplit_once("--accept-loss-after ");
    let (_, after) = offer.unwrap_or_else(|| panic!("{refusal:?}"));
    let report = recover().with("--accept-loss-after", after).ok();
    assert_eq!(
        report["completeness"]["loss_accepted"]["after"].to_string(),
        after
    );
    report
}

#[test]
fn seven_empty_disks_reopen_from_the_archive_also_in_an_epoch_without_payments() {
    let (cluster, witness, _archive) = archiving(7);
    for epoch in 0..2 {
        until_archived(&cluster);
        lose_every_disk(&cluster);
        let report = accepting_the_loss(|| last_resort(&cluster));
        assert_eq!(report["epoch"], epoch);
        assert!(
            report["replicas"].as_array().unwrap().len() >= 5,
            "{report}"
        );
    }
    witness.pay(1);
    witness.check();
}

#[test]
fn backups_of_earlier_identities_and_the_archive_together_reach_the_end() {
    let (cluster, witness, _archive) = archiving(3);
    let mut backups = Vec::new();
    for node in &cluster.replicas()[..2] {
        cluster.settle();
        cluster.command("down").ok();
        let mut backup = Backup::of(&node.data);
        (backup.0).retain(|path, _| path.starts_with("ledger") || path.starts_with("snapshots"));
        backups.push(backup);
        cluster.command("recover").ok();
        witness.pay(SNAPSHOT_EVERY + 7);
    }
    until_archived(&cluster);
    lose_every_disk(&cluster);
    for (node, backup) in cluster.replicas().iter().zip(backups) {
        backup.restore(&node.data);
    }
    accepting_the_loss(|| last_resort(&cluster));
    witness.check();
}

#[test]
fn a_disaster_at_any_step_of_a_recovery_leaves_a_way_back_that_the_refusal_names() {
    let (cluster, witness, _archive) = archiving(3);
    for step in ["fence", "choose", "mint", "record", "publish"] {
        witness.pay(3);
        until_archived(&cluster);
        cluster
            .command("recover")
            .with("--die-after", step)
            .output();
        lose_every_disk(&cluster);
        if step == "publish" {
            let refusal = last_resort(&cluster).refused();
            assert_eq!(refusal.code, "unknown_identity", "{refusal:?}");
            let (_, earlier) = refusal.message.rsplit_once("--identity ").unwrap();
            accepting_the_loss(|| last_resort(&cluster).with("--identity", earlier));
        } else {
            accepting_the_loss(|| last_resort(&cluster));
        }
        witness.check();
    }
}

#[test]
fn the_command_warns_while_the_opening_cannot_be_archived() {
    let (cluster, witness, archive) = archiving(3);
    until_archived(&cluster);
    let (elsewhere, earlier) = (scratch(), cluster.save_identity("earlier.pem"));
    let unmounted = elsewhere.path().join("archive");
    fs::rename(archive.path(), &unmounted).unwrap();
    cluster.lose_keepers();
    let report = last_resort(&cluster).arg("--without-archive").ok();
    assert!(
        report["warnings"].to_string().contains("not_archived"),
        "{report}"
    );

    lose_every_disk(&cluster);
    fs::rename(&unmounted, archive.path()).unwrap();
    // With the opening that was kept beside it, the new certificate would do.
    fs::remove_dir_all(cluster.dir().join("service.opening")).unwrap();
    assert_eq!(last_resort(&cluster).refused().code, "unknown_identity");
    accepting_the_loss(|| last_resort(&cluster).with("--identity", &earlier));
    witness.check();
}

#[test]
fn with_no_archive_the_new_certificate_opens_a_backup_from_before_its_last_resort() {
    let (cluster, backup) = (
        Cluster::up("--replicas 3 --banks 1 --snapshot-every 50"),
        scratch(),
    );
    let witness = Witness::of(&cluster);
    witness.pay(120);
    cluster.settle();
    let back_up = crate::harness::kedge("backup").with("--data", &cluster.node("replica1").data);
    back_up.with("--to", backup.path()).ok();
    let last = witness.pay(120);
    cluster.lose_keepers();
    last_resort(&cluster).ok();

    let drill = crate::harness::kedge("rehearse").with("--data", backup.path());
    let report = drill.with("--identity", cluster.identity()).ok();
    assert!(
        report["epoch"] == 1 && report["seqno"].as_u64() > Some(last),
        "{report}"
    );

    lose_every_disk(&cluster);
    let mut files = Backup::of(backup.path());
    (files.0).extend(Backup::of(&cluster.identity().with_extension("opening")).0);
    files.restore(&cluster.node("replica1").data);
    accepting_the_loss(|| last_resort(&cluster));
    witness.check();
}
