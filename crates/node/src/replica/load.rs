//! From the anchor to a verified state and a log of the replica's own, by the one restore path.
//!
//! The log is the disk's if that is sound and not hopelessly behind. Otherwise it is a copy of a
//! current replica's, and the disk does not count until the replica has been cleared.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_restore::{Finished, Options, Restored, Sources, own_log, restore};
use kedge_store::snapshot::SnapshotFile;
use kedge_store::{Disk, ThrottledDisk};
use kedge_store::{Entry, EntryId, FileSource, Log, Tail, snapshot};
use kedge_trust::{
    Anchor, BlockHeader, Chain, Code, Epoch, Evidence, Fingerprint, Seqno, ServiceKey, leaf,
};

use super::Replica;
use super::clearing::Rolls;
use super::job::SupervisorJob;
use crate::Refusal;
use crate::engine::Loaded;
use crate::host::Host;
use crate::host::durable_state::stale;
use crate::pool::Pool;
use crate::protocol::{Connection, FetchKey, Request};
use crate::recovery::gather;
use crate::rules::clearance::Clearance;
use crate::tasks::offload;

const KEY_TIMEOUT: Duration = Duration::from_secs(3);

/// Where a restore may read.
pub struct Supply {
    /// The replica's own files and the archive.
    pub near: Vec<Arc<dyn FileSource>>,
    /// Other replicas, the most useful first.
    pub peers: Vec<Arc<dyn FileSource>>,
    /// Whether the first peer is asked from the start, and not only after a failure.
    pub needs_peer: bool,
    /// Where what was read from them is kept.
    pub keep_on: Arc<dyn Disk>,
}

/// The log that a recovery restores.
pub struct Chosen {
    pub tail: Tail,
    pub holder: Member,
    /// The best log among the other fenced disks, if there are any.
    pub shared: Option<EntryId>,
}

/// The entry before the block at `seqno`, which does not replay, if it is safe to end the log there.
///
/// Followers execute a block before they take it, so a leader with corrupted memory can leave a
/// false one only in its own log. A block that another disk may hold, or that was signed as
/// committed, points to a fault in this program instead, and is never dropped.
fn before_false_block(tail: &Tail, seqno: Seqno, shared: EntryId) -> Option<EntryId> {
    let holds = |entry: &&Entry| {
        entry
            .block()
            .is_some_and(|block| block.count > 0 && block.last() >= seqno)
    };
    let entry = tail.entries().find(holds)?;
    let first = entry.block()?.first;
    let mut headers = tail
        .entries()
        .filter_map(Entry::block)
        .map(|block| BlockHeader::peek(&block.signature));
    let is_uncommitted = headers.all(|header| header.is_ok_and(|header| header.commit < first));
    let earlier = tail
        .entries()
        .map(|earlier| earlier.id)
        .take_while(|id| *id < entry.id);
    (is_uncommitted && first <= seqno && entry.id > shared)
        .then(|| earlier.last().or(tail.head().previous))?
}

impl Supply {
    /// Restores the state at the start of `tail`, and leaves on the disk what it takes to do so
    /// again. Blocks.
    pub fn restore(
        &self,
        host: &Host,
        anchor: &Anchor,
        tail: &Tail,
        options: &Options,
    ) -> Result<Restored, Refusal> {
        let has_snapshot = self
            .near
            .iter()
            .any(|source| snapshot::list(&**source).is_ok_and(|found| !found.is_empty()));
        let first = usize::from(self.needs_peer || !has_snapshot).min(self.peers.len());
        let attempt = |peers: &[Arc<dyn FileSource>]| {
            let sources = self.near.iter().chain(peers).cloned().collect();
            let restored = restore(&Sources { sources }, anchor, tail, options)?;
            check_descent(&restored.chain, host.durable_state.get().opened).map(|()| restored)
        };
        let restored = match attempt(&self.peers[..first]) {
            Err(error) if error.is(Code::LedgerDamaged) && first < self.peers.len() => {
                tracing::warn!("{error}; asking the other replicas");
                attempt(&self.peers)?
            }
            restored => restored?,
        };
        restored.keep(&*self.keep_on, host.archive_source().as_slice())?;
        Ok(restored)
    }

