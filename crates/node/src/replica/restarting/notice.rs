//! The notice of a recovery: the new replicas keep it in the archive, where the lost ones look.
//! [`kedge_rules::notice`] says what one proves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Threshold;
use kedge_history::FORMER_ARCHIVE;
use kedge_rules::notice::{Served, before_reopenings, merge};
use kedge_rules::safeguards::Safeguard;
use kedge_store::{
    Archive, FileSource, InFile, Marker, Miss, Noted, encode_note, if_sound, read_note, write_note,
};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Fingerprint, LedgerId};
use tokio::time::{Instant, sleep};

use crate::engine::Engine;
use crate::host::Host;
use crate::replica::Replica;

/// In the data directory: all that recoveries have given this node.
const KEPT: &str = "notices";
/// In the data directory: an identity, and its threshold before the reopenings that do not count yet.
const VERSION: &str = "notice-version";
/// A reopening makes a notice's plan lapse once the archive has shown none for this long. The new
/// replicas may have been without it too.
const QUIET_SPELL: Duration = Duration::from_secs(60 * 60);
const VERSION_INTERVAL: Duration = Duration::from_millis(50);
/// Anyone who can write to the archive could otherwise have any number of signatures checked.
pub(super) const MOST_READ: usize = 64;
pub(super) const LOOK_EVERY: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_secs(1);
pub(super) const LONGEST_RETRY: Duration = Duration::from_secs(60);

fn name_in_archive(ended: &Fingerprint) -> String {
    format!("kedge-archive-ended-{ended}")
}

fn kept(host: &Host) -> kedge_store::Result<Vec<Served>> {
    read_note(&*host.setup.disk, KEPT).map(Option::unwrap_or_default)
}

/// A damaged note must not keep the service from opening. An unread one is an error. Blocks.
pub(super) fn kept_unless_damaged(host: &Host) -> kedge_store::Result<Vec<Served>> {
    let kept = Noted::read(&*host.setup.disk, KEPT).or_lost(|why| tracing::warn!("{why}"))?;
    Ok(kept.unwrap_or_default())
}

/// A second loss is accepted while the archive is away. If its notice took the first one's place, the
/// replicas that were lost first would reopen. Blocks.
pub fn keep(host: &Host, given: Vec<Served>) -> kedge_store::Result<()> {
    if given.is_empty() {
        return Ok(());
    }
    let all = merge(kept_unless_damaged(host)?, given);
    write_note(&*host.setup.disk, KEPT, &all)
}

/// Never returns.
pub async fn run(replica: &Replica, engine: &Engine) {
    tokio::join!(
        post(engine),
        note_version(engine),
        watch(replica, engine),
        super::unseen::watch(replica, engine)
    );
}

/// Operators may have taken this replica for dead while it was only cut off.
async fn watch(replica: &Replica, engine: &Engine) {
    let anchor = replica.anchor.load_full();
    loop {
        sleep(LOOK_EVERY).await;
        // Only a replica that is current is sure to know who the operators are.
        if replica.host.setup.archive.is_some()
            && anchor.fingerprint() == engine.core.identity
            && replica.open().is_ok()
            && engine.catch_up().await.is_ok()
        {
            let _the_upkeep_reports_it = replica.heed_notice(&anchor).await;
            heed_notices_of_ancestors(replica, engine, &anchor).await;
        }
    }
}

