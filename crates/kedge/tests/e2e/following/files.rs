//! What a deployment does to a bank's files never makes its client forget what it saw.

use std::fs;
use std::os::unix::fs::symlink;

use super::{Bank, Own, identity_in, paid, recover, up, urls};
use crate::harness::{Backup, Cluster, eventually};

/// Rolls every disk and keeper back to before `pay`.
fn undo(cluster: &Cluster, pay: impl FnOnce()) {
    cluster.settle();
    cluster.crash();
    let images = Vec::from_iter(cluster.replicas().iter().map(|node| Backup::of(&node.data)));
    let put_keepers_back = cluster.image_keepers();
    cluster.command("up").ok();
    pay();
    cluster.crash();
    (images.iter().zip(cluster.replicas())).for_each(|(image, node)| image.restore(&node.data));
    put_keepers_back();
    cluster.command("up").ok();
}

#[test]
fn neither_an_older_certificate_nor_a_moved_link_hides_a_rollback() {
    let (cluster, witness) = up("--replicas 3");
    let (first, all) = (
        cluster.save_identity("first.pem"),
        urls(&cluster.replicas()),
    );
    let banks = ["followed", "by hand", "linked"].map(|name| Bank::of(&cluster, name));
    let [followed, by_hand, linked] = &banks;
    let link_to_copy = |name: &str| {
        fs::remove_file(&linked.identity).unwrap();
        symlink(cluster.save_identity(name), &linked.identity).unwrap();
    };
    link_to_copy("release1.pem");
    banks.iter().for_each(|bank| _ = bank.pay(&all).ok());
    recover(&cluster, "");
    fs::copy(cluster.identity(), &by_hand.identity).unwrap();
    undo(&cluster, || {
        banks.iter().for_each(|bank| _ = bank.pay(&all).ok())
    });

    link_to_copy("release2.pem");
    for certificate in [&first, &cluster.identity()] {
        for bank in [followed, by_hand] {
            fs::copy(certificate, &bank.identity).unwrap();
        }
        for bank in &banks {
            assert_eq!(bank.pay(&all).refused().code, "history_diverged");
        }
    }
    assert_eq!(paid(&witness), 3);
}

#[test]
fn a_bank_that_accepts_an_identity_still_knows_where_its_replicas_are() {
    let (cluster, _) = up("--replicas 3");
    let (bank, given) = (Bank::of(&cluster, "bank"), cluster.replicas().remove(0));
    undo(&cluster, || _ = bank.pay(&given.url).ok());
    cluster.settle();
    cluster.node(&given.name).kill();

    let accept = format!("follow --once --accept {}", bank.holds());
    bank.command(&accept, &given.url).ok();
    bank.pay(&given.url).ok();
}

#[test]
fn a_state_with_a_path_of_its_own_leaves_the_certificate_alone() {
    let (cluster, witness) = up("--replicas 3");
    let (bank, all) = (Bank::of(&cluster, "bank"), urls(&cluster.replicas()));
    let (first, state) = (bank.holds(), cluster.dir().join("gateway.json"));
    let pay = || bank.pay(&all).with("--state", &state);
    recover(&cluster, "");
    undo(&cluster, || _ = pay().ok());
    assert_eq!(pay().refused().code, "history_diverged");
    let folder = fs::read_dir(bank.identity.parent().unwrap()).unwrap();
    assert_eq!(
        (bank.holds(), folder.count(), paid(&witness)),
        (first, 1, 0)
    );
}

#[test]
fn a_process_that_is_paused_with_the_folders_lock_stops_no_payment() {
    let (cluster, witness) = up("--replicas 1");
    let (bank, all) = (Bank::of(&cluster, "bank"), urls(&cluster.replicas()));
    bank.pay(&all).ok();
    let folder = fs::File::open(bank.identity.parent().unwrap()).unwrap();
    folder.lock().unwrap();
    let seqno = bank.pay(&all).ok()["results"][0]["seqno"].as_u64().unwrap();
    assert_eq!(paid(&witness), 2);
    let record = fs::read(bank.identity.with_extension("pem.state.seen"));
    let record: serde_json::Value = serde_json::from_slice(&record.unwrap()).unwrap();
    assert!(record["checkpoint"]["seqno"].as_u64() >= Some(seqno));
}

#[test]
fn the_follow_command_outwaits_a_process_that_keeps_the_folders_lock() {
    let (cluster, _witness) = up("--replicas 1");
    let (bank, all) = (Bank::of(&cluster, "bank"), urls(&cluster.replicas()));
    recover(&cluster, "");
    let folder = fs::File::open(bank.identity.parent().unwrap()).unwrap();
    folder.lock().unwrap();
    let _following = Own(bank.follow("", &all).spawn());
    let impatient = bank.follow("--once --timeout 1", &all).refused();
    assert_eq!(impatient.code, "unavailable", "{impatient:?}");
    folder.unlock().unwrap();
    eventually("it follows", || {
        (bank.holds() == identity_in(&cluster.identity())).then_some(())
    });
}
