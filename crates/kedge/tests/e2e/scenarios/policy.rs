//! With `banks_follow = "approved"`: what the replicas sign, so that a bank which holds only an old
//! certificate can follow a recovery that they could not.

use std::fs;

use kedge_trust::{Anchor, Lineage, Pins, Provisional, Route};
use serde_json::json;

use super::succession::{anchor_in, lineage};
use crate::harness::{Backup, Cluster, Node, Witness, eventually};

fn approving(replicas: usize) -> (Cluster, Witness, Anchor) {
    let cluster = Cluster::up(&format!(
        "--replicas {replicas} --banks 1 --operators 3 --operators-needed 2 --banks-follow approved"
    ));
    let (witness, held) = (Witness::of(&cluster), anchor_in(&cluster.identity()));
    witness.pay(5);
    (cluster, witness, held)
}

fn pins(cluster: &Cluster, node: &Node, held: &Anchor) -> Pins {
    match lineage(cluster, node, held).verify(held, &Pins::default()) {
        Ok(Route::Signed(followed)) => followed.pins(),
        other => panic!("{other:?}"),
    }
}

fn announced(cluster: &Cluster, node: &Node) -> Option<u64> {
    let request = cluster
        .bank("bank01")
        .0
        .get(format!("{}/v1/channels", node.url));
    let reply = request.send().ok()?;
    reply
        .headers()
        .get("Kedge-Policy")?
        .to_str()
        .unwrap()
        .parse()
        .ok()
}

#[track_caller]
fn approved(lineage: &Lineage, held: &Anchor, pins: &Pins) -> Provisional {
    match lineage.verify(held, pins) {
        Ok(Route::Approved(provisional)) => provisional,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_change_is_acknowledged_only_once_banks_can_pin_its_policy() {
    let (cluster, _, held) = approving(3);
    let leader = cluster.leader();
    let first = pins(&cluster, &leader, &held).policy.unwrap();
    assert_eq!(
        (first.version, first.needed, first.operators.len()),
        (0, 2, 3)
    );
    assert_eq!(announced(&cluster, &leader), Some(0));

    let third = cluster.dir().join("operators/operator3.pem");
    cluster.carry_out(|| cluster.change("key revoke").arg(&third));
    cluster
        .replicas()
        .iter()
        .filter(|node| node.name != leader.name)
        .for_each(Node::kill);
    let second = pins(&cluster, &leader, &held).policy.unwrap();
    assert_eq!((second.version, second.operators.len()), (1, 2));
    assert_eq!(announced(&cluster, &leader), Some(1));
}

#[test]
fn a_reopening_lapses_the_approvals_that_were_not_used() {
    let (cluster, witness, _) = approving(3);
    let plan = cluster.planned(cluster.recover(), "plan.json", &[1, 2]);
    cluster.crash();
    cluster.start(&cluster.nodes());
    for node in cluster.replicas() {
        eventually("the version moves", || {
            announced(&cluster, &node).filter(|now| *now > 0)
        });
    }
    assert_eq!(
        cluster.recover().with("--approved", plan).refused().code,
        "not_approved"
    );
    witness.pay(1);
}

#[test]
fn every_new_replica_shows_an_approved_loss_to_a_bank_that_slept_through_several() {
    let (cluster, witness, held) = approving(3);
    let pinned = pins(&cluster, &cluster.leader(), &held);
    for round in 0..3 {
        let lossy = cluster.lose_all_but_one();
        cluster.carry_out(|| cluster.command(&lossy));
        for node in cluster.replicas() {
            let provisional = approved(&lineage(&cluster, &node, &held), &held, &pinned);
            assert_eq!(*provisional.anchor(), anchor_in(&cluster.identity()));
        }
        if round == 1 {
            cluster.carry_out(|| cluster.change(&format!("bank add late {}", "ab".repeat(32))));
        }
    }
    witness.check();
}

#[test]
fn a_rerun_is_followed_through_the_identities_that_it_left_unopened() {
    let (cluster, _, held) = approving(3);
    let lossy = cluster.lose_all_but_one();
    let plan = cluster.planned(cluster.command(&lossy), "plan.json", &[2, 3]);
    let run = || cluster.command("recover").with("--approved", &plan);
    for step in ["mint", "publish"] {
        assert_eq!(
            run().with("--die-after", step).output().status.code(),
            None,
            "{step}"
        );
        cluster.crash();
    }
    run().ok();
    let lineage = lineage(&cluster, &cluster.leader(), &held);
    assert!(lineage.links.len() > 1);
    approved(&lineage, &held, &Pins::default());
}

#[test]
fn a_plans_machines_open_no_second_successor_whatever_else_they_forget() {
    let (cluster, _, _) = approving(3);
    let before = cluster.save_identity("before.pem");
    let lossy = cluster.lose_all_but_one() + " --without-archive";
    let nodes = cluster.replicas();
    let backup = Backup::of(&nodes[0].data);
    let plan = cluster.planned(cluster.command(&lossy), "plan.json", &[1, 2]);
    let run = || cluster.command("recover").with("--approved", &plan);
    run().ok();
    cluster.settle();

    cluster.crash();
    for node in &nodes {
        node.empty_disk();
        fs::remove_file(node.data.with_file_name("operators")).unwrap();
        fs::copy(&before, node.data.with_file_name("service.pem")).unwrap();
    }
    cluster.lose_keepers();
    backup.restore(&nodes[0].data);
    fs::copy(&before, cluster.identity()).unwrap();
    let refusal = run().refused();
    assert!(
        refusal.message.contains("this approval has been used"),
        "{refusal:?}"
    );
}

#[test]
fn a_key_approves_no_rival_of_a_recovery_unless_the_first_is_named_as_abandoned() {
    let (cluster, _, _) = approving(3);
    let first = cluster.planned(cluster.recover(), "first.json", &[1, 2, 1]);
    let hash = cluster.approval(&first, 1).arg("--show").ok()["hash"].take();
    let edit = |name: &str, change: &dyn Fn(&mut serde_json::Value)| {
        let mut plan = serde_json::from_slice(&fs::read(&first).unwrap()).unwrap();
        change(&mut plan);
        fs::write(cluster.dir().join(name), plan.to_string()).unwrap();
        cluster.dir().join(name)
    };
    let rival = edit("rival.json", &|plan| {
        plan["plan"]["recovery"]["disks_intact"] = true.into()
    });
    let unfollowed = edit("quiet.json", &|plan| {
        plan["plan"]["recovery"]["banks_follow"] = "lossless".into()
    });
    let lowering = edit("sites.json", &|plan| {
        plan["plan"] = json!({"changes": [{"sites_needed": 1}]})
    });
    for plan in [&rival, &unfollowed, &lowering] {
        let before = fs::read(plan).unwrap();
        let refusal = cluster.approval(plan, 2).refused();
        assert!(
            refusal.message.contains(hash.as_str().unwrap()),
            "{refusal:?}"
        );
        assert_eq!(fs::read(plan).unwrap(), before);
    }
    cluster.approve(&rival, &[3]);
    cluster
        .approval(&lowering, 1)
        .with("--supersede", hash.as_str().unwrap())
        .ok();
    let second = edit("second.json", &|plan| {
        plan["plan"]["recovery"]["supersedes"] = json!([hash])
    });
    cluster.approve(&second, &[2]);
    assert_eq!(cluster.approval(&first, 2).refused().code, "not_approved");
}
