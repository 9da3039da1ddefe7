//! Everything that a data directory shows, for an operator to look at.
//!
//! Unlike a restore, an inspection never refuses: it goes on past whatever is wrong and reports it.
//! Its verdicts come from the same code as a recovery's, and nothing is decided by them.

pub(crate) mod gaps;
mod lineage;

use kedge_store::{FileSource, HighWaterMark, Tail};
use kedge_trust::{Anchor, Code, Epoch, Fingerprint, LedgerId, Seqno};
use serde::Serialize;

pub use gaps::Gap;
pub use lineage::{Kinship, Reign};

use crate::anchored::AnchoredLedger;
use crate::candidate::{Candidate, Pieces, Proof, Unused};
use crate::progress::{Phase, Progress};
use crate::{ChainFrom, Error, Loss, Options, Rejected, Report, Sources, drill, furthest};

/// What was found.
#[derive(Clone, Debug, Serialize)]
pub struct Inspection {
    pub anchor: Fingerprint,
    pub ledger: Option<LedgerId>,
    /// The last seqno that any identity here reaches.
    pub seqno: Seqno,
    /// By epoch; within one, the anchor's own line comes last.
    pub identities: Vec<Reign>,
    /// Those accepted on the way to the anchor, oldest first.
    pub losses: Vec<Loss>,
    /// The sealed segments whose summaries lead back from the ledger's end.
    pub segments: u64,
    pub gaps: Vec<Gap>,
    /// Newest first.
    pub snapshots: Vec<SnapshotVerdict>,
    /// The path that a recovery from these files would take, unless it would refuse.
    pub recovery: Option<Report>,
    pub refusal: Option<Reason>,
}

/// Why something would not be used.
#[derive(Clone, Debug, Serialize)]
pub struct Reason {
    pub code: Code,
    pub message: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct SnapshotVerdict {
    pub file: String,
    /// What its name claims.
    pub seqno: Seqno,
    /// What its receipt claims, if that can be read.
    pub epoch: Option<Epoch>,
    #[serde(flatten)]
    pub verdict: Usability,
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "verdict", rename_all = "snake_case")]
pub enum Usability {
    /// Its receipt, chain and every byte of its state verify.
    Verified {
        chain_links: u64,
        chain_from: ChainFrom,
    },
    Rejected(Reason),
    /// It verifies, but is of a later cut than this directory's log starts at.
    Ahead,
    NotChecked,
}

/// Inspects `sources`, of which the first is the data directory `data` if there is one. Of their
/// snapshots, it checks the `newest` so many. It runs a whole restore, and writes nothing.
pub fn inspect(
    data: Option<&dyn FileSource>,
    sources: &Sources,
    anchor: &Anchor,
    newest: usize,
    options: &Options,
) -> Result<Inspection, Error> {
    let own = &*sources.sources[0];
    let drill = drill(data, sources, anchor, options).map(|finished| finished.report);
    // Read before the log, since a running node moves both on.
    let reach = HighWaterMark::read(own).ok().flatten();
    // A log that a recovery refuses, as stale or damaged, still vouches for what lies before it.
    let held = Tail::read(own, &anchor.fingerprint()).ok().flatten();
    let tail = match (furthest(sources, anchor).map(|end| end.tail), held) {
        (Ok(end), Some(held)) if end.last_seqno() <= held.last_seqno() => Some(held),
        (end, held) => end.ok().or(held),
    };
    let ledger = tail
        .as_ref()
        .and_then(|tail| AnchoredLedger::open(sources, anchor, tail).ok());
    let chain = ledger.as_ref().map(|ledger| &*ledger.chain);
    let identities = lineage::reigns(sources, anchor, chain, tail.as_ref());
    let (segments, gaps) = gaps::find(reach, sources, tail.as_ref());
    let mut snapshots = judge_all(sources, anchor, ledger.as_ref(), newest, &options.progress)?;
    let used = drill
        .as_ref()
        .ok()
        .and_then(|report| report.snapshot.as_ref());
    for snapshot in &mut snapshots {
        snapshot.mind_gaps(&gaps, used.map(|used| used.seqno));
    }
    Ok(Inspection {
        anchor: anchor.fingerprint(),
        ledger: identities
            .iter()
            .rfind(|reign| reign.standing.is_trusted())
            .map(|reign| reign.ledger),
        seqno: identities
            .iter()
            .filter_map(|reign| reign.last)
            .max()
            .unwrap_or_default(),
        losses: identities.iter().filter_map(Reign::loss).collect(),
        identities,
        segments,
        gaps,
        snapshots,
        refusal: drill.as_ref().err().map(Reason::from),
        recovery: drill.ok(),
    })
}

