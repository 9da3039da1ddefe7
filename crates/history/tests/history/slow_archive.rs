//! An archive whose requests take seconds gets each payment in time, and never shows a gap.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kedge_history::{PROMISED, Pace};
use kedge_store::{Entry, FileSource, Index, UNSEALED, Unsealed, UnsealedName};
use kedge_trust::Seqno;

use crate::fixture::{LEDGER, Probe};
use crate::rig::Rig;

const IDLE: Duration = Duration::from_millis(250);

/// How far a reader of `archive` gets. All that is there must lead on from what is before it.
fn reach_of(archive: &Probe) -> Seqno {
    let segments = archive.files();
    assert!(segments[..] == LEDGER.files[..segments.len()], "a gap");
    let sealed = LEDGER.sealed(segments.len() - 1).last();
    let names = archive.list(UNSEALED).unwrap().into_iter();
    let names = Vec::from_iter(names.map(|(name, _)| UnsealedName::parse(&name).unwrap()));
    let newest = Unsealed::read(archive, &names[0]).unwrap();
    assert!(newest.head.start.seqno() <= sealed, "a run is too early");
    let start = names[0].indexes.start;
    let is_before = |it: &UnsealedName| it.first == names[0].first && it.indexes.end == start;
    assert!(start == Index::after(newest.head.previous).0 || names.iter().any(is_before));
    let last = newest.entries.iter().rev().find_map(Entry::block);
    last.map_or(sealed, |block| block.last().max(sealed))
}

/// The longest that a payment waits, if a twelfth of a segment is paid at each `gap`. The uploader
/// reads the marker beside every request of an upload, so those reads count its requests in a row.
fn longest_wait(request: Duration, gap: Duration) -> Duration {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| false));
    let whole = LEDGER.history(&disk, Some(&archive));
    let mut rig = Rig::of(0, &disk, whole.at(LEDGER.growth[0].clone()), None);
    assert_eq!(rig.settle().unarchived, 0);
    let (began, rounds) = (rig.now, &LEDGER.growth[..100]);
    let (mut held, mut longest) = (1, Duration::ZERO);
    while held < rounds.len() {
        let round = (rig.now - began).div_duration_f64(gap) as usize;
        rig.history = whole.at(rounds[round.min(rounds.len() - 1)].clone());
        (rig.maintenance).note_committed(rig.history.seqno(), rig.now);
        archive.marker_reads.store(0, Relaxed);
        let has_asked = rig.step_the_uploader() != Pace::Idle;
        let in_a_row = archive.marker_reads.load(Relaxed).max(has_asked.into());
        rig.now += IDLE.max(request * in_a_row as u32);
        longest = longest.max((rig.now - began).saturating_sub(gap * held as u32));
        assert!(longest < 10 * PROMISED, "it has stopped");
        let reach = reach_of(&archive);
        held = rounds.partition_point(|open| open.seqno() <= reach);
    }
    assert_eq!(rig.settle().unarchived, 0);
    longest
}

#[test]
fn requests_of_three_seconds_keep_the_promise_while_a_segment_is_sealed_every_five() {
    for request in [0, 1000, 2000, 3000].map(Duration::from_millis) {
        for gap in [420, 700, 2000, 5000].map(Duration::from_millis) {
            let wait = longest_wait(request, gap);
            assert!(wait <= PROMISED, "{wait:?} at {request:?} and {gap:?}");
        }
    }
}
