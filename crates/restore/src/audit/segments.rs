//! Checks every copy of each sealed segment of the anchor's history.
//!
//! A sealed segment is a function of its entries. So the audit verifies each block's signature,
//! executes it, seals the entries again with the writer of the segment's own format, and requires
//! the very same bytes: that covers every derived section with no second description of it.

use std::collections::{BTreeMap, HashSet};

use kedge_books::{Closing, Executor, State};
use kedge_reader::{ProvenSegment, SegmentCopy, WholeFile, Window, prefetch};
use kedge_store::{Cut, Entry, Head, Manifest, Sealer, SegmentName};
use kedge_trust::{BlockHeader, Epoch, Hash};

use crate::Error;
use crate::anchored::{AnchoredLedger, Recorded, confirms};
use crate::progress::Progress;
use crate::replayed::{Crossed, transactions};
use crate::reseal::{are_in_order, commit_all};
use crate::signed::format_for;

/// A verified state at a cut, with that cut's manifest.
pub(super) struct Start {
    pub state: State,
    pub manifest: Option<Manifest>,
}

/// The first copy of a segment, and what became of the others.
struct Copies {
    copy: SegmentCopy,
    file: WholeFile,
    damage: Vec<Error>,
    /// The sources that have none.
    lacking: Vec<String>,
}

/// What was found in consecutive segments, whose first copies are sound.
#[derive(Default)]
pub(super) struct Audited {
    pub crossed: Crossed,
    pub names: HashSet<SegmentName>,
    pub orders: u64,
    /// In other copies.
    pub damage: Vec<Error>,
    /// By source: how many it lacks, and the first.
    pub lacking: BTreeMap<String, (u64, SegmentName)>,
    /// That of the cut at which they end.
    pub manifest: Option<Manifest>,
    first: Option<(Head, SegmentCopy)>,
    /// Whether evidence covers that head.
    is_first_covered: bool,
    /// The head that must follow, if any may.
    next: Option<Head>,
}

impl Audited {
    pub fn extend(&mut self, later: Audited) -> Result<(), Error> {
        let Some((head, copy)) = later.first else {
            return Ok(());
        };
        if self.first.is_none() {
            self.is_first_covered = later.is_first_covered;
        }
        if later.is_first_covered {
            self.next = self.next.take().map(|due| as_found(due, &head));
        }
        self.check_leads_to(&head, &copy)?;
        self.first.get_or_insert((head, copy));
        (self.next, self.manifest) = (later.next, later.manifest);
        self.crossed.join(later.crossed);
        self.names.extend(later.names);
        self.orders += later.orders;
        self.damage.extend(later.damage);
        for (source, (count, first)) in later.lacking {
            self.lacking.entry(source).or_insert((0, first)).0 += count;
        }
        Ok(())
    }

    /// Checks that `head`, which is that of `file`, is the one to come next.
    pub fn check_leads_to(&self, head: &Head, file: impl ToString) -> Result<(), Error> {
        let follows = match self.first {
            Some(_) => self.next.as_ref() == Some(head),
            // After a snapshot, nothing was read that the first head could be derived from.
            None => {
                head.start.size() > 0 || *head == Head::genesis(head.format, head.ledger, head.key)
            }
        };
        let problem = "its head does not follow from the segment before";
        follows
            .then_some(())
            .ok_or_else(|| Error::damaged(file, head.first(), problem))
    }
}

