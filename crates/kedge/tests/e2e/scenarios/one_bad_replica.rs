//! One replica is paused, or its disk holds a planted file. The others' recovery goes ahead.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use kedge_store::{Entry, EntryId, Index, LocalDisk, Payload, Tail};
use kedge_trust::{Anchor, Term};
use rustix::process::Signal;

use super::busy_cluster;
use crate::harness::{Backup, Cluster, Node, eventually, files_under, kedge};

fn service_keys(node: &Node) -> BTreeSet<String> {
    let files = fs::read_dir(node.data.parent().unwrap()).unwrap().flatten();
    let names = files.map(|file| file.file_name().to_string_lossy().into_owned());
    (names.filter(|name| name.starts_with("service-") && name.ends_with(".key"))).collect()
}

/// Runs a recovery, which must succeed, and pauses the first replica to hold its key. Gives that
/// replica, unless the recovery was over before this thread could look.
fn recover_pausing_the_minter(cluster: &Cluster) -> Option<Node> {
    cluster.settle();
    let nodes = cluster.replicas();
    let known = BTreeSet::from_iter(nodes.iter().flat_map(service_keys));
    let mut command =
        (kedge("recover").with("--config", cluster.dir().join("operator.toml"))).spawn();
    let mut minter = None;
    while minter.is_none() && command.try_wait().unwrap().is_none() {
        minter = (nodes.iter()).find(|node| !service_keys(node).is_subset(&known));
    }
    minter.inspect(|minter| minter.signal(Signal::STOP));
    let output = command.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    minter.cloned()
}

#[test]
fn a_recovery_outlasts_a_minter_that_is_paused() {
    let (cluster, witness) = busy_cluster(5);
    let minter = eventually("a minter is paused", || {
        recover_pausing_the_minter(&cluster)
    });
    witness.pay(5);
    minter.signal(Signal::CONT);
    witness.check();
}

/// Rewrites the last open segment of a stopped replica, with sound checksums.
fn rewrite_log(cluster: &Cluster, node: &Node, change: impl FnOnce(&mut Vec<Entry>)) {
    let anchor = Anchor::from_pem(&fs::read(cluster.identity()).unwrap()).unwrap();
    let tail = Tail::read(&LocalDisk::new(&node.data), &anchor.fingerprint());
    let mut segment = tail.unwrap().unwrap().segments.pop().unwrap();
    change(&mut segment.entries);
    let mut bytes = segment.head.encode();
    segment
        .entries
        .iter()
        .for_each(|entry| entry.encode(&mut bytes));
    fs::write(node.data.join(segment.head.open_name().to_string()), bytes).unwrap();
    fs::remove_file(node.data.join("reach")).unwrap();
}

#[test]
fn a_log_that_is_cut_and_padded_with_unsigned_entries_wins_nothing() {
    let (cluster, witness) = busy_cluster(5);
    for (later_term, payments_cut) in [(0, 0), (0, 1), (50, 1)] {
        witness.pay(1);
        witness.pay(1);
        cluster.settle();
        cluster.command("down").ok();
        rewrite_log(&cluster, &cluster.replicas()[0], |entries| {
            let cut = entries.iter().rposition(|entry| {
                entry
                    .block()
                    .is_some_and(|block| block.count >= payments_cut)
            });
            let first = entries.split_off(cut.unwrap())[0].id;
            entries.extend((0..20).map(|n| Entry {
                id: EntryId {
                    term: Term(first.term.0 + later_term),
                    index: Index(first.index.0 + n),
                },
                payload: Payload::Blank,
            }));
        });
        cluster.command("recover").ok();
        witness.check();
    }
}

#[test]
fn the_files_of_a_successor_that_never_was_veto_nothing() {
    let (cluster, witness) = busy_cluster(3);
    cluster.command("down").ok();
    let homes = Vec::from_iter(
        cluster
            .nodes()
            .into_iter()
            .map(|node| node.data.with_file_name("")),
    );
    let (before, certificate) = (
        Vec::from_iter(homes.iter().map(|home| Backup::of(home))),
        fs::read(cluster.identity()).unwrap(),
    );
    cluster.command("recover").ok();
    cluster.settle();
    cluster.command("down").ok();
    let planted = files_under(&homes[0].join("data/ledger")).into_iter();
    let planted: Vec<(PathBuf, _)> = planted
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect();
    homes
        .iter()
        .zip(&before)
        .for_each(|(home, backup)| backup.restore(home));
    fs::write(cluster.identity(), certificate).unwrap();
    for (path, bytes) in planted.into_iter().filter(|(path, _)| !path.exists()) {
        fs::write(path, bytes).unwrap();
    }

    assert_eq!(
        cluster.command("recover").ok()["keepers"]["quorum"]["disks"],
        3
    );
    witness.pay(1);
    witness.check();
}

#[test]
fn a_log_that_goes_on_with_a_forged_block_is_named_and_passed_over() {
    let (cluster, witness) = busy_cluster(5);
    let last = witness.pay(2);
    cluster.settle();
    cluster.command("down").ok();
    rewrite_log(&cluster, &cluster.replicas()[0], |entries| {
        let mut blocks = entries.iter().filter_map(Entry::block);
        let mut block = blocks.rfind(|block| block.count > 0).unwrap().clone();
        block.first = block.last().next();
        let EntryId { term, index } = entries[entries.len() - 1].id;
        let (index, payload) = (Index(index.0 + 1), Payload::Block(block.into()));
        let id = EntryId { term, index };
        entries.push(Entry { id, payload });
    });
    let report = cluster.command("recover").ok();
    assert_eq!(report["seqno"], last);
    assert!(
        report["warnings"].to_string().contains("replica1: "),
        "{report}"
    );
    witness.check();
}
