//! Puts the digests of each cut in the ledger, once a majority has computed the same.
//!
//! The replicas compare before anything is proposed, so false evidence never enters the ledger and
//! no append waits for a digest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::Finding;
use kedge_protocol::{OwnEvidence, Request as _};
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::Evidence;
use tokio::time::sleep;

use super::{Ending, Engine};

const RETRY: Duration = Duration::from_millis(25);
const ATTEST_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn run(engine: Arc<Engine>) {
    let mut seal_progress = engine.seal_progress.clone();
    while seal_progress
        .wait_for(|seal_progress| !seal_progress.unattested.is_empty())
        .await
        .is_ok()
    {
        engine
            .until_leader(|leader| leader == Some(engine.core.host.id))
            .await;
        // An earlier leader's evidence must have reached the sealer task, or it would be proposed twice.
        let (term, applied) = (
            engine.core.log.vote().candidacy.term,
            *engine.core.applied.borrow(),
        );
        if applied.entry.is_some_and(|entry| entry.term == term) {
            let Ok(cuts) = seal_progress
                .wait_for(|seal_progress| seal_progress.seqno >= applied.seqno)
                .await
                .map(|seal_progress| seal_progress.unattested.clone())
            else {
                return;
            };
            for own in cuts {
                attest(&engine, own).await;
            }
        }
        sleep(RETRY).await;
    }
}

async fn attest(engine: &Engine, own: Evidence) {
    match agreed(engine, own).await {
        Some(agreed) if agreed == own => drop(engine.record_finding(Finding::Evidence(own)).await),
        Some(_) => engine.core.end(Ending::Diverged(format!(
            "a majority computed other digests than this replica at seqno {}",
            own.seqno
        ))),
        None => {}
    }
}

/// What a majority computed for the cut that this replica computed as `own`.
async fn agreed(engine: &Engine, own: Evidence) -> Option<Evidence> {
    let (host, membership) = (
        &engine.core.host,
        engine.core.log.window.read().membership(),
    );
    let call = OwnEvidence(own.seqno).under(engine.core.identity);
    let others = membership.members.iter().filter(|(id, _)| **id != host.id);
    let mut answers: FuturesUnordered<_> = others
        .map(|(id, member)| async {
            (
                *id,
                host.connection(member).ask(&call, ATTEST_TIMEOUT).await,
            )
        })
        .collect();
    let mut computed = BTreeMap::<ReplicaId, Evidence>::from([(host.id, own)]);
    let mut newest = own;
    let quorum = Quorum::of(&membership);
    while !quorum.may_commit(|id| computed.get(id) == Some(&newest)) {
        if let (id, Ok(Some(evidence))) = answers.next().await? {
            newest = evidence;
            computed.insert(id, evidence);
        }
    }
    Some(newest)
}
