//! Following a service forwards, from a certificate that is held to its newest.
//!
//! ```text
//! certificate ──names──► roster ──majority signs──► roster … ──sign──► succession ──► certificate …
//!      ├───────names──► keepers ─majority signs──► keepers … ─sign──► succession ──┤
//!      └───────names──► policy … ──operators sign──► plan ──its replicas sign──► opened ───┘
//! ```
//!
//! Where there are keepers, they sign each later policy, and an approved successor too, unless its
//! plan does without them.
//!
//! Any node may supply the [`Lineage`], and none is trusted. Endorsements prove nothing forwards,
//! since anyone can mint one: here they only say why a person must decide.

mod walk;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use self::walk::Walk;
use crate::{
    Anchor, Checkpoint, Fingerprint, Halt, Hash, KeeperList, Lineage, Policy, Roster, Seqno,
    Statement,
};

/// What a caller keeps beside its certificate, so that it is never led around what it has seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Pins {
    pub roster: Option<Roster>,
    pub policy: Option<Policy>,
    pub parent: Option<Parent>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keepers: Option<KeeperList>,
}

impl Pins {
    /// Takes the list of keepers and the policy of `other`, each if it is the later of `identity`'s.
    /// A later roster says nothing of those: it may come from a node that withholds them.
    pub fn learn(&mut self, identity: Fingerprint, other: &Self) {
        let lists = other.keepers.iter().chain(&self.keepers);
        let lists = lists.filter(|list| list.identity == identity);
        self.keepers = lists.max_by_key(|list| list.version).cloned();
        // What the keepers signed outranks any version that replicas gave before those were known.
        let list = self.keepers.as_ref().map(Statement::hash);
        let policies = other.policy.iter().chain(&self.policy);
        self.policy = (policies.filter(|policy| policy.identity == identity))
            .max_by_key(|policy| (Some(policy.roster) == list, policy.version))
            .cloned();
    }
}

/// Where a caller's last step began, in case the operators abandon the successor that it led to.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parent {
    certificate: String,
    roster: Roster,
    policy: Policy,
    /// What the step's plan superseded. None if the keepers or the old replicas signed the step.
    superseded: Option<BTreeSet<Fingerprint>>,
}

impl Parent {
    /// The identity to ask for a lineage from, when a node knows nothing of the one that is held.
    pub fn identity(&self) -> Fingerprint {
        self.roster.identity
    }
}

/// Where a verified [`Lineage`] leads.
#[derive(Clone, Debug)]
pub enum Route {
    /// The keepers or the old replicas signed every step, so nothing was lost. A caller that has a
    /// [`Checkpoint`] must still find it in that identity's history before it sends a payment.
    Signed(Followed),
    /// Some step rests on the operators' approval.
    Approved(Provisional),
}

/// An identity that a caller may adopt, with what it pins from then on.
#[derive(Clone, Debug)]
pub struct Followed {
    anchor: Anchor,
    roster: Roster,
    policy: Option<Policy>,
    parent: Option<Parent>,
    keepers: Option<KeeperList>,
}

impl Followed {
    pub fn anchor(&self) -> &Anchor {
        &self.anchor
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn policy(&self) -> Option<&Policy> {
        self.policy.as_ref()
    }

    pub fn keepers(&self) -> Option<&KeeperList> {
        self.keepers.as_ref()
    }

    pub fn pins(&self) -> Pins {
        Pins {
            roster: Some(self.roster.clone()),
            policy: self.policy.clone(),
            parent: self.parent.clone(),
            keepers: self.keepers.clone(),
        }
    }
}

/// An identity that enough operators approved, and that may lack something. A bank adopts it only
/// if no replica shows that an identity which it left still commits, and through [`Self::confirm`].
#[derive(Clone, Debug)]
pub struct Provisional {
    followed: Followed,
    halt: Halt,
    forsaken: Vec<(Anchor, Roster)>,
}

impl Provisional {
    pub fn anchor(&self) -> &Anchor {
        &self.followed.anchor
    }

    pub fn roster(&self) -> &Roster {
        &self.followed.roster
    }

    /// Each identity that an approved step has left, with its last roster. It may still commit.
    pub fn forsaken(&self) -> &[(Anchor, Roster)] {
        &self.forsaken
    }

    /// The seqno after which the first loss on the way was accepted.
    pub fn lost_after(&self) -> Option<Seqno> {
        self.halt.lost_after()
    }

    /// What a bank stops with if it does not know its newest checkpoint, or chooses always to stop.
    pub fn halt(&self) -> &Halt {
        &self.halt
    }

