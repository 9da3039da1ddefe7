//! The identities that a source knows, by what its files claim. Nothing here is trusted.

use std::collections::BTreeMap;

use kedge_reader::{place, read_all};
use kedge_store::{
    Entry, FileSource, Head, Sealed, SegmentFile, SegmentName, Tail, UNSEALED, Unsealed,
    UnsealedName,
};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Epoch, Fingerprint, LedgerId, Link, PublicKey, Seqno};

use crate::Error;
use crate::signed::holds_own_link;

/// An identity with more files than this is taken to have been used.
const MOST_IDLE_FILES: usize = 256;

/// What a segment's head claims about the identity that wrote it.
#[derive(Clone, Debug)]
pub struct Identity {
    pub key: PublicKey,
    pub ledger: LedgerId,
    pub epoch: Epoch,
    /// Its endorsement of its parent; `None` at genesis.
    pub link: Option<Link>,
    /// Whether that endorsement is the one that its epoch needs, under its own signature.
    pub(crate) holds_own_link: bool,
    /// The newest of its segments that was looked at.
    pub(crate) witness: SegmentName,
    /// The archive's run of that segment, if that is what was read.
    run: Option<UnsealedName>,
}

impl Identity {
    fn read(source: &dyn FileSource, name: SegmentName) -> Option<Self> {
        let head = Head::read(source, &name.to_string()).ok()?;
        let is_named_for_it = match name {
            SegmentName::Open { .. } => name == head.open_name(),
            SegmentName::Sealed { first, .. } => first == head.first(),
        };
        is_named_for_it.then(|| Identity::of(head, name, None))
    }

    /// The identity that uploaded `run`, if its head holds up.
    pub(crate) fn of_run(source: &dyn FileSource, run: &UnsealedName) -> Option<Self> {
        let head = Head::read(source, &run.to_string()).ok()?;
        let (name, identity) = (head.open_name(), head.key.fingerprint());
        let is_named_for_it = (run.epoch, run.identity) == (head.epoch, (&identity).into());
        Some(Identity::of(head, name, Some(run.clone())))
            .filter(|identity| is_named_for_it && identity.holds_own_link)
    }

    fn of(head: Head, witness: SegmentName, run: Option<UnsealedName>) -> Self {
        Identity {
            holds_own_link: holds_own_link(&head),
            key: head.key,
            ledger: head.ledger,
            epoch: head.epoch,
            link: head.link,
            witness,
            run,
        }
    }

    /// How a message names the file that it was read from.
    pub(crate) fn file(&self, source: &dyn FileSource) -> String {
        match &self.run {
            Some(run) => place(source, run),
            None => place(source, self.witness),
        }
    }

    /// The newest of its entries that `source` shows. Nothing is verified.
    pub(crate) fn log(&self, source: &dyn FileSource) -> Option<Tail> {
        match (&self.run, self.witness) {
            (Some(run), _) => {
                let Unsealed { head, entries } = Unsealed::read(source, run).ok()?;
                Some(Tail::new(head, entries))
            }
            (None, SegmentName::Open { .. }) => Tail::read(source, &self.fingerprint()).ok()?,
            (None, name) => {
                let sealed = Sealed::open_end(source, &name.to_string()).ok()?;
                Some(Tail::new(
                    sealed.head().clone(),
                    sealed.entries(source).ok()?,
                ))
            }
        }
    }

    /// Whether `source` has its history from seqno `after` on, and no payment is in that.
    pub(crate) fn is_idle_after(&self, source: &dyn FileSource, after: Seqno) -> bool {
        let check = || {
            let log = self.log(source)?;
            has_no_payment(log.entries())?;
            if let Some(newest) = &self.run {
                let start = UnsealedName::before(newest.epoch, newest.identity);
                let names = source.list_after(UNSEALED, &start, MOST_IDLE_FILES).ok()?;
                let runs = names.iter().filter_map(|name| UnsealedName::parse(name));
                let runs = Vec::from_iter(runs.filter(|run| run.identity == newest.identity));
                (runs.len() < MOST_IDLE_FILES).then_some(())?;
                for run in &runs {
                    has_no_payment(&Unsealed::read(source, run).ok()?.entries)?;
                }
            }
            let mut head = log.head().clone();
            for _ in 0..MOST_IDLE_FILES {
                if head.start.seqno() <= after {
                    return Some(());
                }
                let sealed = Sealed::open_end(source, &head.earlier.last()?.to_string()).ok()?;
                has_no_payment(&sealed.entries(source).ok()?)?;
                head = sealed.head().clone();
            }
            None
        };
        check().is_some()
    }

