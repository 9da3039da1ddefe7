//! Asks what the replicas hold, so that none leaves with history that the others lack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use kedge_books::Member;
use kedge_history::Holdings;
use kedge_protocol::{AskHoldings, Request as _};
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
        let sealed = engine.sealed_end().unzip().1.unwrap_or_default();
        let (sealed, _) = *self.end.get_or_insert((sealed, Instant::now()));
        let held = holdings(engine, leavers.iter().chain(staying).copied()).await;
        let quorum = Quorum::new([BTreeSet::from_iter(staying.iter().copied().map(id_of))]);
        let unknown = Holdings::unknown();
        let is_done = |leaver: &&Member| {
            let leaver = held.get(&id_of(leaver)).unwrap_or(&unknown);
            removal::is_handed_over(leaver, sealed, &quorum, &held)
        };
        leavers.iter().copied().filter(is_done).collect()
    }
}

fn id_of(member: &Member) -> ReplicaId {
    ReplicaId::of(&member.key)
}

async fn holdings<'a>(
    engine: &Engine,
    members: impl Iterator<Item = &'a Member>,
) -> BTreeMap<ReplicaId, Holdings> {
    let (host, call) = (&engine.core.host, AskHoldings.under(engine.core.identity));
    let ask = async |member: &Member| {
        let held = match member.key == host.setup.key {
            true => engine.own_holdings.get().and_then(|own| own()),
            false => host.connection(member).ask(&call, CALL_TIMEOUT).await.ok(),
        };
        Some((id_of(member), held?))
    };
    let answers = join_all(Vec::from_iter(members.map(ask))).await;
    answers.into_iter().flatten().collect()
}
