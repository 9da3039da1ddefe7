//! Mirrors on a real cluster. Crowds, liars and slow links are tested on virtual time, in the
//! node crate.

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, Node, Witness, eventually, kedge};

const SHAPE: &str = "--replicas 3 --banks 2 --mirrors 6 --snapshot-every 50";

fn mirrors(cluster: &Cluster) -> Vec<Node> {
    let nodes = cluster.nodes().into_iter();
    nodes.filter(|node| node.role == "mirror").collect()
}

/// Pays, and requires each mirror to show at once what the replicas show.
fn assert_current(cluster: &Cluster, witness: &Witness, mirrors: &[Node]) {
    let bank = cluster.bank("bank01");
    for mirror in mirrors {
        cluster.wait_open(mirror);
        let request = witness.request(30);
        witness.send(&request);
        let account = format!(
            "/v1/accounts/{}",
            request["payments"][0]["from"].as_str().unwrap()
        );
        let channel = format!("/v1/channels/{}", request["channel"].as_str().unwrap());
        let read = |path: &str| {
            let answered = || {
                bank.get(&mirror.url, path)
                    .ok()
                    .filter(|reply| reply.status != 503)
            };
            eventually("a mirror answers", answered).json()
        };
        assert_eq!(read(&channel)["sequence"], 1, "{}", mirror.name);
        assert_eq!(
            read(&account)["balance"],
            witness.read(&account).json()["balance"]
        );
    }
}

#[test]
fn a_mirror_answers_reads_as_a_replica_does_and_refuses_writes() {
    let cluster = Cluster::up(SHAPE);
    let witness = Witness::of(&cluster);
    assert_current(&cluster, &witness, &mirrors(&cluster));

    let (mirror, seqno) = (cluster.node("mirror6"), witness.pay(1));
    let page = format!("/v1/transactions?from={seqno}&limit=1");
    let seen_by =
        |bank| cluster.bank(bank).get(&mirror.url, &page).unwrap().json()["transactions"].clone();
    assert_eq!(
        seen_by("bank01"),
        witness.read(&page).json()["transactions"]
    );
    assert_eq!(seen_by("bank02"), Value::Array(Vec::new()));

    let bank = cluster.bank("bank01");
    let receipt = cluster.dir().join("receipt");
    let reply = bank
        .get(&mirror.url, &format!("/v1/transactions/{seqno}/receipt"))
        .unwrap();
    std::fs::write(&receipt, reply.body).unwrap();
    kedge("verify")
        .with("--identity", cluster.identity())
        .arg(receipt)
        .ok();

    let write = bank
        .post(&mirror.url, "/v1/payments", &witness.request(1))
        .unwrap();
    assert_eq!(
        (write.status, &write.json()["error"]["code"]),
        (405, &"read_only".into())
    );
}

#[test]
fn mirrors_come_back_from_emptied_disks_and_from_recoveries() {
    let cluster = Cluster::up(SHAPE);
    let witness = Witness::of(&cluster);
    witness.under_load(|| {
        for mirror in mirrors(&cluster) {
            mirror.kill();
            mirror.empty_disk();
        }
        witness.pay(100);
        cluster.start(&mirrors(&cluster));
        mirrors(&cluster)
            .iter()
            .for_each(|mirror| drop(cluster.wait_open(mirror)));
    });
    assert_current(&cluster, &witness, &mirrors(&cluster));
    let mirror = cluster.node("mirror5");
    let snapshot = eventually("a mirror saves its snapshot", || {
        let folder = std::fs::read_dir(mirror.data.join("snapshots")).ok()?;
        let mut paths = folder.flatten().map(|entry| entry.path());
        paths.find(|path| path.extension().is_some_and(|end| end == "snapshot"))
    });
    mirror.kill();
    kedge("verify")
        .with("--identity", cluster.identity())
        .arg(snapshot)
        .ok();

    for epoch in 1..=2 {
        cluster.command("recover").ok();
        assert_current(&cluster, &witness, &mirrors(&cluster));
        for mirror in mirrors(&cluster) {
            let status = cluster.wait_open(&mirror);
            assert_eq!(
                (&status["epoch"], &status["alarms"]),
                (&epoch.into(), &Value::Array(Vec::new()))
            );
        }
    }
}

#[test]
fn a_running_mirror_waits_after_attested_disks_until_it_is_given_the_new_certificate() {
    let cluster = Cluster::up(SHAPE);
    let witness = Witness::of(&cluster);
    let (mirror, old_caller) = (cluster.node("mirror5"), cluster.bank("bank01"));
    let replicas = cluster.replicas();
    cluster.wait_open(&mirror);
    replicas.iter().for_each(Node::kill);
    cluster.leave_a_bare_majority_of_keepers();
    cluster.start(&replicas);
    kedge("recover --disks-intact")
        .with("--config", cluster.dir().join("operator.toml"))
        .ok();
    witness.pay(1);
    eventually("the mirror says why it does not follow", || {
        let status = old_caller.get(&mirror.url, "/v1/status").ok()?.json();
        status["message"]
            .as_str()?
            .contains("disks_attested")
            .then_some(())
    });
    assert_eq!(
        old_caller.get(&mirror.url, "/v1/channels").unwrap().status,
        503
    );

    std::fs::copy(
        cluster.identity(),
        mirror.data.with_file_name("service.pem"),
    )
    .unwrap();
    assert_current(&cluster, &witness, &[mirror]);
    let log = std::fs::read_to_string(cluster.dir().join("logs/mirror5.log")).unwrap();
    assert!(
        log.contains("going on from seqno"),
        "it lost its books: {log}"
    );
}

#[test]
fn a_mirror_refuses_reads_that_no_replica_vouches_for() {
    let cluster = Cluster::up(SHAPE);
    let witness = Witness::of(&cluster);
    let mirror = cluster.node("mirror5");
    let read = || {
        cluster
            .bank("bank01")
            .get(&mirror.url, "/v1/channels")
            .unwrap()
            .status
    };
    cluster
        .replicas()
        .iter()
        .for_each(|replica| replica.signal(Signal::STOP));
    assert_eq!(read(), 503);
    cluster
        .replicas()
        .iter()
        .for_each(|replica| replica.signal(Signal::CONT));
    assert_current(&cluster, &witness, std::slice::from_ref(&mirror));

    kedge("mirror revoke mirror5")
        .with("--dir", cluster.dir())
        .ok();
    eventually("a revoked mirror refuses", || (read() == 503).then_some(()));
    kedge("mirror admit mirror5")
        .with("--dir", cluster.dir())
        .ok();
    assert_current(&cluster, &witness, &mirrors(&cluster));
}
