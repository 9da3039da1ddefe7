//! A full replay that is divided among workers gives the verdict and the state of one in order.

use std::sync::Arc;
use std::thread;

use kedge_restore::{Options, ReplayStatus, Report, Sources, Threads, Workers, restore};
use kedge_trust::{Code, Hash};
use rand::prelude::*;

use super::forger::SegmentParts;
use super::history::{History, SMALL, flip, remove};
use crate::harness::Cluster;

fn replay(history: &History, worker: Option<Threads>) -> Result<Report, Code> {
    let options = Options {
        full_replay: true,
        workers: worker.map(|worker| Arc::new(worker) as _),
        ..Options::default()
    };
    let (sources, tail) = (Sources::one(Arc::new(history.disk())), history.tail());
    let restored = restore(&sources, &history.anchor(), &tail, &options);
    let finished = restored.and_then(|restored| restored.finish(&tail));
    finished.map(|it| it.report).map_err(|error| error.code())
}

fn together(history: &History, workers: Vec<Threads>) -> Vec<Result<Report, Code>> {
    thread::scope(|scope| {
        let start = |worker| scope.spawn(move || replay(history, Some(worker)));
        let running: Vec<_> = workers.into_iter().map(start).collect();
        running.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

#[test]
fn cut_anywhere_and_damaged_anywhere_it_agrees_with_the_replay_in_order() {
    const TINY: &str = "--size 300KB --accounts 60 --snapshot-every 40 --recoveries 3";
    let mut verdicts = [0, 0];
    for flags in ["", "--format-1 150KB", "--format-1 1GB"] {
        let history = History::synth(&format!("{TINY} {flags} --snapshots ends"));
        let (sound, segments) = (history.contents(), history.segments());
        for seed in 0..40 {
            println!("seed {seed} with {flags:?}");
            let mut random = SmallRng::seed_from_u64(seed);
            let count = random.random_range(0..4);
            for segment in segments.choose_multiple(&mut random, count) {
                let (file, at) = (history.file_of(segment), segment.summary().offsets);
                match random.random_range(0..12) {
                    0 => remove(file),
                    1 | 2 => flip(&file, random.random_range(segment.body())),
                    3..8 => flip(&file, random.random_range(at.delta..at.manifest)),
                    _ => flip(&file, random.random_range(at.index..segment.length())),
                }
            }
            let in_order = replay(&history, None).map(|report| report.state_digest);
            let (workers, ranges) = (random.random_range(1..5), random.random_range(2..50));
            for divided in together(&history, Threads::all(workers, ranges)) {
                assert_eq!(divided.map(|report| report.state_digest), in_order);
            }
            verdicts[usize::from(in_order.is_ok())] += 1;
            sound
                .iter()
                .for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        }
    }
    assert!(verdicts.iter().all(|count| *count > 20), "{verdicts:?}");
}

#[test]
fn ranges_done_by_others_are_not_executed_unless_they_fail_to_meet_or_stay_claimed() {
    let history = History::small();
    let segments = history.segments().len() as u64;
    let beside = |other: Option<ReplayStatus>| {
        let [own, absent] = Threads::all(2, 8).try_into().unwrap();
        other.iter().for_each(|status| absent.publish(status));
        let report = replay(&history, Some(own)).unwrap();
        assert_eq!(
            report.state_digest.to_string(),
            history.made["state_digest"]
        );
        assert_eq!(report.ledger_bytes, history.made["ledger_bytes"]);
        (report.segments_executed, absent.others().remove(0).1)
    };
    let (executed, whole) = beside(None);
    assert_eq!(executed, segments);
    let after = |change: fn(&mut ReplayStatus)| {
        let mut other = whole.clone();
        change(&mut other);
        beside(Some(other)).0
    };
    assert_eq!(after(|_| {}), 0);
    let stuck = after(|other| other.working_on = other.done.remove(&3).map(|_| 3));
    assert!((1..segments / 2).contains(&stuck), "{stuck}");
    assert_eq!(
        after(|other| other.done.get_mut(&5).unwrap().0 = Hash([7; 32])),
        segments
    );
    assert_eq!(
        after(|other| other.done.get_mut(&7).unwrap().1 = Hash([7; 32])),
        segments
    );
    assert_eq!(after(|other| other.job.0 = Hash([7; 32])), segments);
}

fn damage_every_delta_and_slice(history: &History) {
    for segment in history.segments() {
        let (file, at) = (history.file_of(&segment), segment.summary().offsets);
        flip(&file, at.manifest - 1);
        if at.slice < at.delta {
            flip(&file, at.delta - 1);
        }
    }
}

#[test]
fn with_every_delta_damaged_each_worker_still_executes_only_its_share() {
    for flags in ["", "--format-1 1500KB"] {
        let history = History::synth(&format!("{SMALL} {flags}"));
        damage_every_delta_and_slice(&history);
        let segments = history.segments().len() as u64;
        for absent in [None, Some(0), Some(2)] {
            let mut workers = Threads::all(5, 20);
            absent
                .into_iter()
                .for_each(|rank| drop(workers.remove(rank)));
            for report in together(&history, workers) {
                let report = report.unwrap();
                assert_eq!(
                    report.state_digest.to_string(),
                    history.made["state_digest"]
                );
                assert!(absent.is_some() || report.segments_executed < segments * 2 / 3);
                assert!(report.segments_executed < segments, "{report}");
            }
        }
    }
}

#[test]
fn an_audit_on_many_cores_finds_a_false_head_wherever_its_ranges_begin() {
    let history = History::small_in_format_1();
    let sound = history.same_state(history.run("audit"));
    assert_eq!(sound["segments_executed"], history.segments().len());
    for segment in history.segments() {
        // No hash covers the term of the entry before, so only the segment before can refute it.
        let parts = SegmentParts::read(&history, &segment);
        let mut forged = parts.clone();
        let Some(previous) = &mut forged.summary.head.previous else {
            continue;
        };
        previous.term.0 -= 1;
        forged.replace(&history, &segment);
        let refusal = history.run("audit").refused();
        assert!(refusal.message.contains(segment.name()), "{refusal:?}");
        parts.replace(&history, &segment);
    }
}

#[test]
fn three_replicas_each_read_part_of_the_ledger_in_a_full_replay() {
    let history = History::synth(
        "--size 240MB --accounts 5000 --snapshot-every 10000 --recoveries 3 --snapshots ends",
    );
    replays_divided(
        &history,
        |report| report["bytes_read"].as_u64(),
        history.made["ledger_bytes"].as_u64(),
    );
    damage_every_delta_and_slice(&history);
    let segments = Some(history.segments().len() as u64);
    replays_divided(
        &history,
        |report| report["segments_executed"].as_u64(),
        segments,
    );
}

fn replays_divided(
    history: &History,
    part: fn(&serde_json::Value) -> Option<u64>,
    whole: Option<u64>,
) {
    let cluster = Cluster::empty();
    let up = cluster.command("up --replicas 3 --banks 1 --full-replay");
    let up = up
        .with("--from", history.path("data"))
        .with("--identity", history.path("service.pem"))
        .ok();
    let report = &up;
    assert_eq!(report["path"], "full_replay", "{report}");
    assert_eq!(report["state_digest"], history.made["state_digest"]);
    let replicas = report["replicas"].as_array().unwrap().iter();
    let least = replicas.chain([report]).filter_map(part).min();
    assert!(least.unwrap() < whole.unwrap() * 9 / 10, "{report}");
}
