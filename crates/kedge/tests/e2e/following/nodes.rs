//! Mirrors, and replicas that missed a recovery.

use std::fs;

use rustix::process::Signal;

use super::{Bank, Own, identity_in, move_every_replica, recover, up};
use crate::harness::{Backup, Cluster, Node, Witness, eventually, kedge};

/// Starts a node as its own machine would, with whatever certificate it has.
pub(super) fn wake(node: &Node) -> Own {
    Own(kedge("node")
        .with("--config", node.data.with_file_name("node.toml"))
        .spawn())
}

pub(super) fn holds(node: &Node) -> kedge_trust::Fingerprint {
    identity_in(&node.data.with_file_name("service.pem"))
}

pub(super) fn assert_current(cluster: &Cluster, witness: &Witness, node: &Node) {
    let seqno = witness.pay(3);
    cluster.until_holds(node, seqno);
    assert_eq!(holds(node), identity_in(&cluster.identity()));
}

pub(super) fn log_of(cluster: &Cluster, node: &Node) -> String {
    fs::read_to_string(cluster.dir().join(format!("logs/{}.log", node.name))).unwrap()
}

#[test]
fn those_that_slept_through_24_recoveries_and_a_move_of_every_replica_need_one_live_address() {
    let (cluster, witness) = up("--replicas 3 --mirrors 3");
    let [awake, stopped, paused] = ["mirror1", "mirror2", "mirror3"].map(|name| cluster.node(name));
    let [payer, follower] = ["payer", "follower"].map(|name| Bank::of(&cluster, name));
    payer.pay(&cluster.leader().url).ok();
    [&stopped, &paused]
        .into_iter()
        .for_each(|mirror| assert_current(&cluster, &witness, mirror));
    stopped.kill();
    paused.signal(Signal::STOP);
    for _ in 0..23 {
        witness.pay(10);
        recover(&cluster, "");
    }
    assert_current(&cluster, &witness, &awake);
    let old = move_every_replica(&cluster, &witness);
    assert_current(&cluster, &witness, &awake);
    old.iter().for_each(Node::kill);

    payer.pay(&awake.url).ok();
    let report = follower
        .follow("--once", &cluster.node("replica5").url)
        .ok();
    assert_eq!(report["urls"].as_array().unwrap().len(), 3);
    assert_eq!(
        [payer.holds(), follower.holds()],
        [identity_in(&cluster.identity()); 2]
    );
    let _running = wake(&stopped);
    paused.signal(Signal::CONT);
    [&stopped, &paused]
        .into_iter()
        .for_each(|mirror| assert_current(&cluster, &witness, mirror));
}

#[test]
fn running_mirrors_keep_their_books_across_a_recovery_and_fetch_no_snapshot() {
    let (cluster, witness) = up("--replicas 3 --mirrors 12");
    let mirrors = Vec::from_iter(
        cluster
            .nodes()
            .into_iter()
            .filter(|node| node.role == "mirror"),
    );
    (0..3).for_each(|_| _ = witness.pay(8000));
    mirrors
        .iter()
        .for_each(|mirror| assert_current(&cluster, &witness, mirror));
    cluster.replicas().iter().for_each(Node::kill);
    cluster.start(&cluster.replicas());
    recover(&cluster, "");
    let balance = witness.read("/v1/accounts").json()["accounts"][0].take();
    for mirror in &mirrors {
        cluster.wait_open(mirror);
        let read = eventually("a read", || {
            cluster
                .operator()
                .get(&mirror.url, "/v1/accounts")
                .ok()
                .filter(|reply| reply.status == 200)
        });
        assert_eq!(read.json()["accounts"][0]["balance"], balance["balance"]);
        let log = log_of(&cluster, mirror);
        let (_, since) = log.rsplit_once("rejoining under").unwrap();
        assert!(!since.contains("fetched a snapshot"), "{since}");
    }
    witness.pay(200);
    mirrors
        .iter()
        .for_each(|mirror| assert_current(&cluster, &witness, mirror));
}

#[test]
fn a_replica_that_missed_recoveries_follows_them_whether_it_was_down_or_paused() {
    let (cluster, witness) = up("--replicas 7");
    let [down, paused] = ["replica6", "replica7"].map(|name| cluster.node(name));
    witness.move_to(
        cluster.replicas()[..3]
            .iter()
            .map(|node| node.url.clone())
            .collect(),
    );
    witness.pay(70);
    cluster.settle();
    down.kill();
    paused.signal(Signal::STOP);
    for _ in 0..2 {
        witness.pay(70);
        recover(&cluster, "");
    }
    let _running = wake(&down);
    paused.signal(Signal::CONT);
    [&down, &paused]
        .into_iter()
        .for_each(|replica| assert_current(&cluster, &witness, replica));
    witness.check();
}

#[test]
fn no_node_follows_a_recovery_that_lacks_what_it_saw_committed() {
    let (cluster, witness) = up("--replicas 5 --mirrors 1");
    let [late, mirror] = ["replica5", "mirror1"].map(|name| cluster.node(name));
    let (held, old_caller) = (holds(&late), cluster.operator());
    cluster.settle();
    cluster.crash();
    let rolled_back = || cluster.replicas()[..4].to_vec();
    let images = Vec::from_iter(rolled_back().iter().map(|node| Backup::of(&node.data)));
    let put_keepers_back = cluster.image_keepers();
    cluster.command("up").ok();
    witness.pay(5);
    assert_current(&cluster, &witness, &mirror);
    cluster.settle();
    let [late, mirror] = [late, mirror].map(|node| cluster.node(&node.name));
    mirror.signal(Signal::STOP);
    cluster.replicas().iter().for_each(Node::kill);
    for (image, node) in images.iter().zip(rolled_back()) {
        image.restore(&node.data);
        // Whole machines go back, or their pledges would show the loss.
        for note in ["marks", "pledge"] {
            fs::remove_file(node.data.with_file_name(note)).unwrap();
        }
    }
    put_keepers_back();
    cluster.start_with_keepers(&rolled_back());
    assert_eq!(recover(&cluster, "")["followed"], true);

    let _running = wake(&late);
    mirror.signal(Signal::CONT);
    for node in [&late, &mirror] {
        eventually(
            &format!("{} says why it does not follow", node.name),
            || {
                let status = old_caller.get(&node.url, "/v1/status").ok()?.json();
                status["message"]
                    .as_str()?
                    .contains("history_diverged")
                    .then_some(())
            },
        );
        assert_eq!(holds(node), held);
    }
}
