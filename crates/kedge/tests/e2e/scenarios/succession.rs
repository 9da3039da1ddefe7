//! What a bank that holds only an old certificate is shown, and whom it then follows.

use std::fs;
use std::path::{Path, PathBuf};

use kedge_trust::{
    Anchor, Code, Endorsement, KeeperSuccession, Lineage, Link, OwnKey, Roster, ServiceKey, Signed,
    Statement, Succession,
};
use reqwest::Identity;
use reqwest::blocking::Client;
use serde_json::{Value, json};

use super::busy_cluster;
use crate::harness::{Caller, Cluster, Node, Witness, eventually, kedge};

pub fn anchor_in(path: &Path) -> Anchor {
    Anchor::from_pem(&fs::read(path).unwrap()).unwrap()
}

/// A bank that cannot verify the node's certificate.
fn unverifying(cluster: &Cluster) -> Caller {
    let own = ["pem", "key"].map(|end| cluster.dir().join("banks/bank01").with_extension(end));
    let own = own.map(|path| fs::read(path).unwrap()).concat();
    let client = Client::builder()
        .no_proxy()
        .tls_danger_accept_invalid_certs(true);
    Caller(
        client
            .identity(Identity::from_pem(&own).unwrap())
            .build()
            .unwrap(),
    )
}

/// What `node` says leads from `held` to the identity in `newest`, once it knows of that.
fn lineage_to(cluster: &Cluster, node: &Node, held: &Anchor, newest: &Path) -> Lineage {
    let (bank, path) = (
        unverifying(cluster),
        format!("/v1/succession?from={}", held.fingerprint()),
    );
    eventually(&format!("{} gives the lineage", node.name), || {
        let reply = bank.get(&node.url, &path).ok()?;
        let lineage: Lineage = serde_json::from_slice(&reply.body).ok()?;
        (lineage.certificate == anchor_in(newest).pem()).then_some(lineage)
    })
}

pub fn lineage(cluster: &Cluster, node: &Node, held: &Anchor) -> Lineage {
    lineage_to(cluster, node, held, &cluster.identity())
}

#[track_caller]
fn follows(cluster: &Cluster, node: &Node, held: &Anchor) -> Roster {
    let followed = lineage(cluster, node, held).follow(held, None).unwrap();
    assert_eq!(*followed.anchor(), anchor_in(&cluster.identity()));
    followed.roster().clone()
}

#[track_caller]
fn assert_stops(lineage: &Lineage, held: &Anchor, code: Code) {
    assert_eq!(lineage.follow(held, None).unwrap_err().code(), code);
}

#[track_caller]
fn assert_handed_out(report: &Value) {
    let mut warnings = report["warnings"].as_array().unwrap().iter();
    assert!(
        warnings.any(|one| one["code"] == "hand_out_certificate"),
        "{report}"
    );
    assert_eq!(report["followed"], false);
}

fn beside(node: &Node, name: &str) -> PathBuf {
    node.data.with_file_name(name)
}

fn service_key(node: &Node, anchor: &Anchor) -> ServiceKey {
    let path = beside(node, &format!("service-{}.key", anchor.fingerprint()));
    ServiceKey::from_pem(fs::read(path).unwrap()).unwrap()
}

fn own_key(node: &Node) -> OwnKey {
    OwnKey::from_pem(&fs::read(beside(node, "node.key")).unwrap()).unwrap()
}

fn names(roster: &Roster) -> Vec<&str> {
    roster.replicas.iter().map(|one| &*one.name).collect()
}

#[test]
fn the_first_certificate_leads_through_every_recovery_from_any_node() {
    let cluster = Cluster::up("--replicas 5 --mirrors 1 --banks 1 --snapshot-every 50");
    let (witness, held) = (Witness::of(&cluster), anchor_in(&cluster.identity()));
    for round in 0..6 {
        witness.pay(60);
        if round % 2 == 0 {
            cluster.settle();
            cluster.crash();
            cluster.replicas()[round].empty_disk();
        }
        assert_eq!(cluster.command("recover").ok()["followed"], true);
    }
    witness.pay(60);
    for node in cluster.nodes() {
        eventually("the whole lineage", || {
            lineage(&cluster, &node, &held).follow(&held, None).ok()
        });
    }
    // All that a replica with an emptied disk knows comes from the ledger.
    let node = &cluster.replicas()[0];
    node.kill();
    node.empty_disk();
    cluster.start(std::slice::from_ref(node));
    cluster.wait_open(node);
    eventually("the whole lineage", || {
        lineage(&cluster, node, &held).follow(&held, None).ok()
    });

    let foreign = format!("/v1/succession?from={}", "0".repeat(64));
    let status = |path: &str| unverifying(&cluster).get(&node.url, path).unwrap().status;
    assert_eq!(
        [status(&foreign), status("/v1/succession?from=x")],
        [404, 400]
    );
}

