//! A replica as its callers see it. It answers only while it is open: verified, and cleared.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use kedge_api::query::{self, Answer, Query};
use kedge_api::service::{
    Acknowledgement, PeerKind, Progress, Readiness, Role, Service, Status, Submission,
};
use kedge_books::{Directory, Principal, View};
use kedge_node_follow as follow;
use kedge_peer::{self as peer, Stream};
use kedge_protocol::{Refusal, Reply};
use kedge_restore::Phase;
use kedge_trust::{Code, Fingerprint, Lineage, Scope, Seqno};
use tokio::time::timeout;

use super::maintenance::describe_archive;
use crate::engine::Engine;
use crate::replica::{Replica, Running, restarting::loss};

const DISK_CHECK_GAP: Duration = Duration::from_secs(1);

impl query::ReadState for Engine {
    async fn read<T: Send>(&self, read: impl FnOnce(&View) -> T + Send) -> T {
        self.view(read).await
    }
}

impl Running {
    /// Answers from state that reflects everything acknowledged before the call.
    pub(crate) async fn answer(
        &self,
        caller: Principal,
        query: Query,
        turn: impl Future<Output = Result<(), Refusal>>,
    ) -> Result<Answer, Refusal> {
        let horizon = match query.time_to_settle() {
            Some(time) => Some(Box::pin(self.engine.catch_up_to(time)).await?),
            None => self.engine.catch_up().await.map(|_| None)?,
        };
        turn.await?;
        match query {
            Query::State(query) => query::from_state(&*self.engine, &caller, query).await,
            Query::History(query) => {
                self.unless_disk_hangs(async {
                    let core = &self.engine.core;
                    let read = |view: &View| query::Committed::read(view, &caller, &query);
                    let committed = self.engine.view(read).await?;
                    let ledger = query::Ledger {
                        history: self
                            .maintenance
                            .history_to(committed.seqno, query.is_feed())
                            .await?,
                        index: self.maintenance.index(),
                        ids: core.ledger.ids.clone(),
                        signer: core.signer().ok_or_else(Refusal::no_leader)?.clone(),
                        chain: core.chain.clone(),
                        horizon,
                        far_reads: core.host.far_reads.clone(),
                        committed,
                    };
                    ledger.answer(caller, query).await
                })
                .await
            }
        }
    }

    /// Gives `read` up once the disk hangs, so that its caller tries another node.
    async fn unless_disk_hangs<T>(
        &self,
        read: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let mut read = Box::pin(read);
        loop {
            if let Some(why) = self.hung_disk() {
                return Err(Refusal::catching_up(why));
            }
            if let Ok(answer) = timeout(DISK_CHECK_GAP, &mut read).await {
                return answer;
            }
        }
    }

    /// The others may commit without this replica, which then answers as if all were well.
    fn hung_disk(&self) -> Option<String> {
        self.engine.hung_for().map(|waited| {
            format!(
                "the disk has not finished a write for {} s, so this node stores no payment; mend \
                 or replace it",
                waited.as_secs()
            )
        })
    }

    fn waiting_holds(&self) -> Option<String> {
        let count = self.engine.core.applied.borrow().waiting_holds;
        (count > 0).then(|| {
            format!(
                "{count} holds cannot expire until their deciders acknowledge an accepted \
                 loss. If they will not, run `kedge policy --release-holds EPOCH` for each \
                 loss in `kedge recoveries`"
            )
        })
    }

    fn describe(&self, status: &mut Status) {
        status.alarms.extend(self.waiting_holds());
        status.alarms.extend(self.hung_disk());
        let engine = &self.engine;
        let (membership, served) = (engine.membership(), engine.core.subscriber.served());
        let voters = membership
            .members
            .iter()
            .filter(|(id, _)| membership.voters.iter().any(|set| set.contains(id)));
        status.voters = voters.map(|(_, member)| member.name.clone()).collect();
        status.voters.sort();
        status.leaving = engine.leaving();
        status.recovery_due = engine.recovery_due();
        status.role = if engine.is_leading() {
            Role::Leader
        } else {
            Role::Follower
        };
        status.epoch = Some(engine.core.ledger.head.epoch);
        status.commit = engine.core.applied.borrow().seqno;
        status.unsynced = engine.unsynced_through(status.commit);
        status.set_format(engine.core.applied.borrow().format);
        status.site = Some(engine.core.directory.load().site_of(&status.name).into());
        status.keepers = engine.keepers_heard();
        status.directory_version = engine.core.directory.load().threshold().version;
        status.term = engine.term().0;
        status.leader = engine.leader().map(|leader| leader.name);
        status.snapshot_bytes_served += served.snapshot_bytes;
        status.bytes_served += served.bytes;
        let snapshot = engine.seal_progress.borrow().snapshot;
        if let Some((evidence, bytes)) = snapshot {
            (status.snapshot_seqno, status.snapshot_digest) =
                (Some(evidence.seqno), Some(evidence.state));
            status.snapshot_bytes = bytes;
        }
    }
}

