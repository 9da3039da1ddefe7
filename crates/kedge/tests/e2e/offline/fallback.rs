//! What lies beside a snapshot decides the path, and never the state.

use std::fs;

use kedge_store::snapshot::SnapshotFile;
use kedge_trust::{Endorsement, Epoch, Link, Receipt, Seqno, ServiceKey, Sidecar};

use super::history::*;

#[test]
fn dangling_and_repeated_links_in_a_sidecar_are_ignored() {
    let history = History::small();
    let oldest = history.keep_only_snapshot(0);
    edit_sidecar(&oldest, |sidecar| {
        let dangling = |link: &Link| {
            [
                link.clone(),
                Link::sign(link.claims(), &ServiceKey::generate()),
                link.clone(),
            ]
        };
        sidecar.links = sidecar.links.iter().flat_map(dangling).collect();
    });
    let report = history.rehearse();
    assert_used(&report, &oldest, "sidecar");
    assert!(rejections(&report).is_empty());
}

#[test]
fn a_missing_damaged_foreign_or_outdated_sidecar_is_collected_again() {
    let history = History::small();
    let another = fs::read(sidecar_of(&history.snapshots()[1])).unwrap();
    let oldest = history.keep_only_snapshot(0);
    let (sidecar, sound) = (sidecar_of(&oldest), read_sidecar(&oldest));
    let mishaps: [&dyn Fn(); 6] = [
        &|| remove(&sidecar),
        &|| flip(&sidecar, 200),
        &|| edit(&sidecar, Vec::clear),
        &|| fs::write(&sidecar, &another).unwrap(),
        &|| edit_sidecar(&oldest, |sidecar| sidecar.links.truncate(3)),
        &|| edit_sidecar(&oldest, |sidecar| sidecar.links.clear()),
    ];
    for mishap in mishaps {
        fs::write(&sidecar, sound.to_bytes()).unwrap();
        mishap();
        let report = history.rehearse();
        assert_used(&report, &oldest, "ledger");
        assert!(rejections(&report).is_empty());
    }
}

#[test]
fn a_forged_reordered_gapped_or_ambiguous_chain_rejects_its_snapshot_everywhere_alike() {
    let history = History::small();
    let oldest = history.keep_only_snapshot(0);
    let (sound, anchor) = (read_sidecar(&oldest), history.signer(Epoch(6)));
    let second_link = |sidecar: &mut Sidecar| {
        let claims = Endorsement {
            last: Seqno(u64::MAX),
            ..*sidecar.links[5].claims()
        };
        sidecar.links.push(Link::sign(&claims, &anchor.key));
    };
    type Change<'a> = &'a dyn Fn(&mut Sidecar);
    let cases: [(&str, Change); 5] = [
        ("chain_forged", &forge),
        ("chain_reordered", &|sidecar| sidecar.links.swap(1, 2)),
        ("chain_gapped", &|sidecar| drop(sidecar.links.remove(2))),
        ("chain_ambiguous", &second_link),
        ("not_endorsed", &|sidecar| sidecar.path[0].0[0] ^= 1),
    ];
    for (code, change) in cases {
        fs::write(sidecar_of(&oldest), sound.to_bytes()).unwrap();
        edit_sidecar(&oldest, change);
        assert_replayed(&history.rehearse(), &[code]);
        assert_eq!(history.verify(&oldest).refused().code, code);
        assert_eq!(history.run("audit").refused().code, code);
    }
}

#[test]
fn a_rejected_snapshot_gives_way_to_the_next_unless_it_was_the_only_candidate() {
    let history = History::small();
    let snapshots = history.snapshots();
    snapshots[2..].iter().for_each(remove);
    edit_sidecar(&snapshots[1], forge);
    let report = history.rehearse();
    assert_used(&report, &snapshots[0], "sidecar");
    assert_eq!(
        report["rejected"][0]["file"],
        snapshots[1].to_str().unwrap()
    );
    let chosen = history.run("rehearse").with("--snapshot", &snapshots[1]);
    assert_replayed(&history.same_state(chosen), &["chain_forged"]);
    let absent = history.run("rehearse").with("--snapshot", &snapshots[2]);
    assert_replayed(&history.same_state(absent), &["snapshot_damaged"]);
}

