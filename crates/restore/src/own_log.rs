//! The anchor's log on one disk, and the reasons not to take it for the ledger's end.
//!
//! Anyone can mint a key and endorse an old one, so a later identity's files prove nothing. They
//! can only make a restore refuse, never make it accept, and the refusal names the file.

use std::collections::BTreeMap;
use std::iter::successors;

use kedge_reader::{Reader, place};
use kedge_store::{Entry, FileSource, Head, HighWaterMark, OpenSegment, SegmentName, Tail};
use kedge_trust::{Anchor, Code, Epoch, Fingerprint, Seqno};

use crate::branches::{Abandoned, Trunk};
use crate::identities::{Identity, identities, names_on, open_names, tips};
use crate::{Error, Fork, Warning};

/// The anchor's own log on a source, unless the source shows that it is not the ledger's true end.
///
/// The anchor is stale if an identity of a later epoch has opened, or if it never opened itself
/// and a rival of its own epoch has.
pub fn own_log(source: &dyn FileSource, anchor: &Anchor) -> Result<Tail, Error> {
    let (mark, tail) = read(source, anchor)?;
    let noted = mark.as_ref().ok().copied().flatten();
    let names = match noted.is_some_and(|mark| mark.identity == anchor.fingerprint()) {
        true => open_names(source)?,
        false => names_on(source)?,
    };
    let trunk = Trunk {
        reader: &Reader::new(Vec::new()),
        supersedes: &[],
        only_descendants: false,
        anchor,
        tail: &tail,
    };
    for stray in check_not_superseded(source, &names, &trunk, noted, Others::default())?.warnings {
        tracing::warn!("{stray}");
    }
    check_whole(source, &tail, mark?).map(|()| tail)
}

/// Like [`own_log`], for a caller who has better evidence than files that the anchor is current.
pub fn intact_log(source: &dyn FileSource, anchor: &Anchor) -> Result<Tail, Error> {
    let (mark, tail) = read(source, anchor)?;
    check_whole(source, &tail, mark?).map(|()| tail)
}

type Mark = Option<HighWaterMark>;

/// The note is read first, since a running node moves it on only after its log.
fn read(source: &dyn FileSource, anchor: &Anchor) -> Result<(Result<Mark, Error>, Tail), Error> {
    let failed = |error| Error::reading(source, Seqno(0), error);
    let mark = HighWaterMark::read(source).map_err(failed);
    match Tail::read(source, &anchor.fingerprint()).map_err(failed)? {
        Some(tail) => check_entries(source, &tail).map(|()| (mark, tail)),
        None => Err(without_a_log(source, anchor, None)?.0),
    }
}

fn check_entries(source: &dyn FileSource, tail: &Tail) -> Result<(), Error> {
    let check = |OpenSegment { head, entries }: &OpenSegment| {
        (head.membership.iter().try_for_each(|(_, it)| it.check()))
            .and_then(|()| entries.iter().try_for_each(Entry::check_alone))
            .map_err(|why| Error::damaged(place(source, head.open_name()), head.first(), why))
    };
    tail.segments.iter().try_for_each(check)
}

/// Refuses a log that is damaged, or that ends before the directory's note says that it does.
pub(crate) fn check_whole(source: &dyn FileSource, tail: &Tail, mark: Mark) -> Result<(), Error> {
    if let Some(damage) = &tail.damage {
        let file = place(source, &damage.file);
        return Err(Error::damaged(file, damage.after.next(), &damage.detail));
    }
    let head = &tail.segments[tail.segments.len() - 1].head;
    let file = place(source, head.open_name());
    check_mark(source, head, file, tail.last_seqno(), mark)
}

/// Refuses a history of the identity of `head` that ends at `found`, in `file`, before the note's.
pub(crate) fn check_mark(
    source: &dyn FileSource,
    head: &Head,
    file: String,
    found: Seqno,
    mark: Mark,
) -> Result<(), Error> {
    let Some(mark) = mark.filter(|mark| mark.seqno > found) else {
        return Ok(());
    };
    // An ancestor's note is no guide: a recovery drops what was never committed.
    if descends(source, head.key.fingerprint(), mark.identity)? {
        return Ok(());
    }
    Err(Error::CutShort {
        file,
        found,
        witness: place(source, HighWaterMark::FILE),
        known: mark.seqno,
    })
}

fn descends(source: &dyn FileSource, child: Fingerprint, from: Fingerprint) -> Result<bool, Error> {
    if child == from {
        return Ok(false);
    }
    let parents: BTreeMap<_, _> = identities(source)?
        .iter()
        .filter_map(|child| Some((child.fingerprint(), child.parent()?.fingerprint())))
        .collect();
    let ancestors = successors(parents.get(&child), |child| parents.get(child));
    Ok(ancestors.take(parents.len()).any(|other| *other == from))
}

/// The later identities that were met, and are no reason to refuse the anchor.
#[derive(Default)]
pub(crate) struct Others {
    pub warnings: Vec<Warning>,
    pub forks: Vec<Fork>,
    passed: Vec<Fingerprint>,
}

impl Others {
    /// Refuses the anchor, unless `later`, which has opened, is on an abandoned branch.
    pub fn pass_over(
        &mut self,
        source: &dyn FileSource,
        trunk: &Trunk,
        later: &Identity,
    ) -> Result<(), Error> {
        if !self.passed.contains(&later.fingerprint()) {
            let branch = (trunk.has_abandoned(source, later))
                .ok_or_else(|| stale(source, trunk.anchor.fingerprint(), later))?;
            self.note(branch);
            self.passed.push(later.fingerprint());
        }
        Ok(())
    }

