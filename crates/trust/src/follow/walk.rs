//! The steps from one identity to the next: signed by its keepers, or by its replicas if it has none,
//! or approved by the operators.

use std::collections::BTreeSet;

use super::{Followed, Parent, Pins};
use crate::listing::chain_of;
use crate::policy::Known;
use crate::{
    Anchor, ApprovedPlan, Fingerprint, KeeperList, Lineage, Link, Policy, Roster, Statement,
};

/// A caller on its way along a lineage.
pub(super) struct Walk<'a> {
    lineage: &'a Lineage,
    anchor: Anchor,
    /// The anchor's, oldest first, and never none.
    rosters: Vec<&'a Roster>,
    /// The anchor's, oldest first.
    keepers: Vec<&'a KeeperList>,
    policy: Option<Policy>,
    parent: Option<Parent>,
    /// Each identity that an approved step has left, with its last roster.
    pub(super) forsaken: Vec<(Anchor, Roster)>,
    /// What is still ahead.
    links: &'a [Link],
}

/// One recovery that the operators approved, through any identities that it left unopened.
struct ApprovedStep<'a> {
    approved: &'a ApprovedPlan,
    successor: Anchor,
    links: usize,
}

impl<'a> Walk<'a> {
    pub(super) fn begin(lineage: &'a Lineage, anchor: Anchor, pins: &Pins) -> Result<Self, String> {
        // A recovery through keepers may drop a roster that was never released, or an intruder's.
        // That matters only where some roster vouches for the next step.
        let is_kept = |link: &Link| {
            link.claims().may_be_followed() && lineage.keeper_succession_by(link).is_some()
        };
        let rests_on_keepers = (anchor.keepers().is_some() || pins.keepers.is_some())
            && lineage.links.first().is_some_and(is_kept);
        let pinned = pins.roster.as_ref().filter(|_| !rests_on_keepers);
        let rosters = rosters_of(lineage, &anchor, None, pinned)?;
        let keepers = keepers_of(lineage, &anchor, &rosters, pins)?;
        let known = Known {
            anchor: &anchor,
            rosters: &rosters,
            keepers: &keepers,
            pins,
        };
        Ok(Self {
            policy: known.newest_policy(&lineage.policies).cloned(),
            parent: pins.parent.clone(),
            forsaken: Vec::new(),
            links: &lineage.links,
            keepers,
            lineage,
            anchor,
            rosters,
        })
    }

    pub(super) fn end(self) -> Followed {
        Followed {
            roster: self.last_roster().clone(),
            keepers: self.keepers.last().copied().cloned(),
            anchor: self.anchor,
            policy: self.policy,
            parent: self.parent,
        }
    }

    pub(super) fn has_arrived(&self) -> bool {
        self.links.is_empty()
    }

