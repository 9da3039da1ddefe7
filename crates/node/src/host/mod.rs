//! What lasts as long as a replica's process, whichever identity it serves. The replica and its
//! engines share it, and it knows of neither.

pub(crate) mod durable_state;
mod operators;
mod setup;
mod vault;

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_books::Member;
use kedge_store::{EntryId, FileSource, ReplicaId};
use kedge_trust::{Fingerprint, Seqno};
use parking_lot::Mutex;
use tokio::sync::watch;

pub use operators::OperatorsNote;
pub use setup::Setup;
pub use vault::{KeyFolder, Vault};

use crate::Refusal;
use crate::peer::AddressBook;
use crate::protocol::{Connection, Connections, Start};
use crate::rules::clearance::Clearance;
use crate::rules::disks::LogSummary;
use crate::rules::quorum::Quorum;
use durable_state::DurableStateFile;
use operators::Operators;

const ALARMS_KEPT: usize = 32;

pub(crate) struct Host {
    pub setup: Setup,
    pub id: ReplicaId,
    pub start: Start,
    pub durable_state: DurableStateFile,
    pub operators: Operators,
    pub addresses: Arc<AddressBook>,
    pub connections: Connections,
    /// Forwarded requests travel apart, so that a brief call neither waits behind them nor, by
    /// running out of patience, ends their connection.
    forwarding: Connections,
    /// Replicas that the operator or a known replica has named, and this one's ledger may not.
    introduced: Mutex<BTreeMap<Fingerprint, Member>>,
    /// The clearance under the one identity that has any.
    clearance: Mutex<Option<(Fingerprint, Clearance)>>,
    alarms: Mutex<Vec<String>>,
    pub failure: watch::Sender<Option<Refusal>>,
}

impl Host {
    pub fn new(mut setup: Setup) -> Result<Self, Refusal> {
        let addresses = AddressBook::new(setup.network, setup.peers.clone());
        setup.network = addresses.clone();
        let host = Self {
            id: ReplicaId::of(&setup.key),
            start: Start(setup.start),
            durable_state: DurableStateFile::read(setup.disk.clone(), setup.key)?,
            operators: Operators::read(setup.vault.clone(), setup.operator)?,
            addresses,
            connections: Connections::new(setup.network.clone()),
            forwarding: Connections::new(setup.network.clone()),
            introduced: Mutex::default(),
            clearance: Mutex::default(),
            alarms: Mutex::default(),
            failure: watch::Sender::new(None),
            setup,
        };
        if let Some(damage) = &host.durable_state.damage {
            host.alarm(damage.clone());
        }
        Ok(host)
    }

    pub fn clearance(&self, identity: &Fingerprint) -> Clearance {
        let known = self.clearance.lock().filter(|(under, _)| under == identity);
        known.map_or(Clearance::Suspect, |(_, clearance)| clearance)
    }

    /// Returns the clearance from before the change.
    pub fn change_clearance(
        &self,
        identity: Fingerprint,
        change: impl FnOnce(Clearance) -> Clearance,
    ) -> Clearance {
        let mut known = self.clearance.lock();
        let before = known.filter(|(under, _)| *under == identity);
        let before = before.map_or(Clearance::Suspect, |(_, clearance)| clearance);
        *known = Some((identity, change(before)));
        before
    }

    /// Describes this replica's log of `identity`.
    pub fn log_summary(
        &self,
        identity: &Fingerprint,
        last: Option<EntryId>,
        seqno: Seqno,
        quorum: Quorum,
    ) -> LogSummary {
        let counts = self.durable_state.get().counts_for.contains(identity);
        LogSummary {
            last,
            seqno,
            quorum,
            counts,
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

    pub fn forwarding_connection(&self, leader: &Member) -> Arc<Connection> {
        self.forwarding.to(leader)
    }

    pub fn introduce(&self, members: impl IntoIterator<Item = Member>) {
        self.introduced.lock().extend(
            members
                .into_iter()
                .inspect(|member| self.addresses.learn(member))
                .map(|member| (member.key, member)),
        );
    }

    pub fn introduced(&self) -> Vec<Member> {
        self.introduced.lock().values().cloned().collect()
    }

    pub fn was_introduced(&self, key: &Fingerprint) -> bool {
        self.introduced.lock().contains_key(key)
    }

    /// Leaves it to the ledger to say who is a replica, now that this replica is current.
    pub fn forget_introductions(&self) {
        self.introduced.lock().clear();
    }

    pub fn alarm(&self, what: String) {
        tracing::error!("alarm: {what}");
        let mut alarms = self.alarms.lock();
        if alarms.last() != Some(&what) {
            alarms.push(what);
        }
        let excess = alarms.len().saturating_sub(ALARMS_KEPT);
        alarms.drain(..excess);
    }

    pub fn alarms(&self) -> Vec<String> {
        self.alarms.lock().clone()
    }

    pub fn has_failed(&self) -> bool {
        self.failure.borrow().is_some()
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
