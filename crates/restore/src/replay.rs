//! Moves a state across proved segments: by their deltas where it may, and else by executing them.
//!
//! Readers fetch and hash ahead of the one thread that changes the state. What they hold is
//! bounded, so memory does not depend on the ledger's length.

use kedge_books::{Block, Delta, Executor, State, StateError};
use kedge_reader::{ProvenSegment, Reader, prefetch};
use kedge_store::{Entry, Manifest};
use kedge_trust::merkle::Frontier;
use kedge_trust::{Format, Hash, ProvenEvidence, Seqno};

use crate::Error;
use crate::anchored::{AnchoredLedger, Recorded, in_batches};
use crate::progress::{Phase, Progress};
use crate::proven_cut::ProvenCut;
use crate::replayed::{Crossed, Replayed, Stopped, prefer_another_copy, transactions};
use crate::reseal::reseal;

/// Deltas are applied this many bytes at a time, which passes over the state once for all of them.
const BATCH_BYTES: u64 = 48 << 20;

/// Runs `read`, which reads a whole segment, ahead of `consume`.
pub(crate) fn read_ahead<U: Send, R>(
    reader: &Reader,
    segments: &[&ProvenSegment],
    read: impl Fn(&ProvenSegment) -> U + Sync,
    consume: impl FnOnce(&mut dyn Iterator<Item = U>) -> R,
) -> R {
    let window = reader.windows_for(segments.iter().copied()).bodies;
    let weight = |segment: &&ProvenSegment| segment.length();
    prefetch(segments, window, weight, |segment| read(segment), consume)
}

/// Whether derived data may stand in for transactions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Deltas,
    Full,
}

/// Takes `state`, which stands at a cut with `manifest`, to the tail's start, and checks it on the
/// way against the newest proven cut.
pub(crate) fn replay(
    ledger: &AnchoredLedger,
    (state, manifest): (ReplayState, Option<Manifest>),
    mode: Mode,
    progress: &Progress,
) -> Result<Replayed, Stopped> {
    let from = state.get().seqno();
    let newest = ledger.newest_proven_cut(from)?;
    let checked = newest.as_ref().map_or(from, ProvenCut::seqno);
    let phase = match mode {
        Mode::Full => Phase::FullReplay,
        Mode::Deltas => Phase::CatchingUp,
    };
    progress.begin(phase, ledger.top.seqno().0 - from.0);
    let mut run = Replayer::new(&ledger.reader, State::empty(), mode, progress);
    run.state = state;
    let mut cross = |after: Seqno, until: Seqno, evidence: Option<&ProvenEvidence>| {
        let segments = (after < until).then(|| ledger.segments_after(after));
        let is_due =
            |next: &Result<Recorded, _>| !next.as_ref().is_ok_and(|it| it.segment.last() > until);
        let crossing = in_batches(segments.into_iter().flatten().take_while(is_due), |batch| {
            run.cross(batch)
        });
        // Slices may have led to that cut already.
        let rested_on = ledger
            .newest_proven_cut
            .lock()
            .as_ref()
            .map(|it| it.evidence);
        if let Some(it) = rested_on.filter(|it| it.seqno == run.state.get().seqno())
            && !ledger.counts(&it, run.state.get().directory())?
        {
            return Err(Stopped::FalseCopy);
        }
        match crossing.and_then(|()| evidence.map_or(Ok(()), |it| run.state.check(it))) {
            Err(_) if run.met_false_copy => Err(Stopped::FalseCopy),
            crossed => Ok(crossed.map(|()| run.state.get().format())?),
        }
    };
    let format = cross(
        from,
        checked,
        newest.as_ref().map(|newest| &newest.evidence),
    )?;
    // With no manifest to compute, the last segments are crossed like the others.
    if ledger.format == Format::V1 && format <= Format::V3 {
        cross(checked, ledger.top.seqno(), None)?;
    }
    let replayed = Replayed {
        executor: run.state.into_executor(),
        manifest: newest.map_or(manifest, |newest| newest.manifest),
        evidence: None,
        crossed: run.crossed,
    };
    reseal(ledger, replayed, progress)
}

/// A state that is crossing segments.
pub(crate) struct Replayer<'a> {
    reader: &'a Reader,
    mode: Mode,
    pub progress: &'a Progress,
    pub state: ReplayState,
    pub crossed: Crossed,
    pub met_false_copy: bool,
}

/// A segment, with its delta if that can be used.
type SegmentWithDelta<'a> = (&'a ProvenSegment, Option<Delta>);

impl<'a> Replayer<'a> {
    pub fn new(reader: &'a Reader, state: State, mode: Mode, progress: &'a Progress) -> Self {
        Replayer {
            reader,
            mode,
            progress,
            state: ReplayState::Plain(state),
            crossed: Crossed::default(),
            met_false_copy: false,
        }
    }

