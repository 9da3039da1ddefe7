//! Makes Raft's membership follow the replicas and spares that the operator has put in the directory.
//!
//! Any leader can pick this up at any point, since each step is worked out afresh from the two. A
//! new replica first only listens, and votes once it is cleared, so its disk counts from the start.
//! A spare only ever listens.
//! The voters change only once a majority of the roster has signed the next, and that is committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kedge_books::{Change, Directory, Member};
use kedge_protocol::{CallRoll, Request as _};
use kedge_rules::quorum::Quorum;
use kedge_rules::removal;
use kedge_store::{Membership, ReplicaId};
use kedge_trust::{Roster, RosterEntry};
use openraft::ChangeMembers;
use tokio::time::{Instant, sleep};

use super::Engine;
use super::edit::Edit;
use super::leavers::Handover;
use super::sequencer::Proposal;

const INTERVAL: Duration = Duration::from_millis(100);
const ROLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica may have to finish one batch before it syncs the next.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RESTART_TIME: Duration = Duration::from_secs(15);

pub async fn run(engine: Arc<Engine>) {
    let mut handover = Handover::default();
    loop {
        sleep(INTERVAL).await;
        let from = engine.core.log.window.read().membership();
        if !engine.has_majority() {
            continue;
        }
        if let Some(change) = next_change(&engine, &from, &mut handover).await {
            let _ = engine
                .proposals
                .try_send(Proposal::Members(Edit { from, change }));
        }
    }
}

async fn next_change(
    engine: &Engine,
    now: &Membership,
    handover: &mut Handover,
) -> Option<ChangeMembers<u64, Member>> {
    let raw = |ids: &BTreeSet<ReplicaId>| ids.iter().map(|id| id.0).collect();
    let voters = now.voters.last()?;
    if now.voters.len() > 1 {
        return Some(ChangeMembers::ReplaceAllVoters(raw(voters)));
    }
    let (own, listed) = engine.committed_replicas();
    let newest = engine.core.log.release.newest_directory()?;
    let released = engine.core.directory.load_full();
    if !own.may_set_members(engine.leads()?.term)
        || !newest.replicas().eq(&listed)
        || !newest.spares().eq(released.spares())
    {
        return None;
    }
    let spares = by_id(newest.spares());
    let wanted = by_id(listed.iter());
    let added = (by_id(newest.log_holders()).into_iter())
        .filter(|(id, member)| now.members.get(id) != Some(member));
    let added = BTreeMap::from_iter(added.map(|(id, member)| (id.0, member.clone())));
    if !added.is_empty() {
        return Some(ChangeMembers::SetNodes(added));
    }
    // Whatever the voters wait for, a node that only listens is fed no longer than it is listed.
    let mut unwanted = BTreeSet::from_iter(now.members.keys().copied());
    unwanted
        .retain(|id| !voters.contains(id) && !wanted.contains_key(id) && !spares.contains_key(id));
    if !unwanted.is_empty() {
        return Some(ChangeMembers::RemoveNodes(raw(&unwanted)));
    }
    let mut next: BTreeSet<_> = voters
        .iter()
        .copied()
        .filter(|id| wanted.contains_key(id))
        .collect();
    for (id, member) in wanted.iter().filter(|(id, _)| !voters.contains(id)) {
        if is_cleared(engine, member).await {
            next.insert(*id);
        }
    }
    // A replica that works leaves only with, or after, the one that is to take its place, and once
    // its history is handed over. It erases its keys as it goes, and the newcomer may never join.
    let mut leavers = working_leavers(engine, now, &next).await;
    // One that has only just fallen silent may be restarting, and stays too.
    let is_gone = |id| engine.core.log.release.silence_of(id) > RESTART_TIME;
    let directory = engine.core.directory.load_full();
    let is_forced = |id: &ReplicaId| directory.is_forced_out(&now.members[id].name);
    let may_leave_early = voters.difference(&next).all(|id| {
        let works = leavers.contains(&&now.members[id]);
        is_forced(id) || !works && (!next.is_subset(voters) || is_gone(id))
    });
    if next.len() < wanted.len() && !may_leave_early {
        // Only those that were removed by force go now.
        next = voters.iter().copied().filter(|id| !is_forced(id)).collect();
        leavers.clear();
        if next == *voters {
            return None;
        }
    }
    // A stolen replica would vote, and get every payment, for as long as another refills its disk. It
    // still keeps its keys until its history is handed over.
    leavers.retain(|it| !directory.is_forced_out(&it.name));
    let staying = Vec::from_iter(next.iter().map(|id| &now.members[id]));
    if handover.done_by(engine, &leavers, &staying).await != leavers
        || next != *voters && !would_work(engine, &next, &now.members).await
    {
        return None;
    }
    let has_roster = record_roster(engine, voters, staying.into_iter()).await;
    (next != *voters && has_roster).then(|| ChangeMembers::ReplaceAllVoters(raw(&next)))
}

