//! A bank that was away while the operators recovered again and again, or abandoned a successor.

use std::fs;

use super::{Bank, identity_in, paid, up, urls};
use crate::harness::{Backup, Node};

const APPROVING: &str = "--replicas 3 --operators 3 --operators-needed 2 --banks-follow approved";

#[test]
fn a_bank_that_slept_through_24_approved_recoveries_catches_up_in_one_step() {
    let (cluster, witness) = up(APPROVING);
    let (bank, one) = (
        Bank::of(&cluster, "sleeper"),
        urls(&cluster.replicas()[2..]),
    );
    let gateway = bank.gateway(&one);
    for epoch in 0..24 {
        // Or the disaster may take the replicas' word that this epoch opened, and the bank halts.
        witness.until_recorded("opened", epoch);
        let lossy = cluster.lose_all_but_one();
        let report = cluster.carry_out(|| cluster.command(&lossy));
        assert_eq!(report["following"], "approved", "{report}");
    }
    assert_eq!(
        (gateway.pay().unwrap(), paid(&witness)),
        (identity_in(&cluster.identity()), 2)
    );
}

#[test]
fn banks_cross_to_a_successor_that_supersedes_theirs_unless_they_paid_under_that() {
    let (cluster, _) = up(APPROVING);
    let all = urls(&cluster.replicas());
    let [asleep, followed, payer] =
        ["asleep", "followed", "paid"].map(|name| Bank::of(&cluster, name).gateway(&all));
    let follow = || {
        followed
            .runtime
            .block_on(followed.client.catch_up())
            .unwrap()
            .identity
    };
    let (parent, lossy) = (
        cluster.save_identity("parent.pem"),
        cluster.lose_all_but_one(),
    );
    cluster.crash();
    let folder = |node: &Node| node.machine().to_owned();
    let folders = Vec::from_iter(cluster.nodes().iter().map(folder));
    let images = Vec::from_iter(folders.iter().map(|folder| Backup::of(folder)));
    cluster.carry_out(|| cluster.command(&lossy));
    let first = identity_in(&cluster.identity());
    assert_eq!([follow(), payer.pay().unwrap()], [first; 2]);

    // Its machines are lost with all that they held, and others are made from the images.
    cluster.crash();
    images
        .iter()
        .zip(&folders)
        .for_each(|(image, folder)| image.restore(folder));
    fs::copy(parent, cluster.identity()).unwrap();
    let rival = cluster.command(&format!("{lossy} --without-archive"));
    let rival = cluster.planned(rival, "rival.json", &[3]);
    assert_eq!(cluster.approval(&rival, 2).refused().code, "not_approved");
    cluster.carry_out(|| cluster.command(&format!("{lossy} --supersede {first}")));

    assert_eq!(
        [asleep.pay().unwrap(), follow()],
        [identity_in(&cluster.identity()); 2]
    );
    assert_eq!(payer.pay().unwrap_err().code().name(), "loss_accepted");
    assert_eq!(payer.client.identity(), first);
}
