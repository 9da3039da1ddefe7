//! A roll call's candidate: it collects promises, and stands if there are enough.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_protocol::{Permit, Promise, Request, TypedCall};
use kedge_rules::clearance::Candidacy;
use kedge_rules::roll_call;
use kedge_store::ReplicaId;
use kedge_tasks::gather;
use kedge_trust::Term;

use super::roll::{Rolls, SYNC_TIMEOUT};
use crate::engine::Engine;

/// Those that are a little slower than the rest get this long, to save them asking for a barrier.
const GRACE: Duration = Duration::from_millis(25);

pub async fn run(engine: &Engine, candidacy: Candidacy, rolls: &Rolls) {
    let (host, identity) = (&engine.core.host, engine.core.identity);
    let before = Term(candidacy.term.0 - 1);
    if engine.step_into(before).await != Ok(true) {
        return;
    }
    let own = engine.log_summary();
    let ask = async |id: &ReplicaId, call: TypedCall<()>| {
        (
            *id,
            host.connection(&rolls[id].0).ask(&call, SYNC_TIMEOUT).await,
        )
    };
    let enough = |others: &BTreeMap<ReplicaId, ()>| {
        let promised = others.keys().copied().chain([host.id]).collect();
        own.counts && roll_call::may_stand(&own.quorum, &promised)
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
    let permits = promised.keys().map(|id| {
        let start = rolls[id].1.start;
        ask(id, Permit { candidacy, start }.under(identity))
    });
    gather(permits, enough, GRACE).await;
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
    if own.last.is_some_and(|last| last.term > Term(0)) {
        engine.note_reopening();
    }
    engine.stand().await;
}
