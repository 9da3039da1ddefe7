//! Moves a state across proved segments: by their deltas where it may, and else by executing them.
//!
//! Readers fetch and hash ahead of the one thread that changes the state. What they hold is
//! bounded in bytes, so memory does not depend on the ledger's length.

use kedge_books::{Block, Delta, Executor, State, StateError};
use kedge_trust::merkle::Frontier;
use kedge_trust::{ProvenEvidence, Seqno};

use crate::Error;
use crate::ledger::{Ledger, Segment};
use crate::prefetch::{Windows, prefetch};
use crate::progress::{Phase, Progress};

/// Deltas are applied this many bytes at a time, which passes over the state once for all of them.
const BATCH_BYTES: u64 = 48 << 20;

fn windows(segments: &[&Segment]) -> Windows {
    Windows::of(segments.iter().map(|segment| &*segment.copy.source))
}

/// Runs `read`, which reads a whole segment, ahead of `consume`.
pub(crate) fn read_ahead<U: Send, R>(
    segments: &[&Segment],
    read: impl Fn(&Segment) -> U + Sync,
    consume: impl FnOnce(&mut dyn Iterator<Item = U>) -> R,
) -> R {
    prefetch(
        segments,
        windows(segments).bodies,
        |segment| segment.sealed.length(),
        |segment| read(segment),
        consume,
    )
}

/// Whether derived data may stand in for transactions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Deltas,
    Full,
}

/// The state at the start of the tail, and how the segments before it were crossed.
pub(crate) struct Replayed {
    pub executor: Executor,
    pub deltas_applied: u64,
    pub segments_executed: u64,
}

/// Takes `state`, which stands where a proved segment or the tail starts, to the tail's start, and
/// checks it on the way against the newest evidence.
pub(crate) fn replay(
    ledger: &Ledger,
    state: State,
    mode: Mode,
    progress: &Progress,
) -> Result<Replayed, Error> {
    let segments: Vec<&Segment> = ledger.segments_after(state.seqno()).collect();
    let mut run = Run {
        ledger,
        mode,
        progress,
        books: ReplayState::Plain(state),
        deltas_applied: 0,
        segments_executed: 0,
    };
    let phase = if mode == Mode::Full {
        Phase::FullReplay
    } else {
        Phase::CatchingUp
    };
    progress.begin(
        phase,
        segments
            .iter()
            .map(|segment| run.expected_bytes(segment))
            .sum(),
    );

    let newest = segments
        .iter()
        .enumerate()
        .rev()
        .find_map(|(place, segment)| Some((place + 1, ledger.evidence_of(segment)?)));
    let (checked, rest) = segments.split_at(newest.map_or(0, |(count, _)| count));
    run.cross(checked)?;
    if let Some((_, evidence)) = newest {
        run.books.check(evidence)?;
    }
    run.cross(rest)?;
    Ok(Replayed {
        executor: run.books.into_executor(),
        deltas_applied: run.deltas_applied,
        segments_executed: run.segments_executed,
    })
}

struct Run<'a> {
    ledger: &'a Ledger,
    mode: Mode,
    progress: &'a Progress,
    books: ReplayState,
    deltas_applied: u64,
    segments_executed: u64,
}

/// A segment, with its delta if that can be used.
type SegmentWithDelta<'a> = (&'a Segment, Option<Delta>);

