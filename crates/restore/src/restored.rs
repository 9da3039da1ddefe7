//! A verified state at the start of the tail: where a restart goes on, and a recovery finishes.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use kedge_books::Executor;
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_store::{
    Cut, Disk, Entry, FileSource, Manifest, Sealer, SegmentFile, SegmentName, Tail, write_atomic,
};
use kedge_trust::{Anchor, Chain, Seqno};

use crate::candidate::Candidate;
use crate::catalogue::Catalogue;
use crate::ledger::{Ledger, Segment};

use crate::progress::Phase;
use crate::replay::{Replayed, read_ahead};
use crate::report::{Path, Rejected, SnapshotUsed};
use crate::sources::Meter;
use crate::{Error, Finished, Options, Report, Sources, receipts, tail};

/// The executor and the sealer both stand just before the tail's first entry.
pub struct Restored {
    pub executor: Executor,
    pub sealer: Sealer,
    /// Back to genesis, or as far as the sources hold the ledger.
    pub chain: Chain,
    /// So far: its seqno and digest are those at the tail's start.
    pub report: Report,
    pub(crate) origin: StateOrigin,
}

/// What the state was made from.
pub(crate) struct StateOrigin {
    pub ledger: Ledger,
    pub sources: Sources,
    pub snapshot: Option<Snapshot>,
    pub options: Options,
    pub meter: Meter,
    pub started: Instant,
}

pub(crate) struct Snapshot {
    pub candidate: Candidate,
    pub file: SnapshotFile,
    pub used: SnapshotUsed,
}

impl StateOrigin {
    /// Lists the sources, verifies the tail and collects the chain.
    pub fn open(
        sources: &Sources,
        anchor: &Anchor,
        tail: &Tail,
        options: &Options,
    ) -> Result<Self, Error> {
        let (started, meter) = (Instant::now(), Meter::default());
        options.progress.begin(Phase::Starting, 0);
        let sources = sources.metered(&meter);
        let ledger = Ledger::open(Catalogue::list(&sources), anchor, tail)?;
        Ok(StateOrigin {
            ledger,
            sources,
            snapshot: None,
            options: options.clone(),
            meter,
            started,
        })
    }

    /// Hands over `replayed`, the state at the start of `tail`.
    pub fn restored(
        self,
        mut replayed: Replayed,
        snapshot: Option<Snapshot>,
        rejected: Vec<Rejected>,
        tail: &Tail,
    ) -> Restored {
        let StateOrigin { ledger, meter, .. } = &self;
        let heads = tail
            .segments
            .iter()
            .map(|segment| segment.head.encode().len());
        let tail_bytes = heads
            .chain(tail.entries().map(Entry::encoded_len))
            .sum::<usize>() as u64;
        meter.add(tail_bytes);
        let report = Report {
            path: if snapshot.is_some() {
                Path::Snapshot
            } else {
                Path::FullReplay
            },
            snapshot: snapshot.as_ref().map(|snapshot| snapshot.used.clone()),
            rejected,
            dangling_ignored: ledger.dangling(),
            seqno: replayed.executor.tip(),
            epoch: tail.head().epoch,
            state_digest: replayed.executor.digest(),
            ledger_bytes: ledger
                .catalogue
                .bytes_up_to(ledger.top.size())
                .saturating_add(tail_bytes),
            bytes_read: meter.bytes(),
            deltas_applied: replayed.deltas_applied,
            segments_executed: replayed.segments_executed,
            seconds: self.started.elapsed().as_secs_f64(),
        };
        let packing = snapshot
            .as_ref()
            .map(|snapshot| snapshot.file.packing.clone());
        let start = tail.head().start.seqno();
        let in_snapshot = (packing.as_ref().filter(|it| it.end.seqno() == start))
            .and_then(|packing| Manifest::decode(packing.manifest.clone()?).ok());
        let manifest = in_snapshot.or_else(|| {
            let last = ledger.segments_after(Seqno(0)).last()?;
            last.sealed.manifest(&*last.copy.source).ok()?
        });
        let sealer = Sealer::new(
            replayed.executor.state().clone(),
            tail.head().clone(),
            manifest,
            packing,
        );
        self.options.progress.begin(Phase::Done, 0);
        Restored {
            executor: replayed.executor,
            sealer,
            chain: ledger.chain.clone(),
            report,
            origin: StateOrigin { snapshot, ..self },
        }
    }
}

