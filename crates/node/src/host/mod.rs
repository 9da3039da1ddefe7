//! What lasts as long as a replica's process, whichever identity it serves. The replica and its
//! engines share it, and it knows of neither.

mod alarms;
mod chosen;
mod disowned;
pub(crate) mod durable_state;
mod holders;
mod marks;
mod operators;
mod owner;
mod peers;
mod pledge;
mod setup;
mod vault;

use std::sync::Arc;

use kedge_api::query::FarReads;
use kedge_books::Member;
use kedge_peer::{AddressBook, DialAhead};
use kedge_protocol::Refusal;
use kedge_protocol::{Connection, Connections, Start};
use kedge_rules::clearance::Clearance;
use kedge_rules::discard::Loss;
use kedge_rules::disks::LogSummary;
use kedge_rules::quorum::Quorum;
use kedge_store::{EntryId, FileSource, ReplicaId};
use kedge_tasks::{offload, watch};
use kedge_trust::{Anchor, Fingerprint, Seqno};
use parking_lot::Mutex;

pub use chosen::ChosenNote;
pub(crate) use holders::Holders;
pub use marks::MarksNote;
pub use operators::OperatorsNote;
pub(crate) use peers::StoredPeers;
pub use pledge::PledgeNote;
pub(crate) use pledge::Pledged;
pub use setup::{DrillFolder, DrillRole, Setup};
pub use vault::{KeyFolder, NO_IDENTITY, Vault};

use chosen::Chosen;
pub use durable_state::DurableStateFile;
use marks::Marks;
use operators::Operators;
use peers::Peers;

pub(crate) struct Host {
    pub setup: Setup,
    pub id: ReplicaId,
    pub start: Start,
    pub durable_state: DurableStateFile,
    pub operators: Operators,
    pub chosen: Chosen,
    pub marks: Marks,
    pub pledged: Pledged,
    /// Held while the archive is read for a notice.
    pub notice_reader: Arc<tokio::sync::Mutex<()>>,
    /// The same, for those of the ancestors of an identity that the archive has yet to show.
    pub ancestors_reader: Arc<tokio::sync::Mutex<()>>,
    /// Since when it has shown none for this identity, at this version of the directory.
    pub no_notice: Mutex<Option<(Fingerprint, u64, tokio::time::Instant)>>,
    pub far_reads: Arc<FarReads>,
    pub addresses: Arc<AddressBook>,
    pub ahead: Arc<DialAhead>,
    pub connections: Connections,
    /// Forwarded requests travel apart, so that a brief call neither waits behind them nor, by
    /// timing out, ends their connection.
    forwarding: Connections,
    pub peers: Mutex<Peers>,
    /// The clearance under the one identity that has any.
    clearance: watch::Sender<Option<(Fingerprint, Clearance)>>,
    alarms: Mutex<Vec<String>>,
    /// Those about a loss that the anchor's history does not admit. They end with that anchor.
    loss_alarms: Mutex<Vec<String>>,
    pub lost_branches: kedge_local::lost::Alarms,
    pub failure: watch::Sender<Option<Refusal>>,
}

impl Host {
    pub fn new(mut setup: Setup) -> Result<Self, Refusal> {
        // Every machine in the settings may be long gone, and the data directory may be empty.
        let mut noted = setup.vault.contacts();
        noted.retain(|one| one.key != setup.key && !setup.peers.contains(one));
        setup.peers.extend(noted);
        let addresses = AddressBook::new(setup.network, setup.peers.clone());
        let ahead = DialAhead::new(addresses.clone());
        setup.network = ahead.clone();
        let marks = Marks::read(setup.vault.clone())?;
        let host = Self {
            id: ReplicaId::of(&setup.key),
            start: Start(setup.start),
            durable_state: DurableStateFile::read(setup.disk.clone(), setup.key)?,
            operators: Operators::read(setup.vault.clone(), setup.operator)?,
            chosen: Chosen::read(setup.vault.clone())?,
            pledged: Pledged::read(setup.vault.clone(), |it| marks.voters(it).is_some())?,
            marks,
            notice_reader: Arc::default(),
            ancestors_reader: Arc::default(),
            no_notice: Mutex::default(),
            far_reads: Arc::default(),
            addresses,
            ahead,
            connections: Connections::new(setup.network.clone()),
            forwarding: Connections::new(setup.network.clone()),
            peers: Mutex::default(),
            clearance: watch::Sender::new(None),
            alarms: Mutex::default(),
            loss_alarms: Mutex::default(),
            lost_branches: kedge_local::lost::Alarms::read(&*setup.disk),
            failure: watch::Sender::new(None),
            setup,
        };
        host.recall_disowned();
        if let Some(damage) = &host.durable_state.damage {
            host.alarm(damage.clone());
        }
        Ok(host)
    }

    /// Nothing clears a replica under an identity that is known to have lost payments.
    pub fn clearance(&self, identity: &Fingerprint) -> Clearance {
        let is_sound = self.durable_state.get().loss(identity).is_none();
        let known = self
            .clearance
            .borrow()
            .filter(|(under, _)| is_sound && under == identity);
        known.map_or(Clearance::Suspect, |(_, clearance)| clearance)
    }

    /// Whether a recovery has ended `identity` here, whatever became of the disk since.
    pub fn is_fenced(&self, identity: &Fingerprint) -> bool {
        self.durable_state.get().is_fenced(identity) || self.marks.is_fenced(identity)
    }

