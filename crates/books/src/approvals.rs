//! What several operators must agree to, and the rule for changes to the directory.
//!
//! Invariant: once more than one operator is needed, every guarded change is made together with an
//! approval, and each approval moves the version on. So none is valid twice, or after any other.

use std::collections::{BTreeMap, BTreeSet};

use kedge_trust::{
    Approval, BanksFollow, Fingerprint, Format, Hash, Policy, RecoveryPlan, Signature, Signed,
    Statement,
};
use serde::{Deserialize, Serialize};

use crate::directory::{Change, Directory, Principal};
use crate::wire;

/// How many operators must approve, and how many plans they have. It is part of the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Threshold {
    pub needed: u32,
    pub version: u64,
    /// The plan that was approved last.
    pub last: Option<Hash>,
}

impl Default for Threshold {
    fn default() -> Self {
        Self {
            needed: 1,
            version: 0,
            last: None,
        }
    }
}

impl Threshold {
    /// Takes up a change that the directory has accepted.
    pub fn follow(&mut self, change: &Change) {
        match change {
            Change::OperatorsNeeded(needed) => self.needed = *needed,
            Change::Approved(approval) => {
                self.version = self.version.saturating_add(1);
                self.last = Some(approval.statement.plan);
            }
            Change::Reopened => self.version = self.version.saturating_add(1),
            _ => {}
        }
    }

    /// Refuses unless enough different `operators` have signed.
    pub fn check_signers(
        &self,
        approval: &Signed<Approval>,
        operators: &BTreeSet<Fingerprint>,
    ) -> Result<(), String> {
        let (signed, needed) = (
            approval.signers().intersection(operators).count(),
            self.needed,
        );
        (signed >= needed as usize).then_some(()).ok_or_else(|| {
            format!(
                "{needed} different operators must approve this plan, and {signed} of today's have; \
                 have more of them run `kedge approve` on its file"
            )
        })
    }

    /// What to say to an operator who has brought no approval.
    pub fn unapproved(&self) -> String {
        format!(
            "{} operators must approve this. Save it with --dry-run --plan FILE, have each of them \
             run `kedge approve FILE`, and repeat the command with --approved FILE",
            self.needed
        )
    }
}

/// What operators are asked to approve. The order of variants and fields is part of the format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Plan {
    Changes(Vec<Change>),
    Recovery(RecoveryPlan),
    /// The same for practice. Its signatures count for nothing else.
    Drill(RecoveryPlan),
    /// Changes whose removals may be forced, from format 4 on.
    ForcedChanges(Vec<Change>),
}

/// What to say to an operator whose request and its plan differ only in force.
pub const FORCE_IS_PLANNED: &str = "a removal is forced only if its plan says so. Give --force \
    both to the command that saves the plan and to the one that carries it out, or to neither";

impl Plan {
    /// The hashes of the plans for `changes`, forced or not.
    fn hashes_for(changes: &[Change]) -> [Hash; 2] {
        [Self::Changes, Self::ForcedChanges].map(|plan| plan(changes.to_vec()).hash())
    }

    /// What operators must approve for `changes` in a ledger of that `format`. Nodes of earlier
    /// formats know no plan that records force.
    pub fn of_changes(changes: &[Change], is_forced: bool, format: Format) -> Self {
        match is_forced && format >= Format::V4 {
            true => Self::ForcedChanges(changes.to_vec()),
            false => Self::Changes(changes.to_vec()),
        }
    }

    pub fn changes(&self) -> Option<&[Change]> {
        match self {
            Self::Changes(changes) | Self::ForcedChanges(changes) => Some(changes),
            Self::Recovery(_) | Self::Drill(_) => None,
        }
    }

    pub fn hash(&self) -> Hash {
        match self {
            Self::Changes(_) | Self::Drill(_) | Self::ForcedChanges(_) => {
                Hash::sha256(&wire::pack(self))
            }
            Self::Recovery(plan) => plan.hash(),
        }
    }
}