/// Audits the segments of `batch`, which follow the executor's cut and its manifest, as one of so many `workers`. It stops at the first one
/// that it cannot execute.
pub(super) fn check_range(
    ledger: &AnchoredLedger,
    (executor, manifest): (&mut Executor, Option<Manifest>),
    batch: &[Recorded],
    workers: u64,
    progress: &Progress,
) -> Result<Audited, Error> {
    let mut audited = Audited::default();
    let mut rebuild = Rebuild {
        ledger,
        executor,
        manifest,
        sealer: None,
        closed: false,
    };
    let all = ledger
        .reader
        .windows_for(batch.iter().map(|next| &next.segment))
        .bodies;
    let window = Window::new(all.readers.div_ceil(workers as usize), all.bytes / workers);
    let length = |next: &Recorded| next.segment.length();
    let read = |next: &Recorded| read_copies(ledger, &next.segment);
    prefetch(batch, window, length, read, |files| {
        batch.iter().zip(files).try_for_each(|(next, copies)| {
            let (Recorded { segment, evidence }, copies) = (next, copies?);
            let covered = evidence.and_then(|it| it.manifest);
            let cut = rebuild.seal(&copies.copy, &copies.file, covered)?;
            confirms(evidence.as_ref(), &cut.evidence)?;
            if cut.bytes() != copies.file.bytes {
                let problem = "one of its derived sections is not what its transactions give";
                return Err(Error::damaged(&copies.copy, segment.first(), problem));
            }
            audited.orders += orders_in(&copies.file.parts.entries);
            audited.is_first_covered |= audited.first.is_none() && covered.is_some();
            audited
                .first
                .get_or_insert_with(|| (copies.file.sealed.head().clone(), copies.copy));
            audited.damage.extend(copies.damage);
            for source in copies.lacking {
                audited
                    .lacking
                    .entry(source)
                    .or_insert((0, segment.name()))
                    .0 += 1;
            }
            audited.names.insert(segment.name());
            audited.crossed.add(segment);
            audited.crossed.segments_executed += 1;
            progress.advance(transactions(segment))
        })
    })?;
    audited.next = rebuild.next_head()?;
    audited.manifest = (rebuild.sealer).map_or(rebuild.manifest, |it| it.manifest().cloned());
    Ok(audited)
}

/// Executing these entries checks so many orders.
pub(super) fn orders_in<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> u64 {
    let blocks = entries.into_iter().filter_map(Entry::block);
    blocks.map(|block| block.orders() as u64).sum()
}

fn read_copies(ledger: &AnchoredLedger, segment: &ProvenSegment) -> Result<Copies, Error> {
    let (mut first, mut damage, mut lacking) = (None, Vec::new(), Vec::new());
    for copy in ledger.reader.copies(segment.name()) {
        // Sealing the entries again hashes them, and must give the summary that was proved.
        match (segment.read_unhashed(&copy), &first) {
            (Err(error), _) if error.is_absent() => lacking.push(copy.source.label()),
            (read, None) => first = Some((copy, read?)),
            (Err(error), Some(_)) => damage.push(error.into()),
            (Ok(other), Some((_, file))) if is_same(file, &other) => {}
            (Ok(_), Some((best, _))) => {
                let problem = format!("it differs from {best}");
                damage.push(Error::damaged(copy, segment.first(), problem));
            }
        }
    }
    let (copy, file) = match first {
        Some(first) => first,
        None => (segment.copy().clone(), segment.read_whole(segment.copy())?),
    };
    check_signatures(ledger, &copy, &file)?;
    Ok(Copies {
        copy,
        file,
        damage,
        lacking,
    })
}

/// Two recoveries may end an epoch with the same blocks but other unsigned entries after them.
fn is_same(file: &WholeFile, other: &WholeFile) -> bool {
    fn to_last_block(entries: &[Entry]) -> &[Entry] {
        let last = entries.iter().rposition(|entry| entry.block().is_some());
        &entries[..last.map_or(0, |last| last + 1)]
    }
    let (own, others) = (&file.parts.entries, &other.parts.entries);
    file.bytes == other.bytes
        || (own != others
            && !own.iter().any(Entry::closes)
            && to_last_block(own) == to_last_block(others)
            && (file.sealed.head(), &file.parts.delta) == (other.sealed.head(), &other.parts.delta))
}

