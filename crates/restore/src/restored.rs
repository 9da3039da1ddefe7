//! A verified state at the start of the tail: where a restart goes on, and a recovery finishes.

use std::sync::Arc;
use std::time::Instant;

use kedge_books::{Closing, Executor};
use kedge_reader::Meter;
use kedge_store::snapshot::SnapshotFile;
use kedge_store::{Entry, FileSource, Sealer, SegmentFile, SegmentName, Tail};
use kedge_trust::{Anchor, Chain, Evidence, Seqno, leaf};

use crate::anchored::AnchoredLedger;
use crate::candidate::Candidate;
use crate::pieces::FetchedFiles;
use crate::progress::Phase;
use crate::replayed::Replayed;
use crate::report::{Path, Rejected, SnapshotUsed, Warning};
use crate::reseal::{HASHED_AHEAD, hash_ahead};
use crate::signed::{derived_head, verify_blocks};
use crate::slices::Jump;
use crate::timeline::Timeline;
use crate::{Error, Finished, Loss, Options, Report, Sources, receipts, tail};

/// The executor and the sealer both stand just before the tail's first entry. The executor has nothing
/// uncommitted, unless it has [run ahead](Self::run_ahead).
pub struct Restored {
    pub executor: Executor,
    pub sealer: Sealer,
    /// Back to genesis, or as far as the sources hold the ledger.
    pub chain: Chain,
    /// So far: its seqno and digest are those at the tail's start.
    pub report: Report,
    pub(crate) origin: StateOrigin,
    /// The entries that the executor has run ahead.
    ahead: Vec<Entry>,
}

/// What the state was made from.
pub(crate) struct StateOrigin {
    pub ledger: AnchoredLedger,
    pub sources: Sources,
    pub snapshot: Option<Snapshot>,
    pub jump: Jump,
    /// Every segment after this cut was crossed, by its delta or by executing it.
    pub crossed_from: Seqno,
    pub options: Options,
    pub meter: Meter,
    pub timeline: Timeline,
    pub started: Instant,
}

pub(crate) struct Snapshot {
    pub candidate: Candidate,
    pub file: SnapshotFile,
    pub used: SnapshotUsed,
    pub fetched: FetchedFiles,
}

impl StateOrigin {
    /// Verifies the tail.
    pub fn open(
        sources: &Sources,
        anchor: &Anchor,
        tail: &Tail,
        options: &Options,
    ) -> Result<Self, Error> {
        let (started, meter) = (Instant::now(), Meter::default());
        options.progress.begin(Phase::Starting, 0);
        let timeline = Timeline::new(meter.clone());
        let sources = sources.metered(&meter);
        let ledger = AnchoredLedger::open(&sources, anchor, tail)?;
        timeline.mark("tail");
        Ok(StateOrigin {
            timeline,
            ledger,
            sources,
            snapshot: None,
            jump: Jump::default(),
            crossed_from: Seqno(0),
            options: Options {
                relay: None,
                ..options.clone()
            },
            meter,
            started,
        })
    }

    /// Those of the first source, and if the log is not from there, of the second too: an imported
    /// folder, or the replica that holds it.
    fn open_segments(&self) -> Vec<SegmentName> {
        let (identity, mut open) = (self.ledger.anchor.fingerprint(), Vec::<SegmentName>::new());
        for source in self.sources.sources.iter().take(2) {
            if !source.is_object_store() && !open.iter().any(|name| name.is_open_under(&identity)) {
                open.extend(SegmentName::list_open(&**source).unwrap_or_default());
            }
        }
        open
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
        meter.add(tail.segments.len() as u64, tail_bytes);
        let chain = ledger.whole_chain(tail.head(), replayed.executor.state());
        let own = self
            .sources
            .sources
            .first()
            .filter(|own| !own.is_object_store());
        let dangling_ignored = ledger.dangling(&self.open_segments());
        let sealed_bytes = sealed_bytes(ledger, own, &replayed);
        let mut warnings = Warning::of_faults(&ledger.reader.take_faults());
        warnings.extend(self.jump.unread.as_ref().map(Warning::of_unread));
        let report = Report {
            path: if snapshot.is_some() {
                Path::Snapshot
            } else if self.crossed_from > Seqno(0) {
                Path::Slices
            } else {
                Path::FullReplay
            },
            snapshot: snapshot.as_ref().map(|snapshot| snapshot.used.clone()),
            rejected,
            dangling_ignored,
            seqno: replayed.executor.tip(),
            epoch: tail.head().epoch,
            state_digest: replayed.executor.digest(),
            ledger_bytes: sealed_bytes.saturating_add(tail_bytes),
            bytes_read: meter.bytes(),
            reads: meter.reads(),
            deltas_applied: self.jump.deltas + replayed.crossed.deltas_applied,
            segments_executed: replayed.crossed.segments_executed,
            losses: Loss::all_in(&chain),
            warnings,
            seconds: self.started.elapsed().as_secs_f64(),
        };
        let packing = snapshot
            .as_ref()
            .map(|snapshot| snapshot.file.packing.clone());
        let mut sealer = Sealer::new(
            replayed.executor.state().clone(),
            derived_head(
                tail.head(),
                replayed.executor.state(),
                &tail.segments[0].entries,
            ),
            replayed.manifest,
            packing,
        );
        let proved = |it: &Snapshot| Evidence::decode(leaf::body(it.file.receipt.leaf())).ok();
        sealer.recall((replayed.evidence).or_else(|| snapshot.as_ref().and_then(proved)));
        self.options.progress.begin(Phase::Done, 0);
        self.timeline.mark("indexed");
        tracing::info!("restored seqno {}: {}", report.seqno, self.timeline);
        Restored {
            executor: replayed.executor,
            sealer,
            chain,
            report,
            origin: StateOrigin { snapshot, ..self },
            ahead: Vec::new(),
        }
    }
}

