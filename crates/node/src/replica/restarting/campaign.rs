//! A roll call's candidate: it collects promises, and stands if there are enough.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_protocol::{CallRoll, Permit, Promise, Request, Roll, TypedCall};
use kedge_rules::clearance::Candidacy;
use kedge_rules::marks::Marks;
use kedge_rules::roll_call;
use kedge_store::ReplicaId;
use kedge_tasks::gather;
use kedge_trust::Term;
use tokio::time::{Instant, sleep, timeout};

use super::roll::{Rolls, SYNC_TIMEOUT};
use crate::engine::{Engine, LONGEST_WAIT_FOR_A_VOTE};

/// Those that are a little slower than the rest get this long, to save them asking for a barrier.
const GRACE: Duration = Duration::from_millis(25);
/// While a vote is being stored, candidate and voter hear from each other this often.
const RENEWAL: Duration = Duration::from_millis(250);

/// A candidate that has begun no roll call for this long is passed over.
pub const PATIENCE: Duration = Duration::from_secs(4);
/// A wait that was not looked at for this long is over.
const FORGOTTEN: Duration = Duration::from_secs(2);

/// The candidates that this replica has been waiting for, each from when to when.
///
/// The best log's replica answers the roll, but cannot call out. All others wait for it for ever.
/// To pass it over is as safe as if it had not answered.
#[derive(Default)]
pub struct Deferred(BTreeMap<ReplicaId, (Instant, Instant)>);

impl Deferred {
    pub fn is_in_vain(
        &mut self,
        engine: &Engine,
        candidate: ReplicaId,
        is_under_way: bool,
    ) -> bool {
        let now = Instant::now();
        (self.0).retain(|_, (_, last)| !is_under_way && last.elapsed() < FORGOTTEN);
        let (since, last) = self.0.entry(candidate).or_insert((now, now));
        *last = now;
        since.elapsed() > PATIENCE + engine.time_for_a_vote()
    }
}

pub async fn run(engine: &Engine, candidacy: Candidacy, rolls: &Rolls, marks: &Marks) {
    let (host, identity) = (&engine.core.host, engine.core.identity);
    let before = Term(candidacy.term.0 - 1);
    if engine.step_into(before).await != Ok(true) {
        return;
    }
    let own = engine.log_summary();
    // Its disk may be far slower than this one, so it is waited for while it answers the roll.
    let ask = async |id: &ReplicaId, call: TypedCall<()>| {
        let (connection, roll) = (host.connection(&rolls[id].0), CallRoll.under(identity));
        let falls_silent = async {
            loop {
                sleep(RENEWAL).await;
                connection.ask(&roll, SYNC_TIMEOUT).await?;
            }
        };
        tokio::select! {
            biased;
            promised = connection.ask(&call, SYNC_TIMEOUT + LONGEST_WAIT_FOR_A_VOTE) => (*id, promised),
            silent = falls_silent => (*id, silent),
        }
    };
    let enough = |others: &BTreeMap<ReplicaId, ()>| {
        let promised = others.keys().copied().chain([host.id]).collect();
        own.counts
            && roll_call::may_stand(&own.quorum, &promised)
            && marks.admit(&own, |id| promised.contains(id))
    };
    let promises = rolls.iter().map(|(id, (_, roll))| {
        let (last, start) = (own.last, roll.start);
        ask(
            id,
            Promise {
                candidacy,
                last,
                start,
            }
            .under(identity),
        )
    });
    let promised = gather(promises, enough, GRACE).await.answers;
    if !enough(&promised) || engine.term() != before {
        return;
    }
    let is_reopening = own.last.is_some_and(|last| last.term > Term(0));
    let permit = async |id: &ReplicaId| {
        let (member, Roll { start, .. }) = &rolls[id];
        let call = Permit {
            candidacy,
            start: *start,
        }
        .under(identity);
        let reply = host.connection(member).send(&call, SYNC_TIMEOUT).await;
        // The votes are asked for on the same connections. Only release 0.4.0, which opens no new
        // epoch beside this one, may take the two out of order.
        (*id, if is_reopening { reply.await } else { Ok(()) })
    };
    gather(Vec::from_iter(promised.keys().map(permit)), enough, GRACE).await;
    // It has promised a rival meanwhile, and would stand in a term for which nobody has a permit.
    if engine.term() != before {
        return;
    }
    tracing::info!(
        "{} replicas answered the roll; standing in term {}",
        promised.len() + 1,
        candidacy.term
    );
    host.change_clearance(identity, |clearance| clearance.permit(candidacy));
    if is_reopening {
        engine.note_reopening();
    }
    engine.stand().await;
    // Votes are asked for only once this one's is stored, and the permits must last until then.
    let stored = async {
        while engine.term() == before {
            sleep(Duration::from_millis(1)).await;
        }
        engine.flush().await
    };
    let renewing = async {
        loop {
            sleep(RENEWAL).await;
            gather(Vec::from_iter(promised.keys().map(permit)), enough, GRACE).await;
        }
    };
    tokio::select! {
        biased;
        _ = timeout(RENEWAL + engine.time_for_a_vote(), stored) => {}
        () = renewing => {}
    }
}