/// Checks that the identity of the segment's epoch signed every block.
fn check_signatures(
    ledger: &AnchoredLedger,
    copy: &SegmentCopy,
    file: &WholeFile,
) -> Result<(), Error> {
    let first = file.sealed.first();
    let epoch = ledger.chain.epoch_of(first);
    let key = epoch
        .and_then(|epoch| ledger.chain.key_of(epoch))
        .ok_or_else(|| {
            Error::damaged(
                copy,
                first,
                "no segment of the epoch after it holds its endorsement",
            )
        })?;
    for block in file.parts.entries.iter().filter_map(Entry::block) {
        let header = BlockHeader::verify(&block.signature, &key)
            .map_err(|error| Error::damaged(copy, block.first, error))?;
        if (header.ledger, Some(header.epoch)) != (ledger.id, epoch) {
            let problem = "a block is signed for another ledger or epoch";
            return Err(Error::damaged(copy, block.first, problem));
        }
    }
    Ok(())
}

/// The head that is `due`, with the unsigned hints of the one that was `found`. A recovery seals those as
/// its source had them. Once evidence covers them they are the ledger's own, and no better copy exists.
fn as_found(due: Head, found: &Head) -> Head {
    Head {
        format: format_for(found.format, due.format),
        previous: found.previous,
        membership: found.membership.clone(),
        earlier: found.earlier.clone(),
        ..due
    }
}

/// Does again what the replicas did.
struct Rebuild<'a> {
    ledger: &'a AnchoredLedger,
    executor: &'a mut Executor,
    /// That of the cut at which the audit starts.
    manifest: Option<Manifest>,
    sealer: Option<Sealer>,
    /// Whether the last segment ended in a closing block, as all but an epoch's last must.
    closed: bool,
}

impl Rebuild<'_> {
    /// `covered` is the hash of the segment's manifest, if the ledger records that.
    fn seal(
        &mut self,
        copy: &SegmentCopy,
        file: &WholeFile,
        covered: Option<Hash>,
    ) -> Result<Cut, Error> {
        let (found, entries) = (file.sealed.head(), &file.parts.entries);
        let damaged = |problem: &str| Error::damaged(copy, found.first(), problem);
        let head = self.epoch_head(found)?;
        let sealer = match (head, &mut self.sealer) {
            (Some(head), Some(sealer)) => {
                sealer.begin_epoch(head);
                sealer
            }
            (None, Some(sealer)) if self.closed => sealer,
            (None, Some(_)) => return Err(damaged("the segment before it ends too soon")),
            // After a snapshot, nothing was read that the first head could be derived from.
            (head, none) => {
                let (state, head) = (self.executor.state().clone(), head.unwrap_or(found.clone()));
                none.insert(Sealer::new(state, head, self.manifest.take(), None))
            }
        };
        let due = sealer.open_part().head().clone();
        let is_as_found = covered.is_some() && due != *found;
        if is_as_found {
            sealer.begin_epoch(as_found(due, found));
        }
        if !are_in_order(sealer.open_part().head(), entries) {
            return Err(damaged("one of its entries is out of place"));
        }
        let cut = match commit_all(self.executor, sealer, entries, Closing::Checked) {
            Err(Error::Diverged { seqno, problem }) => Err(Error::damaged(copy, seqno, problem)),
            cuts => cuts.map(|mut cuts| cuts.pop()),
        }?;
        self.closed = cut.is_some();
        self.executor.begin_epoch();
        let cut = cut.or_else(|| sealer.end_epoch());
        let cut = cut.expect("a proved segment holds a transaction");
        match is_as_found && cut.evidence.manifest != covered {
            true => Err(damaged("its head does not follow from the segment before")),
            false => Ok(cut),
        }
    }

    /// The head that the chain requires of the segment that starts here, if an epoch starts here.
    fn epoch_head(&self, found: &Head) -> Result<Option<Head>, Error> {
        let (chain, start) = (&self.ledger.chain, self.executor.state().frontier());
        let link = chain
            .links_since(start.seqno())
            .first()
            .filter(|link| link.claims().last == start.seqno());
        if (link.is_none() || self.sealer.is_none()) && start.size() > 0 {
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

    /// The head of the segment after the last one sealed, if any may follow it.
    fn next_head(&self) -> Result<Option<Head>, Error> {
        let Some(last) = self.sealer.as_ref().map(|sealer| sealer.open_part().head()) else {
            return Ok(None);
        };
        Ok(self.epoch_head(last)?.or(self.closed.then(|| last.clone())))
    }
}