impl Restored {
    /// The snapshot that the restore started from, unless it was a full replay.
    pub fn snapshot(&self) -> Option<&SnapshotFile> {
        self.origin.snapshot.as_ref().map(|snapshot| &snapshot.file)
    }

    /// Makes `disk` and `durable` enough to restore this state again, by copying to `disk` the
    /// snapshot and the later sealed segments that neither holds.
    pub fn keep(&self, disk: &dyn Disk, durable: &[Arc<dyn FileSource>]) -> Result<(), Error> {
        let StateOrigin {
            ledger,
            sources,
            snapshot,
            options,
            ..
        } = &self.origin;
        let cut = snapshot
            .as_ref()
            .map_or(Seqno(0), |snapshot| snapshot.file.packing.end.seqno());
        let labels: Vec<String> = durable
            .iter()
            .map(|source| source.label())
            .chain([disk.label()])
            .collect();
        let is_kept = |source: &dyn FileSource| labels.contains(&source.label());
        let mut lacking: Vec<&Segment> = ledger
            .segments_after(cut)
            .filter(|segment| !is_kept(&*segment.copy.source))
            .collect();
        if !lacking.is_empty() {
            let held = names_on(durable);
            lacking.retain(|segment| !held.contains(&segment.copy.file.name));
        }
        options.progress.begin(
            Phase::Keeping,
            lacking.iter().map(|segment| segment.sealed.length()).sum(),
        );
        read_ahead(
            &lacking,
            |segment| ledger.file(segment),
            |files| {
                lacking.iter().zip(files).try_for_each(|(segment, file)| {
                    let name = segment.copy.file.name.to_string();
                    write_atomic(disk, &name, &file?.0)
                        .map_err(|error| Error::storage(disk, error))?;
                    options.progress.advance(segment.sealed.length())
                })
            },
        )?;
        if let Some(Snapshot {
            candidate, file, ..
        }) = snapshot
            && !is_kept(candidate.source())
            && !durable.iter().any(|source| {
                SnapshotFile::read(&**source, &file.name()).is_ok_and(|found| found == *file)
            })
        {
            snapshot::copy(&candidate.file_sources(sources), file, disk)
                .map_err(|error| Error::storage(disk, error))?;
        }
        options.progress.begin(Phase::Done, 0);
        Ok(())
    }

    /// Executes all of `tail` as committed and ends the epoch there, checking the evidence in it
    /// and the operator's receipts. Writes nothing.
    pub fn finish(mut self, tail: &Tail) -> Result<Finished, Error> {
        // Executing checks each block's root, so the last signature vouches for all of them.
        tail::check_last_signature(&self.origin.ledger.anchor, tail)?;
        let mut cuts = Vec::new();
        for entry in tail.entries() {
            cuts.extend(commit(&mut self.executor, &mut self.sealer, entry)?);
        }
        cuts.extend(self.sealer.end_epoch());
        self.executor.begin_epoch();

        let StateOrigin {
            mut ledger,
            options,
            meter,
            started,
            ..
        } = self.origin;
        let mut unrecorded = Vec::new();
        for cut in &cuts {
            if !ledger.confirms(&cut.evidence)? {
                unrecorded.push(cut.evidence);
            }
        }
        receipts::check(&mut ledger, tail, &options)?;
        let report = Report {
            seqno: self.executor.tip(),
            state_digest: cuts
                .last()
                .map_or(self.report.state_digest, |cut| cut.evidence.state),
            bytes_read: meter.bytes(),
            seconds: started.elapsed().as_secs_f64(),
            ..self.report
        };
        Ok(Finished {
            executor: self.executor,
            sealer: self.sealer,
            chain: self.chain,
            report,
            cuts,
            head: tail.head().clone(),
            unrecorded,
        })
    }
}

/// Takes the next entry as committed, and gives the cut that it makes if it closes its segment.
pub(crate) fn commit(
    executor: &mut Executor,
    sealer: &mut Sealer,
    entry: &Entry,
) -> Result<Option<Cut>, Error> {
    let Some(block) = entry.block() else {
        return Ok(sealer.feed(entry, None));
    };
    executor
        .replay(block)
        .map_err(|divergence| Error::diverged(divergence.seqno, divergence.detail))?;
    Ok(sealer.feed(entry, Some(&executor.commit())))
}

/// A source that cannot be listed is not relied on.
fn names_on(file_sources: &[Arc<dyn FileSource>]) -> HashSet<SegmentName> {
    let files = file_sources
        .iter()
        .flat_map(|source| SegmentFile::list(&**source).unwrap_or_default());
    files.map(|file| file.name).collect()
}
