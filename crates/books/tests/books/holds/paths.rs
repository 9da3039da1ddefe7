//! Every way to a state gives one digest, with holds open and days closing across cuts and recoveries.

use bytes::Bytes;
use kedge_books::*;
use kedge_trust::{Evidence, leaf};
use rand::prelude::*;

use super::seeded::Run;
use crate::harness::{pieces, proven};

struct Segment {
    blocks: Vec<Block>,
    delta: Delta,
    evidence: Evidence,
    before: State,
    after: State,
}

/// A random ledger, executed in order and cut at random.
fn segments(run: Run, rng: &mut StdRng) -> Vec<Segment> {
    let mut leader = run.leader;
    let (mut follower, mut shadow) = (Executor::new(State::empty()), Shadow::new(State::empty()));
    let segment = |blocks: &[Block]| {
        let before = shadow.state().clone();
        for block in blocks {
            follower.replay(block).unwrap();
            shadow.apply(&follower.commit());
        }
        let (delta, evidence) = shadow.cut();
        assert_eq!(follower.digest(), evidence.state);
        Segment {
            blocks: blocks.to_vec(),
            delta,
            evidence,
            before,
            after: shadow.state().clone(),
        }
    };
    let segments = Vec::from_iter(
        leader
            .blocks
            .chunk_by(|_, _| rng.random_bool(0.93))
            .map(segment),
    );
    assert_eq!(leader.executor.digest(), follower.digest());
    segments
}

fn replay(executor: &mut Executor, segment: &Segment, blocks: &[Block]) -> Result<(), Divergence> {
    executor.replay_hashed(blocks, segment.after.frontier().clone())
}

/// Each part is taken at some cut of `run`, as a rotation does once the part has ever existed.
fn by_slices(all: &[Segment], run: &[Segment], rng: &mut StdRng) -> Unverified {
    let (mut slices, end) = (Vec::new(), run[run.len() - 1].after.frontier());
    let known = all.iter().filter(|it| it.after.seqno() <= end.seqno());
    for part in std::collections::BTreeSet::from_iter(known.flat_map(|it| it.after.parts())) {
        let has_it = |it: &&Segment| {
            matches!(part, Part::Holds(_)) || it.after.parts().any(|own| own == part)
        };
        let (state, mut bytes) = (
            &run.iter().filter(has_it).choose(rng).unwrap().after,
            Vec::new(),
        );
        state.put_part(part, &mut bytes);
        slices.push(Slice::decode(state.seqno(), &bytes).unwrap());
    }
    let deltas = Vec::from_iter(run.iter().map(|it| it.delta.clone()));
    Unverified::from_slices(State::empty(), (Vec::new(), slices), &deltas, end.clone()).unwrap()
}

#[test]
fn executing_tallies_deltas_pieces_and_slices_reach_one_digest_and_go_on_alike() {
    let (mut cuts, mut with_holds) = (0, 0);
    for seed in 100..146 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let run = match seed {
            ..120 => Run::of,
            120..140 => Run::with_days,
            _ => Run::with_messages,
        };
        let all = segments(run(seed, 300), rng);
        for (at, [last, next]) in all.array_windows().enumerate() {
            let run = &all[rng.random_range(at.saturating_sub(6)..=at)..=at];
            let (end, evidence) = (last.after.frontier(), proven(&last.evidence));
            let [mut executed, mut tallied, mut skipped] =
                [(); 3].map(|()| Executor::new(run[0].before.clone()));
            let mut tally = Tally::default();
            for segment in run {
                replay(&mut executed, segment, &segment.blocks).unwrap();
                tally.add(&segment.blocks).unwrap();
            }
            tallied.apply_tally(&tally.encode(), end.clone()).unwrap();
            let deltas = Vec::from_iter(run.iter().map(|it| it.delta.clone()));
            skipped.apply_all(&deltas, end.clone()).unwrap();
            let loaded = [
                Unverified::from_pieces(pieces(&last.after), end.clone()).unwrap(),
                by_slices(&all, run, rng),
            ];
            let loaded = loaded.map(|it| Executor::new(it.verify(&evidence).unwrap()));
            let expiry = executed.next_expiry();
            for mut executor in [executed, tallied, skipped].into_iter().chain(loaded) {
                assert_eq!(
                    (executor.digest(), executor.next_expiry()),
                    (evidence.state, expiry)
                );
                replay(&mut executor, next, &next.blocks).unwrap();
                assert_eq!(executor.digest(), next.evidence.state);
            }
            cuts += 1;
            with_holds += usize::from(last.after.parts().any(|it| matches!(it, Part::Holds(_))));
        }
    }
    assert!(
        with_holds > 200,
        "{with_holds} of {cuts} cuts had open holds"
    );
}

/// Whether only the leader can tell these two outcomes of one payment apart.
fn is_leaders_word(payment: &RecordedPayment, forged: &RecordedPayment) -> bool {
    let of_original = [
        Reason::UnknownOriginal,
        Reason::ReturnMismatch,
        Reason::AlreadyReturned,
    ];
    let both = [payment.outcome, forged.outcome];
    match payment.held_at {
        Some(_) => !both.contains(&Outcome::Expired),
        None => {
            payment.returns.is_some()
                && of_original
                    .iter()
                    .any(|it| both.contains(&Outcome::Rejected(*it)))
        }
    }
}

#[test]
fn no_other_outcome_of_a_hold_an_ending_or_a_member_of_a_group_is_replayed() {
    let (rng, mut tried) = (&mut StdRng::seed_from_u64(7), 0);
    for segment in segments(Run::of(7, 300), rng) {
        for (at, block) in segment.blocks.iter().enumerate() {
            for (record, code) in block
                .records()
                .flat_map(|it| [0, 5, 6, 8, 9, 11, 14, 64, 65, 66].map(|code| (it, code)))
            {
                let (mut bytes, mut blocks) =
                    (block.records.to_vec(), segment.blocks[..=at].to_vec());
                bytes[leaf::body(record).as_ptr().addr() - block.records.as_ptr().addr()] = code;
                blocks[at].records = Bytes::from(bytes);
                let payment = |block: &Block| {
                    let leaf = block.leaf(leaf::seqno(record).unwrap()).unwrap();
                    Transaction::decode(&leaf).ok()?.payment().cloned()
                };
                if let Some((own, forged)) = payment(block).zip(payment(&blocks[at]))
                    && own != forged
                    && !is_leaders_word(&own, &forged)
                {
                    blocks.extend_from_slice(&segment.blocks[at + 1..]);
                    let refusal = replay(
                        &mut Executor::new(segment.before.clone()),
                        &segment,
                        &blocks,
                    );
                    let seqno = refusal.expect_err("it was forged").seqno;
                    assert!(
                        (block.first..=block.last()).contains(&seqno),
                        "{own:?} as {forged:?}"
                    );
                    tried += 1;
                }
            }
        }
    }
    assert!(tried > 2000, "{tried}");
}
