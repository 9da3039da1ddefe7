//! An archive on S3 that refuses, expires a key or hangs.

use std::fs;

use serde_json::Value;

use super::{SNAPSHOT_EVERY, pay_past_a_snapshot};
use crate::harness::{Bucket, Cluster, Kedge, Node, Scratch, Witness, eventually, files_under};

struct Site {
    cluster: Cluster,
    bucket: Bucket,
    keys: Scratch,
}

impl Site {
    /// A cluster with a few segments, all of them in the bucket.
    fn new() -> (Self, Witness) {
        let site = Self {
            cluster: Cluster::empty(),
            bucket: Bucket::start("first"),
            keys: crate::harness::scratch(),
        };
        site.give_key("first");
        let flags = format!(
            "up --replicas 3 --banks 1 --snapshot-every {SNAPSHOT_EVERY} --archive s3://bucket"
        );
        site.command(&flags).ok();
        let witness = Witness::of(&site.cluster);
        for _ in 0..3 {
            pay_past_a_snapshot(&site.cluster, &witness);
        }
        site.until_all("all is archived", is_level);
        (site, witness)
    }

    fn give_key(&self, key: &str) {
        let text =
            format!("[default]\naws_access_key_id = {key}\naws_secret_access_key = secret\n");
        fs::write(self.keys.path().join("credentials"), text).unwrap();
    }

    fn command(&self, words: &str) -> Kedge {
        let mut command = self.cluster.command(words);
        (command
            .0
            .env_remove("AWS_ACCESS_KEY_ID")
            .env("AWS_ENDPOINT", &self.bucket.url))
        .env_remove("AWS_PROFILE")
        .env(
            "AWS_SHARED_CREDENTIALS_FILE",
            self.keys.path().join("credentials"),
        );
        command
    }

    #[track_caller]
    fn until_all(&self, what: &str, holds: impl Fn(&Value) -> bool) {
        for node in self.cluster.replicas() {
            eventually(what, || Some(self.cluster.wait_open(&node)).filter(&holds));
        }
    }

    fn metrics(&self) -> String {
        let reply = self
            .cluster
            .operator()
            .get(&self.cluster.leader().url, "/metrics");
        String::from_utf8(reply.unwrap().body.to_vec()).unwrap()
    }
}

fn is_level(status: &Value) -> bool {
    status["unarchived"] == 0
        && status["history_copies"] == 4
        && status["alarms"] == serde_json::json!([])
}

fn is_alarmed(status: &Value, why: &str) -> bool {
    let alarms = status["alarms"].to_string();
    assert!(!alarms.contains("SECRET"), "{alarms}");
    alarms.contains("s3://bucket")
        && alarms.contains(why)
        && status["unarchived"].as_u64() > Some(0)
}

#[test]
fn an_expired_key_raises_an_alarm_and_is_renewed_without_a_restart() {
    let (site, witness) = Site::new();
    assert!(site.metrics().contains("kedge_archive_failing 0"));
    site.bucket.state().key = "second".into();
    pay_past_a_snapshot(&site.cluster, &witness);
    site.until_all("an alarm", |status| is_alarmed(status, "ExpiredToken"));
    let metrics = site.metrics();
    assert!(metrics.contains("kedge_archive_failing 1") && !metrics.contains("kedge_unarchived 0"));
    site.give_key("second");
    site.until_all("the archive catches up", is_level);
}

#[test]
fn a_key_that_may_read_but_not_upload_raises_an_alarm() {
    let (site, witness) = Site::new();
    site.bucket.state().refuses_uploads = true;
    witness.pay(1);
    site.until_all("an alarm", |status| is_alarmed(status, "AccessDenied"));
    site.bucket.state().refuses_uploads = false;
    site.until_all("the archive catches up", is_level);
}