    /// Restores the state at the end of the chosen log, for a recovery. Blocks.
    ///
    /// The replica with the best log may be the only one to have sealed a segment. If that copy is
    /// bad, the others still hold its entries in their open segments.
    pub fn finish(
        &self,
        host: &Host,
        anchor: &Anchor,
        chosen: Chosen,
        options: &Options,
    ) -> Result<Finished, Refusal> {
        let Chosen {
            mut tail,
            holder,
            shared,
        } = chosen;
        let restored = match self.restore(host, anchor, &tail, options) {
            Err(error) if error.is(Code::LedgerDamaged) && self.extend_back(&mut tail, anchor) => {
                self.restore(host, anchor, &tail, options)?
            }
            restored => restored?,
        };
        match restored.finish(&tail) {
            Err(error @ kedge_restore::Error::Diverged { seqno, .. }) => {
                let Some(last) = shared.and_then(|shared| before_false_block(&tail, seqno, shared))
                else {
                    let message = format!(
                        "{error}. If several replicas log this, {} made a false block that nobody \
                         acknowledged: move its data directory aside, start it, and recover again",
                        holder.name
                    );
                    return Err(Refusal::new(error.code(), message));
                };
                host.alarm(format!(
                    "{} made a false block, which nobody acknowledged; it is dropped: {error}",
                    holder.name
                ));
                tail.truncate_after(last);
                self.finish(
                    host,
                    anchor,
                    Chosen {
                        tail,
                        holder,
                        shared: None,
                    },
                    options,
                )
            }
            finished => Ok(finished?),
        }
    }

    fn extend_back(&self, tail: &mut Tail, anchor: &Anchor) -> bool {
        let read =
            |source: &Arc<dyn FileSource>| Tail::read(&**source, &anchor.fingerprint()).ok()?;
        // Never the archive: no signature covers a log's membership entries.
        let others = self.near.iter().take(1).chain(&self.peers).filter_map(read);
        others.filter(|other| tail.extend_back(other)).count() > 0
    }
}

/// Refuses a chain that omits the newest identity that this replica saw open.
fn check_descent(chain: &Chain, opened: Option<Fingerprint>) -> Result<(), Refusal> {
    let ancestors = chain.links().iter().map(|link| link.claims().previous);
    let mut identities = ancestors
        .chain([chain.anchor()])
        .map(|key| key.fingerprint());
    let Some(opened) = opened.filter(|opened| identities.all(|key| key != *opened)) else {
        return Ok(());
    };
    let anchor = chain.anchor().fingerprint();
    if chain.key_of(Epoch(0)).is_some() {
        return Err(stale(&anchor, &opened));
    }
    let message = format!(
        "the segments that would show whether identity {anchor} descends from identity {opened} \
         are missing; start the replicas that hold them"
    );
    Err(Refusal::new(Code::LedgerDamaged, message))
}

impl Replica {
    /// The private key of `identity`: from the vault, or else from one of `holders`.
    pub(super) async fn service_key(
        &self,
        identity: &Fingerprint,
        holders: &[Member],
        job: &SupervisorJob,
    ) -> Result<ServiceKey, Refusal> {
        let vault = self.host.setup.vault.clone();
        if let Some(key) = vault.get(identity) {
            return Ok(key);
        }
        let ask = async |holder: &Member| {
            // A recovery asks only once, and an older connection may have been turned away.
            let connection = Connection::new(self.host.setup.network.clone(), holder.clone());
            let pem = connection
                .ask(&FetchKey.under(*identity), KEY_TIMEOUT)
                .await;
            (
                connection.id(),
                pem.and_then(|pem| Ok(ServiceKey::from_pem(pem)?)),
            )
        };
        let asking = gather(
            holders.iter().map(ask),
            |keys| !keys.is_empty(),
            Duration::ZERO,
        );
        let keys = job
            .cancelled
            .run_until_cancelled(asking)
            .await
            .into_iter()
            .flat_map(|got| got.answers);
        let key = keys
            .map(|(_, key)| key)
            .find(|key| key.public().fingerprint() == *identity);
        let key = key.ok_or_else(|| {
            Refusal::catching_up(format!(
                "no replica has handed over the key of identity {identity}; check that this is the \
                 newest certificate, and that the operator has added this replica"
            ))
        })?;
        offload(move || Ok(vault.put(&key).map(|()| key)?)).await
    }

