//! The verdict of `kedge status`.

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, kedge};

/// Waits for a verdict with these words, and gives the exit status and the report.
fn verdict(cluster: &Cluster, words: &str) -> (Option<i32>, Value) {
    eventually(words, || {
        let output = kedge("status --json").with("--dir", cluster.dir()).output();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let says_so = report["verdict"].as_str().unwrap().contains(words);
        says_so.then_some((output.status.code(), report))
    })
}

#[test]
fn the_verdict_follows_each_failure_and_fails_once_nothing_can_commit() {
    let cluster = Cluster::up("--replicas 5 --keepers 5 --banks 1 --mirrors 2");
    for words in [
        "survives 2 more failures: 5 of 5 replicas work. 5 of 5 keepers work.",
        "2 of 2 mirrors are current.",
    ] {
        assert_eq!(verdict(&cluster, words).0, Some(0));
    }

    let leader = cluster.leader();
    let one_url = kedge("status --as bank01").with("--dir", cluster.dir());
    let text = one_url.with("--url", &leader.url).text();
    assert!(text.starts_with("The service takes payments"), "{text}");

    let mut followers = cluster.replicas();
    followers.retain(|node| node.name != leader.name);
    cluster.node("mirror2").kill();
    followers[0].kill();
    followers[1].kill();
    let (status, report) = verdict(&cluster, "one more failure stops payments: 3 of 5");
    assert_eq!((status, &report["failures_survived"]), (Some(0), &0.into()));
    verdict(&cluster, "1 of 2 mirrors are current (not mirror2)");

    // The leader and its last follower still hear each other, and are still open.
    followers[2].signal(Signal::STOP);
    for node in [&leader, &followers[3], &cluster.node("mirror1")] {
        let status = eventually("a status", || cluster.status(node));
        assert_eq!(status["can_commit"], false, "{status}");
    }
    let (status, report) = verdict(&cluster, "No payment can commit: 2 of 5");
    assert_eq!(
        (status, &report["error"]["code"]),
        (Some(1), &"cannot_commit".into())
    );

    followers[2].signal(Signal::CONT);
    assert_eq!(verdict(&cluster, "takes payments").0, Some(0));
}

#[test]
fn spares_are_warm_while_every_replica_is_down() {
    let cluster = Cluster::up("--replicas 3 --spares 2 --banks 1");
    verdict(&cluster, "2 of 2 spares are warm");
    cluster.replicas().iter().for_each(Node::kill);
    cluster.node("spare2").kill();
    let (status, _) = verdict(&cluster, "1 of 2 spares are warm (not spare2)");
    assert_eq!(status, Some(1));
}
