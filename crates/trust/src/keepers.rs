//! Which keepers may speak for an identity, and their word that it has ended.
//!
//! An identity's certificate names its list. Release 0.5.0 also logged lists within an identity: a
//! majority of the roster signed the first of one that began without keepers, and each list the next.
//!
//! Invariant: once an identity has a list, only keepers sign its succession and its policy. Ransomware
//! holds every replica's key, and would otherwise sign a successor that every bank would follow.

use std::collections::BTreeSet;

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::listing::{self, Listing};
use crate::succession::joined;
use crate::{
    Anchor, Fingerprint, Hash, LedgerId, Lineage, Link, RosterEntry, Signed, Statement, envelope,
};

/// The keepers of one identity, from one change to the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeeperList {
    pub ledger: LedgerId,
    /// Each identity begins with a list of its own, so a change that was signed under one does not
    /// count under another.
    pub identity: Fingerprint,
    /// One more than the list before, across identities; 1 if there is none.
    pub version: u64,
    /// The hash of the list before.
    pub previous: Option<Hash>,
    /// In order of name.
    pub keepers: Vec<RosterEntry>,
}

impl Statement for KeeperList {
    const DOMAIN: &'static str = "application/kedge.keeper-list.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::bytes(&self.ledger.0),
            envelope::bytes(&self.identity.0),
            self.version.into(),
            envelope::optional(self.previous, |hash| envelope::bytes(&hash.0)),
            envelope::array(&self.keepers, RosterEntry::to_value),
        ]
    }
}

impl KeeperList {
    /// With fewer, the loss of one keeper would stop the service.
    pub const FEWEST: usize = 3;

    /// The list that follows `previous`, under the same identity or a later one.
    pub fn after(
        previous: Option<&Self>,
        ledger: LedgerId,
        identity: Fingerprint,
        mut keepers: Vec<RosterEntry>,
    ) -> Self {
        keepers.sort();
        Self {
            ledger,
            identity,
            version: previous.map_or(1, |previous| previous.version.saturating_add(1)),
            previous: previous.map(Statement::hash),
            keepers,
        }
    }

    /// Whether this list says that it comes right after `previous`.
    pub fn follows(&self, previous: &Self) -> bool {
        self.ledger == previous.ledger
            && self.previous == Some(previous.hash())
            && Some(self.version) == previous.version.checked_add(1)
    }

    /// Whether `next` is this identity's next list, by the word of a majority of this one.
    pub fn is_replaced_by(&self, next: &Signed<Self>) -> bool {
        next.statement.follows(self)
            && next.statement.identity == self.identity
            && self.has_majority(&next.signers())
    }

    /// Whether these `lists`, oldest first, show that the successor of `parent` began with other keepers.
    pub fn changed_after(lists: &[Signed<Self>], parent: &Fingerprint) -> bool {
        let step = (lists.windows(2)).rfind(|it| it[0].statement.identity == *parent);
        step.is_some_and(|it| {
            let (old, new) = (&it[0].statement, &it[1].statement);
            new.identity != *parent && new.keepers != old.keepers
        })
    }

    /// The keepers' keys.
    pub fn keys(&self) -> BTreeSet<Fingerprint> {
        self.keepers.iter().map(|keeper| keeper.key).collect()
    }

    pub fn has_majority(&self, signers: &BTreeSet<Fingerprint>) -> bool {
        listing::reaches(&self.keys(), signers, crate::majority)
    }
}

impl Listing for KeeperList {
    const NAME: &'static str = "list of keepers";

    fn identity(&self) -> Fingerprint {
        self.identity
    }

    fn version(&self) -> u64 {
        self.version
    }

    fn has_signed(&self, word: &Signed<impl Statement>) -> bool {
        self.has_majority(&word.signers())
    }

    fn gives_way_to(&self, next: &Signed<Self>) -> bool {
        self.is_replaced_by(next)
    }
}

