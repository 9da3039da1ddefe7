//! The steps from one identity to the next: signed by the old replicas, or approved by the operators.

use std::collections::BTreeSet;

use super::{Followed, Parent, Pins};
use crate::policy::Known;
use crate::{Anchor, ApprovedPlan, Fingerprint, Lineage, Link, Policy, Roster, Signed, Statement};

/// A caller on its way along a lineage.
pub(super) struct Walk<'a> {
    lineage: &'a Lineage,
    anchor: Anchor,
    /// The anchor's, oldest first, and never none.
    rosters: Vec<&'a Roster>,
    policy: Option<Policy>,
    parent: Option<Parent>,
    /// Each identity that an approved step has left, with its last roster.
    pub(super) forsaken: Vec<(Anchor, Roster)>,
    /// What is still ahead.
    links: &'a [Link],
    later_rosters: &'a [Signed<Roster>],
}

/// One recovery that the operators approved, through any identities that it left unopened.
struct ApprovedStep<'a> {
    approved: &'a ApprovedPlan,
    successor: Anchor,
    links: usize,
}

impl<'a> Walk<'a> {
    /// A thief holds the keys of four machines that were replaced one by one. They are a majority
    /// of the certificate's roster, and sign a successor. A caller who has pinned a later roster
    /// sees that this path goes around it.
    pub(super) fn begin(lineage: &'a Lineage, anchor: Anchor, pins: &Pins) -> Result<Self, String> {
        let mut later_rosters = &lineage.rosters[..];
        let rosters = take_rosters(&anchor, None, &mut later_rosters)?;
        if let Some(pinned) = (pins.roster.as_ref()).filter(|pinned| !rosters.contains(pinned)) {
            return Err(format!(
                "it leaves out roster {}, which this caller has seen",
                pinned.version
            ));
        }
        let known = Known {
            anchor: &anchor,
            rosters: &rosters,
            pinned_roster: pins.roster.as_ref(),
            pinned_policy: pins.policy.as_ref(),
        };
        Ok(Self {
            policy: known.newest_policy(&lineage.policies).cloned(),
            parent: pins.parent.clone(),
            forsaken: Vec::new(),
            links: &lineage.links,
            lineage,
            anchor,
            rosters,
            later_rosters,
        })
    }

    pub(super) fn end(self) -> Followed {
        Followed {
            roster: self.last_roster().clone(),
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

    /// Takes the next step, and says whether the old replicas signed it.
    pub(super) fn step(&mut self) -> Result<bool, String> {
        let epoch = self.links[0].claims().epoch;
        let (signed, approved) = (self.signed_successor(), self.approved_step());
        // A rerun goes through identities that never opened, and only the last may lack a signature.
        let is_unsigned = |link: &Link| self.lineage.succession_by(link).is_none();
        let approved = approved.and_then(|step| {
            let is_needed = signed.is_err() || self.links[..step.links].iter().any(is_unsigned);
            is_needed.then_some(step).ok_or_else(String::new)
        });
        match (approved, signed) {
            (Ok(step), _) => self.take(step).map(|()| false),
            (_, Ok(successor)) => {
                let before = Some(self.last_roster());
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
        let link = &self.links[0];
        let succession = (self.lineage.succession_by(link))
            .filter(|_| link.claims().may_be_followed())
            .ok_or("the replicas signed none")?;
        succession.successor(self.anchor.fingerprint(), &self.rosters)
    }

    fn approved_step(&self) -> Result<ApprovedStep<'a>, String> {
        let (identity, lineage) = (self.anchor.fingerprint(), self.lineage);
        let policy = self.policy.as_ref().ok_or(NO_POLICY)?;
        let plans = lineage.plans.iter();
        let approved = (plans
            .rev()
            .find(|one| one.approval.statement.identity == identity))
        .ok_or("the operators approved no plan")?;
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
        Ok(ApprovedStep {
            approved,
            successor,
            links: links.len(),
        })
    }

    fn take(&mut self, step: ApprovedStep<'a>) -> Result<(), String> {
        let plan = &step.approved.plan;
        (self.forsaken).push((self.anchor.clone(), self.last_roster().clone()));
        self.later_rosters = rosters_from(&step.successor, self.later_rosters);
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
        self.rosters = take_rosters(&successor, before, &mut self.later_rosters)?;
        let known = Known {
            anchor: &successor,
            rosters: &self.rosters,
            pinned_roster: None,
            pinned_policy: None,
        };
        self.policy = known.newest_policy(&self.lineage.policies).cloned();
        (self.anchor, self.links) = (successor, &self.links[links..]);
        Ok(())
    }
}

const NO_POLICY: &str = "this caller knows of no policy that lets it follow an approval";

/// `rosters` without those before `anchor`'s first.
pub(super) fn rosters_from<'a>(
    anchor: &Anchor,
    rosters: &'a [Signed<Roster>],
) -> &'a [Signed<Roster>] {
    let identity = anchor.fingerprint();
    let is_earlier = |roster: &&Signed<Roster>| roster.statement.identity != identity;
    &rosters[rosters.iter().take_while(is_earlier).count()..]
}

/// Takes `anchor`'s rosters from the start of `rest`: the one that its certificate names, which
/// follows `before` if that is given, and then each that a majority of the last has signed.
fn take_rosters<'a>(
    anchor: &Anchor,
    before: Option<&Roster>,
    rest: &mut &'a [Signed<Roster>],
) -> Result<Vec<&'a Roster>, String> {
    let identity = anchor.fingerprint();
    let named = anchor.roster().ok_or_else(|| {
        format!("the certificate of identity {identity} names no roster, so its successor is handed out by hand")
    })?;
    let first = rest.split_off_first().map(|first| &first.statement);
    let is_named = |first: &&Roster| {
        first.hash() == named
            && first.identity == identity
            && before.is_none_or(|before| first.follows(before))
    };
    let missing = || format!("it lacks the roster that identity {identity} began with");
    let mut rosters = vec![first.filter(is_named).ok_or_else(missing)?];
    while let Some(next) = rest
        .first()
        .filter(|next| next.statement.identity == identity)
    {
        if !rosters[rosters.len() - 1].is_replaced_by(next) {
            let version = next.statement.version;
            return Err(format!(
                "roster {version} is not signed by a majority of the one before"
            ));
        }
        rosters.push(&next.statement);
        rest.split_off_first();
    }
    Ok(rosters)
}
