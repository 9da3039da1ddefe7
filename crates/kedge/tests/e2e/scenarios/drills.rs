//! Drills on the warm spares of a service that runs on, and that two of three operators govern.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::harness::{Caller, Cluster, Kedge, Node, Witness, eventually, files_under};

/// The notes that move on with the real service.
const MOVING: [&str; 2] = ["marks", "pledge"];

fn with_warm_spares() -> (Cluster, Witness) {
    let cluster = Cluster::up(
        "--replicas 3 --spares 3 --banks 1 --snapshot-every 50 --operators 3 --operators-needed 2",
    );
    let witness = Witness::of(&cluster);
    witness.pay(120);
    until_warm(&cluster, witness.pay(5));
    (cluster, witness)
}

fn spares(cluster: &Cluster) -> Vec<Node> {
    (1..=3)
        .map(|n| cluster.node(&format!("spare{n}")))
        .collect()
}

fn until_warm(cluster: &Cluster, last: u64) {
    for spare in spares(cluster) {
        eventually("the spare is warm", || {
            let status = cluster.wait_open(&spare);
            (status["role"] == "spare" && status["commit"].as_u64() >= Some(last)).then_some(())
        });
    }
}

/// Every file of a drill's on the spares.
fn drill_files(cluster: &Cluster) -> Vec<PathBuf> {
    let folders = (spares(cluster).into_iter())
        .flat_map(|spare| [spare.data.join("drill"), spare.data.with_file_name("drill")]);
    folders.filter(|folder| folder.exists()).collect()
}

/// The certificate, notes and keys that lie beside each spare's data directory. [`MOVING`] are left
/// out, and so are their next versions while those are being written.
fn beside_the_data(cluster: &Cluster) -> Vec<(PathBuf, Vec<u8>)> {
    let files_of = |spare: Node| {
        let folder = spare.data.parent().unwrap().to_owned();
        let files = fs::read_dir(folder)
            .unwrap()
            .map(|file| file.unwrap().path());
        let is_moving = |name: &str| MOVING.iter().any(|note| name.contains(note));
        (files.filter(|path| path.is_file() && path.extension() != Some("log".as_ref())))
            .filter(move |path| !is_moving(&path.file_name().unwrap().to_string_lossy()))
    };
    let mut files = Vec::from_iter(spares(cluster).into_iter().flat_map(files_of));
    files.sort();
    (files
        .into_iter()
        .map(|path| (path.clone(), fs::read(path).unwrap())))
    .collect()
}

fn drill(cluster: &Cluster) -> Kedge {
    cluster.recover().arg("--drill")
}

/// Pays as a bank that was handed the drill's certificate, and gives the seqno.
fn pay_in(report: &Value, cluster: &Cluster, witness: &Witness) -> u64 {
    let certificate = Path::new(report["certificate"].as_str().unwrap());
    let bank = Caller::new(certificate, &cluster.dir().join("banks/bank01"));
    let (url, request) = (cluster.node("spare2").url, witness.request(1));
    let paid = || bank.post(&url, "/v1/payments", &request).ok();
    let reply = eventually("the drill pays", || paid().filter(|it| it.status == 200));
    reply.json()["results"][0]["seqno"].as_u64().unwrap()
}

#[test]
fn a_drill_with_approvals_and_a_bank_leaves_each_machine_as_it_was() {
    let (cluster, witness) = with_warm_spares();
    let before = beside_the_data(&cluster);
    let plan = cluster.planned(drill(&cluster), "drill.json", &[1]);
    eventually("a dry run leaves nothing", || {
        drill_files(&cluster).is_empty().then_some(())
    });
    let approved = || drill(&cluster).with("--approved", &plan);
    assert_eq!(approved().refused().code, "not_approved");
    cluster.approve(&plan, &[2]);
    let for_real = cluster.recover().with("--approved", &plan);
    assert_eq!(for_real.refused().code, "not_approved");
    let report = approved().ok();
    let first = pay_in(&report, &cluster, &witness);
    assert!(drill(&cluster).refused().message.contains("--end-drill"));

    spares(&cluster).iter().for_each(Node::kill);
    cluster.start(&spares(&cluster));
    assert!(pay_in(&report, &cluster, &witness) > first);

    // The spares have followed the service all along.
    let last = witness.pay(120);
    let end = || cluster.recover().arg("--end-drill").ok();
    assert_eq!(end()["ended"], json!(["spare1", "spare2", "spare3"]));
    assert_eq!(end()["ended"], json!([]));
    assert!(drill_files(&cluster).is_empty());
    let office = fs::read_dir(cluster.dir()).unwrap();
    let names = office.map(|file| file.unwrap().file_name().into_string().unwrap());
    let left = names.filter(|name| name.starts_with("drill") && name.ends_with(".pem"));
    assert_eq!(Vec::from_iter(left), [""; 0]);
    assert_eq!(beside_the_data(&cluster), before);
    until_warm(&cluster, last);
    let drilled: kedge_trust::Fingerprint =
        report["fingerprint"].as_str().unwrap().parse().unwrap();
    for spare in spares(&cluster) {
        for name in MOVING {
            let note = fs::read(spare.data.with_file_name(name)).unwrap();
            assert!(!note.windows(32).any(|bytes| bytes == drilled.0));
        }
        spare.offline("audit", &cluster.identity()).ok();
    }
    witness.check();
}

#[test]
fn a_real_recovery_ends_a_drill_that_was_left_running_and_still_needs_its_approvals() {
    let (cluster, witness) = with_warm_spares();
    let report = drill(&cluster).ok();
    pay_in(&report, &cluster, &witness);
    witness.pay(60);

    let status = cluster.change("status").text();
    assert!(status.contains("only for a drill"), "{status}");
    assert!(!status.contains("--accept"), "{status}");

    let real = || cluster.recover().words("--onto spare1,spare2,spare3");
    assert_eq!(real().refused().code, "not_approved");
    assert!(pay_in(&report, &cluster, &witness) > 0);
    cluster.carry_out(real);
    witness.move_to(spares(&cluster).into_iter().map(|it| it.url).collect());
    witness.pay(5);
    witness.check();
    eventually("the drill is gone", || {
        drill_files(&cluster).is_empty().then_some(())
    });
    let keys = files_under(cluster.node("spare1").data.parent().unwrap());
    let is_key = |path: &&PathBuf| path.to_string_lossy().contains("/service-");
    assert_eq!(keys.iter().filter(is_key).count(), 1);
}

#[test]
fn a_bank_that_meets_a_drill_in_a_disaster_is_not_halted() {
    let cluster = Cluster::up(
        "--replicas 3 --spares 3 --banks 1 --operators 3 --operators-needed 2 \
         --banks-follow approved --sites a,b,c,d",
    );
    let witness = Witness::of(&cluster);
    until_warm(&cluster, witness.pay(5));
    let held = cluster.save_identity("bank.pem");
    let as_bank = |words: &str| {
        let command = cluster.change(words).words("--as bank01");
        command.with("--identity", &held)
    };
    as_bank("accounts").ok();
    drill(&cluster).ok();
    cluster.replicas().iter().for_each(Node::kill);

    let url = cluster.node("spare1").url;
    let refusal = as_bank("accounts --timeout 2")
        .with("--url", &url)
        .refused();
    assert_eq!(refusal.code, "unavailable", "{refusal:?}");
}

#[test]
fn a_drill_names_no_spare_as_lost_for_having_no_seat() {
    let (cluster, _witness) = with_warm_spares();
    let report = drill(&cluster).words("--onto spare1,spare2").ok();
    assert!(!report["lost"].to_string().contains("spare"), "{report}");
}