#[test]
fn a_recovery_that_is_killed_at_any_step_is_followed_once_it_is_run_again() {
    let (cluster, witness) = busy_cluster(3);
    let held = anchor_in(&cluster.identity());
    let settings = cluster.dir().join("operator.toml");
    for step in ["fence", "mint", "record", "publish"] {
        let killed = kedge("recover --die-after")
            .arg(step)
            .with("--config", &settings);
        assert!(!killed.output().status.success());
        cluster.crash();
        cluster.command("recover").ok();
        witness.pay(1);
        eventually("a lineage that verifies", || {
            lineage(&cluster, &cluster.leader(), &held)
                .follow(&held, None)
                .ok()
        });
    }
    witness.check();
}

#[test]
fn a_replica_that_has_the_new_anchor_gives_the_lineage_before_it_can_open() {
    let (cluster, _witness) = busy_cluster(3);
    let held = anchor_in(&cluster.identity());
    cluster.command("recover").ok();
    cluster.settle();
    cluster.crash();
    let node = &cluster.replicas()[0];
    let mut alone = kedge("node")
        .with("--config", beside(node, "node.toml"))
        .spawn();
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        follows(&cluster, node, &held);
        assert_ne!(cluster.status(node).unwrap()["state"], "open");
    }));
    alone.kill().and_then(|()| alone.wait()).unwrap();
    outcome.unwrap();
}

#[test]
fn nobody_follows_attested_disks_an_accepted_loss_or_operators_that_root_replaced() {
    let (cluster, witness) = busy_cluster(3);
    let held_now = || anchor_in(&cluster.identity());
    let stops = |held: &Anchor, code| {
        let lineage = lineage(&cluster, &cluster.leader(), held);
        assert_stops(&lineage, held, code);
    };

    let held = held_now();
    cluster.leave_a_bare_majority_of_keepers();
    assert_handed_out(&cluster.recover().arg("--disks-intact").ok());
    stops(&held, Code::DisksAttested);

    let held = held_now();
    assert_handed_out(&cluster.command(&cluster.lose_all_but_one()).ok());
    stops(&held, Code::LossAccepted);

    let held = held_now();
    cluster.settle_signed();
    cluster.crash();
    for ending in ["pem", "key"] {
        fs::remove_file(cluster.dir().join("operator").with_extension(ending)).unwrap();
    }
    kedge("key new").arg(cluster.dir().join("operator")).ok();
    for node in cluster.replicas() {
        fs::copy(
            cluster.dir().join("operator.pem"),
            beside(&node, "operator.pem"),
        )
        .unwrap();
    }
    cluster.replace_keepers();
    assert_handed_out(
        &cluster
            .command("recover --without-keepers --without-archive")
            .ok(),
    );
    stops(&held, Code::LossAccepted);

    // Whoever was handed that certificate follows the next recovery again.
    let held = held_now();
    cluster.command("recover").ok();
    follows(&cluster, &cluster.leader(), &held);
    witness.pay(1);
}

