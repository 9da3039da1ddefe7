//! Two of three operators must agree. One alone can neither recover nor change a key.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{Cluster, Kedge, Node, Witness, approval, kedge};

fn two_of_three(replicas: usize) -> (Cluster, Witness) {
    let cluster = Cluster::up(&format!(
        "--replicas {replicas} --banks 1 --operators 3 --operators-needed 2"
    ));
    let witness = Witness::of(&cluster);
    witness.pay(5);
    (cluster, witness)
}

fn json_in(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Gets past the command's own check, by leaving out whose the keys are.
fn approve_as_a_bank(cluster: &Cluster, plan: &Path) -> Value {
    let mut edited = json_in(plan);
    edited["holders"] = json!({});
    fs::write(plan, edited.to_string()).unwrap();
    approval(plan, &cluster.dir().join("banks/bank01")).ok()
}

#[test]
fn showing_a_plan_says_whose_key_it_revokes_and_signs_nothing() {
    let (cluster, _) = two_of_three(3);
    let revoke = cluster
        .change("key revoke")
        .arg(cluster.dir().join("banks/bank01.pem"));
    let plan = cluster.planned(revoke, "plan.json", &[]);
    let before = fs::read(&plan).unwrap();
    for command in [kedge("approve").arg(&plan), cluster.approval(&plan, 1)] {
        let words = command.arg("--show").text();
        assert!(words.contains("belongs to the bank \"bank01\""), "{words}");
    }
    assert_eq!(fs::read(&plan).unwrap(), before);
}

#[test]
fn the_ledger_says_which_key_made_each_change() {
    let (cluster, witness) = two_of_three(3);
    let (key, operator) = (
        "ab".repeat(32),
        witness.read("/v1/directory").json()["operator"].take(),
    );
    cluster.carry_out(|| cluster.change(&format!("key add --auditor {key}")));
    cluster.carry_out(|| cluster.change(&format!("key revoke {key}")));
    witness.operate(
        "/v1/accounts",
        &json!({"accounts": [{"id": key, "bank": "bank01", "currency": "EUR", "credit_limit": 0}]}),
    );
    witness.operate(
        "/v1/account-changes",
        &json!({"changes": [{"id": key, "frozen": true}]}),
    );
    let ledger = witness.check();
    let made = ledger.iter().filter(|found| {
        found["change"].to_string().contains(&key) || found["kind"] == "account_change"
    });
    let by = Vec::from_iter(made.map(|found| &found["by"]));
    assert_eq!(by.len(), 3);
    assert!(
        by[1..] == [by[0]; 2] && operator.as_array().unwrap().contains(by[0]),
        "{by:?}"
    );
}

#[test]
fn one_operator_neither_admits_nor_revokes_a_mirror() {
    let (cluster, _) = two_of_three(3);
    let (file, key) = (cluster.dir().join("mirrors.csv"), "ab".repeat(32));
    fs::write(
        &file,
        format!("name,url,key\nm1,https://127.0.0.1:1,{key}\n"),
    )
    .unwrap();
    let admit = || cluster.change("mirror admit").with("--file", &file);
    let mirrors = || cluster.change("directory").ok()["mirrors"].take();

    let refusal = admit().refused();
    assert!(
        refusal.message.contains("2 operators must approve"),
        "{refusal:?}"
    );
    let plan = cluster.planned(admit(), "plan.json", &[1]);
    let refusal = admit().with("--approved", &plan).refused();
    assert!(
        refusal.message.contains("and 1 of today's have"),
        "{refusal:?}"
    );
    assert_eq!(mirrors(), json!([]));

    cluster.carry_out(admit);
    assert_eq!(mirrors()[0]["name"], "m1");
    cluster.change("mirror revoke m1").refused();
    cluster.carry_out(|| cluster.change("mirror revoke m1"));
    assert_eq!(mirrors(), json!([]));
}

#[test]
fn one_operator_changes_no_key_replica_or_number() {
    let (cluster, _) = two_of_three(3);
    let (key, bank) = ("ab".repeat(32), cluster.dir().join("banks/bank01.pem"));
    for command in [
        cluster.change(&format!("key add --bank bank01 {key}")),
        cluster.change(&format!("key add --operator {key}")),
        cluster.change("key revoke").arg(bank),
        cluster.change(&format!("key add --auditor {key}")),
        cluster.change("key require 1"),
        cluster.change("replica remove replica3"),
    ] {
        let refusal = command.refused();
        assert!(
            refusal.message.contains("2 operators must approve"),
            "{refusal:?}"
        );
    }

    let add = || cluster.change(&format!("bank add late {key}"));
    let plan = cluster.planned(add(), "plan.json", &[1, 1]);
    let refusal = approval(&plan, &cluster.dir().join("banks/bank01")).refused();
    assert!(
        refusal.message.contains("the bank \"bank01\""),
        "{refusal:?}"
    );
    let said = approve_as_a_bank(&cluster, &plan);
    assert!(said["words"].to_string().contains(&key), "{said}");
    let refusal = add().with("--approved", &plan).refused();
    assert!(
        refusal.message.contains("and 1 of today's have"),
        "{refusal:?}"
    );
    cluster.carry_out(|| cluster.change(&format!("key add --auditor {key}")));
}

#[test]
fn an_approval_makes_its_own_change_once_and_the_ledger_keeps_it() {
    let (cluster, witness) = two_of_three(3);
    let (key, other) = ("ab".repeat(32), "cd".repeat(32));
    let add = |key: &str| cluster.change(&format!("key add --bank bank01 {key}"));
    let plan = cluster.planned(add(&key), "add.json", &[2, 3]);
    let rival = cluster.planned(add(&other), "rival.json", &[1, 2]);
    assert_eq!(
        add(&other).with("--approved", &plan).refused().code,
        "not_approved"
    );
    add(&key).with("--approved", &plan).ok();
    for (key, plan) in [(&key, &plan), (&other, &rival)] {
        assert_eq!(
            add(key).with("--approved", plan).refused().code,
            "not_approved"
        );
    }
    let revoke = || cluster.change(&format!("key revoke {key}"));
    let revocation = cluster.planned(revoke(), "revoke.json", &[1, 3]);
    revoke().with("--approved", revocation).ok();

    // The same, past the command's own checks: the approval that the ledger kept is sent again.
    let ledger = witness.check();
    let mut kept = ledger
        .iter()
        .map(|found| &found["change"])
        .filter(|change| change["approved"].is_object());
    let (first, second) = (kept.next().unwrap(), kept.next().unwrap());
    assert_eq!(
        first["approved"]["signatures"],
        json_in(&plan)["signatures"]
    );
    let addition = json!({"add_bank": {"name": "bank01", "key": key}});
    for (approval, why) in [(first, "has been used"), (second, "not of these changes")] {
        let body = json!({"changes": [approval, addition]});
        let reply = cluster
            .operator()
            .post(&cluster.leader().url, "/v1/directory", &body)
            .unwrap();
        assert!(
            reply.json()["error"]["message"].to_string().contains(why),
            "{reply:?}"
        );
    }
    assert!(
        !witness
            .read("/v1/directory")
            .json()
            .to_string()
            .contains(&key)
    );
}

#[test]
fn there_are_never_fewer_operators_than_must_approve() {
    let (cluster, _) = two_of_three(3);
    let certificate = |n| cluster.dir().join(format!("operators/operator{n}.pem"));
    let revoke = || {
        cluster
            .change("key revoke")
            .arg(certificate(2))
            .arg(certificate(3))
    };
    let plan = cluster.planned(revoke(), "revoke.json", &[1, 2]);
    assert_eq!(
        revoke().with("--approved", plan).refused().code,
        "change_refused"
    );
    let require = |n| cluster.change(&format!("key require {n}"));
    let plan = cluster.planned(require(4), "four.json", &[1, 2]);
    assert_eq!(
        require(4).with("--approved", plan).refused().code,
        "change_refused"
    );
    let plan = cluster.planned(require(1), "one.json", &[1, 2]);
    require(1).with("--approved", plan).ok();
    revoke().ok();
}

#[test]
fn an_approved_replacement_of_a_replica_takes_one_plan() {
    let (cluster, witness) = two_of_three(3);
    cluster.command("add").ok();
    let replace = || cluster.change("replica replace replica1 replica4");
    let plan = cluster.planned(replace(), "plan.json", &[1, 2]);
    let mut voters = replace().with("--approved", plan).ok()["voters"].take();
    voters.as_array_mut().unwrap().sort_by_key(Value::to_string);
    assert_eq!(voters, json!(["replica2", "replica3", "replica4"]));
    witness.move_to(vec![cluster.node("replica4").url]);
    witness.pay(1);
}

#[test]
fn one_operator_stops_nothing_and_an_approval_serves_one_recovery() {
    let (cluster, witness) = two_of_three(3);
    let identity = || fs::read(cluster.identity()).unwrap();
    let assert_refused = |command: Kedge| {
        let before = identity();
        assert_eq!(command.refused().code, "not_approved");
        witness.pay(1);
        assert_eq!(identity(), before);
    };
    assert_refused(cluster.recover());
    let plan = cluster.planned(cluster.recover(), "plan.json", &[1]);
    let approved = || cluster.recover().with("--approved", &plan);
    assert_refused(approved());
    // Two signatures get past the command, so here it is the replicas that refuse.
    approve_as_a_bank(&cluster, &plan);
    assert_refused(approved());
    cluster.approve(&plan, &[3]);
    assert_refused(approved().words("--accept-loss-after 3"));
    assert_refused(approved().words("--onto replica1,replica2"));
    let (mut edited, copy) = (json_in(&plan), cluster.dir().join("edited.json"));
    edited["plan"]["recovery"]["disks_intact"] = true.into();
    fs::write(&copy, edited.to_string()).unwrap();
    assert_refused(cluster.recover().with("--approved", copy));

    let report = approved().ok();
    assert_eq!(report["followed"], true, "{report}");
    cluster.settle();
    assert_refused(approved());
    let opening = &witness.check()[report["seqno"].as_u64().unwrap() as usize..];
    assert!(
        opening
            .iter()
            .any(|found| found["change"]["approved"].is_object())
    );
}

#[test]
fn a_recovery_approved_before_the_directory_changed_is_refused() {
    let (cluster, witness) = two_of_three(3);
    let plan = cluster.planned(cluster.recover(), "plan.json", &[1, 2]);
    let add = || cluster.change(&format!("bank add late {}", "ab".repeat(32)));
    add()
        .with("--approved", cluster.planned(add(), "add.json", &[1, 2]))
        .ok();
    assert_eq!(
        cluster.recover().with("--approved", plan).refused().code,
        "not_approved"
    );
    witness.pay(1);
}

#[test]
fn a_plan_for_a_version_to_come_brings_no_removed_replica_back() {
    let (cluster, witness) = two_of_three(4);
    let plan = cluster.planned(cluster.recover(), "plan.json", &[]);
    let mut edited = json_in(&plan);
    edited["version"] = 1000.into();
    fs::write(&plan, edited.to_string()).unwrap();
    cluster.approve(&plan, &[1, 2]);
    cluster.settle();
    assert_eq!(
        cluster.recover().with("--approved", &plan).refused().code,
        "not_approved"
    );
    witness.pay(1);

    // Replicas that are closed cannot tell that they do not lag, so here it is the ledger that refuses.
    let before = fs::read(cluster.identity()).unwrap();
    cluster.crash();
    let refusal = cluster
        .command("recover")
        .with("--approved", &plan)
        .refused();
    assert_eq!(refusal.code, "not_approved");
    assert_eq!(fs::read(cluster.identity()).unwrap(), before);
}

#[test]
fn one_approval_covers_every_rerun_of_a_recovery_that_dies() {
    let (cluster, witness) = two_of_three(3);
    cluster.crash();
    let plan = cluster.planned(cluster.command("recover"), "plan.json", &[2, 3]);
    let approved = || cluster.command("recover").with("--approved", &plan);
    for step in ["fence", "mint", "record", "publish", "publish"] {
        let output = approved().with("--die-after", step).output();
        assert_eq!(output.status.code(), None, "{step}: {output:?}");
        cluster.crash();
    }
    approved().ok();
    witness.pay(1);
    witness.check();
}

#[test]
fn a_loss_needs_its_own_approval_even_on_machines_that_remember_nothing() {
    let (cluster, witness) = two_of_three(3);
    cluster.settle_signed();
    let lossless = cluster.planned(
        cluster.recover().words("--without-archive"),
        "lossless.json",
        &[1, 2],
    );
    let last = cluster.wait_open(&cluster.leader())["commit"].clone();
    cluster.crash();
    let nodes = cluster.replicas();
    nodes[1..].iter().for_each(Node::empty_disk);
    for node in &nodes {
        fs::remove_file(node.data.with_file_name("operators")).unwrap();
    }
    cluster.lose_keepers();
    let words = format!("recover --without-keepers --accept-loss-after {last} --without-archive");
    let lossy = || cluster.command(&words);
    assert_eq!(lossy().refused().code, "not_approved");
    assert_eq!(
        lossy().with("--approved", lossless).refused().code,
        "not_approved"
    );

    let plan = cluster.planned(lossy(), "lossy.json", &[1]);
    let said = approval(&plan, &cluster.dir().join("operators/operator2")).ok();
    assert!(
        said["words"].to_string().contains("ACCEPT THE LOSS"),
        "{said}"
    );
    lossy().with("--approved", plan).ok();
    witness.check();
    assert_eq!(witness.read("/v1/directory").json()["operators_needed"], 2);
}

#[test]
fn root_on_the_replicas_replaces_lost_operators_and_nobody_follows() {
    replace_lost_operators("lossless");
}

#[test]
fn root_replaces_lost_operators_where_banks_follow_approvals_too() {
    replace_lost_operators("approved");
}

fn replace_lost_operators(banks_follow: &str) {
    let flags = "--replicas 3 --banks 1 --operators 3 --operators-needed 2";
    let cluster = Cluster::up(&format!("{flags} --banks-follow {banks_follow}"));
    let witness = Witness::of(&cluster);
    witness.pay(5);
    cluster.crash();
    cluster.start(&cluster.nodes());
    witness.pay(1);
    cluster.command("down").ok();
    for ending in ["pem", "key"] {
        fs::remove_file(cluster.dir().join("operator").with_extension(ending)).unwrap();
    }
    kedge("key new").arg(cluster.dir().join("operator")).ok();
    cluster.replace_keepers();
    for node in cluster.replicas() {
        fs::copy(
            cluster.dir().join("operator.pem"),
            node.data.with_file_name("operator.pem"),
        )
        .unwrap();
    }
    let preview = cluster
        .command("recover --without-keepers --without-archive --dry-run")
        .ok();
    assert_eq!(preview["operators_needed"], 1, "{preview}");
    assert_eq!(preview["following"], "by_hand", "{preview}");
    assert_eq!(
        cluster
            .command("recover --without-keepers --without-archive")
            .ok()["followed"],
        false
    );
    let listing = witness.read("/v1/directory").json();
    assert_eq!(listing["banks_follow"], "lossless");
    assert_eq!(listing["operator"].as_array().unwrap().len(), 1);
    assert_eq!(listing["operators_needed"], 1);
}
