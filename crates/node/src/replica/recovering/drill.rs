//! A drill is a guest: a second replica in this process, with a folder, keys and streams of its own.
//!
//! It touches no anchor, note or log of its host, which goes on as a spare meanwhile. Only the HTTPS
//! port is shared, and is the drill's while it runs. So no machine that votes hosts one.
//!
//! Without this: a drill is left running on the spares. In a real disaster its identity passes for a
//! later one, and its note of the operators lets one of them recover alone.
//!
//! Its ledger is the real one up to its start, and its directory a copy that hears of no revocation.
//! So it serves a key only while the real service lists that in the same role.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use async_trait::async_trait;
use kedge_api::query::{Answer, Query};
use kedge_api::service::{Acknowledgement, PeerKind, Service, Status, Submission};
use kedge_books::{Member, Principal};
use kedge_node_follow::{KeyCheck, members};
use kedge_peer::Stream;
use kedge_protocol::{RecoveryStep, Refusal, Reply};
use kedge_rules::fence::Ballot;
use kedge_store::{read_note, write_note};
use kedge_tasks::offload;
use kedge_trust::{Checkpoint, Code, DrillPass, Fingerprint, Lineage, Seqno, Signed};
use tokio::time::sleep;

use crate::host::{DrillFolder, DrillRole, Setup};
use crate::replica::Replica;
use crate::replica::job::Runner;

/// How often a drill looks whether the service needs its machine.
const INTERVAL: Duration = Duration::from_millis(100);
/// The note in a drill's folder that holds its [`DrillPass`].
const PASS: &str = "drill-pass";

#[derive(Default)]
pub struct Drill {
    guest: ArcSwapOption<Guest>,
    /// The guest's open streams. Held while a guest comes or goes.
    streams: tokio::sync::Mutex<usize>,
}

struct Guest {
    replica: Arc<Replica>,
    /// The host's when the drill began.
    standing: Standing,
    keys: KeyCheck,
    pass: tokio::sync::OnceCell<Signed<DrillPass>>,
}

/// A replica's anchor, and the fence on it. Only a real recovery changes them.
type Standing = (Fingerprint, Option<Ballot>);

impl Replica {
    /// What the listener serves: this replica, and any drill that it hosts.
    pub fn service(self: &Arc<Self>) -> Arc<dyn Service> {
        Arc::new(Port(self.clone()))
    }

    /// Starts the drill that an earlier run of the process left. Blocks.
    pub(crate) fn resume_drill(self: &Arc<Self>) {
        let Some(folder) = self.drill_folder() else {
            return;
        };
        let resumed = (folder.open()).and_then(|left| left.map(|it| self.lodge(it)).transpose());
        if let Err(why) = resumed {
            let advice = "end it with `kedge recover --end-drill`";
            (self.host).alarm(format!(
                "a drill on this machine cannot start: {why}; {advice}"
            ));
        }
    }

    /// Stops any drill, and leaves its files for the next run of the process.
    pub(crate) async fn stop_drill(&self) {
        let _no_other_change = self.drill.streams.lock().await;
        self.stop_guest().await;
    }

    /// Ends any drill, and removes all its files. Says whether there was one.
    ///
    /// A machine that has never served knows only the keys that it was prepared with, revoked or not.
    /// So the drill's ledger must list the caller too, or else the real service.
    pub(crate) async fn end_drill(&self, runner: Runner) -> Result<bool, Refusal> {
        if let (Runner::Operator(key), Some(guest)) = (runner, self.drill.guest.load_full())
            && self.host.operators.noted().is_none()
            && !guest.replica.may_recover(&key)
            && self.really_lists(&guest, &key, &Principal::Operator).await != Some(true)
        {
            return Err(self.stranger(&key));
        }
        let _no_other_change = self.drill.streams.lock().await;
        self.evict().await
    }

    /// Refuses a step that would mix a drill with the service, or with an earlier drill.
    pub(crate) fn check_drill(
        &self,
        identity: &Fingerprint,
        step: &RecoveryStep,
    ) -> Result<(), Refusal> {
        let (setup, own) = (&self.host.setup, self.anchor.load().fingerprint());
        let problem = match step {
            RecoveryStep::Mint(mint) if mint.completeness.is_drill() != setup.is_drill() => {
                "cannot mint that: only a drill makes a drill's identity, and it makes no other"
            }
            RecoveryStep::Look(_) if setup.is_drill() && own != *identity && self.has_key() => {
                "still runs an earlier drill; end that with `kedge recover --end-drill`"
            }
            _ => return Ok(()),
        };
        let message = format!("{} {problem}", setup.name);
        Err(Refusal::new(Code::BadSettings, message))
    }

    pub(crate) async fn keep_drill_pass(
        &self,
        pass: Option<Signed<DrillPass>>,
    ) -> Result<(), Refusal> {
        if let Some(pass) = pass.filter(|_| self.host.setup.is_drill()) {
            let disk = self.host.setup.disk.clone();
            offload(move || write_note(&*disk, PASS, &pass)).await?;
        }
        Ok(())
    }