#[test]
fn nobody_follows_a_drill_and_the_replicas_left_behind_point_to_the_new_ones() {
    let cluster = Cluster::up("--replicas 1 --banks 1");
    let held = anchor_in(&cluster.identity());
    for _ in 0..5 {
        cluster.command("recover").ok();
    }
    cluster.command("add").ok();
    let (old, spare) = (cluster.node("replica1"), cluster.node("replica2"));
    let recover = |words: &str| {
        let settings = cluster.dir().join("operator.toml");
        kedge("recover")
            .words(words)
            .with("--config", settings)
            .ok()
    };
    cluster.command("add").ok();
    let practice = cluster.node("replica3");
    practice.kill();
    kedge("backup")
        .with("--data", &old.data)
        .with("--to", cluster.dir().join("backup"))
        .ok();
    crate::harness::Backup::of(&cluster.dir().join("backup")).restore(&practice.data);
    let mut running = kedge("node")
        .with("--config", beside(&practice, "node.toml"))
        .spawn();
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        let address = practice.url.trim_start_matches("https://");
        eventually("the practice machine listens", || {
            std::net::TcpStream::connect(address).ok()
        });
        let report = recover("--drill --onto replica3");
        let drill = Path::new(report["certificate"].as_str().unwrap());
        let shown = lineage_to(&cluster, &practice, &held, drill);
        assert_stops(&shown, &held, Code::SuccessionInvalid);
        let copy = cluster.save_identity("bank's.pem");
        let follow = kedge("follow --once --as bank01").with("--dir", cluster.dir());
        let follow = follow
            .with("--url", &practice.url)
            .with("--identity", &copy);
        // The keepers lead it back to the service.
        let found = follow.ok();
        assert_eq!(
            (&found["changed"], &found["urls"]),
            (&json!(false), &json!([old.url]))
        );
        assert_eq!(anchor_in(&copy), anchor_in(&cluster.identity()));
    }));
    running.kill().and_then(|()| running.wait()).unwrap();
    outcome.unwrap();

    assert_eq!(recover("--onto replica2")["followed"], true);
    for node in [&old, &spare] {
        let roster = follows(&cluster, node, &held);
        assert_eq!(roster.replicas.len(), 1);
        assert_eq!(roster.replicas[0].url, spare.url);
    }
}

#[test]
fn a_thief_of_every_retired_key_and_every_replica_and_two_keepers_leads_nobody_away() {
    let (cluster, _witness) = busy_cluster(7);
    let (held, nodes) = (anchor_in(&cluster.identity()), cluster.replicas());
    let stolen = Vec::from_iter(nodes.iter().chain(&cluster.keepers()[..2]).map(own_key));
    let retired = service_key(&nodes[0], &held);
    let settings = cluster.dir().join("operator.toml");
    kedge("recover --die-after mint")
        .with("--config", &settings)
        .output();
    let keys_on = |node: &Node| {
        let files = fs::read_dir(beside(node, ".")).unwrap().flatten();
        files.filter_map(|file| ServiceKey::from_pem(fs::read(file.path()).ok()?).ok())
    };
    let mut keys = nodes.iter().flat_map(keys_on);
    let dangling = keys.find(|key| key.public() != held.key()).unwrap();
    cluster.command("recover").ok();
    let true_one = lineage(&cluster, &cluster.leader(), &held);
    true_one.follow(&held, None).unwrap();
    let real = true_one.keeper_successions[0].clone();

    let altered = |alter: &dyn Fn(&mut Signed<KeeperSuccession>)| {
        let mut lineage = true_one.clone();
        lineage.keeper_successions[0].signatures.truncate(2);
        alter(&mut lineage.keeper_successions[0]);
        assert_stops(&lineage, &held, Code::SuccessionInvalid);
    };
    altered(&|_| {});
    altered(&|two| two.signatures.extend(two.signatures.clone()));
    altered(&|two| {
        let later = KeeperSuccession {
            ballot: (real.statement.ballot.0 + 1, 0),
            ..real.statement.clone()
        };
        (two.signatures).extend(
            cluster
                .keepers()
                .iter()
                .map(|node| own_key(node).sign(&later)),
        );
    });

    for key in [dangling, ServiceKey::generate()] {
        let claims: Endorsement = *real.statement.link.claims();
        let first = &true_one.rosters[0].statement;
        let (identity, replicas) = (key.public().fingerprint(), first.replicas.clone());
        let roster = Roster::after(Some(first), first.ledger, identity, replicas);
        let certificate = String::from(key.anchor_naming(&roster, None, claims.epoch).pem());
        let link = Link::sign(&claims, &key);
        let by_keepers = KeeperSuccession {
            certificate: certificate.clone(),
            link: link.clone(),
            ..real.statement.clone()
        };
        let by_replicas = Succession {
            parent: held.fingerprint(),
            roster: first.hash(),
            mid_change: false,
            ballot: real.statement.ballot,
            certificate: certificate.clone(),
            link: link.clone(),
        };
        let service =
            [&retired, &key].map(|key| OwnKey::from_pem(key.to_pem().as_bytes()).unwrap());
        let keys = || stolen.iter().chain(&service);
        let lineage = Lineage {
            certificate,
            links: vec![link],
            rosters: vec![true_one.rosters[0].clone(), Signed::new(roster)],
            successions: vec![Signed {
                signatures: keys().map(|key| key.sign(&by_replicas)).collect(),
                statement: by_replicas,
            }],
            keeper_lists: true_one.keeper_lists.clone(),
            keeper_successions: vec![Signed {
                signatures: (keys()
                    .map(|key| key.sign(&by_keepers))
                    .chain(real.signatures.clone()))
                .collect(),
                statement: by_keepers,
            }],
            ..Lineage::default()
        };
        lineage.claimed(&held).unwrap();
        assert_stops(&lineage, &held, Code::SuccessionInvalid);
    }
}

