//! Chooses the path from files to a verified state.
//!
//! 1. The newest snapshot that verifies, by its sidecar or else by the ledger's own chain.
//!    From there, slices lead past the middle of the ledger, or else deltas through it.
//! 2. With none left, a full replay, unless that is long and a snapshot only could not be read.
//! 3. If that is impossible too, the snapshots that fell to their sidecars, once more without
//!    them.
//! 4. If a gap hides a snapshot's chain, the slices alone.
//! 5. Failing those, a snapshot whose receipt was lost, if it leads to a proven cut's digest.
//! 6. Where no keeper can speak for the log, a snapshot whose evidence was lost, by its receipt alone.
//!
//! So a sidecar decides how long a restore takes, and never whether it succeeds.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use bytes::Bytes;
use kedge_books::State;
use kedge_reader::ProvenSegment;
use kedge_store::{Fetch, FileSource, Manifest, Tail};
use kedge_trust::{Anchor, Code, Evidence, Format, Seqno};

use crate::anchored::{AnchoredLedger, in_batches};
use crate::candidate::{Candidate, Loaded, Pieces, Proof, Unused};
use crate::divided::{Workers, divided_replay};
use crate::offered::{Offered, SHORT_LEDGER};
use crate::progress::{Phase, Progress};
use crate::replay::{Mode, ReplayState, read_ahead, replay};
use crate::replayed::{Replayed, Stopped, transactions};
use crate::report::Rejected;
use crate::restored::{Restored, Snapshot, StateOrigin};
use crate::slices::{Jump, Jumped, Older, Slices};
use crate::timeline::Timeline;
use crate::{Error, Sources, unendorsed};

/// The operator's say in a restore.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The snapshot to try. If it fails, the others serve only where a full replay cannot.
    pub snapshot: Option<PathBuf>,
    /// Trust nothing derived: hash and execute every transaction from genesis.
    pub full_replay: bool,
    /// The operators take the replicas' word for the log, so a gap may be crossed on the service key's.
    pub is_last_resort: bool,
    /// Receipts, by file name, whose transactions [`Restored::finish`] must find in the ledger.
    pub receipts: Vec<(String, Bytes)>,
    pub progress: Arc<Progress>,
    /// Those with whom to divide a full replay.
    pub workers: Option<Arc<dyn Workers>>,
    /// The way to the sources' files that it shares with other machines.
    pub relay: Option<Arc<dyn Fetch>>,
}

/// Verifies `tail`, the anchor's chosen log, and builds the state at its start. Writes nothing.
pub fn restore(
    sources: &Sources,
    anchor: &Anchor,
    tail: &Tail,
    options: &Options,
) -> Result<Restored, Error> {
    let mut origin = StateOrigin::open(sources, anchor, tail, options)?;
    let (ledger, sources) = (&origin.ledger, &origin.sources);
    let mut search = Search {
        ledger,
        own: sources.sources.first().filter(|own| !own.is_archive()),
        pieces: Pieces::new(sources),
        slices: Slices::new(ledger, &options.progress),
        progress: &options.progress,
        workers: options.workers.as_deref(),
        timeline: &origin.timeline,
        rejected: Vec::new(),
        second_chances: Vec::new(),
        behind_gap: None,
        unendorsed: Vec::new(),
        unrecorded: Vec::new(),
        must_replay: options.full_replay,
    };
    let relay = options.relay.clone().map(|it| origin.meter.on_fetch(it));
    (search.pieces.relay, search.slices.relay) = (relay.clone(), relay);
    let found = match &options.snapshot {
        _ if options.full_replay => search.run([].into_iter()),
        Some(path) => search.run_named(Candidate::at(path).metered(&origin.meter), sources),
        None => search.run_offered(sources),
    };
    let takes_receipts = options.is_last_resort || anchor.keepers().is_none();
    let mut found = match found {
        Err(gap) if gap.lacks_files() && takes_receipts => search.by_receipt().ok_or(gap),
        found => found,
    }?;
    search.clear_what_is_borne_out(&mut found);
    let (rejected, warnings) = (search.rejected, search.pieces.take_warnings());
    (origin.jump, origin.crossed_from) = (found.jump, found.crossed_from);
    let mut restored = origin.restored(found.replayed, found.snapshot, rejected, tail);
    restored.report.warnings.extend(warnings);
    Ok(restored)
}

