//! Old snapshots, old certificates, and recoveries that die halfway.

use std::fs;

use serde_json::Value;

use super::{busy_cluster, fingerprint, pay_past_a_snapshot, save_receipt, stop_and_replay};
use crate::harness::{Backup, Caller, Cluster, alter, eventually, kedge, scratch, state_in};

const STEPS: [&str; 5] = ["fence", "choose", "mint", "record", "publish"];

fn die_after(cluster: &Cluster, step: &str) {
    let output = cluster
        .command("recover")
        .with("--die-after", step)
        .output();
    assert_eq!(
        output.status.code(),
        None,
        "it should die after {step}: {output:?}"
    );
}

fn disks(cluster: &Cluster) -> Vec<Backup> {
    cluster
        .replicas()
        .iter()
        .map(|node| Backup::of(&node.data))
        .collect()
}

fn assert_one_link_for_each_epoch(cluster: &Cluster, ledger: &[Value]) {
    let links = ledger.iter().filter(|found| found["kind"] == "endorsement");
    assert_eq!(cluster.wait_open(&cluster.leader())["epoch"], links.count());
}

#[test]
fn a_snapshot_a_hundred_identities_old_is_used() {
    let (cluster, witness) = busy_cluster(3);
    for _ in 0..100 {
        cluster.command("recover").ok();
        witness.pay(1);
    }
    let replayed = stop_and_replay(&cluster);
    for node in cluster.replicas() {
        node.keep_oldest_snapshot();
    }

    let report = cluster.command("recover").ok();
    assert_eq!(report["snapshot"]["epoch"], 0, "{report}");
    assert_eq!(report["snapshot"]["chain_links"], 100);
    assert_eq!(report["snapshot"]["chain_from"], "ledger");
    assert_eq!(state_in(&report), replayed);
    witness.check();
}

#[test]
fn an_older_or_foreign_certificate_is_refused_and_changes_nothing() {
    let (cluster, witness) = busy_cluster(3);
    let older = (cluster.save_identity("older.pem"), fingerprint(&cluster));
    cluster.command("recover").ok();
    let current = fingerprint(&cluster);
    let other = scratch();
    let made = kedge("synth --size 100kB --recoveries 0 --accounts 10");
    made.with("--dir", other.path()).ok();
    let foreign = other.path().join("service.pem");
    let foreign_key = kedge_trust::Anchor::from_pem(&fs::read(&foreign).unwrap()).unwrap();
    let foreign = (foreign, foreign_key.fingerprint().to_string());

    let try_both = || {
        for ((file, supplied), code) in [(&older, "stale_identity"), (&foreign, "unknown_identity")]
        {
            let refusal = cluster
                .command("recover")
                .with("--identity", file)
                .refused();
            assert_eq!(refusal.code, code, "{refusal:?}");
            assert!(refusal.message.contains(supplied), "{refusal:?}");
            assert!(refusal.message.contains(&current), "{refusal:?}");
        }
    };
    try_both();
    witness.pay(1);
    assert_eq!(
        fingerprint(&cluster),
        current,
        "a mistake stopped a healthy service"
    );

    cluster.command("down").ok();
    let before = (disks(&cluster), fs::read(cluster.identity()).unwrap());
    try_both();
    assert!(before == (disks(&cluster), fs::read(cluster.identity()).unwrap()));
    assert!(cluster.replicas().iter().all(|node| !node.is_running()));
}

#[test]
fn a_recovery_that_dies_at_any_step_with_its_leader_is_finished_by_the_next() {
    let (cluster, witness) = busy_cluster(3);
    let mut receipts = Vec::new();
    for step in STEPS {
        let seqno = witness.pay(5);
        receipts.push((seqno, save_receipt(&cluster, &witness, seqno)));
        let leader = cluster.leader();
        die_after(&cluster, step);
        leader.kill();
        cluster.command("recover").ok();
        pay_past_a_snapshot(&cluster, &witness);
        assert_one_link_for_each_epoch(&cluster, &witness.check());
    }

    let verify = || kedge("verify").with("--identity", cluster.identity());
    for (seqno, receipt) in receipts {
        let chain = receipt.with_extension("chain");
        fs::write(
            &chain,
            witness
                .read(&format!("/v1/identity/chain?seqno={seqno}"))
                .body,
        )
        .unwrap();
        verify().with("--chain", chain).arg(receipt).ok();
    }
    cluster.command("down").ok();
    for node in cluster.replicas() {
        node.offline("sidecars", &cluster.identity()).ok();
        for snapshot in node.snapshots() {
            verify().arg(snapshot).ok();
        }
    }
}

