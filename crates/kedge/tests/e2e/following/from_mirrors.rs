//! Every replica is lost for good. The archive and the mirrors remain.

use base64::prelude::{BASE64_STANDARD, Engine};
use kedge_trust::{Anchor, Checkpoint};
use kedge_wire::checkpoint_to_header;
use rustix::process::Signal;

use super::nodes::{assert_current, log_of, wake};
use super::{Bank, identity_in, up};
use crate::harness::{Node, eventually};

#[test]
fn what_only_a_restarted_mirror_holds_is_recovered_and_a_bank_follows_through_a_mirror() {
    // Its path goes among flags that are split at spaces.
    let archive = tempfile::tempdir().unwrap();
    let (cluster, witness) = up(&format!(
        "--replicas 3 --mirrors 2 --operators 3 --operators-needed 2 --banks-follow approved \
         --archive {}",
        archive.path().display()
    ));
    let [restarted, behind] = ["mirror1", "mirror2"].map(|name| cluster.node(name));
    let (old, bank) = (cluster.replicas(), Bank::of(&cluster, "gateway"));
    (0..3).for_each(|_| _ = cluster.command("add").ok());
    (0..3).for_each(|_| _ = witness.pay(60));
    eventually("the archive has the sealed segments", || {
        (cluster.wait_open(&old[0])["unarchived"].as_u64() < Some(50)).then_some(())
    });
    assert_current(&cluster, &witness, &behind);
    let gateway = bank.gateway(&format!("{},{}", old[0].url, behind.url));
    behind.signal(Signal::STOP);
    let paid = witness.pay(7);
    cluster.until_holds(&restarted, paid);
    eventually("it has noted the service", || {
        restarted.data.join("known").exists().then_some(())
    });
    let account = format!("{}/v1/accounts/payer", restarted.url);
    let read = || cluster.bank("bank01").0.get(&account);
    let headers = eventually("a read", || {
        let reply = read().send().ok().filter(|reply| reply.status() == 200)?;
        Some(reply.headers().clone())
    });
    let signed = BASE64_STANDARD
        .decode(&headers["Kedge-Signed-Checkpoint"])
        .unwrap();
    let anchor = Anchor::from_pem(&std::fs::read(cluster.identity()).unwrap()).unwrap();
    let seen = Checkpoint::verify(&signed, &anchor).unwrap();
    assert!(seen.seqno.0 >= paid && headers["Kedge-Checkpoint"] == checkpoint_to_header(seen));
    old.iter().chain([&restarted]).for_each(Node::kill);
    let _ = std::fs::remove_dir_all(archive.path().join("unsealed"));
    let _running = wake(&restarted);
    eventually("the mirror is back", || cluster.status(&restarted));
    behind.signal(Signal::CONT);
    let claim = read().header("Kedge-Checkpoint", checkpoint_to_header(seen));
    assert_eq!(claim.send().unwrap().status(), 503);

    let onto = || {
        cluster
            .recover()
            .with("--onto", "replica4,replica5,replica6")
    };
    let refusal = onto().arg("--dry-run").refused();
    let offered = refusal
        .message
        .rsplit_once("--accept-loss-after ")
        .unwrap()
        .1;
    let last: u64 = offered.split_whitespace().next().unwrap().parse().unwrap();
    assert!(last >= paid, "{refusal:?}");
    let accepting = || onto().with("--accept-loss-after", last.to_string());
    let banks = accepting().arg("--dry-run").ok()["banks"].take();
    assert_eq!(banks[0]["seen"], seen.seqno.0, "{banks}");
    cluster.carry_out(accepting);

    let new = cluster.replicas().split_off(old.len());
    witness.move_to(new.iter().map(|node| node.url.clone()).collect());
    for mirror in [&restarted, &behind] {
        assert_current(&cluster, &witness, mirror);
    }
    assert!(log_of(&cluster, &behind).contains("going on from seqno"));
    witness.check();
    assert_eq!(gateway.pay().unwrap(), identity_in(&cluster.identity()));
}

#[test]
fn one_dry_run_names_the_loss_and_saves_the_plan_unless_there_is_another_way_on() {
    let (cluster, witness) =
        up("--replicas 3 --spares 3 --operators 3 --operators-needed 2 --banks-follow approved");
    let (old, bank) = (cluster.replicas(), Bank::of(&cluster, "gateway"));
    let spares = ["spare1", "spare2", "spare3"].map(|name| cluster.node(name));
    let gateway = bank.gateway(&format!("{},{}", old[0].url, spares[0].url));
    let (paid, path) = (witness.pay(7), cluster.dir().join("plan.json"));
    for node in old.iter().chain(&spares) {
        cluster.until_holds(node, paid);
    }
    let plan = || (cluster.recover().words("--dry-run --accept-loss")).with("--plan", &path);
    let unplanned = cluster.recover().arg("--accept-loss").output();
    assert_eq!(unplanned.status.code(), Some(2));
    assert_eq!(plan().ok()["following"], "replicas");
    std::fs::remove_file(&path).unwrap();

    old.iter().for_each(Node::kill);
    cluster.start(&old[..2]);
    eventually("a bare majority is offered its attestation", || {
        let refusal = plan().result().err()?;
        refusal.message.contains("--disks-intact").then_some(())
    });
    cluster.replicas().iter().for_each(Node::kill);
    let preview = plan().ok();
    let after = &preview["completeness"]["loss_accepted"]["after"];
    assert!(
        after.as_u64() >= Some(paid) && *after == preview["seqno"],
        "{preview}"
    );
    cluster.approve(&path, &[1, 2]);
    let report = cluster.recover().with("--approved", &path).ok();
    assert_eq!(report["completeness"]["loss_accepted"]["after"], *after);
    witness.move_to(spares.iter().map(|node| node.url.clone()).collect());
    assert_eq!(gateway.pay().unwrap(), identity_in(&cluster.identity()));
}
