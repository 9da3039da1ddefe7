//! Decides which of the other replicas' messages reach Raft.
//!
//! Three things are kept out: anything that a suspect replica must not vote for or acknowledge,
//! entries that would displace committed ones, and any block that this replica cannot reproduce. So
//! a leader with corrupted memory commits nothing.

use futures::FutureExt;
use futures::future::{BoxFuture, maybe_done, ready};
use kedge_local::machine::{self, Machine, next_index};
use kedge_protocol::Refusal;
use kedge_protocol::{Append, Appended, Reading, TakeOver, Vote, VoteAsked, VoteGiven};
use kedge_rules::clearance::{Candidacy, Clearance};
use kedge_store::{Entry, EntryId, ReplicaId};
use kedge_trust::{BlockHeader, Term};
use openraft::raft::{AppendEntriesRequest, AppendError, TransferLeaderRequest, VoteRequest};
use tokio::time::Instant;

use super::types::{self, Types};
use super::{Core, Ending, Engine, LONGEST_WAIT_FOR_A_VOTE};

fn suspect() -> Refusal {
    Refusal::catching_up("this replica has restarted, and is not yet cleared")
}

fn stopped(error: impl std::fmt::Display) -> Refusal {
    Refusal::catching_up(format!("consensus has stopped on this replica: {error}"))
}

/// Ends the storing of a promise, even if its caller hangs up.
struct EndOfPromise<'a>(&'a Engine);

impl Drop for EndOfPromise<'_> {
    fn drop(&mut self) {
        let mut promised_at = self.0.promised_at.lock();
        *promised_at = (*promised_at).min(Some(Instant::now()));
    }
}

