//! The ledger's log, as the Raft library's log.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use kedge_local::{LogReader, OpenLedger, OwnSegment, Window, Write, Writer};
use kedge_protocol::Vote;
use kedge_rules::clearance::Candidacy;
use kedge_rules::keepers::Answer;
use kedge_rules::marks::Pledge;
use kedge_rules::quorum::Quorum;
use kedge_store::{Entry, EntryId, Index, Membership, Payload, ReplicaId};
use kedge_tasks::watch;
use kedge_trust::{Fingerprint, Seqno, Term};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

use super::Engine;
use super::release::{Lies, Release, Turn};
use super::types::{self, LogId, RaftEntry, RaftVote, Types};
use crate::host::Host;

/// The entries in one message to a follower stop at this size, after the first.
const MESSAGE_BYTES: usize = 4 << 20;
/// A candidate waits no longer for a vote, so a slower one says nothing of how long elections take.
const SLOWEST_VOTE: Duration = Duration::from_secs(2);
/// So that a disk which once hung for an hour holds up no roll call for three.
pub const LONGEST_WAIT_FOR_A_VOTE: Duration = Duration::from_secs(20);

/// When a vote was cast, and how long it took to store, once it has been.
type Cast = (Instant, Option<Duration>);

#[derive(Clone)]
pub struct RaftLog {
    pub window: Arc<RwLock<Window>>,
    pub writer: Writer,
    /// The last entry that Raft has appended in this run of the engine.
    pub appended: watch::Sender<Option<EntryId>>,
    /// The first seqno of each append that is not yet synced.
    syncing: Arc<Mutex<VecDeque<Seqno>>>,
    pub release: Arc<Release>,
    vote: Arc<Mutex<Vote>>,
    last_vote: Arc<Mutex<Option<Cast>>>,
    /// A sealed segment that a follower needs and that cannot be read, until Raft has given it up.
    pub unreadable: watch::Sender<Option<OwnSegment>>,
    host: Arc<Host>,
    identity: Fingerprint,
    reader: LogReader,
}

impl Engine {
    /// How many transactions up to `seqno` are not yet on this node's disk.
    pub fn unsynced_through(&self, seqno: Seqno) -> u64 {
        let first = self.core.log.syncing.lock().front().copied();
        first.map_or(0, |first| (seqno.0 + 1).saturating_sub(first.0))
    }
}

impl RaftLog {
    pub fn new(host: Arc<Host>, ledger: &OpenLedger) -> Self {
        let (identity, last) = (ledger.identity, ledger.window.read().last());
        // A log copied from a peer can be from a later term than any vote on this disk.
        let unvoted = Candidacy {
            term: last.map_or(Term(0), |last| last.term),
            replica: ReplicaId(0),
        };
        let stored = (host.durable_state.get().vote).filter(|(under, _)| *under == identity);
        let vote = Vote {
            candidacy: stored.map_or(unvoted, |(_, vote)| vote.max(unvoted)),
            won: false,
        };
        Self {
            window: ledger.window.clone(),
            writer: ledger.writer.clone(),
            appended: watch::Sender::new(None),
            syncing: Arc::default(),
            release: Arc::new(Release::new(host.id, identity, host.setup.is_drill())),
            vote: Arc::new(Mutex::new(vote)),
            last_vote: Arc::default(),
            unreadable: watch::Sender::new(None),
            host,
            identity,
            reader: ledger.reader(),
        }
    }

    /// The replica's vote, as far as it is durable.
    pub fn vote(&self) -> Vote {
        *self.vote.lock()
    }

    /// Whether the election in which this replica last voted may still be won, and so must not be
    /// overtaken by a candidate that has `rank` voters before it.
    ///
    /// A vote takes half a second to store, first on the candidate and then on the voters. Raft's
    /// timer is shorter, so every election is overtaken by the next, and nobody ever leads.
    pub fn is_electing(&self, rank: u32) -> bool {
        self.last_vote.lock().is_some_and(|(began, took)| {
            took.is_none_or(|took| began.elapsed() < took.min(SLOWEST_VOTE) * (3 + 2 * rank))
        })
    }

    /// Ample time to store a vote, going by this replica's last.
    ///
    /// A vote takes three seconds to store. Each permit lapses before the candidate has stored its
    /// own, and the service never reopens.
    pub fn time_for_a_vote(&self) -> Duration {
        self.last_vote
            .lock()
            .map_or(Duration::ZERO, |(began, took)| {
                (took.unwrap_or_else(|| began.elapsed()) * 3).min(LONGEST_WAIT_FOR_A_VOTE)
            })
    }

    /// Notes how far `node` has synced this log, if this replica is still the one to lead `term`.
    pub fn note_synced(&self, term: Term, node: ReplicaId, last: Option<EntryId>) {
        if let Some(voters) = self.voters_while_leading(term) {
            self.release.note_synced(term, node, last, &voters);
        }
    }

    /// The same for a keeper's answer to the message of `turn`.
    pub fn note_kept(&self, term: Term, turn: Turn, answer: (Answer, Lies)) {
        if let Some(voters) = self.voters_while_leading(term) {
            self.release.note_kept(term, turn, answer, &voters);
        }
    }

    fn voters_while_leading(&self, term: Term) -> Option<Quorum> {
        // In this order, the voters are never those of a later leader's log.
        let (voters, replica) = (self.window.read().quorum(), self.host.id);
        (self.vote().candidacy == Candidacy { term, replica }).then_some(voters)
    }

