//! A recovery as the operators approve it, and the new replicas' word that it has opened.
//!
//! Together they deliver the next anchor when the old replicas are not there to sign.

use std::collections::{BTreeMap, BTreeSet};

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::{
    Anchor, Approval, BanksFollow, Checkpoint, Completeness, Fingerprint, Hash, RosterEntry, Seqno,
    Signed, Statement, envelope, spare_majority,
};

/// All that an [`Approval`] of a recovery allows. That names it by its hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryPlan {
    /// Exactly the replicas of the new identity.
    pub onto: Vec<RosterEntry>,
    /// The site of each node that names one, by its name. See also [`Self::new_keepers`].
    pub sites: BTreeMap<String, String>,
    /// How many sites must have a payment from then on, if the plan sets that.
    pub sites_needed: Option<u32>,
    /// The new history holds at least this.
    pub floor: Option<Checkpoint>,
    pub disks_intact: bool,
    pub accept_loss_after: Option<Seqno>,
    /// Go on although a configured archive cannot be read.
    pub without_archive: bool,
    /// The earlier successors of this identity, or the hashes of their plans, that are abandoned.
    pub supersedes: BTreeSet<Fingerprint>,
    /// Whether banks may follow it by its approvals. An operator signs no rival of such a plan.
    pub banks_follow: BanksFollow,
}

impl Statement for RecoveryPlan {
    const DOMAIN: &'static str = "application/kedge.recovery-plan.v1";

    fn fields(&self) -> Vec<Value> {
        let pair = |first: Value, second: Value| Value::Array(vec![first, second]);
        vec![
            envelope::array(&self.onto, RosterEntry::to_value),
            envelope::array(&self.sites, |(name, site)| {
                pair(name.as_str().into(), site.as_str().into())
            }),
            envelope::optional(self.sites_needed, Value::from),
            envelope::optional(self.floor, |floor| {
                pair(floor.seqno.0.into(), envelope::bytes(&floor.root.0))
            }),
            self.disks_intact.into(),
            envelope::optional(self.accept_loss_after, |after| after.0.into()),
            self.without_archive.into(),
            envelope::array(&self.supersedes, |named| envelope::bytes(&named.0)),
            self.banks_follow.to_string().into(),
        ]
    }
}

impl RecoveryPlan {
    /// Among what a plan `supersedes`, this stands for the identity's keepers. It is no field of its own,
    /// since every released verifier must compute the plan's hash.
    pub const KEEPERS: Fingerprint = Fingerprint([0xff; 32]);

    pub fn is_without_keepers(&self) -> bool {
        self.supersedes.contains(&Self::KEEPERS)
    }

    /// The keepers with which the last resort opens, in order of name. For the same reason they stand
    /// among the `sites`: each as `keeper KEY NAME`, which is longer than any node's name, with its URL.
    pub fn new_keepers(&self) -> Vec<RosterEntry> {
        let mut keepers = Vec::from_iter(self.sites.iter().filter_map(keeper_in));
        keepers.sort();
        keepers
    }

    pub fn add_new_keeper(&mut self, RosterEntry { name, url, key }: RosterEntry) {
        self.sites.insert(format!("keeper {key} {name}"), url);
    }

    /// The `sites` that are such.
    pub fn placements(&self) -> BTreeMap<String, String> {
        let placed = self.sites.iter().filter(|it| keeper_in(*it).is_none());
        (placed.map(|(name, site)| (name.clone(), site.clone()))).collect()
    }

    /// Whether a link may claim `completeness`. More history may turn up after the approvals.
    pub fn allows(&self, completeness: Completeness) -> bool {
        match completeness {
            Completeness::Quorum { .. } | Completeness::MajorityRunning { .. } => true,
            Completeness::MajorityAttested { .. } => self.disks_intact,
            Completeness::LossAccepted { after, .. } => {
                (self.accept_loss_after).is_some_and(|accepted| accepted <= after)
            }
            Completeness::Drill { .. } => false,
        }
    }

    /// Whether `replicas` are exactly this plan's, in any order.
    pub fn is_onto(&self, replicas: &[RosterEntry]) -> bool {
        BTreeSet::from_iter(&self.onto) == BTreeSet::from_iter(replicas)
    }
}

fn keeper_in((label, url): (&String, &String)) -> Option<RosterEntry> {
    let (key, name) = label.strip_prefix("keeper ")?.split_once(' ')?;
    Some(RosterEntry {
        name: name.into(),
        url: url.clone(),
        key: key.parse().ok()?,
    })
}

/// Whether a plan that `supersedes` those abandons all that an `earlier` one did, and something more.
///
/// No key signs a second plan for an identity unless this holds, and any two approvals share a key.
/// So approved plans are in one order, and callers only ever cross to a later one.
pub fn supersedes_more(
    supersedes: &BTreeSet<Fingerprint>,
    earlier: &BTreeSet<Fingerprint>,
) -> bool {
    supersedes.is_superset(earlier) && supersedes.len() > earlier.len()
}

/// A plan with the operators' signatures, which nobody has checked yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ApprovedPlan {
    pub plan: RecoveryPlan,
    pub approval: Signed<Approval>,
}

/// A replica's word that its plan's machines chose this certificate, and that it has committed
/// under it. Having stored it is not enough: it may yet be passed over for another.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Opened {
    /// The hash of the [`Approval`].
    pub approval: Hash,
    /// In PEM form.
    pub certificate: String,
}

impl Statement for Opened {
    const DOMAIN: &'static str = "application/kedge.opened.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::bytes(&self.approval.0),
            self.certificate.as_str().into(),
        ]
    }
}

impl ApprovedPlan {
    /// The identity that `opened` under this plan. Otherwise, what is wrong. Whether the operators
    /// did approve is for a [`Policy`](crate::Policy) to say.
    ///
    /// A bare majority signs, and one of them is then restored from an image and forgets it. With
    /// the rest it opens a second successor of the same plan. So it takes one more.
    pub fn successor(&self, opened: &Signed<Opened>) -> Result<Anchor, String> {
        let approval = &self.approval.statement;
        if approval.plan != self.plan.hash() || opened.statement.approval != approval.hash() {
            return Err("its plan is not the one that was approved".into());
        }
        if self.plan.banks_follow != BanksFollow::Approved {
            return Err("its plan was not approved for banks to follow".into());
        }
        let keys = BTreeSet::from_iter(self.plan.onto.iter().map(|replica| replica.key));
        let signed = opened.signers().intersection(&keys).count();
        if signed < spare_majority(keys.len()).max(1) {
            return Err("too few of its plan's replicas say that it opened".into());
        }
        Anchor::from_pem(opened.statement.certificate.as_bytes()).map_err(|why| why.to_string())
    }
}