impl Run<'_> {
    fn cross(&mut self, segments: &[&Segment]) -> Result<(), Error> {
        if self.mode == Mode::Full {
            return self.take(segments.iter().map(|segment| (*segment, None)).collect());
        }
        let ledger = self.ledger;
        let weight = |segment: &&Segment| delta_bytes(segment);
        prefetch(
            segments,
            windows(segments).deltas,
            weight,
            |segment| ledger.delta(segment),
            |deltas| {
                let (mut batch, mut held) = (Vec::new(), 0);
                for (segment, delta) in segments.iter().zip(deltas) {
                    self.progress.advance(0)?;
                    held += delta.as_ref().map_or(0, |delta| delta.bytes().len() as u64);
                    batch.push((*segment, delta));
                    if held >= BATCH_BYTES {
                        self.take(std::mem::take(&mut batch))?;
                        held = 0;
                    }
                }
                self.take(batch)
            },
        )
    }

    /// Takes consecutive steps, reading ahead the bodies of those without a delta.
    fn take(&mut self, steps: Vec<SegmentWithDelta>) -> Result<(), Error> {
        let ledger = self.ledger;
        let bare: Vec<&Segment> = steps
            .iter()
            .filter(|(_, delta)| delta.is_none())
            .map(|(segment, _)| *segment)
            .collect();
        if self.mode == Mode::Deltas {
            self.progress.extend(
                bare.iter()
                    .map(|segment| segment.sealed.length() - self.expected_bytes(segment))
                    .sum(),
            );
        }
        read_ahead(
            &bare,
            |segment| ledger.blocks(segment),
            |bodies| {
                for run in steps.chunk_by(|a, b| a.1.is_some() && b.1.is_some()) {
                    match run {
                        [(segment, None)] => self.execute(
                            segment,
                            &bodies.next().expect("one for each bare segment")?,
                        )?,
                        run => self.apply(run)?,
                    }
                }
                Ok(())
            },
        )
    }

    fn execute(&mut self, segment: &Segment, blocks: &[Block]) -> Result<(), Error> {
        // On a thread of the pool, so that each parallel step need not wake one from outside.
        let executor = self.books.executor();
        let executed =
            rayon::scope(|_| executor.replay_hashed(blocks, segment.sealed.end().clone()));
        executed.map_err(|divergence| Error::diverged(divergence.seqno, divergence.detail))?;
        self.segments_executed += 1;
        self.progress.advance(segment.sealed.length())
    }

    fn apply(&mut self, run: &[SegmentWithDelta]) -> Result<(), Error> {
        let deltas: Vec<Delta> = run.iter().filter_map(|(_, delta)| delta.clone()).collect();
        let end = run[run.len() - 1].0.sealed.end();
        self.books
            .apply(&deltas, end.clone())
            .map_err(|error| Error::diverged(end.seqno(), error))?;
        self.deltas_applied += deltas.len() as u64;
        self.progress
            .advance(run.iter().map(|(segment, _)| delta_bytes(segment)).sum())
    }

    /// What crossing the segment reads, unless its delta turns out bad.
    fn expected_bytes(&self, segment: &Segment) -> u64 {
        if self.mode == Mode::Deltas && self.ledger.evidence_of(segment).is_some() {
            delta_bytes(segment)
        } else {
            segment.sealed.length()
        }
    }
}

fn delta_bytes(segment: &Segment) -> u64 {
    let bytes = segment.sealed.delta_range();
    bytes.end - bytes.start
}

/// Deltas need no index of account ids, and building it once is far cheaper than growing it.
enum ReplayState {
    Plain(State),
    Indexed(Executor),
}

impl ReplayState {
    fn apply(&mut self, deltas: &[Delta], end: Frontier) -> Result<(), StateError> {
        match self {
            ReplayState::Plain(state) => state.apply_all(deltas, end),
            ReplayState::Indexed(executor) => executor.apply_all(deltas, end),
        }
    }

    fn check(&mut self, evidence: &ProvenEvidence) -> Result<(), Error> {
        let found = match self {
            ReplayState::Plain(state) => state.digest(),
            ReplayState::Indexed(executor) => executor.digest(),
        };
        let (seqno, expected): (Seqno, _) = (evidence.seqno, evidence.state);
        if found != expected {
            return Err(Error::diverged(
                seqno,
                StateError::WrongDigest {
                    seqno,
                    expected,
                    found,
                },
            ));
        }
        Ok(())
    }

    fn executor(&mut self) -> &mut Executor {
        if let ReplayState::Plain(state) = self {
            *self = ReplayState::Indexed(Executor::new(std::mem::replace(state, State::empty())));
        }
        match self {
            ReplayState::Indexed(executor) => executor,
            ReplayState::Plain(_) => unreachable!("it was just indexed"),
        }
    }

    fn into_executor(self) -> Executor {
        match self {
            ReplayState::Plain(state) => Executor::new(state),
            ReplayState::Indexed(executor) => executor,
        }
    }
}
