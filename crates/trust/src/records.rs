//! What a ledger keeps of its own succession, from which any node can give a [`Lineage`].
//!
//! Invariants: each roster follows the one before, and one that changes an identity's replicas is
//! signed by a majority of that one. Each succession has enough signatures, and a link has at most one.
//! No policy is older than its identity's last, and all but the first are signed by a majority of its
//! keepers, or else of the roster. Each plan has at most one word on what opened, from enough of its replicas.
//! Each list of keepers follows the one before, and all but an identity's first are signed by a
//! majority of that one. Only keepers sign the succession of an identity that has them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::lineage::Parts;
use crate::{
    Anchor, ApprovedPlan, Fingerprint, Hash, KeeperList, KeeperSuccession, Lineage, Link, Opened,
    Policy, Roster, Signed, Statement, Succession, listing,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineageRecords {
    rosters: Vec<Signed<Roster>>,
    successions: Vec<Signed<Succession>>,
    /// Format 2 stores the rest as it is, so what follows is stored apart.
    #[serde(skip)]
    pub approvals: ApprovalRecords,
    #[serde(skip)]
    keeper_lists: Vec<Signed<KeeperList>>,
    #[serde(skip)]
    keeper_successions: Vec<Signed<KeeperSuccession>>,
}

/// What lets banks follow the operators' approval.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalRecords {
    policies: Vec<Signed<Policy>>,
    plans: Vec<ApprovedPlan>,
    opened: Vec<Signed<Opened>>,
}

/// One item of any of the lists.
#[derive(Clone, Debug)]
pub enum Record {
    Roster(Signed<Roster>),
    Succession(Signed<Succession>),
    Policy(Signed<Policy>),
    Plan(ApprovedPlan),
    Opened(Signed<Opened>),
    KeeperList(Signed<KeeperList>),
    KeeperSuccession(Signed<KeeperSuccession>),
}

impl LineageRecords {
    /// Appends what a state had stored, unchecked: the state's digest answers for it.
    pub fn push_stored(&mut self, record: Record) {
        match record {
            Record::Roster(roster) => self.rosters.push(roster),
            Record::Succession(succession) => self.successions.push(succession),
            Record::Policy(policy) => self.approvals.policies.push(policy),
            Record::Plan(plan) => self.approvals.plans.push(plan),
            Record::Opened(opened) => self.approvals.opened.push(opened),
            Record::KeeperList(list) => self.keeper_lists.push(list),
            Record::KeeperSuccession(succession) => self.keeper_successions.push(succession),
        }
    }

    /// Oldest first.
    pub fn rosters(&self) -> &[Signed<Roster>] {
        &self.rosters
    }

    pub fn successions(&self) -> &[Signed<Succession>] {
        &self.successions
    }

    pub fn policies(&self) -> &[Signed<Policy>] {
        &self.approvals.policies
    }

    pub fn plans(&self) -> &[ApprovedPlan] {
        &self.approvals.plans
    }

    pub fn opened(&self) -> &[Signed<Opened>] {
        &self.approvals.opened
    }

    pub fn keeper_lists(&self) -> &[Signed<KeeperList>] {
        &self.keeper_lists
    }

    pub fn keeper_successions(&self) -> &[Signed<KeeperSuccession>] {
        &self.keeper_successions
    }

    /// The newest list of keepers, which may be an earlier identity's.
    pub fn last_keeper_list(&self) -> Option<&KeeperList> {
        self.keeper_lists.last().map(|last| &last.statement)
    }

    /// One identity's lists of keepers, oldest first.
    pub fn keeper_lists_of(&self, identity: &Fingerprint) -> Vec<&KeeperList> {
        let all = self.keeper_lists.iter().map(|list| &list.statement);
        all.filter(|list| list.identity == *identity).collect()
    }

    /// The newest policy, if it is `identity`'s.
    pub fn policy_of(&self, identity: &Fingerprint) -> Option<&Policy> {
        let last = &self.policies().last()?.statement;
        (last.identity == *identity).then_some(last)
    }

