//! Every path gives the same state, and reads no more than it must.

use std::fs;

use serde_json::Value;

use super::history::{History, assert_replayed, assert_used, flip, read_sidecar, remove};
use crate::harness::{Kedge, kedge};

fn with_balances(history: &History, rehearse: Kedge) -> (Value, String) {
    let csv = history.path("balances.csv");
    let report = history.same_state(rehearse.with("--balances", &csv));
    (report, fs::read_to_string(csv).unwrap())
}

fn check_every_path(history: &History) {
    let snapshots = history.snapshots();
    let (oldest, newest) = (&snapshots[0], &snapshots[snapshots.len() - 1]);
    let (replayed, balances) = with_balances(history, history.run("rehearse --full-replay"));
    assert_replayed(&replayed, &[]);
    assert_eq!(replayed["deltas_applied"], 0);
    assert_eq!(replayed["ledger_bytes"], history.made["ledger_bytes"]);
    let mut rows = balances.lines();
    assert_eq!(rows.next(), Some("account,balance"));
    let amounts: Vec<i64> = rows
        .map(|row| row.rsplit_once(',').unwrap().1.parse().unwrap())
        .collect();
    assert_eq!(amounts.len(), history.made["accounts"]);
    assert_eq!(amounts.iter().sum::<i64>(), 0);
    assert!(amounts.iter().any(|amount| *amount != 0));

    let (report, found) = with_balances(history, history.run("rehearse"));
    assert_eq!(report["snapshot"]["file"], newest.to_str().unwrap());
    assert!(found == balances);
    for chain_from in ["sidecar", "ledger"] {
        let (report, found) =
            with_balances(history, history.run("rehearse").with("--snapshot", oldest));
        assert_used(&report, oldest, chain_from);
        assert!(found == balances);
        let expected = [
            (&report["snapshot"]["epoch"], 0),
            (&report["snapshot"]["chain_links"], 24),
            (&report["dangling_ignored"], 6),
            (&report["segments_executed"], 0),
        ];
        assert!(
            expected.iter().all(|(found, due)| *found == due),
            "{report}"
        );
        assert!(
            report["bytes_read"].as_u64() < report["ledger_bytes"].as_u64().map(|bytes| bytes / 4)
        );
        history.remove_sidecars();
    }
}

#[test]
fn the_oldest_snapshot_the_newest_no_sidecars_and_a_full_replay_give_the_same_balances() {
    check_every_path(&History::synth(
        "--size 60MB --accounts 20000 --snapshot-every 5000 --recoveries 24 --crashed 6",
    ));
}

#[test]
#[ignore = "writes 2 GB"]
fn every_path_gives_the_same_balances_at_full_size() {
    check_every_path(&History::synth("--size 2GB --recoveries 24 --crashed 6"));
}

#[test]
fn the_oldest_snapshot_is_still_used_after_a_thousand_recoveries() {
    let history =
        History::synth("--size 3MB --snapshot-every 400 --recoveries 1000 --snapshots ends");
    let oldest = history.keep_only_snapshot(0);
    assert_used(&history.rehearse(), &oldest, "sidecar");
    history.remove_sidecars();
    let report = history.rehearse();
    assert_used(&report, &oldest, "ledger");
    assert_eq!(report["snapshot"]["chain_links"], 1000);
}

#[test]
fn a_ledger_that_was_never_recovered_needs_no_chain() {
    let history = History::synth("--size 1MB --snapshot-every 400 --crashed 2");
    history.remove_sidecars();
    let report = history.rehearse();
    assert_eq!(
        (
            &report["snapshot"]["chain_links"],
            &report["dangling_ignored"]
        ),
        (&0.into(), &2.into())
    );
    history.verify(&history.snapshots()[0]).ok();
    history.same_state(history.run("audit"));
}

#[test]
fn a_drill_and_an_audit_change_no_file() {
    let history = History::small();
    history.remove_sidecars();
    let before = history.contents();
    for command in ["rehearse", "rehearse --full-replay", "audit"] {
        history.same_state(history.run(command));
    }
    assert!(history.contents() == before);
}

#[test]
fn a_bad_delta_costs_executing_its_segment_and_nothing_else() {
    bad_deltas_are_executed(&History::small_in_format_1());
}

#[test]
fn a_bad_delta_costs_the_same_in_format_2_once_the_slices_are_lost() {
    bad_deltas_are_executed(&History::small_without_slices());
}

fn bad_deltas_are_executed(history: &History) {
    history.keep_only_snapshot(0);
    let applied = history.rehearse()["deltas_applied"].as_u64().unwrap();
    let segments = history.segments();
    for place in [2, 3, 9, segments.len() - 1] {
        flip(
            &history.file_of(&segments[place]),
            segments[place].delta_range().end - 1,
        );
    }
    let report = history.rehearse();
    assert_eq!(
        (&report["segments_executed"], &report["deltas_applied"]),
        (&4.into(), &(applied - 4).into())
    );
}

#[test]
fn fresh_sidecars_are_the_ones_that_were_lost_and_need_no_segment_body() {
    let history = History::small();
    let snapshots = history.snapshots();
    let lost: Vec<_> = snapshots
        .iter()
        .map(|snapshot| read_sidecar(snapshot))
        .collect();
    history.remove_sidecars();
    assert_eq!(history.verify(&snapshots[0]).refused().code, "not_endorsed");
    for segment in history.segments() {
        let body = segment.body().start as usize..segment.summary().offsets.summary as usize;
        super::history::edit(&history.file_of(&segment), |bytes| bytes[body].fill(0));
    }
    assert_eq!(history.run("sidecars").ok()["written"], snapshots.len());
    for (snapshot, lost) in snapshots.iter().zip(lost) {
        assert_eq!(read_sidecar(snapshot), lost);
        assert_eq!(history.verify(snapshot).ok()["kind"], "snapshot");
    }
}

#[test]
fn a_snapshot_verifies_and_is_used_from_a_folder_of_any_name() {
    let history = History::small();
    let name = history.snapshots()[0].file_name().unwrap().to_owned();
    fs::rename(history.path("data/snapshots"), history.path("backup")).unwrap();
    let moved = history.path("backup").join(name);
    assert_eq!(history.verify(&moved).ok()["epoch"], 0);
    assert_used(
        &history.same_state(history.run("rehearse").with("--snapshot", &moved)),
        &moved,
        "sidecar",
    );
}

#[test]
fn the_archive_supplies_what_the_directory_lacks_or_holds_damaged() {
    let history = History::small();
    let (archive, segments) = (history.path("archive"), history.segments());
    fs::create_dir_all(archive.join("ledger")).unwrap();
    for (place, segment) in segments.iter().enumerate() {
        let (own, archived) = (history.file_of(segment), archive.join(segment.name()));
        fs::copy(&own, &archived).unwrap();
        match place % 4 {
            0 => remove(own),
            1 => flip(&own, segment.length() - 1),
            2 => flip(&own, segment.body().start + 100),
            _ => flip(&archived, segment.body().start + 100),
        }
    }
    assert_eq!(
        history.run("rehearse --full-replay").refused().code,
        "ledger_damaged"
    );
    history.same_state(
        history
            .run("rehearse --full-replay")
            .with("--archive", &archive),
    );
}

#[test]
fn a_path_that_is_no_data_directory_is_named() {
    let history = History::small();
    let refusal = kedge("rehearse --data nowhere")
        .with("--identity", history.path("service.pem"))
        .refused();
    assert!(
        refusal.message.contains("nowhere is not a directory"),
        "{refusal:?}"
    );
}
