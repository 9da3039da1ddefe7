//! Ranks the sources' offers by [`histories::rank`], once each is joined to the sealed ledger.

use std::cell::Cell;

use kedge_reader::{Reader, Tree};
use kedge_rules::histories::{self, Ranking, SignedEnd};
use kedge_store::{Entry, Head, Tail};
use kedge_trust::merkle::Frontier;
use kedge_trust::{Anchor, BlockHeader, Checkpoint, Seqno, TrustedRoot};

use super::known::Known;
use super::scan::{Offer, Origin, Scan};
use super::{Cure, Fork, Search, is_before};
use crate::Error;
use crate::history::History;

pub(super) struct Chosen {
    pub tail: Tail,
    pub signed: SignedEnd,
    pub place: String,
    /// The file in which it ends.
    pub file: String,
    pub lacks_open_segment: bool,
    pub forks: Vec<Fork>,
    /// How far each source that offered anything leads.
    pub ends: Vec<(String, Seqno)>,
}

/// An offer that holds up so far.
struct Ranked {
    scan: usize,
    offer: Offer,
    signed: SignedEnd,
}

/// Takes the best offer that holds `floor`. Of equals, it is a log before a sealed segment, and then
/// the first source's.
pub(super) fn choose(
    scans: &mut [Scan],
    reader: &Reader,
    (anchor, known): (&Anchor, &Known),
    &Search { floor, gap, .. }: &Search,
) -> Option<Chosen> {
    let mut ranked = grounded(scans, reader, anchor, gap);
    let is_sure = |it: &&Ranked| !matches!(it.offer.origin, Origin::Unconfirmed(_));
    loop {
        let mut ends: Vec<(String, Seqno)> = Vec::new();
        for same in ranked.chunk_by(|a, b| a.scan == b.scan) {
            let last = same
                .iter()
                .filter(is_sure)
                .map(|it| it.signed.end.seqno)
                .max();
            ends.extend(last.map(|last| (scans[same[0].scan].source.label(), last)));
        }
        let (best, forks) = best_of(&ranked, reader, floor)?;
        let Ranked {
            scan,
            offer,
            signed,
        } = ranked.remove(best);
        let scan = &mut scans[scan];
        match offer.read(scan.source, known, gap) {
            Ok(tail) => {
                let closes = tail.segments[tail.segments.len() - 1].next_head().is_some();
                return Some(Chosen {
                    lacks_open_segment: offer.log().is_none() && closes,
                    place: scan.source.label(),
                    file: offer.file,
                    tail,
                    signed,
                    forks,
                    ends,
                });
            }
            Err(error) => scan.reject(&offer, anchor, error),
        }
        ranked.extend(grounded(scans, reader, anchor, gap));
        ranked.sort_by_key(|it| it.scan);
    }
}

/// Takes the scans' offers, and leaves out those that cannot be made to begin before the `gap`.
fn grounded(
    scans: &mut [Scan],
    reader: &Reader,
    anchor: &Anchor,
    gap: Option<Seqno>,
) -> Vec<Ranked> {
    let offers = scans.iter().flat_map(|scan| &scan.offers);
    let logs = Vec::from_iter(offers.filter_map(|offer| offer.log().cloned()));
    let commits = Vec::from_iter(scans.iter().flat_map(|scan| scan.committed.clone()));
    let listed = scans.iter().flat_map(|scan| &scan.snapshots);
    let cuts = Vec::from_iter(listed.map(|snapshot| snapshot.seqno));
    let mut ranked = Vec::new();
    for (place, scan) in scans.iter_mut().enumerate() {
        for mut offer in std::mem::take(&mut scan.offers) {
            let is_archived = matches!(offer.origin, Origin::Runs(_) | Origin::Unconfirmed(_));
            let adrift = (ground(&mut offer, (&logs, &cuts), reader, gap).err())
                .filter(|_| is_archived)
                .map(|cause| Error::adrift(&offer.file, offer.head(), cause));
            if !is_before(gap, offer.head()) {
                if let Some(error) = adrift {
                    scan.reject(&offer, anchor, error);
                }
                continue;
            }
            match last_header(&offer, reader, anchor) {
                Ok(last) => {
                    // Only a restore can tell whether a snapshot or a peer makes up for it.
                    if let Some(error) = adrift {
                        scan.fault(error, Cure::Unneeded);
                    }
                    ranked.push(Ranked {
                        signed: end_of(&offer.history(reader), (offer.log(), last), &commits),
                        scan: place,
                        offer,
                    });
                }
                Err(error) => scan.reject(&offer, anchor, adrift.unwrap_or(error)),
            }
        }
    }
    ranked
}

/// Every log that the sources offer.
pub(super) fn logs_in(scans: &[Scan]) -> Vec<Tail> {
    let offers = scans.iter().flat_map(|scan| &scan.offers);
    offers.filter_map(|offer| offer.log().cloned()).collect()
}

