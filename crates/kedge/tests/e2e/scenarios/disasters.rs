//! Disasters that take most replicas, and some that take the keepers too, recovered by the runbook. A lost machine is paused, so that it
//! is dark and refuses no connection.

use std::fs;
use std::time::Duration;

use kedge_client::{Client, Settings};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::busy_cluster;
use crate::harness::{Backup, Cluster, Kedge, Node, Witness, eventually, kedge};

const APPROVALS: &str = "--banks 1 --operators 3 --operators-needed 2 --banks-follow approved";

/// A bank whose client keeps running, on a certificate of its own that nobody replaces.
struct Bank(Client, Runtime);

impl Bank {
    fn of(cluster: &Cluster) -> Self {
        fs::create_dir(cluster.dir().join("gateway")).unwrap();
        let identity = cluster.save_identity("gateway/service.pem");
        let urls = cluster.replicas().into_iter().map(|node| node.url);
        let keys = cluster.dir().join("banks/bank01");
        let [certificate, key] = ["pem", "key"].map(|end| keys.with_extension(end));
        let client = Client::new(Settings::new(urls, identity, certificate, key)).unwrap();
        let bank = Self(
            client.with_patience(Duration::from_secs(120)),
            Runtime::new().unwrap(),
        );
        bank.pay();
        bank
    }

    fn pay(&self) {
        let payment = json!({
            "from": "account-0", "to": "account-1", "amount": 1, "currency": "EUR",
            "reference": format!("{:x}", rand::random::<u64>()),
        });
        let mut payments = [serde_json::from_value(payment).unwrap()];
        let results = self.1.block_on(self.0.pay_by_id(&mut payments)).unwrap();
        assert_eq!(json!(results[0].status), "settled");
    }
}

/// Kills its machines in the end, which could not be stopped while they are paused.
struct Dark(Vec<Node>);

impl Dark {
    fn of(nodes: impl IntoIterator<Item = Node>) -> Self {
        let nodes = Vec::from_iter(nodes);
        nodes.iter().for_each(|node| node.signal(Signal::STOP));
        Self(nodes)
    }
}

impl Drop for Dark {
    fn drop(&mut self) {
        self.0.iter().for_each(Node::kill);
    }
}

fn error_of(command: Kedge) -> Value {
    let output = command.arg("--json").output();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"].take()
}

/// The first dry run's error, once every one of these `sources` is in it.
fn shortfall(cluster: &Cluster, sources: usize) -> Value {
    eventually("the sources answer", || {
        let error = error_of(cluster.last_resort().arg("--dry-run"));
        (error["sources"].as_array()?.len() >= sources).then_some(error)
    })
}

fn accepting(cluster: &Cluster, error: &Value) -> Kedge {
    assert_eq!(error["code"], "too_few_ledgers", "{error}");
    (cluster.last_resort()).with("--accept-loss-after", error["last"].to_string())
}

fn names(list: &Value) -> Vec<&str> {
    let all = list.as_array().unwrap().iter();
    let mut names = Vec::from_iter(all.map(|one| one["name"].as_str().or(one.as_str()).unwrap()));
    names.sort_unstable();
    names
}

fn until_current(cluster: &Cluster, seqno: u64) {
    for node in cluster.servers() {
        cluster.until_holds(&node, seqno);
    }
}

#[test]
fn with_every_replica_lost_warm_spares_take_over_and_a_bank_follows_by_itself() {
    let cluster = Cluster::up(&format!(
        "--replicas 3 --spares 3 --sites a,a,a,s --mirrors 1 {APPROVALS}"
    ));
    let witness = Witness::of(&cluster);
    let bank = Bank::of(&cluster);
    let last = witness.pay(20);
    until_current(&cluster, last);
    let _dark = Dark::of(cluster.replicas());

    let report = cluster.carry_out(|| cluster.recover());
    assert_eq!(names(&report["onto"]), ["spare1", "spare2", "spare3"]);
    assert_eq!(
        (&report["following"], &report["path"]),
        (&json!("keepers"), &json!("memory"))
    );
    bank.pay();
    let settings = fs::read_to_string(cluster.dir().join("operator.toml")).unwrap();
    let settings: Value = toml::from_str(&settings).unwrap();
    assert_eq!(names(&settings["replicas"]), names(&report["onto"]));
    let described = fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let described: Value = toml::from_str(&described).unwrap();
    assert_eq!(names(&described["replicas"]), names(&report["onto"]));
    assert_eq!(cluster.node("spare1").role, "replica");
    assert_eq!(cluster.command("add --spare").ok()["name"], "spare4");
    let mirror = cluster.node("mirror1");
    assert_eq!(
        cluster.wait_open(&mirror)["fingerprint"],
        report["fingerprint"]
    );
    witness.move_to(vec![cluster.node("spare1").url]);
    witness.check();
}