impl Replica {
    /// The running engine if the replica is open, or else why it is not.
    pub(crate) fn open(&self) -> Result<Arc<Running>, Refusal> {
        self.phase.load().cleared()
    }

    pub(crate) fn known_directory(&self) -> Option<Arc<Directory>> {
        match self.running() {
            // Before its first commit the ledger names nobody, not even its own replicas.
            Some(running) => Some(running.engine.core.directory.load_full())
                .filter(|known| known.replicas().len() > 0),
            None => self.directory.load_full(),
        }
    }

    pub(crate) fn restore_progress(&self) -> Option<Progress> {
        let job = self.job.lock().clone();
        let mut reading = job.progress.reading();
        // A recovery's step may be waiting for the restore that its dry run began.
        if let Some(early) = self.early_restore.lock().clone()
            && job.is_step
            && reading.phase == Phase::Starting
        {
            reading = early.progress.reading();
        }
        progress_of(reading)
    }

    pub(crate) fn early_progress(&self) -> Option<Progress> {
        progress_of(self.early_restore.lock().as_ref()?.progress.reading())
    }
}

fn progress_of(reading: kedge_restore::Reading) -> Option<Progress> {
    let phase = serde_json::to_value(reading.phase).ok()?;
    let is_running = !matches!(reading.phase, Phase::Starting | Phase::Done);
    is_running.then_some(Progress {
        phase: phase.as_str()?.to_owned(),
        done: reading.done,
        total: reading.total,
        seconds_left: reading.seconds_left,
    })
}

#[async_trait]
impl Service for Replica {
    fn status(&self) -> Status {
        let mut status = Status::starting(
            &self.host.setup.name,
            Role::Follower,
            self.anchor.load().fingerprint(),
        );
        let served = self.lasting.lock().served;
        (status.snapshot_bytes_served, status.bytes_served) = (served.snapshot_bytes, served.bytes);
        status.alarms = self.host.alarms();
        self.add_unattended_alarms(&mut status);
        match self.running() {
            Some(running) => running.describe(&mut status),
            None => status.progress = self.restore_progress(),
        }
        let is_spare = self.is_spare();
        if is_spare {
            status.role = Role::Spare;
        }
        (status.state, status.message) = match if is_spare {
            self.standing_by()
        } else {
            self.serving()
        } {
            Ok(running) => {
                status.open_since = self.lasting.lock().open_since;
                (
                    Readiness::Open,
                    running.engine.shortfall().map(|why| why.message),
                )
            }
            Err(reason) if reason.is(Code::Recovering) => {
                (Readiness::Recovering, Some(reason.message))
            }
            Err(reason) => (Readiness::CatchingUp, Some(reason.message)),
        };
        if let Some(why) = self.running().and_then(|it| it.engine.too_far()) {
            status.message = Some(why);
        }
        if let Some((message, why)) = status
            .message
            .as_mut()
            .zip(self.lasting.lock().not_following.as_ref())
        {
            *message = format!("{why}. Otherwise, {message}");
        }
        match self.running() {
            Some(running) => {
                running.maintenance.describe(&mut status);
                running.engine.add_keeper_alarms(&mut status);
            }
            None => describe_archive(self.last_maintenance.lock().clone(), &mut status),
        }
        status
    }

    fn principal(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        match self
            .known_directory()
            .and_then(|directory| directory.principal(key))
        {
            Some(principal) => Ok(Some(principal)),
            None if self.is_operator(key) => Ok(Some(Principal::Operator)),
            None => self.open().map(|_| None),
        }
    }

    fn has_directory(&self) -> bool {
        self.known_directory().is_some()
    }

    fn certificate(&self) -> Option<Vec<u8>> {
        self.lasting.lock().certificate.clone()
    }

    fn lineage(&self, from: Option<Fingerprint>) -> Result<Lineage, Refusal> {
        self.lineage_from(from.unwrap_or_else(|| self.anchor.load().fingerprint()))
    }

    fn policy_version(&self) -> Option<u64> {
        let (directory, running) = (self.known_directory()?, self.running()?);
        let policy = directory.lineage().policy_of(&running.engine.core.identity);
        policy.map(|policy| policy.version)
    }

