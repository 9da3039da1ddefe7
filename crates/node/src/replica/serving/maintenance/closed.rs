//! While a replica serves nobody, uploads what its log has signed as committed, and counts the rest.

use std::sync::Arc;
use std::time::Duration;

use kedge_api::service::Status;
use kedge_books::Change;
use kedge_history::{ClosedStatus, ClosedUpload, History, Settings};
use kedge_reader::Reader;
use kedge_restore::{own_log, signed_end, verify_blocks};
use kedge_store::OpenPart;
use kedge_tasks::in_background;
use tokio::time::sleep;

use crate::replica::Replica;
use crate::replica::operators::changes_in;

/// A start that goes well has opened by then.
const FIRST_WAIT: Duration = Duration::from_secs(4);
/// So has a recovery, whose next engine uploads for both identities.
const INTERVAL: Duration = Duration::from_secs(2);

impl Replica {
    /// Under a leader, the log moves and the service sees to the archive.
    fn is_at_a_standstill(&self) -> bool {
        self.open().is_err() && self.running().is_none_or(|it| it.engine.leader().is_none())
    }

    /// Runs for as long as the replica does.
    pub(crate) async fn upload_while_closed(self: Arc<Self>) {
        sleep(FIRST_WAIT).await;
        let (mut closed_at, mut upload) = (None, None);
        loop {
            let identity = self.anchor.load().fingerprint();
            let committed = self.ledger.loaded(&identity).map(|open| open.committed());
            let now = self.is_at_a_standstill().then_some((identity, committed));
            if std::mem::replace(&mut closed_at, now) != now {
                (upload, *self.last_maintenance.lock()) = (None, ClosedStatus::default());
            } else if now.is_some() && !self.last_maintenance.lock().is_done {
                let (this, status);
                this = self.clone();
                (status, upload) = in_background(move || {
                    let mut upload = upload.or_else(|| this.closed_upload());
                    (upload.as_mut().map(ClosedUpload::step), upload)
                })
                .await;
                *self.last_maintenance.lock() = status.unwrap_or_default();
            }
            sleep(INTERVAL).await;
        }
    }

    /// `None` if the disk has no log that verifies. Blocks.
    fn closed_upload(&self) -> Option<ClosedUpload> {
        let (setup, anchor) = (&self.host.setup, self.anchor.load_full());
        let log = own_log(&*setup.disk, &anchor).ok()?;
        verify_blocks(&anchor, &log).ok()?;
        let signed = signed_end(&log).map(|end| end.committed.seqno);
        let applied = (self.ledger.loaded(&anchor.fingerprint())).map(|open| open.committed());
        let history = History::new(
            setup.disk.clone(),
            setup.archive.clone(),
            Reader::new(Vec::new())
                .chain(&anchor, log.head(), &[])
                .ok()?,
            OpenPart::new(log.head().clone()),
            Default::default(),
        );
        // With keepers, what has committed may not be released, and only they can tell.
        let identity = anchor.fingerprint();
        let has_keepers = anchor.keepers().is_some()
            || (self.known_directory()).is_some_and(|it| it.keeper_list(&identity).is_some())
            || (self.host.durable_state.get().lineages.get(&identity))
                .is_some_and(|it| !it.keeper_lists.is_empty())
            || (changes_in(log.entries()).iter())
                .any(|(_, it)| matches!(it, Change::KeeperList(_)));
        let settings = Settings {
            id: self.host.id,
            disk_budget: None,
            counts: true,
            is_first_epoch: true,
            only_reads_archive: has_keepers,
        };
        ClosedUpload::new(
            history,
            settings,
            &log,
            signed.max(applied).unwrap_or_default(),
        )
    }
}

/// Says how the archive stands to a closed replica's log, which holds more than was applied.
pub(crate) fn describe_archive(own: ClosedStatus, status: &mut Status) {
    (status.unarchived, status.opening_archived) = (own.unarchived, own.opening_archived);
    status.archive_failing |= own.alarm.is_some();
    let alarm = own.alarm.filter(|alarm| !status.alarms.contains(alarm));
    status.alarms.extend(alarm);
}