    pub(super) async fn load(
        &self,
        anchor: &Anchor,
        job: &SupervisorJob,
        is_behind: bool,
    ) -> Result<Loaded, Refusal> {
        self.wait_because(Refusal::catching_up("this replica is verifying its ledger"));
        let (host, own_anchor) = (self.host.clone(), anchor.clone());
        let own = offload(move || read_own_log(&host, &own_anchor)).await?;
        let donor = match &own {
            Ok(_) if !is_behind => None,
            Ok(tail) => self.donor(anchor, Some(tail)).await,
            Err(trouble) => Some(self.donor(anchor, None).await.ok_or_else(|| {
                Refusal::catching_up(format!(
                    "{trouble}. This replica will catch up from the others once they are open"
                ))
            })?),
        };
        let mut peers = self.contacts();
        if let Ok(tail) = &own {
            let members = tail
                .membership()
                .into_iter()
                .flat_map(|(_, known)| known.members.into_values());
            peers.extend(members.filter(|member| member.key != self.host.setup.key));
        }
        peers.sort_by_key(|peer| (Some(peer.key) != donor, peer.key));
        peers.dedup_by_key(|peer| peer.key);
        let supply = Supply {
            near: self.host.own_sources(),
            peers: peers
                .iter()
                .map(|peer| self.source_of(peer, &job.cancelled))
                .collect(),
            needs_peer: donor.is_some(),
            keep_on: Arc::new(ThrottledDisk(self.host.setup.disk.clone())),
        };
        let options = Options {
            progress: job.progress.clone(),
            ..Options::default()
        };
        let (host, anchor) = (self.host.clone(), anchor.clone());
        let work = move || {
            let tail = match own {
                Ok(tail) if donor.is_none() => tail,
                _ => copy_of_log(&*supply.peers[0], &anchor, own.ok().as_ref())?,
            };
            let restored = supply.restore(&host, &anchor, &tail, &options)?;
            let snapshot = restored.snapshot().and_then(|file| describe(file, &host));
            let Restored {
                executor,
                sealer,
                chain,
                ..
            } = restored;
            if donor.is_some() {
                Log::replace(host.setup.disk.clone(), &tail)?;
            }
            Ok(Loaded {
                executor,
                sealer,
                chain,
                tail,
                cut: None,
                snapshot,
            })
        };
        // With a donor the service is open, and its payments matter more than this replica's return.
        match donor {
            Some(_) => Pool::Rejoining.run(work).await,
            None => offload(work).await,
        }
    }

    /// A current replica whose sealed ledger ends beyond `own`, a follower if there is one.
    async fn donor(&self, anchor: &Anchor, own: Option<&Tail>) -> Option<Fingerprint> {
        let own_last = own.map(|tail| tail.last_id().map(|last| last.index));
        let choose = |rolls: &Rolls| {
            let suitable = rolls.values().filter(|(_, roll)| {
                let sealed = roll.sealed.map(|(last, _)| last.index);
                (roll.leading || roll.is_cleared()) && own_last.is_none_or(|own| sealed > own)
            });
            let best = suitable.max_by_key(|(_, roll)| (roll.sealed, !roll.leading));
            best.map(|(member, _)| member.key)
        };
        choose(&self.roll(anchor.fingerprint(), |_| false).await)
    }
}

/// A verified snapshot's evidence, and its size with all its pieces.
fn describe(file: &SnapshotFile, host: &Host) -> Option<(Evidence, u64)> {
    let sources = host.own_sources();
    let outline = file
        .packing
        .read_outline(&sources.iter().map(|source| &**source).collect::<Vec<_>>())
        .ok()?;
    let bytes = file.packing.files(&outline).map(|piece| piece.size()).sum();
    Some((
        Evidence::decode(leaf::body(file.receipt.leaf())).ok()?,
        bytes,
    ))
}

/// The disk's own log, or what is wrong with it. A disk in trouble stops counting, durably.
fn read_own_log(host: &Host, anchor: &Anchor) -> Result<Result<Tail, Refusal>, Refusal> {
    let identity = anchor.fingerprint();
    host.durable_state.remove_partial_files()?;
    let trouble = match own_log(&*host.setup.disk, anchor).map_err(Refusal::from) {
        Ok(tail) => return Ok(Ok(tail)),
        Err(stale) if stale.is(Code::StaleIdentity) => return Err(stale),
        Err(trouble) => trouble,
    };
    host.change_clearance(identity, |_| Clearance::Suspect);
    if host
        .durable_state
        .update(|durable_state| durable_state.counts_for.remove(&identity))?
    {
        host.alarm(format!("this replica's log is damaged: {trouble}"));
    }
    Ok(Err(trouble))
}

/// A peer's open segments. They may replace a sound log only if all of that is older than what the
/// peer has sealed: then each of its entries is either in the sealed ledger or was never committed.
fn copy_of_log(
    peer: &dyn FileSource,
    anchor: &Anchor,
    own: Option<&Tail>,
) -> Result<Tail, Refusal> {
    let index = |id: Option<EntryId>| id.map(|id| id.index);
    let tail = Tail::read(peer, &anchor.fingerprint())?
        .filter(|tail| own.is_none_or(|own| index(tail.head().previous) > index(own.last_id())));
    let tail = tail.ok_or_else(|| {
        Refusal::catching_up(format!("{} has no newer log to copy", peer.label()))
    })?;
    Ok(Tail {
        damage: None,
        ..tail
    })
}
