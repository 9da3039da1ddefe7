//! Checks every byte of a ledger from genesis, and then every snapshot.
//!
//! A sealed segment is a function of its entries. So the audit verifies each block's signature,
//! executes it, seals the entries again with the product's own writer, and requires the very same
//! bytes: that covers heads, indexes, deltas and summaries with no second description of them.

use bytes::Bytes;
use kedge_books::{Executor, State};
use kedge_ledger::ProvenSegment;
use kedge_store::{Cut, Entry, Head, Sealer, Tail};
use kedge_trust::{Anchor, BlockHeader, Epoch, Seqno};
use serde::Serialize;

use crate::anchored::{AnchoredLedger, Recorded, confirms, in_batches};
use crate::candidate::{Candidate, Pieces, Sidecars, Unused};
use crate::progress::{Phase, Progress};
use crate::replay::{Crossed, Replayed, read_ahead, transactions};
use crate::restore::prove_all;
use crate::restored::{StateOrigin, commit};
use crate::{Error, Options, Report, Sources};

/// A ledger that is sound to the last byte. Bad snapshots are under the report's `rejected`.
#[derive(Clone, Debug, Serialize)]
pub struct Audit {
    #[serde(flatten)]
    pub report: Report,
    pub snapshots_verified: u64,
}

/// Audits the best copy of each segment of the ledger that ends in `tail`. Writes nothing.
pub fn audit(
    sources: &Sources,
    anchor: &Anchor,
    tail: &Tail,
    options: &Options,
) -> Result<Audit, Error> {
    let origin = StateOrigin::open(sources, anchor, tail, options)?;
    let progress = &options.progress;
    prove_all(&origin.ledger, progress)?;
    let replayed = audit_segments(&origin.ledger, tail.head(), progress)?;

    let candidates = Candidate::list(&origin.sources);
    let mut pieces = Pieces::new(&origin.sources);
    let (mut snapshots_verified, mut rejected) = (0, Vec::new());
    progress.begin(Phase::CheckingSnapshots, candidates.len() as u64);
    for candidate in candidates {
        match candidate.load(
            &origin.ledger,
            &mut pieces,
            Sidecars::Use,
            &Progress::default(),
        ) {
            Ok(_) => snapshots_verified += 1,
            Err(Unused::Ledger(error)) => return Err(error),
            // A running node may have made or thinned snapshots since the audit began.
            Err(Unused::Ahead) => {}
            Err(_) if candidate.is_gone() => {}
            Err(Unused::Rejected(reason) | Unused::BadSidecar(reason)) => rejected.push(reason),
        }
        progress.advance(1)?;
    }
    let report = origin
        .restored(replayed, None, rejected, tail)
        .finish(tail)?
        .report;
    Ok(Audit {
        report,
        snapshots_verified,
    })
}

fn audit_segments(
    ledger: &AnchoredLedger,
    tail: &Head,
    progress: &Progress,
) -> Result<Replayed, Error> {
    progress.begin(Phase::FullReplay, ledger.top.seqno().0);
    let mut crossed = Crossed::default();
    let mut rebuild = Rebuild {
        ledger,
        executor: Executor::new(State::empty()),
        sealer: None,
        closed: false,
    };
    in_batches(ledger.segments_after(Seqno(0)), |batch| {
        let segments: Vec<_> = batch.iter().map(|next| &next.segment).collect();
        let read = |segment: &ProvenSegment| read_signed(ledger, segment);
        read_ahead(&ledger.reader, &segments, read, |files| {
            batch.iter().zip(files).try_for_each(|(next, file)| {
                let (Recorded { segment, evidence }, (bytes, entries)) = (next, file?);
                let cut = rebuild.seal(segment, &entries)?;
                confirms(evidence.as_ref(), &cut.evidence)?;
                if cut.bytes() != bytes {
                    let problem =
                        "its head, index, delta or summary is not what its transactions give";
                    return Err(segment.damaged(problem).into());
                }
                crossed.add(segment);
                crossed.segments_executed += 1;
                progress.advance(transactions(segment))
            })
        })
    })?;
    let due = rebuild.epoch_head(tail)?.or_else(|| rebuild.next_head());
    if due.as_ref() != Some(tail) {
        return Err(Error::damaged(
            tail.open_name(),
            tail.first(),
            "its head does not follow from the segment before",
        ));
    }
    Ok(Replayed {
        executor: rebuild.executor,
        crossed,
    })
}