#[test]
fn a_hanging_archive_keeps_no_emptied_replica_from_its_history() {
    let (site, witness) = Site::new();
    site.bucket.state().hangs = true;
    let node = site.cluster.node("replica2");
    node.kill();
    node.empty_disk();
    site.command("start replica2").ok();
    pay_past_a_snapshot(&site.cluster, &witness);
    site.until_all("an alarm", |status| is_alarmed(status, "failing"));
    witness.check();
}

#[test]
fn a_restart_uploads_without_listing_the_archives_segments() {
    let (site, witness) = Site::new();
    eventually("a snapshot is archived", || {
        site.bucket
            .state()
            .objects
            .keys()
            .any(|name| name.ends_with(".snapshot"))
            .then_some(())
    });
    site.command("down").ok();
    site.bucket.state().refuses_to_list_segments = true;
    site.command("up").ok();
    pay_past_a_snapshot(&site.cluster, &witness);
    site.until_all("all is archived", |status| {
        status["unarchived"] == 0 && status["history_copies"] == 4
    });
}

#[test]
fn a_rule_that_moves_objects_to_cold_storage_is_named_and_stops_no_upload() {
    let (site, witness) = Site::new();
    site.command("down").ok();
    let mut bucket = site.bucket.state();
    bucket.cold = bucket.objects.keys().cloned().collect();
    drop(bucket);
    site.command("up").ok();
    pay_past_a_snapshot(&site.cluster, &witness);
    site.until_all("uploads go on", |status| {
        status["unarchived"] == 0 && status["archive_failing"] == false
    });
    let is_named = |node| {
        site.cluster.wait_open(node)["alarms"]
            .to_string()
            .contains("cold storage")
    };
    let replicas = site.cluster.replicas();
    eventually("an alarm", || replicas.iter().any(is_named).then_some(()));
    site.bucket.state().cold.clear();
    site.until_all("it counts again", is_level);
}

#[test]
fn empty_machines_restore_the_state_between_the_dry_run_and_the_recovery() {
    let (site, witness) = Site::new();
    let is_snapshot = |name: &String| name.ends_with(".snapshot");
    eventually("a snapshot is archived", || {
        (site.bucket.state().objects.keys().any(is_snapshot)).then_some(())
    });
    site.cluster.crash();
    let logs = files_under(&site.cluster.dir().join("logs"));
    logs.iter().for_each(|log| fs::write(log, "").unwrap());
    site.cluster.replicas().iter().for_each(Node::empty_disk);
    site.cluster.keepers().iter().for_each(Node::empty_disk);
    site.bucket.state().read.clear();
    site.command("start replica1 replica2 replica3 keeper1 keeper2 keeper3")
        .ok();
    let restores = |node: &Node| {
        let log = fs::read(site.cluster.dir().join(format!("logs/{}.log", node.name)));
        let log = String::from_utf8_lossy(&log.unwrap()).into_owned();
        log.matches("restored seqno").count()
    };
    let replicas = site.cluster.replicas();
    // One that is slow to start misses a dry run.
    let refusal = eventually("all have restored the state", || {
        let refusal = site.cluster.last_resort().arg("--dry-run").refused();
        (replicas.iter().all(|node| restores(node) == 1)).then_some(refusal)
    });
    assert!(files_under(&replicas[0].data.join("ledger")).is_empty());
    // Only a restore reads the state's pieces, and one machine reads each for all three.
    let mut read = site.bucket.state().read.clone();
    read.retain(|(name, _), _| name.contains("pieces/"));
    let shared = read.values().filter(|count| **count == 1).count();
    assert!(shared > read.len() / 2, "{read:?}");

    let (_, last) = refusal.message.rsplit_once("--accept-loss-after ").unwrap();
    let recover = site.cluster.last_resort().with("--accept-loss-after", last);
    let report = recover.ok();
    assert!(
        report["searches"][0]["requests"].as_u64() > Some(0),
        "{report}"
    );
    assert_eq!(Vec::from_iter(replicas.iter().map(restores)), [1; 3]);
    witness.pay(1);
    witness.check();
}