    /// Adopts the identity if the checkpoint that it `signed` holds `seen` by `proof`. `seen` must be
    /// the newest that the bank was ever given.
    pub fn confirm(
        self,
        seen: &Checkpoint,
        signed: &[u8],
        proof: &[Hash],
    ) -> Result<Followed, Halt> {
        let newest = Checkpoint::verify(signed, self.anchor()).map_err(Halt::invalid)?;
        match newest.holds(seen, proof) {
            Ok(()) => Ok(self.followed),
            Err(_) if self.lost_after().is_some() => Err(self.halt),
            Err(diverged) => Err(diverged),
        }
    }

    /// For a mirror, a spare or a replica, which sets aside what it holds beyond the new history.
    pub fn whatever_it_lost(self) -> Followed {
        self.followed
    }
}

/// A lineage that leads nowhere by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unfollowed {
    /// What a person is told: the gravest thing that a link admits, or else `why`.
    pub halt: Halt,
    /// The check that failed.
    pub why: String,
}

impl Lineage {
    /// Verifies every step from `held`, or from its parent to a successor that supersedes it.
    pub fn verify(&self, held: &Anchor, pins: &Pins) -> Result<Route, Unfollowed> {
        let identity = held.fingerprint();
        let is_own = pins
            .roster
            .as_ref()
            .is_some_and(|own| own.identity == identity);
        let pins = if is_own { pins } else { &Pins::default() };
        let crossing = (pins.parent.as_ref()).filter(|parent| {
            self.begins_at(parent.identity())
                && self.links.iter().all(|link| link.signer() != held.key())
        });
        let (start, start_pins) = match crossing {
            None => (held.clone(), pins.clone()),
            Some(parent) => parent.start().map_err(|why| self.unfollowed(why))?,
        };
        self.claimed(&start).map_err(|halt| Unfollowed {
            why: halt.to_string(),
            halt,
        })?;
        let walk = || {
            let mut walk = Walk::begin(self, start, &start_pins)?;
            if let Some(parent) = crossing {
                walk.cross(parent, identity, pins.policy.as_ref())?;
            }
            let mut is_signed = crossing.is_none();
            while !walk.has_arrived() {
                is_signed &= walk.step()?;
            }
            Ok((std::mem::take(&mut walk.forsaken), walk.end(), is_signed))
        };
        match walk().map_err(|why| self.unfollowed(why))? {
            (_, followed, true) => Ok(Route::Signed(followed)),
            (forsaken, followed, false) => Ok(Route::Approved(Provisional {
                halt: self
                    .unfollowed("it rests on the operators' approval".into())
                    .halt,
                followed,
                forsaken,
            })),
        }
    }

    /// The same for a caller that follows only what keepers or old replicas signed.
    pub fn follow(&self, held: &Anchor, pinned: Option<&Roster>) -> Result<Followed, Halt> {
        let pins = Pins {
            roster: pinned.cloned(),
            ..Pins::default()
        };
        match self.verify(held, &pins) {
            Ok(Route::Signed(followed)) => Ok(followed),
            Ok(Route::Approved(Provisional { halt, .. })) | Err(Unfollowed { halt, .. }) => {
                Err(halt)
            }
        }
    }

    /// What a caller follows from now on, once a person has accepted `anchor`.
    pub fn accept(&self, anchor: &Anchor) -> Result<Followed, Halt> {
        let own = Self {
            links: Vec::new(),
            ..self.clone()
        };
        let walk = Walk::begin(&own, anchor.clone(), &Pins::default());
        walk.map(Walk::end).map_err(Halt::invalid)
    }

    fn begins_at(&self, identity: Fingerprint) -> bool {
        (self.links.first()).is_some_and(|link| link.claims().previous.fingerprint() == identity)
    }

    fn unfollowed(&self, why: String) -> Unfollowed {
        let admitted = self.links.iter().filter_map(Halt::claimed_by).min();
        let halt = admitted.unwrap_or_else(|| Halt::invalid(&why));
        Unfollowed { halt, why }
    }
}

impl Parent {
    fn start(&self) -> Result<(Anchor, Pins), String> {
        let anchor =
            Anchor::from_pem(self.certificate.as_bytes()).map_err(|why| why.to_string())?;
        let pins = Pins {
            roster: Some(self.roster.clone()),
            policy: Some(self.policy.clone()),
            ..Pins::default()
        };
        Ok((anchor, pins))
    }
}
