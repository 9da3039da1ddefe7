//! Checks every file of every source, and says what it did not check.
//!
//! A restore needs one good copy of a few things. An audit asks the opposite question, whether any
//! copy of anything is bad, so no source makes up for another here.

mod files;
mod ids;
mod ranges;
mod segments;

use kedge_books::State;
use kedge_store::FileSource;
use kedge_store::snapshot::SnapshotFile;
use kedge_trust::{Anchor, Chain, Code, Epoch, Fingerprint, Hash, Seqno};
use serde::Serialize;

use self::files::Truth;
use self::segments::Start;
use crate::anchored::AnchoredLedger;
use crate::candidate::{Candidate, Loaded, Pieces, Proof, Unused};
use crate::progress::{Phase, Progress};
use crate::restore::prove_all;
use crate::restored::StateOrigin;
use crate::{Error, Loss, Options, Rejected, Report, Sources, Warning, furthest};

/// Files that are sound to the last byte. Bad snapshots are under the report's `rejected`.
#[derive(Clone, Debug, Serialize)]
pub struct Audit {
    #[serde(flatten)]
    pub report: Report,
    /// The identity whose ledger it is.
    pub fingerprint: Fingerprint,
    /// The first seqno that was checked.
    pub first: Seqno,
    pub snapshots_verified: u64,
    /// How many signed orders were checked against their transactions, and against the keys of their time.
    pub orders: u64,
}

/// What an audit has met that did not stop it.
#[derive(Default)]
struct Findings {
    damage: Vec<Error>,
    warnings: Vec<Warning>,
    orders: u64,
}

/// Audits the anchor's ledger from where an earlier audit ended, `since`, or a little earlier, and
/// all other files. `data` is the source that should hold open segments, if there is one. Writes nothing.
pub fn audit(
    data: Option<&dyn FileSource>,
    sources: &Sources,
    anchor: &Anchor,
    since: (Seqno, Option<Fingerprint>),
    options: &Options,
) -> Result<Audit, Error> {
    let audit = check_all(data, sources, anchor, since, options);
    // A recovery opens while the audit runs. The anchor endorses none of the sound files that it writes.
    if !audit.as_ref().is_ok_and(|it| it.report.rejected.is_empty())
        && let Err(stale @ Error::StaleIdentity { .. }) =
            furthest(sources, anchor).and_then(|end| end.whole(data))
    {
        return Err(stale);
    }
    audit
}

fn check_all(
    data: Option<&dyn FileSource>,
    sources: &Sources,
    anchor: &Anchor,
    since: (Seqno, Option<Fingerprint>),
    options: &Options,
) -> Result<Audit, Error> {
    let end = furthest(sources, anchor)?.whole(data)?;
    let (tail, progress) = (&end.tail, &options.progress);
    let mut found = Findings {
        damage: end.faults.into_iter().map(|(fault, _)| fault).collect(),
        // The others are among the faults, or are looked at again file by file.
        warnings: (end.warnings.into_iter())
            .filter(|warning| {
                matches!(
                    warning.code,
                    Code::StrayFile | Code::HistoryDiverged | Code::ArchiveUnread
                )
            })
            .collect(),
        orders: segments::orders_in(tail.entries()),
    };
    let origin = StateOrigin::open(sources, anchor, tail, options)?;
    let (ledger, sources) = (&origin.ledger, &origin.sources);
    let new_from = first_new(since, &ledger.chain);
    if new_from == since.0 && new_from > tail.last_seqno().max(Seqno(1)) {
        let message = format!(
            "this ledger ends at seqno {}, and no accepted loss explains why the last audit reached \
             {}. It is an older copy, or was rolled back",
            tail.last_seqno(),
            since.0
        );
        (found.warnings).push(Warning::new(Code::HistoryIncomplete, message));
    }
    let start = start_before(new_from, ledger, sources, progress)?;
    let first = start.state.seqno().next();
    let (mut replayed, audited) = ranges::check(ledger, start, tail.head(), progress, &mut found)?;
    ids::check(ledger, replayed.manifest.as_ref(), tail, &mut found)?;
    let truth = Truth {
        ledger: ledger.id,
        chain: &ledger.chain,
        audited: &audited,
        since: first,
    };
    for source in &sources.sources {
        files::check(&**source, &truth, &mut found)?;
    }
    if let Some(damage) = Error::all_of(std::mem::take(&mut found.damage)) {
        return Err(damage);
    }
    let (snapshots_verified, rejected) = check_snapshots(
        ledger,
        sources,
        (first, replayed.executor.digest()),
        progress,
        &mut found.warnings,
    )?;
    let mut report = origin
        .restored(replayed, None, rejected, tail)
        .finish(tail)?
        .report;
    report.warnings.append(&mut found.warnings);
    if first > Seqno(1) {
        let message = format!("segments and snapshots from before seqno {first} were not read");
        report
            .warnings
            .push(Warning::new(Code::NotChecked, message));
    }
    if !end.is_noted {
        let message = format!(
            "no `reach` note says where this ledger should end, so a copy that stops at seqno {} \
             cannot be told from a whole one",
            report.seqno
        );
        report
            .warnings
            .push(Warning::new(Code::NotChecked, message));
    }
    Ok(Audit {
        report,
        fingerprint: anchor.fingerprint(),
        first,
        snapshots_verified,
        orders: found.orders,
    })
}

