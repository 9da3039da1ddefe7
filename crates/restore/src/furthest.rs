//! Finds the furthest history that the anchor signed, on any mix of disks, backups and archives.
//!
//! Each source offers what it has of the anchor's epoch: its open segments, its runs of unsealed
//! entries, and its last sealed segment. Every offer is cut back to the blocks that the anchor
//! signed, and the one whose last block has the greatest signed term and size wins. Entry ids are
//! unsigned, so they rank nothing.
//!
//! This cannot show that the history is complete. It does say when a file shows that it is not.

mod runs;
mod scan;

use std::cell::Cell;
use std::cmp::Reverse;

use kedge_ledger::{Meter, Reader, Tree, place, read_all};
use kedge_store::snapshot::SnapshotFile;
use kedge_store::{FileSource, Head, Index, Tail};
use kedge_trust::{Anchor, BlockHeader, Code, Seqno, Term, TrustedRoot};

use self::scan::{Offer, Origin, Scan};
use crate::own_log::without_a_log;
use crate::{Error, Finished, Options, Sources, Warning, restore};

/// The end of a ledger, to be given to [`crate::restore`] with the same sources.
#[derive(Debug)]
pub struct Furthest {
    /// Verified under the anchor, and never damaged.
    pub tail: Tail,
    /// The signed term and size of the last block, by which histories rank.
    pub end: (Term, Seqno),
    /// The source that it came from.
    pub place: String,
    /// Every fault that was met, and every file that was not believed.
    pub warnings: Vec<Warning>,
    /// Whether it ends in a sealed segment that some log went on from.
    lacks_open_segment: bool,
    /// What is wrong with the sources' files, each with whether the ledger ends sooner for it.
    pub(crate) faults: Vec<(Error, bool)>,
    /// Whether a note on some source says how far the anchor's log must reach.
    pub(crate) is_noted: bool,
}

/// Something wrong with a source's files.
struct Fault {
    error: Error,
    cure: Cure,
}

/// How far another source must lead for a fault to have cost nothing.
#[derive(Clone, Copy)]
enum Cure {
    Unneeded,
    Reaching(Seqno),
    ReachingEntry(Index),
    /// The segment that begins here must be sealed: nobody can tell how far its open file went.
    Sealing(Seqno),
    Impossible,
}

/// Finds the furthest history of `anchor`, unless a source shows that a later identity has opened.
pub fn furthest(sources: &Sources, anchor: &Anchor) -> Result<Furthest, Error> {
    let reader = Reader::new(sources.sources.clone());
    let mut scans = scan_all(sources, anchor, false);
    let mut best = choose(&mut scans, &reader, anchor);
    // An archive's newest runs led nowhere, so all of its names are needed after all.
    if scans.iter().any(|scan| scan.needs_listing) {
        scans = scan_all(sources, anchor, true);
        best = choose(&mut scans, &reader, anchor);
    }
    let Some(chosen) = best else {
        return Err(nothing_signed(scans, anchor)?);
    };
    let is_noted =
        (scans.iter().flat_map(|scan| scan.mark)).any(|mark| mark.identity == anchor.fingerprint());
    let (mut warnings, mut faults) = (Vec::new(), Vec::new());
    for mut scan in scans {
        let strays = scan.check_not_superseded(&chosen.tail)?.into_iter();
        warnings.extend(strays.map(|stray| Warning::new(Code::StrayFile, stray)));
        warnings.append(&mut scan.warnings);
        let ahead = snapshot_ahead(&scan, anchor, &chosen);
        for Fault { error, cure } in scan.faults.into_iter().chain(ahead) {
            let code = match error.code() {
                Code::StorageFailed => Code::SourceUnread,
                code => code,
            };
            warnings.push(Warning::new(code, error.to_string()));
            faults.push((error, !cure.is_met_by(&chosen.tail)));
        }
    }
    Ok(Furthest {
        lacks_open_segment: chosen.lacks_open_segment,
        tail: chosen.tail,
        end: chosen.end,
        place: chosen.place,
        warnings,
        faults,
        is_noted,
    })
}

