//! Whose approval of a recovery a caller may follow, as it can check without the ledger.
//!
//! An identity's certificate names its first policy, if it has one from the start. Any other is
//! signed by a majority of the roster, once the change that calls for it is committed. Each
//! stands by itself, so a caller needs only the newest.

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
            envelope::bytes(&self.roster.0),
            self.banks_follow.to_string().into(),
            envelope::array(&self.operators, |key| envelope::bytes(&key.0)),
            self.needed.into(),
            envelope::array(&self.spares, RosterEntry::to_value),
        ]
    }
}

impl Policy {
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
    /// The identity's policy in force. Any node can withhold a newer one, so one that is invalid is
    /// no worse, and is passed over.
    ///
    /// A thief holds the keys of four machines that were replaced one by one. They are a majority
    /// of an old roster, and sign a policy that names his operators. A caller who has pinned a
    /// later roster takes no new policy from an earlier one.
    pub fn newest_policy(&self, offered: &'a [Signed<Policy>]) -> Option<&'a Policy> {
        let place = |roster: Hash| self.rosters.iter().position(|one| one.hash() == roster);
        let rank = |policy: &Policy| (policy.version, place(policy.roster));
        let is_newer = |offered: &&Signed<Policy>| {
            let policy = &offered.statement;
            let is_vouched = |signing: usize| {
                self.anchor.policy() == Some(policy.hash())
                    || self.rosters[signing].has_majority(&offered.signers())
            };
            Some(rank(policy)) > self.pinned_policy.map(rank)
                && (self.pinned_roster).is_none_or(|pinned| {
                    place(pinned.hash()).is_some_and(|pinned| place(policy.roster) >= Some(pinned))
                })
                && place(policy.roster).is_some_and(is_vouched)
        };
        let identity = self.anchor.fingerprint();
        let last = offered
            .iter()
            .rfind(|one| one.statement.identity == identity);
        (last.filter(is_newer).map(|newer| &newer.statement)).or(self.pinned_policy)
    }
}