#[test]
fn the_first_certificate_leads_through_a_move_of_every_replica() {
    let (cluster, witness) = busy_cluster(3);
    let held = anchor_in(&cluster.identity());
    for old in cluster.replicas() {
        let new = cluster.command("add").ok();
        let new = cluster.node(new["name"].as_str().unwrap());
        let replace = kedge("replica replace").arg(&old.name).arg(&new.name);
        replace.with("--dir", cluster.dir()).ok();
        eventually("history is filled in", || {
            (cluster.wait_open(&new)["history_complete"] == true).then_some(())
        });
        old.wait_gone();
        let mut files = fs::read_dir(beside(&old, ".")).unwrap().flatten();
        let is_key = |text: String| text.contains("PRIVATE KEY");
        assert!(!files.any(|file| fs::read_to_string(file.path()).is_ok_and(is_key)));
        let again = kedge("replica add")
            .arg(&old.name)
            .with("--dir", cluster.dir());
        assert_eq!(again.refused().code, "key_invalid");
        old.empty_disk();
    }
    let (node, new) = (
        cluster.node("replica6"),
        ["replica4", "replica5", "replica6"],
    );
    eventually("the last roster", || {
        (names(&follows(&cluster, &node, &held)) == new).then_some(())
    });

    cluster.crash();
    assert_eq!(cluster.command("recover").ok()["followed"], true);
    assert_eq!(names(&follows(&cluster, &node, &held)), new);
    witness.move_to(new.map(|name| cluster.node(name).url).into());
    witness.check();
}

#[test]
fn a_disaster_in_the_middle_of_a_change_of_replicas_is_followed() {
    let (cluster, witness) = busy_cluster(4);
    let held = anchor_in(&cluster.identity());
    for (old, delay_ms) in cluster.replicas().iter().zip([0, 40, 80, 120]) {
        let new = cluster.command("add").ok();
        let changes = [
            json!({"add_replica": new}),
            json!({"remove_replica": {"name": old.name}}),
        ];
        witness.operate("/v1/directory", &json!({ "changes": changes }));
        std::thread::sleep(std::time::Duration::from_millis(100 + delay_ms));
        cluster.crash();
        let report = cluster.command("recover").ok();
        assert_eq!(report["followed"], true, "{report}");
        let roster = follows(
            &cluster,
            &cluster.node(new["name"].as_str().unwrap()),
            &held,
        );
        witness.move_to(roster.replicas.into_iter().map(|one| one.url).collect());
    }
    witness.check();
}

#[test]
fn a_replica_that_missed_the_signatures_does_not_say_that_there_are_none() {
    let (cluster, _witness) = busy_cluster(3);
    let (held, node) = (anchor_in(&cluster.identity()), &cluster.replicas()[0]);
    let settings = cluster.dir().join("operator.toml");
    let recover = |step| {
        kedge("recover --die-after")
            .arg(step)
            .with("--config", &settings)
    };
    recover("record").output();
    cluster.crash();
    let before = crate::harness::Backup::of(&node.data);
    cluster.start(&cluster.nodes());
    recover("publish").output();
    cluster.crash();
    before.restore(&node.data);
    fs::copy(cluster.identity(), beside(node, "service.pem")).unwrap();

    cluster.start(std::slice::from_ref(node));
    let path = format!("/v1/succession?from={}", held.fingerprint());
    let reply = eventually("an answer", || {
        unverifying(&cluster).get(&node.url, &path).ok()
    });
    assert_eq!(reply.status, 503, "{reply:?}");
    cluster.command("recover").ok();
    follows(&cluster, node, &held);
}

#[test]
fn a_recovery_just_after_the_leader_was_replaced_is_signed() {
    let cluster = Cluster::up("--replicas 3 --banks 1");
    let held = anchor_in(&cluster.identity());
    for spare in ["replica4", "replica5", "replica6"] {
        cluster.command("add").ok();
        let leader = cluster.leader().name;
        cluster
            .change(&format!("replica replace {leader} {spare}"))
            .ok();
        let report = cluster.recover().ok();
        assert_eq!(report["followed"], true, "{report}");
    }
    follows(&cluster, &cluster.leader(), &held);
}
