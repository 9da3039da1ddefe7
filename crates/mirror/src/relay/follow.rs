//! Staying attached to the relay tree, and filling the mirror's backlog from it.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use kedge_books::Member;
use kedge_peer::Network;
use kedge_peer::Race;
use kedge_tasks::watch;
use kedge_trust::{Anchor, Fingerprint, Seqno};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::search::{Candidate, Search};
use super::{Gone, Relay, Run, Span};
use crate::backoff::{Backoff, jittered};
use crate::pieces::proven_evidence;
use crate::position::Position;
use crate::wire::{self, Feed, Reader, StreamPurpose, is_lie, lie};

/// A parent that misses three heartbeats is left.
const QUIET: Duration = Duration::from_secs(3);
/// While a read waits for blocks, a parent that misses one is, so that the read can still succeed.
const QUIET_FOR_A_READ: Duration = Duration::from_millis(1200);
/// How long a candidate has to answer before the next is asked as well.
const HEAD_START: Duration = Duration::from_secs(4);
const HURRIED_HEAD_START: Duration = Duration::from_millis(250);
const ANSWER_WITHIN: Duration = Duration::from_secs(15);
/// At its start, a mirror leaves the replicas alone this long for each level of the tree above it.
/// Its parents may be about to start too, and each slot that changes hands costs a replica a backlog.
const DEFERENCE: Duration = Duration::from_millis(300);
/// How often an orphan asks whether its own parent is back.
const HOMESICK: Duration = Duration::from_secs(10);
const RECEIPTS_KEPT: usize = 32;

/// A mirror's upstream end.
pub struct Follower {
    pub network: Arc<dyn Network>,
    pub anchor: Anchor,
    pub relay: Relay<Run>,
    /// Says that the ledger has gone on and the parent has not passed it down.
    pub starved: Notify,
    /// Names each parent that is lost, as every mirror's is at a recovery.
    pub parted: watch::Sender<Vec<Member>>,
    /// Just after a recovery, a node that is slow to answer has probably gone for good.
    pub hurries_until: Option<Instant>,
    /// The highest commit point that a read has waited for.
    pub awaited: AtomicU64,
    /// The node that feeds this one, or last did.
    pub parent: Mutex<Option<Member>>,
    /// Those of the last snapshots, oldest first. The disk's ledger may be a few cuts behind the feed.
    pub receipts: Mutex<VecDeque<Bytes>>,
}

/// Tells the mirror's position, which changes with the ledger's list of mirrors.
type Locate<'a> = dyn Fn() -> Arc<Position> + Sync + 'a;

enum Answer {
    Accepted(Reader),
    Full(Vec<Member>),
    Gone,
}

/// Why a mirror left a parent.
enum Parting {
    /// It lied, or withheld blocks.
    Failed,
    Silent,
    Closed,
}

impl Follower {
    /// Follows the ledger until a replica says that the backlog's end is too far behind.
    pub async fn follow(&self, position: &Locate<'_>) -> Gone {
        let mut shunned = BTreeSet::new();
        // A search does not wait for these again, though an orphan still asks after its own parent.
        let mut silent = BTreeSet::new();
        let mut backoff = Backoff::up_to(Duration::from_secs(4));
        let began = Instant::now();
        loop {
            let mut here = position();
            if began.elapsed() < DEFERENCE * here.depth() {
                Arc::make_mut(&mut here).replicas.clear();
            }
            match self.search(&here, &(&shunned | &silent)).await {
                Err(gone) => return gone,
                Ok(None) => (shunned, silent) = Default::default(),
                Ok(Some((parent, reader))) => {
                    let before = self.end();
                    let (parent, parting) = self.stay(parent, reader, position, &shunned).await;
                    match parting {
                        Parting::Failed => shunned.insert(parent.key),
                        Parting::Silent => silent.insert(parent.key),
                        Parting::Closed => silent.remove(&parent.key),
                    };
                    self.parted.send_replace(vec![parent]);
                    if self.end() > before {
                        backoff = Backoff::up_to(Duration::from_secs(4));
                    }
                }
            }
            backoff.wait().await;
        }
    }

    /// The last seqno received.
    pub fn end(&self) -> Seqno {
        self.relay.borrow().end()
    }

    async fn search(
        &self,
        position: &Position,
        shunned: &BTreeSet<Fingerprint>,
    ) -> Result<Option<(Member, Reader)>, Gone> {
        let mut search = Search::new(position, shunned);
        let mut race = Race::new(match Some(Instant::now()) < self.hurries_until {
            true => HURRIED_HEAD_START,
            false => HEAD_START,
        });
        let ask = |candidate| async move { (self.ask(&candidate).await, candidate) };
        while let Some((answer, candidate)) = race.next(|| search.next().map(ask)).await {
            match answer {
                Ok(Answer::Accepted(reader)) => return Ok(Some((candidate.member, reader))),
                Ok(Answer::Full(others)) => search.referred(&candidate.member, others),
                Ok(Answer::Gone) if position.replicas.contains(&candidate.member) => {
                    return Err(Gone);
                }
                Ok(Answer::Gone) => {}
                Err(error) => tracing::debug!("no feed from {}: {error}", candidate.member.name),
            }
        }
        Ok(None)
    }