/// A keeper's report that it has heard nothing, for as long as the directory allows, from a leader
/// that can commit. A majority's let a listed replica or spare begin a recovery.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Silence {
    pub identity: Fingerprint,
    /// Random numbers that keepers had issued lately. Each tells by its own that the report is fresh.
    pub challenges: Vec<u64>,
    /// A recovery has fenced this keeper already, and has yet to be finished.
    pub is_fenced: bool,
}

impl Statement for Silence {
    const DOMAIN: &'static str = "application/kedge.silence.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::bytes(&self.identity.0),
            envelope::array(&self.challenges, |challenge| (*challenge).into()),
            self.is_fenced.into(),
        ]
    }
}

/// What each of the parent's keepers signs when it records a successor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperSuccession {
    pub parent: Fingerprint,
    /// The hash of the parent's last list.
    pub keepers: Hash,
    /// The change to that list may not have been released, so the one before it counts as well.
    pub mid_change: bool,
    /// The recovery's round and attempt, so that signatures from different attempts do not add up.
    pub ballot: (u64, u64),
    /// The recovery started by itself, and no operator asked for it.
    pub automatic: bool,
    /// The successor's, in PEM form.
    pub certificate: String,
    /// The successor's endorsement of the parent.
    pub link: Link,
}

impl Statement for KeeperSuccession {
    const DOMAIN: &'static str = "application/kedge.keeper-succession.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::bytes(&self.parent.0),
            envelope::bytes(&self.keepers.0),
            self.mid_change.into(),
            self.ballot.0.into(),
            self.ballot.1.into(),
            self.automatic.into(),
            self.certificate.as_str().into(),
            envelope::bytes(self.link.bytes()),
        ]
    }
}

impl Signed<KeeperSuccession> {
    /// The successor of `parent`, whose lists are `lists`, oldest first, if a majority of keepers
    /// has recorded it. Only its link says whether anything may have been lost.
    pub fn successor(&self, parent: Fingerprint, lists: &[&KeeperList]) -> Result<Anchor, String> {
        let (said, signers) = (&self.statement, self.signers());
        let counted = listing::counted(lists, said.keepers, said.mid_change)?;
        if !counted.iter().all(|list| list.has_majority(&signers)) {
            return Err("too few of its parent's keepers have signed it".into());
        }
        joined(parent, said.parent, &said.link, &said.certificate)
    }
}

impl Lineage {
    /// Whether its newest list differs from the one before.
    pub fn changes_keepers(&self) -> bool {
        matches!(&self.keeper_lists[..], [.., old, new] if old.statement.keepers != new.statement.keepers)
    }

    /// The newest list, if keepers signed every step to it from `held`, whatever each may have lost.
    /// That is all that a keeper asks, whose own ledger has the list `known`. A bank asks more: see
    /// [`Self::verify`].
    pub fn check_kept(
        &self,
        held: &Anchor,
        known: Option<&KeeperList>,
    ) -> Result<KeeperList, String> {
        self.check_kept_along(&self.links, &self.certificate, held, known)
    }

    /// The same for those of its `links` that lead from `held` to `certificate`.
    pub(crate) fn check_kept_along(
        &self,
        links: &[Link],
        certificate: &str,
        held: &Anchor,
        known: Option<&KeeperList>,
    ) -> Result<KeeperList, String> {
        let lists_of = |anchor: &Anchor, known| {
            let lists = listing::chain_of(anchor.fingerprint(), &self.keeper_lists, known)?;
            let is_named = lists
                .first()
                .is_some_and(|it| anchor.keepers() == Some(it.hash()));
            (is_named || known.is_some())
                .then_some(lists)
                .ok_or("the certificate names other keepers, or none".to_owned())
        };
        let (mut anchor, mut lists) = (held.clone(), lists_of(held, known)?);
        for link in links {
            let signed = self
                .keeper_succession_by(link)
                .ok_or("the keepers signed no succession")?;
            anchor = signed.successor(anchor.fingerprint(), &lists)?;
            lists = lists_of(&anchor, None)?;
        }
        let newest = lists
            .pop()
            .filter(|_| links.is_empty() || anchor.pem() == certificate);
        newest
            .cloned()
            .ok_or("the keepers signed another certificate".into())
    }
}
