//! How many disks a recovery needs, and what the operator must attest with fewer.

use super::busy_cluster;
use crate::harness::{Cluster, Witness, eventually};

fn lose(cluster: &Cluster, disks: usize) {
    for node in &cluster.replicas()[..disks] {
        node.kill();
        node.empty_disk();
    }
}

/// Checks that nothing was lost, and that the ledger records on what grounds.
fn assert_recovered(cluster: &Cluster, witness: &Witness, grounds: &str) {
    witness.pay(1);
    let ledger = witness.check();
    let link = ledger
        .iter()
        .rfind(|found| found["kind"] == "endorsement")
        .unwrap();
    assert!(link.to_string().contains(grounds), "{link}");
    cluster.settle();
}

#[test]
fn five_disks_of_seven_are_enough() {
    let (cluster, witness) = busy_cluster(7);
    cluster.crash();
    lose(&cluster, 2);
    cluster.command("recover").ok();
    assert_recovered(&cluster, &witness, "quorum");
}

#[test]
fn four_disks_that_kept_running_are_enough() {
    let (cluster, witness) = busy_cluster(7);
    lose(&cluster, 3);
    cluster.command("recover").ok();
    assert_recovered(&cluster, &witness, "majority_running");
}

#[test]
fn four_disks_that_stopped_need_the_operators_word() {
    let (cluster, witness) = busy_cluster(7);
    cluster.crash();
    lose(&cluster, 3);
    let refusal = cluster.command("recover").refused();
    assert_eq!(refusal.code, "too_few_ledgers");
    assert!(refusal.message.contains("--disks-intact"), "{refusal:?}");
    assert!(cluster.nodes().iter().all(|node| !node.is_running()));

    cluster.command("recover --disks-intact").ok();
    assert_recovered(&cluster, &witness, "majority_attested");
}

#[test]
fn three_disks_need_the_operator_to_repeat_the_last_seqno() {
    let (cluster, witness) = busy_cluster(7);
    cluster.settle_signed();
    let last = cluster.wait_open(&cluster.leader())["commit"]
        .as_u64()
        .unwrap();
    cluster.crash();
    lose(&cluster, 4);
    let wrong = format!("--accept-loss-after {}", last - 1);
    for flags in ["", "--disks-intact", &wrong] {
        let refusal = cluster.command("recover").words(flags).refused();
        assert_eq!(refusal.code, "too_few_ledgers");
        assert!(
            refusal
                .message
                .contains(&format!("--accept-loss-after {last}")),
            "{refusal:?}"
        );
    }

    cluster
        .command(&format!("recover --accept-loss-after {last}"))
        .ok();
    assert_recovered(&cluster, &witness, "loss_accepted");
}

#[test]
fn a_lone_survivor_names_the_replicas_that_it_waits_for() {
    let cluster = Cluster::up("--replicas 3 --banks 0");
    cluster.crash();
    let survivor = &cluster.replicas()[..1];
    cluster.start(survivor);
    eventually("the way on", || {
        let message = cluster.status(&survivor[0])?["message"].to_string();
        (message.contains("replica2, replica3") && message.contains("run a recovery")).then_some(())
    });
}