    async fn ask(&self, candidate: &Candidate) -> io::Result<Answer> {
        let opening = StreamPurpose::Feed {
            identity: self.anchor.fingerprint(),
            after: self.end(),
            insist: candidate.insist,
        };
        let answer = async {
            let stream = wire::open(&*self.network, &candidate.member, opening).await?;
            let (mut reader, _) = wire::split(stream, Arc::default());
            match reader.message().await? {
                Feed::Accepted => Ok(Answer::Accepted(reader)),
                Feed::Full(others) => Ok(Answer::Full(others)),
                Feed::Gone => Ok(Answer::Gone),
                _ => Err(lie("the feed began without a slot")),
            }
        };
        timeout(ANSWER_WITHIN, answer).await?
    }

    /// Listens to `parent`, or to the mirror's own parent once that has a slot, until the stream
    /// fails. Returns the last parent.
    async fn stay(
        &self,
        mut parent: Member,
        mut reader: Reader,
        position: &Locate<'_>,
        shunned: &BTreeSet<Fingerprint>,
    ) -> (Member, Parting) {
        loop {
            tracing::info!("following {}", parent.name);
            *self.parent.lock() = Some(parent.clone());
            (parent, reader) = tokio::select! {
                home = self.go_home(&parent, position, shunned) => home,
                () = self.starved.notified() => {
                    tracing::warn!("leaving {}, which does not keep up with the ledger", parent.name);
                    return (parent, Parting::Failed);
                }
                Err(error) = self.listen(reader) => {
                    tracing::info!("lost the feed from {}: {error}", parent.name);
                    let parting = match error.kind() {
                        _ if is_lie(&error) => Parting::Failed,
                        io::ErrorKind::TimedOut => Parting::Silent,
                        _ => Parting::Closed,
                    };
                    return (parent, parting);
                }
            };
        }
    }

    async fn go_home(
        &self,
        parent: &Member,
        position: &Locate<'_>,
        shunned: &BTreeSet<Fingerprint>,
    ) -> (Member, Reader) {
        loop {
            sleep(jittered(HOMESICK)).await;
            let own = position().parents.first().cloned();
            let Some(member) = own.filter(|own| own != parent && !shunned.contains(&own.key))
            else {
                continue;
            };
            let candidate = Candidate {
                member,
                insist: false,
            };
            if let Ok(Answer::Accepted(reader)) = self.ask(&candidate).await {
                return (candidate.member, reader);
            }
        }
    }

    async fn listen(&self, mut reader: Reader) -> io::Result<std::convert::Infallible> {
        loop {
            let message = tokio::select! {
                biased;
                message = timeout(QUIET, reader.message()) => message??,
                () = self.keeps_a_read_waiting() => return Err(io::ErrorKind::TimedOut.into()),
            };
            match message {
                Feed::Accepted => {}
                Feed::Run(signed) => {
                    self.keep(Run::receive(signed, &mut reader, &self.anchor).await?)?
                }
                Feed::Published(receipt) => self.note(receipt)?,
                Feed::Gone | Feed::Full(_) => return Err(io::ErrorKind::NotFound.into()),
            }
        }
    }

    async fn keeps_a_read_waiting(&self) {
        sleep(QUIET_FOR_A_READ).await;
        while self.awaited.load(Ordering::Relaxed) <= self.end().0 {
            sleep(QUIET_FOR_A_READ / 10).await;
        }
    }

    fn keep(&self, run: Run) -> io::Result<()> {
        let end = self.end();
        if run.first().0 > end.0 + 1 {
            return Err(lie(format!(
                "the feed skips from seqno {end} to {}",
                run.first()
            )));
        }
        let may_revoke = run.may_revoke();
        self.relay.send_modify(|relayed| {
            if may_revoke {
                relayed.revocation = relayed.revocation.max(run.last());
            }
            relayed
                .backlog
                .iter_mut()
                .for_each(|backlog| backlog.push(run.clone()))
        });
        Ok(())
    }

    fn note(&self, receipt: Bytes) -> io::Result<()> {
        let seqno = proven_evidence(&receipt, &self.anchor).map_err(lie)?.seqno;
        let mut receipts = self.receipts.lock();
        receipts.push_back(receipt.clone());
        if receipts.len() > RECEIPTS_KEPT {
            receipts.pop_front();
        }
        self.relay
            .send_modify(|relayed| relayed.publish(seqno, receipt));
        Ok(())
    }
}