/// A plan with the signatures so far, as it passes from one operator to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub identity: Fingerprint,
    pub version: u64,
    pub plan: Plan,
    pub signatures: Vec<Signature>,
    /// Whose some keys are, as the plan's author found them. It is not signed, and decides nothing.
    #[serde(default)]
    pub holders: BTreeMap<Fingerprint, Principal>,
}

impl Proposal {
    pub fn new(identity: Fingerprint, version: u64, plan: Plan) -> Self {
        Self {
            identity,
            version,
            plan,
            signatures: Vec::new(),
            holders: BTreeMap::new(),
        }
    }

    /// What the operators sign, and the ledger keeps.
    pub fn approval(&self) -> Signed<Approval> {
        let statement = Approval {
            identity: self.identity,
            version: self.version,
            plan: self.plan.hash(),
        };
        Signed {
            statement,
            signatures: self.signatures.clone(),
        }
    }
}

impl Directory {
    pub fn operators(&self) -> BTreeSet<Fingerprint> {
        self.keys_of(&Principal::Operator).collect()
    }

    /// Whether banks follow a recovery that enough operators have approved.
    pub fn follows_approved(&self) -> bool {
        self.banks_follow() == BanksFollow::Approved
    }

    /// The policy that is to be signed for `identity`, unless it is its last already.
    /// There is none while banks follow only lossless recoveries, but for the one that says so.
    pub fn due_policy(&self, identity: Fingerprint) -> Option<Policy> {
        let last = self.lineage().policy_of(&identity);
        let was_approved = last.is_some_and(|last| last.banks_follow == BanksFollow::Approved);
        (was_approved || self.follows_approved()).then_some(())?;
        let (roster, _) = self.lineage().policy_signers(&identity)?;
        let due = Policy {
            identity,
            version: self.threshold().version,
            roster,
            banks_follow: self.banks_follow(),
            operators: self.operators(),
            needed: self.threshold().needed,
            spares: self.spares().map(Into::into).collect(),
        };
        (last != Some(&due)).then_some(due)
    }

    /// Whether `change` must come with an approval, even if it would alter nothing: once recorded, it
    /// must not be undone by an approved plan that is still on its way. But the request that turns
    /// approvals on may be repeated.
    pub(crate) fn needs_approval(&self, change: &Change) -> bool {
        let needed = self.threshold().needed;
        let is_free = matches!(change, Change::Stop { .. } | Change::PostponeDay { .. })
            || *change == Change::OperatorsNeeded(needed);
        needed > 1 && change.says_what_holds() && !is_free
    }

    /// Whether one operator may only take rights from an account, or give it credit within a cap.
    /// Earlier formats can record neither a cap nor an approved end to a freeze.
    pub(crate) fn guards_accounts(&self, format: Format) -> bool {
        self.threshold().needed > 1 && format >= Format::V4
    }

    /// Whether the removals of a `request` are forced, if its sender says that it `is_forced`. Only the
    /// leader is told that, so it judges this. The resend of a plan is never refused here.
    ///
    /// Operators approve a removal, knowing that the leader refuses one that would stop payments. One
    /// of them adds force, and payments stop.
    pub fn allow_force(
        &self,
        request: &[Change],
        is_forced: bool,
        format: Format,
    ) -> Result<bool, String> {
        let [Change::Approved(approval), changes @ ..] = request else {
            return Ok(is_forced);
        };
        let Approval { version, plan, .. } = approval.statement;
        let is_for = |force| plan == Plan::of_changes(changes, force, format).hash();
        if is_for(true) || is_for(is_forced) {
            return Ok(is_forced);
        }
        match version == self.threshold().version && Plan::hashes_for(changes).contains(&plan) {
            true => Err(FORCE_IS_PLANNED.into()),
            false => Ok(false),
        }
    }