/// [`restore`], from a state that was restored `earlier` under the same anchor and options, if that
/// lies in this ledger. It then reads only the deltas of the segments that were sealed since.
pub fn restore_after(
    earlier: Option<Restored>,
    sources: &Sources,
    anchor: &Anchor,
    tail: &Tail,
    options: &Options,
) -> Result<Restored, Error> {
    let moved =
        earlier.map(|it| it.move_on(StateOrigin::open(sources, anchor, tail, options)?, tail));
    match moved {
        Some(Ok(Some(restored))) => Ok(restored),
        Some(Err(Error::Cancelled)) => Err(Error::Cancelled),
        _ => restore(sources, anchor, tail, options),
    }
}

impl Restored {
    fn move_on(mut self, mut origin: StateOrigin, tail: &Tail) -> Result<Option<Self>, Error> {
        self.roll_back_to(0);
        let (ledger, cut) = (&origin.ledger, self.executor.tip());
        let is_behind = cut < ledger.top.seqno() && !origin.options.full_replay;
        let frontier = self.executor.state().frontier();
        if !is_behind || ledger.reader.tree_at(&ledger.top, cut)?.frontier() != frontier {
            return Ok(None);
        }
        ledger.learn_links(self.executor.state());
        let manifest = self.sealer.manifest().cloned();
        drop(self.sealer);
        let from = (ReplayState::Indexed(self.executor), manifest);
        let Ok(replayed) = replay(ledger, from, Mode::Deltas, &origin.options.progress) else {
            return Ok(None);
        };
        origin.timeline.mark("moved on from the state in memory");
        // Whoever keeps this state's files needs those of the earlier restore too.
        (origin.jump, origin.crossed_from) = (self.origin.jump, self.origin.crossed_from);
        ledger.reader.note_all_as_servers();
        let (snapshot, rejected) = (self.origin.snapshot, self.report.rejected);
        let mut restored = origin.restored(replayed, snapshot, rejected, tail);
        restored.report.warnings.extend(self.report.warnings);
        Ok(Some(restored))
    }
}

/// Refuses unless the sources have a sound copy of every segment before `tail`, as a full replay needs.
/// It reads and hashes them all, and executes nothing.
pub fn check_unbroken(sources: &Sources, anchor: &Anchor, tail: &Tail) -> Result<(), Error> {
    let ledger = AnchoredLedger::open(sources, anchor, tail)?;
    prove_all(&ledger, &Progress::default())?;
    let reader = &ledger.reader;
    let read = |segment: &ProvenSegment| reader.all_entries(segment, |_, _| Ok(())).map(drop);
    in_batches(ledger.segments_after(Seqno(0)), |batch| {
        let segments = Vec::from_iter(batch.iter().map(|next| &next.segment));
        Ok(read_ahead(reader, &segments, read, |all| {
            all.collect::<Result<(), _>>()
        })?)
    })
}

struct Search<'a> {
    ledger: &'a AnchoredLedger,
    /// The first source, if it is a disk.
    own: Option<&'a Arc<dyn FileSource>>,
    pieces: Pieces<'a>,
    slices: Slices<'a>,
    progress: &'a Progress,
    workers: Option<&'a dyn Workers>,
    timeline: &'a Timeline,
    rejected: Vec<Rejected>,
    /// The snapshots that were rejected for their sidecars, newest first.
    second_chances: Vec<Candidate>,
    /// The newest snapshot that a gap kept from being verified or used.
    behind_gap: Option<Candidate>,
    /// Those whose receipts this ledger does not bear out, newest first.
    unendorsed: Vec<Candidate>,
    /// Those whose evidence lies beyond the log, newest first.
    unrecorded: Vec<(Candidate, Box<Evidence>)>,
    must_replay: bool,
}

