//! Replicas that share an archive, with and without a disk budget.

use std::fs;
use std::path::{Path, PathBuf};

use super::{SNAPSHOT_EVERY, pay_past_a_snapshot, save_receipt};
use crate::harness::{Cluster, Scratch, Witness, alter, eventually, files_under, kedge, scratch};

/// A cluster whose first three segments are in its archive.
pub(super) fn archiving_cluster(flags: &str) -> (Cluster, Witness, Scratch) {
    let (cluster, archive) = (Cluster::empty(), scratch());
    let flags = format!("up --replicas 3 --banks 1 --snapshot-every {SNAPSHOT_EVERY} {flags}");
    cluster
        .command(&flags)
        .with("--archive", archive.path())
        .ok();
    let witness = Witness::of(&cluster);
    for _ in 0..4 {
        pay_past_a_snapshot(&cluster, &witness);
    }
    eventually("the first segments are archived", || {
        oldest(archive.path()).filter(|_| sealed(archive.path()).len() >= 3)
    });
    (cluster, witness, archive)
}

pub(super) fn sealed(folder: &Path) -> Vec<PathBuf> {
    let mut files = files_under(&folder.join("ledger"));
    files.retain(|path| {
        path.extension().unwrap() == "segment" && !path.to_str().unwrap().contains("-open-")
    });
    files
}

/// The segment that starts at genesis, if it is there.
pub(super) fn oldest(folder: &Path) -> Option<PathBuf> {
    let from_genesis = |path: &PathBuf| {
        path.file_name()
            .unwrap()
            .to_str()
            .unwrap()
            .starts_with(&format!("{:020}-", 1))
    };
    sealed(folder).into_iter().find(from_genesis)
}

#[test]
fn under_a_budget_old_history_is_served_and_replayed_from_the_archive() {
    let (cluster, witness, archive) = archiving_cluster("--disk-budget 1KB");
    for node in cluster.nodes() {
        eventually("the oldest segment is dropped", || {
            oldest(&node.data).is_none().then_some(())
        });
    }
    witness.check();

    let file = oldest(archive.path()).unwrap();
    let good = fs::read(&file).unwrap();
    alter(&file, |bytes| bytes[good.len() / 2] ^= 1);
    assert_eq!(
        cluster.command("recover --full-replay").refused().code,
        "ledger_damaged"
    );
    fs::write(&file, good).unwrap();
    assert_eq!(
        cluster.command("recover --full-replay").ok()["path"],
        "full_replay"
    );

    let first_payment = witness
        .check()
        .into_iter()
        .find(|found| found["kind"] == "payment");
    let receipt = save_receipt(
        &cluster,
        &witness,
        first_payment.unwrap()["seqno"].as_u64().unwrap(),
    );
    kedge("verify")
        .with("--identity", cluster.identity())
        .arg(receipt)
        .ok();
}

#[test]
fn without_a_budget_replacing_every_disk_in_turn_leaves_no_need_of_the_archive() {
    let (cluster, witness, archive) = archiving_cluster("");
    for name in ["replica1", "replica2", "replica3"] {
        let node = cluster.node(name);
        let held = sealed(&node.data);
        node.kill();
        node.empty_disk();
        cluster.start(std::slice::from_ref(&node));
        cluster.wait_open(&node);
        eventually("it holds its history again", || {
            held.iter().all(|path| path.exists()).then_some(())
        });
    }
    cluster.crash();
    fs::remove_dir_all(archive.path().join("ledger")).unwrap();
    assert_eq!(
        cluster.command("recover --full-replay").ok()["path"],
        "full_replay"
    );
    witness.check();
    eventually("the archive is filled again", || oldest(archive.path()));
}