    pub fn watch_clearance(&self) -> watch::Receiver<impl Send + Sync + use<>> {
        self.clearance.subscribe()
    }

    /// Returns the clearance from before the change.
    pub fn change_clearance(
        &self,
        identity: Fingerprint,
        change: impl FnOnce(Clearance) -> Clearance,
    ) -> Clearance {
        let mut before = Clearance::Suspect;
        self.clearance.send_if_modified(|known| {
            let own = known.filter(|(under, _)| *under == identity);
            before = own.map_or(Clearance::Suspect, |(_, clearance)| clearance);
            let now = Some((identity, change(before)));
            std::mem::replace(known, now) != now
        });
        before
    }

    /// Stops this replica under `identity` for good.
    pub async fn note_loss(self: &Arc<Self>, identity: Fingerprint, loss: Loss) {
        let host = self.clone();
        offload(move || {
            let noted = host.durable_state.update(|state| {
                if state
                    .loss(&identity)
                    .is_none_or(|known| loss.rank() < known.rank())
                {
                    state.loss = Some((identity, loss));
                }
            });
            noted.unwrap_or_else(|cause| host.fail(cause));
        })
        .await;
    }

    /// Describes this replica's log of `identity`, given its last seqno and its commit point.
    pub fn log_summary(
        &self,
        identity: &Fingerprint,
        last: Option<EntryId>,
        (seqno, committed): (Seqno, Seqno),
        quorum: Quorum,
    ) -> LogSummary {
        let durable_state = self.durable_state.get();
        let quorum = match self.marks.voters(identity) {
            Some(mark) => mark.widen(last, quorum),
            None => quorum,
        };
        LogSummary {
            last,
            seqno,
            quorum,
            committed,
            loss: durable_state.loss(identity).cloned(),
            counts: durable_state.counts_for.contains(identity),
            cleared: self.clearance(identity) == Clearance::Cleared,
        }
    }

    /// The replica's own disk, then the archive.
    pub fn own_sources(&self) -> Vec<Arc<dyn FileSource>> {
        let disk: Arc<dyn FileSource> = self.setup.disk.clone();
        [disk].into_iter().chain(self.archive_source()).collect()
    }

    pub fn archive_source(&self) -> Option<Arc<dyn FileSource>> {
        self.setup.archive.clone().map(|archive| archive as _)
    }

    pub fn connection(&self, member: &Member) -> Arc<Connection> {
        self.connections.to(member)
    }

    /// Asks all the others among `members` at once, and takes the first answer.
    pub async fn ask_any<'a, R: serde::de::DeserializeOwned>(
        &self,
        members: impl IntoIterator<Item = &'a Member>,
        call: &kedge_protocol::TypedCall<R>,
        limit: std::time::Duration,
    ) -> Option<R> {
        let ask = async |member: Member| {
            let connection = self.connection(&member);
            (connection.id(), connection.ask(call, limit).await)
        };
        let others = members.into_iter().filter(|one| one.key != self.setup.key);
        let asked = Vec::from_iter(others.cloned().map(ask));
        let got = kedge_tasks::gather(asked, |_| true, std::time::Duration::ZERO).await;
        got.answers.into_values().next()
    }

    pub fn forwarding_connection(&self, leader: &Member) -> Arc<Connection> {
        self.forwarding.to(leader)
    }

    pub fn set_anchor(&self, anchor: &Anchor) {
        self.loss_alarms.lock().clear();
        let durable_state = self.durable_state.get();
        self.peers
            .lock()
            .set_anchor(anchor.key(), durable_state.peers.as_ref());
    }

    /// Lets the machines that the operator names in a recovery read this replica's files.
    pub fn introduce(&self, members: impl IntoIterator<Item = Member>) {
        let members = members
            .into_iter()
            .inspect(|member| self.addresses.learn(member));
        self.peers.lock().welcome(members);
    }

    pub fn alarm(&self, what: String) {
        tracing::error!("alarm: {what}");
        alarms::add(&mut self.alarms.lock(), what);
    }

    pub fn alarm_of_loss(&self, what: String) {
        let mut raised = self.loss_alarms.lock();
        if !raised.contains(&what) {
            tracing::error!("alarm: {what}");
            alarms::add(&mut raised, what);
        }
    }

    pub fn alarms(&self) -> Vec<String> {
        let of_loss = self.loss_alarms.lock().clone();
        let others = self.alarms.lock().clone();
        [self.lost_branches.list(), of_loss, others].concat()
    }

    pub fn has_failed(&self) -> bool {
        self.failure.borrow().is_some()
    }

    /// The key of `identity`, if this node has it. A failed read stops the node, which would otherwise
    /// run on with no certificate for its callers, and no word of why.
    pub fn service_key(&self, identity: &Fingerprint) -> Option<kedge_trust::ServiceKey> {
        let fail = |why: std::io::Error| {
            self.fail(Refusal::new(
                kedge_trust::Code::StorageFailed,
                why.to_string(),
            ))
        };
        self.setup.vault.get(identity).map_err(fail).ok()?
    }

    /// Stops the node, because what its disk holds is no longer known.
    pub fn fail(&self, cause: Refusal) {
        let message = format!(
            "{cause}; nothing acknowledged is lost: free or mend the disk, then start the node again"
        );
        self.failure
            .send_modify(|first| _ = first.get_or_insert(Refusal { message, ..cause }));
    }
}