/// Why the membership could not follow `changes`.
///
/// Raft knows a node by the start of its key. A spare is listed with a replica's key, mistyped in its
/// last digit, and takes that voter's seat.
pub(super) fn objection(directory: &Directory, changes: &[Change]) -> Option<String> {
    if removal::leaves_no_replica(directory, changes) {
        return Some("that would leave the service with no replica; add another first".into());
    }
    // A replica that is no longer listed may still vote, and then some roster names it.
    let rostered = (directory.lineage().rosters().iter()).flat_map(|it| &it.statement.replicas);
    let known = (rostered.map(|it| (it.key, &it.name)))
        .chain(directory.log_holders().map(|it| (it.key, &it.name)));
    let mut known = BTreeMap::from_iter(known.map(|it| (ReplicaId::of(&it.0), it)));
    changes.iter().find_map(|change| {
        let (Change::AddReplica(node) | Change::AddSpare(node)) = change else {
            return None;
        };
        let (key, name) = known.insert(ReplicaId::of(&node.key), (node.key, &node.name))?;
        (key != node.key).then(|| {
            format!(
                "the key of {} begins like that of {name}, and is not the same; check it for a typing error",
                node.name
            )
        })
    })
}

pub(super) fn by_id<'a>(
    members: impl Iterator<Item = &'a Member>,
) -> BTreeMap<ReplicaId, &'a Member> {
    members
        .map(|member| (ReplicaId::of(&member.key), member))
        .collect()
}

/// Makes `next` the roster. Says whether the voters may now change to it.
///
/// Voters that are not the roster already, as after changes in format 1, do not wait for signatures
/// that may never come. Until the two agree again, no replica signs a succession.
async fn record_roster<'a>(
    engine: &Engine,
    voters: &BTreeSet<ReplicaId>,
    next: impl Iterator<Item = &'a Member>,
) -> bool {
    let Some(current) = engine.roster() else {
        return true;
    };
    let entries = next.map(RosterEntry::from).collect();
    let next = Roster::after(Some(&current), current.ledger, current.identity, entries);
    let are_in_step = *voters == current.keys().iter().map(ReplicaId::of).collect();
    next.replicas == current.replicas || engine.change_roster(&current, next).await || !are_in_step
}

async fn working_leavers<'a>(
    engine: &Engine,
    now: &'a Membership,
    next: &BTreeSet<ReplicaId>,
) -> Vec<&'a Member> {
    let leavers = now.voters.iter().flatten().filter(|id| !next.contains(id));
    let leavers = Vec::from_iter(leavers.map(|id| &now.members[id]));
    let work = join_all(leavers.iter().map(|leaver| is_cleared(engine, leaver))).await;
    let working = leavers.into_iter().zip(work).filter(|(_, works)| *works);
    working.map(|(leaver, _)| leaver).collect()
}

/// A change to voters of whom no majority is at work would stop the service, so it waits.
///
/// One disk of three hangs, and its replica still answers the roll. Another replica is removed.
/// Nothing could commit, not even the request that takes it back. So they must have synced the log.
async fn would_work(
    engine: &Engine,
    voters: &BTreeSet<ReplicaId>,
    members: &BTreeMap<ReplicaId, Member>,
) -> bool {
    let cleared = join_all(voters.iter().map(|id| is_cleared(engine, &members[id]))).await;
    let working: BTreeSet<_> = voters
        .iter()
        .zip(cleared)
        .filter_map(|(id, ok)| ok.then_some(id))
        .collect();
    let (quorum, release) = (Quorum::new([voters.clone()]), &engine.core.log.release);
    let (last, began) = (engine.log_summary().last, Instant::now());
    while !quorum.may_commit(|id| working.contains(id) && release.synced(*id) >= last) {
        if !quorum.may_commit(|id| working.contains(id)) || began.elapsed() > SYNC_TIMEOUT {
            return false;
        }
        sleep(POLL_INTERVAL).await;
    }
    true
}

pub(super) async fn is_cleared(engine: &Engine, member: &Member) -> bool {
    let host = &engine.core.host;
    if member.key == host.setup.key {
        return true;
    }
    let roll = host
        .connection(member)
        .ask(&CallRoll.under(engine.core.identity), ROLL_TIMEOUT)
        .await;
    roll.is_ok_and(|roll| roll.is_cleared())
}
