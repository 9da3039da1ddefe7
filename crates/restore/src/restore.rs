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

use crate::candidate::{Candidate, Loaded, Pieces, Sidecars, Unused};

use crate::ledger::Ledger;
use crate::progress::Progress;
use crate::replay::{Mode, Replayed, replay};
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
    let mut origin = StateOrigin::open(sources, anchor, tail, options)?;
    let candidates = match &options.snapshot {
        _ if options.full_replay => Vec::new(),
        Some(path) => vec![Candidate::at(path).metered(&origin.meter)],
        None => Candidate::list(&origin.sources),
    };
    let mut search = Search {
        ledger: &mut origin.ledger,
        pieces: Pieces::new(&origin.sources),
        progress: &options.progress,
        rejected: Vec::new(),
        second_chances: Vec::new(),
    };
    let Found { replayed, snapshot } = search.run(&candidates)?;
    let rejected = search.rejected;
    Ok(origin.restored(replayed, snapshot, rejected, tail))
}

struct Search<'a> {
    ledger: &'a mut Ledger,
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
    fn run(&mut self, candidates: &[Candidate]) -> Result<Found, Error> {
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
            let found = self.first_usable(&second_chances, Sidecars::Ignore)?;
            found.ok_or_else(|| error.after_rejecting(&self.rejected))
        })
    }

    fn first_usable(
        &mut self,
        candidates: &[Candidate],
        sidecars: Sidecars,
    ) -> Result<Option<Found>, Error> {
        for candidate in candidates {
            self.progress.advance(0)?;
            match candidate.load(self.ledger, &mut self.pieces, sidecars, self.progress) {
                Ok(loaded) => return self.catch_up(candidate, loaded).map(Some),
                Err(Unused::Rejected(rejected)) => self.rejected.push(rejected),
                Err(Unused::BadSidecar(rejected)) => {
                    self.rejected.push(rejected);
                    self.second_chances.push(candidate.clone());
                }
                Err(Unused::Ahead) => {}
                Err(Unused::Ledger(damage)) => return Err(damage),
            }
        }
        Ok(None)
    }

    fn catch_up(&mut self, candidate: &Candidate, loaded: Loaded) -> Result<Found, Error> {
        let Loaded { state, file, used } = loaded;
        let replayed =
            replay(self.ledger, state, Mode::Deltas, self.progress).inspect_err(|error| {
                if matches!(error, Error::Diverged { .. }) {
                    self.rejected
                        .push(candidate.reject(Code::SnapshotDamaged, error));
                }
            })?;
        let snapshot = Some(Snapshot {
            candidate: candidate.clone(),
            file,
            used,
        });
        Ok(Found { replayed, snapshot })
    }

    fn full_replay(&mut self) -> Result<Found, Error> {
        self.ledger.prove_back_to(Seqno(0), self.progress)?;
        let replayed = replay(self.ledger, State::empty(), Mode::Full, self.progress)?;
        Ok(Found {
            replayed,
            snapshot: None,
        })
    }
}