fn judge_all(
    sources: &Sources,
    anchor: &Anchor,
    ledger: Option<&AnchoredLedger>,
    newest: usize,
    progress: &Progress,
) -> Result<Vec<SnapshotVerdict>, Error> {
    let (candidates, mut pieces) = (Candidate::list(sources), Pieces::new(sources));
    progress.begin(Phase::CheckingSnapshots, candidates.len() as u64);
    let mut verdicts = Vec::new();
    for candidate in candidates {
        let verdict = match ledger {
            _ if verdicts.len() >= newest => Usability::NotChecked,
            Some(ledger) => judge(&candidate, ledger, &mut pieces),
            None => judge_alone(&candidate, anchor),
        };
        // A running node may have thinned its snapshots meanwhile.
        if !candidate.is_gone() {
            verdicts.push(SnapshotVerdict {
                file: candidate.file(),
                seqno: candidate.named_for().unwrap_or_default(),
                epoch: candidate.read().ok().map(|(file, _)| file.receipt.epoch()),
                verdict,
            });
        }
        progress.advance(1)?;
    }
    Ok(verdicts)
}

fn judge(candidate: &Candidate, ledger: &AnchoredLedger, pieces: &mut Pieces) -> Usability {
    match candidate.load(ledger, pieces, Proof::Sidecar, &Progress::default()) {
        Ok(loaded) => Usability::Verified {
            chain_links: loaded.used.chain_links,
            chain_from: loaded.used.chain_from,
        },
        Err(Unused::Rejected(rejected) | Unused::BadSidecar(rejected)) => rejected.into(),
        Err(Unused::Ahead | Unused::Unrecorded(..)) => Usability::Ahead,
        Err(Unused::Ledger(error)) => Usability::Rejected(Reason {
            message: format!("the ledger after it cannot be proved: {error}"),
            ..Reason::from(&error)
        }),
    }
}

/// With no log of the anchor's to go by, only a snapshot's own sidecar can speak for it.
fn judge_alone(candidate: &Candidate, anchor: &Anchor) -> Usability {
    match candidate.verify(anchor, None) {
        Ok((receipt, ..)) => {
            let sidecar = candidate
                .sidecar()
                .and_then(Result::ok)
                .filter(|_| receipt.signer() != anchor.key());
            let own = sidecar
                .iter()
                .flat_map(|sidecar| &sidecar.links)
                .find(|link| link.signer() == anchor.key());
            let chain_links = own.map_or(0, |link| {
                link.claims().epoch.0.saturating_sub(receipt.epoch().0)
            });
            Usability::Verified {
                chain_links,
                chain_from: ChainFrom::Sidecar,
            }
        }
        Err(rejected) => rejected.into(),
    }
}

impl SnapshotVerdict {
    /// A sound snapshot is not known to be of use behind a gap, unless the drill went from the one
    /// at `used` across it.
    fn mind_gaps(&mut self, gaps: &[Gap], used: Option<Seqno>) {
        let blocks = |gap: &&Gap| {
            let is_crossed = used.is_some_and(|used| used < gap.first);
            gap.is_sealed && gap.first > self.seqno && !is_crossed
        };
        if let (Usability::Verified { .. }, Some(gap)) = (&self.verdict, gaps.iter().find(blocks)) {
            self.verdict = Usability::Rejected(Reason {
                code: Code::LedgerDamaged,
                message: format!("the ledger after it has a gap: {}", gap.message),
            });
        }
    }
}

impl From<Rejected> for Usability {
    fn from(Rejected { code, message, .. }: Rejected) -> Self {
        Usability::Rejected(Reason { code, message })
    }
}

impl From<&Error> for Reason {
    fn from(error: &Error) -> Self {
        Reason {
            code: error.code(),
            message: error.to_string(),
        }
    }
}
