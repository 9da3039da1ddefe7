//! A state that a replica already holds, brought to the end of its epoch without reading a file.

use std::time::Instant;

use kedge_books::{Committed, Executor};
use kedge_store::{Cut, Entry, Sealer};
use kedge_trust::{BlockHeader, Chain, Evidence, leaf};

use crate::reseal::commit;
use crate::{Error, Finished, Loss, Path, Report};

/// What a stopped engine leaves. It was verified when it was restored, and by every block since.
pub struct Held {
    /// At the last entry that was committed.
    pub executor: Executor,
    pub sealer: Sealer,
    /// The committed entries that the sealer has yet to be fed, with what committing them gave.
    pub backlog: Vec<(Entry, Option<Committed>)>,
    pub chain: Chain,
    /// The restore that the state came from, if nothing has been committed since.
    pub restored: Option<Report>,
}

impl Held {
    /// Executes `rest`, which follows the last committed entry, and ends the epoch there. The
    /// result is that of [`crate::Restored::finish`] on the whole log.
    pub fn finish(mut self, rest: &[Entry]) -> Result<Finished, Error> {
        let (started, head) = (Instant::now(), self.sealer.open_part().head().clone());
        let blocks = || rest.iter().filter_map(Entry::block);
        // Executing checks each block's root, so the last signature vouches for all of them.
        if let Some(last) = blocks().next_back() {
            BlockHeader::verify(&last.signature, &head.key)
                .map_err(|error| Error::diverged(last.first, error))?;
        }
        let mut cuts = Vec::new();
        for (entry, committed) in &self.backlog {
            cuts.extend(self.sealer.feed(entry, committed.as_ref()));
        }
        for entry in rest {
            cuts.extend(commit(&mut self.executor, &mut self.sealer, entry)?);
        }
        cuts.extend(self.sealer.end_epoch());
        self.executor.begin_epoch();

        let entries = self.backlog.iter().map(|(entry, _)| entry).chain(rest);
        let unrecorded = unrecorded(&cuts, entries)?;
        let state_digest = match cuts.last() {
            Some(cut) => cut.evidence.state,
            None => self.executor.digest(),
        };
        let (seqno, seconds) = (self.executor.tip(), started.elapsed().as_secs_f64());
        let report = match self.restored {
            Some(earlier) => Report {
                seqno,
                state_digest,
                seconds: earlier.seconds + seconds,
                ..earlier
            },
            None => Report {
                path: Path::Memory,
                snapshot: None,
                rejected: Vec::new(),
                dangling_ignored: 0,
                seqno,
                epoch: head.epoch,
                state_digest,
                ledger_bytes: self.sealer.manifest().map_or(0, |last| last.ledger_bytes()),
                bytes_read: 0,
                reads: 0,
                deltas_applied: 0,
                segments_executed: 0,
                seconds,
                warnings: Vec::new(),
                losses: Loss::all_in(&self.chain),
            },
        };
        Ok(Finished {
            executor: self.executor,
            sealer: self.sealer,
            chain: self.chain,
            report,
            cuts,
            draft: None,
            head,
            unrecorded,
        })
    }
}

/// The evidence of those `cuts` that `entries` have none for. The rest must agree with theirs.
fn unrecorded<'a>(
    cuts: &[Cut],
    entries: impl Iterator<Item = &'a Entry>,
) -> Result<Vec<Evidence>, Error> {
    let mut unrecorded = Vec::from_iter(cuts.iter().map(|cut| cut.evidence));
    let records = (entries.filter_map(Entry::block)).flat_map(|block| block.records());
    let evidence = records.filter(|record| leaf::kind(record) == Some(leaf::Kind::Evidence));
    for recorded in evidence.filter_map(|record| Evidence::decode(leaf::body(record)).ok()) {
        if let Some(at) = unrecorded
            .iter()
            .position(|own| own.seqno == recorded.seqno)
            && unrecorded.remove(at) != recorded
        {
            return Err(Error::diverged(
                recorded.seqno,
                "the ledger records other digests",
            ));
        }
    }
    Ok(unrecorded)
}