    fn drill_folder(&self) -> Option<Arc<dyn DrillFolder>> {
        match &self.host.setup.drill {
            DrillRole::Host(folder) => Some(folder.clone()),
            DrillRole::None | DrillRole::Guest => None,
        }
    }

    fn standing(&self) -> Standing {
        let (identity, state) = (
            self.anchor.load().fingerprint(),
            self.host.durable_state.get(),
        );
        (identity, state.fences.get(&identity).map(|it| it.ballot))
    }

    fn has_key(&self) -> bool {
        let identity = self.anchor.load().fingerprint();
        self.host.service_key(&identity).is_some()
    }

    /// Only voters are given the service key.
    fn runs_the_service(&self) -> bool {
        self.has_key() && self.standing().1.is_none()
    }

    fn lodge(self: &Arc<Self>, setup: Setup) -> Result<Arc<Guest>, Refusal> {
        let guest = Arc::new(Guest {
            replica: Replica::start(setup)?,
            standing: self.standing(),
            keys: KeyCheck::default(),
            pass: Default::default(),
        });
        self.drill.guest.store(Some(guest.clone()));
        let watching = self.clone().give_way(guest.clone());
        tokio::spawn(self.stopping.clone().run_until_cancelled_owned(watching));
        Ok(guest)
    }

    /// Ends the drill of `guest` as soon as a real recovery or a replacement takes the machine.
    async fn give_way(self: Arc<Self>, guest: Arc<Guest>) {
        while self.standing() == guest.standing && !self.runs_the_service() {
            if guest.replica.stopping.is_cancelled() {
                return;
            }
            sleep(INTERVAL).await;
        }
        let _no_other_change = self.drill.streams.lock().await;
        if !guest.replica.stopping.is_cancelled()
            && let Err(why) = self.evict().await
        {
            self.host.alarm(format!("cannot remove a drill: {why}"));
        }
    }

    async fn stop_guest(&self) -> bool {
        let Some(guest) = self.drill.guest.swap(None) else {
            return false;
        };
        guest.replica.stop_supervisor().await;
        true
    }

    async fn evict(&self) -> Result<bool, Refusal> {
        let was_running = self.stop_guest().await;
        if let Some(folder) = self.drill_folder() {
            offload(move || folder.remove()).await?;
        }
        Ok(was_running)
    }

    /// The drill for a stream from the holder of `key`. An operator's first stream makes it.
    async fn guest_for(self: &Arc<Self>, key: Fingerprint) -> Result<Arc<Guest>, Refusal> {
        // The drill's operators may have been revoked since, so the host must know them too.
        let is_node = |guest: Arc<Guest>| !guest.replica.may_recover(&key);
        let is_node = self.drill.guest.load_full().is_some_and(is_node);
        let is_operator = !is_node && self.admits_to_recover(&key).await;
        let mut streams = self.drill.streams.lock().await;
        let guest = match (self.drill.guest.load_full(), self.drill_folder()) {
            (Some(guest), _) if is_node || is_operator => guest,
            (None, Some(folder)) if is_operator || self.may_recover(&key) => {
                if self.runs_the_service() {
                    let message = format!(
                        "a drill would stop {}, on which the service itself runs; name only \
                         spares with --onto",
                        self.host.setup.name
                    );
                    return Err(Refusal::new(Code::BadSettings, message));
                }
                self.lodge(offload(move || folder.create()).await?)?
            }
            _ => return Err(self.stranger(&key)),
        };
        *streams += 1;
        Ok(guest)
    }

    /// Whether the real service lists `key` in `role` now, if it can be asked.
    async fn really_lists(
        &self,
        guest: &Guest,
        key: &Fingerprint,
        role: &Principal,
    ) -> Option<bool> {
        if self.open().is_ok() {
            return self.lists(key, role).await.ok();
        }
        let read = || {
            let disk = guest.replica.host.setup.disk.clone();
            offload(move || read_note(&*disk, PASS).ok().flatten().ok_or(()))
        };
        let pass = guest.pass.get_or_try_init(read).await.ok();
        let (network, nodes) = (&self.host.setup.network, || self.real_nodes(guest));
        guest.keys.lists(network, nodes, pass, (*key, role)).await
    }

    /// Those that the host knows of, and the replicas as they were when the drill's copy was made.
    fn real_nodes(&self, guest: &Guest) -> Vec<Member> {
        let (mut nodes, real) = (self.contacts(), self.anchor.load().fingerprint());
        let rosters = (guest.replica.lineage(Some(real))).map_or(Vec::new(), |it| it.rosters);
        let last = rosters.iter().rfind(|it| it.statement.identity == real);
        nodes.extend(last.into_iter().flat_map(|it| members(&it.statement)));
        nodes.sort();
        nodes.dedup();
        nodes
    }