    /// The write that marks the voters which `entry` sets, if that is due.
    pub fn mark_voters(&self, (entry, members): (EntryId, Membership)) -> Option<Write> {
        let (host, identity) = (self.host.clone(), self.identity);
        let mark = host.marks.due(&identity, entry, Quorum::of(&members))?;
        let note = move || host.marks.note_voters(identity, mark);
        Some(Write::Note(Box::new(note)))
    }

    /// Reads from `start` until `end` or `limit` bytes, or to the end of a sealed segment.
    async fn read(&mut self, start: u64, end: u64, limit: usize) -> io::Result<Vec<RaftEntry>> {
        let read = self.reader.read(start..end, limit).await;
        let entries = read.map_err(|(segment, error)| {
            self.unreadable
                .send_modify(|first| _ = first.get_or_insert(segment));
            error
        })?;
        Ok(entries.iter().map(types::raft_entry).collect())
    }
}

pub fn last_membership<'a>(
    entries: impl IntoIterator<Item = &'a Entry>,
) -> Option<(EntryId, Membership)> {
    let members = |entry: &'a Entry| match &entry.payload {
        Payload::Members(members) => Some((entry.id, members.decode())),
        _ => None,
    };
    entries.into_iter().filter_map(members).last()
}

impl RaftLogReader<Types> for RaftLog {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<RaftEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let mut start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(before) => before + 1,
            Bound::Unbounded => self.window.read().base().map_or(0, |base| base.index.0 + 1),
        };
        let end = match range.end_bound() {
            Bound::Included(last) => last + 1,
            Bound::Excluded(end) => *end,
            Bound::Unbounded => u64::MAX,
        };
        let mut entries = Vec::new();
        while start < end {
            let more = self.read(start, end, usize::MAX).await?;
            if more.is_empty() {
                break;
            }
            start += more.len() as u64;
            entries.extend(more);
        }
        Ok(entries)
    }

    /// Raft reads through this for followers. It would stop at an error, and allows no empty answer.
    /// So it is given a stand-in that is never sent, and [`super::sealed::skip_unreadable`] takes over.
    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<RaftEntry>> {
        self.read(start, end, MESSAGE_BYTES).await.or_else(|error| {
            tracing::warn!("a follower has to restore: {error}");
            let id = self.window.read().id_at(Index(start));
            Ok(vec![types::stand_in(id.ok_or(error)?)])
        })
    }

    async fn read_vote(&mut self) -> io::Result<Option<RaftVote>> {
        Ok(Some(types::raft_vote(self.vote())))
    }
}

impl RaftLogStorage<Types> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let window = self.window.read();
        Ok(LogState {
            last_purged_log_id: window.base().map(types::log_id),
            last_log_id: window.last().map(types::log_id),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// Whether a vote won is never stored, so no replica resumes leading after a restart.
    async fn save_vote(&mut self, vote: &RaftVote) -> io::Result<()> {
        let vote = types::vote(*vote);
        if vote.candidacy != self.vote().candidacy {
            let (host, identity, cast) = (self.host.clone(), self.identity, vote.candidacy);
            let note = move || {
                (host.durable_state).update(|state| state.vote = Some((identity, cast)))?;
                (host.pledged).change(identity, |it| it.term = it.term.max(cast.term))
            };
            let began = Instant::now();
            *self.last_vote.lock() = Some((began, None));
            self.writer.write(Write::Note(Box::new(note))).await?;
            *self.last_vote.lock() = Some((began, Some(began.elapsed())));
        }
        *self.vote.lock() = vote;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, durable: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
    {
        let entries: Vec<_> = entries.into_iter().map(types::entry).collect();
        let mut window = self.window.write();
        entries.iter().for_each(|entry| window.push(entry.clone()));
        let (log, last) = (self.clone(), window.last());
        drop(window);
        self.appended.send_replace(last);
        let mark = last_membership(&entries).and_then(|last| self.mark_voters(last));
        let first = entries.iter().find_map(Entry::block).map(|it| it.first);
        self.syncing.lock().extend(first);
        let mut write = Write::Append(entries);
        if let Some(mark) = mark {
            self.writer.queue(mem::replace(&mut write, mark), || {})?;
        }
        self.writer.queue(write, move || {
            if first.is_some() {
                log.syncing.lock().pop_front();
            }
            if let Some(entry) = last {
                log.note_synced(entry.term, log.host.id, last);
            }
            durable.io_completed(Ok(()));
        })
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let kept = last.map_or(Pledge::NONE.last, types::entry_id);
        let (host, identity) = (self.host.clone(), self.identity);
        // A leader lacks what follows, so it never committed.
        let lower = move || host.pledged.change(identity, |it| it.last = kept);
        let last = last.map(|id| Index(id.index));
        self.window.write().truncate_after(last);
        // A crash must leave no pledge beyond the log, as a rollback does. An append that is still
        // queued would raise it again.
        self.writer.write(Write::Flush).await?;
        self.writer.write(Write::Note(Box::new(lower))).await?;
        self.writer.write(Write::TruncateAfter(last)).await
    }

    /// The log is the ledger, so no file is touched: Raft only stops asking for those entries.
    async fn purge(&mut self, _: LogId) -> io::Result<()> {
        Ok(())
    }
}
