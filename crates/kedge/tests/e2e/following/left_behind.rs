//! Nodes after a recovery that the old replicas did not sign, or that left them behind.

use kedge_trust::Lineage;
use rustix::process::Signal;
use serde_json::Value;

use super::nodes::{assert_current, holds, wake};
use super::{move_every_replica, up};
use crate::harness::{Backup, Caller, Node, eventually};

const APPROVING: &str = "--operators 3 --operators-needed 2 --banks-follow approved";

fn image(node: &Node) -> Backup {
    Backup::of(node.machine())
}

fn put_back(image: &Backup, node: &Node) {
    image.restore(node.machine());
}

/// Waits until the status has `words` in `field`.
fn says(caller: &Caller, node: &Node, field: &str, words: &str) -> Value {
    eventually(&format!("{} says {words:?}", node.name), || {
        let status = caller.get(&node.url, "/v1/status").ok()?.json();
        status[field].to_string().contains(words).then_some(status)
    })
}

#[test]
fn old_replicas_that_all_come_back_from_images_ask_the_mirrors_and_never_reopen() {
    let (cluster, witness) = up("--replicas 3 --mirrors 1");
    let (mirror, old_caller) = (cluster.node("mirror1"), cluster.operator());
    cluster.settle();
    cluster.replicas().iter().for_each(Node::kill);
    let images = Vec::from_iter(cluster.replicas().iter().map(image));
    cluster.start(&cluster.replicas());
    let old = move_every_replica(&cluster, &witness);
    assert_current(&cluster, &witness, &mirror);

    old.iter().for_each(Node::kill);
    (images.iter().zip(&old)).for_each(|(image, node)| put_back(image, node));
    for has_mirror in [true, false] {
        let _running = Vec::from_iter(old.iter().map(wake));
        for node in &old {
            eventually("it knows that the identity has ended", || {
                let status = old_caller.get(&node.url, "/v1/status").ok()?.json();
                assert_ne!(status["state"], "open", "{status}");
                let message = status["message"].as_str()?;
                let words = ["a recovery has ended", "without this replica"];
                message
                    .contains(words[usize::from(has_mirror)])
                    .then_some(())
            });
        }
        if has_mirror {
            mirror.kill();
        }
    }
}

#[test]
fn mirrors_follow_an_approved_loss_even_from_beyond_it() {
    let (cluster, witness) = up(&format!("--replicas 3 --mirrors 2 {APPROVING}"));
    let [behind, ahead] = ["mirror1", "mirror2"].map(|name| cluster.node(name));
    assert_current(&cluster, &witness, &behind);
    cluster.settle_signed();
    let last = cluster.wait_open(&cluster.leader())["commit"]
        .as_u64()
        .unwrap();
    let survivor = cluster.node("replica1");
    [&behind, &survivor]
        .into_iter()
        .for_each(|node| node.signal(Signal::STOP));
    let kept = Backup::of(&survivor.data);
    survivor.signal(Signal::CONT);
    let lost = witness.pay(7);
    cluster.until_holds(&ahead, lost);
    ahead.signal(Signal::STOP);
    behind.kill();
    cluster.replicas().iter().for_each(Node::kill);
    cluster.replicas().iter().for_each(Node::empty_disk);
    cluster.lose_keepers();
    kept.restore(&survivor.data);
    cluster.start(&cluster.replicas());
    cluster.carry_out(|| {
        cluster
            .last_resort()
            .with("--accept-loss-after", last.to_string())
    });
    witness.forget_after(last);

    let _running = wake(&behind);
    ahead.signal(Signal::CONT);
    for mirror in [&behind, &ahead] {
        assert_current(&cluster, &witness, mirror);
    }
    assert_eq!(
        cluster.wait_open(&behind)["alarms"],
        Value::Array(Vec::new())
    );
    let account = "/v1/accounts/account-1";
    let shown = eventually("a read", || {
        let reply = cluster.operator().get(&ahead.url, account).ok();
        reply.filter(|reply| reply.status == 200)
    });
    assert_eq!(
        shown.json()["balance"],
        witness.read(account).json()["balance"]
    );
    assert_eq!(holds(&behind), holds(&ahead));
}

