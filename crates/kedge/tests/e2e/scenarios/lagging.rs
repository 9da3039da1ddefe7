//! A follower comes back for entries that have left the leader's memory.

use std::fs;
use std::path::Path;

use rustix::process::Signal;

use crate::harness::{Cluster, Witness, alter, eventually, files_under};

/// With references of this length, 120 requests are more than a leader keeps in memory.
const REFERENCE_BYTES: usize = 950;

/// Pauses a follower, has `spoil` done to a segment that it will need, and wakes it.
fn follower_returns_after(spoil: impl Fn(&Path)) {
    let cluster = Cluster::up("--replicas 3 --banks 1 --snapshot-every 4000");
    let witness = Witness::of(&cluster);
    cluster.settle();
    let leader = cluster.leader();
    let mut replicas = cluster.replicas().into_iter();
    let follower = replicas.find(|node| node.name != leader.name).unwrap();
    witness.move_to(vec![leader.url.clone()]);
    follower.signal(Signal::STOP);
    for _ in 0..140 {
        let mut request = witness.request(1000);
        for payment in request["payments"].as_array_mut().unwrap() {
            payment["reference"] = "x".repeat(REFERENCE_BYTES).into();
        }
        witness.send(&request);
    }
    let leader = cluster.leader();
    let segment = files_under(&leader.data.join("ledger")).swap_remove(4);
    let good = fs::read(&segment).unwrap();
    spoil(&segment);
    follower.signal(Signal::CONT);

    let last = witness.pay(1);
    eventually("the follower catches up", || {
        (cluster.wait_open(&follower)["commit"].as_u64() >= Some(last)).then_some(())
    });
    let alarms = cluster.wait_open(&leader)["alarms"].to_string();
    assert!(!alarms.contains("consensus stopped"), "{alarms}");
    eventually("the segment is repaired", || {
        fs::read(&segment).ok().filter(|bytes| *bytes == good)
    });
}

#[test]
fn a_bad_byte_in_a_segment_that_a_follower_needs_stops_no_leader() {
    follower_returns_after(|path| alter(path, |bytes| bytes[100_000] ^= 1));
}

#[test]
fn a_missing_segment_that_a_follower_needs_stops_no_leader() {
    follower_returns_after(|path| fs::remove_file(path).unwrap());
}
