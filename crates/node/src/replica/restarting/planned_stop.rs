//! Stopping so that the replica can vote again as soon as it is back.
//!
//! [`kedge_rules::planned_stop`] has the rules. Every step may fail or be cut short, and the stop
//! is then no worse than a crash.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::{LeaveToken, Redeem, Request};
use kedge_rules::clearance::Clearance;
use kedge_rules::planned_stop::{self, Token};
use kedge_store::{EntryId, ReplicaId};
use kedge_tasks::offload;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::roll::{self, RollWatch, Rolls, SYNC_TIMEOUT};
use crate::engine::Engine;
use crate::host::Host;
use crate::replica::Replica;

/// The replicas that are at work answer a heartbeat within this time.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(300);
/// Those that payments cannot do without get this much longer: they may be far away, or busy.
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Those that are at work commit within this time.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(1500);
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(2);
/// How much longer a leader stays if no successor can be elected without its vote.
const LAST_VOTE_TIMEOUT: Duration = Duration::from_secs(12);
/// Enough for an election on slow disks.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);

fn is_ready(rolls: &Rolls, id: &ReplicaId) -> bool {
    rolls.get(id).is_some_and(|(_, roll)| roll.is_cleared())
}

/// Whether this node and those that are cleared could elect a leader.
fn can_elect(engine: &Engine, rolls: &Rolls) -> bool {
    let (quorum, own) = (engine.log_summary().quorum, engine.core.host.id);
    quorum.may_elect(|id| *id == own || is_ready(rolls, id))
}

/// Returns once this node leads or follows a leader at work, or none can be elected.
///
/// The leader is the third of seven to fail, and a fourth is stopped just then. Nobody takes its
/// token, and the three that are left can elect nobody to vouch for it.
async fn await_leader(replica: &Replica, engine: &Engine) {
    let mut watch = RollWatch::new(replica, engine.core.identity);
    while engine.core.clearance() == Clearance::Cleared && !engine.has_majority() {
        watch.next().await;
        let vote = engine.candidacy();
        let is_led = (watch.rolls.get(&vote.replica))
            .is_some_and(|(_, roll)| roll.leading && roll.presence.term == vote.term);
        if is_led || watch.has_heard_all() && !can_elect(engine, &watch.rolls) {
            return;
        }
    }
}

/// Sees to it that another replica leads, to keep this node's token. A leader's end with its process.
pub async fn hand_over(replica: &Replica, engine: &Engine) {
    let _ = timeout(ELECTION_TIMEOUT, await_leader(replica, engine)).await;
    if !engine.has_majority() {
        return;
    }
    let quorum = engine.log_summary().quorum;
    let can_elect = |rolls: &Rolls| can_elect(engine, rolls);
    let rolls = RollWatch::new(replica, engine.core.identity)
        .once(can_elect)
        .await;
    let voters = rolls
        .iter()
        .filter(|(id, _)| is_ready(&rolls, id) && quorum.after_change().contains(id));
    let furthest =
        voters.max_by_key(|(_, (_, roll))| roll.presence.log_summary.as_ref().map(|log| log.last));
    if let Some((successor, _)) = furthest.filter(|_| can_elect(&rolls)) {
        let is_in_vain = async {
            sleep(HAND_OVER_TIMEOUT).await;
            timeout(LAST_VOTE_TIMEOUT, while_vote_decides(replica, engine)).await
        };
        tokio::select! {
            biased;
            () = engine.hand_over(*successor) => {}
            _ = is_in_vain => {}
        }
    }
}

/// Returns once the others can elect a leader without this node, or cannot even with it.
///
/// Three of seven are down, and disks are slow. The leader leaves before its successor has won. The
/// three that are left elect nobody, so nobody takes its token.
async fn while_vote_decides(replica: &Replica, engine: &Engine) {
    let mut watch = RollWatch::new(replica, engine.core.identity);
    let decides = |rolls: &Rolls| {
        let quorum = engine.log_summary().quorum;
        can_elect(engine, rolls) && !quorum.may_elect(|id| is_ready(rolls, id))
    };
    loop {
        watch.next().await;
        if watch.has_heard_all() && !decides(&watch.rolls) {
            return;
        }
    }
}

fn token(engine: &Engine, run: u64) -> Token {
    Token {
        run,
        vote: engine.candidacy(),
        last: engine.log_summary().last,
    }
}

/// Leaves a token with the leader. The engine has stopped, and no other will start.
pub async fn leave(engine: &Engine) -> Option<()> {
    let host = engine.core.host.clone();
    let (token, identity) = (token(engine, host.start.0), engine.core.identity);
    let leader = engine.membership().members.remove(&token.vote.replica)?;
    if host.has_failed() || !engine.is_member(&host.setup.key) || token.vote.replica == host.id {
        return None;
    }
    let was_shown = engine.has_shown_token.load(Relaxed);
    let mut clearance = engine.core.clearance();
    // The leader may have taken the last token back, in a call that this stop cut short.
    if clearance == Clearance::Suspect && was_shown {
        clearance = clearance.vouch(redeem(engine, &leader).await?.ok()?);
    }
    planned_stop::may_leave(clearance, token.vote).then_some(())?;
    let call = LeaveToken(token).under(identity);
    host.connection(&leader)
        .ask(&call, SYNC_TIMEOUT)
        .await
        .ok()?;
    tracing::info!(
        "{} will vouch for this replica when it is back",
        leader.name
    );
    offload(move || {
        host.setup.vault.put_planned_stop(Some(token.run)).ok()?;
        host.durable_state
            .update(|state| state.planned_stop = Some(token.run))
            .ok()
    })
    .await
}

