//! A service that release 0.1.0 made goes on under this program, once 0.5.0 has given it keepers.
//!
//! `KEDGE_RELEASES` names a folder in which each release is unpacked and built, as `.ci/run` does.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::harness::{Backup, Cluster, Kedge, Witness, eventually, kedge, state_in};

/// `kedge WORDS`, by the program of that release.
fn by_release(version: &str, words: &str) -> Kedge {
    let folder = std::env::var_os("KEDGE_RELEASES").expect("KEDGE_RELEASES is set");
    let program = Path::new(&folder).join(version);
    Kedge(Command::new(program.join("target/release/kedge"))).words(words)
}

fn released(words: &str) -> Kedge {
    by_release("0.1.0", words)
}

/// Starts the stopped cluster under 0.5.0, gives it keepers, and starts it under this program.
fn upgrade(cluster: &Cluster) {
    let run = |words| by_release("0.5.0", words).with("--dir", cluster.dir()).ok();
    run("cluster up");
    // A certificate from 0.1.0 names no replicas who could sign the first list.
    run("cluster recover");
    (0..3).for_each(|_| _ = run("cluster add --keeper"));
    run("keeper add keeper1 keeper2 keeper3 --timeout 90");
    run("cluster down");
    cluster.command("up").ok();
}

fn released_on(cluster: &Cluster, words: &str) -> Value {
    released("cluster")
        .words(words)
        .with("--dir", cluster.dir())
        .ok()
}

/// What a bank kept of one request to the released program.
struct Kept {
    request: Value,
    results: Vec<Value>,
    seqno: u64,
    receipt: PathBuf,
}

impl Kept {
    fn pay(cluster: &Cluster, witness: &Witness) -> Self {
        let request = witness.request(7);
        let results = witness.send(&request);
        let seqno = results[6]["seqno"].as_u64().unwrap();
        let receipt = save(
            cluster,
            witness,
            &format!("/v1/transactions/{seqno}/receipt"),
            &format!("{seqno}.receipt"),
        );
        Self {
            request,
            results,
            seqno,
            receipt,
        }
    }

    /// The resend gets the first answer, and the old receipt and a fresh one prove the same.
    fn check(&self, cluster: &Cluster, witness: &Witness) {
        assert_eq!(witness.send(&self.request), untimed(&self.results));
        let seqno = self.seqno;
        let chain = save(
            cluster,
            witness,
            &format!("/v1/identity/chain?seqno={seqno}"),
            "chain",
        );
        let fresh = save(
            cluster,
            witness,
            &format!("/v1/transactions/{seqno}/receipt"),
            "fresh",
        );
        let [old, fresh] = [&self.receipt, &fresh].map(|receipt| {
            let verify = kedge("verify").with("--identity", cluster.identity());
            verify.with("--chain", &chain).arg(receipt).ok()["transaction"].take()
        });
        assert_eq!(old, fresh);
        assert_eq!(old["reference"], self.request["payments"][6]["reference"]);
    }
}

fn save(cluster: &Cluster, witness: &Witness, path: &str, name: &str) -> PathBuf {
    let file = cluster.dir().join(name);
    std::fs::write(&file, witness.read(path).body).unwrap();
    file
}

/// What the released program answered, as this one answers it.
fn untimed(answers: &[Value]) -> Vec<Value> {
    let mut answers = answers.to_vec();
    answers
        .iter_mut()
        .for_each(|answer| answer["time"] = Value::Null);
    answers
}

fn wait_for_format_2(cluster: &Cluster) {
    for node in cluster.nodes() {
        eventually(&format!("{} is in format 2", node.name), || {
            (cluster.wait_open(&node)["format"] == 2).then_some(())
        });
    }
}

/// A proof from format 1, or from within the upgrade, would hold hashes that can be guessed.
fn check_that_proofs_begin_where_the_upgrade_ends(cluster: &Cluster, ledger: &[Value]) {
    let mut upgrades = ledger.iter().filter(|found| found["kind"] == "upgrade");
    // A later upgrade follows only salted leaves.
    let first = upgrades.next().unwrap();
    let upgrade = upgrades
        .rfind(|it| it["format"] == first["format"])
        .or(Some(first));
    let end = upgrade.unwrap()["seqno"].as_u64().unwrap();
    let (bank, url) = (cluster.bank("bank01"), cluster.leader().url);
    for from in end - 70..=end {
        let reply = eventually("a definite answer", || {
            let reply = bank.get(&url, &format!("/v1/checkpoint?from={from}"));
            reply.ok().filter(|reply| reply.status != 503)
        });
        assert_eq!(reply.status, if from < end { 400 } else { 200 }, "{from}");
    }
}

fn fill_segments(witness: &Witness) {
    (0..8).for_each(|_| _ = witness.pay(25));
}

