//! Tells a successor of the anchor from a later epoch on a branch that was abandoned.
//!
//! An epoch's number says nothing: operators who go back to an earlier certificate use numbers
//! again, and so does a clone. Nothing here makes a restore accept a file. It only decides whether
//! an identity that has opened is a reason to refuse the anchor, or a reason to warn.

use std::collections::BTreeMap;
use std::iter::successors;

use kedge_reader::Reader;
use kedge_rules::histories::{self, Sighting};
use kedge_rules::quorum::Quorum;
use kedge_store::{FileSource, HighWaterMark, Tail};
use kedge_trust::{Anchor, Checkpoint, Fingerprint, Link};

use crate::Fork;
use crate::history::History;
use crate::identities::{Identity, identities_with};

/// The anchor's side of every comparison.
pub(crate) struct Trunk<'a> {
    pub reader: &'a Reader,
    pub anchor: &'a Anchor,
    pub tail: &'a Tail,
    pub supersedes: &'a [Fingerprint],
    pub only_descendants: bool,
}

/// A branch that the anchor's history leaves behind.
pub(crate) struct Abandoned {
    pub message: String,
    /// Set if it parts from the anchor's own epoch, so that no recovery has recorded its loss yet.
    pub fork: Option<Fork>,
}

impl Trunk<'_> {
    /// The fork, if `other` is of no later epoch, is no ancestor, and went on after this history ended.
    ///
    /// The operators go back behind a recovery, and pay on. In the next disaster they have only an old copy
    /// of their folder, with the certificate that they abandoned. Its loss begins where the two part.
    pub fn outlived_by(&self, source: &dyn FileSource, other: &Identity) -> Option<Abandoned> {
        let log = other.log(source)?;
        let trunk = History::of_log(self.reader, self.tail);
        let branch = History::of_log(self.reader, &log);
        (branch.last_time()? > trunk.last_time()?).then_some(())?;
        let chain = self.reader.chain(self.anchor, self.tail.head(), &[]).ok()?;
        let is_ancestor = (chain.links().iter()).any(|link| link.claims().previous == other.key);
        other.link.as_ref().filter(|_| !is_ancestor)?;
        let (place, after) = (other.file(source), trunk.shared_with(&branch));
        let message = format!(
            "{place} belongs to identity {}, on a branch that parts from this history after seqno \
             {after} and has LATER transactions. If the service went on there, use that certificate",
            other.fingerprint()
        );
        let end = branch.at(branch.last()).ok()??;
        let fork = Some(Fork { place, after, end });
        Some(Abandoned { message, fork })
    }

    /// `None` if `later`, which has opened, may be where the service went on.
    pub fn has_abandoned(&self, source: &dyn FileSource, later: &Identity) -> Option<Abandoned> {
        let known = identities_with(source, Some(later)).ok()?.into_iter();
        let known = known.filter_map(|identity| identity.link);
        let chain = self.reader.chain(self.anchor, self.tail.head(), &[]).ok()?;
        let links: BTreeMap<_, _> = (known.chain(chain.links().iter().cloned()))
            .map(|link| (link.signer().fingerprint(), link))
            .collect();
        let line = |last: Option<&Link>| {
            let parent = |link: &Link| links.get(&link.claims().previous.fingerprint()).cloned();
            Vec::from_iter(successors(last.cloned(), parent).take(links.len() + 1))
        };
        let (own, theirs) = (
            line(self.tail.head().link.as_ref()),
            line(later.link.as_ref()),
        );
        let own_from = |parent| {
            own.iter()
                .map(Link::claims)
                .find(|own| own.previous == parent)
        };
        let parting = theirs.iter().position(|link| {
            let parent = link.claims().previous;
            parent == self.anchor.key() || own_from(parent).is_some()
        })?;
        let is_superseded = (theirs[..=parting].iter())
            .any(|link| self.supersedes.contains(&link.signer().fingerprint()));
        let theirs = theirs[parting].claims();
        let own = own_from(theirs.previous);

        let log = later.log(source)?;
        let trunk = History::of_log(self.reader, self.tail);
        let branch = History::of_log(self.reader, &log);
        let outlived = || (trunk.last_time().zip(branch.last_time())).is_some_and(|(a, b)| a > b);
        let ran_last = || {
            let mark = HighWaterMark::read(source).ok().flatten();
            mark.is_some_and(|mark| mark.identity == self.anchor.fingerprint())
        };
        let endorsed = Checkpoint {
            seqno: theirs.last,
            root: theirs.root,
        };
        let place = later.file(source);
        let voters = (self.tail.membership()).map(|(_, all)| Quorum::of(&all).voters().len());
        let parting = || match trunk.holds(endorsed) {
            Ok(true) => endorsed.seqno,
            _ => trunk.shared_with(&branch),
        };
        let sighting = Sighting {
            voters: voters.unwrap_or_default(),
            has_disks: self.only_descendants,
            was_copied_in: later.is_in_open_segment(),
        };
        // One that has paid may be where the operators themselves went on.
        if own.is_none()
            && histories::may_be_a_copys(theirs, sighting)
            && later.is_idle_after(source, parting())
        {
            let message = format!(
                "{place} belongs to identity {}, which took over a copy of this ledger and shows no \
                 payment. So it is passed over; find out who put it there",
                later.fingerprint()
            );
            return Some(Abandoned {
                message,
                fork: None,
            });
        }
        let links = (own.map(|own| own.completeness), theirs.completeness);
        let is_abandoned = (self.only_descendants && own.is_some())
            || histories::is_abandoned(links, ran_last, outlived);
        if !(is_superseded || (is_abandoned && self.tail.has_opened())) {
            return None;
        }
        let after = parting();
        let message = format!(
            "{place} belongs to identity {} (epoch {}), on a branch that parts from this history \
             after seqno {after} and was left behind; its transactions are not in this ledger",
            later.fingerprint(),
            later.epoch
        );
        let end = branch.at(branch.last()).ok()??;
        Some(Abandoned {
            message,
            fork: own.is_none().then_some(Fork { place, after, end }),
        })
    }
}