    /// The newest plan, unless its replicas have said what opened under it.
    pub fn unopened_plan(&self) -> Option<&ApprovedPlan> {
        let is_opened = |approved: &ApprovedPlan| {
            let approval = approved.approval.statement.hash();
            (self.opened().last()).is_some_and(|last| last.statement.approval == approval)
        };
        self.plans().last().filter(|last| !is_opened(last))
    }

    pub fn last_roster(&self) -> Option<&Roster> {
        self.rosters.last().map(|last| &last.statement)
    }

    /// One identity's rosters, oldest first.
    pub fn rosters_of(&self, identity: &Fingerprint) -> Vec<&Roster> {
        let all = self.rosters.iter().map(|roster| &roster.statement);
        all.filter(|roster| roster.identity == *identity).collect()
    }

    pub fn has_roster(&self, roster: &Roster) -> bool {
        self.rosters.iter().any(|known| known.statement == *roster)
    }

    /// Whether it has the replicas' word for `link`, or the keepers'.
    pub fn has_succession_by(&self, link: &Link) -> bool {
        (self.successions.iter()).any(|known| known.statement.link == *link)
            || (self.keeper_successions.iter()).any(|known| known.statement.link == *link)
    }

    /// Says whether `roster` is new. An identity's first needs no signatures, so the caller answers
    /// for it.
    pub fn add_roster(&mut self, roster: &Signed<Roster>) -> Result<bool, String> {
        let next = &roster.statement;
        if self.has_roster(next) {
            return Ok(false);
        }
        let fits = |last: &Roster| match last.identity == next.identity {
            true => last.is_replaced_by(roster),
            false => next.follows(last),
        };
        if !self.last_roster().is_none_or(fits) {
            return Err(format!(
                "roster {} does not follow the last one, by the word of a majority of it",
                next.version
            ));
        }
        self.rosters.push(roster.clone());
        Ok(true)
    }

    /// Says whether `succession` is new.
    pub fn add_succession(&mut self, succession: &Signed<Succession>) -> Result<bool, String> {
        if self.has_succession_by(&succession.statement.link) {
            return Ok(false);
        }
        let parent = succession.statement.link.claims().previous.fingerprint();
        if !self.keeper_lists_of(&parent).is_empty() {
            return Err("its parent has keepers, and only they sign its succession".into());
        }
        succession.successor(parent, &self.rosters_of(&parent))?;
        self.successions.push(succession.clone());
        Ok(true)
    }

    /// Says whether `list` is new. An identity's first needs no signatures if its certificate names
    /// it, so the caller answers for it.
    pub fn add_keeper_list(&mut self, list: &Signed<KeeperList>) -> Result<bool, String> {
        let (next, last) = (&list.statement, self.last_keeper_list());
        let own = self.keeper_lists_of(&next.identity);
        if own.contains(&next) {
            return Ok(false);
        }
        let fits = next.keys().len() >= KeeperList::FEWEST
            && last.is_none_or(|last| next.follows(last))
            && own.last().is_none_or(|last| last.is_replaced_by(list))
            && (self.last_roster()).is_none_or(|roster| roster.identity == next.identity);
        if !fits {
            return Err(format!(
                "list of keepers {} names too few, or does not follow the last one by the word of a \
                 majority of it",
                next.version
            ));
        }
        self.keeper_lists.push(list.clone());
        Ok(true)
    }

    /// Says whether `succession` is new.
    pub fn add_keeper_succession(
        &mut self,
        succession: &Signed<KeeperSuccession>,
    ) -> Result<bool, String> {
        if self.has_succession_by(&succession.statement.link) {
            return Ok(false);
        }
        let parent = succession.statement.parent;
        succession.successor(parent, &self.keeper_lists_of(&parent))?;
        self.keeper_successions.push(succession.clone());
        Ok(true)
    }

    /// The hash of the listing whose majority signs the policy of `identity`, if that is the newest
    /// identity, and its keys: the last list of keepers, or else the last roster.
    pub fn policy_signers(&self, identity: &Fingerprint) -> Option<(Hash, BTreeSet<Fingerprint>)> {
        let roster = self.last_roster().filter(|it| it.identity == *identity)?;
        Some(
            match self
                .last_keeper_list()
                .filter(|it| it.identity == *identity)
            {
                Some(list) => (list.hash(), list.keys()),
                None => (roster.hash(), roster.keys()),
            },
        )
    }

