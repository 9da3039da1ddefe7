//! A mirror's `service.pem`, which the mirror and its operator may both replace.

use std::sync::Arc;
use std::time::Duration;

use kedge_protocol::AnchorFile;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Fingerprint};
use tokio::time::sleep;

const READ_FILE_EVERY: Duration = Duration::from_millis(500);

/// The anchor file, which may be behind if it cannot be written.
pub(super) struct Watched {
    pub file: Arc<dyn AnchorFile>,
    pub holds: Fingerprint,
}

impl Watched {
    /// Returns when somebody has put an identity other than `held` in the file.
    pub async fn replaced(&mut self, held: &Anchor) -> Anchor {
        loop {
            sleep(READ_FILE_EVERY).await;
            // A file that is being replaced may be unreadable for a moment.
            if let Ok(anchor) = self.file.read()
                && std::mem::replace(&mut self.holds, anchor.fingerprint()) != self.holds
                && anchor != *held
            {
                return anchor;
            }
        }
    }

    pub async fn store(&mut self, anchor: &Anchor) {
        if self.holds == anchor.fingerprint() {
            return;
        }
        let (file, holds, successor) = (self.file.clone(), self.holds, anchor.clone());
        match offload(move || file.replace(&[holds], &successor)).await {
            Ok(()) => self.holds = anchor.fingerprint(),
            Err(why) => tracing::warn!("{why}; this mirror follows only until it is restarted"),
        }
    }
}