#[test]
fn a_mirror_in_an_outage_blames_no_key_and_fails_its_health_check() {
    let (cluster, witness) = up("--replicas 3 --mirrors 1");
    let (mirror, caller) = (cluster.node("mirror1"), cluster.operator());
    assert_current(&cluster, &witness, &mirror);
    let anchor = reqwest::Certificate::from_pem(&std::fs::read(cluster.identity()).unwrap());
    let balancer = reqwest::blocking::Client::builder().no_proxy();
    let balancer = Caller(balancer.tls_certs_only([anchor.unwrap()]).build().unwrap());
    let health = |node: &Node| {
        balancer
            .get(&node.url, "/v1/health")
            .ok()
            .map(|it| it.status)
    };
    for node in cluster.servers() {
        eventually("it is healthy", || {
            health(&node).filter(|status| *status == 200)
        });
    }

    cluster.replicas().iter().for_each(Node::kill);
    assert_eq!(health(&mirror), Some(503));
    says(&caller, &mirror, "message", "cannot reach the service");
    cluster.replicas().iter().for_each(Node::empty_disk);
    cluster.start(&cluster.replicas());
    mirror.kill();
    let _running = wake(&mirror);
    let status = eventually("it says why it is closed", || {
        let status = caller.get(&mirror.url, "/v1/status").ok()?.json();
        status["message"].is_string().then_some(status)
    });
    let message = status["message"].as_str().unwrap();
    assert!(
        !message.contains("key") && message.contains("by itself"),
        "{message}"
    );
    assert_eq!(health(&mirror), Some(503));
}

#[test]
fn mirrors_that_saw_or_are_shown_a_later_policy_refuse_a_lapsed_plan_with_an_alarm() {
    let (cluster, witness) = up(&format!("--replicas 3 --mirrors 2 {APPROVING}"));
    let (mirror, caller) = (cluster.node("mirror1"), cluster.operator());
    let held = holds(&mirror);
    let asleep = cluster.node("mirror2");
    assert_current(&cluster, &witness, &asleep);
    eventually("it has noted its peers and its certificate", || {
        let is_noted = |note| asleep.data.join(note).exists();
        (is_noted("contacts") && is_noted("known")).then_some(())
    });
    asleep.kill();
    cluster.settle_signed();
    let last = cluster.wait_open(&cluster.leader())["commit"].to_string();
    cluster.replicas().iter().for_each(Node::kill);
    let images = Vec::from_iter(cluster.replicas().iter().map(image));
    cluster.start(&cluster.replicas());
    eventually("the mirror has the reopening's policy", || {
        witness.pay(1);
        let reply = caller.get(&mirror.url, "/v1/succession").ok()?.json();
        let lineage: Lineage = serde_json::from_value(reply).ok()?;
        (lineage.policy_of(&held)?.version > 0).then_some(())
    });

    mirror.signal(Signal::STOP);
    let replicas = cluster.replicas();
    replicas.iter().for_each(Node::kill);
    (images.iter().zip(&replicas)).for_each(|(image, node)| put_back(image, node));
    replicas[1..].iter().for_each(Node::empty_disk);
    cluster.lose_keepers();
    cluster.start(&replicas);
    cluster.carry_out(|| cluster.last_resort().with("--accept-loss-after", &last));
    mirror.signal(Signal::CONT);
    says(&caller, &mirror, "alarms", "a plan that has lapsed");
    let _running = wake(&asleep);
    eventually("the sleeper refuses too", || {
        assert_eq!([holds(&mirror), holds(&asleep)], [held; 2]);
        let alarms = caller.get(&asleep.url, "/v1/status").ok()?.json()["alarms"].to_string();
        alarms.contains("a plan that has lapsed").then_some(())
    });
}
