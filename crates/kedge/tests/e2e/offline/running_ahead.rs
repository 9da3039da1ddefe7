//! What a dry run has executed ahead changes nothing in how an epoch ends, whichever log is then chosen.

use std::sync::Arc;

use kedge_restore::{Finished, Options, Sources, restore_after};
use kedge_store::{Archive, Cut, Tail};

use super::branch::Branch;
use super::history::History;

fn history() -> History {
    History::synth("--size 400KB --accounts 50 --snapshot-every 200 --recoveries 1")
}

fn assert_same(one: &Finished, other: &Finished) {
    assert_eq!(one.report.state_digest, other.report.state_digest);
    assert!((one.cuts.iter().map(Cut::bytes)).eq(other.cuts.iter().map(Cut::bytes)));
}

#[test]
fn the_chosen_log_may_be_the_same_or_longer_or_shorter_or_a_rival() {
    let history = history();
    let (mut real, mut rival) = (Branch::of(&history), Branch::of(&history));
    let short = real.open(50, "real", 30, 1).tail.clone();
    real.open(50, "more", 300, 1).open(50, "last", 5, 1);
    rival.open(50, "rival", 30, 1).rest(50);
    let logs = [&short, &real.tail, &rival.tail];
    for (ahead, chosen) in logs.iter().flat_map(|it| logs.map(|chosen| (it, chosen))) {
        let mut restored = real.restore();
        restored.run_ahead(ahead);
        assert_eq!(restored.executor.tip(), ahead.last_seqno());
        restored.trial()(chosen).unwrap();
        let plain = real.restore().finish(chosen).unwrap();
        assert_same(&restored.finish(chosen).unwrap(), &plain);
    }
}

#[test]
fn the_chosen_log_may_begin_in_a_later_segment() {
    let history = history();
    let mut branch = Branch::of(&history);
    let early = branch.open(50, "early", 30, 1).tail.clone();
    branch.snapshot(50, &history.path("unused"));
    branch.upload(&history.path("archive"));
    let last = branch.tail.segments.last().unwrap();
    let later = Tail::new(last.head.clone(), last.entries.to_vec());

    let mut restored = branch.restore();
    restored.run_ahead(&early);
    let archive = Archive::open(history.path("archive").to_str().unwrap()).unwrap();
    let (sources, options) = (Sources::one(Arc::new(archive)), Options::default());
    let moved = restore_after(Some(restored), &sources, &branch.anchor, &later, &options).unwrap();
    assert!(
        moved.snapshot().is_some(),
        "the archive has none of its own"
    );
    let plain = branch.restore().finish(&branch.tail).unwrap();
    let digest = moved.finish(&later).unwrap().report.state_digest;
    assert_eq!(digest, plain.report.state_digest);
}