impl Engine {
    /// Checks entries and hands them to Raft. The returned future waits until they are durable.
    pub async fn append(
        &self,
        append: Append,
    ) -> BoxFuture<'static, Result<(Appended, Reading), Refusal>> {
        let (core, appended) = (self.core.clone(), self.admit(append).await);
        async move { Ok((appended.await?, core.reading())) }.boxed()
    }

    async fn admit(&self, append: Append) -> BoxFuture<'static, Result<Appended, Refusal>> {
        if !self
            .core
            .clearance()
            .may_acknowledge(append.leader.candidacy)
        {
            return ready(Err(suspect())).boxed();
        }
        let mut commit = None;
        if append.leader.candidacy.term >= self.core.log.vote().candidacy.term {
            self.core.note_contact();
            if let Err(doubt) = self.check_truncation(&append).await {
                return ready(Err(doubt)).boxed();
            }
            if let Some(disputed) = self.check(&append).await {
                return ready(Ok(Appended::Disputed(disputed))).boxed();
            }
            commit = self.proven_commit(&append);
        }
        self.core.log.release.note_released(commit);
        let request = AppendEntriesRequest::<Types> {
            vote: types::raft_vote(append.leader),
            prev_log_id: append.previous.map(types::log_id),
            entries: append.entries.iter().map(types::raft_entry).collect(),
            leader_commit: commit.map(types::log_id),
        };
        let raft = self.raft.clone();
        let mut answer = Box::pin(maybe_done(
            async move { raft.append_entries(request).await },
        ));
        // The first poll queues the request, which keeps pipelined requests in order.
        let _ = futures::poll!(tokio::task::unconstrained(answer.as_mut()));
        async move {
            answer.as_mut().await;
            Ok(
                match answer
                    .as_mut()
                    .take_output()
                    .expect("it is done")
                    .map_err(stopped)?
                {
                    Ok(matched) => Appended::Matched(matched.map(types::entry_id)),
                    Err(AppendError::HigherVote(vote)) => Appended::HigherVote(types::vote(vote)),
                    Err(AppendError::Conflict { log_id, hint }) => Appended::Conflict {
                        previous: types::entry_id(log_id),
                        hint: hint
                            .map(|hint| hint.log_ids.into_iter().map(types::entry_id).collect()),
                    },
                },
            )
        }
        .boxed()
    }

    /// Executes the entries, and returns the first that gives another result here.
    async fn check(&self, append: &Append) -> Option<EntryId> {
        let first = append.entries.first()?.id;
        let (core, previous, entries) =
            (self.core.clone(), append.previous, append.entries.to_vec());
        let bytes = |machine: &Machine| match machine.has_passed(previous) {
            true => machine::effort(&append.entries),
            false => usize::MAX,
        };
        if first.index != next_index(previous) {
            return Some(first);
        }
        let work = move |machine: &mut Machine| core.follow(machine, previous, &entries);
        let (entry, why) = machine::with(&self.core.machine, bytes, work).await.err()?;
        if append
            .commit
            .is_some_and(|commit| commit.index >= entry.index)
        {
            let what =
                format!("a majority committed a block that this replica cannot reproduce: {why}");
            self.core.end(Ending::Diverged(what));
        }
        Some(entry)
    }

    pub async fn vote(&self, asked: VoteAsked, binding: bool) -> Result<VoteGiven, Refusal> {
        let _no_promise = self.voting.lock().await;
        if !self.core.clearance().may_vote(asked.vote.candidacy) {
            return Err(suspect());
        }
        let voters = self.core.log.window.read().quorum().voters();
        let rank = voters.range(..asked.vote.candidacy.replica).count() as u32;
        if !binding && self.core.log.is_electing(rank) {
            return Err(Refusal::catching_up("an election is still under way"));
        }
        let mut request =
            VoteRequest::new(types::raft_vote(asked.vote), asked.last.map(types::log_id));
        request.leadership_transfer_from = asked.succeeds.map(types::raft_vote);
        let given = if binding {
            self.raft.vote(request).await
        } else {
            self.raft.pre_vote(request).await
        };
        let given = given.map_err(stopped)?;
        let last = given.last_log_id.map(types::entry_id);
        Ok(VoteGiven {
            vote: types::vote(given.vote),
            granted: given.vote_granted,
            last,
        })
    }

    /// Durably gives `candidacy` this replica's vote, if Raft's own rules allow. The vote elects
    /// nobody until it is asked for again under a permit.
    pub async fn promise(
        &self,
        candidacy: Candidacy,
        last: Option<EntryId>,
    ) -> Result<bool, Refusal> {
        if !self.may_promise(last) {
            return Ok(false);
        }
        let vote = types::raft_vote(Vote {
            candidacy,
            won: false,
        });
        let mut request = VoteRequest::new(vote, last.map(types::log_id));
        let (host, identity) = (&self.core.host, self.core.identity);
        let _no_other_vote = self.voting.lock().await;
        let before = host.change_clearance(identity, Clearance::promise);
        self.allow_elections(false);
        // A leader that lost its majority would otherwise be protected from elections.
        request.leadership_transfer_from = Some(types::raft_vote(self.core.log.vote()));
        // The new term shows while the vote is still being synced. With no promise beside it, it
        // looks like that of a roll call which has failed, and a rival would void the votes.
        let stored_by = Instant::now() + LONGEST_WAIT_FOR_A_VOTE;
        let earlier = self.promised_at.lock().replace(stored_by);
        let _ended = EndOfPromise(self);
        let granted = self.raft.vote(request).await.map_err(stopped)?.vote_granted;
        if !granted {
            *self.promised_at.lock() = earlier;
            host.change_clearance(identity, |_| before);
            self.allow_elections(before == Clearance::Cleared);
        }
        Ok(granted)
    }

    /// Whether a log that ends in `last` has every change of the voters that this replica ever took.
    pub fn may_promise(&self, last: Option<EntryId>) -> bool {
        let mark = self.core.host.marks.voters(&self.core.identity);
        mark.is_none_or(|mark| mark.admits(last))
    }

    /// Stands at once if this replica is the successor, and otherwise frees its vote for that one.
    pub async fn take_over(&self, asked: TakeOver) -> Result<(), Refusal> {
        if self.core.clearance() != Clearance::Cleared || self.core.signer().is_none() {
            return Err(suspect());
        }
        let (leader, last) = (
            types::raft_vote(asked.leader),
            asked.last.map(types::log_id),
        );
        let request = TransferLeaderRequest::new(leader, asked.successor.0, last);
        let taken = self
            .raft
            .handle_transfer_leader(request)
            .await
            .map_err(stopped)?;
        taken.map_err(|error| Refusal::catching_up(error.to_string()))
    }

    /// How much longer a roll call waits for a step that stores a vote.
    pub fn time_for_a_vote(&self) -> std::time::Duration {
        self.core.log.time_for_a_vote()
    }

    /// Moves to `term` without voting for any replica in it.
    pub async fn step_into(&self, term: Term) -> Result<bool, Refusal> {
        let last = self.core.log.window.read().last();
        self.promise(
            Candidacy {
                term,
                replica: ReplicaId(0),
            },
            last,
        )
        .await
    }

    /// Confirms that this replica holds the committed entry `base`, or else goes to fetch it.
    pub async fn check_log_start(&self, leader: Vote, base: EntryId) -> Result<Vote, Refusal> {
        let probe = Append {
            leader,
            previous: Some(base),
            entries: Vec::new().into(),
            commit: None,
            occasional: Default::default(),
        };
        match self.admit(probe).await.await? {
            Appended::Matched(_) => Ok(leader),
            Appended::HigherVote(vote) => Ok(vote),
            Appended::Conflict { .. } | Appended::Disputed(_) => {
                self.check_set_aside(leader.candidacy)?;
                self.core.end(Ending::Behind);
                Err(Refusal::catching_up("this replica is fetching a snapshot"))
            }
        }
    }
}

impl Core {
    /// Brings the machine to `previous` along the log, then through `entries`. If the log lacks
    /// `previous` nothing is executed, and Raft will refuse the entries.
    fn follow(
        &self,
        machine: &mut Machine,
        previous: Option<EntryId>,
        entries: &[Entry],
    ) -> Result<(), (EntryId, String)> {
        let mut earlier = Vec::new();
        if !machine.has_passed(previous) {
            let range = next_index(machine.committed()).0..next_index(previous).0;
            earlier.extend(self.log.window.read().range(range).cloned());
            if earlier.last().map(|entry| entry.id) != previous {
                return Ok(());
            }
        }
        let key = self.ledger.head.key;
        for (entry, index) in earlier.iter().chain(entries).zip(
            earlier
                .first()
                .or(entries.first())
                .map_or(0, |e| e.id.index.0)..,
        ) {
            if entry.id.index.0 != index {
                return Err((entry.id, "the entries are not consecutive".into()));
            }
            if let Some(block) = entry.block() {
                BlockHeader::verify(&block.signature, &key)
                    .map_err(|error| (entry.id, error.to_string()))?;
            }
            let followed = match entry.id.index < next_index(previous) {
                true => machine.follow_logged(entry),
                false => machine.follow(entry),
            };
            followed.map_err(|divergence| (entry.id, divergence.to_string()))?;
        }
        Ok(())
    }
}
