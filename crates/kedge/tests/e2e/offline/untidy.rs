//! Real disks and backups are untidy. Each gives the same state, or a refusal that names the file.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kedge_books::Signer;
use kedge_restore::{Finished, FirstSegment, Options, Sources, own_log, restore};
use kedge_store::{Entry, EntryId, Head, Index, LocalDisk, Membership, Payload, Unsealed};
use kedge_trust::{Anchor, Completeness, Epoch, ServiceKey, Term};

use super::history::{History, assert_names, edit, name_of, remove, warned};
use crate::harness::{Backup, Cluster, Witness, files_under};

/// The drill, the audit and the inspection all reach the state that `synth` did.
#[track_caller]
fn assert_unharmed(history: &History) {
    history.rehearse();
    history.same_state(history.run("audit"));
    let found = history.run("inspect").ok();
    assert_eq!(
        found["recovery"]["state_digest"],
        history.made["state_digest"]
    );
    assert_eq!(found["gaps"], serde_json::json!([]));
}

/// Writes an open segment that has elected a leader.
fn plant(disk: &LocalDisk, head: Head, mut entries: Vec<Entry>) -> PathBuf {
    let index = Index::after(entries.last().map(|last| last.id).or(head.previous));
    entries.push(Entry {
        id: EntryId {
            term: Term(9),
            index,
        },
        payload: Payload::Blank,
    });
    let path = disk.path(&head.open_name().to_string());
    fs::write(&path, Unsealed { head, entries }.encode()).unwrap();
    path
}

/// The end of the anchor's epoch, and a flawless opening of the next under a fresh key.
fn succeed(disk: &LocalDisk, anchor: &Anchor) -> (Finished, Anchor, FirstSegment) {
    let (tail, sources) = (
        own_log(disk, anchor).unwrap(),
        Sources::one(Arc::new(disk.clone())),
    );
    let restored = restore(&sources, anchor, &tail, &Options::default());
    let signer = Signer {
        key: Arc::new(ServiceKey::generate()),
        ledger: tail.head().ledger,
        epoch: tail.head().epoch.next(),
    };
    let completeness = Completeness::Quorum { disks: 1, of: 1 };
    let mut finished = restored.unwrap().finish(&tail).unwrap();
    let opening = finished.succeed(&signer, completeness, Membership::default(), Vec::new());
    (
        finished,
        signer.key.anchor(signer.ledger, signer.epoch),
        opening.unwrap(),
    )
}

/// What anyone who can read the ledger can make.
fn plant_successor(disk: &LocalDisk, anchor: &Anchor) -> PathBuf {
    let (.., opening) = succeed(disk, anchor);
    plant(disk, opening.head, opening.entries)
}

fn scatter_strays(data: &Path) {
    for path in files_under(data) {
        let companion = path.with_file_name(format!("._{}", name_of(&path)));
        fs::write(companion, b"\0\x05\x16\x07\0\x02\0\0").unwrap();
    }
    for folder in ["", "ledger", "snapshots", "snapshots/pieces"].map(|folder| data.join(folder)) {
        fs::create_dir_all(folder.join("lost+found")).unwrap();
        fs::write(folder.join("Thumbs.db"), "junk").unwrap();
        symlink("nowhere", folder.join("dangling")).unwrap();
        symlink("loop", folder.join("loop")).unwrap();
    }
}

#[test]
fn strays_companions_links_and_folders_change_nothing() {
    let history = History::small();
    scatter_strays(&history.path("data"));
    let tail = history.tail_file();
    fs::copy(&tail, tail.with_extension("segment.bak")).unwrap();
    let far = "data/ledger/00000000009000000000-00000000009000000009-0123456789abcdef.segment";
    fs::create_dir(history.path(far)).unwrap();
    fs::create_dir(history.path("data/snapshots/00000000009000000009.snapshot")).unwrap();
    assert_unharmed(&history);
    assert!(warned(&history.run("audit").ok(), "stray_file").contains("._reach"));
}

#[test]
fn open_segments_left_by_older_copies_do_not_hide_the_ledger() {
    let history = History::synth("--size 500KB --accounts 100 --snapshot-every 200");
    for (place, sealed) in history.segments().iter().enumerate().step_by(2) {
        let mut entries = sealed.entries(&history.disk()).unwrap();
        entries.truncate(entries.len() - place % 3);
        let (head, name) = (sealed.head().clone(), sealed.head().open_name().to_string());
        fs::write(
            history.disk().path(&name),
            Unsealed { head, entries }.encode(),
        )
        .unwrap();
    }
    assert_unharmed(&history);
    let own = own_log(&history.disk(), &history.anchor()).unwrap();
    assert_eq!(own.last_seqno().0, history.made["seqno"]);
}

#[test]
fn another_ledgers_files_change_no_state_and_the_audit_names_them() {
    let history = History::small();
    let other = History::synth("--size 4MB --snapshot-every 300 --recoveries 8");
    for path in other.files("data/ledger", "segment") {
        fs::copy(&path, history.path("data/ledger").join(name_of(&path))).unwrap();
    }
    history.rehearse();
    let refusal = history.run("audit").refused();
    assert_names(&refusal, &other.files("data/ledger", "segment")[0]);
    assert!(
        refusal.message.contains("another service's ledger"),
        "{refusal:?}"
    );
}