#[test]
fn a_plan_spreads_the_seats_over_sites() {
    let shape = "--replicas 3 --spares 4 --sites a,b,c,c,c,d,e";
    let cluster = Cluster::up(&format!("{shape} {APPROVALS}"));
    let witness = Witness::of(&cluster);
    until_current(&cluster, witness.pay(20));
    let _dark = Dark::of(["replica1", "replica2", "spare4"].map(|name| cluster.node(name)));

    let said = cluster.recover().arg("--dry-run").ok();
    assert_eq!(names(&said["onto"]), ["replica3", "spare1", "spare3"]);
    assert_eq!(said["operators_needed"], 2);
    assert!(said["warnings"].to_string().contains("spare4"), "{said}");
    let report = cluster.carry_out(|| cluster.recover());
    witness.move_to(vec![cluster.node("spare1").url]);
    witness.pay(1);
    witness.check();
    let unseated = cluster.node("spare2");
    eventually("the spare that is left follows", || {
        (cluster.wait_open(&unseated)["fingerprint"] == report["fingerprint"]).then_some(())
    });
}

/// Ransomware has the spares' keys too.
#[test]
fn lost_spares_leave_with_the_replicas() {
    let shape = "--replicas 3 --spares 2 --sites a,b,c,d --mirrors 1";
    let cluster = Cluster::up(&format!("{shape} {APPROVALS}"));
    let witness = Witness::of(&cluster);
    until_current(&cluster, witness.pay(20));
    let lost = ["replica1", "replica2", "spare1", "spare2"];
    let _dark = Dark::of(lost.map(|name| cluster.node(name)));
    for site in ["e", "f"] {
        cluster.command("add --spare").with("--site", site).ok();
    }

    let warnings = cluster.recover().words("--dry-run").ok()["warnings"].to_string();
    assert!(
        warnings.contains("spare1, spare2: this spare gets no seat"),
        "{warnings}"
    );
    let report = cluster.carry_out(|| cluster.recover());
    assert_eq!(names(&report["onto"]), ["replica3", "spare3", "spare4"]);
    assert_eq!(names(&report["lost"]), lost);
    witness.move_to(vec![cluster.node("spare3").url]);
    witness.pay(1);
    witness.check();
    let directory = cluster.change("directory").ok();
    assert_eq!(directory["spares"], json!([]), "{directory}");
    let file = fs::read_to_string(cluster.dir().join("operator.toml")).unwrap();
    assert!(!file.contains("[[spares]]"), "{file}");
}

fn archived(replicas: usize) -> (Cluster, Witness) {
    let cluster = Cluster::empty();
    let archive = cluster.dir().join("store");
    fs::create_dir(&archive).unwrap();
    let up = cluster.command(&format!(
        "up --replicas {replicas} --banks 1 --snapshot-every 50"
    ));
    up.with("--archive", &archive).ok();
    let witness = Witness::of(&cluster);
    witness.pay(60);
    cluster.settle();
    (cluster, witness)
}

