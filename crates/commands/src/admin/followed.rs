//! Keeps the opening of an identity that no operator's recovery made, as one by hand does.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::Member;
use kedge_client::Client;
use kedge_node::config::OperatorConfig;
use kedge_peer::tls::{NodeKey, TlsNetwork};
use kedge_trust::Anchor;
use tokio::time::sleep;

use super::certificate::Published;
use super::folder::anchor_in;

/// How long the nodes have to say that the archive holds it.
const ANSWER_TIME: Duration = Duration::from_secs(2);

/// The certificate in the folder of the operator's file `config`.
pub fn certificate_of(config: &Path) -> Option<Anchor> {
    anchor_in(&OperatorConfig::load(config).ok()?.identity).ok()
}

/// Keeps the opening of `anchor` beside the certificate, unless the archive has it.
pub async fn keep_opening(config: &Path, anchor: Anchor, client: &Client) -> anyhow::Result<()> {
    let operator = OperatorConfig::load(config)?;
    let nodes = Vec::from_iter(operator.may_vote().cloned());
    if is_archived(&anchor, &nodes, client).await {
        return Ok(());
    }
    let key = NodeKey::load(&operator.certificate, &operator.key)?;
    let published = Published::new(operator.identity.clone(), anchor);
    let kept = published.keep_opening(Arc::new(TlsNetwork::new(&key)), &nodes);
    kept.await.map_err(|why| anyhow::anyhow!(why.message))
}

async fn is_archived(anchor: &Anchor, nodes: &[Member], client: &Client) -> bool {
    let epoch = anchor.minted_for().map(|(_, epoch)| epoch);
    let says_so = async |node: &Member| {
        let status = client.status(&node.url).await;
        status.is_ok_and(|it| it.opening_archived && it.epoch == epoch)
    };
    let answers = FuturesUnordered::from_iter(nodes.iter().map(says_so));
    (answers
        .take_until(sleep(ANSWER_TIME))
        .any(std::future::ready))
    .await
}