    fn last_roster(&self) -> &'a Roster {
        self.rosters[self.rosters.len() - 1]
    }

    /// Takes the next step, and says whether the keepers or the old replicas signed it.
    pub(super) fn step(&mut self) -> Result<bool, String> {
        let epoch = self.links[0].claims().epoch;
        let (signed, approved) = (self.signed_successor(), self.approved_step());
        // A rerun goes through identities that never opened, and only the last may lack a signature.
        let is_unsigned = |link: &Link| !self.lineage.has_succession_by(link);
        let approved = approved.and_then(|step| {
            let is_needed = signed.is_err() || self.links[..step.links].iter().any(is_unsigned);
            is_needed.then_some(step).ok_or_else(String::new)
        });
        match (approved, signed) {
            (Ok(step), _) => self.take(step).map(|()| false),
            (_, Ok(successor)) => {
                let before = Some(self.last_roster()).filter(|_| self.keepers.is_empty());
                self.enter(successor, before, 1, None).map(|()| true)
            }
            (Err(unapproved), Err(unsigned)) => Err(match self.policy {
                Some(_) => format!("for epoch {epoch}, {unsigned}, and {unapproved}"),
                None => format!("for epoch {epoch}, {unsigned}"),
            }),
        }
    }

    /// Takes the step from `parent` that supersedes the identity `held`.
    ///
    /// Operators are replaced under the first successor. The retired ones then approve a second, and
    /// the parent's policy still lists them. So the policy that is held must agree as well.
    pub(super) fn cross(
        &mut self,
        parent: &Parent,
        held: Fingerprint,
        held_policy: Option<&Policy>,
    ) -> Result<(), String> {
        let step = self.approved_step()?;
        let ApprovedPlan { plan, approval } = step.approved;
        let is_later = (parent.superseded.as_ref())
            .is_some_and(|before| crate::supersedes_more(&plan.supersedes, before));
        if !is_later && !plan.supersedes.contains(&held) {
            return Err(format!("its plan does not supersede identity {held}"));
        }
        held_policy.ok_or(NO_POLICY)?.check_signers(approval)?;
        self.take(step)
    }

    fn signed_successor(&self) -> Result<Anchor, String> {
        let (link, parent) = (&self.links[0], self.anchor.fingerprint());
        let lossless = Some(link).filter(|link| link.claims().may_be_followed());
        if self.keepers.is_empty() {
            let succession = lossless.and_then(|link| self.lineage.succession_by(link));
            (succession.ok_or("the replicas signed none")?).successor(parent, &self.rosters)
        } else {
            let succession = lossless.and_then(|link| self.lineage.keeper_succession_by(link));
            (succession.ok_or("the keepers signed none")?).successor(parent, &self.keepers)
        }
    }

    fn approved_step(&self) -> Result<ApprovedStep<'a>, String> {
        let (identity, lineage) = (self.anchor.fingerprint(), self.lineage);
        let policy = self.policy.as_ref().ok_or(NO_POLICY)?;
        let approved = (lineage.plan_for(identity)).ok_or("the operators approved no plan")?;
        // A plan is approved and never used. Weeks later one operator carries it out on a backup.
        // A later version only means that its policy was lost, or never signed: the plan's machines
        // take none but the recovered directory's.
        let version = approved.approval.statement.version;
        if version < policy.version {
            return Err(format!(
                "its plan is for version {version} of the directory, whose policy is at {}",
                policy.version
            ));
        }
        policy.check_signers(&approved.approval)?;
        let opened = lineage.opened_under(approved);
        let successor = approved.successor(opened.ok_or("no replica says that it opened")?)?;
        let own = (self.links.iter()).position(|link| link.signer() == successor.key());
        let links = &self.links[..=own.ok_or("another identity opened under its plan")?];
        let is_allowed = |link: &Link| {
            approved.plan.allows(link.claims().completeness) && !link.claims().operators_replaced
        };
        let floor = approved.plan.floor.map(|floor| floor.seqno);
        if !links.iter().all(is_allowed) || Some(links[0].claims().last) < floor {
            return Err("its link admits more than its plan allows".into());
        }
        // The operators approve a recovery through the keepers, onto the same machines. A thief has
        // those machines' keys, and says that a successor of his own opened under that plan.
        if let Some(list) = (self.keepers.last()).filter(|_| !approved.plan.is_without_keepers()) {
            lineage.check_kept_along(links, successor.pem(), &self.anchor, Some(list))?;
        }
        Ok(ApprovedStep {
            approved,
            successor,
            links: links.len(),
        })
    }

    fn take(&mut self, step: ApprovedStep<'a>) -> Result<(), String> {
        let plan = &step.approved.plan;
        (self.forsaken).push((self.anchor.clone(), self.last_roster().clone()));
        self.enter(step.successor, None, step.links, Some(&plan.supersedes))?;
        match plan.is_onto(&self.rosters[0].replicas) {
            true => Ok(()),
            false => Err("its first roster is not its plan's".into()),
        }
    }

    /// Moves on by so many `links` to `successor`, whose first roster follows `before`.
    fn enter(
        &mut self,
        successor: Anchor,
        before: Option<&Roster>,
        links: usize,
        superseded: Option<&BTreeSet<Fingerprint>>,
    ) -> Result<(), String> {
        self.parent = self.policy.take().map(|policy| Parent {
            certificate: self.anchor.pem().into(),
            roster: self.last_roster().clone(),
            policy,
            superseded: superseded.cloned(),
        });
        self.rosters = rosters_of(self.lineage, &successor, before, None)?;
        self.keepers = keepers_of(self.lineage, &successor, &self.rosters, &Pins::default())?;
        let known = Known {
            anchor: &successor,
            rosters: &self.rosters,
            keepers: &self.keepers,
            pins: &Pins::default(),
        };
        self.policy = known.newest_policy(&self.lineage.policies).cloned();
        (self.anchor, self.links) = (successor, &self.links[links..]);
        Ok(())
    }
}

const NO_POLICY: &str = "this caller knows of no policy that lets it follow an approval";

/// `anchor`'s rosters: the one that its certificate names, which follows `before` if that is given,
/// and then each that a majority of the last has signed.
fn rosters_of<'a>(
    lineage: &'a Lineage,
    anchor: &Anchor,
    before: Option<&Roster>,
    pinned: Option<&Roster>,
) -> Result<Vec<&'a Roster>, String> {
    let identity = anchor.fingerprint();
    let named = anchor.roster().ok_or_else(|| {
        format!("the certificate of identity {identity} names no roster, so its successor is handed out by hand")
    })?;
    let rosters = chain_of(identity, &lineage.rosters, pinned)?;
    let is_named = |first: &&Roster| {
        first.hash() == named && before.is_none_or(|before| first.follows(before))
    };
    match rosters.first().is_some_and(is_named) {
        true => Ok(rosters),
        false => Err(format!(
            "it lacks the roster that identity {identity} began with"
        )),
    }
}

/// `anchor`'s lists of keepers. Its certificate names the first, or the pinned one leads back to it,
/// or a majority has signed it of one of `rosters` that is no older than the pinned one.
///
/// A thief holds the keys of four replicas that were replaced one by one. They are a majority of an
/// old roster, and list keepers of his own, who sign a successor.
fn keepers_of<'a>(
    lineage: &'a Lineage,
    anchor: &Anchor,
    rosters: &[&Roster],
    pins: &Pins,
) -> Result<Vec<&'a KeeperList>, String> {
    let identity = anchor.fingerprint();
    let lists = chain_of(identity, &lineage.keeper_lists, pins.keepers.as_ref())?;
    let first = (lineage.keeper_lists.iter()).find(|one| one.statement.identity == identity);
    match (anchor.keepers(), first) {
        (Some(named), first) if first.is_none_or(|first| first.statement.hash() != named) => Err(
            format!("it lacks the list of keepers that identity {identity} began with"),
        ),
        // Any node can withhold a first listing, so one that is invalid is no worse, and is passed over.
        (None, Some(first)) if pins.keepers.is_none() => {
            let (signers, pinned) = (first.signers(), pins.roster.as_ref());
            let is_older = |roster: &&&Roster| pinned.is_some_and(|pinned| **roster != pinned);
            let is_vouched =
                (rosters.iter().skip_while(is_older)).any(|roster| roster.has_majority(&signers));
            Ok(if is_vouched { lists } else { Vec::new() })
        }
        _ => Ok(lists),
    }
}