/// Reads a segment, and checks that its epoch's identity signed every block.
fn read_signed(
    ledger: &AnchoredLedger,
    segment: &ProvenSegment,
) -> Result<(Bytes, Vec<Entry>), Error> {
    let mut copies = ledger
        .reader
        .copies(segment.name())
        .map(|copy| segment.read_whole(&copy));
    let best = copies.find(|file| !file.as_ref().is_err_and(|error| error.is_absent()));
    let file = best.unwrap_or_else(|| segment.read_whole(segment.copy()))?;
    let (bytes, entries) = (file.bytes, file.parts.entries);
    let epoch = ledger.chain.epoch_of(segment.first());
    let key = epoch.and_then(|epoch| ledger.chain.key_of(epoch));
    let key = key
        .ok_or_else(|| segment.damaged("no segment of the epoch after it holds its endorsement"))?;
    for block in entries.iter().filter_map(Entry::block) {
        let header = BlockHeader::verify(&block.signature, &key)
            .map_err(|error| segment.copy().damaged(block.first, error))?;
        if (header.ledger, Some(header.epoch)) != (ledger.id, epoch) {
            return Err(segment
                .copy()
                .damaged(block.first, "a block is signed for another ledger or epoch")
                .into());
        }
    }
    Ok((bytes, entries))
}

/// Does again what the replicas did.
struct Rebuild<'a> {
    ledger: &'a AnchoredLedger,
    executor: Executor,
    sealer: Option<Sealer>,
    /// Whether the last segment ended in a closing block, as all but an epoch's last must.
    closed: bool,
}

impl Rebuild<'_> {
    fn seal(&mut self, segment: &ProvenSegment, entries: &[Entry]) -> Result<Cut, Error> {
        let head = self.epoch_head(segment.head())?;
        if head.is_none() && !self.closed {
            return Err(segment
                .damaged("the segment before it ends too soon")
                .into());
        }
        let sealer = match (head, &mut self.sealer) {
            (Some(head), Some(sealer)) => {
                sealer.begin_epoch(head);
                sealer
            }
            (Some(head), none) => none.insert(Sealer::new(State::empty(), head, None, None)),
            (None, sealer) => sealer.as_mut().expect("it closed a segment"),
        };
        let mut cut = None;
        for entry in entries {
            let last = sealer.open_part().last_id();
            let is_next = entry.id.index.0 == last.map_or(0, |last| last.index.0 + 1)
                && Some(entry.id) > last;
            if !is_next || cut.is_some() {
                return Err(segment
                    .damaged(format!("entry {} is out of place", entry.id))
                    .into());
            }
            cut = commit(&mut self.executor, sealer, entry).map_err(|error| match error {
                Error::Diverged { seqno, problem } => segment.copy().damaged(seqno, problem).into(),
                other => other,
            })?;
        }
        self.closed = cut.is_some();
        self.executor.begin_epoch();
        Ok(cut
            .or_else(|| sealer.end_epoch())
            .expect("a proved segment holds a transaction"))
    }

    /// The head that the chain requires of the segment that starts here, if an epoch starts here.
    fn epoch_head(&self, found: &Head) -> Result<Option<Head>, Error> {
        let (chain, start) = (&self.ledger.chain, self.executor.state().frontier());
        let link = chain
            .links_since(start.seqno())
            .first()
            .filter(|link| link.claims().last == start.seqno());
        if link.is_none() && start.size() > 0 {
            return Ok(None);
        }
        let epoch = link.map_or(Epoch(0), |link| link.claims().epoch);
        let key = chain.key_of(epoch).ok_or_else(|| {
            Error::damaged(
                found.open_name(),
                found.first(),
                "its identity is not endorsed",
            )
        })?;
        Ok(Some(match link.zip(self.sealer.as_ref()) {
            Some((link, sealer)) => {
                (sealer.open_part().head()).next_epoch(start, key, link.clone())
            }
            None => Head::genesis(found.format, self.ledger.id, key),
        }))
    }

    fn next_head(&self) -> Option<Head> {
        let sealer = self.sealer.as_ref().filter(|_| self.closed)?;
        Some(sealer.open_part().head().clone())
    }
}
