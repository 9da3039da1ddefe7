//! The walker: from the anchor back through the endorsements of every earlier identity.
//!
//! The anchor's signature fixes its own link. Each link fixes, by hash, the one before it, and by
//! a root, everything that its parent epoch holds. So the one signature fixes the whole history,
//! and retired keys are worthless: whatever else they sign is not on the path, and is skipped.
//!
//! Invariant: a [`Chain`]'s links run oldest first through consecutive epochs with ranges that
//! meet exactly, and the last is signed by the anchor. Walking takes time linear in the links.

use std::collections::HashMap;

use crate::{Anchor, Endorsement, Epoch, Error, Hash, Link, PublicKey, Result, Seqno, TrustedRoot};

/// Links that have been verified back from an anchor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    anchor: PublicKey,
    links: Vec<Link>,
    ignored: usize,
}

impl Chain {
    /// Walks `links`, given oldest first, until the end of epoch `back_to` is endorsed. The
    /// anchor's own link is always needed, unless there are no links at all and `back_to` is 0:
    /// that gives the empty chain of a genesis identity, which endorses nothing.
    pub fn walk(anchor: &Anchor, links: &[Link], back_to: Epoch) -> Result<Self> {
        if links.is_empty() && back_to == Epoch(0) {
            return Ok(Self::genesis(anchor));
        }
        Self::walk_until(anchor, links, |claims| claims.epoch <= back_to.next())
    }

    /// Walks `links`, given oldest first, back to the epoch that holds `seqno`.
    pub fn walk_to_seqno(anchor: &Anchor, links: &[Link], seqno: Seqno) -> Result<Self> {
        Self::walk_until(anchor, links, |claims| claims.first <= seqno)
    }

    /// The chain of an identity that has no parent. It endorses nothing.
    pub fn genesis(anchor: &Anchor) -> Self {
        Self {
            anchor: anchor.key(),
            links: Vec::new(),
            ignored: 0,
        }
    }

    fn walk_until(
        anchor: &Anchor,
        offered: &[Link],
        far_enough: impl Fn(&Endorsement) -> bool,
    ) -> Result<Self> {
        let mut places: HashMap<Hash, Vec<usize>> = HashMap::new();
        for (place, link) in offered.iter().enumerate() {
            places.entry(link.hash()).or_default().push(place);
        }
        let mut place = anchors_link(anchor, offered)?;
        let mut links = Vec::new();
        loop {
            let link = &offered[place];
            check_shape(link.claims())?;
            links.push(link.clone());
            let wanted = link.claims().previous_link;
            let Some(wanted) = wanted.filter(|_| !far_enough(link.claims())) else {
                break;
            };
            let copies = places.get(&wanted);
            let copies = copies.ok_or_else(|| absent_parent(link.claims(), offered))?;
            check_parent(&offered[copies[0]], link.claims())?;
            let earlier = copies.iter().rfind(|&&copy| copy < place);
            place = *earlier.ok_or_else(|| out_of_order(link.claims()))?;
        }
        links.reverse();
        Ok(Self {
            anchor: anchor.key(),
            ignored: places.len() - links.len(),
            links,
        })
    }

    /// The chain of `anchor`, a new identity whose `link` endorses this chain's anchor. The same
    /// as walking again, without checking every old link again.
    pub fn extend(&self, anchor: &Anchor, link: Link) -> Result<Self> {
        anchors_link(anchor, std::slice::from_ref(&link))?;
        let claims = link.claims();
        check_shape(claims)?;
        if claims.previous != self.anchor
            || claims.previous_link != self.links.last().map(Link::hash)
        {
            return Err(wrong_parent(claims));
        }
        if let Some(parent) = self.links.last() {
            check_parent(parent, claims)?;
        }
        let mut chain = self.clone();
        chain.anchor = anchor.key();
        chain.links.push(link);
        Ok(chain)
    }

    /// The key that the walk started from.
    pub fn anchor(&self) -> PublicKey {
        self.anchor
    }

    /// The anchor's epoch.
    pub fn epoch(&self) -> Epoch {
        let newest = self.links.last();
        newest.map_or(Epoch(0), |link| link.claims().epoch)
    }

    /// The links on the path, oldest first.
    pub fn links(&self) -> &[Link] {
        &self.links
    }

    /// Whether the anchor is a drill's identity, which must leave the real service and its archive
    /// alone.
    pub fn is_drill(&self) -> bool {
        (self.links().last()).is_some_and(|link| link.claims().completeness.is_drill())
    }

    /// The links that join `seqno`'s epoch to the anchor: what a sidecar for it holds.
    pub fn links_since(&self, seqno: Seqno) -> &[Link] {
        &self.links[self
            .links
            .partition_point(|link| link.claims().last < seqno)..]
    }