    /// Those of a caller's `changes` that are to be made under `identity`: all, or none if this is
    /// a resend of the plan that was just carried out. An approval comes first, and covers the rest.
    ///
    /// A leader moves `snapshot_every` by itself to close a full segment, so that needs no approval
    /// unless an operator is known to have asked.
    pub(crate) fn authorize<'a>(
        &self,
        identity: Fingerprint,
        changes: &'a [Change],
        is_an_operators: bool,
    ) -> Result<&'a [Change], String> {
        let threshold = self.threshold();
        let is_approval = |change: &Change| matches!(change, Change::Approved(_));
        let is_guarded = |change: &Change| {
            self.needs_approval(change)
                && (is_an_operators || !matches!(change, Change::SnapshotEvery(_)))
        };
        let (approval, rest) = match changes {
            [Change::Approved(approval), rest @ ..] if !rest.iter().any(is_approval) => {
                (approval, rest)
            }
            _ if changes.iter().any(is_approval) => {
                return Err("a request has one approval at most, before its changes".into());
            }
            _ if changes.iter().any(is_guarded) => {
                return Err(threshold.unapproved());
            }
            _ => return Ok(changes),
        };
        let Approval { version, plan, .. } = approval.statement;
        if !self.continues(approval.statement.identity, identity)
            || !Plan::hashes_for(rest).contains(&plan)
        {
            return Err(format!(
                "the approval is not of these changes under identity {identity}"
            ));
        }
        let last_approved = [
            threshold.version.checked_sub(1),
            self.versions.last_approved,
        ];
        if threshold.last == Some(plan)
            && last_approved.into_iter().flatten().min() == Some(version)
        {
            return Ok(&[]);
        }
        if version != threshold.version {
            return Err(outdated(version, threshold.version));
        }
        threshold.check_signers(approval, &self.operators())?;
        Ok(changes)
    }

    /// The directory after an operator's `changes`, unless it refuses them.
    pub(crate) fn after(&self, changes: &[Change]) -> Result<Self, String> {
        let mut after = self.clone();
        (changes.iter()).try_for_each(|change| after.apply(change).map(drop))?;
        if changes.iter().any(|change| !change.is_lineage()) {
            after.check_settings()?;
        }
        after.check_keepers(self)?;
        Ok(after)
    }

    /// Who is who after a block that records `changes` and opens no epoch. Refuses unless an honest
    /// leader of `identity` could have made them. It is for a node that does not execute the ledger.
    pub fn check_recorded(
        &self,
        identity: Fingerprint,
        changes: &[Change],
    ) -> Result<Self, String> {
        let asked = Vec::from_iter(changes.iter().filter(|it| !it.is_lineage()).cloned());
        if self.authorize(identity, &asked, false)?.len() < asked.len() {
            return Err("its approval has been used".into());
        }
        // An identity's first roster and first list of keepers need no signatures. An intruder records
        // them for one that he has made up. No true list could follow his, so no keeper could be replaced.
        let has_roster = !self.lineage().rosters_of(&identity).is_empty();
        let is_foreign = |change: &Change| match change {
            Change::Roster(roster) => has_roster && roster.statement.identity != identity,
            Change::KeeperList(list) => list.statement.identity != identity,
            _ => false,
        };
        if changes.iter().any(is_foreign) {
            return Err("it lists the nodes of another identity".into());
        }
        // Nor does a first policy. His would name his own operators, at a version that no true one reaches.
        let is_unsigned = |change: &Change| matches!(change, Change::Policy(it) if !self.lineage().vouches_for(it));
        if self.keeper_list(&identity).is_some() && changes.iter().any(is_unsigned) {
            return Err("it records a policy that the keepers have not signed".into());
        }
        self.after(changes)
    }
}

/// Why an approval of the directory's version `approved` is no good at version `now`.
pub fn outdated(approved: u64, now: u64) -> String {
    let why = match approved < now {
        true => "it has been used, or another plan was carried out or the service reopened since",
        false => "no plan is made for a version that has not come",
    };
    format!(
        "the approval is for version {approved} of the directory, which is now at {now}: {why}. Make \
         a new plan"
    )
}