impl Furthest {
    /// Refuses a history that is known to have gone further, as all but a recovery that accepts a
    /// loss must. `data` is the source that should hold open segments, if there is one.
    pub fn whole(mut self, data: Option<&dyn FileSource>) -> Result<Self, Error> {
        if let Some(place) = self.faults.iter().position(|(_, is_loss)| *is_loss) {
            return Err(self.faults.swap_remove(place).0);
        }
        if self.lacks_open_segment && data.is_some_and(|data| data.label() == self.place) {
            return Err(Error::NoLog {
                identity: self.tail.head().key.fingerprint(),
                place: self.place,
                last: self.end.1,
            });
        }
        Ok(self)
    }
}

/// Restores the furthest history as a recovery would, unless it is known to have gone further.
/// `data` is as for [`Furthest::whole`]. Writes nothing.
pub fn drill(
    data: Option<&dyn FileSource>,
    sources: &Sources,
    anchor: &Anchor,
    options: &Options,
) -> Result<Finished, Error> {
    let meter = Meter::default();
    let end = furthest(&sources.metered(&meter), anchor)?.whole(data)?;
    let mut finished = restore(sources, anchor, &end.tail, options)?.finish(&end.tail)?;
    // The restore has counted the tail's bytes, and a read for each of its segments.
    finished.report.reads += meter.reads().saturating_sub(end.tail.segments.len() as u64);
    finished.report.warnings.splice(..0, end.warnings);
    Ok(finished)
}

/// Object stores come last, so that they need list nothing below what the others hold.
fn scan_all<'a>(sources: &'a Sources, anchor: &Anchor, lists_all: bool) -> Vec<Scan<'a>> {
    let all = sources.sources.iter().map(|source| &**source);
    let (stores, others): (Vec<_>, Vec<_>) = all.partition(|source| source.is_object_store());
    let mut scans = read_all(&others, |source| Scan::of(*source, anchor, None, lists_all));
    let starts = scans.iter().flat_map(|scan| &scan.offers);
    let from = starts.map(|offer| offer.head().first()).max();
    scans.extend(read_all(&stores, |source| {
        Scan::of(*source, anchor, from, lists_all)
    }));
    scans
}

struct Chosen {
    tail: Tail,
    end: (Term, Seqno),
    place: String,
    /// The file in which it ends.
    file: String,
    lacks_open_segment: bool,
}

/// Takes the best offer that holds up. Of equals, it is a log before a sealed segment, and then the
/// first source's.
fn choose(scans: &mut [Scan], reader: &Reader, anchor: &Anchor) -> Option<Chosen> {
    let logs: Vec<Tail> = (scans.iter().flat_map(|scan| &scan.offers))
        .filter_map(|offer| offer.log().cloned())
        .collect();
    let mut ranked = Vec::new();
    for (place, scan) in scans.iter_mut().enumerate() {
        for mut offer in std::mem::take(&mut scan.offers) {
            match ground(&mut offer, &logs, reader, anchor) {
                Ok(end) => ranked.push((end, place, offer)),
                Err(error) => scan.reject(&offer, error),
            }
        }
    }
    loop {
        let rank = |index: &usize| {
            let (end, place, offer) = &ranked[*index];
            (
                *end,
                offer.log().is_some(),
                Reverse(*place),
                Reverse(*index),
            )
        };
        let (end, place, offer) = ranked.remove((0..ranked.len()).max_by_key(rank)?);
        let scan = &mut scans[place];
        match offer.read(scan.source) {
            Ok(tail) => {
                let closes = tail.segments[tail.segments.len() - 1].next_head().is_some();
                return Some(Chosen {
                    lacks_open_segment: offer.log().is_none() && closes,
                    tail,
                    end,
                    place: scan.source.label(),
                    file: offer.file,
                });
            }
            Err(error) => scan.reject(&offer, error),
        }
    }
}

