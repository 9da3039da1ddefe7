//! The power fails under three replicas, and one disk has kept later sectors but not an earlier one.

use kedge_store::{Entry, EntryId, Index, Payload, SegmentName, Tail};

use crate::harness::{Cluster, Witness, alter, files_under};

/// Crashes a service, changes one replica's log, and checks that all open again by themselves.
fn reopens_after(change: impl FnOnce(&mut Vec<u8>, EntryId)) {
    let cluster = Cluster::up("--replicas 3 --banks 1");
    let witness = Witness::of(&cluster);
    for _ in 0..8 {
        witness.pay(40);
    }
    cluster.settle();
    let before = std::fs::read(cluster.identity()).unwrap();
    cluster.crash();
    let data = cluster.replicas().remove(1).data;
    let name = |path: &std::path::Path| SegmentName::parse(path.to_str()?);
    let mut files = files_under(&data.join("ledger")).into_iter();
    let log = files.find(|path| name(path).is_some()).unwrap();
    let disk = kedge_store::LocalDisk::new(&data);
    let tail = Tail::of_file(&disk, &name(&log).unwrap().to_string()).unwrap();
    alter(&log, |bytes| change(bytes, tail.last_id().unwrap()));

    cluster.start(&cluster.nodes());
    cluster.settle();
    witness.pay(1);
    witness.check();
    assert_eq!(std::fs::read(cluster.identity()).unwrap(), before);
}

#[test]
fn a_hole_among_entries_that_nobody_else_kept_is_dropped_with_them() {
    reopens_after(|log, last| {
        let synced = log.len();
        for index in last.index.0 + 1..last.index.0 + 100 {
            let index = Index(index);
            let (id, payload) = (EntryId { index, ..last }, Payload::Blank);
            Entry { id, payload }.encode(log);
        }
        log[synced.next_multiple_of(512)..][..512].fill(0);
    });
}

#[test]
fn holes_among_committed_entries_are_filled_from_the_other_logs() {
    reopens_after(|log, _| {
        let middle = (log.len() / 2).next_multiple_of(4096);
        log[middle..][..4096].fill(0);
        log[middle / 2] ^= 1;
    });
}
