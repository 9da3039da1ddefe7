//! From the anchor to a verified state and a log of the replica's own, by the one restore path.
//!
//! The log is the disk's if that is sound and not hopelessly behind. Otherwise it is a copy of a
//! current replica's, and the disk does not count until the replica has been cleared.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_local::{Loaded, Supply};
use kedge_protocol::{Refusal, Roll};
use kedge_reader::Error::Storage;
use kedge_restore::{Error, Options, own_log};
use kedge_rules::clearance::Clearance;
use kedge_rules::discard::{self, Trouble};
use kedge_store::Error::NewerFormat;
use kedge_store::{FileSource, Log, Tail, ThrottledDisk};
use kedge_tasks::offload;
use kedge_tasks::pool::Pool;
use kedge_trust::{Anchor, Code, Fingerprint, ServiceKey};
use tokio::time::Instant;

use super::key;
use super::mend::{self, Mending};
use super::roll::{self, RollWatch, Rolls};
use crate::host::Host;
use crate::replica::job::SupervisorJob;
use crate::replica::phase::Restoring;
use crate::replica::{Replica, serving::files};

/// A log that cannot be read for this long is given up, if the others are open without it.
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Fetches what each engine under one anchor starts from.
pub struct Loader<'a> {
    replica: &'a Replica,
    anchor: &'a Anchor,
    job: &'a SupervisorJob,
    /// The last engine found that the entries which it needs are sealed.
    pub is_behind: bool,
    unreadable_since: Option<Instant>,
}

impl<'a> Loader<'a> {
    pub fn new(replica: &'a Replica, anchor: &'a Anchor, job: &'a SupervisorJob) -> Self {
        Self {
            replica,
            anchor,
            job,
            is_behind: false,
            unreadable_since: None,
        }
    }

    /// The anchor's private key, or none for a node that belongs to the service all the same, as a
    /// spare does: its disk counts, or the replicas answer its roll.
    pub async fn key(&self) -> Result<Option<ServiceKey>, Refusal> {
        let (replica, identity) = (self.replica, self.anchor.fingerprint());
        if (replica.host.durable_state.get().counts_for).contains(&identity) {
            return Ok(replica.host.service_key(&identity));
        }
        let key = key::fetch(&replica.host, &identity, &replica.contacts(), self.job).await;
        let Err(refusal) = key else {
            return key.map(Some);
        };
        let asking = RollWatch::new(replica, identity).once(|rolls| !rolls.is_empty());
        let rolls = self.job.cancelled.run_until_cancelled(asking).await;
        let is_member = |roll: &Roll| {
            let own = |member: &Member| member.key == replica.host.setup.key;
            (roll.leading || roll.is_cleared()) && roll.members.iter().any(own)
        };
        let mut rolls = rolls.iter().flat_map(|rolls| rolls.values());
        rolls
            .any(|(_, roll)| is_member(roll))
            .then_some(None)
            .ok_or(refusal)
    }