    /// Whether a majority of those who sign policies now has signed this one.
    pub fn vouches_for(&self, policy: &Signed<Policy>) -> bool {
        (self.policy_signers(&policy.statement.identity))
            .is_some_and(|(_, keys)| listing::reaches(&keys, &policy.signers(), crate::majority))
    }

    /// Says whether `policy` is new. An identity's first needs no signatures if its certificate
    /// names it, so the caller answers for it.
    pub fn add_policy(&mut self, policy: &Signed<Policy>) -> Result<bool, String> {
        let next = &policy.statement;
        let last = self.policy_of(&next.identity);
        if last == Some(next) {
            return Ok(false);
        }
        let fits = (self.policy_signers(&next.identity))
            .is_some_and(|(hash, _)| hash == next.roster)
            && last.is_none_or(|last| last.version <= next.version && self.vouches_for(policy));
        if !fits {
            return Err(format!(
                "the policy of version {} does not follow the last one, by the word of a majority \
                 of the keepers, or without them of the roster",
                next.version
            ));
        }
        self.approvals.policies.push(policy.clone());
        Ok(true)
    }

    /// Says whether `approved` is new. A rerun brings the same plan again.
    pub fn add_plan(&mut self, approved: &ApprovedPlan) -> bool {
        let is_new = (self.plans().last())
            .is_none_or(|last| last.approval.statement != approved.approval.statement);
        self.approvals
            .plans
            .extend(is_new.then(|| approved.clone()));
        is_new
    }

    /// Says whether `opened` is new. It must be of the newest plan.
    pub fn add_opened(&mut self, opened: &Signed<Opened>) -> Result<bool, String> {
        let Some(approved) = self.unopened_plan() else {
            return Ok(false);
        };
        approved.successor(opened)?;
        self.approvals.opened.push(opened.clone());
        Ok(true)
    }

    /// Takes in what `lineage` adds to the past of `anchor`. It need not be trusted: the anchor's
    /// certificate fixes its first roster, and that one all before it.
    pub fn complete(&mut self, anchor: &Anchor, lineage: &Lineage) {
        let (named, identity) = (anchor.roster(), anchor.fingerprint());
        let is_named = |roster: &Roster| Some(roster.hash()) == named;
        if self.rosters_of(&identity).is_empty() {
            let mut longer = self.clone();
            for roster in &lineage.rosters {
                if longer.add_roster(roster).is_ok() && is_named(&roster.statement) {
                    *self = longer;
                    break;
                }
            }
        }
        for succession in &lineage.successions {
            let _unfit = self.add_succession(succession);
        }
        for succession in &lineage.keeper_successions {
            let _unfit = self.add_keeper_succession(succession);
        }
        for opened in &lineage.opened {
            let _unfit = self.add_opened(opened);
        }
    }

    /// What leads to `anchor` along `links`, which are oldest first and end in its own.
    pub fn lineage(&self, anchor: &Anchor, links: &[Link]) -> Lineage {
        let parts = Parts {
            rosters: &self.rosters,
            successions: &self.successions,
            policies: self.policies(),
            plans: self.plans(),
            opened: self.opened(),
            keeper_lists: &self.keeper_lists,
            keeper_successions: &self.keeper_successions,
        };
        parts.along(anchor, links)
    }
}

/// Those of `links`, which are oldest first, that lead from the identity `from` to `anchor`.
pub fn links_between<'a>(
    links: &'a [Link],
    from: Fingerprint,
    anchor: &Anchor,
) -> Option<&'a [Link]> {
    if from == anchor.fingerprint() {
        return Some(&[]);
    }
    let endorses = |link: &Link| link.claims().previous.fingerprint() == from;
    let own = links
        .iter()
        .position(|link| link.signer() == anchor.key())?;
    Some(&links[links[..=own].iter().position(endorses)?..=own])
}