/// An unattended recovery does not outlive the notice that ended the identity it continues.
///
/// The replicas and keepers that a last resort took for lost return while the archive is out of reach,
/// and recover on their own. The notice names only their old identity.
async fn heed_notices_of_ancestors(replica: &Replica, engine: &Engine, anchor: &Anchor) {
    let (core, host) = (&engine.core, replica.host.clone());
    let ancestors = core.directory.load().automatic_ancestors(core.identity);
    let (Some(archive), Some(view), false) = (
        host.setup.archive.clone(),
        replica.known_operators(),
        ancestors.is_empty(),
    ) else {
        return;
    };
    let (identity, ledger) = (core.identity, core.ledger.head.ledger);
    let turn = Arc::clone(&host.notice_reader).lock_owned().await;
    let ending = offload(move || {
        let (_turn, archive) = (turn, archive.for_verdict());
        let threshold = before_reopenings(view.threshold, noted_version(&host, identity).ok()?);
        // An operator may have finished the very recovery that led here.
        let leads_elsewhere = |it: &Served| {
            let successor = it.notice.statement.successor;
            successor != identity && !ancestors.contains(&successor)
        };
        ancestors.iter().take(MOST_READ).find_map(|ancestor| {
            let all = read(&host, &archive, (ledger, *ancestor)).ok()??;
            (all.into_iter().take(MOST_READ).filter(leads_elsewhere))
                .find(|it| it.ends(ancestor, (&view.keys, &threshold)))
        })
    });
    if let Some(served) = (ending.await).filter(|_| Safeguard::NoticesAreHeeded.is_kept()) {
        let successor = served.notice.statement.successor;
        (replica.heed(anchor, "an operator's notice in the archive", successor)).await;
    }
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
    let mut noted = loop {
        let host = host.clone();
        match offload(move || noted_version(&host, identity)).await {
            Ok(noted) => break noted,
            Err(_) => sleep(RETRY).await,
        }
    };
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

/// Without it, a notice from before a reopening would seem to have lapsed. So an unread one is an error. Blocks.
pub(super) fn noted_version(
    host: &Host,
    identity: Fingerprint,
) -> kedge_store::Result<Option<Threshold>> {
    let noted = Noted::<(Fingerprint, _)>::read(&*host.setup.disk, VERSION);
    let noted = noted.or_lost(|why| tracing::debug!("{why}"))?;
    Ok(noted.and_then(|(under, threshold)| (under == identity).then_some(threshold)))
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
        let there = if_sound(read_note::<Vec<Served>>(archive, &name))?.flatten();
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
    /// Fences this replica if the archive has an operator's notice that `anchor` has ended. Says
    /// whether there is an archive. An error says why it could not tell.
    pub(crate) async fn heed_notice(&self, anchor: &Anchor) -> Result<bool, String> {
        let (Some(archive), Some(running)) = (self.host.setup.archive.clone(), self.running())
        else {
            return Ok(false);
        };
        let (host, identity) = (self.host.clone(), anchor.fingerprint());
        let ledger = running.engine.core.ledger.head.ledger;
        // An archive that hangs keeps one thread, and not one for each look.
        let turn = Arc::clone(&self.host.notice_reader).lock_owned().await;
        let (read, noted) = offload(move || {
            let _turn = turn;
            let read = read(&host, &archive.for_verdict(), (ledger, identity));
            (read, noted_version(&host, identity))
        })
        .await;
        let earlier = self.host.no_notice.lock().take();
        let (Some(all), Some(view)) = (read?, self.known_operators()) else {
            return Ok(false);
        };
        // With no notice to judge, a restart need not wait for that note.
        let noted = match noted {
            Err(why) if !all.is_empty() => return Err(why.to_string()),
            noted => noted.unwrap_or_default(),
        };
        let threshold = before_reopenings(view.threshold, noted);
        let ends = |it: &Served| it.ends(&identity, (&view.keys, &threshold));
        if let Some(served) = all.into_iter().take(MOST_READ).find(ends) {
            let successor = served.notice.statement.successor;
            if Safeguard::NoticesAreHeeded.is_kept() {
                self.heed(anchor, "an operator's notice in the archive", successor)
                    .await;
            }
        } else {
            let version = view.threshold.version;
            let earlier = earlier.filter(|it| (it.0, it.1) == (identity, version));
            *self.host.no_notice.lock() = earlier.or(Some((identity, version, Instant::now())));
        }
        Ok(true)
    }
}

/// The notices about `identity`. A place without this ledger's marker may be a bare mount point, and
/// cannot say that there are none. `None` if such a place has never been this node's archive. Blocks.
pub(super) fn read(
    host: &Host,
    archive: &Archive,
    (ledger, identity): (LedgerId, Fingerprint),
) -> Result<Option<Vec<Served>>, String> {
    let why = match read_note(archive, &name_in_archive(&identity)) {
        Ok(Some(all)) => return Ok(Some(all)),
        Err(error) if error.miss() != Miss::Unread => {
            return Err(format!(
                "{error}. That file is the notice of a recovery that ended this identity. Delete it \
                 only if you are sure that there was none"
            ));
        }
        Ok(None) => match Marker::read(archive) {
            Ok(Some(marker)) if marker.ledger == ledger => {
                return archive.unheard().map_or(Ok(Some(Vec::new())), Err);
            }
            Ok(_) => "it lacks this ledger's marker, as a bare mount point would".into(),
            Err(error) => error.to_string(),
        },
        Err(error) => error.to_string(),
    };
    match read_note::<String>(&*host.setup.disk, FORMER_ARCHIVE) {
        Ok(used) if used != Some(archive.label()) => Ok(None),
        _ => Err(why),
    }
}