    pub fn note(&mut self, Abandoned { message, fork }: Abandoned) {
        (self.warnings).push(Warning::new(Code::HistoryDiverged, message));
        self.forks.extend(fork);
    }
}

/// Refuses the anchor if one of `names` shows that a later identity has opened. Adds to `others` each
/// file that claims so and is not believed.
///
/// A node notes its identity before it takes an entry from a leader. So where the note names the
/// anchor, a lone file of a later identity was put there by something else, and a damaged one is no
/// more than a crashed recovery's. Without that note, a damaged one puts this one disk in doubt,
/// and does not speak for the others as a stale identity would.
pub(crate) fn check_not_superseded(
    source: &dyn FileSource,
    names: &[SegmentName],
    trunk: &Trunk,
    mark: Mark,
    mut others: Others,
) -> Result<Others, Error> {
    let (tail, head, supplied) = (trunk.tail, trunk.tail.head(), trunk.anchor.fingerprint());
    let is_later = |other: &Identity| {
        let rival = other.epoch == head.epoch && other.key != head.key && !tail.has_opened();
        other.ledger == head.ledger && (other.epoch > head.epoch || rival)
    };
    let (mut opened, mut strays, mut unreadable) = (Vec::new(), Vec::new(), None);
    let mut claims = tips(source, names);
    claims.retain(is_later);
    let ran_last = match mark {
        Some(mark) if mark.identity == supplied => true,
        // A recovery has installed the anchor, and the node has not run under it yet.
        Some(mark) if !claims.is_empty() && !tail.has_opened() => {
            descends(source, supplied, mark.identity)?
        }
        _ => false,
    };
    // Whether a claim stands alone takes all the names to tell.
    if ran_last
        && claims
            .iter()
            .any(|later| later.opening(source) == Some(true))
    {
        claims = tips(source, &names_on(source)?);
        claims.retain(is_later);
    }
    for later in claims {
        if !later.holds_own_link {
            strays.push(later);
            continue;
        }
        match later.opening(source) {
            Some(true) => opened.push(later),
            Some(false) => {}
            None => unreadable = Some(later.witness),
        }
    }
    if ran_last && opened.len() == 1 {
        strays.append(&mut opened);
    }
    for later in opened.iter().rev() {
        others.pass_over(source, trunk, later)?;
    }
    if let Some(name) = unreadable.filter(|_| !ran_last) {
        let problem = "it belongs to a later identity, which may have opened";
        return Err(Error::damaged(place(source, name), name.first(), problem));
    }
    let describe = |stray: Identity| {
        format!(
            "{} claims that identity {} (epoch {}) came after identity {supplied}, and nothing \
             bears that out, so it is ignored; find out who put it there, and move it away",
            stray.file(source),
            stray.fingerprint(),
            stray.epoch
        )
    };
    let warn = |stray| Warning::new(Code::StrayFile, describe(stray));
    others.warnings.extend(strays.into_iter().map(warn));
    Ok(others)
}

/// Says why the source holds no open segment of the anchor's, and gives the newest epoch of the
/// anchor's ledger that it does hold. `archived` is an identity that only its runs show.
pub(crate) fn without_a_log(
    source: &dyn FileSource,
    anchor: &Anchor,
    archived: Option<Identity>,
) -> Result<(Error, Option<Epoch>), Error> {
    let (supplied, mut known) = (anchor.fingerprint(), identities(source)?);
    known.extend(archived);
    known.sort_by_key(|identity| identity.epoch);
    known.retain(|identity| identity.holds_own_link);
    let epoch = known.iter().find_map(|other| match other.parent() {
        _ if other.fingerprint() == supplied => Some((other.ledger, other.epoch.0)),
        Some(parent) if parent == anchor.key() => {
            Some((other.ledger, other.epoch.0.checked_sub(1)?))
        }
        _ => None,
    });
    // Another ledger's files say nothing about this one.
    let ledger = epoch.map(|(ledger, _)| ledger);
    let ledger = ledger.or(anchor.minted_for().map(|(ledger, _)| ledger));
    if known.iter().any(|other| Some(other.ledger) == ledger) {
        known.retain(|other| Some(other.ledger) == ledger);
    }
    let has_opened = |other: &&Identity| other.opening(source) == Some(true);
    let opened = known.iter().rev().find(has_opened);
    let ran_last =
        matches!(HighWaterMark::read(source), Ok(Some(mark)) if mark.identity == supplied);
    // A disk that was catching up may hold an ancestor's segments and none of this identity's.
    let supersedes = |other: &&Identity| {
        other.fingerprint() != supplied && epoch.is_some_and(|(_, epoch)| other.epoch.0 >= epoch)
    };
    let newest = opened.or(known.last());
    let error = match opened.filter(supersedes) {
        Some(later) if !ran_last => stale(source, supplied, later),
        _ if epoch.is_some() || ran_last => Error::NoLog {
            identity: supplied,
            place: source.label(),
            last: sealed_end(source)?,
        },
        _ => Error::unknown(anchor, source.label(), newest),
    };
    let own = newest.filter(|newest| ledger.is_none_or(|ledger| ledger == newest.ledger));
    Ok((error, own.map(|newest| newest.epoch)))
}

fn stale(source: &dyn FileSource, supplied: Fingerprint, later: &Identity) -> Error {
    Error::StaleIdentity {
        supplied,
        found: later.fingerprint(),
        epoch: later.epoch,
        witness: later.file(source),
    }
}

fn sealed_end(source: &dyn FileSource) -> Result<Seqno, Error> {
    let ends = names_on(source)?.into_iter().filter_map(|name| match name {
        SegmentName::Sealed { last, .. } => Some(last),
        SegmentName::Open { .. } => None,
    });
    Ok(ends.max().unwrap_or(Seqno(0)))
}
