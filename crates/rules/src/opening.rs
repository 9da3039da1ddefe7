//! What a keeper lets the opening of a successor change.
//!
//! Two operators approve a recovery. The machine that mints it is in the wrong hands, and its opening
//! adds an operator, or names keepers of its own. Every bank would follow that on the keepers' word.
//!
//! So an opening through keepers moves the service to other replicas, or to the keepers that the
//! operators have named already, and does nothing else.

use std::collections::BTreeSet;

use kedge_books::{Change, Directory, Member};
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Fingerprint, Lineage, RecoveryPlan, RosterEntry, Seqno, Statement};

use crate::keepers::unattended::{FEWEST_SEATS, may_be_seated};
use crate::keepers::{Grounds, ids, listing};

/// Why a keeper does not record a successor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("its opening changes more than the replicas and their sites")]
    ChangesRights,
    #[error("its opening does what the approved plan does not say")]
    Unplanned,
    #[error(
        "it goes on neither with the same keepers, nor with those that the operators have named"
    )]
    Keepers,
    #[error("its certificate, its directory and its voters name different replicas")]
    Replicas,
    #[error("its certificate or its policy is not true to the directory")]
    Policy,
    #[error("its lineage would not lead banks to it")]
    Lineage,
    #[error("no operator asked for it, yet it changes more than which listed nodes vote")]
    Unlisted,
    #[error("no operator asked for it, yet it has fewer than {FEWEST_SEATS} replicas")]
    TooFewSeats,
    #[error("no operator asked for it, yet it rests on an attestation")]
    Attested,
}

/// An opening, as the parent's directory would be left by it.
pub struct Opening<'a> {
    pub certificate: &'a Anchor,
    pub voters: &'a [Member],
    pub changes: &'a [Change],
    /// What banks will be shown.
    pub lineage: &'a Lineage,
}

impl Opening<'_> {
    /// Judges it as the successor of `parent`, whose log ends with the directory `before`. There is a
    /// `plan` if that directory needs more than one operator.
    pub fn check(
        &self,
        parent: &Fingerprint,
        before: &Directory,
        plan: Option<&RecoveryPlan>,
    ) -> Result<(), Objection> {
        self.directory_after(parent, before, |change| check_change(change, plan))
            .map(drop)
    }

    /// Judges it as a successor that no operator asked for. Replicas and spares may change places. Their
    /// names, keys, URLs and sites stay, and so does the version for which operators approve plans.
    ///
    /// One spare is in the wrong hands during an outage. It seats two machines of its own, or drops all
    /// the others from the directory, and so keeps the service for good.
    pub fn check_automatic(
        &self,
        parent: &Fingerprint,
        before: &Directory,
        grounds: Grounds,
    ) -> Result<(), Objection> {
        require(grounds.need_nobody(), Objection::Attested)?;
        let after = self.directory_after(parent, before, |change| match change {
            Change::AddSpare(_) => Ok(()),
            Change::Approved(_)
            | Change::Reopened
            | Change::Intent(_)
            | Change::AccountRestated(_) => Err(Objection::ChangesRights),
            change => check_change(change, None),
        })?;
        let seats = |of: &Directory| of.replicas().map(|it| ReplicaId::of(&it.key)).collect();
        require(
            may_be_seated(&seats(before), &seats(&after)),
            Objection::TooFewSeats,
        )?;
        require(
            log_holders(&after) == log_holders(before),
            Objection::Unlisted,
        )
    }

    fn directory_after(
        &self,
        parent: &Fingerprint,
        before: &Directory,
        check_change: impl Fn(&Change) -> Result<(), Objection>,
    ) -> Result<Directory, Objection> {
        let (identity, mut after) = (self.certificate.fingerprint(), before.clone());
        for change in self.changes {
            check_change(change)?;
            after.apply(change).map_err(|_| Objection::ChangesRights)?;
        }
        let names_keepers = (before.keeper_list(parent).zip(after.keeper_list(&identity)))
            .is_some_and(|(old, new)| {
                let is_named = || listing(before, parent, &ids(new)).as_ref() == Some(&new.keepers);
                (old.keepers == new.keepers || is_named())
                    && self.certificate.keepers() == Some(new.hash())
            });
        let voters = BTreeSet::from_iter(self.voters.iter().map(RosterEntry::from));
        let names_voters = after.lineage().last_roster().is_some_and(|roster| {
            self.certificate.roster() == Some(roster.hash())
                && voters.iter().eq(&roster.replicas)
                && voters == after.replicas().map(Into::into).collect()
        });
        let policy = after.lineage().policy_of(&identity).map(Statement::hash);
        let names_policy =
            after.due_policy(identity).is_none() && self.certificate.policy() == policy;
        // A list of the minter's own before the true one would have to agree until the opening was released.
        let lists = |directory: &Directory| directory.lineage().keeper_lists().len();
        require(
            names_keepers && lists(&after) == lists(before) + 1,
            Objection::Keepers,
        )?;
        require(names_voters, Objection::Replicas)?;
        require(names_policy, Objection::Policy)?;
        let listings = |of: &Lineage| {
            let rosters = of.rosters.iter().map(|one| one.statement.hash());
            Vec::from_iter(rosters.chain(of.keeper_lists.iter().map(|one| one.statement.hash())))
        };
        let recorded = after
            .lineage()
            .lineage(self.certificate, &self.lineage.links);
        require(
            listings(self.lineage) == listings(&recorded),
            Objection::Lineage,
        )?;
        Ok(after)
    }
}

/// Whether an opening that no operator asked for may record the digests of the `cut`. Its parent has the
/// directory `before` at its `end`, where every keeper works the digests out itself.
///
/// An intruder's opening records false digests for an old cut, which the keepers can no longer check. No
/// replay from an earlier snapshot, and no audit, would ever get past that.
pub fn may_record_cut(before: &Directory, cut: Seqno, end: Seqno) -> bool {
    cut == end || !before.operators_must_sign()
}

/// Each replica and spare, with its site.
fn log_holders(directory: &Directory) -> BTreeSet<(RosterEntry, Option<&str>)> {
    let placed = |node: &Member| (node.into(), directory.named_site(&node.name));
    directory.log_holders().map(placed).collect()
}

fn check_change(change: &Change, plan: Option<&RecoveryPlan>) -> Result<(), Objection> {
    let is_planned = match change {
        Change::AddReplica(_) | Change::RemoveReplica { .. } | Change::Approved(_) => true,
        Change::RemoveSpare { name } => plan.is_none_or(|plan| !plan.sites.contains_key(name)),
        Change::Site { name, site } => plan.is_none_or(|plan| plan.sites.get(name) == Some(site)),
        Change::Plan(approved) => plan == Some(&approved.plan),
        Change::HandedOver { .. } => false,
        change if change.is_lineage() => true,
        _ => return Err(Objection::ChangesRights),
    };
    require(is_planned, Objection::Unplanned)
}

fn require(holds: bool, or_else: Objection) -> Result<(), Objection> {
    holds.then_some(()).ok_or(or_else)
}
