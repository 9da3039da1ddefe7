//! Replicas that are killed, emptied, or out of room.

use std::collections::HashMap;
use std::slice;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use super::{SNAPSHOT_EVERY, busy_cluster, fingerprint};
use crate::harness::{Backup, Cluster, Node, Witness, eventually, state_in};

fn a_follower(cluster: &Cluster) -> Node {
    let leader = cluster.leader();
    cluster
        .replicas()
        .into_iter()
        .find(|node| node.name != leader.name)
        .unwrap()
}

fn empty_and_restart(cluster: &Cluster, node: &Node) {
    node.kill();
    node.empty_disk();
    cluster.start(slice::from_ref(node));
    cluster.wait_open(node);
}

/// From now on the node can write nothing past the first `bytes` of any file.
fn fill_disk(node: &Node, bytes: u64) {
    assert!(node.is_running());
    let limit = Rlimit {
        current: Some(bytes),
        maximum: Some(bytes),
    };
    prlimit(Pid::from_raw(node.pid), Resource::Fsize, limit).unwrap();
}

/// Checks the ledger, then that every disk passes an audit and replays to the same state.
fn check_every_disk(cluster: &Cluster, witness: &Witness) {
    witness.check();
    cluster.settle();
    cluster.command("down").ok();
    let mut digests = HashMap::new();
    for node in cluster.replicas() {
        node.offline("audit", &cluster.identity()).ok();
        let (seqno, _, digest) = state_in(&node.offline("rehearse", &cluster.identity()).ok());
        assert_eq!(
            digests.entry(seqno).or_insert(digest.clone()),
            &digest,
            "at seqno {seqno}"
        );
    }
    assert!(
        digests.len() < cluster.replicas().len(),
        "no two disks could be compared"
    );
}

#[test]
fn an_emptied_follower_catches_up_while_nobody_writes() {
    let (cluster, witness) = busy_cluster(3);
    empty_and_restart(&cluster, &a_follower(&cluster));
    check_every_disk(&cluster, &witness);
}

#[test]
fn every_replica_in_turn_is_emptied_under_load() {
    let (cluster, witness) = busy_cluster(3);
    witness.under_load(|| {
        for node in cluster.replicas() {
            empty_and_restart(&cluster, &node);
            eventually("history is filled in", || {
                (cluster.wait_open(&node)["history_complete"] == true).then_some(())
            });
        }
    });
    check_every_disk(&cluster, &witness);
}

#[test]
fn a_service_whose_replicas_were_all_killed_restarts_under_the_same_identity() {
    let (cluster, witness) = busy_cluster(7);
    let identity = fingerprint(&cluster);
    witness.under_load(|| {
        for absent in [0, 2] {
            cluster.crash();
            cluster.start_with_keepers(&cluster.replicas()[absent..]);
            witness.pay(1);
        }
    });
    cluster.command("up").ok();
    assert_eq!(fingerprint(&cluster), identity);
    check_every_disk(&cluster, &witness);
}

#[test]
fn hundreds_of_kills_under_load_lose_nothing() {
    const SEED: u64 = 14;
    println!("seed {SEED}");
    let mut random = StdRng::seed_from_u64(SEED);
    let (cluster, witness) = busy_cluster(5);
    witness.under_load(|| {
        for _ in 0..200 {
            let victim = cluster.replicas().swap_remove(random.random_range(0..5));
            assert!(victim.is_running(), "{} stopped by itself", victim.name);
            victim.signal(Signal::KILL);
            cluster.start(&[victim]);
            std::thread::sleep(std::time::Duration::from_millis(
                random.random_range(0..100),
            ));
            if random.random_ratio(1, 4) {
                witness.wait_for_more();
            }
        }
    });
    check_every_disk(&cluster, &witness);
}

#[test]
fn a_replica_whose_disk_fills_in_mid_write_stops_and_later_catches_up() {
    let (cluster, witness) = busy_cluster(3);
    witness.under_load(|| {
        for full in [a_follower(&cluster), cluster.leader()] {
            fill_disk(&full, 3000);
            full.wait_gone();
            witness.pay(1);
            cluster.start(slice::from_ref(&full));
            cluster.wait_open(&full);
        }
    });
    check_every_disk(&cluster, &witness);
}

#[test]
fn nothing_is_lost_when_every_disk_fills() {
    let (cluster, witness) = busy_cluster(3);
    witness.under_load(|| {
        let replicas = cluster.replicas();
        replicas.iter().for_each(|node| fill_disk(node, 3000));
        eventually("the service stops", || {
            (replicas.iter().filter(|node| node.is_running()).count() < 2).then_some(())
        });
        cluster.command("down").ok();
        cluster.command("up").ok();
    });
    check_every_disk(&cluster, &witness);
}

#[test]
fn a_replica_on_another_services_disk_says_so_and_leaves_that_disk_alone() {
    let foreign = {
        let (other, _) = busy_cluster(1);
        other.command("down").ok();
        Backup::of(&other.replicas()[0].data)
    };
    let (cluster, witness) = busy_cluster(3);
    let node = a_follower(&cluster);
    node.kill();
    foreign.restore(&node.data);
    cluster.start(slice::from_ref(&node));
    let advice = eventually("it says what is wrong", || {
        let message = cluster.status(&node)?["message"].as_str()?.to_owned();
        message
            .contains("another service's ledger")
            .then_some(message)
    });
    assert!(advice.contains("Mount this node's own disk"), "{advice}");
    witness.pay(SNAPSHOT_EVERY);
    assert!(Backup::of(&node.data) == foreign);
    empty_and_restart(&cluster, &cluster.node(&node.name));
    check_every_disk(&cluster, &witness);
}
