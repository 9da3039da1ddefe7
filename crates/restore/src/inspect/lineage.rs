//! The tree of identities: the anchor's verified line, and whatever else the files claim.

use std::collections::BTreeMap;

use kedge_store::{FileSource, Tail};
use kedge_trust::{
    Anchor, Chain, Completeness, Epoch, Fingerprint, LedgerId, Link, PublicKey, Seqno,
};
use serde::Serialize;

use crate::{Identity, Loss, Sources, identities};

/// One identity.
#[derive(Clone, Debug, Serialize)]
pub struct Reign {
    pub fingerprint: Fingerprint,
    pub ledger: LedgerId,
    pub epoch: Epoch,
    pub parent: Option<Fingerprint>,
    pub standing: Kinship,
    pub first: Seqno,
    /// `None` if neither its log nor a successor's endorsement is here.
    pub last: Option<Seqno>,
    /// How the recovery that made it showed its parent's ledger to be complete.
    pub completeness: Option<Completeness>,
}

/// How an identity stands to the anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kinship {
    /// The identity supplied.
    Anchor,
    /// On the anchor's verified chain.
    Endorsed,
    /// Left by a recovery that died before it opened. It holds no payment.
    Dangling,
    /// It has opened, but the anchor does not vouch for it: it is later, or of another line.
    Unendorsed,
}

impl Kinship {
    pub fn is_trusted(self) -> bool {
        matches!(self, Kinship::Anchor | Kinship::Endorsed)
    }
}

/// `chain` is the anchor's, if its log is sound. Otherwise it is walked over the links found here.
pub(super) fn reigns(
    sources: &Sources,
    anchor: &Anchor,
    chain: Option<&Chain>,
    tail: Option<&Tail>,
) -> Vec<Reign> {
    // Last comes the first source, whose word on an identity then stands.
    let mut found = Vec::new();
    for source in sources.sources.iter().rev().map(|source| &**source) {
        let known = identities(source).unwrap_or_default().into_iter();
        found.extend(known.map(|identity| (source, identity)));
    }
    let links: Vec<Link> = found
        .iter()
        .filter_map(|(_, identity)| identity.link.clone())
        .collect();
    let walked = || Chain::walk(anchor, &links, Epoch(0)).ok();
    let chain = chain
        .cloned()
        .or_else(walked)
        .unwrap_or_else(|| Chain::genesis(anchor));

    let mut reigns = BTreeMap::new();
    // The chain says all that there is to say of the anchor's ancestors, with no log read.
    let is_ancestor = |identity: &Identity| {
        chain
            .endorsement_of(identity.epoch)
            .is_some_and(|claims| claims.previous == identity.key)
    };
    for (source, identity) in found.iter().filter(|(_, identity)| !is_ancestor(identity)) {
        reigns.insert(identity.key, claimed(*source, identity, &links));
    }
    if let Some((tail, head)) = tail.map(|tail| (tail, tail.head())) {
        let own = Reign::new(head.key, head.ledger, head.link.as_ref());
        reigns.entry(head.key).or_insert(own).last = Some(tail.last_seqno());
    }
    for link in chain.links() {
        let (claims, key) = (link.claims(), link.signer());
        let parent = reigns
            .entry(claims.previous)
            .or_insert_with(|| Reign::new(claims.previous, claims.ledger, None));
        (parent.epoch, parent.standing) = (Epoch(claims.epoch.0 - 1), Kinship::Endorsed);
        (parent.first, parent.last) = (claims.first, Some(claims.last));
        let last = reigns.get(&key).and_then(|reign| reign.last);
        reigns.insert(
            key,
            Reign {
                last,
                ..Reign::new(key, claims.ledger, Some(link))
            },
        );
    }
    reigns
        .entry(anchor.key())
        .and_modify(|reign| reign.standing = Kinship::Anchor);
    let mut reigns: Vec<Reign> = reigns.into_values().collect();
    reigns.sort_by_key(|reign| {
        (
            reign.epoch,
            reign.standing != Kinship::Dangling,
            reign.standing.is_trusted(),
        )
    });
    reigns
}

/// What the files say of an identity, unverified.
fn claimed(own: &dyn FileSource, identity: &Identity, links: &[Link]) -> Reign {
    let log = Tail::read(own, &identity.fingerprint()).ok().flatten();
    let endorsed = links
        .iter()
        .map(Link::claims)
        .filter(|claims| claims.previous == identity.key);
    let endorsed = endorsed.map(|claims| claims.last).max();
    let opened = log
        .as_ref()
        .is_none_or(|log| log.has_opened() || log.damage.is_some());
    Reign {
        epoch: identity.epoch,
        standing: if opened {
            Kinship::Unendorsed
        } else {
            Kinship::Dangling
        },
        last: log.map(|log| log.last_seqno()).or(endorsed),
        ..Reign::new(identity.key, identity.ledger, identity.link.as_ref())
    }
}

impl Reign {
    /// The loss that was accepted to open it, if the anchor vouches for it.
    pub fn loss(&self) -> Option<Loss> {
        let completeness = self.completeness.filter(|_| self.standing.is_trusted())?;
        Loss::of(self.epoch, self.fingerprint, completeness)
    }

    /// The identity that signed `link`, or else a genesis identity.
    fn new(key: PublicKey, ledger: LedgerId, link: Option<&Link>) -> Self {
        let claims = link.map(Link::claims);
        Reign {
            fingerprint: key.fingerprint(),
            ledger,
            epoch: claims.map_or(Epoch(0), |claims| claims.epoch),
            parent: claims.map(|claims| claims.previous.fingerprint()),
            standing: Kinship::Unendorsed,
            first: claims.map_or(Seqno(1), |claims| claims.last.next()),
            last: None,
            completeness: claims.map(|claims| claims.completeness),
        }
    }
}
