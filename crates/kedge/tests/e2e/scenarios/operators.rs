//! Who may recover a service after its operator's key has changed.

use std::fs;

use super::busy_cluster;
use crate::harness::{Backup, Caller, Cluster, Kedge, Node, Witness, eventually, kedge};

/// Puts a new key in the operator's folder, and keeps the one before it as `old`.
fn take_new_key(cluster: &Cluster) {
    let dir = cluster.dir();
    for ending in ["pem", "key"] {
        let [from, to] = ["operator", "old"].map(|name| dir.join(name).with_extension(ending));
        fs::rename(from, to).unwrap();
    }
    kedge("key new").arg(dir.join("operator")).ok();
    let settings = fs::read_to_string(dir.join("operator.toml")).unwrap();
    let settings = settings.replace("\"operator.", "\"old.");
    fs::write(dir.join("old.toml"), settings).unwrap();
}

/// Rotates the key, and waits until `nodes` have noted that. No node's `operator.pem` changes.
fn rotate(cluster: &Cluster, nodes: &[Node]) {
    let note = |node: &Node| fs::read(node.data.with_file_name("operators")).ok();
    let first = |node| eventually("a first note", || note(node));
    let before: Vec<_> = nodes.iter().map(first).collect();
    take_new_key(cluster);
    let dir = cluster.dir();
    let urls: Vec<_> = nodes.iter().map(|node| node.url.as_str()).collect();
    kedge("key rotate")
        .with("--url", urls.join(","))
        .with("--identity", cluster.identity())
        .with("--cert", dir.join("old.pem"))
        .with("--key", dir.join("old.key"))
        .arg(dir.join("old.pem"))
        .arg(dir.join("operator.pem"))
        .ok();
    for (node, before) in nodes.iter().zip(before) {
        eventually("a new note", || note(node).filter(|now| *now != before));
    }
}

fn recover(cluster: &Cluster, settings: &str) -> Kedge {
    kedge("recover").with("--config", cluster.dir().join(settings))
}

fn give_certificate(cluster: &Cluster, node: &Node) {
    let on_node = node.data.with_file_name("operator.pem");
    fs::copy(cluster.dir().join("operator.pem"), on_node).unwrap();
}

fn assert_only_the_new_key_serves(cluster: &Cluster, witness: &Witness) {
    witness.pay(1);
    witness.check();
    let old = Caller::new(&cluster.identity(), &cluster.dir().join("old"));
    let refusal = eventually("an answer", || {
        let reply = old.get(&cluster.leader().url, "/v1/directory").ok()?;
        (reply.status < 500).then_some(reply)
    });
    assert_eq!(refusal.json()["error"]["code"], "unknown_key");
}

/// Stops the cluster, and gives a replica's disk that holds every payment, with its last seqno.
fn back_up(cluster: &Cluster) -> (Backup, u64) {
    cluster.settle_signed();
    let leader = cluster.leader();
    cluster.command("down").ok();
    let report = leader.offline("rehearse", &cluster.identity()).ok();
    (Backup::of(&leader.data), report["seqno"].as_u64().unwrap())
}

#[test]
fn a_revoked_key_recovers_nothing_even_from_emptied_and_rolled_back_disks() {
    let (cluster, witness) = busy_cluster(3);
    let (nodes, (backup, last)) = (cluster.replicas(), back_up(&cluster));
    cluster.start(&cluster.nodes());
    cluster.settle();
    rotate(&cluster, &nodes);
    cluster.crash();
    nodes.iter().for_each(Node::empty_disk);
    cluster.lose_keepers();
    backup.restore(&nodes[0].data);
    cluster.start(&nodes);

    let loss = format!("--without-keepers --accept-loss-after {last}");
    let refusal = recover(&cluster, "old.toml").words(&loss).refused();
    assert_eq!(refusal.code, "not_admitted");
    // The backup lists only the revoked key.
    recover(&cluster, "operator.toml").words(&loss).ok();
    assert_only_the_new_key_serves(&cluster, &witness);
}

#[test]
fn a_replica_that_missed_the_change_learns_of_it_from_the_others() {
    let (cluster, witness) = busy_cluster(3);
    let nodes = cluster.replicas();
    nodes[0].kill();
    rotate(&cluster, &nodes[1..]);
    cluster.crash();
    // With one disk gone the others cannot reopen, and so the first cannot catch up.
    nodes[1].empty_disk();
    cluster.start(&cluster.nodes());

    let refusal = recover(&cluster, "old.toml").refused();
    assert_eq!(refusal.code, "not_admitted");
    recover(&cluster, "operator.toml").ok();
    assert_only_the_new_key_serves(&cluster, &witness);
}

#[test]
fn a_rotation_holds_although_every_replica_died_before_noting_it() {
    let cluster = Cluster::up("--replicas 5 --banks 1");
    let (witness, nodes) = (Witness::of(&cluster), cluster.replicas());
    witness.pay(5);
    let path = |node: &Node| node.data.with_file_name("operators");
    let note = |node| eventually("a first note", || fs::read(path(node)).ok());
    let notes: Vec<_> = nodes.iter().map(note).collect();
    nodes[3..].iter().for_each(Node::kill);
    rotate(&cluster, &nodes[..3]);
    cluster.crash();
    for (node, note) in nodes.iter().zip(notes) {
        fs::write(path(node), note).unwrap();
    }

    let use_settings = |from: &str, to: &str| {
        fs::copy(cluster.dir().join(from), cluster.dir().join(to)).unwrap();
    };
    use_settings("operator.toml", "new.toml");
    use_settings("old.toml", "operator.toml");
    assert_eq!(cluster.command("recover").refused().code, "not_admitted");
    use_settings("new.toml", "operator.toml");
    cluster.command("recover").ok();
    assert_only_the_new_key_serves(&cluster, &witness);
}

#[test]
fn a_lost_key_is_replaced_by_whoever_administers_the_machines() {
    let (cluster, witness) = busy_cluster(3);
    cluster.command("down").ok();
    take_new_key(&cluster);
    assert_eq!(cluster.command("recover").refused().code, "not_admitted");
    for node in cluster.replicas() {
        give_certificate(&cluster, &node);
    }
    // The keepers obey only the listed operators.
    assert_eq!(cluster.command("recover").refused().code, "not_admitted");
    cluster.replace_keepers();
    cluster
        .command("recover --without-keepers --without-archive")
        .ok();
    assert_only_the_new_key_serves(&cluster, &witness);
}