    /// A service uploads none, so one in an archive was copied there.
    pub(crate) fn is_in_open_segment(&self) -> bool {
        self.run.is_none() && matches!(self.witness, SegmentName::Open { .. })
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
    pub(crate) fn opening(&self, source: &dyn FileSource) -> Option<bool> {
        match self.witness {
            // Only an identity that has opened uploads.
            _ if self.run.is_some() => Some(true),
            SegmentName::Open { .. } => match Tail::read(source, &self.fingerprint()).ok()? {
                Some(tail) if tail.has_opened() => Some(true),
                Some(Tail {
                    damage: Some(_), ..
                }) => None,
                _ => Some(false),
            },
            SegmentName::Sealed { .. } => {
                let sealed = Sealed::open_end(source, &self.witness.to_string());
                Some(sealed.ok()?.summary().last_id.term.0 >= 1)
            }
        }
    }
}

fn has_no_payment<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Option<()> {
    use Kind::{Change, Endorsement, Evidence};
    let is_upkeep = |leaf: &[u8]| matches!(leaf::kind(leaf), Some(Endorsement | Change | Evidence));
    let mut blocks = entries.into_iter().filter_map(Entry::block);
    blocks
        .all(|block| block.records().all(is_upkeep))
        .then_some(())
}

/// The tree of identities on a source, dangling branches included, in the order of their epochs.
/// It costs one small read an identity.
pub fn identities(source: &dyn FileSource) -> Result<Vec<Identity>, Error> {
    identities_with(source, None)
}

/// The same, with the ancestors of `other`, which may be no tip: its branch may have been outgrown.
pub(crate) fn identities_with(
    source: &dyn FileSource,
    other: Option<&Identity>,
) -> Result<Vec<Identity>, Error> {
    let names = names_on(source)?;
    let by_end: BTreeMap<_, _> = names
        .iter()
        .filter_map(|name| match *name {
            SegmentName::Sealed { last, root, .. } => Some(((last, root), *name)),
            SegmentName::Open { .. } => None,
        })
        .collect();
    let mut found = BTreeMap::new();
    let mut pending = tips(source, &names);
    found.extend(pending.iter().map(|tip| (tip.fingerprint(), tip.clone())));
    pending.extend(other.cloned());
    while let Some(child) = pending.pop() {
        let unseen = child
            .link
            .as_ref()
            .map(Link::claims)
            .filter(|claims| !found.contains_key(&claims.previous.fingerprint()));
        let file = unseen.and_then(|claims| by_end.get(&(claims.last, (&claims.root).into())));
        // Its last segment may have been lost before it was uploaded. Its runs have its link too.
        let by_run = || {
            let claims = unseen.filter(|_| other.is_some())?;
            let epoch = Epoch(claims.epoch.0.checked_sub(1)?);
            let start = UnsealedName::before(epoch, (&claims.previous.fingerprint()).into());
            let newest = source.list_after(UNSEALED, &start, 1).ok()?.pop()?;
            Identity::of_run(source, &UnsealedName::parse(&newest)?)
                .filter(|it| it.key == claims.previous)
        };
        if let Some(parent) = file
            .and_then(|file| Identity::read(source, *file))
            .or_else(by_run)
            && found.insert(parent.fingerprint(), parent.clone()).is_none()
        {
            pending.push(parent);
        }
    }
    let mut found: Vec<_> = found.into_values().collect();
    found.sort_by_key(|identity| identity.epoch);
    Ok(found)
}

/// The identities with an open segment among `names`, and that of the newest sealed one, oldest
/// first.
pub(crate) fn tips(source: &dyn FileSource, names: &[SegmentName]) -> Vec<Identity> {
    let (open, sealed): (Vec<_>, Vec<_>) = names
        .iter()
        .partition(|name| matches!(name, SegmentName::Open { .. }));
    let ends: Vec<_> = sealed.last().copied().into_iter().chain(open).collect();
    let mut tips: Vec<_> = read_all(&ends, |name| Identity::read(source, *name))
        .into_iter()
        .flatten()
        .collect();
    tips.sort_by_key(|tip| tip.epoch);
    tips
}

/// The names of all segments on a source, in order.
pub(crate) fn names_on(source: &dyn FileSource) -> Result<Vec<SegmentName>, Error> {
    let files = SegmentFile::list(source).map_err(|error| Error::reading(source, Seqno(0), error));
    Ok(files?.into_iter().map(|file| file.name).collect())
}

/// The names of the open segments alone, which a node's disk knows without a listing.
pub(crate) fn open_names(source: &dyn FileSource) -> Result<Vec<SegmentName>, Error> {
    SegmentName::list_open(source).map_err(|error| Error::reading(source, Seqno(0), error))
}