#[test]
fn no_loss_is_named_or_accepted_while_the_archive_is_unmounted() {
    let (cluster, witness) = archived(3);
    // The ledger ends with the evidence of the snapshot that those payments made due.
    eventually("the snapshot is recorded", || {
        let snapshot = cluster.wait_open(&cluster.leader())["snapshot_seqno"].as_u64();
        snapshot.filter(|&seqno| seqno >= 50)
    });
    cluster.settle();
    let last = cluster.wait_open(&cluster.leader())["commit"].clone();
    cluster.crash();
    cluster.replicas()[1..].iter().for_each(Node::empty_disk);
    cluster.lose_keepers();
    fs::rename(cluster.dir().join("store"), cluster.dir().join("elsewhere")).unwrap();
    fs::create_dir(cluster.dir().join("store")).unwrap();

    let accept = format!("--accept-loss-after {last}");
    for words in ["--dry-run", "", &accept] {
        let refusal = cluster
            .command("recover --without-keepers")
            .words(words)
            .refused();
        assert_eq!(refusal.code, "archive_unread", "{refusal:?}");
        assert!(!refusal.message.contains("--accept-loss"), "{refusal:?}");
    }
    // The crash may have come before the last commit was signed, and the offer is then lower.
    let without = || cluster.command("recover --without-keepers --without-archive");
    let offer = without().arg("--dry-run").refused().message;
    let (_, after) = offer.rsplit_once("--accept-loss-after ").unwrap();
    let (after, end) = (after.trim().parse::<u64>().unwrap(), last.as_u64().unwrap());
    assert!((end - 60..=end).contains(&after), "{offer}");
    let report = without()
        .with("--accept-loss-after", after.to_string())
        .ok();
    assert_eq!(report["seqno"], last);
    witness.check();
}

#[test]
fn going_back_to_an_earlier_certificate_records_the_loss_from_where_its_successor_left() {
    let (cluster, witness) = archived(3);
    let (first, nodes) = (cluster.save_identity("first.pem"), cluster.replicas());
    cluster.crash();
    let after = |payments| {
        cluster.start(&cluster.nodes());
        (0..payments).for_each(|_| _ = witness.pay(1));
        cluster.settle();
        cluster.crash();
        (
            nodes
                .iter()
                .map(|node| Backup::of(&node.data))
                .collect::<Vec<_>>(),
            Backup::of(&cluster.dir().join("store")),
        )
    };
    let (early, put_keepers_back, late) = (after(0), cluster.image_keepers(), after(100));
    let put_back = |(disks, _): &(Vec<Backup>, _), count: usize| {
        nodes.iter().for_each(Node::empty_disk);
        for (node, disk) in nodes.iter().zip(disks).take(count) {
            disk.restore(&node.data);
        }
    };
    put_back(&early, 3);
    // Whole machines go back, or their marks would show the loss.
    for node in &nodes {
        let _if_any = fs::remove_file(node.data.with_file_name("marks"));
    }
    early.1.restore(&cluster.dir().join("store"));
    put_keepers_back();
    let mut report = cluster.command("recover").ok();
    let (successor, parting) = (report["fingerprint"].take(), report["seqno"].take());
    eventually("the archive holds the successor", || {
        (cluster.wait_open(&cluster.leader())["unarchived"] == 0).then_some(())
    });
    cluster.crash();

    put_back(&late, 1);
    cluster.lose_keepers();
    let back = || {
        cluster
            .command("recover --without-keepers")
            .with("--identity", &first)
    };
    assert_eq!(back().refused().code, "stale_identity");
    let superseding = || back().with("--supersede", successor.as_str().unwrap());
    assert_eq!(error_of(superseding())["last"], parting);
    let report = superseding()
        .with("--accept-loss-after", parting.to_string())
        .ok();
    assert_eq!(report["completeness"]["loss_accepted"]["after"], parting);
    witness.check();
}

#[test]
fn a_record_whose_disks_are_then_lost_is_still_followed() {
    for step in ["record", "publish"] {
        let (cluster, witness) = busy_cluster(7);
        let bank = Bank::of(&cluster);
        let killed = cluster.recover().with("--die-after", step).output();
        assert_eq!(killed.status.code(), None);
        for node in &cluster.replicas()[..3] {
            node.kill();
            node.empty_disk();
        }
        let report = cluster.command("recover").ok();
        assert_eq!(report["followed"], true, "{report}");
        bank.pay();
        witness.check();
    }
}

