//! From the anchor to a verified state and a log of the replica's own, by the one restore path.
//!
//! The log is the disk's if that is sound and not hopelessly behind. Otherwise it is a copy of a
//! current replica's, and the disk does not count until the replica has been cleared.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_ledger::Error::Storage;
use kedge_restore::{Error, Finished, Options, Restored, Sources, own_log, restore};
use kedge_store::Error::NewerFormat;
use kedge_store::snapshot::SnapshotFile;
use kedge_store::{Disk, ThrottledDisk};
use kedge_store::{EntryId, FileSource, Log, Tail};
use kedge_trust::{Anchor, Chain, Code, Epoch, Evidence, Fingerprint, ServiceKey, leaf};

use tokio::time::Instant;

use super::Replica;
use super::job::SupervisorJob;
use super::roll::{self, RollWatch, Rolls};
use crate::Refusal;
use crate::engine::Loaded;
use crate::host::Host;
use crate::host::durable_state::stale;
use crate::pool::Pool;
use crate::protocol::{FetchKey, Request};
use crate::recovery::gather;
use crate::rules::clearance::Clearance;
use crate::rules::discard::{self, Trouble};
use crate::tasks::offload;

const KEY_TIMEOUT: Duration = Duration::from_secs(3);
/// A log that cannot be read for this long is given up, if the others are open without it.
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Where a restore may read.
pub struct Supply {
    /// The replica's own files and the archive.
    pub near: Vec<Arc<dyn FileSource>>,
    /// Other replicas, the most useful first.
    pub peers: Vec<Arc<dyn FileSource>>,
    /// Whether the first peer is asked before the archive.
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
        // A source is asked only when those before it fail, so those known to answer come first.
        let archive = host.archive_source();
        let is_archive = |source: &&Arc<dyn FileSource>| {
            (archive.as_ref()).is_some_and(|archive| Arc::ptr_eq(archive, source))
        };
        let own = self.near.iter().filter(|source| !is_archive(source));
        let (needed, others) =
            (self.peers).split_at(usize::from(self.needs_peer).min(self.peers.len()));
        let sources = own
            .chain(needed)
            .chain(&archive)
            .chain(others)
            .cloned()
            .collect();
        let restored = restore(&Sources { sources }, anchor, tail, options)?;
        check_descent(&restored.chain, host.durable_state.get().opened)?;
        restored.keep_segments(&*self.keep_on, archive.as_slice())?;
        // An imported folder stays where it is, and the opening's snapshot is written within seconds.
        // Until then the archive alone would do, by a full replay, so payments need not wait for a copy.
        let ends_in_a_cut = tail.last_seqno() > tail.head().start.seqno();
        let lasting = match archive.is_some() && ends_in_a_cut {
            true => &self.near[..],
            false => archive.as_slice(),
        };
        restored.keep_snapshot(&*self.keep_on, lasting)?;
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
            Err(error @ Error::Diverged { seqno, .. }) => {
                let Some(last) = shared.and_then(|shared| {
                    discard::before_false_block(tail.head().previous, tail.entries(), seqno, shared)
                }) else {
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
    /// The anchor's private key. A replica without it still calls the roll, to learn who its peers are.
    pub(super) async fn own_service_key(
        &self,
        identity: Fingerprint,
        job: &SupervisorJob,
    ) -> Result<ServiceKey, Refusal> {
        let key = self.service_key(&identity, &self.contacts(), job).await;
        if key.is_err() {
            let asking = RollWatch::new(self, identity).once(|rolls| !rolls.is_empty());
            job.cancelled.run_until_cancelled(asking).await;
        }
        key
    }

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
            let connection = self.host.connection(holder);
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
        unreadable_since: &mut Option<Instant>,
    ) -> Result<Loaded, Refusal> {
        self.wait_because(Refusal::catching_up("this replica is verifying its ledger"));
        // The roll is called the moment that the state is restored, and need not wait for handshakes.
        self.contacts()
            .iter()
            .for_each(|peer| self.host.connection(peer).warm());
        let (own, donor) = self.choose_log(anchor, is_behind, unreadable_since).await?;
        let identity = anchor.fingerprint();
        let counted = own
            .as_ref()
            .filter(|_| self.host.durable_state.get().counts_for.contains(&identity));
        self.outlook.lock().restoring = counted.map(|tail| {
            (
                identity,
                discard::signed_commit(tail.entries(), &anchor.key()),
            )
        });
        let mut peers = self.contacts();
        if let Some(tail) = &own {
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
                Some(tail) if donor.is_none() => tail,
                _ => copy_of_log(&*supply.peers[0], &anchor, own.as_ref())?,
            };
            let restored = supply.restore(&host, &anchor, &tail, &options)?;
            let snapshot = restored.snapshot().and_then(|file| describe(file, &host));
            let Restored {
                executor,
                sealer,
                chain,
                report,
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
                report: Some(report),
            })
        };
        // With a donor the service is open, and its payments matter more than this replica's return.
        match donor {
            Some(_) => Pool::Rejoining.run(work).await,
            None => offload(work).await,
        }
    }

    /// The disk's own log if it is sound, and the replica to copy one from if that is needed.
    async fn choose_log(
        &self,
        anchor: &Anchor,
        is_behind: bool,
        unreadable_since: &mut Option<Instant>,
    ) -> Result<(Option<Tail>, Option<Fingerprint>), Refusal> {
        self.outlook.lock().restoring = None;
        let (host, own_anchor) = (self.host.clone(), anchor.clone());
        let own = offload(move || {
            host.durable_state.remove_partial_files()?;
            Ok::<_, Refusal>(own_log(&*host.setup.disk, &own_anchor))
        });
        let error = match own.await? {
            Ok(tail) => {
                *unreadable_since = None;
                let donor = if is_behind {
                    self.donor(anchor, Some(&tail)).await
                } else {
                    None
                };
                return Ok((Some(tail), donor));
            }
            Err(stale) if stale.code() == Code::StaleIdentity => return Err(stale.into()),
            Err(error) => error,
        };
        let trouble = match &error {
            Error::Ledger(Storage {
                cause: NewerFormat { .. },
                ..
            }) => Trouble::NewerFormat,
            Error::Ledger(Storage { .. }) => Trouble::Unreadable {
                lasting: unreadable_since.get_or_insert_with(Instant::now).elapsed()
                    > UNREADABLE_TIMEOUT,
            },
            _ => Trouble::Damaged,
        };
        let (donor, error) = (self.donor(anchor, None).await, Refusal::from(error));
        if !discard::gives_up_on_log(trouble, donor.is_some()) {
            return Err(Refusal::catching_up(format!(
                "{error}. This replica keeps its log, and is trying again"
            )));
        }
        let (host, identity, why) = (self.host.clone(), anchor.fingerprint(), error.clone());
        offload(move || stop_counting(&host, identity, &why)).await?;
        let none = || {
            Refusal::catching_up(format!(
                "{error}. This replica will catch up from the others once they are open"
            ))
        };
        Ok((None, Some(donor.ok_or_else(none)?)))
    }

    /// A current replica whose sealed ledger ends beyond `own`, a follower if there is one.
    async fn donor(&self, anchor: &Anchor, own: Option<&Tail>) -> Option<Fingerprint> {
        let choose = |rolls: &Rolls| {
            let suitable = rolls.values().filter(|(_, roll)| {
                let sealed = roll.sealed.map(|(last, _)| last);
                (roll.leading || roll.is_cleared())
                    && own.is_none_or(|own| discard::is_superseded(own.last_id(), sealed))
            });
            let best = suitable.max_by_key(|(_, roll)| (roll.sealed, !roll.leading));
            best.map(|(member, _)| member.key)
        };
        // The leader and a follower are as good a choice as any, so nobody else is waited for.
        let has_choice = |rolls: &Rolls| {
            let leader = roll::leader(rolls, |roll| roll.leading);
            leader.is_some_and(|(leader, _)| choose(rolls).is_some_and(|donor| donor != leader.key))
        };
        choose(
            &RollWatch::new(self, anchor.fingerprint())
                .once(has_choice)
                .await,
        )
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

/// Notes durably that the disk may lack what its replica acknowledged. Blocks.
fn stop_counting(host: &Host, identity: Fingerprint, why: &Refusal) -> Result<(), Refusal> {
    host.change_clearance(identity, |_| Clearance::Suspect);
    if host
        .durable_state
        .update(|state| state.counts_for.remove(&identity))?
    {
        host.alarm(format!("this replica's log is damaged: {why}"));
    }
    Ok(())
}

/// A peer's open segments, if they may replace the replica's `own` log.
fn copy_of_log(
    peer: &dyn FileSource,
    anchor: &Anchor,
    own: Option<&Tail>,
) -> Result<Tail, Refusal> {
    let tail = Tail::read(peer, &anchor.fingerprint())?.filter(|tail| {
        own.is_none_or(|own| discard::is_superseded(own.last_id(), tail.head().previous))
    });
    let tail = tail.ok_or_else(|| {
        Refusal::catching_up(format!("{} has no newer log to copy", peer.label()))
    })?;
    Ok(Tail {
        damage: None,
        ..tail
    })
}
