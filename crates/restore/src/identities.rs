//! The identities that a data directory knows, and which of its logs belongs to an anchor.
//!
//! Nothing here is verified: anyone can mint a key and endorse an old one. So what is found here
//! can only make a restore refuse, never make it accept.

use std::collections::BTreeMap;
use std::iter::successors;

use kedge_store::{FileSource, Head, HighWaterMark, Sealed, SegmentFile, SegmentName, Tail};
use kedge_trust::{Anchor, Epoch, Fingerprint, LedgerId, Link, PublicKey, Seqno};

use crate::Error;
use crate::prefetch::read_all;

/// What a segment's head claims about the identity that wrote it.
#[derive(Clone, Debug)]
pub struct Identity {
    pub key: PublicKey,
    pub ledger: LedgerId,
    pub epoch: Epoch,
    /// Its endorsement of its parent; `None` at genesis.
    pub link: Option<Link>,
    /// The newest of its segments that was looked at.
    witness: SegmentFile,
}

impl Identity {
    fn read(source: &dyn FileSource, file: &SegmentFile) -> Option<Self> {
        let Head {
            key,
            ledger,
            epoch,
            link,
            ..
        } = Head::read(source, &file.name.to_string()).ok()?;
        Some(Identity {
            key,
            ledger,
            epoch,
            link,
            witness: *file,
        })
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.key.fingerprint()
    }

    pub fn parent(&self) -> Option<PublicKey> {
        self.link.as_ref().map(|link| link.claims().previous)
    }

    /// Whether a leader was ever elected under it, as far as `source` shows. This may read its whole
    /// open log. A log that cannot be read to its end may have opened, and so counts as opened.
    pub fn has_opened(&self, source: &dyn FileSource) -> bool {
        self.opening(source).unwrap_or(true)
    }

    /// Whether it has opened, or `None` if damage hides the answer.
    fn opening(&self, source: &dyn FileSource) -> Option<bool> {
        match self.witness.name {
            SegmentName::Open { .. } => match Tail::read(source, &self.fingerprint()).ok()? {
                Some(tail) if tail.has_opened() => Some(true),
                Some(Tail {
                    damage: Some(_), ..
                }) => None,
                _ => Some(false),
            },
            SegmentName::Sealed { .. } => {
                let sealed =
                    Sealed::open(source, &self.witness.name.to_string(), self.witness.length);
                Some(sealed.ok()?.summary().last_id.term.0 >= 1)
            }
        }
    }
}

/// The tree of identities on a source, dangling branches included, in the order of their epochs.
/// It costs one small read an identity.
pub fn identities(source: &dyn FileSource) -> Result<Vec<Identity>, Error> {
    let files = list(source)?;
    let by_end: BTreeMap<_, _> = files
        .iter()
        .filter_map(|file| match file.name {
            SegmentName::Sealed { last, root, .. } => Some(((last, root), file)),
            SegmentName::Open { .. } => None,
        })
        .collect();
    let mut found = BTreeMap::new();
    let mut pending = tips(source, &files);
    found.extend(pending.iter().map(|tip| (tip.fingerprint(), tip.clone())));
    while let Some(child) = pending.pop() {
        let unseen = child
            .link
            .as_ref()
            .map(Link::claims)
            .filter(|claims| !found.contains_key(&claims.previous.fingerprint()));
        let file = unseen.and_then(|claims| by_end.get(&(claims.last, (&claims.root).into())));
        if let Some(parent) = file.and_then(|file| Identity::read(source, file))
            && found.insert(parent.fingerprint(), parent.clone()).is_none()
        {
            pending.push(parent);
        }
    }
    let mut found: Vec<_> = found.into_values().collect();
    found.sort_by_key(|identity| identity.epoch);
    Ok(found)
}

/// The anchor's own log on a source, unless the source shows that it is not the ledger's true end.
///
/// The anchor is stale if an identity of a later epoch has opened, or if it never opened itself
/// and a rival of its own epoch has.
pub fn own_log(source: &dyn FileSource, anchor: &Anchor) -> Result<Tail, Error> {
    let supplied = anchor.fingerprint();
    let tail =
        Tail::read(source, &supplied).map_err(|error| Error::reading(source, Seqno(0), error))?;
    let Some(tail) = tail else {
        return Err(without_a_log(source, supplied)?);
    };
    check_not_superseded(source, &tail)?;
    if let Some(damage) = &tail.damage {
        let file = crate::sources::place(source, &damage.file);
        return Err(Error::damaged(
            file,
            Seqno(damage.after.0 + 1),
            &damage.detail,
        ));
    }
    check_reach(source, supplied, tail.last_seqno())?;
    Ok(tail)
}