/// The place of the best offer, and the histories that conflict with it.
fn best_of(
    ranked: &[Ranked],
    reader: &Reader,
    floor: Option<Checkpoint>,
) -> Option<(usize, Vec<Fork>)> {
    let all = Vec::from_iter(ranked.iter().map(|it| it.offer.history(reader)));
    let at_floor = Vec::from_iter(
        all.iter()
            .map(|it| floor.map_or(Ok(true), |floor| it.holds(floor))),
    );
    // A history that cannot be read at the floor gives way to one that shows it.
    let is_shown = at_floor.iter().any(|it| matches!(it, Ok(true)));
    let holds_floor = |place: &usize| *at_floor[*place].as_ref().unwrap_or(&!is_shown);
    // Otherwise a lost segment must not make two copies of one history look like two histories.
    let holds = |place: usize, point| all[place].holds(point).unwrap_or(holds_floor(&place));
    let (mut order, others): (Vec<_>, Vec<_>) = (0..ranked.len()).partition(holds_floor);
    order.first()?;
    order.extend(others);
    let ends = Vec::from_iter(order.iter().map(|place| {
        let signed = ranked[*place].signed;
        // The floor counts as a commit point, so that nothing which lacks it can win.
        let floor = floor.filter(|floor| floor.seqno > signed.committed.seqno);
        SignedEnd {
            committed: (floor.filter(|_| holds_floor(place))).unwrap_or(signed.committed),
            ..signed
        }
    }));
    let Ranking { best, forks } = histories::rank(&ends, |at, point| holds(order[at], point))?;
    let (best, mut found) = (order[best], Vec::<Fork>::new());
    for fork in forks.into_iter().map(|at| order[at]) {
        let end = ranked[fork].signed.end;
        if found.iter().all(|known| known.end != end) {
            let (place, after) = (
                ranked[fork].offer.file.clone(),
                all[best].shared_with(&all[fork]),
            );
            found.push(Fork { place, after, end });
        }
    }
    let is_equal_log = |it: &Ranked| {
        let (own, other) = (ranked[best].signed, it.signed);
        it.offer.log().is_some() && (own.term, own.end) == (other.term, other.end)
    };
    Some((ranked.iter().position(is_equal_log).unwrap_or(best), found))
}

/// What a verified log says of itself, if it holds a block. It reads nothing, so a commit point
/// before the log's start counts as none.
pub fn signed_end(log: &Tail) -> Option<SignedEnd> {
    let (last, reader) = (headers(log).next_back()?, Reader::new(Vec::new()));
    Some(end_of(
        &History::of_log(&reader, log),
        (Some(log), last),
        &[],
    ))
}

/// `last` is the history's last signed header. `commits` are signed commit points from elsewhere.
fn end_of(
    history: &History,
    (log, last): (Option<&Tail>, BlockHeader),
    commits: &[Checkpoint],
) -> SignedEnd {
    let signed = log.into_iter().flat_map(headers);
    let commit = signed.fold(last.commit, |highest, header| highest.max(header.commit));
    let own = history.at(commit).ok().flatten();
    let is_held =
        |point: &Checkpoint| point.seqno > commit && history.holds(*point).is_ok_and(|it| it);
    let committed = commits.iter().copied().filter(is_held).chain(own).max();
    SignedEnd {
        term: last.term,
        end: Checkpoint {
            seqno: last.size,
            root: last.root,
        },
        committed: committed.unwrap_or_else(|| Checkpoint::of(&Frontier::new())),
    }
}

/// The headers of a verified log's blocks.
pub(super) fn headers(log: &Tail) -> impl DoubleEndedIterator<Item = BlockHeader> {
    let blocks = log.entries().filter_map(Entry::block);
    blocks.filter_map(|block| BlockHeader::peek(&block.signature).ok())
}

/// Lengthens an offer's log backwards by the other `logs`, until it follows the sealed ledger before any
/// `gap`. If it never does, it goes back no further than the snapshots, whose `cuts` are given.
fn ground(
    offer: &mut Offer,
    (logs, cuts): (&[Tail], &[Seqno]),
    reader: &Reader,
    gap: Option<Seqno>,
) -> Result<(), kedge_reader::Error> {
    let follows_sealed = |head: &Head| match head.start.size() {
        0 => Ok(()),
        _ => reader.last_segment(&Tree::committed(head)).map(drop),
    };
    let is_grounded = |head: &Head| is_before(gap, head) && follows_sealed(head).is_ok();
    let is_archived = matches!(offer.origin, Origin::Runs(_) | Origin::Unconfirmed(_));
    let log = match &mut offer.origin {
        Origin::Open(log) | Origin::Runs(log) | Origin::Unconfirmed(log) => log,
        Origin::Sealed(..) => return Ok(()),
    };
    let (own, mut needed) = (log.segments.len(), log.segments.len());
    while logs.iter().any(|other| log.extend_back(other))
        && !is_grounded(&log.segments[log.segments.len() - needed].head)
    {
        needed = log.segments.len();
    }
    log.segments.drain(..log.segments.len() - needed);
    let added = log.segments.len() - own;
    if !is_archived && added == 0 {
        return Ok(());
    }
    follows_sealed(log.head()).inspect_err(|_| {
        let mut starts = log.segments[..=added]
            .iter()
            .map(|it| it.head.start.seqno());
        let on_snapshot = starts.position(|start| cuts.contains(&start));
        log.segments.drain(..on_snapshot.unwrap_or(0));
    })
}

fn last_header(offer: &Offer, reader: &Reader, anchor: &Anchor) -> Result<BlockHeader, Error> {
    match &offer.origin {
        Origin::Open(log) | Origin::Runs(log) | Origin::Unconfirmed(log) => {
            (headers(log).next_back()).map_or_else(
                || signed_before(reader, anchor, log.head(), &offer.file),
                Ok,
            )
        }
        Origin::Sealed(_, last) => Ok(*last),
    }
}

/// A log without a block ranks as the sealed segment before it does.
fn signed_before(
    reader: &Reader,
    anchor: &Anchor,
    head: &Head,
    file: &str,
) -> Result<BlockHeader, Error> {
    if head.previous.is_none() {
        let problem = "it lacks its epoch's opening block";
        return Err(Error::damaged(file, head.first(), problem));
    }
    let last = Cell::new(None);
    reader.signed_before(head, |signature| {
        last.set(Some(BlockHeader::peek(signature)?));
        TrustedRoot::from_block(signature, anchor)
    })?;
    Ok(last.get().expect("a signature was verified"))
}
