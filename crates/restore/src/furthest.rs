//! Finds the furthest history that the anchor signed, on any mix of disks, backups and archives.
//!
//! Each source offers what it has of the anchor's epoch: its open segments, its runs of unsealed
//! entries, and its last sealed segment. Every offer is cut back to the blocks that the anchor
//! signed, and they are ranked by what those say. Entry ids are unsigned, so they rank nothing.
//!
//! This cannot show that the history is complete. It does say when a file shows that it is not, and
//! when a source could not be read.

mod ahead;
mod choose;
mod disputed;
mod idle;
mod joining;
mod known;
mod leftovers;
mod refuted;
mod runs;
mod scan;
mod unconfirmed;
mod unreached;
mod unread;

use std::sync::Arc;

use kedge_reader::{Meter, Reader, place, read_all};
use kedge_rules::histories::SignedEnd;
use kedge_store::snapshot::SnapshotFile;
use kedge_store::{FileSource, Head, Tail};
use kedge_trust::{Anchor, Checkpoint, Code, Fingerprint, Seqno};
use serde::{Deserialize, Serialize};

pub use self::ahead::{Expected, ReadAhead};
pub use self::choose::signed_end;
use self::choose::{Chosen, choose, logs_in};
pub use self::disputed::Disputed;
pub(crate) use self::idle::idle_branch;
use self::known::Known;
pub use self::refuted::Refuted;
use self::scan::Scan;
use self::unreached::Cure;
pub use self::unreached::Unreached;
use self::unread::Watched;
pub(crate) use self::unread::is_overwritten;
pub use self::unread::{Unread, left_behind};
use crate::branches::Trunk;
use crate::missing::{last_gap_after, unlinked_history};
use crate::own_log::without_a_log;
use crate::{Backup, Error, Finished, Options, Sources, Warning, restore};

/// The end of a ledger, to be given to [`crate::restore`] with the same sources.
#[derive(Debug)]
pub struct Furthest {
    /// Verified under the anchor, and never damaged.
    pub tail: Tail,
    pub signed: SignedEnd,
    /// The source that it came from.
    pub place: String,
    /// How far each source leads, if it holds anything of the anchor's. An archive's unconfirmed end
    /// is left out.
    pub ends: Vec<(String, Seqno)>,
    /// How far the open segments go that lie before each source's log.
    pub leftovers: Vec<(String, SignedEnd)>,
    /// The sources that may hold more.
    pub unread: Vec<Unread>,
    pub unreached: Unreached,
    /// The histories that conflict with this one.
    pub forks: Vec<Fork>,
    /// Every fault that was met, and every file that was not believed.
    pub warnings: Vec<Warning>,
    /// Whether it ends in a sealed segment that some log went on from.
    lacks_open_segment: bool,
    /// What is wrong with the sources' files, each with whether the ledger ends sooner for it.
    pub(crate) faults: Vec<(Error, bool)>,
    /// Whether a note on some source says how far the anchor's log must reach.
    pub(crate) is_noted: bool,
}

/// A clone's, a rolled-back service's or an abandoned successor's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The file in which it ends.
    pub place: String,
    /// The last seqno that it shares with the chosen history.
    pub after: Seqno,
    pub end: Checkpoint,
}

/// What a recovery adds to a search.
#[derive(Clone, Default)]
pub struct Search {
    /// Only a history that holds this is taken.
    pub floor: Option<Checkpoint>,
    /// Successors that the operators have abandoned.
    pub supersedes: Vec<Fingerprint>,
    /// A later epoch on another branch is no reason to refuse.
    pub only_descendants: bool,
    /// The first seqno of a gap that no restore can cross. What begins beyond it is left out.
    pub gap: Option<Seqno>,
    /// Logs of the anchor's that this process has verified. They are no sources, and only spare reads.
    pub known: Vec<Tail>,
    /// Likewise the disk that holds the sealed segments before them.
    pub own_disk: Option<Arc<dyn FileSource>>,
    /// What earlier searches took in vain.
    pub refuted: Vec<Refuted>,
}

/// Something wrong with a source's files.
struct Fault {
    error: Error,
    cure: Cure,
}

/// Finds the furthest history of `anchor`, unless a source shows that a later identity has opened.
/// Where histories conflict, that of the earliest source is taken.
pub fn furthest(sources: &Sources, anchor: &Anchor) -> Result<Furthest, Error> {
    furthest_with(sources, anchor, &Search::default())
}

