//! Which plans one operator's key may sign, given those that it has signed before.
//!
//! Banks follow an approved recovery with nobody in between, so two of one identity are a fork. Any
//! two approvals share a key, so it is enough that each key refuses a rival of its own earlier ones.

use std::collections::BTreeSet;

use kedge_books::{Change, Plan, Proposal};
use kedge_trust::BanksFollow::Lossless;
use kedge_trust::{BanksFollow, Fingerprint, supersedes_more};
use serde::{Deserialize, Serialize};

/// What is remembered of a plan that a key has signed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Consent {
    pub identity: Fingerprint,
    pub version: u64,
    /// The plan's hash, by which `--supersede` can name it.
    pub plan: Fingerprint,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// What it supersedes, and whether banks may follow it by its approvals. If they may follow
    /// neither of two, only the old replicas can lead them, and those choose one by themselves.
    Recovery(BTreeSet<Fingerprint>, BanksFollow),
    /// A change of the spares or the sites.
    MovesSites,
    Change,
}

impl Consent {
    pub fn to(proposal: &Proposal) -> Self {
        let kind = match &proposal.plan {
            Plan::Recovery(plan) => Kind::Recovery(plan.supersedes.clone(), plan.banks_follow),
            Plan::Changes(changes) | Plan::ForcedChanges(changes)
                if changes.iter().any(Change::moves_sites) =>
            {
                Kind::MovesSites
            }
            Plan::Changes(_) | Plan::ForcedChanges(_) | Plan::Drill(_) => Kind::Change,
        };
        Self {
            identity: proposal.identity,
            version: proposal.version,
            plan: Fingerprint(proposal.plan.hash().0),
            kind,
        }
    }

    /// The last of `signed`, which are oldest first, that forbids this one. The operator has said
    /// that the plans with the hashes `abandoned` will never be carried out.
    ///
    /// Two sites are cut off from the others. The operators there add spares and pay on,
    /// while those here approve a recovery. Each side's banks follow their own.
    pub fn rival<'a>(
        &self,
        signed: &'a [Self],
        abandoned: &BTreeSet<Fingerprint>,
    ) -> Option<&'a Self> {
        let is_rival = |&(place, earlier): &(usize, &Self)| {
            let is_open = earlier.version == self.version && !abandoned.contains(&earlier.plan);
            match (&earlier.kind, &self.kind) {
                _ if earlier.identity != self.identity || earlier == self => false,
                (Kind::Recovery(_, Lossless), Kind::Recovery(_, Lossless)) => false,
                (Kind::Recovery(before, _), Kind::Recovery(now, _)) => {
                    !supersedes_more(now, before) && !self.outlives(earlier, &signed[place..])
                }
                (Kind::MovesSites, Kind::Recovery(now, _)) => {
                    is_open && !now.contains(&earlier.plan)
                }
                (Kind::Recovery(..), Kind::MovesSites) => is_open,
                _ => false,
            }
        };
        let found = signed.iter().enumerate().rfind(is_rival);
        found.map(|(_, earlier)| earlier)
    }

    /// Whether the key has `since` agreed to a change that makes `earlier` lapse, and this plan
    /// comes after that change. Its holder then took the identity to be in service.
    fn outlives(&self, earlier: &Self, since: &[Self]) -> bool {
        since.iter().any(|change| {
            !matches!(change.kind, Kind::Recovery(..))
                && change.identity == self.identity
                && (earlier.version..self.version).contains(&change.version)
        })
    }
}
