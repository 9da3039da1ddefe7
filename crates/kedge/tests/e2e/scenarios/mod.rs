//! Disasters that have happened to other ledgers, replayed on real clusters.

mod approvals;
mod archive;
mod archive_mishaps;
mod copies;
mod counting;
mod disasters;
mod disks;
mod doctored;
mod drills;
mod every_disk_lost;
mod false_entries;
mod history;
mod holes;
mod identity;
mod images;
mod lagging;
mod lost;
mod membership;
mod one_bad_replica;
mod operators;
mod policy;
mod restarts;
mod retired_key;
mod rights;
mod s3;
mod sites;
mod snapshots;
mod succession;

use std::path::PathBuf;

use crate::harness::{Cluster, Witness, eventually, state_in};

const SNAPSHOT_EVERY: u64 = 50;

/// A cluster that snapshots often, and a bank that has paid on it.
fn busy_cluster(replicas: usize) -> (Cluster, Witness) {
    let flags = format!("--replicas {replicas} --banks 1 --snapshot-every {SNAPSHOT_EVERY}");
    let cluster = Cluster::up(&flags);
    let witness = Witness::of(&cluster);
    pay_past_a_snapshot(&cluster, &witness);
    (cluster, witness)
}

/// Pays until every replica has a snapshot that holds new payments, and then a little more.
fn pay_past_a_snapshot(cluster: &Cluster, witness: &Witness) {
    let first = witness.pay(1);
    witness.pay(SNAPSHOT_EVERY);
    for node in cluster.replicas() {
        eventually("a snapshot", || {
            cluster.wait_open(&node)["snapshot_seqno"]
                .as_u64()
                .filter(|&seqno| seqno >= first)
        });
    }
    witness.pay(3);
    cluster.settle();
}

/// Stops the cluster, and gives the state that a full replay of its longest ledger reaches.
fn stop_and_replay(cluster: &Cluster) -> (u64, u64, String) {
    cluster.settle();
    cluster.command("down").ok();
    let replays = cluster.replicas().into_iter().map(|node| {
        state_in(
            &node
                .offline("rehearse --full-replay", &cluster.identity())
                .ok(),
        )
    });
    replays.max().unwrap()
}

fn save_receipt(cluster: &Cluster, witness: &Witness, seqno: u64) -> PathBuf {
    let path = cluster.dir().join(format!("{seqno}.receipt"));
    let receipt = witness.read(&format!("/v1/transactions/{seqno}/receipt"));
    std::fs::write(&path, receipt.body).unwrap();
    path
}

fn fingerprint(cluster: &Cluster) -> String {
    let status = cluster.wait_open(&cluster.leader());
    status["fingerprint"].as_str().unwrap().into()
}
