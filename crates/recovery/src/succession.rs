//! The command's part in a succession. It only carries signed statements between the replicas, and
//! passes on their signatures once the record is final, never before.

use std::collections::{BTreeMap, BTreeSet};

use kedge_protocol::statements::{FencedDisk, Grounds};
use kedge_protocol::steps::SignatureOrDoubt;
use kedge_protocol::{Minted, Successor};
use kedge_rules::disks::LogSummaries;
use kedge_rules::succession::{is_mid_change, meets_every_record};
use kedge_store::ReplicaId;
use kedge_trust::{Lineage, Roster, Signature, Signed};

use crate::machine::Fenced;

/// What the old replicas must be shown. `None` if no caller would follow `minted` anyway.
pub fn grounds(fenced: &Fenced, minted: &Minted, attested: Vec<Signature>) -> Option<Grounds> {
    let link = minted.lineage.links.last()?.clone();
    let all = Vec::from_iter(minted.lineage.rosters.iter().map(|one| &one.statement));
    let (new_roster, earlier) = all.split_last()?;
    let parent = link.claims().previous.fingerprint();
    let changing = is_mid_change(&voters(earlier.last()?), &fenced.choice.log.quorum);
    let rosters = &earlier[earlier.len().checked_sub(1 + usize::from(changing))?..];
    let may_be_followed =
        link.claims().may_be_followed() && rosters.iter().all(|roster| roster.identity == parent);
    may_be_followed.then(|| Grounds {
        link,
        rosters: rosters.iter().copied().cloned().collect(),
        new_roster: (*new_roster).clone(),
        reports: signed_reports(fenced),
        installation: Signed {
            statement: minted.installation.statement.clone(),
            // The minter may have failed since, and its word is needed.
            signatures: [attested, minted.installation.signatures.clone()].concat(),
        },
    })
}

/// The successor's lineage, with the succession in it if enough have signed.
pub fn signed(
    fenced: &Fenced,
    successor: &Successor,
    verdicts: &BTreeMap<ReplicaId, SignatureOrDoubt>,
) -> Option<Lineage> {
    let grounds = (successor.grounds.as_ref()).filter(|_| is_settled(successor, verdicts))?;
    let mut lineage = successor.lineage.clone()?;
    lineage.successions.push(Signed {
        statement: grounds.succession(&successor.certificate, fenced.ballot)?,
        signatures: verdicts.values().flatten().cloned().collect(),
    });
    Some(lineage)
}

pub fn signed_reports(fenced: &Fenced) -> Vec<Signed<FencedDisk>> {
    let signed = fenced.reports.values().filter_map(|one| one.signed.clone());
    signed.collect()
}

/// Whether `verdicts` hold enough signatures for `successor`, or more of them could not help.
pub fn is_settled(successor: &Successor, verdicts: &BTreeMap<ReplicaId, SignatureOrDoubt>) -> bool {
    are_enough(successor, |id| matches!(verdicts.get(id), Some(Ok(_))))
}

/// Whether there would be enough if the replicas that gave no verdict were to sign.
pub fn may_yet_settle(
    successor: &Successor,
    verdicts: &BTreeMap<ReplicaId, SignatureOrDoubt>,
) -> bool {
    are_enough(successor, |id| !matches!(verdicts.get(id), Some(Err(_))))
}

/// Whether enough would sign for `successor` in a rerun, by the `logs` of the machines that `answer`.
pub fn would_settle(
    successor: &Successor,
    logs: &LogSummaries,
    answers: impl Fn(&ReplicaId) -> bool,
) -> bool {
    let is_met =
        |it: &Grounds| meets_every_record(logs, &Vec::from_iter(it.rosters.iter().map(voters)));
    successor.grounds.as_ref().is_none_or(is_met) && are_enough(successor, answers)
}

fn voters(roster: &Roster) -> BTreeSet<ReplicaId> {
    roster.keys().iter().map(ReplicaId::of).collect()
}

fn are_enough(successor: &Successor, signs: impl Fn(&ReplicaId) -> bool) -> bool {
    let Some(Grounds { link, rosters, .. }) = &successor.grounds else {
        return true;
    };
    let has_signed = |key: &_| signs(&ReplicaId::of(key));
    let is_enough = |roster: &Roster| {
        let signers = roster.keys().into_iter().filter(has_signed).collect();
        roster.makes_final(link.claims().completeness, &signers)
    };
    rosters.iter().all(is_enough)
}