    /// Goes on from `start`, which was not reached by crossing segments.
    pub fn restart(&mut self, start: State) {
        self.state = ReplayState::Plain(start);
        (self.crossed.bytes, self.crossed.transactions) = (0, 0);
    }

    pub fn cross(&mut self, segments: &[Recorded]) -> Result<(), Error> {
        if self.mode == Mode::Full {
            return self.take(segments.iter().map(|next| (&next.segment, None)).collect());
        }
        let reader = self.reader;
        let delta = |Recorded { segment, evidence }: &Recorded| {
            let evidence = evidence.filter(|it| it.after == segment.start().seqno())?;
            reader.delta(segment, &evidence).ok()
        };
        let windows = reader.windows_for(segments.iter().map(|next| &next.segment));
        let weight = |next: &Recorded| delta_bytes(&next.segment);
        prefetch(segments, windows.deltas, weight, delta, |deltas| {
            let (mut batch, mut held) = (Vec::new(), 0);
            for (next, delta) in segments.iter().zip(deltas) {
                self.progress.advance(0)?;
                held += delta.as_ref().map_or(0, |delta| delta.bytes().len() as u64);
                batch.push((&next.segment, delta));
                if held >= BATCH_BYTES {
                    self.take(std::mem::take(&mut batch))?;
                    held = 0;
                }
            }
            self.take(batch)
        })
    }

    /// Takes consecutive steps, reading ahead the bodies of those without a delta.
    fn take(&mut self, steps: Vec<SegmentWithDelta>) -> Result<(), Error> {
        let reader = self.reader;
        let bare = steps.iter().filter(|(_, delta)| delta.is_none());
        let bare: Vec<&ProvenSegment> = bare.map(|(segment, _)| *segment).collect();
        let read = |segment: &ProvenSegment| reader.all_entries(segment, |_, _| Ok(()));
        read_ahead(reader, &bare, read, |bodies| {
            for run in steps.chunk_by(|a, b| a.1.is_some() && b.1.is_some()) {
                match run {
                    [(segment, None)] => {
                        let (_, entries) = bodies.next().expect("one for each bare segment")?;
                        self.execute(segment, &entries)?;
                    }
                    run => self.apply(run)?,
                }
                for (segment, _) in run {
                    self.count(segment)?;
                }
            }
            Ok(())
        })
    }

    pub fn count(&mut self, segment: &ProvenSegment) -> Result<(), Error> {
        self.crossed.add(segment);
        self.progress.advance(transactions(segment))
    }

    pub fn execute(&mut self, segment: &ProvenSegment, entries: &[Entry]) -> Result<(), Error> {
        // No hash covers an empty block, and none is needed.
        let blocks = entries.iter().filter_map(Entry::block);
        let blocks: Vec<Block> = blocks.filter(|block| block.count > 0).cloned().collect();
        // On a thread of the pool, so that each parallel step need not wake one from outside.
        let (executor, end) = (self.state.executor(), segment.end().frontier().clone());
        if let Err(divergence) = rayon::scope(|_| executor.replay_hashed(&blocks, end)) {
            self.met_false_copy = prefer_another_copy(self.reader, segment, entries);
            return Err(Error::diverged(divergence.seqno, divergence.detail));
        }
        self.crossed.segments_executed += 1;
        Ok(())
    }

    fn apply(&mut self, run: &[SegmentWithDelta]) -> Result<(), Error> {
        let deltas: Vec<Delta> = run.iter().filter_map(|(_, delta)| delta.clone()).collect();
        let end = run[run.len() - 1].0.end();
        self.state
            .apply(&deltas, end.frontier().clone())
            .map_err(|error| Error::diverged(end.seqno(), error))?;
        self.crossed.deltas_applied += deltas.len() as u64;
        Ok(())
    }
}

fn delta_bytes(segment: &ProvenSegment) -> u64 {
    segment.sealed().map_or(0, |sealed| {
        let bytes = sealed.delta_range();
        bytes.end - bytes.start
    })
}

/// Deltas need no index of account ids, and building it once is far cheaper than growing it.
pub(crate) enum ReplayState {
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

    pub fn get(&self) -> &State {
        match self {
            ReplayState::Plain(state) => state,
            ReplayState::Indexed(executor) => executor.state(),
        }
    }

    pub fn digest(&mut self) -> Hash {
        match self {
            ReplayState::Plain(state) => state.digest(),
            ReplayState::Indexed(executor) => executor.digest(),
        }
    }

    pub fn check(&mut self, evidence: &ProvenEvidence) -> Result<(), Error> {
        let found = self.digest();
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

    pub fn executor(&mut self) -> &mut Executor {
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
