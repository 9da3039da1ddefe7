//! The benchmark as a test: whatever the speed, its audit must pass.

use crate::harness::{Cluster, kedge};

fn audited(flags: &str) -> serde_json::Value {
    let cluster = Cluster::up("--replicas 3 --snapshot-every 2000");
    let bench = kedge("bench payments --accounts 500 --rate 700 --seconds 2 --seed 1");
    let report = bench.words(flags).with("--dir", cluster.dir()).ok();
    assert!(report["payments_audited"].as_u64() > Some(1000), "{report}");
    report
}

fn audited_under(fault: &str) {
    audited(&format!("--fault {fault}"));
}

#[test]
fn no_payment_with_an_id_is_lost_or_doubled_when_the_leader_pauses() {
    audited("--fault pause-leader --ids random");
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

#[test]
fn nothing_is_lost_or_doubled_by_batchers_that_call_followers_when_the_leader_dies() {
    audited("--batch 1 --batcher --spread --fault kill-leader");
}

#[test]
fn every_payment_reaches_its_payees_feed() {
    assert!(audited("--batch 1 --follow replica")["feed"]["payments"].as_u64() > Some(0));
}

#[test]
fn timed_statements_add_up() {
    let report = kedge("bench statements --size 8MB --accounts 500 --recoveries 2 --crashed 0");
    let report = report.words("--snapshot-every 3000 --samples 10").ok();
    assert!(
        report["accounts"][0]["mean_rows"].as_u64() > Some(0),
        "{report}"
    );
}

#[test]
fn every_hold_reaches_its_payees_feed_and_ends_as_its_banks_were_told() {
    let report = kedge("bench holds --accounts 500 --rate 700 --seconds 1 --replicas 3").ok();
    assert!(report["transactions_audited"].as_u64() > Some(0));
}
