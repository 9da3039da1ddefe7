//! Whose approval of a recovery a caller may follow, as it can check without the ledger.
//!
//! An identity's certificate names its first policy, if it has one from the start. Any other is
//! signed by a majority of its keepers, or of its roster if it has none, once the change that calls
//! for it is committed. Each stands by itself, so a caller needs only the newest.
//!
//! Invariant: once an identity has keepers, no roster vouches for a policy. Ransomware holds every
//! replica's key, and would otherwise name operators of its own, who approve its successor.

use std::collections::BTreeSet;

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::listing::Listing;
use crate::{
    Anchor, Approval, BanksFollow, Fingerprint, Hash, KeeperList, Pins, Roster, RosterEntry,
    Signed, Statement, envelope,
};

/// One identity's operators, from one version of its directory to the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Policy {
    pub identity: Fingerprint,
    /// The directory's version. New signers sign the policy again under the same one.
    pub version: u64,
    /// The hash of the list of keepers that signs it, or without keepers of the roster.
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

/// What a caller knows of one identity: its verified rosters and lists of keepers, oldest first, and
/// what it has pinned.
pub(crate) struct Known<'a> {
    pub anchor: &'a Anchor,
    pub rosters: &'a [&'a Roster],
    pub keepers: &'a [&'a KeeperList],
    pub pins: &'a Pins,
}

impl<'a> Known<'a> {
    /// The identity's policy in force. Any node can withhold a newer one, so one that is invalid is
    /// no worse, and is passed over.
    pub fn newest_policy(&self, offered: &'a [Signed<Policy>]) -> Option<&'a Policy> {
        let (identity, pins) = (self.anchor.fingerprint(), self.pins);
        let is_newer = |offered: &&Signed<Policy>| match self.keepers {
            [] => self.is_newer(offered, self.rosters, pins.roster.as_ref()),
            // The certificate's own may be older than any list.
            _ if pins.policy.is_none() && self.is_named(&offered.statement) => true,
            lists => self.is_newer(offered, lists, pins.keepers.as_ref()),
        };
        let last = (offered.iter()).rfind(|one| one.statement.identity == identity);
        (last.filter(is_newer).map(|newer| &newer.statement)).or(pins.policy.as_ref())
    }

    /// Whether one of `chain`, from the `pinned` one on, vouches for `offered`, and it is later than
    /// any pinned policy of theirs.
    ///
    /// A thief holds the keys of four machines that were replaced one by one. They are a majority
    /// of an old roster, and sign a policy that names his operators. A caller who has pinned a
    /// later roster takes no new policy from an earlier one.
    fn is_newer<L: Listing>(
        &self,
        offered: &Signed<Policy>,
        chain: &[&L],
        pinned: Option<&L>,
    ) -> bool {
        let place = |hash: Hash| chain.iter().position(|one| one.hash() == hash);
        let rank = |policy: &Policy| Some((policy.version, place(policy.roster)?));
        let (policy, oldest) = (
            &offered.statement,
            pinned.map_or(Some(0), |it| place(it.hash())),
        );
        let is_vouched = |(signing, oldest): (usize, usize)| {
            signing >= oldest && (self.is_named(policy) || chain[signing].has_signed(offered))
        };
        rank(policy) > self.pins.policy.as_ref().and_then(rank)
            && place(policy.roster).zip(oldest).is_some_and(is_vouched)
    }

    fn is_named(&self, policy: &Policy) -> bool {
        self.anchor.policy() == Some(policy.hash())
    }
}
