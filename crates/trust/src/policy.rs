//! Whose approval of a recovery a caller may follow, as it can check without the ledger.
//!
//! An identity's certificate names its first policy, if it has one from the start. Any other is
//! signed by a majority of the roster, once the change that calls for it is committed.

use std::collections::BTreeSet;

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::{
    Anchor, Approval, BanksFollow, Fingerprint, Hash, Roster, RosterEntry, Signed, Statement,
    envelope,
};

/// One identity's operators, from one version of its directory to the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Policy {
    pub identity: Fingerprint,
    /// The directory's version. A new roster signs the policy again under the same one.
    pub version: u64,
    /// The hash of this identity's policy before.
    pub previous: Option<Hash>,
    /// The hash of the roster that signs it.
    pub roster: Hash,
    pub banks_follow: BanksFollow,
    pub operators: BTreeSet<Fingerprint>,
    /// How many of them must approve.
    pub needed: u32,
    /// Where to look for a successor once every replica is gone. In order of name.
    pub spares: Vec<RosterEntry>,
}

impl Statement for Policy {
    const DOMAIN: &'static str = "application/kedge.policy.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::bytes(&self.identity.0),
            self.version.into(),
            envelope::optional(self.previous, |hash| envelope::bytes(&hash.0)),
            envelope::bytes(&self.roster.0),
            self.banks_follow.to_string().into(),
            envelope::array(&self.operators, |key| envelope::bytes(&key.0)),
            self.needed.into(),
            envelope::array(&self.spares, RosterEntry::to_value),
        ]
    }
}

impl Policy {
    /// Whether this says that it comes right after `previous`, which is its identity's last.
    pub fn follows(&self, previous: Option<&Self>) -> bool {
        self.previous == previous.map(Statement::hash)
            && previous.is_none_or(|previous| previous.version <= self.version)
    }

    /// Refuses unless enough of these operators have signed `approval`, and banks follow that.
    pub fn check_signers(&self, approval: &Signed<Approval>) -> Result<(), String> {
        self.banks_follow.check(self.needed, self.operators.len())?;
        if self.banks_follow != BanksFollow::Approved {
            return Err("the service's policy lets banks follow only lossless recoveries".into());
        }
        let signed = approval.signers().intersection(&self.operators).count();
        match signed >= self.needed as usize {
            true => Ok(()),
            false => Err(format!(
                "{} operators must approve its plan, and {signed} have",
                self.needed
            )),
        }
    }
}

/// What a caller knows of one identity: its verified rosters, oldest first, and what it has pinned.
pub(crate) struct Known<'a> {
    pub anchor: &'a Anchor,
    pub rosters: &'a [&'a Roster],
    pub pinned_roster: Option<&'a Roster>,
    pub pinned_policy: Option<&'a Policy>,
}

impl<'a> Known<'a> {
    /// The identity's newest policy. Any node can withhold one, so one that is invalid is no worse,
    /// and only ends the chain.
    ///
    /// A thief holds the keys of four machines that were replaced one by one. They are a majority
    /// of an old roster, and sign a policy that names his operators. A caller who has pinned a
    /// later roster takes no new policy from an earlier one.
    pub fn newest_policy(&self, offered: &'a [Signed<Policy>]) -> Option<&'a Policy> {
        let identity = self.anchor.fingerprint();
        let hashes = Vec::from_iter(self.rosters.iter().map(|roster| roster.hash()));
        let place = |roster: Hash| hashes.iter().position(|hash| *hash == roster);
        let (mut last, mut has_pinned) = (None::<&Policy>, self.pinned_policy.is_none());
        for next in (offered.iter()).filter(|one| one.statement.identity == identity) {
            let policy = &next.statement;
            let Some(signing) = place(policy.roster) else {
                break;
            };
            let is_vouched = match self.anchor.policy().filter(|_| last.is_none()) {
                Some(named) => named == policy.hash(),
                None => self.rosters[signing].has_majority(&next.signers()),
            };
            let goes_back = last.is_some_and(|last| place(last.roster) > Some(signing));
            if !is_vouched || goes_back || !policy.follows(last) {
                break;
            }
            has_pinned |= self.pinned_policy == Some(policy);
            last = Some(policy);
        }
        let pinned_place = self.pinned_roster.and_then(|roster| place(roster.hash()));
        last.filter(|last| has_pinned && place(last.roster) >= pinned_place)
            .or(self.pinned_policy)
    }
}
