//! The notice of a recovery: the new replicas keep it in the archive, where the lost ones look.
//! [`kedge_rules::notice`] says what one proves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Threshold;
use kedge_rules::notice::{Served, before_reopenings, merge};
use kedge_rules::safeguards::Safeguard;
use kedge_store::{Archive, InFile, Marker, encode_note, read_note, write_note};
use kedge_tasks::offload;
use kedge_trust::{Fingerprint, LedgerId};
use tokio::time::{Instant, sleep, timeout};

use super::Replica;
use super::whereabouts::ARCHIVE_TIMEOUT;
use crate::engine::Engine;
use crate::host::Host;

/// In the data directory: all that recoveries have given this node.
const KEPT: &str = "notices";
/// In the data directory: an identity, and its threshold before the reopenings that do not count yet.
const VERSION: &str = "notice-version";
/// A reopening makes a notice's plan lapse once the archive has shown none for this long. The new
/// replicas may have been without it too.
const QUIET_SPELL: Duration = Duration::from_secs(60 * 60);
const VERSION_INTERVAL: Duration = Duration::from_millis(50);
/// Anyone who can write to the archive could otherwise have any number of signatures checked.
const MOST_READ: usize = 64;
const RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(60);

fn name_in_archive(ended: &Fingerprint) -> String {
    format!("kedge-archive-ended-{ended}")
}

fn kept(host: &Host) -> kedge_store::Result<Vec<Served>> {
    read_note(&*host.setup.disk, KEPT).map(Option::unwrap_or_default)
}

/// A second loss is accepted while the archive is away. If its notice took the first one's place, the
/// replicas that were lost first would reopen. Blocks.
pub fn keep(host: &Host, given: Vec<Served>) -> kedge_store::Result<()> {
    if given.is_empty() {
        return Ok(());
    }
    // A damaged note must not keep the service from opening.
    let earlier = kept(host).inspect_err(|why| tracing::warn!("{why}"));
    let all = merge(earlier.unwrap_or_default(), given);
    write_note(&*host.setup.disk, KEPT, &all)
}

/// Never returns.
pub async fn run(engine: &Engine) {
    tokio::join!(post(engine), note_version(engine));
    std::future::pending().await
}

/// Sees to it that the archive has the notices that this node keeps, and gets them again if it is
/// emptied.
async fn post(engine: &Engine) {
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
}

/// Keeps the note of the version by which a notice is judged. Only where banks follow approvals does a
/// reopening move that on.
async fn note_version(engine: &Engine) {
    let (core, host) = (&engine.core, engine.core.host.clone());
    if host.setup.archive.is_none() || core.chain.is_drill() {
        return;
    }
    let identity = core.identity;
    let mut noted = offload(move || noted_version(&host, identity)).await;
    loop {
        let directory = core.directory.load_full();
        let now = directory.threshold();
        let is_quiet = core
            .host
            .no_notice
            .lock()
            .is_some_and(|(under, version, since)| {
                (under, version) == (identity, now.version) && since.elapsed() >= QUIET_SPELL
            });
        // A replica that has just started is behind its note.
        let is_due = |then: Threshold| {
            then.version < now.version && (is_quiet || before_reopenings(now, noted) == now)
        };
        if directory.follows_approved() && noted.is_none_or(is_due) {
            let host = core.host.clone();
            let written = offload(move || write_note(&*host.setup.disk, VERSION, &(identity, now)));
            match written.await {
                Ok(()) => noted = Some(now),
                Err(_) => sleep(RETRY).await,
            }
        }
        sleep(VERSION_INTERVAL).await;
    }
}

/// Blocks.
fn noted_version(host: &Host, identity: Fingerprint) -> Option<Threshold> {
    let (under, threshold): (Fingerprint, _) = read_note(&*host.setup.disk, VERSION).ok()??;
    (under == identity).then_some(threshold)
}

/// Says whether there is a notice. A place without this ledger's marker may be a bare mount point,
/// and is given nothing. Blocks.
fn put(host: &Host, archive: &Archive, ledger: LedgerId) -> kedge_store::Result<bool> {
    let mut by_identity = BTreeMap::<Fingerprint, Vec<Served>>::new();
    for served in kept(host)? {
        for ended in &served.notice.statement.ended {
            by_identity.entry(*ended).or_default().push(served.clone());
        }
    }
    for (ended, own) in &by_identity {
        let name = name_in_archive(ended);
        let there = read_note::<Vec<Served>>(archive, &name).ok().flatten();
        let mut there = there.unwrap_or_default();
        // One that junk has pushed beyond these is as good as gone.
        there.truncate(MOST_READ);
        if !own.iter().all(|it| there.contains(it))
            && Marker::read(archive)?.is_some_and(|marker| marker.ledger == ledger)
        {
            // Another node may keep one that this does not.
            let all = merge(own.clone(), there);
            archive.put(&name, encode_note(&all)).in_file(&name)?;
        }
    }
    Ok(!by_identity.is_empty())
}

impl Replica {
    /// The successor that an operator's notice in the archive gives `identity`.
    pub(super) async fn noticed_successor(&self, identity: Fingerprint) -> Option<Fingerprint> {
        let (archive, host) = (self.host.archive_source()?, self.host.clone());
        let view = self.known_operators()?;
        let now = view.threshold;
        let is_reopened = move |noted| before_reopenings(now, noted) != now;
        let reading = async {
            // An archive that hangs keeps one thread, and not one for each look.
            let turn = Arc::clone(&self.host.notice_reader).lock_owned().await;
            offload(move || {
                let _turn = turn;
                let read = read_note::<Vec<Served>>(&*archive, &name_in_archive(&identity));
                let noted = noted_version(&host, identity);
                // That there is none matters only after a reopening. A bare mount point shows none either.
                let is_there = || is_reopened(noted) && archive.read(Marker::FILE, 0..1).is_ok();
                let all = read.ok()?.or_else(|| is_there().then(Vec::new))?;
                Some((all, noted))
            })
            .await
        };
        let read = timeout(ARCHIVE_TIMEOUT, reading).await.ok().flatten();
        let earlier = self.host.no_notice.lock().take();
        let (all, noted) = read?;
        let threshold = before_reopenings(now, noted);
        let ends = |it: &Served| it.ends(&identity, (&view.keys, &threshold));
        let Some(served) = all.into_iter().take(MOST_READ).find(ends) else {
            let version = now.version;
            let earlier = earlier.filter(|it| (it.0, it.1) == (identity, version));
            *self.host.no_notice.lock() = earlier.or(Some((identity, version, Instant::now())));
            return None;
        };
        (Safeguard::NoticesAreHeeded.is_kept()).then_some(served.notice.statement.successor)
    }
}
