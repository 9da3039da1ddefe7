//! The operator's files stay true, and the operator is told what a stray machine is.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::Site;
use crate::harness::{Cluster, Witness, eventually, kedge};

/// The names in a file's lists of replicas and of spares.
fn lists(path: &Path) -> Value {
    let settings: Value = toml::from_str(&fs::read_to_string(path).unwrap()).unwrap();
    let names = |list: &str| {
        let tables = settings[list].as_array().into_iter().flatten();
        Value::from_iter(tables.map(|table| table["name"].clone()))
    };
    json!([names("replicas"), names("spares")])
}

#[test]
fn every_change_of_replicas_or_spares_leaves_both_files_true() {
    let cluster = Cluster::up("--replicas 3 --spares 2 --banks 0");
    let described = cluster.dir().join("cluster.toml");
    let text = fs::read_to_string(&described).unwrap();
    fs::write(&described, format!("# Ours.\n{text}")).unwrap();
    let more = cluster.dir().join("more.toml");
    fs::write(
        &more,
        "[[spares]]\nname = 'far'\nurl = 'https://127.0.0.1:1'",
    )
    .unwrap();
    cluster.change("init --add").with("--config", &more).ok();
    let [r1, r2, r3, s1, s2] = ["replica1", "replica2", "replica3", "spare1", "spare2"];
    cluster.node(r3).kill();
    for (words, wanted) in [
        ("spare add far", json!([[r1, r2, r3], [s1, s2, "far"]])),
        (
            "replica replace replica3 spare1",
            json!([[r1, r2, s1], [s2, "far"]]),
        ),
        ("spare remove far", json!([[r1, r2, s1], [s2]])),
        ("replica add spare2", json!([[r1, r2, s1, s2], []])),
        ("replica remove spare2", json!([[r1, r2, s1], []])),
        ("spare add far", json!([[r1, r2, s1], ["far"]])),
    ] {
        for attempt in ["first", "repeated"] {
            cluster.change(words).ok();
            for file in [&described, &cluster.dir().join("operator.toml")] {
                assert_eq!(lists(file), wanted, "{file:?} after {words}, {attempt}");
            }
        }
    }
    for mistake in [
        "replica remove far",
        "spare remove spare1",
        "spare remove fra",
    ] {
        assert_eq!(cluster.change(mistake).refused().code, "not_found");
    }
    let text = fs::read_to_string(&described).unwrap();
    assert!(text.starts_with("# Ours.\n"), "{text}");
    assert_eq!(cluster.command("add").ok()["name"], "replica4");

    // An older copy of the description brings no removed node back, once its folder has left.
    fs::rename(cluster.dir().join("nodes/far"), cluster.dir().join("far")).unwrap();
    cluster.change("spare remove far").ok();
    let again = cluster.change("init --add").with("--config", &more);
    assert!(again.refused().message.contains("under a new name"));
}

#[test]
fn a_replica_that_a_recovery_left_out_is_described_in_words() {
    let mut site = Site::new(3);
    site.prepare("", 0..3);
    site.until_all_hold(Witness::at(&site.office(), site.urls.clone()).pay(1));
    for number in 0..3 {
        site.stop(number, Signal::KILL);
    }
    (0..2).for_each(|number| site.start(number));
    // Nobody follows attested disks, so it stays under the old identity.
    site.recover("--disks-intact --onto r0,r1").ok();
    site.start(2);
    let words = eventually("it answers", || {
        let status = kedge("status --json").with("--dir", site.office());
        let status = status.with("--url", &site.urls[2]);
        let status: Value = serde_json::from_slice(&status.output().stdout).unwrap();
        let words = status["nodes"][0]["error"]["message"].as_str()?.to_owned();
        words.contains("does not verify").then_some(words)
    });
    assert!(words.contains("missed a recovery"), "{words}");
}

#[test]
fn a_dry_run_says_why_a_running_spare_cannot_be_used() {
    let mut site = Site::new(4);
    site.prepare("", 0..3);
    site.until_all_hold(Witness::at(&site.office(), site.urls[..3].to_vec()).pay(1));
    site.destroy(2);
    // It was prepared with an operator's key that has been replaced since.
    site.prepare("--add", 3..4);
    site.stop(3, Signal::KILL);
    let stale = site.office().join("banks/bank01.pem");
    fs::copy(stale, site.machine(3).join("operator.pem")).unwrap();
    site.start(3);
    let config = site.office().join("operator.toml");
    let text = fs::read_to_string(&config).unwrap();
    let (listed, last) = text.rsplit_once("[[replicas]]").unwrap();
    fs::write(config, format!("{listed}[[spares]]{last}")).unwrap();

    let said = site.recover("--dry-run").output();
    let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
    let is_why = |line: &str| line.contains("r3") && line.contains("operator");
    assert!(said.lines().any(is_why), "{said}");
}

#[test]
fn sites_that_were_named_later_reach_the_files() {
    let cluster = Cluster::up("--replicas 5 --banks 0 --sites a");
    // As release 0.2.0 and the runbook leave them: beside the folder, which does not name the file.
    let office = cluster.dir().join("office");
    fs::create_dir(&office).unwrap();
    for name in [
        "service.pem",
        "operator.pem",
        "operator.key",
        "operator.toml",
    ] {
        fs::copy(cluster.dir().join(name), office.join(name)).unwrap();
    }
    let sites = "replica1=b,replica2=b,replica3=c,replica4=c,replica5=d";
    let policy = kedge("policy").with("--site", sites);
    policy.with("--dir", &office).ok();
    let read = |path: PathBuf| toml::from_str::<Value>(&fs::read_to_string(path).unwrap()).unwrap();
    assert_eq!(read(office.join("operator.toml"))["sites"]["replica5"], "d");
    let described = read(cluster.dir().join("cluster.toml"));
    assert_eq!(described["replicas"][4]["site"], "d");
}
