//! Whether an identity has ended, by the word of its own replicas and spares.
//!
//! Anyone can mint a link, so a successor that nobody signed for is never followed. But a listed
//! node that runs under one shows that a recovery has taken place, and such nodes do not lie.
//!
//! Every replica loses power, and the service is recovered onto its spares. The power returns. The
//! replicas cannot follow the spares, so they reopen, and settle payments that the service lacks.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::Member;
use kedge_peer::Network;
use kedge_trust::{Anchor, Link};
use tokio::time::sleep;

use crate::inquiry::Inquiry;

/// How long a dark node holds up a roll call.
const PATIENCE: Duration = Duration::from_secs(1);

/// A listed node's word that the service has gone on.
pub struct Testimony {
    pub witness: String,
    pub successor: Anchor,
}

/// Asks `listed`, each of which must prove its key. A drill ends nothing.
pub async fn testimony(
    network: &Arc<dyn Network>,
    held: &Anchor,
    listed: &[Member],
) -> Option<Testimony> {
    let ask = async |node: &Member| {
        let inquiry = Inquiry::of_holder(network.clone(), node.clone());
        let lineage = inquiry.lineage_from(held.fingerprint()).await?;
        let successor = lineage.claimed(held).ok()?;
        let is_drill = |link: &Link| link.claims().completeness.is_drill();
        (successor != *held && !lineage.links.iter().any(is_drill)).then(|| Testimony {
            witness: node.name.clone(),
            successor,
        })
    };
    let answers = FuturesUnordered::from_iter(listed.iter().map(ask)).take_until(sleep(PATIENCE));
    std::pin::pin!(answers.filter_map(std::future::ready))
        .next()
        .await
}