/// [`furthest`], with what a recovery adds.
pub fn furthest_with(
    sources: &Sources,
    anchor: &Anchor,
    search: &Search,
) -> Result<Furthest, Error> {
    let watched = Watched::new(sources);
    let is_listed = |own: &Arc<dyn FileSource>| {
        (sources.sources.iter()).any(|source| source.label() == own.label())
    };
    let nearest = search.own_disk.iter().filter(|own| !is_listed(own));
    let reader = Reader::new(nearest.chain(&watched.sources.sources).cloned().collect());
    let known = Known::new(search);
    let spared = Vec::from_iter(watched.sources.sources.iter().map(|it| known.spare(it)));
    let look = |lists_all| {
        let mut scans = scan_all(&spared, (anchor, &known), (lists_all, search.gap));
        known.add(&logs_in(&scans));
        (choose(&mut scans, &reader, (anchor, &known), search), scans)
    };
    let (mut best, mut scans) = look(search.gap.is_some());
    // An archive's newest runs led nowhere, so all of its names are needed after all.
    if scans.iter().any(|scan| scan.needs_listing) {
        (best, scans) = look(true);
    }
    let Some(mut chosen) = best else {
        let reason = nothing_signed(scans, anchor, search.floor);
        let unread = watched.unsearched(
            anchor,
            anchor.minted_for().map(|(ledger, _)| ledger),
            &mut Vec::new(),
        );
        return Err(Unread::refusal(&unread).map_or(reason, Ok)?);
    };
    let trunk = Trunk {
        reader: &reader,
        anchor,
        tail: &chosen.tail,
        supersedes: &search.supersedes,
        only_descendants: search.only_descendants,
    };
    let is_noted =
        (scans.iter().flat_map(|scan| scan.mark)).any(|mark| mark.identity == anchor.fingerprint());
    let mut warnings = Vec::from_iter(chosen.forks.iter().map(Fork::warning));
    let (mut faults, mut unreached) = (Vec::new(), Unreached::default());
    let mut leftovers = Vec::new();
    for mut scan in scans {
        leftovers.extend(scan.leftovers.iter().map(|end| (scan.source.label(), *end)));
        let others = scan.check_not_superseded(&trunk)?;
        warnings.extend(others.warnings);
        chosen.forks.extend(others.forks);
        warnings.append(&mut scan.warnings);
        let ahead = snapshot_ahead(&scan, anchor, &chosen);
        scan.faults.extend(ahead);
        if scan.source.is_archive() {
            unreached.ends.append(&mut scan.stranded);
        }
        for Fault { error, cure } in scan.faults {
            let code = match error.code() {
                Code::StorageFailed => Code::SourceUnread,
                code => code,
            };
            warnings.push(Warning::new(code, error.to_string()));
            faults.push((error, !cure.is_met_by(&chosen.tail)));
        }
    }
    let mut unread = watched.unsearched(anchor, Some(chosen.tail.head().ledger), &mut warnings);
    unread.retain(|it| !watched.predates_markers(it, chosen.tail.head()));
    warnings.extend(unread.iter().filter_map(Unread::warning));
    Ok(Furthest {
        lacks_open_segment: chosen.lacks_open_segment,
        tail: chosen.tail,
        signed: chosen.signed,
        place: chosen.place,
        ends: chosen.ends,
        forks: chosen.forks,
        leftovers,
        unread,
        unreached,
        warnings,
        faults,
        is_noted,
    })
}

/// Whether what begins with `head` can be restored without crossing the `gap`.
fn is_before(gap: Option<Seqno>, head: &Head) -> bool {
    gap.is_none_or(|gap| head.first() <= gap)
}

impl Fork {
    fn warning(&self) -> Warning {
        let Fork { place, after, end } = self;
        let message = format!(
            "{place} ends another history of this identity, which parts from this one after seqno \
             {after} and reaches seqno {}; a clone or a rolled-back service wrote one of the two, \
             so find out which is the real one",
            end.seqno
        );
        Warning::new(Code::HistoryDiverged, message)
    }
}

impl Furthest {
    /// The last seqno up to which every history that was found is this one.
    pub fn kept_through(&self) -> Seqno {
        let forks = self.forks.iter().map(|fork| fork.after);
        forks.fold(self.signed.end.seqno, Seqno::min)
    }

