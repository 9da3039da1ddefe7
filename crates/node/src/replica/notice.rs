//! The notice of a recovery: the new replicas keep it in the archive, where the lost ones look.
//! [`kedge_rules::notice`] says what one proves.

use std::sync::Arc;
use std::time::Duration;

use kedge_rules::notice::Served;
use kedge_rules::safeguards::Safeguard;
use kedge_store::{Archive, InFile, Marker, encode_note, read_note, write_note};
use kedge_tasks::offload;
use kedge_trust::{Fingerprint, LedgerId};
use tokio::time::{sleep, timeout};

use super::Replica;
use super::whereabouts::ARCHIVE_TIMEOUT;
use crate::engine::Engine;
use crate::host::Host;

/// In the data directory: that of the last recovery which this node took part in.
const KEPT: &str = "notice";
const RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(60);

fn name_in_archive(ended: &Fingerprint) -> String {
    format!("kedge-archive-ended-{ended}")
}

/// Blocks.
pub fn keep(host: &Host, served: &Served) -> kedge_store::Result<()> {
    write_note(&*host.setup.disk, KEPT, served)
}

/// Sees to it that the archive has the notice of the recovery that began this identity. Never returns.
pub async fn post(engine: &Engine) {
    let (core, mut wait) = (&engine.core, RETRY);
    while let Some(archive) = core.host.setup.archive.clone() {
        let (host, own) = (core.host.clone(), (core.ledger.head.ledger, core.identity));
        match offload(move || put(&host, &archive, own)).await {
            Ok(true) => break,
            Ok(false) => {}
            Err(why) => tracing::warn!("the notice of the recovery is not archived: {why}"),
        }
        sleep(wait).await;
        wait = LONGEST_RETRY.min(wait * 2);
    }
    std::future::pending().await
}

/// Says whether that is done. A place without this ledger's marker may be a bare mount point. Blocks.
fn put(
    host: &Host,
    archive: &Archive,
    (ledger, identity): (LedgerId, Fingerprint),
) -> kedge_store::Result<bool> {
    let kept = read_note::<Served>(&*host.setup.disk, KEPT)?;
    let Some(served) = kept.filter(|it| it.notice.statement.successor == identity) else {
        return Ok(true);
    };
    if Marker::read(archive)?.is_none_or(|marker| marker.ledger != ledger) {
        return Ok(false);
    }
    for name in served.notice.statement.ended.iter().map(name_in_archive) {
        if !read_note(archive, &name).is_ok_and(|there| there.as_ref() == Some(&served)) {
            archive.put(&name, encode_note(&served)).in_file(&name)?;
        }
    }
    Ok(true)
}

impl Replica {
    /// The successor that an operator's notice in the archive gives `identity`.
    pub(super) async fn noticed_successor(&self, identity: Fingerprint) -> Option<Fingerprint> {
        let archive = self.host.archive_source()?;
        let reading = async {
            // An archive that hangs keeps one thread, and not one for each look.
            let turn = Arc::clone(&self.host.notice_reader).lock_owned().await;
            offload(move || {
                let _turn = turn;
                read_note::<Served>(&*archive, &name_in_archive(&identity))
            })
            .await
        };
        let served = timeout(ARCHIVE_TIMEOUT, reading).await.ok()?.ok()??;
        let view = self.known_operators()?;
        (served.ends(&identity, (&view.keys, &view.threshold))
            && Safeguard::NoticesAreHeeded.is_kept())
        .then_some(served.notice.statement.successor)
    }
}