/// The rank of an offer, once it is joined to the sealed ledger below it.
///
/// A replica's own log may rest on a snapshot alone. An archive's runs never do: where the segment
/// before them has not arrived, they are the far side of a gap.
fn ground(
    offer: &mut Offer,
    logs: &[Tail],
    reader: &Reader,
    anchor: &Anchor,
) -> Result<(Term, Seqno), Error> {
    let follows_sealed = |head: &Head| match head.start.size() {
        0 => Ok(()),
        _ => reader.last_segment(&Tree::committed(head)).map(drop),
    };
    let is_archived = matches!(offer.origin, Origin::Runs(_));
    let (Origin::Open(log) | Origin::Runs(log)) = &mut offer.origin else {
        return Ok(offer.end.expect("a sealed segment ends in a block"));
    };
    loop {
        let mut longer = log.clone();
        let can_extend = logs.iter().any(|other| longer.extend_back(other));
        match (is_archived || can_extend).then(|| follows_sealed(log.head())) {
            Some(Err(_)) if can_extend => *log = longer,
            Some(Err(cause)) => return Err(Error::adrift(&offer.file, log.head(), cause)),
            _ => break,
        }
    }
    match scan::signed_end(log) {
        Some(end) => Ok(end),
        None => signed_before(reader, anchor, log.head(), &offer.file),
    }
}

/// A log without a block ranks as the sealed segment before it does.
fn signed_before(
    reader: &Reader,
    anchor: &Anchor,
    head: &Head,
    file: &str,
) -> Result<(Term, Seqno), Error> {
    if head.previous.is_none() {
        return Err(Error::damaged(
            file,
            head.first(),
            "it lacks its epoch's opening block",
        ));
    }
    let term = Cell::new(Term(0));
    let tree = reader.signed_before(head, |signature| {
        term.set(BlockHeader::peek(signature)?.term);
        TrustedRoot::from_block(signature, anchor)
    })?;
    Ok((term.get(), tree.seqno()))
}

/// A snapshot that the anchor signed shows that the ledger went as far as its receipt.
fn snapshot_ahead(scan: &Scan, anchor: &Anchor, chosen: &Chosen) -> Option<Fault> {
    let found = chosen.tail.last_seqno();
    let newest_first = scan.snapshots.iter().rev();
    let mut beyond = newest_first.take_while(|listed| listed.seqno > found);
    beyond.find_map(|listed| {
        let receipt = SnapshotFile::read(scan.source, &listed.name).ok()?.receipt;
        receipt.verify(anchor, None).ok()?;
        (receipt.size() > found).then(|| Fault {
            error: Error::CutShort {
                file: chosen.file.clone(),
                found,
                witness: place(scan.source, &listed.name),
                known: receipt.size(),
            },
            // A copy made while the node ran is like this, and is a sound ledger as far as it goes.
            cure: Cure::Unneeded,
        })
    })
}

/// The most telling reason why no source holds a block of the anchor's.
fn nothing_signed(scans: Vec<Scan>, anchor: &Anchor) -> Result<Error, Error> {
    let mut reasons = Vec::new();
    for scan in scans {
        let archived = scan.newest_archived();
        let mut faults = scan.faults.into_iter().map(|fault| fault.error);
        reasons.push(match faults.next() {
            Some(fault) => (fault, None),
            None => without_a_log(scan.source, anchor, archived)?,
        });
    }
    let rank = |(error, epoch): &(Error, _)| {
        let code = error.code();
        (
            code == Code::StaleIdentity,
            code != Code::UnknownIdentity,
            *epoch,
        )
    };
    let best = reasons.into_iter().rev().max_by_key(rank);
    Ok(best.map_or_else(
        || Error::unknown(anchor, "no place".into(), None),
        |(error, _)| error,
    ))
}

impl Cure {
    fn is_met_by(self, tail: &Tail) -> bool {
        match self {
            Cure::Unneeded => true,
            Cure::Reaching(seqno) => tail.last_seqno() >= seqno,
            Cure::ReachingEntry(index) => Index::after(tail.last_id()) > index,
            Cure::Sealing(first) => tail.head().first() > first,
            Cure::Impossible => false,
        }
    }
}
