//! A restore from an old snapshot reads the last rotation of slices, and survives any harm to it.

use std::fs;

use kedge_store::{Offsets, Sealed};
use serde_json::Value;

use super::forger::SegmentParts;
use super::history::*;

/// Three chunks of accounts, which take a few dozen of its segments to rotate.
const ROTATING: &str =
    "--size 50MB --accounts 36000 --snapshot-every 1000 --recoveries 4 --crashed 1";

/// A history with only its oldest snapshot.
fn oldest_only(flags: &str) -> History {
    let history = History::synth(&format!("{flags} --snapshots ends"));
    history.keep_only_snapshot(0);
    history.remove_sidecars();
    history
}

/// The segments that the report calls unread, and those after them.
fn middle_and_rotation(history: &History, report: &Value) -> (Vec<Sealed>, Vec<Sealed>) {
    let warning = warned(report, "history_unread");
    let seqnos: Vec<u64> = warning
        .split(' ')
        .filter_map(|word| word.parse().ok())
        .collect();
    assert_eq!(seqnos.len(), 2, "{report}");
    let later = history.segments().into_iter();
    let later = later.filter(|segment| segment.first().0 >= seqnos[0]);
    later.partition(|segment| segment.last().0 <= seqnos[1])
}

fn holds_terms(segment: &Sealed) -> bool {
    let at = segment.summary().offsets;
    at.slice - at.terms > 100
}

/// Flips the last bit before the section that `next` gives the offset of.
fn spoil(history: &History, segment: &Sealed, next: fn(Offsets) -> u64) {
    flip(
        &history.file_of(segment),
        next(segment.summary().offsets) - 1,
    );
}

fn count(report: &Value, field: &str) -> u64 {
    report[field].as_u64().unwrap()
}

#[test]
fn twenty_times_the_segments_cost_about_the_same_reads_and_bytes() {
    let cost = |size: &str| {
        let flags = format!("--size {size} --accounts 100 --snapshot-every 20 --recoveries 8");
        let history = oldest_only(&flags);
        let report = history.rehearse();
        assert_eq!(report["snapshot"]["chain_from"], "ledger");
        assert_eq!(report["ledger_bytes"], history.made["ledger_bytes"]);
        (count(&report, "reads"), count(&report, "bytes_read"))
    };
    let (few, many) = (cost("2MB"), cost("40MB"));
    assert!(
        many.0 < few.0 * 3 / 2 && many.1 < few.1 * 3 / 2,
        "{few:?} {many:?}"
    );
}

#[test]
fn the_middle_of_the_ledger_is_not_needed_with_or_without_a_sidecar() {
    let history = History::synth(ROTATING);
    // Late enough to hold the terms of both full chunks, whose segments go too.
    let segments = history.segments();
    let filled = segments.iter().rposition(holds_terms).unwrap();
    let snapshot = history.keep_only_snapshot(filled + 1);
    let (middle, _) = middle_and_rotation(&history, &history.rehearse());
    let lost = middle
        .iter()
        .chain(segments.iter().filter(|it| holds_terms(it)));
    lost.for_each(|segment| remove(history.file_of(segment)));

    let report = history.rehearse();
    assert_used(&report, &snapshot, "sidecar");
    assert_eq!(report["segments_executed"], 0);
    edit_sidecar(&snapshot, forge);
    assert_eq!(history.rehearse()["path"], "slices");
    history.remove_sidecars();
    assert_eq!(history.rehearse()["path"], "slices");
    for command in ["rehearse --full-replay", "audit"] {
        assert_eq!(history.run(command).refused().code, "ledger_damaged");
    }
}

#[test]
fn a_bad_slice_costs_an_earlier_rotation_and_a_bad_delta_there_one_execution() {
    let history = oldest_only(ROTATING);
    let sound = history.rehearse();
    let (_, rotation) = middle_and_rotation(&history, &sound);
    let victim = &rotation[rotation.len() - 4];
    spoil(&history, victim, |at| at.delta);
    let report = history.rehearse();
    assert!(
        warned(&report, "copy_damaged").contains(victim.name()),
        "{report}"
    );
    assert!(middle_and_rotation(&history, &report).1.len() >= rotation.len());
    assert_eq!(report["segments_executed"], 0);

    spoil(&history, victim, |at| at.manifest);
    assert_eq!(history.rehearse()["segments_executed"], 1);
}