#[test]
fn a_planted_head_that_its_own_key_does_not_bear_out_is_ignored() {
    let history = History::small();
    remove(history.path("data/reach"));
    let head = Head {
        epoch: Epoch(7),
        key: ServiceKey::generate().public(),
        ..history.tail().head().clone()
    };
    let planted = plant(&history.disk(), head, Vec::new());
    assert!(warned(&history.rehearse(), "stray_file").contains(name_of(&planted)));
    own_log(&history.disk(), &history.anchor()).unwrap();
    assert_names(&history.run("audit").refused(), &planted);
}

#[test]
fn a_flawless_planted_successor_is_ignored_on_a_nodes_disk_and_named_elsewhere() {
    let history = History::small();
    let planted = plant_successor(&history.disk(), &history.anchor());
    assert!(warned(&history.rehearse(), "stray_file").contains(name_of(&planted)));
    own_log(&history.disk(), &history.anchor()).unwrap();

    remove(history.path("data/reach"));
    for command in ["rehearse", "audit"] {
        assert_names(&history.run(command).refused(), &planted);
    }
    remove(planted);
    assert_unharmed(&history);
}

#[test]
fn a_planted_successor_does_not_outrank_the_identity_that_a_recovery_then_installs() {
    let history = History::small();
    let (disk, anchor) = (history.disk(), history.anchor());
    plant_successor(&disk, &anchor);
    let (finished, successor, opening) = succeed(&disk, &anchor);
    finished.install(&disk, &successor, &opening).unwrap();
    assert_eq!(own_log(&disk, &successor).unwrap(), opening.tail());
}

#[test]
fn a_linked_ledger_is_named_whether_or_not_the_link_leads_anywhere() {
    let history = History::small();
    let (ledger, elsewhere) = (history.path("data/ledger"), history.path("second-disk"));
    fs::rename(&ledger, &elsewhere).unwrap();
    symlink(&elsewhere, &ledger).unwrap();
    assert!(warned(&history.rehearse(), "linked_files").contains("second-disk"));

    fs::remove_dir_all(&elsewhere).unwrap();
    for command in ["rehearse", "audit"] {
        let refusal = history.run(command).refused();
        assert_names(&refusal, &elsewhere);
        assert!(!refusal.message.contains("certificate"), "{refusal:?}");
    }
}

#[test]
fn a_copy_that_is_cut_or_lacks_its_log_is_refused_by_the_files_name() {
    let history = History::small();
    let tail = history.tail_file();
    edit(&tail, |bytes| bytes.truncate(bytes.len() / 2));
    assert_names(&history.run("rehearse").refused(), &tail);

    remove(history.path("data/reach"));
    let report = history.run("rehearse").ok();
    assert!(warned(&report, "log_torn").contains(name_of(&tail)));
    remove(&tail);
    fs::create_dir(&tail).unwrap();
    assert_eq!(history.run("rehearse").refused().code, "ledger_damaged");
}

#[test]
fn the_wrong_disk_is_told_from_an_old_one() {
    let (history, other) = (History::small(), History::synth("--size 100KB"));
    let refusal = other
        .run_as("rehearse", &history.path("service.pem"))
        .refused();
    assert!(
        refusal.message.contains("another service's ledger"),
        "{refusal:?}"
    );

    let bundle =
        [history.certificate(5), history.path("service.pem")].map(|path| fs::read(path).unwrap());
    fs::write(history.path("service.pem"), bundle.concat()).unwrap();
    assert_unharmed(&history);
}

#[test]
fn replicas_start_and_recover_on_disks_with_older_copies_strays_and_a_planted_successor() {
    let cluster = Cluster::up("--replicas 3 --banks 1 --snapshot-every 50");
    let (witness, replicas) = (Witness::of(&cluster), cluster.replicas());
    let mut older = Vec::new();
    for _ in 0..3 {
        witness.pay(70);
        cluster.settle();
        cluster.crash();
        older.push(Backup::of(&replicas[0].data));
        cluster.start(&cluster.nodes());
    }
    witness.pay(70);
    cluster.settle();
    cluster.crash();
    let anchor = Anchor::from_pem(&fs::read(cluster.identity()).unwrap()).unwrap();
    for node in &replicas {
        for (path, bytes) in older.iter().flat_map(|backup| &backup.0) {
            let path = node.data.join(path);
            if name_of(&path).contains("-open-") && !path.exists() {
                fs::write(path, bytes).unwrap();
            }
        }
        scatter_strays(&node.data);
        plant_successor(&LocalDisk::new(&node.data), &anchor);
    }
    cluster.start(&cluster.nodes());
    witness.pay(70);
    cluster.settle();
    cluster.crash();
    cluster.command("recover").ok();
    witness.pay(70);
    cluster.settle();
    witness.check();
}
