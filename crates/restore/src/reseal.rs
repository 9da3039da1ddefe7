//! Crosses the sealed segments after the newest proven cut as the replicas did: entry by entry,
//! through a sealer. That is the only way to a manifest for which no evidence has been recorded yet,
//! or of which no good copy is left.

use kedge_books::{Closing, Executor, HashedBlock, Signatures};
use kedge_reader::{ProvenSegment, SegmentCopy};
use kedge_store::{Cut, Entry, Head, Index, Manifest, Payload, Sealer};
use kedge_trust::{Evidence, Seqno};
use rayon::prelude::*;

use crate::Error;
use crate::anchored::{AnchoredLedger, Recorded, confirms};
use crate::progress::Progress;
use crate::replayed::{Replayed, Stopped, prefer_another_copy, transactions};
use crate::signed::derived_head;

/// Even an empty block's hashes take kilobytes, and a swollen segment has millions.
pub(crate) const HASHED_AHEAD: usize = 4096;

/// Takes `replayed` from a cut to the tail's start.
pub(crate) fn reseal(
    ledger: &AnchoredLedger,
    mut replayed: Replayed,
    progress: &Progress,
) -> Result<Replayed, Stopped> {
    let mut sealer = None;
    for next in ledger.segments_after(replayed.executor.tip()) {
        let Recorded { segment, evidence } = next?;
        let (executor, manifest) = (&mut replayed.executor, &replayed.manifest);
        let follows = |copy: &SegmentCopy, entries: &[Entry]| {
            let head = head_for(ledger, sealer.as_ref(), &segment, copy)?;
            // Another format than the state's is the ledger's own only if it was handed down.
            let is_inherited = || {
                let before = ledger.reader.last_segment(segment.start());
                before.is_ok_and(|before| before.head().format == head.format)
            };
            let is_due = head == derived_head(&head, executor.state(), entries)
                && ([executor.state().format(), ledger.format].contains(&head.format)
                    || executor.tip() == Seqno(0)
                    || is_inherited());
            let sound = is_due && are_in_order(&head, entries);
            let problem = "its head and its entries do not follow each other";
            sound
                .then_some(())
                .ok_or_else(|| copy.damaged(segment.first(), problem))
        };
        let (copy, entries) = ledger.reader.all_entries(&segment, follows)?;
        let head = head_for(ledger, sealer.as_ref(), &segment, &copy)?;
        let sealed = seal(executor, &mut sealer, (head, manifest), &entries)
            .inspect(|computed| replayed.evidence = Some(*computed))
            .and_then(|computed| confirms(evidence.as_ref(), &computed));
        if let Err(error) = sealed {
            let has_another = prefer_another_copy(&ledger.reader, &segment, &entries);
            return Err(if has_another {
                Stopped::FalseCopy
            } else {
                error.into()
            });
        }
        replayed.manifest = sealer.as_ref().and_then(Sealer::manifest).cloned();
        replayed.crossed.add(&segment);
        replayed.crossed.segments_executed += 1;
        progress.advance(transactions(&segment))?;
    }
    Ok(replayed)
}

/// The head that follows from the segment before. The first segment has only its own word.
fn head_for(
    ledger: &AnchoredLedger,
    sealer: Option<&Sealer>,
    segment: &ProvenSegment,
    copy: &SegmentCopy,
) -> Result<Head, kedge_reader::Error> {
    let start = segment.start().frontier();
    let link = ledger.chain.links_since(start.seqno()).first();
    let link = link.filter(|link| link.claims().last == start.seqno());
    let head = match (sealer.map(|sealer| sealer.open_part().head()), link) {
        (Some(before), Some(link)) => before.next_epoch(start, link.signer(), link.clone()),
        (Some(next), None) => next.clone(),
        (None, _) => Head::read(&*copy.source, &copy.name.to_string())
            .unwrap_or_else(|_| segment.head().clone()),
    };
    let problem = "it does not begin where the segment before it ends";
    (head.start == *start)
        .then_some(head)
        .ok_or_else(|| copy.damaged(segment.first(), problem))
}

pub(crate) fn are_in_order(head: &Head, entries: &[Entry]) -> bool {
    let previous = [head.previous]
        .into_iter()
        .chain(entries.iter().map(|it| Some(it.id)));
    let follows = |(previous, entry): (_, &Entry)| {
        entry.id.index == Index::after(previous) && Some(entry.id) > previous
    };
    previous.zip(entries).all(follows) && !entries.iter().rev().skip(1).any(Entry::closes)
}

fn seal(
    executor: &mut Executor,
    sealer: &mut Option<Sealer>,
    (head, manifest): (Head, &Option<Manifest>),
    entries: &[Entry],
) -> Result<Evidence, Error> {
    let sealer = match sealer {
        Some(sealer) => {
            sealer.begin_epoch(head);
            sealer
        }
        None => sealer.insert(Sealer::new(
            executor.state().clone(),
            head,
            manifest.clone(),
            None,
        )),
    };
    let cut = commit_all(executor, sealer, entries, Closing::Checked)?.pop();
    executor.begin_epoch();
    let cut = cut.or_else(|| sealer.end_epoch());
    Ok(cut.expect("a proved segment holds a transaction").evidence)
}

/// Hashes and signatures are most of the work and need no state, so they are done ahead on every core.
pub(crate) fn hash_ahead<'a>(entries: &[&'a Entry]) -> Vec<Option<(HashedBlock<'a>, Signatures)>> {
    let hash = |entry: &&'a Entry| entry.block().map(|it| (it.hashed(), it.check_signatures()));
    entries.par_iter().map(hash).collect()
}

/// Takes the next entries as committed, and gives the cuts that they make.
pub(crate) fn commit_all<'a>(
    executor: &mut Executor,
    sealer: &mut Sealer,
    entries: impl IntoIterator<Item = &'a Entry>,
    closing: Closing,
) -> Result<Vec<Cut>, Error> {
    let (entries, mut cuts) = (Vec::from_iter(entries), Vec::new());
    let hashed = entries.chunks(HASHED_AHEAD).flat_map(hash_ahead);
    for (entry, hashed) in entries.iter().zip(hashed) {
        let replayed = hashed
            .map(|(hashed, signatures)| executor.replay_closing(hashed, (closing, signatures)))
            .transpose();
        let replayed = replayed.map_err(|error| Error::diverged(error.seqno, error.detail))?;
        let committed = replayed.map(|()| executor.commit());
        let executed = committed.as_ref().map(|it| &it.block);
        let mended = executed.filter(|_| executed != entry.block());
        let mended = mended.map(|block| Entry {
            id: entry.id,
            payload: Payload::Block(block.clone().into()),
        });
        cuts.extend(sealer.feed(mended.as_ref().unwrap_or(entry), committed.as_ref()));
    }
    Ok(cuts)
}
