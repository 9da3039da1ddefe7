//! `kedge backup`, beside a node that is taking payments and on files at rest.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use kedge_store::{Entry, Tail};

use super::history::{History, assert_names, edit, flip, remove, warned};
use crate::harness::{Backup, Cluster, Kedge, Witness, files_under, kedge, scratch};

fn back_up(data: &Path, to: &Path) -> Kedge {
    kedge("backup").with("--data", data).with("--to", to)
}

pub fn on(command: &str, backup: &Path, identity: &Path) -> Kedge {
    kedge(command)
        .with("--data", backup)
        .with("--identity", identity)
}

/// Leaves the log whole but for its last transactions, which no checksum can show.
fn cut_between_entries(file: &Path, log: &Tail) {
    let entries = &log.segments[0].entries;
    let has_transactions = |entry: &Entry| entry.block().is_some_and(|block| block.count > 0);
    let lost = &entries[entries.iter().rposition(has_transactions).unwrap()..];
    let lost: usize = lost.iter().map(Entry::encoded_len).sum();
    edit(file, |bytes| bytes.truncate(bytes.len() - lost));
}

#[test]
fn backups_beside_a_busy_node_pass_the_audit_and_bring_the_service_back() {
    let cluster = Cluster::up("--replicas 3 --banks 1 --snapshot-every 50");
    let (witness, backup) = (Witness::of(&cluster), scratch());
    let (data, backup) = (cluster.node("replica1").data, backup.path());
    witness.under_load(|| {
        for _ in 0..8 {
            witness.wait_for_more();
            let made = back_up(&data, backup).ok();
            let audit = on("audit", backup, &cluster.identity()).ok();
            assert_eq!(audit["seqno"], made["seqno"]);
            assert_eq!(audit["warnings"], serde_json::json!([]));
            on("audit", &data, &cluster.identity()).ok();
        }
    });
    cluster.command("recover").ok();
    witness.pay(120);
    cluster.settle_signed();
    let made = back_up(&data, backup).ok();
    assert_eq!(on("audit", backup, &cluster.identity()).ok()["epoch"], 1);

    cluster.crash();
    cluster.replicas().iter().for_each(|node| node.empty_disk());
    cluster.lose_keepers();
    Backup::of(backup).restore(&data);
    let recover = format!(
        "recover --without-keepers --accept-loss-after {}",
        made["seqno"]
    );
    cluster.command(&recover).ok();
    witness.check();

    let loss = |report: &serde_json::Value| report["losses"][0]["after"].clone();
    let node = cluster.node("replica1");
    for command in ["rehearse", "audit", "inspect"] {
        let run = || node.offline(command, &cluster.identity());
        assert_eq!(loss(&run().ok()), made["seqno"], "{command}");
        assert!(run().text().contains("LOSS ACCEPTED"), "{command}");
    }
    on("sidecars", &data, &cluster.identity()).ok();
    let verify = || {
        kedge("verify")
            .with("--identity", cluster.identity())
            .arg(&node.snapshots()[0])
    };
    assert_eq!(loss(&verify().ok()), made["seqno"]);
    assert!(verify().text().contains("LOSS ACCEPTED"));
}

#[test]
fn a_refresh_copies_only_what_is_new_and_a_cut_copy_is_known_as_one() {
    let history = History::small();
    let (data, backup, identity) = (
        history.path("data"),
        history.path("backup"),
        history.path("service.pem"),
    );
    assert_eq!(back_up(&data, &backup).ok()["seqno"], history.made["seqno"]);
    // That hint speaks of the very folder that it lies in.
    remove(data.join("tail"));
    let mut copied = Backup::of(&backup);
    assert!(copied.0.remove(Path::new("contents")).is_some());
    assert!(copied == Backup::of(&data));
    assert_eq!(back_up(&data, &backup).ok()["files_copied"], 0);

    let (sealed, tail) = (backup.join(history.segments()[3].name()), history.tail());
    let open = backup.join(tail.head().open_name().to_string());
    cut_between_entries(&open, &tail);
    assert_names(&on("rehearse", &backup, &identity).refused(), &open);
    edit(&sealed, |bytes| bytes.truncate(100));
    assert_eq!(back_up(&data, &backup).ok()["files_copied"], 2);
    history.same_state(on("audit", &backup, &identity));

    let kept = history.keep_only_snapshot(history.snapshots().len() - 1);
    let pieces = files_under(&backup.join("snapshots/pieces")).len();
    remove(history.file_of(&history.segments()[0]));
    assert_eq!(back_up(&data, &backup).ok()["snapshots"], 1);
    assert!(files_under(&backup.join("snapshots/pieces")).len() < pieces);
    history.same_state(on("audit", &backup, &identity));
    let partial = back_up(&data, &history.path("partial")).ok();
    assert_ne!(warned(&partial, "history_incomplete"), "");
    remove(kept);
    let useless = back_up(&data, &history.path("useless")).refused();
    assert_eq!(useless.code, "backup_refused");
}

#[test]
fn a_backup_never_takes_in_damage_or_overwrites_what_it_should_not() {
    let (history, other) = (History::small(), History::synth("--size 100KB"));
    let (data, backup) = (history.path("data"), history.path("backup"));
    back_up(&data, &backup).ok();
    let before = Backup::of(&backup);
    assert_eq!(
        back_up(&other.path("data"), &backup).refused().code,
        "backup_refused"
    );
    assert_eq!(
        back_up(scratch().path(), &backup).refused().code,
        "backup_refused"
    );
    assert_eq!(back_up(&data, &data).refused().code, "backup_refused");
    let linked = scratch();
    symlink(data.join("ledger"), linked.path().join("ledger")).unwrap();
    assert_eq!(
        back_up(&data, linked.path()).refused().code,
        "backup_refused"
    );

    let damaged = history.file_of(&history.segments()[2]);
    flip(&damaged, 2000);
    assert_names(&back_up(&data, &history.path("second")).refused(), &damaged);

    let (tail, log) = (history.tail_file(), history.tail());
    cut_between_entries(&tail, &log);
    assert_names(&back_up(&data, &backup).refused(), &tail);
    fs::remove_file(data.join("reach")).unwrap();
    assert_eq!(back_up(&data, &backup).refused().code, "backup_refused");
    assert!(Backup::of(&backup) == before);
}