/// The first seqno that an audit which reached `seqno`, under `identity` if that is known, may not have seen.
///
/// An audit reaches seqno 3,000; a recovery loses all after 500; and the seqnos are used again. To go
/// on from 3,000 would leave the new 501 to 3,000 unread by every later audit.
///
/// An identity that a recovery went back behind is not on the chain, though its epoch's number may be.
/// Nothing here says where its history parted from this one.
fn first_new((seqno, identity): (Seqno, Option<Fingerprint>), chain: &Chain) -> Seqno {
    let is_its = |epoch: &Epoch| {
        identity.is_none() || chain.key_of(*epoch).map(|key| key.fingerprint()) == identity
    };
    let Some(epoch) = (0..=chain.epoch().0).map(Epoch).find(is_its) else {
        return Seqno(1);
    };
    let losses = Loss::all_in(chain).into_iter();
    let later = losses.filter(|loss| loss.epoch > epoch);
    later.fold(seqno, |first, loss| first.min(loss.after.next()))
}

/// The state of the last snapshot before `since` that verifies, or else that before genesis.
fn start_before(
    since: Seqno,
    ledger: &AnchoredLedger,
    sources: &Sources,
    progress: &Progress,
) -> Result<Start, Error> {
    let is_before = |candidate: &Candidate| {
        (candidate.named_for()).is_some_and(|cut| Seqno(0) < cut && cut < since)
    };
    let mut pieces = Pieces::new(sources);
    let load = |candidate: Candidate| {
        let loaded = candidate.load(ledger, &mut pieces, Proof::Ledger, progress);
        let Loaded {
            state, manifest, ..
        } = loaded.ok()?;
        Some(Start { state, manifest })
    };
    let start = Candidate::list(sources)
        .into_iter()
        .filter(is_before)
        .find_map(load);
    start.map(Ok).unwrap_or_else(|| {
        prove_all(ledger, progress).map(|()| Start {
            state: State::empty(),
            manifest: None,
        })
    })
}

/// Loads each snapshot from the pieces on its own source. Gives how many verify, and the others. `digest` is
/// that of the last cut.
fn check_snapshots(
    ledger: &AnchoredLedger,
    sources: &Sources,
    (first, digest): (Seqno, Hash),
    progress: &Progress,
    warnings: &mut Vec<Warning>,
) -> Result<(u64, Vec<Rejected>), Error> {
    let (mut verified, mut rejected) = (0, Vec::new());
    for source in &sources.sources {
        let own = Sources::one(source.clone());
        let (mut candidates, mut pieces) = (Candidate::list(&own), Pieces::new(&own));
        candidates.retain(|candidate| candidate.named_for().is_none_or(|cut| cut.0 >= first.0 - 1));
        progress.begin(Phase::CheckingSnapshots, candidates.len() as u64);
        for candidate in candidates {
            let mut load = |proof| candidate.load(ledger, &mut pieces, proof, &Progress::default());
            let loaded = match load(Proof::Sidecar) {
                Err(Unused::Unrecorded(_, said)) if said.state == digest => load(Proof::Receipt),
                loaded => loaded,
            };
            match loaded {
                Ok(_) => verified += 1,
                Err(Unused::Ledger(error)) => return Err(error),
                // A running node may have made or thinned snapshots since the audit began.
                Err(Unused::Ahead) => {}
                Err(_) if candidate.is_gone() => {}
                Err(Unused::Unrecorded(reason, said)) if said.seqno < ledger.top.seqno() => {
                    let message = format!("{} was not checked: {}", reason.file, reason.message);
                    warnings.push(Warning::new(Code::NotChecked, message));
                }
                Err(
                    Unused::Rejected(reason)
                    | Unused::BadSidecar(reason)
                    | Unused::Unrecorded(reason, _),
                ) if is_of_lost_branch(&candidate, ledger) => {
                    let message = format!(
                        "{} is of a branch whose loss was accepted, and was not checked",
                        reason.file
                    );
                    warnings.push(Warning::new(Code::UnusedFiles, message));
                }
                Err(
                    Unused::Rejected(reason)
                    | Unused::BadSidecar(reason)
                    | Unused::Unrecorded(reason, _),
                ) => rejected.push(reason),
            }
            progress.advance(1)?;
        }
    }
    Ok((verified, rejected))
}

/// Whether the snapshot's receipt is for a transaction that this ledger does not hold, and that an
/// accepted loss wrote off.
fn is_of_lost_branch(candidate: &Candidate, ledger: &AnchoredLedger) -> bool {
    let Ok((SnapshotFile { receipt, .. }, _)) = candidate.read() else {
        return false;
    };
    let is_written_off = |loss: &Loss| {
        let is_later = ledger.chain.key_of(receipt.epoch()) == Some(receipt.signer())
            && receipt.epoch() >= loss.epoch;
        loss.after < receipt.size() && !is_later
    };
    let held = ledger.reader.leaf(&ledger.top, receipt.seqno());
    receipt.ledger() == ledger.id
        && Loss::all_in(&ledger.chain).iter().any(is_written_off)
        && !held.is_ok_and(|(leaf, _)| leaf == receipt.leaf())
}