/// A later identity's damaged log may be no more than a crashed recovery's. It is passed over if the
/// directory's note shows that `tail` is the log that its node ran last. Otherwise it puts this one
/// disk in doubt, and does not speak for the others as a stale identity would.
fn check_not_superseded(source: &dyn FileSource, tail: &Tail) -> Result<(), Error> {
    let (head, supplied) = (tail.head(), tail.head().key.fingerprint());
    let is_later = |other: &&Identity| {
        let rival = other.epoch == head.epoch && other.key != head.key && !tail.has_opened();
        other.ledger == head.ledger && (other.epoch > head.epoch || rival)
    };
    let mut unreadable = None;
    for later in tips(source, &list(source)?).iter().rev().filter(is_later) {
        match later.opening(source) {
            Some(true) => return Err(stale(supplied, later)),
            Some(false) => {}
            None => unreadable = Some(later.witness.name),
        }
    }
    let ran_last =
        || matches!(HighWaterMark::read(source), Ok(Some(reach)) if reach.identity == supplied);
    match unreadable.filter(|_| !ran_last()) {
        None => Ok(()),
        Some(name) => Err(Error::damaged(
            crate::sources::place(source, name),
            name.first(),
            "it belongs to a later identity, which may have opened",
        )),
    }
}

/// The identities with an open segment, and that of the newest sealed one, oldest first.
fn tips(source: &dyn FileSource, files: &[SegmentFile]) -> Vec<Identity> {
    let (open, sealed): (Vec<_>, Vec<_>) = files
        .iter()
        .partition(|file| matches!(file.name, SegmentName::Open { .. }));
    let ends: Vec<_> = sealed.last().copied().into_iter().chain(open).collect();
    let mut tips: Vec<_> = read_all(&ends, |file| Identity::read(source, file))
        .into_iter()
        .flatten()
        .collect();
    tips.sort_by_key(|tip| tip.epoch);
    tips
}

/// Says why the source holds no open segment of `supplied`.
fn without_a_log(source: &dyn FileSource, supplied: Fingerprint) -> Result<Error, Error> {
    let known = identities(source)?;
    let opened = known
        .iter()
        .rev()
        .find(|other| other.opening(source) == Some(true));
    let reach = HighWaterMark::read(source)
        .ok()
        .flatten()
        .filter(|reach| reach.identity == supplied);
    let epoch = known.iter().find_map(|other| match other.parent() {
        _ if other.fingerprint() == supplied => Some(other.epoch.0),
        Some(parent) if parent.fingerprint() == supplied => other.epoch.0.checked_sub(1),
        _ => None,
    });
    // A disk that was catching up may hold an ancestor's segments and none of this identity's.
    let supersedes = |other: &&Identity| {
        other.fingerprint() != supplied && epoch.is_some_and(|epoch| other.epoch.0 >= epoch)
    };
    let newest = opened.or(known.last());
    Ok(match opened.filter(supersedes) {
        Some(later) if reach.is_none() => stale(supplied, later),
        _ if epoch.is_some() || reach.is_some() => Error::NoLog {
            identity: supplied,
            place: source.label(),
            last: sealed_end(source)?,
        },
        _ => Error::UnknownIdentity {
            supplied,
            place: source.label(),
            found: newest.map(|newest| (newest.fingerprint(), newest.epoch)),
        },
    })
}

/// Refuses a log that ends before the directory's note says that the ledger does. Only an
/// ancestor's note is no guide: a recovery drops what was never committed.
fn check_reach(source: &dyn FileSource, supplied: Fingerprint, found: Seqno) -> Result<(), Error> {
    let reach =
        HighWaterMark::read(source).map_err(|error| Error::reading(source, found, error))?;
    let Some(reach) = reach.filter(|reach| reach.seqno > found) else {
        return Ok(());
    };
    let known = identities(source)?;
    let parents: BTreeMap<_, _> = known
        .iter()
        .filter_map(|child| Some((child.fingerprint(), child.parent()?.fingerprint())))
        .collect();
    let ancestors = successors(parents.get(&supplied), |child| parents.get(child));
    if ancestors
        .take(parents.len())
        .any(|ancestor| *ancestor == reach.identity)
    {
        return Ok(());
    }
    Err(Error::CutShort {
        place: source.label(),
        found,
        known: reach.seqno,
    })
}

fn stale(supplied: Fingerprint, later: &Identity) -> Error {
    Error::StaleIdentity {
        supplied,
        found: later.fingerprint(),
        epoch: later.epoch,
    }
}

fn sealed_end(source: &dyn FileSource) -> Result<Seqno, Error> {
    let ends = list(source)?
        .into_iter()
        .filter_map(|file| match file.name {
            SegmentName::Sealed { last, .. } => Some(last),
            SegmentName::Open { .. } => None,
        });
    Ok(ends.max().unwrap_or(Seqno(0)))
}

fn list(source: &dyn FileSource) -> Result<Vec<SegmentFile>, Error> {
    SegmentFile::list(source).map_err(|error| Error::reading(source, Seqno(0), error))
}
