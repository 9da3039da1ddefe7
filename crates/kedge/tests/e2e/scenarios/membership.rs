//! Replicas that come and go while payments flow, and disasters in the middle of that.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::busy_cluster;
use crate::harness::{Cluster, Kedge, eventually, kedge};

fn replica(cluster: &Cluster, words: &str) -> Kedge {
    kedge("replica").words(words).with("--dir", cluster.dir())
}

fn voters(cluster: &Cluster) -> Vec<String> {
    let mut voters: Vec<String> =
        serde_json::from_value(cluster.wait_open(&cluster.leader())["voters"].take()).unwrap();
    voters.sort();
    voters
}

fn urls(cluster: &Cluster) -> Vec<String> {
    voters(cluster)
        .iter()
        .map(|name| cluster.node(name).url)
        .collect()
}

#[test]
fn every_replica_is_replaced_under_load_and_the_new_ones_can_recover() {
    let (cluster, witness) = busy_cluster(3);
    witness.under_load(|| {
        for old in cluster.replicas() {
            let new: Value = cluster.command("add").ok();
            replica(&cluster, "replace")
                .arg(&old.name)
                .arg(new["name"].as_str().unwrap())
                .ok();
            witness.move_to(urls(&cluster));
            let new = cluster.node(new["name"].as_str().unwrap());
            eventually("history is filled in", || {
                (cluster.wait_open(&new)["history_complete"] == true).then_some(())
            });
            old.kill();
            old.empty_disk();
            witness.wait_for_more();
        }
        assert_eq!(voters(&cluster), ["replica4", "replica5", "replica6"]);
        cluster.crash();
        cluster.command("recover --full-replay").ok();
    });
    assert_eq!(voters(&cluster), ["replica4", "replica5", "replica6"]);
    witness.check();
}

#[test]
fn a_disaster_at_any_moment_of_a_change_loses_nothing_and_the_change_can_be_finished() {
    let (cluster, witness) = busy_cluster(4);
    witness.under_load(|| {
        for (round, delay_ms) in [None, Some(0), Some(20), Some(100)].into_iter().enumerate() {
            let (old, member) = (format!("replica{}", round + 1), cluster.command("add").ok());
            let new = cluster.node(member["name"].as_str().unwrap());
            if delay_ms.is_none() {
                // The newcomer is listed, but can never catch up.
                new.signal(Signal::STOP);
            }
            let changes = [
                json!({"add_replica": member}),
                json!({"remove_replica": {"name": old}}),
            ];
            witness.operate("/v1/directory", &json!({ "changes": changes }));
            std::thread::sleep(std::time::Duration::from_millis(delay_ms.unwrap_or(0)));
            cluster.crash();

            cluster.command("recover").ok();
            replica(&cluster, "replace").arg(&old).arg(&new.name).ok();
            witness.move_to(urls(&cluster));
            witness.wait_for_more();
        }
    });
    assert_eq!(
        voters(&cluster),
        ["replica5", "replica6", "replica7", "replica8"]
    );
    witness.check();
}

#[test]
fn a_replica_whose_removal_was_acknowledged_stays_out_although_it_still_voted() {
    let (cluster, witness) = busy_cluster(5);
    let nodes = cluster.replicas();
    // With these two down the voters cannot follow the directory: no majority of them would work.
    nodes[..2].iter().for_each(crate::harness::Node::kill);
    let removal = json!({"changes": [{"remove_replica": {"name": nodes[4].name}}]});
    witness.operate("/v1/directory", &removal);
    // The change is sealed, so that only a restore can find it.
    witness.pay(200);
    cluster.crash();

    let report = cluster.command("recover").ok();
    assert_eq!(
        voters(&cluster),
        ["replica1", "replica2", "replica3", "replica4"]
    );
    witness.move_to(urls(&cluster));
    witness.check();
    let key = format!("service-{}.key", report["fingerprint"].as_str().unwrap());
    assert!(nodes[0].data.with_file_name(&key).exists());
    assert!(!nodes[4].data.with_file_name(&key).exists());
}
