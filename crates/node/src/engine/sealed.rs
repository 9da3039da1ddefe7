//! Gives up the sealed entries that cannot be read back. A follower that needs them restores.

use std::sync::Arc;

use super::Engine;

/// Has Raft purge the log up to each segment that cannot be read, and has that segment checked.
pub async fn skip_unreadable(engine: Arc<Engine>) -> Option<()> {
    let (unreadable, raft) = (&engine.core.log.unreadable, &engine.raft);
    loop {
        let segment = (*unreadable
            .subscribe()
            .wait_for(Option::is_some)
            .await
            .ok()?)?;
        let vetted = engine.seal_progress.borrow().vetted.clone();
        vetted.doubt(segment.file.name);
        let (last, wait) = (Some(segment.last.0), raft.wait(None));
        raft.trigger().snapshot().await.ok()?;
        wait.metrics(|now| now.snapshot.map(|id| id.index) >= last, "snapshot")
            .await
            .ok()?;
        raft.trigger().purge_log(segment.last.0).await.ok()?;
        wait.metrics(|now| now.purged.map(|id| id.index) >= last, "purge")
            .await
            .ok()?;
        unreadable.send_replace(None);
    }
}
