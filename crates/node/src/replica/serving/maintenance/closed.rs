//! Uploads a replica's whole log while it serves nobody or its log stands still, and before it exits.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use kedge_api::service::Status;
use kedge_history::{ClosedStatus, ClosedUpload, History, MaintenanceStatus, PROMISED, Settings};
use kedge_local::OpenLedger;
use kedge_reader::Reader;
use kedge_restore::{own_log, signed_end, verify_blocks};
use kedge_store::OpenPart;
use kedge_tasks::{in_background, offload};
use kedge_trust::{Fingerprint, Seqno};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::engine::Engine;
use crate::replica::Replica;

/// A start that goes well has opened by then.
const FIRST_WAIT: Duration = Duration::from_secs(4);
/// So has a recovery, whose next engine uploads for both identities.
const INTERVAL: Duration = Duration::from_secs(2);
/// An archive that hangs delays a stop by this much. One that takes a second to answer needs half.
const LAST_UPLOAD_TIMEOUT: Duration = Duration::from_secs(20);

const LATE: &str = "the archive is late: this replica can commit nothing, and the upload of its last \
    transactions has not ended. Give up no disk. Look for uploads that are slow or hang";

/// How far a log is applied, and where it ends.
fn extent(open: &OpenLedger) -> (Seqno, Seqno) {
    let applied = open.applied.borrow().seqno;
    (applied, open.window.read().last_seqno())
}

impl Replica {
    /// The identity and its log's [`extent`], if the engine's own uploads may leave some of that out.
    ///
    /// They have only what is applied. The leader answers a payment and loses power, and the one
    /// follower that is left never hears of the commit.
    fn standstill(&self) -> Option<(Fingerprint, Option<(Seqno, Seqno)>)> {
        let identity = self.anchor.load().fingerprint();
        let extent = self.ledger.loaded(&identity).map(|open| extent(&open));
        (self.open().is_err() || extent.is_some_and(|(applied, last)| applied < last))
            .then_some((identity, extent))
    }

    /// Runs for as long as the replica does.
    pub(crate) async fn upload_while_closed(self: Arc<Self>) {
        sleep(FIRST_WAIT - INTERVAL).await;
        let (mut closed_at, mut upload, mut since) = (None, None, Instant::now());
        loop {
            let now = self.standstill();
            if std::mem::replace(&mut closed_at, now) != now {
                (upload, *self.last_maintenance.lock()) = (None, ClosedStatus::default());
                since = Instant::now();
            } else if now.is_some() && !self.last_maintenance.lock().is_done {
                let (this, status);
                this = self.clone();
                let mut step = pin!(in_background(move || {
                    let mut upload = upload.or_else(|| this.closed_upload());
                    (upload.as_mut().map(ClosedUpload::step), upload)
                }));
                let late_at = (since + PROMISED - FIRST_WAIT).max(Instant::now() + FIRST_WAIT);
                (status, upload) = match timeout_at(late_at, &mut step).await {
                    Ok(done) => done,
                    Err(_) => {
                        let late = self.host.setup.archive.as_ref().map(|_| LATE.into());
                        let earlier = self.last_maintenance.lock().alarm.clone();
                        self.last_maintenance.lock().alarm = earlier.or(late);
                        step.await
                    }
                };
                *self.last_maintenance.lock() = status.unwrap_or_default();
            }
            sleep(INTERVAL).await;
        }
    }

    /// Spares [`Self::upload_before_exit`] its work, if the archive has all of the log of `engine`.
    pub(crate) fn note_archived_end(&self, engine: &Engine, last: MaintenanceStatus) {
        let (_, end) = extent(&engine.core.ledger);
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
        let end = (self.ledger.loaded(&identity)).map(|open| (identity, extent(&open).1));
        let is_owed =
            self.host.setup.archive.is_some() && end.is_some() && end != *self.archived_end.lock();
        let Some(this) = self.this.upgrade().filter(|_| is_owed) else {
            return;
        };
        let uploading = offload(move || match this.closed_upload() {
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
    fn closed_upload(&self) -> Option<ClosedUpload> {
        let (setup, anchor) = (&self.host.setup, self.anchor.load_full());
        setup.archive.as_ref()?;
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
        let settings = Settings {
            id: self.host.id,
            disk_budget: None,
            counts: true,
            is_intact: true,
            is_first_epoch: true,
            only_reads_archive: false,
        };
        // A block signs only what is released, so this holds with keepers too.
        let released = signed.max(ledger.map(|open| open.committed()));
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

/// Adds to an open replica's status what it has not applied, which may have been acknowledged.
pub(super) fn add_unapplied(engine: &Engine, own: ClosedStatus, status: &mut Status) {
    let (_, last) = extent(&engine.core.ledger);
    if let Some(unarchived) = status.unarchived.as_mut().filter(|_| !own.is_done) {
        *unarchived += last.0.saturating_sub(status.commit.0);
    }
    if !status.archive_failing {
        status.archive_failing = own.alarm.is_some();
        status.alarms.extend(own.alarm);
    }
}