    /// Refuses a history that is known to have gone further, as all but a recovery that accepts a
    /// loss must. `data` is the source that should hold open segments, if there is one.
    pub fn whole(mut self, data: Option<&dyn FileSource>) -> Result<Self, Error> {
        Unread::refusal(&self.unread).map_or(Ok(()), Err)?;
        if let Some(place) = self.faults.iter().position(|(_, is_loss)| *is_loss) {
            return Err(self.faults.swap_remove(place).0);
        }
        if let Some(data) = data.filter(|data| data.label() == self.place)
            && (self.lacks_open_segment || Backup::lacks_next_segment(data, &self.tail))
        {
            return Err(Error::NoLog {
                identity: self.tail.head().key.fingerprint(),
                place: self.place,
                last: self.signed.end.seqno,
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
    if let Some(moved) = sources.sources.iter().find_map(|it| left_behind(&**it)) {
        return Err(moved);
    }
    let meter = Meter::default();
    let end = furthest(&sources.metered(&meter), anchor)?.whole(data)?;
    let restored = restore(sources, anchor, &end.tail, options);
    // With a choice of path, it may be only that path which the gap bars.
    let is_chosen = options.full_replay || options.snapshot.is_some();
    let mut finished = match restored {
        Err(why) if !is_chosen => before_gap(why, &end, sources, anchor, options)?,
        restored => restored?.finish(&end.tail)?,
    };
    // The restore has counted the tail's bytes, and a read for each of its segments.
    finished.report.reads += meter.reads().saturating_sub(end.tail.segments.len() as u64);
    finished.report.warnings.splice(..0, end.warnings);
    (finished.report.warnings).extend(unlinked_history(sources, &end.tail));
    // A leader that is cut off goes on writing what nobody else takes. An archive keeps such ends apart.
    let SignedEnd {
        end: last,
        committed,
        ..
    } = end.signed;
    let is_unsure = data.is_some_and(|data| data.label() == end.place)
        || !end.ends.contains(&(end.place, last.seqno));
    if committed.seqno < last.seqno && is_unsure {
        let message = format!(
            "nothing here shows that seqnos {} to {} were committed, so the service may never have \
             had this state; a recovery from these files would keep them",
            committed.seqno.next(),
            last.seqno
        );
        (finished.report.warnings).push(Warning::new(Code::NotChecked, message));
    }
    Ok(finished)
}

/// Restores what a recovery would take in its place, if it was for a gap that the `whole` could not be
/// restored. It refuses unless that ends at the same root: runs may stand in for a sealed segment.
fn before_gap(
    cause: Error,
    whole: &Furthest,
    sources: &Sources,
    anchor: &Anchor,
    options: &Options,
) -> Result<Finished, Error> {
    let gap_before = |error: &Error, tail: &Tail| last_gap_after(error, sources, tail.head());
    let options = Options {
        progress: options.progress.clone(),
        ..Options::default()
    };
    let mut gap = gap_before(&cause, &whole.tail);
    while let Some((first, last)) = gap {
        let search = Search {
            gap: Some(first),
            ..Search::default()
        };
        let Ok(Furthest { tail, signed, .. }) = furthest_with(sources, anchor, &search) else {
            break;
        };
        match restore(sources, anchor, &tail, &options).and_then(|it| it.finish(&tail)) {
            Ok(finished) if signed.end == whole.signed.end => return Ok(finished),
            Ok(finished) => {
                return Err(Error::BeyondGap {
                    cause: cause.into(),
                    gap: (first, last),
                    kept: finished.report.seqno,
                });
            }
            Err(error) => gap = gap_before(&error, &tail).filter(|next| next.0 < first),
        }
    }
    Err(cause)
}

/// Archives come last: a node's own disk is the better witness, and an object store need list
/// nothing below what the others hold.
fn scan_all<'a>(
    sources: &'a [Arc<dyn FileSource>],
    trusted: (&Anchor, &Known),
    (lists_all, gap): (bool, Option<Seqno>),
) -> Vec<Scan<'a>> {
    let all = sources.iter().map(|source| &**source);
    let (archives, others): (Vec<_>, Vec<_>) =
        all.partition(|source| source.is_archive() || source.is_object_store());
    let mut scans = read_all(&others, |source| {
        Scan::of(*source, trusted, None, (lists_all, gap))
    });
    trusted.1.add(&logs_in(&scans));
    let starts = scans.iter().flat_map(|scan| &scan.offers);
    let from = starts.map(|offer| offer.head().first()).max();
    scans.extend(read_all(&archives, |source| {
        let from = from.filter(|_| source.is_object_store());
        Scan::of(*source, trusted, from, (lists_all, gap))
    }));
    scans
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
fn nothing_signed(
    scans: Vec<Scan>,
    anchor: &Anchor,
    floor: Option<Checkpoint>,
) -> Result<Error, Error> {
    if let Some(floor) = floor {
        return Ok(Error::NotReached(floor));
    }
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