/// Whether payments would wait for `stopping` when it is back.
async fn is_needed(engine: &Engine, stopping: ReplicaId) -> bool {
    let quorum = engine.log_summary().quorum;
    let ask_the_others = async || {
        let answered = Mutex::new(BTreeSet::<ReplicaId>::new());
        let everyone = Vec::from_iter(engine.membership().members.into_keys());
        let others = |id: &ReplicaId| answered.lock().contains(id);
        let note = |has: &dyn Fn(&ReplicaId) -> bool| {
            let news = everyone.iter().filter(|id| **id != stopping && has(id));
            answered.lock().extend(news);
        };
        let others_do = engine.until_answered(|has| {
            note(has);
            quorum.may_commit(others)
        });
        let _not_with_three_down = timeout(ANSWER_TIMEOUT, others_do).await;
        let with_it = |id: &ReplicaId| *id == stopping || others(id);
        if !quorum.may_commit(others) {
            let late = engine.until_answered(|has| {
                note(has);
                quorum.may_commit(with_it)
            });
            let _not_with_four_down = timeout(LATE_ANSWER_TIMEOUT, late).await;
        }
        let answered = answered.into_inner();
        move |id: &ReplicaId| answered.contains(id)
    };
    let answers = ask_the_others().await;
    if !quorum.may_commit(&answers) {
        return planned_stop::is_needed(&quorum, stopping, answers);
    }
    // A replica whose disk hangs answers heartbeats too.
    if !quorum.contains(&stopping)
        || matches!(timeout(COMMIT_TIMEOUT, engine.barrier()).await, Ok(Ok(_)))
    {
        return false;
    }
    let answers = ask_the_others().await;
    quorum.may_commit(|id| *id == stopping || answers(id))
}

/// A leader's answer to a replica that is leaving its token.
pub async fn keep(engine: &Engine, stopping: ReplicaId, token: Token) -> Result<(), Refusal> {
    if !is_needed(engine, stopping).await {
        return Err(Refusal::catching_up(
            "no payment depends on that node alone",
        ));
    }
    let deposit = engine
        .leads()
        .and_then(|leader| planned_stop::Deposit::new(token, leader));
    let deposit = deposit.ok_or_else(Refusal::no_leader)?;
    engine.deposits.lock().insert(stopping, deposit);
    Ok(())
}

/// Makes any token useless, outside the data directory, before a fence is raised. Blocks.
///
/// A replica stops, returns, and is fenced as one of a bare majority of disks. It is rolled back to
/// its stop, and redeems its token. The old service then acknowledges what the recovery lacks.
pub fn void(host: &Host) -> Result<(), Refusal> {
    let vault = &host.setup.vault;
    match vault.planned_stop().is_some() {
        true => vault.put_planned_stop(None),
        false => Ok(()),
    }
}

/// Shows the leader this disk's token, if it has one. Gives the entry that will clear the replica.
pub async fn redeem(engine: &Engine, leader: &Member) -> Option<Result<EntryId, Refusal>> {
    let host = &engine.core.host;
    let run = host
        .durable_state
        .get()
        .planned_stop
        .filter(|_| engine.log_summary().counts)?;
    let vault = host.setup.vault.clone();
    offload(move || vault.planned_stop())
        .await
        .filter(|unfenced| *unfenced == run)?;
    let call = Redeem {
        token: token(engine, run),
        start: host.start,
    }
    .under(engine.core.identity);
    engine.has_shown_token.store(true, Relaxed);
    Some(host.connection(leader).ask(&call, SYNC_TIMEOUT).await)
}

/// A leader's answer to a token.
pub async fn honour(
    replica: &Replica,
    engine: &Engine,
    returning: ReplicaId,
    asked: Redeem,
) -> Result<EntryId, Refusal> {
    let void = || Refusal::catching_up("the leader cannot vouch on the strength of that stop");
    let (leader, identity) = (engine.leads().ok_or_else(void)?, engine.core.identity);
    let redeemed = |deposit: Option<&planned_stop::Deposit>| {
        deposit?.redeem(asked.token, asked.start.0, leader)
    };
    redeemed(engine.deposits.lock().get(&returning)).ok_or_else(void)?;
    let is_confirmed = |rolls: &Rolls| {
        let own = (replica.host.id, replica.answer_roll(&identity).presence);
        let quorum = engine.log_summary().quorum;
        planned_stop::is_confirmed(&quorum, leader, returning, &roll::presences(rolls, own))
    };
    let none = Rolls::new();
    if !is_confirmed(&none)
        && !is_confirmed(&RollWatch::new(replica, identity).once(is_confirmed).await)
    {
        return Err(void());
    }
    let mut deposits = engine.deposits.lock();
    let deposit = redeemed(deposits.get(&returning)).ok_or_else(void)?;
    deposits.insert(returning, deposit);
    engine
        .log_summary()
        .last
        .filter(|last| last.term == leader.term)
        .ok_or_else(void)
}