    async fn serve_drill(self: &Arc<Self>, key: Fingerprint, stream: Stream) {
        let guest = match self.guest_for(key).await {
            Ok(guest) => guest,
            Err(refusal) => return kedge_peer::turn_away(stream, &Reply::Err(refusal)).await,
        };
        guest.replica.serve_peer(key, stream).await;
        let mut streams = self.drill.streams.lock().await;
        *streams -= 1;
        // A dry run or a refused drill leaves nothing behind.
        let is_unused = |guest: Arc<Guest>| guest.replica.is_held();
        if *streams == 0
            && self.drill.guest.load_full().is_some_and(is_unused)
            && let Err(why) = self.evict().await
        {
            self.host.alarm(format!("cannot remove a drill: {why}"));
        }
    }
}

/// The machine's one port.
struct Port(Arc<Replica>);

impl Port {
    /// The drill, once it has an identity of its own.
    fn drill(&self) -> Option<Arc<Guest>> {
        let has_opened = |guest: &Arc<Guest>| {
            guest.replica.certificate().is_some() && guest.standing == self.0.standing()
        };
        self.0.drill.guest.load_full().filter(has_opened)
    }

    fn https(&self) -> Arc<Replica> {
        (self.drill()).map_or_else(|| self.0.clone(), |guest| guest.replica.clone())
    }
}

#[async_trait]
impl Service for Port {
    fn status(&self) -> Status {
        self.https().status()
    }

    fn principal(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        self.https().principal(key)
    }

    fn has_directory(&self) -> bool {
        self.https().has_directory()
    }

    fn observer(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        self.https().observer_with(key)
    }

    async fn admit(&self, key: &Fingerprint, role: &Principal) -> Result<(), Refusal> {
        let Some(guest) = self.drill() else {
            return Ok(());
        };
        match Box::pin(self.0.really_lists(&guest, key, role)).await {
            Some(true) => Ok(()),
            Some(false) => Err(Refusal::new(
                Code::UnknownKey,
                format!(
                    "this is a drill, which holds real payments, and the real service does not \
                     list the key {key} as that of {role}"
                ),
            )),
            None => Err(Refusal::catching_up(
                "this is a drill, which holds real payments, and it cannot ask the real service \
                 whether your key has been revoked",
            )),
        }
    }

    fn certificate(&self) -> Option<Vec<u8>> {
        self.https().certificate()
    }

    /// The service's banks know a warm spare's address, and ask there in a disaster. Shown a drill,
    /// they would halt just before the real recovery.
    fn lineage(&self, from: Option<Fingerprint>) -> Result<Lineage, Refusal> {
        let (host, serving) = (&self.0, self.https());
        let own = host.anchor.load().fingerprint();
        let is_warm =
            || host.running().is_some() || host.host.durable_state.get().counts_for.contains(&own);
        let is_real = |from| from == own || host.lineage(Some(from)).is_ok();
        if serving.host.setup.is_drill() && is_warm() && from.is_some_and(is_real) {
            return Err(Refusal::catching_up(format!(
                "{} answers only for a drill, until `kedge recover --end-drill`; ask another node",
                host.host.setup.name
            )));
        }
        serving.lineage(from)
    }

    fn policy_version(&self) -> Option<u64> {
        self.https().policy_version()
    }

    fn scope(&self) -> Option<kedge_trust::Scope> {
        self.https().scope()
    }

    fn keepers_version(&self) -> Option<u64> {
        self.https().keepers_version()
    }

    async fn submit_as(&self, submission: Submission) -> Result<Acknowledgement, Refusal> {
        self.https().submit_as(submission).await
    }

    async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal> {
        self.https().query(caller, query).await
    }

    async fn query_in_turn(
        &self,
        caller: Principal,
        query: Query,
        turn: kedge_api::service::Turn<'_>,
    ) -> Result<Answer, Refusal> {
        self.https().query_in_turn(caller, query, turn).await
    }

    async fn refresh(&self) -> Result<(), Refusal> {
        self.https().refresh().await
    }

    async fn confirm_commits(&self) -> Result<(), Refusal> {
        self.https().confirm_commits().await
    }

    async fn committed_beyond(&self, seqno: Seqno) {
        self.https().committed_beyond(seqno).await;
    }

    fn note_claim(&self, bank: &str, claimed: Checkpoint) {
        self.https().note_claim(bank, claimed);
    }

    fn peer_kind(&self, key: &Fingerprint) -> PeerKind {
        match (self.0.peer_kind(key), self.0.drill.guest.load_full()) {
            (PeerKind::Unknown, Some(guest)) => guest.replica.peer_kind(key),
            (kind, _) => kind,
        }
    }

    async fn serve_peer(&self, key: Fingerprint, stream: Stream) {
        match kedge_peer::is_for_drill(stream).await {
            (true, stream) => self.0.serve_drill(key, stream).await,
            (false, stream) => self.0.serve_peer(key, stream).await,
        }
    }
}