#[test]
fn five_power_failures_in_one_recovery_lose_nothing() {
    let (cluster, witness) = busy_cluster(5);
    let replicas = cluster.replicas();
    let mut abandoned = Vec::new();
    for step in ["choose", "mint", "mint", "mint", "record"] {
        cluster.crash();
        let before = disks(&cluster);
        die_after(&cluster, step);
        cluster.crash();
        if step == "mint" && abandoned.is_empty() {
            // As if the endorsement had reached only a minority.
            abandoned = disks(&cluster);
            for (node, disk) in replicas.iter().zip(&before).skip(2) {
                disk.restore(&node.data);
            }
        }
    }

    let report = cluster.command("recover").ok();
    assert!(report["dangling_ignored"].as_u64().unwrap() > 0, "{report}");
    witness.pay(1);
    assert_one_link_for_each_epoch(&cluster, &witness.check());

    // A disk that last saw an abandoned identity follows the real one.
    cluster.settle();
    cluster.node("replica1").kill();
    abandoned[0].restore(&replicas[0].data);
    cluster.start(&replicas[..1]);
    assert_eq!(
        cluster.wait_open(&replicas[0])["fingerprint"],
        fingerprint(&cluster)
    );
    witness.move_to(vec![replicas[0].url.clone()]);
    witness.check();
}

#[test]
fn an_emptied_replica_judges_old_snapshots_as_its_peers_and_verify_do() {
    let (cluster, witness) = busy_cluster(3);
    pay_past_a_snapshot(&cluster, &witness);
    let old = cluster.node("replica1").snapshots();
    let [good, .., bad] = &old[..] else {
        panic!("{old:?}")
    };
    let (good, bad) = (good.file_name().unwrap(), bad.file_name().unwrap());
    cluster.command("recover").ok();
    witness.pay(1);
    cluster.settle();

    let replicas = cluster.replicas();
    let (joiner, peers) = replicas.split_last().unwrap();
    joiner.kill();
    joiner.empty_disk();
    for peer in peers {
        eventually("the new epoch's snapshot", || {
            (peer.snapshots().len() > old.len()).then_some(())
        });
        peer.snapshots()[old.len()..]
            .iter()
            .for_each(|new| fs::remove_file(new).unwrap());
        peer.offline("sidecars", &cluster.identity()).ok();
        alter(&peer.data.join("snapshots").join(bad), |bytes| {
            bytes.truncate(bytes.len() / 2)
        });
    }
    cluster.start(std::slice::from_ref(joiner));
    witness.move_to(vec![joiner.url.clone()]);
    witness.check();
    let replayed = stop_and_replay(&cluster);

    let on_peer = |name| peers[0].data.join("snapshots").join(name);
    let verify = |file| {
        kedge("verify")
            .with("--identity", cluster.identity())
            .arg(file)
    };
    let rehearse = |file| {
        peers[0]
            .offline("rehearse", &cluster.identity())
            .with("--snapshot", file)
            .ok()
    };
    verify(on_peer(good)).ok();
    assert_eq!(rehearse(on_peer(good))["path"], "snapshot");
    assert_eq!(
        rehearse(on_peer(bad))["rejected"][0]["code"],
        verify(on_peer(bad)).refused().code
    );
    let joined = joiner.offline("rehearse", &cluster.identity()).ok();
    assert_eq!(
        (state_in(&joined), &joined["path"]),
        (replayed, &"snapshot".into())
    );
    assert_eq!(
        joined["rejected"],
        serde_json::json!([]),
        "it kept what it should have refused"
    );
}

#[test]
fn a_node_ten_identities_behind_never_answers_as_the_old_identity() {
    let (cluster, witness) = busy_cluster(3);
    let old_identity = cluster.save_identity("old.pem");
    cluster.command("down").ok();
    let backup = Backup::of(&cluster.node("replica3").data);
    for _ in 0..10 {
        cluster.command("recover").ok();
        witness.pay(7);
    }
    cluster.settle();
    let current = fingerprint(&cluster);
    let account = "/v1/accounts/account-1";
    let balance = witness.read(account).json()["balance"].clone();
    let node = cluster.node("replica3");
    node.kill();
    backup.restore(&node.data);

    let (today, long_ago) = (
        cluster.operator(),
        Caller::new(&old_identity, &cluster.dir().join("operator")),
    );
    cluster.start(std::slice::from_ref(&node));
    let answer = eventually("the node answers", || {
        assert!(long_ago.get(&node.url, "/v1/status").is_err());
        let status = cluster.status(&node)?;
        assert_eq!(status["fingerprint"], current);
        assert!(
            status["epoch"].is_null() || status["epoch"] == 10,
            "{status}"
        );
        today
            .get(&node.url, account)
            .ok()
            .filter(|reply| reply.status != 503)
    });
    assert_eq!(answer.json()["balance"], balance);
}
