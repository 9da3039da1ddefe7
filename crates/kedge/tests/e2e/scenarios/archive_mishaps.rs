//! Uploads never end unsaid, and a disk budget raises no false alarm.

use std::fs;
use std::path::PathBuf;

use serde_json::json;

use super::archive::archiving_cluster;
use super::pay_past_a_snapshot;
use crate::harness::{eventually, files_under, kedge};

#[test]
fn replicas_that_stay_fenced_say_what_is_unarchived_and_upload_it() {
    let (cluster, witness, archive) = archiving_cluster("");
    let (node, last) = (&cluster.replicas()[0], witness.request(1));
    witness.send(&last);
    cluster.settle();
    let settings = cluster.dir().join("operator.toml");
    kedge("recover --die-after fence")
        .with("--config", &settings)
        .output();
    let reference = last["payments"][0]["reference"]
        .as_str()
        .unwrap()
        .as_bytes();
    let is_archived = || {
        let files = files_under(archive.path())
            .into_iter()
            .filter_map(|file| fs::read(file).ok());
        files
            .into_iter()
            .any(|bytes| bytes.windows(reference.len()).any(|part| part == reference))
    };
    eventually("all is archived", || {
        let status = cluster
            .status(node)
            .filter(|status| status["state"] != "open")?;
        (status["unarchived"] == 0 && status["opening_archived"] == true).then_some(())
    });
    assert!(is_archived());
}

#[test]
fn a_replica_that_has_lost_its_archive_setting_says_so_even_on_an_empty_disk() {
    let (cluster, _witness, _archive) = archiving_cluster("");
    for (name, is_emptied) in [("replica1", false), ("replica2", true)] {
        let node = cluster.node(name);
        node.kill();
        if is_emptied {
            node.empty_disk();
        }
        let settings = node.data.with_file_name("node.toml");
        let text = fs::read_to_string(&settings).unwrap();
        fs::write(&settings, text.replace("archive =", "# archive =")).unwrap();
        cluster.start(std::slice::from_ref(&node));
        eventually("an alarm", || {
            let status = cluster.wait_open(&node);
            let is_told = status["alarms"].to_string().contains("has none set");
            (is_told && status["archive_failing"] == true).then_some(())
        });
    }
}

/// One replica's note is from long before its last drops. Another's lacks only the very last, as
/// after a kill between the two.
#[test]
fn restarts_under_a_budget_raise_no_alarm() {
    let (cluster, witness, archive) = archiving_cluster("--disk-budget 1KB");
    for _ in 0..4 {
        let node = &cluster.replicas()[0];
        let note = eventually("a note", || fs::read(node.data.join("verified")).ok());
        (0..12).for_each(|_| _ = witness.pay(super::SNAPSHOT_EVERY));
        eventually("drops", || {
            (super::archive::sealed(&node.data).len() < 6).then_some(())
        });
        let other = &cluster.replicas()[1];
        let next_to_go = eventually("all that another keeps is archived", || {
            let kept = super::archive::sealed(&other.data);
            let is_archived = |path: &PathBuf| {
                let name = path.strip_prefix(&other.data).unwrap();
                archive.path().join(name).exists()
            };
            (kept.len() < 3 && kept.iter().all(is_archived)).then_some(kept.into_iter().min()?)
        });
        cluster.crash();
        fs::write(node.data.join("verified"), note).unwrap();
        // It may have gone already.
        let _ = fs::remove_file(next_to_go);
        cluster.start(&cluster.nodes());
        pay_past_a_snapshot(&cluster, &witness);
        for node in cluster.replicas() {
            let status = eventually("its history is complete", || {
                Some(cluster.wait_open(&node)).filter(|it| it["history_complete"] == true)
            });
            assert_eq!(status["alarms"], json!([]));
        }
    }
    witness.check();
}
