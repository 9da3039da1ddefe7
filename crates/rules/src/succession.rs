//! When a replica signs a succession or a roster with its own key.
//!
//! Banks follow those signatures with no person in between, so a replica takes nothing on the
//! command's word. It judges by what the other replicas have signed, and by its own disk.
//!
//! A signature goes only to the command that asked, which passes it on once the record is final.
//! Otherwise: two replicas sign and the command dies; the rerun hears from the other five, and opens
//! another identity; a thief adds three signatures to the two, and leads a bank to the first.

use std::collections::{BTreeMap, BTreeSet};

use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{
    Anchor, Completeness, Fingerprint, Hash, LineageRecords, Roster, RosterEntry, Seqno, Signed,
    Statement, Term, majority,
};
use serde::{Deserialize, Serialize};

use super::choice;
use super::disks::{LogSummaries, LogSummary};
use super::fence::Ballot;
use super::quorum::Quorum;

/// What a replica says of its disk behind the fence of one ballot.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FenceReport<S> {
    pub ballot: Ballot,
    /// The run of its process.
    pub start: u64,
    pub log: LogSummary,
    /// The tree's root at the end of that log.
    pub root: Hash,
    pub voted: Term,
    pub record: Option<Recorded<S>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recorded<S> {
    pub ballot: Ballot,
    pub successor: S,
    /// The replica had no doubt of the successor itself when it recorded it.
    pub was_checked: bool,
}

pub type FenceReports<S> = BTreeMap<ReplicaId, FenceReport<S>>;

/// A successor, with what was shown for it in the attempt that minted it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Case<S> {
    pub successor: S,
    /// What its link claims, and where that ends the parent.
    pub completeness: Completeness,
    pub end: (Seqno, Hash),
    /// The parent's last roster, after the one before it if the voters were still changing.
    pub rosters: Vec<BTreeSet<ReplicaId>>,
    pub reports: FenceReports<S>,
    pub new_roster: BTreeSet<ReplicaId>,
    pub minter: ReplicaId,
    /// Those who say that they restored the log that ends at `restored`, and stored the key.
    pub attesters: BTreeSet<ReplicaId>,
    pub restored: (Option<EntryId>, Seqno),
}

/// Why a replica does not sign.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub enum Doubt {
    /// A rerun shows the reports from before a successor was recorded, and names another.
    #[error("the disks' reports are not all of this attempt")]
    StaleReports,
    #[error("the disks' reports show less than the link claims")]
    Completeness,
    /// A command names a shorter log, and the payments after it are gone with no word of a loss.
    #[error("the link does not end where the best log does")]
    End,
    /// Two successors each get enough signatures, and banks follow different ones.
    #[error("another successor may be final")]
    Rival,
    /// The replicas that were replaced sign for a ledger that has gone on without them.
    #[error("the roster that it names is not that of the best log's voters")]
    Roster,
    /// A command mints a key of its own, and so can sign any history with it.
    #[error("too few of the new replicas attest that they minted and stored the key")]
    Custody,
    /// An emptied disk has forgotten the successor that it signed, and signs another.
    #[error("this replica's own disk does not count, or it has restarted since its fence")]
    OwnDisk,
}

/// Every reason against signing `case` in the attempt `ballot`, whose fences gave the reports `now`.
/// A rerun may see a longer uncommitted log, so the case is judged by its own reports, and those of
/// now only show that no other successor can be final.
pub fn doubts<S: PartialEq>(
    (signer, start): (ReplicaId, u64),
    ballot: Ballot,
    now: &FenceReports<S>,
    case: &Case<S>,
) -> BTreeSet<Doubt> {
    let (logs, logs_now) = (logs_of(&case.reports), logs_since(now, case));
    let best = choice::counted(&logs);
    let minted_in = case.reports.values().map(|report| report.ballot).max();
    let is_current = now.values().all(|report| report.ballot == ballot)
        && (case.reports.values()).all(|report| Some(report.ballot) == minted_in);
    let is_own = |report: &FenceReport<S>| report.start == start && logs_now[&signer].counts;
    let checks = [
        (Doubt::StaleReports, is_current),
        (
            Doubt::Completeness,
            best.is_some_and(|(_, best)| shows(&logs, best, case.completeness))
                && meets_every_record(&logs_now, &case.rosters),
        ),
        (
            Doubt::End,
            best.is_some_and(|(holder, _)| ends_with(holder, case)),
        ),
        (Doubt::Rival, has_no_rival(now, &case.successor)),
        (
            Doubt::Roster,
            best.is_some_and(|(_, best)| are_in_force(&case.rosters, &best.quorum)),
        ),
        (Doubt::Custody, is_in_custody(case)),
        (Doubt::OwnDisk, now.get(&signer).is_some_and(is_own)),
    ];
    let failed = checks.into_iter().filter(|(_, holds)| !holds);
    failed.map(|(doubt, _)| doubt).collect()
}

