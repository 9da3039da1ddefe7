//! While a replica serves nobody, and before it exits, uploads what it knows to be committed, and
//! counts the rest.

use std::sync::Arc;
use std::time::Duration;

use kedge_api::service::Status;
use kedge_books::Change;
use kedge_history::{ClosedStatus, ClosedUpload, History, MaintenanceStatus, Settings};
use kedge_reader::Reader;
use kedge_restore::{own_log, signed_end, verify_blocks};
use kedge_store::OpenPart;
use kedge_tasks::{in_background, offload};
use tokio::time::{sleep, timeout};

use crate::engine::Engine;
use crate::replica::Replica;
use crate::replica::operators::changes_in;

/// A start that goes well has opened by then.
const FIRST_WAIT: Duration = Duration::from_secs(4);
/// So has a recovery, whose next engine uploads for both identities.
const INTERVAL: Duration = Duration::from_secs(2);
/// An archive that hangs delays a stop by this much. One that takes a second to answer needs half.
const LAST_UPLOAD_TIMEOUT: Duration = Duration::from_secs(20);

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
                    let mut upload = upload.or_else(|| this.closed_upload(false));
                    (upload.as_mut().map(ClosedUpload::step), upload)
                })
                .await;
                *self.last_maintenance.lock() = status.unwrap_or_default();
            }
            sleep(INTERVAL).await;
        }
    }

    /// Spares [`Self::upload_before_exit`] its work, if the archive has all that `engine` committed.
    pub(crate) fn note_archived_end(&self, engine: &Engine, last: MaintenanceStatus) {
        let end = engine.core.ledger.committed();
        let is_level = last.opening_archived
            && last.archive_alarm.is_none()
            && last.archived.is_some_and(|it| it.contains(end));
        *self.archived_end.lock() = is_level.then_some((engine.core.identity, end));
    }

    /// Does not wait for its turn, since the others may be stopping too.
    ///
    /// Every replica is stopped just after a payment, for a move. The disks are lost on the way, and
    /// the archive never got that payment.
    pub(crate) async fn upload_before_exit(&self) {
        let identity = self.anchor.load().fingerprint();
        let end = (self.ledger.loaded(&identity)).map(|open| (identity, open.committed()));
        let is_owed =
            self.host.setup.archive.is_some() && end.is_some() && end != *self.archived_end.lock();
        let Some(this) = self.this.upgrade().filter(|_| is_owed) else {
            return;
        };
        let uploading = offload(move || match this.closed_upload(true) {
            Some(upload) => upload.bring_up_the_end(),
            None => Err("its log cannot be read".into()),
        });
        let uploaded = timeout(LAST_UPLOAD_TIMEOUT, uploading).await;
        if let Err(why) = uploaded.unwrap_or_else(|_| Err("the upload took too long".into())) {
            tracing::error!(
                "the archive may lack this node's last payments, so keep its disk: {why}"
            );
        }
    }

    /// `None` if the disk has no log that verifies. Blocks.
    fn closed_upload(&self, is_exiting: bool) -> Option<ClosedUpload> {
        let (setup, anchor) = (&self.host.setup, self.anchor.load_full());
        let log = own_log(&*setup.disk, &anchor).ok()?;
        verify_blocks(&anchor, &log).ok()?;
        let signed = signed_end(&log).map(|end| end.committed.seqno);
        let ledger = self.ledger.loaded(&anchor.fingerprint());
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
            only_reads_archive: has_keepers && !is_exiting,
        };
        let released = match has_keepers {
            true => ledger.map(|open| open.applied.borrow().seqno),
            false => signed.max(ledger.map(|open| open.committed())),
        };
        ClosedUpload::new(history, settings, &log, released.unwrap_or_default())
    }
}

/// Says how the archive stands to a closed replica's log, which holds more than was applied.
pub(crate) fn describe_archive(own: ClosedStatus, status: &mut Status) {
    (status.unarchived, status.opening_archived) = (own.unarchived, own.opening_archived);
    status.archive_failing |= own.alarm.is_some();
    let alarm = own.alarm.filter(|alarm| !status.alarms.contains(alarm));
    status.alarms.extend(alarm);
}
