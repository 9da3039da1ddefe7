//! What follows from a parent's state in its successor's opening, certificate and lineage.
//!
//! The minter makes them with these functions, and each keeper makes them again and compares.

use kedge_books::{Change, Directory, Member};
use kedge_local::changes_in;
use kedge_restore::{Finished, FirstSegment};
use kedge_trust::{
    Anchor, BanksFollow, Chain, Fingerprint, Format, KeeperList, LedgerId, Lineage, LineageRecords,
    Policy, PublicKey, Roster, RosterEntry, Scope, Signed,
};

use crate::engine::changes_between;

/// How many recoveries back a replica that stays behind can answer for.
const MINTED_STEPS: usize = 100;

/// What a minter chooses.
pub struct Inputs<'a> {
    pub identity: PublicKey,
    pub replicas: &'a [Member],
    /// Unless the `changes` name others.
    pub keepers: Option<Vec<RosterEntry>>,
    /// Signed words on earlier recoveries, which the ledger may lack.
    pub noted: &'a [Lineage],
    /// Of those that belong to the lineage, only a plan is taken.
    pub changes: Vec<Change>,
}

/// What the successor's certificate names, and the records that lead to it.
pub struct Names {
    pub records: LineageRecords,
    roster: Roster,
    policy: Option<Policy>,
    keepers: Option<KeeperList>,
}

impl Names {
    pub fn all(&self) -> (&Roster, Option<&Policy>, Option<&KeeperList>) {
        (&self.roster, self.policy.as_ref(), self.keepers.as_ref())
    }
}

impl Inputs<'_> {
    /// Gives all of the opening's changes, where `finished` stands at the end of `parent`'s epoch.
    pub fn complete(self, finished: &Finished, parent: &Anchor) -> (Vec<Change>, Names) {
        let (state, mut changes) = (finished.executor.committed(), self.changes);
        let (directory, identity) = (state.directory(), self.identity.fingerprint());
        let (mut records, roster) =
            with_roster(finished, parent, self.noted, self.identity, self.replicas);
        for change in &changes {
            if let Change::Plan(approved) = change {
                records.add_plan(approved);
            }
        }
        changes.retain(|change| !change.is_lineage());
        // Format 1 cannot record them, so there they wait in the replicas' notes for the upgrade.
        if state.format() >= Format::V2 {
            changes.extend(changes_between(directory.lineage(), &records));
        }
        let place = (finished.head().ledger, identity);
        let keepers = add_first_keepers(&directory, self.keepers, &mut changes, place);
        let policy = add_first_policy(&directory, &mut changes, identity);
        let names = Names {
            records,
            roster,
            policy,
            keepers,
        };
        (changes, names)
    }
}

/// What orders must name under the identity that `opening` begins.
pub fn scope(finished: &Finished, opening: &FirstSegment) -> Scope {
    let links = [finished.chain.links(), opening.head.link.as_slice()].concat();
    Scope::of(finished.head().ledger, &links)
}

/// The changes that give the seats to `replicas`, and keep every other listed node as a spare.
pub fn change_of_seats(old: &Directory, replicas: &[Member]) -> Vec<Change> {
    let seated = old.spares().filter(|spare| replicas.contains(spare));
    let unseated = old.replicas().filter(|replica| !replicas.contains(replica));
    let seated = seated.cloned().map(Change::AddReplica);
    (seated.chain(unseated.cloned().map(Change::AddSpare))).collect()
}

/// Ends the `changes` that open `identity` with its first policy, if it has one. Where they leave
/// too few operators to approve, as after root replaced them, banks follow no approvals any more.
pub fn add_first_policy(
    before: &Directory,
    changes: &mut Vec<Change>,
    identity: Fingerprint,
) -> Option<Policy> {
    let after = changed(before, changes);
    if (after
        .banks_follow()
        .check(after.threshold().needed, after.operators().len()))
    .is_err()
    {
        changes.push(Change::BanksFollow(BanksFollow::Lossless));
        return None;
    }
    let policy = after.due_policy(identity)?;
    changes.push(Change::Policy(Signed::new(policy.clone()).into()));
    Some(policy)
}

/// Adds to the `changes` that open `identity` its first list of keepers, if it has one. That names
/// the `inherited` keepers, unless the opening itself changes who they are.
pub fn add_first_keepers(
    before: &Directory,
    inherited: Option<Vec<RosterEntry>>,
    changes: &mut Vec<Change>,
    (ledger, identity): (LedgerId, Fingerprint),
) -> Option<KeeperList> {
    let after = changed(before, changes);
    let is_of_keepers =
        |it: &Change| matches!(it, Change::AddKeeper(_) | Change::RemoveKeeper { .. });
    let keepers = match changes.iter().any(is_of_keepers) {
        true => after.keepers().map(Into::into).collect(),
        false => inherited?,
    };
    let last = after.lineage().last_keeper_list();
    let list = (!keepers.is_empty()).then(|| KeeperList::after(last, ledger, identity, keepers))?;
    changes.push(Change::KeeperList(Signed::new(list.clone()).into()));
    Some(list)
}

pub fn changed(before: &Directory, changes: &[Change]) -> Directory {
    let mut after = before.clone();
    for change in changes {
        let _refused_with_the_opening = after.apply(change);
    }
    after
}

/// The records at the end of `parent`'s epoch, followed by the first roster of `identity`.
pub fn with_roster(
    finished: &Finished,
    parent: &Anchor,
    noted: &[Lineage],
    identity: PublicKey,
    replicas: &[Member],
) -> (LineageRecords, Roster) {
    let mut records = finished.executor.committed().directory().lineage().clone();
    noted.iter().for_each(|one| records.complete(parent, one));
    let (ledger, entries) = (finished.head().ledger, replicas.iter().map(Into::into));
    let last = records.last_roster();
    let roster = Roster::after(last, ledger, identity.fingerprint(), entries.collect());
    let _unfit_if_the_identity_is_old = records.add_roster(&Signed::new(roster.clone()));
    (records, roster)
}

/// Its last plan lacks the word on what opened only if it is the `successor`'s own.
pub fn last_steps(
    mut records: LineageRecords,
    successor: &Anchor,
    earlier: &Chain,
    opening: &FirstSegment,
) -> Lineage {
    let changes = changes_in(opening.tail().entries());
    let changes = Vec::from_iter(changes.into_iter().map(|(_, change)| change));
    let approval = changes.iter().find_map(|change| match change {
        Change::Approved(approval) => Some(&approval.statement),
        _ => None,
    });
    for change in &changes {
        match change {
            Change::Plan(approved) => _ = records.add_plan(approved),
            Change::Policy(policy) => _ = records.add_policy(policy),
            Change::KeeperList(list) => _ = records.add_keeper_list(list),
            _ => {}
        }
    }
    let skipped = earlier.links().len().saturating_sub(MINTED_STEPS - 1);
    let links = earlier
        .links()
        .iter()
        .skip(skipped)
        .chain(&opening.head.link);
    let mut lineage = records.lineage(successor, &Vec::from_iter(links.cloned()));
    // Seats that follow a killed run's successor by themselves never say that its plan opened. After two
    // such runs, every later identity would be judged by the seats of the first one's plan.
    while (lineage.plans.last()).is_some_and(|last| {
        lineage.opened_under(last).is_none() && Some(&last.approval.statement) != approval
    }) {
        lineage.plans.pop();
    }
    lineage
}