/// Whether a record made with these `doubts` may be adopted and signed by a later attempt.
pub fn is_checked(doubts: &BTreeSet<Doubt>) -> bool {
    doubts.iter().all(|doubt| *doubt == Doubt::OwnDisk)
}

/// Whether a replica whose only doubt is its own disk adds its name to those of `signers`.
///
/// Seven disks record a successor, and the command dies. Three are emptied. The link claims a
/// quorum, which takes five signatures, and every bank halts for want of the fifth. Yet a majority
/// that has kept running has signed, so no other successor can ever be final.
pub fn may_countersign<S: PartialEq>(
    doubts: &BTreeSet<Doubt>,
    signers: &BTreeSet<ReplicaId>,
    now: &FenceReports<S>,
    case: &Case<S>,
) -> bool {
    let logs = logs_since(now, case);
    let is_running = |id: &ReplicaId| logs.get(id).is_some_and(|log| log.counts && log.cleared);
    let quorum = Quorum::new(case.rosters.iter().cloned());
    is_checked(doubts) && quorum.may_elect(|id| signers.contains(id) && is_running(id))
}

/// Whether the voters of the best log had yet to become exactly the `last` roster.
pub fn is_mid_change(last: &BTreeSet<ReplicaId>, voters: &Quorum) -> bool {
    *voters != Quorum::new([last.clone()])
}

/// Whether the process `start` has run since it gave one of `reports`, on a disk that counted.
///
/// Those reports met every record of their time, and such a disk has forgotten nothing since. So a
/// rerun may count it as it counts one that has kept running since it caught up.
pub fn has_run_since<'a, S: 'a>(
    start: u64,
    reports: impl IntoIterator<Item = &'a FenceReport<S>>,
) -> bool {
    (reports.into_iter()).any(|report| report.start == start && report.log.counts)
}

fn logs_since<S: PartialEq>(now: &FenceReports<S>, case: &Case<S>) -> LogSummaries {
    let (mut logs, had_no_rival) = (logs_of(now), has_no_rival(&case.reports, &case.successor));
    for (id, log) in &mut logs {
        log.cleared |= had_no_rival && has_run_since(now[id].start, case.reports.get(id));
    }
    logs
}

fn logs_of<S>(reports: &FenceReports<S>) -> LogSummaries {
    let logs = reports.iter().map(|(id, report)| (*id, report.log.clone()));
    choice::plausible(logs, reports.values().map(|report| report.voted))
}

fn shows(logs: &LogSummaries, best: &LogSummary, claimed: Completeness) -> bool {
    use Completeness::{MajorityRunning, Quorum};
    let is_as_good = |shown: Completeness| {
        let ((disks, of), (claimed_disks, claimed_of)) = (shown.disks(), claimed.disks());
        let kinds = (shown, claimed);
        matches!(
            kinds,
            (Quorum { .. }, Quorum { .. }) | (_, MajorityRunning { .. })
        ) && claimed_disks <= disks
            && claimed_of == of
    };
    choice::without_loss(logs, best, false).is_ok_and(is_as_good)
}

/// Whether no record can be hidden from these `logs`. Otherwise no replica signs.
pub fn meets_every_record(logs: &LogSummaries, rosters: &[BTreeSet<ReplicaId>]) -> bool {
    let quorum = Quorum::new(rosters.iter().cloned());
    let counts = |id: &ReplicaId| logs.get(id).is_some_and(|log| log.counts);
    quorum.outlasts_a_rollback(counts) || quorum.may_elect(|id| counts(id) && logs[id].cleared)
}

/// The new replicas may have found a false block at the end of the best log. They can have cut off
/// only what no other disk holds, and nobody knows to be committed.
fn ends_with<S>(holder: ReplicaId, case: &Case<S>) -> bool {
    let (best, (last, _)) = (&case.reports[&holder], case.end);
    let term = |log: &LogSummary| log.last.map(|last| last.term);
    let lacks_the_rest = |(id, other): (&ReplicaId, &FenceReport<S>)| {
        let may_share = *id != holder && term(&other.log) == term(&best.log);
        !other.log.counts || other.log.committed <= last && (!may_share || other.log.seqno <= last)
    };
    let is_cut = last < best.log.seqno
        && case.restored == (best.log.last, best.log.seqno)
        && case.reports.iter().all(lacks_the_rest);
    case.end == (best.log.seqno, best.root) || is_cut
}