impl Restored {
    /// The snapshot that the restore started from, unless it was a full replay.
    pub fn snapshot(&self) -> Option<&SnapshotFile> {
        self.origin.snapshot.as_ref().map(|snapshot| &snapshot.file)
    }

    /// Checks that the anchor signed `tail`, unless that is the very one that was restored, or a
    /// beginning of it.
    pub fn verify(&self, tail: &Tail) -> Result<(), Error> {
        let known = &self.origin.ledger.tail.segments;
        let is_known = tail.segments.len() <= known.len()
            && (tail.segments.iter().zip(known)).all(|(it, known)| it.head == known.head)
            && tail.entries().count() <= self.origin.ledger.tail.entries().count()
            && (tail.entries().zip(self.origin.ledger.tail.entries()))
                .all(|(it, known)| it == known);
        match is_known {
            true => Ok(()),
            false => verify_blocks(&self.origin.ledger.anchor, tail),
        }
    }

    /// Refuses a `tail` that cannot be appended to and sealed where it lies, as a recovery's need not be.
    pub fn check_can_go_on(&self, tail: &Tail) -> Result<(), Error> {
        let (head, problem) = (
            tail.head(),
            "its head names another format than the ledger's",
        );
        (self.sealer.open_part().head() == head)
            .then_some(())
            .ok_or_else(|| Error::damaged(head.open_name(), head.first(), problem))
    }

    /// A check that a verified tail executes, which runs on a copy and leaves this state as it is.
    pub fn trial(&self) -> impl FnOnce(&Tail) -> Result<(), Error> + use<> {
        let (state, head) = (
            self.sealer.state().clone(),
            self.sealer.open_part().head().clone(),
        );
        let (manifest, chain) = (self.sealer.manifest().cloned(), self.chain.clone());
        let report = self.report.clone();
        move |tail| {
            let sealer = Sealer::new(state.clone(), head, manifest, None);
            let copy = (Executor::new(state), sealer, chain);
            Finished::after(copy, report, &[], tail.entries()).map(drop)
        }
    }

    /// Executes the verified `tail` as far as it can, as a follower does, and commits nothing. So
    /// [`Self::finish`] has less to do for any log that begins alike, and gives the same result.
    pub fn run_ahead(&mut self, tail: &Tail) {
        self.roll_back_to(0);
        let entries = Vec::from_iter(tail.entries().take(HASHED_AHEAD));
        for (entry, hashed) in entries.iter().zip(hash_ahead(&entries)) {
            if let Some((hashed, signatures)) = hashed
                && (self
                    .executor
                    .replay_closing(hashed, (Closing::Checked, signatures)))
                .is_err()
            {
                break;
            }
            self.ahead.push(Entry::clone(entry));
        }
    }

    /// Undoes all but so many of the entries that it has run ahead.
    pub(crate) fn roll_back_to(&mut self, entries: usize) {
        let blocks = self
            .ahead
            .drain(entries..)
            .filter(|it| it.block().is_some());
        blocks.for_each(|_| self.executor.rollback());
    }

    /// Executes all of `tail` as committed and ends the epoch there, checking the evidence in it
    /// and the operator's receipts. Writes nothing.
    pub fn finish(mut self, tail: &Tail) -> Result<Finished, Error> {
        let pairs = self.ahead.iter().zip(tail.entries());
        self.roll_back_to(pairs.take_while(|(ahead, entry)| ahead == entry).count());
        let commit = |entry: Entry| {
            let committed = entry.block().map(|_| self.executor.commit());
            (entry, committed)
        };
        let done = Vec::from_iter(self.ahead.into_iter().map(commit));
        let origin = self.origin;
        // Executing checks each block's root, so the last signature vouches for all of them.
        tail::check_last_signature(&origin.ledger.anchor, tail)?;
        let state = (self.executor, self.sealer, self.chain);
        let rest = tail.entries().skip(done.len());
        let mut finished = Finished::after(state, self.report, &done, rest)?;
        receipts::check(&origin.ledger, tail, &origin.options)?;
        let report = &mut finished.report;
        (report.bytes_read, report.reads) = (origin.meter.bytes(), origin.meter.reads());
        report.seconds = origin.started.elapsed().as_secs_f64();
        Ok(finished)
    }
}

/// The length of the sealed ledger. A manifest knows that of format 2, and the format 1 before it is
/// estimated by its transactions. A ledger that is all format 1 has to be listed anyway.
fn sealed_bytes(
    ledger: &AnchoredLedger,
    own: Option<&Arc<dyn FileSource>>,
    replayed: &Replayed,
) -> u64 {
    let (mut known, top) = (replayed.crossed, ledger.top.seqno().0);
    if known.transactions == top {
        return known.bytes;
    } else if let Some(manifest) = &replayed.manifest {
        let stored = (top - manifest.began().0, manifest.ledger_bytes());
        (known.transactions, known.bytes) = stored.max((known.transactions, known.bytes));
    } else {
        let files = own.and_then(|own| SegmentFile::list(&**own).ok());
        for file in files.iter().flatten().rev() {
            if let SegmentName::Sealed { first, last, .. } = file.name
                && last.0 == top - known.transactions
                && (Seqno(1)..=last).contains(&first)
            {
                known.bytes = known.bytes.saturating_add(file.length);
                known.transactions += last.0 - first.0 + 1;
            }
        }
    }
    if known.transactions == 0
        && let Ok(last) = ledger.reader.last_segment(&ledger.top)
    {
        known.add(&last);
    }
    let rate = known.bytes as f64 / known.transactions.max(1) as f64;
    let estimate = rate * (top - known.transactions) as f64;
    known.bytes.saturating_add(estimate as u64)
}