#[test]
fn forged_and_missing_slices_terms_and_manifests_change_nothing() {
    let history = oldest_only(ROTATING);
    let segments = history.segments();
    let parts: Vec<_> = segments
        .iter()
        .map(|it| SegmentParts::read(&history, it))
        .collect();
    let sliced = |parts: &&SegmentParts| parts.slice.len() > 20_000;
    let stale = parts[..parts.len() / 2].iter().rfind(sliced).unwrap();
    let empty = parts.iter().min_by_key(|parts| parts.terms.len()).unwrap();
    let forgeries: [&dyn Fn(&mut SegmentParts); 5] = [
        &|parts| parts.slice.clone_from(&stale.slice),
        &|parts| parts.slice.clear(),
        &|parts| parts.terms.clone_from(&empty.terms),
        &|parts| parts.manifest.clone_from(&stale.manifest),
        &|parts| {
            parts
                .summary
                .head
                .earlier
                .clone_from(&stale.summary.head.earlier)
        },
    ];
    for forge in forgeries {
        for forged_from in [segments.len() - 1, segments.len() - 12, 0] {
            for (place, segment) in segments.iter().enumerate() {
                let mut parts = parts[place].clone();
                let head = parts.summary.head.encode();
                if place >= forged_from {
                    forge(&mut parts);
                }
                parts.replace_with_head(&history, segment, head);
            }
            assert_eq!(history.rehearse()["path"], "snapshot");
        }
    }
}

#[test]
fn with_every_derived_section_of_every_segment_damaged_the_transactions_suffice() {
    for flags in ["", "--format-1 1GB"] {
        let history = oldest_only(&format!("{SMALL} {flags}"));
        for segment in history.segments() {
            let from = segment.summary().offsets.index as usize;
            edit(&history.file_of(&segment), |bytes| bytes[from..].fill(0xA5));
        }
        assert_eq!(history.rehearse()["path"], "snapshot");
        history.same_state(history.run("rehearse --full-replay"));
        assert!(rejections(&history.run("sidecars").ok()).is_empty());
    }
}

#[test]
fn a_ledger_that_began_in_format_1_gives_the_same_state_wherever_it_was_upgraded() {
    for (format_1, skips) in [
        ("1MB", true),
        ("25MB", true),
        ("49MB", false),
        ("1GB", false),
    ] {
        let history = oldest_only(&format!("{ROTATING} --format-1 {format_1}"));
        let report = history.rehearse();
        assert_eq!(
            !warned(&report, "history_unread").is_empty(),
            skips,
            "{report}"
        );
        assert_eq!(report["segments_executed"], 0, "{report}");
        let (size, stated) = (
            count(&history.made, "ledger_bytes"),
            count(&report, "ledger_bytes"),
        );
        let is_estimated = format_1 != "1GB";
        assert!(
            size.abs_diff(stated) <= u64::from(is_estimated) * size / 3,
            "{report}"
        );
    }
}

#[test]
fn a_bad_slice_is_taken_from_the_next_source() {
    let history = oldest_only(ROTATING);
    let sound = history.rehearse();
    let (_, rotation) = middle_and_rotation(&history, &sound);
    let archive = history.path("archive");
    fs::create_dir_all(archive.join("ledger")).unwrap();
    for segment in &rotation {
        fs::copy(history.file_of(segment), archive.join(segment.name())).unwrap();
        spoil(&history, segment, |at| at.delta);
    }
    let report = history.same_state(history.run("rehearse").with("--archive", &archive));
    assert_eq!(
        warned(&report, "history_unread"),
        warned(&sound, "history_unread")
    );
    assert!(!warned(&report, "copy_damaged").is_empty());
}
