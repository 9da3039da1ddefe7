//! Chooses the path from files to a verified state.
//!
//! 1. The newest snapshot that verifies, by its sidecar or else by the ledger's own chain.
//! 2. With none left, a full replay.
//! 3. If that is impossible too, the snapshots that fell to their sidecars, once more without
//!    them. So a sidecar decides how long a restore takes, and never whether it succeeds.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::State;
use kedge_store::Tail;
use kedge_trust::{Anchor, Code, Seqno};

use crate::anchored::AnchoredLedger;
use crate::candidate::{Candidate, Loaded, Pieces, Sidecars, Unused};
use crate::progress::{Phase, Progress};
use crate::replay::{Mode, Replayed, Stopped, replay, transactions};
use crate::report::Rejected;
use crate::restored::{Restored, Snapshot, StateOrigin};
use crate::{Error, Sources};

/// The operator's say in a restore.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The only snapshot to try.
    pub snapshot: Option<PathBuf>,
    /// Trust nothing derived: hash and execute every transaction from genesis.
    pub full_replay: bool,
    /// Receipts, by file name, whose transactions [`Restored::finish`] must find in the ledger.
    pub receipts: Vec<(String, Bytes)>,
    pub progress: Arc<Progress>,
}

/// Verifies `tail`, the anchor's chosen log, and builds the state at its start. Writes nothing.
pub fn restore(
    sources: &Sources,
    anchor: &Anchor,
    tail: &Tail,
    options: &Options,
) -> Result<Restored, Error> {
    let origin = StateOrigin::open(sources, anchor, tail, options)?;
    let (ledger, sources) = (&origin.ledger, &origin.sources);
    let mut search = Search {
        ledger,
        pieces: Pieces::new(sources),
        progress: &options.progress,
        rejected: Vec::new(),
        second_chances: Vec::new(),
    };
    let Found { replayed, snapshot } = match &options.snapshot {
        _ if options.full_replay => search.run([].into_iter()),
        Some(path) => search.run([Candidate::at(path).metered(&origin.meter)].into_iter()),
        None => search.run(candidates(ledger, sources)),
    }?;
    let rejected = search.rejected;
    Ok(origin.restored(replayed, snapshot, rejected, tail))
}

/// The snapshots of as few of the first sources as hold the ledger from their newest one on, and
/// then the others'. A source that is not needed is never asked, so it costs nothing if it hangs.
fn candidates(ledger: &AnchoredLedger, sources: &Sources) -> impl Iterator<Item = Candidate> {
    let (all, top) = (&sources.sources, &ledger.top);
    let list = |sources: &[_]| {
        let sources = sources.to_vec();
        Candidate::list(&Sources { sources })
    };
    let (mut near, mut listed) = (Vec::new(), 0);
    while listed < all.len().min(2) {
        near.extend(list(&all[listed..=listed]));
        listed += 1;
        let reader = ledger.reader.over(all[..listed].to_vec());
        let cuts = near.iter().filter_map(Candidate::named_for);
        let leads_to_top = |cut: Seqno| {
            cut == top.seqno()
                || (reader.last_segment(top).is_ok() && reader.segment(top, cut.next()).is_ok())
        };
        if cuts
            .filter(|cut| *cut <= top.seqno())
            .max()
            .is_some_and(leads_to_top)
        {
            break;
        } else if listed == 2 {
            near.extend(list(&all[listed..]));
            listed = all.len();
        }
    }
    near.sort_by_key(|candidate| std::cmp::Reverse(candidate.named_for()));
    let far = std::iter::once_with(move || list(&all[listed..]));
    near.into_iter().chain(far.flatten())
}

struct Search<'a> {
    ledger: &'a AnchoredLedger,
    pieces: Pieces<'a>,
    progress: &'a Progress,
    rejected: Vec<Rejected>,
    /// The snapshots that were rejected for their sidecars, newest first.
    second_chances: Vec<Candidate>,
}

struct Found {
    replayed: Replayed,
    snapshot: Option<Snapshot>,
}

impl Search<'_> {
    fn run(&mut self, candidates: impl Iterator<Item = Candidate>) -> Result<Found, Error> {
        let outcome = match self.first_usable(candidates, Sidecars::Use) {
            Ok(Some(found)) => Ok(found),
            // Only derived data can be at fault if proved deltas lead to another state.
            Ok(None) | Err(Error::Diverged { .. }) => self.full_replay(),
            // A full replay needs that segment too.
            Err(damage) => Err(damage),
        };
        outcome.or_else(|error| {
            self.progress.advance(0)?;
            let second_chances = std::mem::take(&mut self.second_chances);
            let found = self.first_usable(second_chances.into_iter(), Sidecars::Ignore)?;
            found.ok_or_else(|| error.after_rejecting(&self.rejected))
        })
    }

    fn first_usable(
        &mut self,
        candidates: impl Iterator<Item = Candidate>,
        sidecars: Sidecars,
    ) -> Result<Option<Found>, Error> {
        // A gap rules out the snapshots before it, but another source may have a later one.
        let mut gap: Option<(Option<Seqno>, Error)> = None;
        for candidate in candidates {
            if gap
                .as_ref()
                .is_some_and(|(cut, _)| candidate.named_for() <= *cut)
            {
                continue;
            }
            match self.try_snapshot(&candidate, sidecars) {
                Ok(found) => return Ok(Some(found)),
                Err(Unused::Rejected(rejected)) => self.rejected.push(rejected),
                Err(Unused::BadSidecar(rejected)) => {
                    self.rejected.push(rejected);
                    self.second_chances.push(candidate);
                }
                Err(Unused::Ahead) => {}
                Err(Unused::Ledger(error @ Error::Ledger(_))) => {
                    gap = Some((candidate.named_for(), error));
                }
                Err(Unused::Ledger(error)) => return Err(error),
            }
        }
        gap.map_or(Ok(None), |(_, error)| Err(error))
    }

    fn try_snapshot(&mut self, candidate: &Candidate, sidecars: Sidecars) -> Result<Found, Unused> {
        loop {
            self.progress.advance(0).map_err(Unused::Ledger)?;
            let Loaded { state, file, used } =
                candidate.load(self.ledger, &mut self.pieces, sidecars, self.progress)?;
            match replay(self.ledger, state, Mode::Deltas, self.progress) {
                Ok(replayed) => {
                    let candidate = candidate.clone();
                    let snapshot = Some(Snapshot {
                        candidate,
                        file,
                        used,
                    });
                    return Ok(Found { replayed, snapshot });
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

    fn full_replay(&mut self) -> Result<Found, Error> {
        prove_all(self.ledger, self.progress)?;
        loop {
            match replay(self.ledger, State::empty(), Mode::Full, self.progress) {
                Ok(replayed) => {
                    let snapshot = None;
                    return Ok(Found { replayed, snapshot });
                }
                Err(Stopped::FalseCopy) => {}
                Err(Stopped::Failed(error)) => return Err(error),
            }
        }
    }
}

/// Reads every summary, so that a gap is reported in seconds and not after hours of executing.
pub(crate) fn prove_all(ledger: &AnchoredLedger, progress: &Progress) -> Result<(), Error> {
    progress.begin(Phase::ProvingSegments, ledger.top.seqno().0);
    let mut segments = ledger.reader.walk(&ledger.top, Seqno(0));
    segments.try_for_each(|next| progress.advance(transactions(&next.map_err(|gap| gap.error)?)))
}