struct Found {
    replayed: Replayed,
    snapshot: Option<Snapshot>,
    jump: Jump,
    crossed_from: Seqno,
}

impl Search<'_> {
    fn run_offered(&mut self, sources: &Sources) -> Result<Found, Error> {
        let mut offered = Offered::new(self.ledger, sources);
        self.timeline.mark("snapshots listed");
        match self.run(&mut offered) {
            Err(error) if error.lacks_files() && offered.insist() => self.run(offered),
            found => found,
        }
    }

    /// A path that could not be read is the operator's slip, which no other snapshot should hide.
    fn run_named(&mut self, named: Candidate, sources: &Sources) -> Result<Found, Error> {
        match self.run([Ok(named.clone())].into_iter()) {
            Err(error)
                if error.lacks_files()
                    && !self.rejected.is_empty()
                    && named.check_readable().is_ok() =>
            {
                self.run_offered(sources)
            }
            found => found,
        }
    }

    fn by_receipt(&mut self) -> Option<Found> {
        let unrecorded = self.unrecorded.iter().map(|(candidate, _)| candidate);
        let candidates = Vec::from_iter(unrecorded.chain(&self.behind_gap).cloned());
        candidates.into_iter().find_map(|candidate| {
            let found = self.try_snapshot(&candidate, Proof::Receipt).ok()?;
            self.rejected.retain(|it| it.file != candidate.file());
            Some(found)
        })
    }

    /// A log often ends just before a true snapshot's evidence, which is no fault of either.
    fn clear_what_is_borne_out(&mut self, found: &mut Found) {
        for (candidate, said) in &self.unrecorded {
            if said.state == found.replayed.executor.digest() {
                self.rejected.retain(|it| it.file != candidate.file());
            }
        }
    }

    fn run(
        &mut self,
        candidates: impl Iterator<Item = Result<Candidate, Rejected>>,
    ) -> Result<Found, Error> {
        let outcome = match self.first_usable(candidates, Proof::Sidecar) {
            Ok(Some(found)) => Ok(found),
            // Only derived data can be at fault if proved deltas lead to another state.
            Ok(None) | Err(Error::Diverged { .. }) => self
                .check_replay_is_needed()
                .and_then(|()| self.full_replay()),
            // A full replay needs that segment too.
            Err(damage) => Err(damage),
        };
        outcome.or_else(|error| {
            self.progress.advance(0)?;
            let second_chances = std::mem::take(&mut self.second_chances);
            let found = self.first_usable(second_chances.into_iter().map(Ok), Proof::Ledger);
            let has_gap = self.behind_gap.is_some() || matches!(error, Error::Ledger(_));
            if let Ok(None) | Err(Error::Ledger(_)) = found
                && has_gap
                && !self.must_replay
                && let Some(found) = self.across_gap()?
            {
                return Ok(found);
            }
            found?.ok_or_else(|| error.after_rejecting(&self.rejected))
        })
    }

    fn first_usable(
        &mut self,
        candidates: impl Iterator<Item = Result<Candidate, Rejected>>,
        proof: Proof,
    ) -> Result<Option<Found>, Error> {
        // A gap rules out the snapshots before it, but another source may have a later one.
        let mut gap: Option<(Option<Seqno>, Error)> = None;
        for candidate in candidates {
            let Ok(candidate) = candidate.map_err(|unlisted| self.rejected.push(unlisted)) else {
                continue;
            };
            if gap
                .as_ref()
                .is_some_and(|(cut, _)| candidate.named_for() <= *cut)
            {
                continue;
            }
            match self.try_snapshot(&candidate, proof) {
                Ok(found) => return Ok(Some(found)),
                Err(Unused::Rejected(rejected)) => {
                    (self.unendorsed)
                        .extend((rejected.code == Code::NotEndorsed).then_some(candidate));
                    self.rejected.push(rejected);
                }
                Err(Unused::BadSidecar(rejected)) => {
                    self.rejected.push(rejected);
                    self.second_chances.push(candidate);
                }
                Err(Unused::Unrecorded(rejected, said)) => {
                    self.rejected.push(rejected);
                    self.unendorsed.push(candidate.clone());
                    self.unrecorded.push((candidate, said));
                }
                Err(Unused::Ahead) => {}
                Err(Unused::Ledger(error @ Error::Ledger(_))) => {
                    gap = Some((candidate.named_for(), error));
                    self.behind_gap.get_or_insert(candidate);
                }
                Err(Unused::Ledger(error)) => return Err(error),
            }
        }
        gap.map_or(Ok(None), |(_, error)| Err(error))
    }

    fn try_snapshot(&mut self, candidate: &Candidate, proof: Proof) -> Result<Found, Unused> {
        loop {
            self.progress.advance(0).map_err(Unused::Ledger)?;
            let Loaded {
                state,
                manifest,
                file,
                used,
            } = self.load(candidate, proof)?;
            self.ledger.learn_links(&state);
            match self.catch_up(state, manifest) {
                Ok(found) => {
                    let candidate = candidate.clone();
                    let snapshot = Some(Snapshot {
                        candidate,
                        file,
                        used,
                        fetched: self.pieces.take_fetched(),
                    });
                    return Ok(Found { snapshot, ..found });
                }
                Err(Stopped::FalseCopy) => {}
                Err(Stopped::Failed(error)) => {
                    if matches!(error, Error::Diverged { .. }) {
                        let rejected = candidate.reject(Code::SnapshotDamaged, &error);
                        self.rejected.push(rejected);
                    }
                    return Err(Unused::Ledger(error));
                }
            }
        }
    }

    /// Verifying an old snapshot takes many small reads, one after another. The first candidate
    /// nearly always passes, so the slices that it will need are fetched meanwhile.
    fn load(&mut self, candidate: &Candidate, proof: Proof) -> Result<Loaded, Unused> {
        let (ledger, slices, in_vain) = (self.ledger, &self.slices, AtomicBool::new(false));
        let is_hopeful = self.rejected.is_empty() && ledger.format > Format::V1;
        let claims = is_hopeful.then(|| {
            let (file, cut) = candidate.read().ok()?;
            Some((cut, self.pieces.full_chunks(candidate, &file)?))
        });
        thread::scope(|scope| {
            if let Some((cut, full_chunks)) = claims.flatten() {
                let (in_vain, timeline) = (&in_vain, self.timeline);
                scope.spawn(move || {
                    slices.read_ahead(cut, full_chunks, in_vain);
                    timeline.mark("slices fetched");
                });
            }
            let loaded = candidate.load(ledger, &mut self.pieces, proof, self.progress);
            self.timeline.mark("snapshot judged");
            in_vain.store(loaded.is_err(), Relaxed);
            loaded
        })
    }

    fn catch_up(&self, state: State, manifest: Option<Manifest>) -> Result<Found, Stopped> {
        match self.slices.jump(Older::State(&state))? {
            Some(jumped) => {
                drop(state);
                self.timeline.mark("slices joined");
                self.cross(
                    (jumped.state, jumped.to.manifest),
                    jumped.jump,
                    Mode::Deltas,
                )
            }
            None => self.cross((state, manifest), Jump::default(), Mode::Deltas),
        }
    }

    fn cross(
        &self,
        (state, manifest): (State, Option<Manifest>),
        jump: Jump,
        mode: Mode,
    ) -> Result<Found, Stopped> {
        Ok(Found {
            crossed_from: state.seqno(),
            replayed: replay(
                self.ledger,
                (ReplayState::Plain(state), manifest),
                mode,
                self.progress,
            )?,
            snapshot: None,
            jump,
        })
    }

    /// Refuses to fetch and replay a long ledger in place of a snapshot that could not be read.
    ///
    /// The bucket throttles the snapshots' prefix for a minute. Every snapshot is passed over, and
    /// the service stays closed for the hours that a full replay takes.
    fn check_replay_is_needed(&self) -> Result<(), Error> {
        let AnchoredLedger { reader, top, .. } = self.ledger;
        let mut unread = self
            .rejected
            .iter()
            .filter(|it| it.code == Code::CopyUnreadable);
        let is_at_hand = || {
            reader
                .over(Vec::from_iter(self.own.cloned()))
                .segment(top, Seqno(1))
                .is_ok()
        };
        match unread.next() {
            Some(unread) if top.seqno() > SHORT_LEDGER && !is_at_hand() => {
                Err(Error::SnapshotUnread(unread.clone()))
            }
            _ => Ok(()),
        }
    }

    fn full_replay(&self) -> Result<Found, Error> {
        prove_all(self.ledger, self.progress)?;
        self.timeline.mark("summaries proved");
        let divide =
            |workers| until_copies_run_out(|| divided_replay(self.ledger, workers, self.progress));
        if let Some(replayed) = self.workers.map(divide).transpose()?.flatten() {
            return Ok(Found {
                replayed,
                snapshot: None,
                jump: Jump::default(),
                crossed_from: Seqno(0),
            });
        }
        until_copies_run_out(|| self.cross((State::empty(), None), Jump::default(), Mode::Full))
    }

    fn across_gap(&self) -> Result<Option<Found>, Error> {
        if let Some(found) = self.slices_alone()? {
            return Ok(Some(found));
        }
        for candidate in self.unendorsed.iter().chain(&self.behind_gap) {
            self.progress.advance(0)?;
            let attempt = || {
                let proved = unendorsed::prove(self.ledger, &self.pieces, candidate);
                let cross = |state| self.cross(state, Jump::default(), Mode::Deltas);
                proved.map(cross).transpose()
            };
            match until_copies_run_out(attempt) {
                Ok(None) | Err(Error::Ledger(_)) => {}
                outcome => return outcome,
            }
        }
        Ok(None)
    }

    /// With a sidecar, a snapshot would have lent its terms, which may lie in the gap too. So
    /// they are tried here, as mere bytes.
    fn slices_alone(&self) -> Result<Option<Found>, Error> {
        if self.ledger.format == Format::V1 {
            return Ok(None);
        }
        let terms = (self.behind_gap.as_ref()).and_then(|candidate| self.pieces.terms(candidate));
        let attempt = |terms| {
            until_copies_run_out(|| {
                let jumped = self.slices.jump(Older::Terms(terms))?;
                let cross = |jumped: Jumped| {
                    self.cross(
                        (jumped.state, jumped.to.manifest),
                        jumped.jump,
                        Mode::Deltas,
                    )
                };
                jumped.map(cross).transpose()
            })
        };
        for terms in terms.iter().map(Some).chain([None]) {
            match attempt(terms) {
                Ok(None) | Err(Error::Ledger(_)) => {}
                outcome => return outcome,
            }
        }
        Ok(None)
    }
}

/// Starts `work` afresh each time that it has rejected a false copy.
fn until_copies_run_out<T>(work: impl Fn() -> Result<T, Stopped>) -> Result<T, Error> {
    loop {
        match work() {
            Ok(value) => return Ok(value),
            Err(Stopped::FalseCopy) => {}
            Err(Stopped::Failed(error)) => return Err(error),
        }
    }
}

/// Reads every summary, so that a gap is reported in seconds and not after hours of executing.
pub(crate) fn prove_all(ledger: &AnchoredLedger, progress: &Progress) -> Result<(), Error> {
    progress.begin(Phase::ProvingSegments, ledger.top.seqno().0);
    let mut segments = ledger.reader.walk(&ledger.top, Seqno(0));
    segments.try_for_each(|next| progress.advance(transactions(&next.map_err(|gap| gap.error)?)))
}