#[test]
fn planning_into_a_signed_file_keeps_its_signatures() {
    let cluster = Cluster::up(&format!("--replicas 3 {APPROVALS}"));
    let plan = cluster.planned(cluster.recover(), "plan.json", &[1, 2]);
    let signed = fs::read(&plan).unwrap();
    let replan = |flags| cluster.recover().words(flags).with("--plan", &plan).ok();
    replan("--dry-run");
    assert_eq!(fs::read(&plan).unwrap(), signed);

    let said = replan("--dry-run --disks-intact");
    assert!(
        said["warnings"].to_string().contains("had signed"),
        "{said}"
    );
    let mut files = fs::read_dir(cluster.dir()).unwrap().flatten();
    assert!(
        files.any(|file| file.path() != plan && fs::read(file.path()).is_ok_and(|it| it == signed))
    );
}

#[test]
fn a_removed_replica_that_still_runs_has_no_veto_and_gets_no_seat() {
    let (cluster, witness) = busy_cluster(4);
    recover_beside_a_removed_replica(&cluster, &witness, 1);
}

#[test]
fn nor_has_it_a_veto_when_only_the_archive_remembers_its_removal() {
    let (cluster, witness) = archived(4);
    recover_beside_a_removed_replica(&cluster, &witness, 0);
}

fn recover_beside_a_removed_replica(cluster: &Cluster, witness: &Witness, disks_left: usize) {
    let (removed, next) = (cluster.node("replica4"), cluster.dir().join("next"));
    removed.kill();
    // The recovery is run from a copy of the operator's file that still lists it.
    let settings = cluster.dir().join("operator.toml");
    let older = fs::read(&settings).unwrap();
    cluster.change("replica remove replica4").ok();
    fs::write(settings, older).unwrap();
    kedge("key new").arg(&next).ok();
    let rotate = cluster
        .change("key rotate")
        .arg(cluster.dir().join("operator.pem"));
    rotate.arg(next.with_extension("pem")).ok();
    for ending in ["pem", "key"] {
        let own = cluster.dir().join("operator").with_extension(ending);
        fs::rename(next.with_extension(ending), own).unwrap();
    }
    let last = witness.pay(1);
    for node in &cluster.replicas()[..3] {
        cluster.until_holds(node, last);
    }
    eventually("any archive has it all", || {
        (disks_left > 0 || cluster.wait_open(&cluster.leader())["unarchived"] == 0).then_some(())
    });
    cluster.crash();
    cluster.replicas()[disks_left..3]
        .iter()
        .for_each(Node::empty_disk);

    cluster.lose_keepers();

    let error = error_of(cluster.command("recover --without-keepers"));
    assert_eq!(error["code"], "too_few_ledgers", "{error}");
    let accept = format!(
        "recover --without-keepers --accept-loss-after {}",
        error["last"]
    );
    let report = cluster.command(&accept).ok();
    assert_eq!(names(&report["onto"]), ["replica1", "replica2", "replica3"]);
}

#[test]
fn a_recoverys_time_is_when_it_opened() {
    let (cluster, witness) = busy_cluster(3);
    let time_of =
        |seqno: u64| witness.read(&format!("/v1/transactions/{seqno}")).json()["time"].take();
    let before = time_of(witness.pay(1));
    cluster.crash();
    cluster.command("recover").ok();
    let after = time_of(witness.pay(1));
    let opened = witness.read("/v1/recoveries").json()["recoveries"][0]["time"].take();
    let [before, opened, after] = [&before, &opened, &after].map(|time| time.as_str().unwrap());
    assert!(
        before < opened && opened <= after,
        "{before} {opened} {after}"
    );
}

#[test]
fn a_reruns_report_covers_the_loss_and_the_approvals_of_its_first_attempt() {
    for step in ["record", "publish"] {
        let cluster = Cluster::up(&format!("--replicas 3 --spares 3 {APPROVALS}"));
        until_current(&cluster, Witness::of(&cluster).pay(5));
        cluster.replicas().iter().for_each(Node::kill);
        cluster.lose_keepers();
        let error = shortfall(&cluster, 3);
        let plan = cluster.planned(accepting(&cluster, &error), "plan.json", &[1, 2]);
        let run = || cluster.recover().with("--approved", &plan);
        assert_eq!(run().with("--die-after", step).output().status.code(), None);
        let report = run().ok();
        assert_eq!(report["following"], "approved", "{report}");
        assert_eq!(
            report["completeness"]["loss_accepted"]["after"],
            error["last"]
        );
        assert!(
            report["warnings"].to_string().contains("loss_accepted"),
            "{report}"
        );
    }
}
