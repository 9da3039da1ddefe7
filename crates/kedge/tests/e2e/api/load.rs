//! The benchmark as a test: whatever the speed, its audit must pass.

use crate::harness::Cluster;

fn audited_under(fault: &str) {
    let cluster = Cluster::up("--replicas 3 --snapshot-every 2000");
    let bench = crate::harness::kedge(
        "bench payments --accounts 500 --rate 700 --seconds 2 --seed 1 --fault",
    );
    let report = bench.arg(fault).with("--dir", cluster.dir()).ok();
    assert!(report["payments_audited"].as_u64() > Some(1000), "{report}");
}

#[test]
fn nothing_is_lost_or_doubled_when_the_leader_pauses() {
    audited_under("pause-leader");
}

#[test]
fn nothing_is_lost_or_doubled_when_every_bank_resends_after_a_recovery() {
    audited_under("recovery");
}

/// That the other banks keep their latency is the benchmark's to show.
#[test]
fn every_bank_is_served_beside_one_at_a_hundred_times_its_share() {
    audited_under("greedy-bank");
}