/// A doctored command could record one successor on some disks and another on the rest, under one
/// ballot; or record a rival unsigned, and then adopt it as the highest.
fn has_no_rival<S: PartialEq>(now: &FenceReports<S>, successor: &S) -> bool {
    let records = || now.values().filter_map(|report| report.record.as_ref());
    let Some(top) = records().map(|record| record.ballot).max() else {
        return true;
    };
    let highest = || records().filter(|record| record.ballot == top);
    highest().all(|record| record.successor == *successor)
        && highest().any(|record| record.was_checked)
}

/// The voters change only after their roster is committed, so they are the last roster, the one
/// before it, or both.
fn are_in_force(rosters: &[BTreeSet<ReplicaId>], voters: &Quorum) -> bool {
    let are = |sets: &[BTreeSet<ReplicaId>]| *voters == Quorum::new(sets.iter().cloned());
    matches!(rosters.len(), 1 | 2) && (are(rosters) || are(&rosters[..1]))
}

fn is_in_custody<S>(case: &Case<S>) -> bool {
    let has_attested = |id: &ReplicaId| case.attesters.contains(id);
    case.new_roster.contains(&case.minter)
        && has_attested(&case.minter)
        && Quorum::new([case.new_roster.clone()]).outlasts_a_rollback(has_attested)
}

/// Whether a replica signs `next`, when its committed state has the roster `current` and the
/// replicas `listed`. It must take in only replicas that are listed, and drop only those that are not.
pub fn may_sign_roster(current: &Roster, next: &Roster, listed: &[RosterEntry]) -> bool {
    let (before, after) = (current.keys(), next.keys());
    let is_dropped =
        |entry: &RosterEntry| before.contains(&entry.key) && !after.contains(&entry.key);
    next.follows(current)
        && next.identity == current.identity
        && !after.is_empty()
        && next
            .replicas
            .iter()
            .all(|entry| listed.contains(entry) || current.replicas.contains(entry))
        && !listed.iter().any(is_dropped)
}

/// The replicas that an identity's committed `rosters` once named, and that neither the last of them
/// nor the directory, which has those `listed`, names now.
pub fn departed<'a>(rosters: &[&'a Roster], listed: &[RosterEntry]) -> Vec<&'a RosterEntry> {
    let last = rosters.last().into_iter().flat_map(|last| &last.replicas);
    let mut seen = BTreeSet::from_iter(last.chain(listed).map(|entry| entry.key));
    let newest_first = rosters.iter().rev().flat_map(|roster| &roster.replicas);
    newest_first
        .filter(|entry| seen.insert(entry.key))
        .collect()
}

/// The replicas that an identity before `current` removed, and that neither a later roster nor the
/// directory names. Those that a recovery left out are not among them: they may be added again.
pub fn departed_earlier<'a>(
    rosters: &'a [Signed<Roster>],
    current: &Fingerprint,
    listed: &[RosterEntry],
) -> Vec<&'a RosterEntry> {
    let mut seen = BTreeSet::from_iter(listed.iter().map(|entry| entry.key));
    let (mut departed, mut later) = (Vec::new(), None);
    for roster in rosters.iter().rev().map(|it| &it.statement) {
        let were_removed = later == Some(roster.identity) && roster.identity != *current;
        departed.extend((roster.replicas.iter()).filter(|it| seen.insert(it.key) && were_removed));
        later = Some(roster.identity);
    }
    departed
}

/// The last of `rosters` that follow from the anchor's own, if they have dropped the replica `key`.
pub fn last_roster_without(
    anchor: &Anchor,
    rosters: &[Signed<Roster>],
    key: &Fingerprint,
) -> Option<Roster> {
    let (identity, first) = (anchor.fingerprint(), anchor.roster()?);
    let mut records = LineageRecords::default();
    let own = rosters
        .iter()
        .filter(|it| it.statement.identity == identity);
    for roster in own.skip_while(|it| it.statement.hash() != first) {
        let _unfit = records.add_roster(roster);
    }
    let departed = departed(&records.rosters_of(&identity), &[]);
    let is_dropped = departed.iter().any(|entry| entry.key == *key);
    records.last_roster().filter(|_| is_dropped).cloned()
}

/// How many of the certificate's replicas, or keepers, have left, if one more would make a majority.
///
/// Machines are replaced one by one, and their disks end up in one skip. Together their keys can
/// lead away any caller that has seen no later roster.
pub fn is_recovery_due(
    first: &BTreeSet<Fingerprint>,
    last: &BTreeSet<Fingerprint>,
) -> Option<usize> {
    let left = first.difference(last).count();
    (left > 0 && left + 1 >= majority(first.len())).then_some(left)
}
