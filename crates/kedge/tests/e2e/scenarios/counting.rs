//! What the operator must accept with no keeper left, and few replicas.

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
fn three_disks_need_the_operator_to_repeat_the_last_seqno() {
    let (cluster, witness) = busy_cluster(7);
    cluster.settle_signed();
    let last = cluster.wait_open(&cluster.leader())["commit"]
        .as_u64()
        .unwrap();
    cluster.crash();
    lose(&cluster, 4);
    cluster.lose_keepers();
    let recover = || cluster.command("recover --without-keepers");
    let wrong = format!("--accept-loss-after {}", last - 1);
    for flags in ["", &wrong] {
        let refusal = recover().words(flags).refused();
        assert_eq!(refusal.code, "too_few_ledgers");
        assert!(
            refusal
                .message
                .contains(&format!("--accept-loss-after {last}")),
            "{refusal:?}"
        );
    }

    recover().with("--accept-loss-after", last.to_string()).ok();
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
