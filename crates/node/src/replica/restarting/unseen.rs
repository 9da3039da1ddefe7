//! An identity that the archive has never shown heeds the notices of its ancestors.
//!
//! A recovery makes B while the archive is away, and B's machines and keepers then lose power. The last
//! resort begins from an old copy of the operators' folder. Nothing shows B, so its notice ends only A. B
//! returns, and pays beside the service.
//!
//! Once the archive shows B, any last resort finds it and names it. From then on its ancestors' notices are
//! nothing to it, or an old approval for one of them could end every later identity.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Threshold;
use kedge_rules::notice::{Line, Served, before_reopenings};
use kedge_rules::safeguards::Safeguard;
use kedge_store::{InFile, Noted, write_note};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Fingerprint};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::notice::{
    LONGEST_RETRY, LOOK_EVERY, MOST_READ, kept_unless_damaged, noted_version, read,
};
use crate::engine::Engine;
use crate::host::Host;
use crate::replica::Replica;

/// In the data directory, from an identity's installation until the archive has shown it for a while.
const NOTE: &str = "unseen";
/// The rival may have been without the archive too, and posts its notice within this time.
const GRACE: Duration = LONGEST_RETRY.saturating_mul(2);

#[derive(Default, Serialize, Deserialize)]
struct Unseen {
    /// Each identity that was installed here, with its parent and how many had to approve there.
    parents: BTreeMap<Fingerprint, (Fingerprint, Threshold)>,
    /// For each that has opened, where the notices led that were there already. Its operators went past those.
    passed: BTreeMap<Fingerprint, BTreeSet<Fingerprint>>,
}

impl Unseen {
    /// A damaged note must not keep the service from opening. An unread one is an error. Blocks.
    fn of(host: &Host) -> kedge_store::Result<Self> {
        let note = Noted::read(&*host.setup.disk, NOTE).or_lost(|why| tracing::warn!("{why}"))?;
        Ok(note.unwrap_or_default())
    }

    fn ancestors(&self, identity: Fingerprint) -> Vec<(Fingerprint, Threshold)> {
        let parent_of = |child: &Fingerprint| self.parents.get(child).copied();
        let all = std::iter::successors(parent_of(&identity), |(it, _)| parent_of(it));
        all.take(MOST_READ).collect()
    }
}

/// Notes that `successor` is being installed, after a `parent` that ended with that threshold. Blocks.
pub fn note(
    host: &Host,
    successor: Fingerprint,
    (parent, threshold): (Fingerprint, Threshold),
) -> kedge_store::Result<()> {
    if host.setup.archive.is_none() {
        return Ok(());
    }
    let mut unseen = Unseen::of(host)?;
    let threshold = before_reopenings(threshold, noted_version(host, parent)?);
    unseen.parents.insert(successor, (parent, threshold));
    write_note(&*host.setup.disk, NOTE, &unseen)
}

/// Looks until the archive has shown the identity for long enough.
pub async fn watch(replica: &Replica, engine: &Engine) {
    let (anchor, host) = (replica.anchor.load_full(), replica.host.clone());
    if anchor.fingerprint() != engine.core.identity || engine.core.chain.is_drill() {
        return;
    }
    let mut shown_since = None;
    loop {
        let is_shown =
            (replica.running()).is_some_and(|it| it.maintenance.status().opening_archived);
        shown_since = is_shown.then(|| shown_since.unwrap_or_else(Instant::now));
        let is_over = shown_since.is_some_and(|it| it.elapsed() >= GRACE);
        match replica.heed_ancestors(&anchor).await {
            Ancestors::None => return,
            Ancestors::Read if is_over => break,
            Ancestors::Read | Ancestors::Unread => sleep(LOOK_EVERY).await,
        }
    }
    if let Err(why) = offload(move || host.setup.disk.remove(NOTE).in_file(NOTE)).await {
        tracing::warn!("{why}");
    }
}

enum Ancestors {
    None,
    Read,
    Unread,
}

impl Replica {
    /// Before a roll call. The opening of an identity that has just been installed does not wait for this.
    pub(super) async fn heed_ancestors_after_a_restart(&self, anchor: &Anchor) {
        if !self.installed.lock().contains(&anchor.fingerprint()) {
            self.heed_ancestors(anchor).await;
        }
    }

    /// Fences this replica if a last resort has ended one of the ancestors in its note.
    async fn heed_ancestors(&self, anchor: &Anchor) -> Ancestors {
        let (host, identity) = (self.host.clone(), anchor.fingerprint());
        let Some(archive) = host.setup.archive.clone() else {
            return Ancestors::None;
        };
        let (Some(running), Some(view)) = (self.running(), self.known_operators()) else {
            return Ancestors::Unread;
        };
        let ledger = running.engine.core.ledger.head.ledger;
        let is_new = self.installed.lock().contains(&identity);
        let turn = Arc::clone(&host.ancestors_reader).lock_owned().await;
        let look = offload(move || {
            let (_turn, archive, unseen) = (turn, archive.for_verdict(), Unseen::of(&host)?);
            let ancestors = unseen.ancestors(identity);
            if ancestors.is_empty() {
                return Ok((Ancestors::None, None));
            }
            let read = |(it, _): &(_, _)| read(&host, &archive, (ledger, *it)).ok().flatten();
            let each = Vec::from_iter(ancestors.iter().map(read));
            let is_read = each.iter().all(Option::is_some);
            let posted =
                (each.into_iter().flatten()).flat_map(|all| all.into_iter().take(MOST_READ));
            let posted: Vec<Served> = posted.collect();
            let passed = (unseen.passed.get(&identity).cloned()).unwrap_or_else(|| {
                let leads_to = posted.iter().map(|it| it.notice.statement.successor);
                let passed = BTreeSet::from_iter(leads_to.filter(|_| is_new));
                // The archive may have taken long, and a successor be installed by now.
                let noted = Unseen::of(&host).and_then(|mut unseen| {
                    unseen.passed.insert(identity, passed.clone());
                    write_note(&*host.setup.disk, NOTE, &unseen)
                });
                if let Err(why) = noted {
                    tracing::warn!("{why}");
                }
                passed
            });
            let line = Line {
                identity,
                ancestors: &ancestors,
                passed: &passed,
                kept: &kept_unless_damaged(&host)?,
            };
            let rival = line.rival_in(&posted, (&view.keys, &view.threshold));
            Ok(match is_read {
                true => (Ancestors::Read, rival),
                false => (Ancestors::Unread, rival),
            })
        });
        let (outcome, rival) = look.await.unwrap_or_else(|why: kedge_store::Error| {
            tracing::warn!("{why}");
            (Ancestors::Unread, None)
        });
        if let Some(rival) = rival.filter(|_| Safeguard::UnseenIdentitiesHeedAncestors.is_kept()) {
            (self.heed(anchor, "an operator's notice in the archive", rival)).await;
        }
        outcome
    }
}
