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

/// In the data directory: the last that a recovery gave this node.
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

/// Sees to it that the archive has the notice that this node keeps, and gets it again if it is
/// emptied. Never returns.
pub async fn post(engine: &Engine) {
    let (core, mut wait) = (&engine.core, RETRY);
    let archive = (core.host.setup.archive.as_ref()).filter(|_| !core.chain.is_drill());
    while let Some(archive) = archive.cloned() {
        let (host, ledger) = (core.host.clone(), core.ledger.head.ledger);
        match offload(move || put(&host, &archive, ledger)).await {
            Ok(false) => break,
            Ok(true) => {}
            Err(why) => tracing::warn!("the notice of the recovery is not archived: {why}"),
        }
        sleep(wait).await;
        wait = LONGEST_RETRY.min(wait * 2);
    }
    std::future::pending().await
}

/// Says whether there is a notice. A place without this ledger's marker may be a bare mount point,
/// and is given nothing. Blocks.
fn put(host: &Host, archive: &Archive, ledger: LedgerId) -> kedge_store::Result<bool> {
    let Some(served) = read_note::<Served>(&*host.setup.disk, KEPT)? else {
        return Ok(false);
    };
    for ended in &served.notice.statement.ended {
        let name = name_in_archive(ended);
        if !read_note(archive, &name).is_ok_and(|there| there.as_ref() == Some(&served))
            && Marker::read(archive)?.is_some_and(|marker| marker.ledger == ledger)
        {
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