    pub async fn load(&mut self) -> Result<Loaded, Refusal> {
        let Self {
            replica,
            anchor,
            job,
            ..
        } = *self;
        replica.wait_because(Refusal::catching_up("this replica is verifying its ledger"));
        // The roll is called the moment that the state is restored, and need not wait for handshakes.
        replica
            .contacts()
            .iter()
            .for_each(|peer| replica.host.connection(peer).warm());
        let (own, donor) = self.choose_log().await?;
        replica.forget_early_restore();
        let mut peers = replica.contacts();
        if let Some(tail) = &own {
            let (identity, membership) = (
                anchor.fingerprint(),
                tail.membership().unzip().1.unwrap_or_default(),
            );
            let counts = replica
                .host
                .durable_state
                .get()
                .counts_for
                .contains(&identity);
            replica.lasting.lock().restoring = Some(Restoring {
                identity,
                committed: counts.then(|| discard::signed_commit(tail.entries(), &anchor.key())),
                members: membership
                    .members
                    .values()
                    .map(|member| member.key)
                    .collect(),
            });
            let members = membership.members.into_values();
            peers.extend(members.filter(|member| member.key != replica.host.setup.key));
        }
        // A log that starts the ledger is all of it, and a search for snapshots could wait for a dark site.
        if donor.is_none()
            && own
                .as_ref()
                .is_some_and(|tail| tail.head().start.size() == 0)
        {
            peers.clear();
        }
        peers.sort_by_key(|peer| (Some(peer.key) != donor, peer.key));
        peers.dedup_by_key(|peer| peer.key);
        // Just after a recovery onto empty machines, no replica has the state on its disk.
        if !peers.is_empty() {
            let mut keepers = replica.noted_keepers();
            keepers.retain(|keeper| peers.iter().all(|peer| peer.key != keeper.key));
            peers.extend(keepers);
        }
        let supply = Supply {
            own: vec![replica.host.setup.disk.clone()],
            archive: replica.host.archive_source(),
            peers: peers
                .iter()
                .map(|peer| files::of_peer(&replica.host, peer, &job.cancelled))
                .collect(),
            needs_peer: donor.is_some(),
            restored: Arc::default(),
            keep_on: Arc::new(ThrottledDisk(replica.host.setup.disk.clone())),
        };
        let options = Options {
            progress: job.progress.clone(),
            ..Options::default()
        };
        let (host, anchor) = (replica.host.clone(), anchor.clone());
        let work = move || {
            let tail = match own {
                Some(tail) if donor.is_none() => tail,
                _ => copy_of_log(&*supply.peers[0], &anchor, own.as_ref())?,
            };
            let restored = supply.restore(&*host, &anchor, &tail, &options)?;
            if donor.is_some() {
                Log::replace(host.setup.disk.clone(), &tail)?;
            }
            Ok(Loaded::restored(restored, tail, &host.own_sources()))
        };
        // With a donor the service is open, and its payments matter more than this replica's return.
        match donor {
            Some(_) => Pool::Rejoining.run(work).await,
            None => offload(work).await,
        }
    }

    /// The disk's own log if it is sound, and the replica to copy one from if that is needed.
    async fn choose_log(&mut self) -> Result<(Option<Tail>, Option<Fingerprint>), Refusal> {
        let Self {
            replica, anchor, ..
        } = *self;
        replica.lasting.lock().restoring = None;
        let (host, own_anchor) = (replica.host.clone(), anchor.clone());
        let handed_in = replica.searches.handed_in.clone();
        let own = offload(move || {
            // An operator may be handing in a segment, which is half-written only for a moment.
            let no_segment_in_flight = handed_in.lock();
            host.durable_state.remove_partial_files()?;
            drop(no_segment_in_flight);
            Ok::<_, Refusal>(own_log(&*host.setup.disk, &own_anchor).and_then(with_opening))
        });
        let error = match own.await? {
            Ok(tail) => {
                self.unreadable_since = None;
                let donor = if self.is_behind {
                    self.donor(Some(&tail)).await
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
                lasting: self
                    .unreadable_since
                    .get_or_insert_with(Instant::now)
                    .elapsed()
                    > UNREADABLE_TIMEOUT,
            },
            _ => match mend::fill_hole(replica, anchor, self.job).await? {
                Mending::Filled => return Box::pin(self.choose_log()).await,
                Mending::Waiting => Trouble::Holed,
                Mending::NoHole => Trouble::Damaged,
            },
        };
        let (donor, error) = (self.donor(None).await, Refusal::from(error));
        if !discard::gives_up_on_log(trouble, donor.is_some()) {
            return Err(Refusal::catching_up(format!(
                "{error}. This replica keeps its log, and is trying again"
            )));
        }
        let (host, identity, why) = (replica.host.clone(), anchor.fingerprint(), error.clone());
        offload(move || stop_counting(&host, identity, &why)).await?;
        let none = || {
            Refusal::catching_up(format!(
                "{error}. This replica will catch up from the others once they are open"
            ))
        };
        Ok((None, Some(donor.ok_or_else(none)?)))
    }

    /// A current replica whose sealed ledger ends beyond `own`, a follower if there is one.
    async fn donor(&self, own: Option<&Tail>) -> Option<Fingerprint> {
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
            &RollWatch::new(self.replica, self.anchor.fingerprint())
                .once(has_choice)
                .await,
        )
    }
}

/// A log is made with its opening block, so a cut in that is no unfinished write.
fn with_opening(log: Tail) -> Result<Tail, Error> {
    let head = log.head();
    if head.previous.is_none() && log.entries().all(|entry| entry.block().is_none()) {
        let problem = "it is cut short within its epoch's opening block";
        return Err(kedge_reader::Error::damaged(head.open_name(), head.first(), problem).into());
    }
    Ok(log)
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