#[test]
fn a_bad_receipt_or_body_rejects_its_snapshot() {
    let history = History::small();
    let oldest = history.keep_only_snapshot(0);
    let sound = SnapshotFile::decode("oldest", fs::read(&oldest).unwrap().into()).unwrap();
    let mut receipt = sound.receipt.to_bytes();
    *receipt.last_mut().unwrap() ^= 1;
    let unsigned = SnapshotFile {
        receipt: Receipt::from_bytes(&receipt).unwrap(),
        ..sound.clone()
    };
    fs::write(&oldest, unsigned.encode()).unwrap();
    assert_replayed(&history.rehearse(), &["receipt_invalid"]);

    fs::write(&oldest, sound.encode()).unwrap();
    let disk = history.disk();
    let outline = sound.packing.read_outline(&[&disk]).unwrap();
    let piece = sound
        .packing
        .files(&outline)
        .max_by_key(|piece| piece.length)
        .unwrap();
    flip(&disk.path(&piece.name()), u64::from(piece.length) - 1);
    assert_replayed(&history.rehearse(), &["snapshot_damaged"]);
    assert_eq!(history.verify(&oldest).refused().code, "snapshot_damaged");
}

#[test]
fn a_forged_sidecar_is_thrown_away_when_early_history_is_missing_or_damaged() {
    let history = History::small();
    let (snapshot, segments) = (history.keep_only_snapshot(3), history.segments());
    edit_sidecar(&snapshot, forge);
    flip(
        &history.file_of(&segments[1]),
        segments[1].body().start + 100,
    );
    assert_used(&history.rehearse(), &snapshot, "ledger");
    remove(history.file_of(&segments[0]));
    let report = history.rehearse();
    assert_used(&report, &snapshot, "ledger");
    assert_eq!(rejections(&report), ["chain_forged"]);
}

#[test]
fn a_forged_sidecar_is_thrown_away_when_the_older_snapshots_lie_before_a_gap() {
    let history = History::small_in_format_1();
    let snapshot = forge_a_sidecar_after_a_gap(&history);
    assert_used(&history.rehearse(), &snapshot, "ledger");
}

#[test]
fn a_forged_sidecar_after_a_gap_changes_no_state_in_format_2() {
    let history = History::small();
    forge_a_sidecar_after_a_gap(&history);
    let report = history.rehearse();
    assert_eq!(rejections(&report)[0], "chain_forged", "{report}");
}

/// Gives the newest snapshot, whose sidecar is forged and whose last segment is gone.
fn forge_a_sidecar_after_a_gap(history: &History) -> std::path::PathBuf {
    let (snapshots, segments) = (history.snapshots(), history.segments());
    snapshots[4..].iter().for_each(remove);
    edit_sidecar(&snapshots[3], forge);
    let cut: Seqno = snapshots[3]
        .file_stem()
        .unwrap()
        .to_str()
        .unwrap()
        .parse()
        .unwrap();
    remove(
        history.file_of(
            segments
                .iter()
                .find(|segment| segment.last() == cut)
                .unwrap(),
        ),
    );
    snapshots[3].clone()
}

#[test]
fn when_nothing_verifies_the_refusal_names_the_file_and_the_seqno() {
    let history = History::small_without_slices();
    let (snapshot, first) = (history.keep_only_snapshot(0), history.segments().remove(0));
    flip(&snapshot, 100);
    flip(&history.file_of(&first), first.body().start + 100);
    let refusal = history.run("rehearse").refused();
    assert_eq!(refusal.code, "ledger_damaged");
    for named in [first.name(), "at seqno 1", snapshot.to_str().unwrap()] {
        assert!(refusal.message.contains(named), "{refusal:?}");
    }
}

#[test]
fn empty_cut_short_and_renamed_snapshots_are_each_rejected_with_a_reason() {
    let history = History::small();
    let mut snapshots = history.snapshots();
    edit(&snapshots.pop().unwrap(), Vec::clear);
    edit(&snapshots.pop().unwrap(), |bytes| {
        bytes.truncate(bytes.len() - 1)
    });
    fs::copy(&snapshots[0], snapshots[snapshots.len() - 1].clone()).unwrap();
    snapshots.pop();
    fs::rename(
        snapshots.remove(1),
        history.path("data/snapshots/09999999999999999999.snapshot"),
    )
    .unwrap();
    fs::write(
        history.path("data/snapshots/.09999999999999999999.snapshot.1-1.partial"),
        "half",
    )
    .unwrap();
    let report = history.rehearse();
    assert_eq!(
        report["snapshot"]["file"],
        snapshots.last().unwrap().to_str().unwrap()
    );
    assert_eq!(rejections(&report), ["snapshot_damaged"; 4]);
    assert!(
        report["rejected"][0]["message"]
            .as_str()
            .unwrap()
            .contains("renamed")
    );
}