    fn scope(&self) -> Option<Scope> {
        let core = &self.running()?.engine.core;
        Some(Scope::of(core.ledger.head.ledger, core.chain.links()))
    }

    fn keepers_version(&self) -> Option<u64> {
        let (directory, running) = (self.known_directory()?, self.running()?);
        Some(
            directory
                .keeper_list(&running.engine.core.identity)?
                .version,
        )
    }

    async fn submit_as(&self, submission: Submission) -> Result<Acknowledgement, Refusal> {
        let running = self.serving()?;
        running
            .while_awake(running.engine.submit_as(submission))
            .await
    }

    async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal> {
        (self.query_in_turn(caller, query, Box::pin(async { Ok(()) }))).await
    }

    async fn query_in_turn(
        &self,
        caller: Principal,
        query: Query,
        turn: kedge_api::service::Turn<'_>,
    ) -> Result<Answer, Refusal> {
        let running = self.serving()?;
        if !running.is_awake().await {
            return Err(Refusal::no_leader());
        }
        running.answer(caller, query, turn).await
    }

    async fn refresh(&self) -> Result<(), Refusal> {
        self.open()?.engine.catch_up().await.map(drop)
    }

    /// Followers can answer a leader's heartbeats and yet store none of its entries, so what is in
    /// the leader's log must be seen to commit too.
    async fn confirm_commits(&self) -> Result<(), Refusal> {
        let running = self.open()?;
        if let Some(why) = running.hung_disk() {
            return Err(Refusal::catching_up(why));
        }
        let engine = &running.engine;
        // Not by seqno: a change of the voters has none, and holds up every payment until it commits.
        let (logged, _) = tokio::try_join!(biased; engine.log_ends.call(), engine.catch_up())?;
        let mut applied = engine.core.applied.subscribe();
        let reached = applied.wait_for(|applied| applied.entry >= logged).await;
        reached.map(drop).map_err(|_| Refusal::no_leader())
    }

    async fn committed_beyond(&self, seqno: Seqno) {
        let Ok(engine) = self.open().map(|running| running.engine.clone()) else {
            return;
        };
        let mut applied = engine.core.applied.subscribe();
        tokio::select! {
            _ = applied.wait_for(|applied| applied.seqno > seqno) => {}
            _ = engine.ended() => {}
        }
    }

    fn note_claim(&self, bank: &str, claimed: kedge_trust::Checkpoint) {
        self.take_claim(bank, claimed);
    }

    fn note_hidden_loss(&self, witness: Fingerprint, ended: Fingerprint, lost: (Seqno, Seqno)) {
        loss::hear_from_unseated(self, witness, ended, lost);
    }

    fn peer_kind(&self, key: &Fingerprint) -> PeerKind {
        match self.principal(key) {
            Ok(Some(Principal::Mirror(name))) => PeerKind::Mirror(name),
            _ if self.file_reader(*key).is_some() || self.is_operator(key) => PeerKind::Trusted,
            _ if self.stands_by_with(key) => PeerKind::Trusted,
            _ => PeerKind::Unknown,
        }
    }

    async fn serve_peer(&self, key: Fingerprint, stream: Stream) {
        let Some(replica) = self.this.upgrade() else {
            return;
        };
        let sorting = async {
            let stream = follow::unless_inquiry(replica.clone(), key, stream).await?;
            match self.peer_kind(&key) {
                PeerKind::Unknown => self.unless_introduction(stream).await,
                _ => Some(stream),
            }
        };
        let Some(Some(stream)) = self.stopping.run_until_cancelled(sorting).await else {
            return;
        };
        if let Ok(Some(Principal::Mirror(_))) = self.principal(&key) {
            if let Some(running) = self
                .running()
                .filter(|it| it.engine.core.signer().is_some())
            {
                running
                    .engine
                    .core
                    .subscriber
                    .clone()
                    .serve(running, key, stream)
                    .await;
            }
        } else if self.file_reader(key).is_some() && !self.is_operator(&key)
            || self.stands_by_with(&key)
            || replica.admits_to_recover(&key).await
        {
            let serving = peer::serve(stream, peer::Limits::TRUSTED, |call| {
                replica.accept(key, call)
            });
            if let Some(Err(error)) = self.stopping.run_until_cancelled(serving).await {
                tracing::debug!("a peer's connection ended: {error}");
            }
        } else {
            peer::turn_away(stream, &Reply::Err(self.stranger(&key))).await;
        }
    }
}
