//! Feeding one follower, from a mirror or a replica.

use std::io;

use kedge_trust::Seqno;
use tokio::time::timeout;

use super::{Gone, Relay, Run, Span};
use crate::wire::{Feed, HEARTBEAT, Writer};

/// Where a node's runs come from.
pub trait Supply: Sync {
    /// Some of the runs that follow `seqno`; none if the node has no more yet.
    fn runs_after(&self, seqno: Seqno) -> impl Future<Output = Result<Vec<Run>, Gone>> + Send;
}

/// Sends everything after `sent`, and then all that comes, until the stream fails.
pub async fn serve<T>(
    mut writer: Writer,
    mut sent: Seqno,
    relay: &Relay<T>,
    supply: &impl Supply,
) -> io::Result<()> {
    let mut changes = relay.subscribe();
    let mut announced = None;
    writer.send(&Feed::Accepted).await?;
    loop {
        let published = changes.borrow_and_update().published.clone();
        let Ok(runs) = supply.runs_after(sent).await else {
            return writer.send(&Feed::Gone).await;
        };
        for run in &runs {
            run.put(&mut writer).await?;
            sent = run.last();
        }
        if let Some((seqno, receipt)) =
            published.filter(|(seqno, _)| *seqno <= sent && Some(*seqno) > announced)
        {
            writer.put(&Feed::Published(receipt), &[]).await?;
            announced = Some(seqno);
        }
        writer.flush().await?;
        if runs.is_empty() && timeout(HEARTBEAT, changes.changed()).await.is_err() {
            writer.send(&Feed::Accepted).await?;
        }
    }
}
