//! Asks what the replicas hold, so that none leaves with history that the others lack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use kedge_books::Member;
use kedge_history::{Holdings, Seqnos};
use kedge_protocol::{AskHoldings, AskLeanedOn, Request as _};
use kedge_rules::quorum::Quorum;
use kedge_rules::removal;
use kedge_rules::safeguards::Safeguard;
use kedge_store::ReplicaId;
use kedge_trust::Seqno;
use tokio::time::Instant;

use super::Engine;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Under load the newest segments are always still being verified somewhere. So the history that is
/// asked for ends where it did up to this long ago; the rest reaches a working replica by the log.
const END_LASTS: Duration = Duration::from_secs(2);

/// One task's view of how far a hand-over must reach.
#[derive(Default)]
pub struct Handover {
    end: Option<(Seqno, Instant)>,
}

impl Handover {
    /// Those of `leavers` whose history `staying` have. One that does not answer may hold all of it.
    pub async fn done_by<'a>(
        &mut self,
        engine: &Engine,
        leavers: &[&'a Member],
        staying: &[&Member],
    ) -> Vec<&'a Member> {
        if leavers.is_empty() || !Safeguard::HistoryIsHandedOver.is_kept() {
            return leavers.to_vec();
        }
        self.end.take_if(|(_, since)| since.elapsed() > END_LASTS);
        // Until this epoch has a sealed segment, the history is that of the earlier ones.
        let inherited = engine.core.chain.links().last().map(|it| it.claims().last);
        let sealed = (engine.sealed_end().unzip().1.or(inherited)).unwrap_or_default();
        let (sealed, _) = *self.end.get_or_insert((sealed, Instant::now()));
        let (leaving, reaches) = tokio::join!(
            biased;
            join_all(Vec::from_iter(leavers.iter().map(|it| holdings(engine, it)))),
            join_all(Vec::from_iter(staying.iter().map(|it| within_reach(engine, it)))),
        );
        let reaches = BTreeMap::from_iter(reaches.into_iter().flatten());
        let quorum = Quorum::new([BTreeSet::from_iter(staying.iter().copied().map(id_of))]);
        let if_done = |(leaver, held): (&&'a Member, Option<Holdings>)| {
            let held = held.unwrap_or_else(Holdings::unknown);
            removal::is_handed_over(&held, sealed, &quorum, &reaches).then_some(*leaver)
        };
        leavers.iter().zip(leaving).filter_map(if_done).collect()
    }
}

fn id_of(member: &Member) -> ReplicaId {
    ReplicaId::of(&member.key)
}

async fn holdings(engine: &Engine, member: &Member) -> Option<Holdings> {
    let (host, call) = (&engine.core.host, AskHoldings.under(engine.core.identity));
    match member.key == host.setup.key {
        true => engine.upkeep.get()?.holdings(),
        false => host.connection(member).ask(&call, CALL_TIMEOUT).await.ok(),
    }
}

/// What `member` has on its disk, or has in the archive in place of that.
async fn within_reach(engine: &Engine, member: &Member) -> Option<(ReplicaId, Seqnos)> {
    let (host, call) = (&engine.core.host, AskLeanedOn.under(engine.core.identity));
    // In this order, so that a segment which is dropped meanwhile is in one answer or the other.
    let held = holdings(engine, member).await?;
    let leaned_on = if member.key == host.setup.key {
        engine.upkeep.get()?.leaned_on()
    } else {
        host.connection(member)
            .ask(&call, CALL_TIMEOUT)
            .await
            .ok()?
    };
    Some((id_of(member), leaned_on | held.on_disk()))
}
