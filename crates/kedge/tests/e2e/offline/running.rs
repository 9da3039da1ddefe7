//! The offline commands on files that change, or are slow, while they read them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io, thread};

use bytes::Bytes;
use kedge_restore::{Options, Sources};
use kedge_store::{FileSource, LocalDisk, Sealed};
use kedge_trust::Anchor;

use super::backup::on;
use super::history::History;
use crate::harness::{Backup, Cluster, Witness, scratch};

/// A node's directory, which becomes a later one after a number of looks.
struct Moving {
    states: [LocalDisk; 2],
    looks_left: AtomicI64,
}

impl Moving {
    fn now(&self) -> &LocalDisk {
        &self.states[usize::from(self.looks_left.fetch_sub(1, Relaxed) <= 0)]
    }
}

impl FileSource for Moving {
    fn label(&self) -> String {
        "a running node".into()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.now().list(folder)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.now().read(name, range)
    }
}

/// Runs `read` on a node that seals two segments after no look, after one, and so on. It is given
/// the seqno that the node had reached at first.
fn whenever_the_node_seals(read: impl Fn(&Cluster, Arc<Moving>, u64)) {
    let cluster = Cluster::up("--replicas 1 --banks 1 --snapshot-every 50");
    let (witness, node) = (Witness::of(&cluster), cluster.node("replica1"));
    let states = [1, 3].map(|segments| {
        cluster.command("up").ok();
        (0..segments).for_each(|_| _ = witness.pay(60));
        let last = witness.pay(5);
        cluster.command("down").ok();
        let state = scratch();
        Backup::of(&node.data).restore(state.path());
        (state, last)
    });
    for looks in 0.. {
        println!("after {looks} looks");
        let from = Arc::new(Moving {
            states: states.each_ref().map(|it| LocalDisk::new(it.0.path())),
            looks_left: looks.into(),
        });
        read(&cluster, from.clone(), states[0].1);
        if from.looks_left.load(Relaxed) >= 0 {
            break;
        }
    }
}

#[test]
fn a_backup_passes_its_audit_whenever_the_node_seals_beside_it() {
    whenever_the_node_seals(|cluster, from, reached| {
        let to = scratch();
        let made = kedge_restore::back_up(
            &*from,
            &LocalDisk::new(to.path()),
            kedge_ids::is_sound_file,
            &Default::default(),
        );
        let made = made.unwrap();
        let audit = on("audit", to.path(), &cluster.identity()).ok();
        assert_eq!(audit["seqno"], made.seqno.0);
        assert!(made.seqno.0 >= reached);
    });
}

#[test]
fn an_inspection_finds_no_gap_whenever_the_node_seals_beside_it() {
    whenever_the_node_seals(|cluster, from, _| {
        let anchor = Anchor::from_pem(&fs::read(cluster.identity()).unwrap()).unwrap();
        let (sources, options) = (Sources::one(from.clone()), Options::default());
        let found = kedge_restore::inspect(Some(&*from), &sources, &anchor, 1, &options);
        let gaps = found.unwrap().gaps;
        assert!(gaps.is_empty(), "{gaps:?}");
    });
}

/// A disk on which one segment takes long to read whole.
struct Slow {
    disk: LocalDisk,
    segment: Sealed,
    reads: AtomicU32,
}

impl FileSource for Slow {
    fn label(&self) -> String {
        self.disk.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.disk.list(folder)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        if name == self.segment.name() && range == (0..self.segment.length()) {
            self.reads.fetch_add(1, Relaxed);
            thread::sleep(Duration::from_secs(6));
        }
        self.disk.read(name, range)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        self.disk.read_end(name, count)
    }
}

#[test]
fn an_audits_threads_do_not_all_take_up_a_segment_that_is_slow() {
    let history = History::small();
    let slow = Arc::new(Slow {
        disk: history.disk(),
        segment: history.segments().remove(3),
        reads: 0.into(),
    });
    let (sources, options) = (Sources::one(slow.clone()), Options::default());
    kedge_restore::audit(
        None,
        &sources,
        &history.anchor(),
        Default::default(),
        &options,
    )
    .unwrap();
    // Two that claim a range in the same instant may both begin it.
    assert!(
        (1..=2).contains(&slow.reads.load(Relaxed)),
        "{:?}",
        slow.reads
    );
}