    /// How many distinct links were offered that are not on the path.
    pub fn ignored(&self) -> usize {
        self.ignored
    }

    /// What `epoch`'s successor says of it, if the walk reached that far.
    pub fn endorsement_of(&self, epoch: Epoch) -> Option<&Endorsement> {
        let oldest = self.links.first()?.claims().epoch.0 - 1;
        let place = usize::try_from(epoch.0.checked_sub(oldest)?).ok()?;
        self.links.get(place).map(Link::claims)
    }

    /// The key of `epoch`, which may be the anchor's own.
    pub fn key_of(&self, epoch: Epoch) -> Option<PublicKey> {
        let retired = self.endorsement_of(epoch).map(|claims| claims.previous);
        retired.or((epoch == self.epoch()).then_some(self.anchor))
    }

    /// The last seqno of a finished epoch, and the tree's root there.
    pub fn end_of(&self, epoch: Epoch) -> Option<(Seqno, Hash)> {
        let claims = self.endorsement_of(epoch)?;
        Some((claims.last, claims.root))
    }

    /// The end of a finished epoch, as something to prove transactions under.
    pub fn root_of(&self, epoch: Epoch) -> Option<TrustedRoot> {
        self.endorsement_of(epoch).map(TrustedRoot::endorsed)
    }

    /// The epoch that holds `seqno`, which is the anchor's for anything past the last endorsed
    /// range. `None` if the walk did not reach back that far.
    pub fn epoch_of(&self, seqno: Seqno) -> Option<Epoch> {
        match self.links_since(seqno).first().map(Link::claims) {
            Some(claims) => (claims.first <= seqno).then(|| Epoch(claims.epoch.0 - 1)),
            None => Some(self.epoch()),
        }
    }
}

/// The last place of the one link that the anchor signed.
fn anchors_link(anchor: &Anchor, offered: &[Link]) -> Result<usize> {
    let is_anchors = |link: &Link| link.signer() == anchor.key();
    let Some(place) = offered.iter().rposition(is_anchors) else {
        // Only a sound chain is merely out of date.
        offered.iter().try_for_each(Link::check_signature)?;
        let anchor = anchor.fingerprint();
        return Err(Error::ChainShort { anchor });
    };
    offered[place].check_signature()?;
    let mut rivals = offered
        .iter()
        .filter(|link| is_anchors(link) && **link != offered[place]);
    if rivals.clone().next().is_none() {
        return Ok(place);
    }
    rivals.try_for_each(Link::check_signature)?;
    Err(Error::ChainAmbiguous(anchor.fingerprint()))
}

/// Every epoch holds a transaction, and only the genesis epoch starts at 1 and has no link.
fn check_shape(claims: &Endorsement) -> Result<()> {
    let of_genesis = claims.epoch == Epoch(1);
    let sound = claims.epoch >= Epoch(1)
        && (Seqno(1)..=claims.last).contains(&claims.first)
        && of_genesis == (claims.first == Seqno(1))
        && of_genesis == claims.previous_link.is_none();
    if sound {
        return Ok(());
    }
    Err(Error::ChainForged(format!(
        "the endorsement of epoch {}, for seqnos {} to {}, contradicts itself",
        claims.epoch, claims.first, claims.last
    )))
}

/// Checks the link that `child` names by hash against the rest of what `child` says.
fn check_parent(parent: &Link, child: &Endorsement) -> Result<()> {
    let claims = parent.claims();
    if parent.signer() != child.previous
        || claims.ledger != child.ledger
        || claims.epoch.0 != child.epoch.0 - 1
    {
        return Err(wrong_parent(child));
    }
    parent.check_signature()?;
    if claims.last.0 != child.first.0 - 1 {
        return Err(Error::ChainGapped(format!(
            "epoch {} starts at seqno {}, but the one before it ends at seqno {}",
            claims.epoch, child.first, claims.last
        )));
    }
    Ok(())
}

fn wrong_parent(child: &Endorsement) -> Error {
    Error::ChainForged(format!(
        "the endorsement offered for epoch {} is not the one that epoch {} fixed",
        child.epoch.0 - 1,
        child.epoch
    ))
}

/// The link that `child` names is not there: either something stands in its place, or nothing.
fn absent_parent(child: &Endorsement, offered: &[Link]) -> Error {
    if offered.iter().any(|link| link.signer() == child.previous) {
        return wrong_parent(child);
    }
    Error::ChainGapped(format!(
        "the endorsement of epoch {}, by identity {}, is missing",
        child.epoch.0 - 1,
        child.previous.fingerprint()
    ))
}

fn out_of_order(child: &Endorsement) -> Error {
    Error::ChainReordered(format!(
        "the endorsement of epoch {} comes after that of epoch {}",
        child.epoch.0 - 1,
        child.epoch
    ))
}