#[test]
#[ignore = "needs the releases in KEDGE_RELEASES"]
fn a_released_service_opens_whole_goes_on_in_format_2_and_recovers_from_a_format_1_snapshot() {
    let cluster = Cluster::empty();
    let archive = cluster.dir().join("archive");
    released(
        "cluster up --replicas 3 --banks 2 --mirrors 2 --snapshot-every 50 --disk-budget 20KB",
    )
    .with("--archive", &archive)
    .with("--dir", cluster.dir())
    .ok();
    let (witness, mut kept) = (Witness::of(&cluster), Vec::new());
    for _ in 0..2 {
        fill_segments(&witness);
        kept.push(Kept::pay(&cluster, &witness));
        released("cluster recover --die-after mint")
            .with("--dir", cluster.dir())
            .output();
        released_on(&cluster, "recover");
    }
    fill_segments(&witness);
    kept.push(Kept::pay(&cluster, &witness));
    let before = untimed(&witness.check());
    let archived = eventually("segments are archived", || {
        let files = Backup::of(&archive.join("ledger"));
        let sealed = files
            .0
            .into_iter()
            .filter(|(name, _)| name.extension().is_some_and(|end| end == "segment"));
        Some(Vec::from_iter(sealed)).filter(|sealed| sealed.len() > 8)
    });

    // The old program dies in mid-write, and the banks go on trying until the new one answers.
    witness.under_load(|| {
        cluster.crash();
        upgrade(&cluster);
        wait_for_format_2(&cluster);
        witness.wait_for_more();
    });
    let check = || {
        let ledger = witness.check();
        assert_eq!(ledger[..before.len()], before);
        let upgrade = ledger
            .iter()
            .position(|found| found["kind"] == "upgrade")
            .unwrap();
        assert!(
            ledger[..upgrade]
                .iter()
                .all(|found| found["time"].is_null())
        );
        assert!(ledger[upgrade..].is_sorted_by_key(|found| found["time"].as_str().unwrap()));
        kept.iter().for_each(|kept| kept.check(&cluster, &witness));
    };
    fill_segments(&witness);
    check();
    check_that_proofs_begin_where_the_upgrade_ends(&cluster, &witness.check());
    let request = witness.request(3);
    let results = witness.send(&request);
    let page = format!("/v1/transactions?from={}&limit=1", results[0]["seqno"]);
    for mirror in cluster.nodes().iter().filter(|node| node.role == "mirror") {
        let read = || {
            cluster
                .bank("bank01")
                .get(&mirror.url, &page)
                .ok()
                .filter(|reply| reply.status == 200)
        };
        assert_eq!(
            eventually("a mirror answers", read).json()["transactions"][0]["time"],
            results[0]["time"]
        );
    }

    cluster.settle();
    cluster.crash();
    cluster
        .replicas()
        .iter()
        .for_each(|node| _ = node.keep_oldest_snapshot());
    // Theirs are all later.
    for keeper in cluster.keepers() {
        (keeper.snapshots().iter()).for_each(|path| std::fs::remove_file(path).unwrap());
    }
    let is_sidecar_or_newer =
        |path: &PathBuf| path.file_name() != cluster.replicas()[0].snapshots()[0].file_name();
    let copies = crate::harness::files_under(&archive.join("snapshots"));
    for path in copies
        .into_iter()
        .filter(|path| path.parent().unwrap().ends_with("snapshots"))
    {
        if is_sidecar_or_newer(&path) {
            std::fs::remove_file(path).unwrap();
        }
    }
    let report = cluster.command("recover").ok();
    assert_eq!(report["path"], "snapshot", "{report}");
    assert!(
        report["snapshot"]["seqno"].as_u64().unwrap() < before.len() as u64,
        "{report}"
    );
    fill_segments(&witness);
    check();
    assert_eq!(witness.send(&request), results);
    wait_for_format_2(&cluster);

    cluster.settle();
    cluster.command("down").ok();
    for node in cluster.replicas() {
        let offline = |words| {
            node.offline(words, &cluster.identity())
                .with("--archive", &archive)
                .ok()
        };
        offline("audit");
        assert_eq!(
            state_in(&offline("rehearse")),
            state_in(&offline("rehearse --full-replay"))
        );
    }
    let now = Backup::of(&archive.join("ledger")).0;
    assert!(
        archived
            .iter()
            .all(|(name, bytes)| now.get(name) == Some(bytes)),
        "a sealed segment changed"
    );
}

#[test]
#[ignore = "needs the releases in KEDGE_RELEASES"]
fn the_first_thing_that_this_program_does_to_a_released_service_may_be_to_recover_it() {
    let cluster = Cluster::empty();
    released_on(&cluster, "up --replicas 3 --banks 1 --snapshot-every 50");
    let witness = Witness::of(&cluster);
    fill_segments(&witness);
    let kept = Kept::pay(&cluster, &witness);
    released("cluster recover --die-after record")
        .with("--dir", cluster.dir())
        .output();
    cluster.crash();

    let refusal = cluster.command("recover").refused();
    assert!(refusal.message.contains("--without-keepers"), "{refusal:?}");
    (0..3).for_each(|_| _ = cluster.command("add --keeper").ok());
    cluster.command("recover --without-keepers").ok();
    let recoveries = witness.read("/v1/recoveries").json();
    for loss in &recoveries["recoveries"].as_array().unwrap()[1..] {
        let acknowledge = kedge(&format!("acknowledge {} --as bank01", loss["epoch"]));
        acknowledge.with("--dir", cluster.dir()).ok();
    }
    wait_for_format_2(&cluster);
    fill_segments(&witness);
    kept.check(&cluster, &witness);
    witness.check();
    cluster.settle();
    cluster.command("down").ok();
    cluster.replicas()[0]
        .offline("audit", &cluster.identity())
        .ok();
}

#[test]
#[ignore = "needs the releases in KEDGE_RELEASES"]
fn the_status_in_the_middle_of_an_upgrade_advises_no_recovery() {
    let cluster = Cluster::empty();
    released_on(&cluster, "up --replicas 3 --banks 1");
    released_on(&cluster, "stop replica3");
    cluster.start(&[cluster.node("replica3")]);
    let witness = Witness::at(cluster.dir(), vec![cluster.node("replica1").url]);
    witness.pay(1);
    let status = crate::harness::kedge("status").with("--dir", cluster.dir());
    let said = status.refused().message;
    assert!(
        said.contains("replica1, replica2 still run") && !said.contains("run a recovery"),
        "{said}"
    );
}
