//! Gathers what [`kedge_rules::rights`] needs to say what another node may do here.

use kedge_books::Principal;
use kedge_protocol::Refusal;
use kedge_rules::rights::{self, FileReader, KeyHolder, Peer};
use kedge_trust::{Code, Fingerprint};

use crate::engine::Engine;
use crate::replica::Replica;

impl Replica {
    pub(crate) fn peer(&self, key: Fingerprint) -> Option<Peer> {
        let is_in_own_log = match self.phase.load().running() {
            Some(running) => running.engine.is_member(&key),
            None => (self.lasting.lock().restoring.iter()).any(|log| log.members.contains(&key)),
        };
        self.host.peers.lock().listing().peer(key, is_in_own_log)
    }

    /// Whether this replica leads, and its directory lists `key`. The peers follow that a moment later.
    ///
    /// A paused replica is removed, added again and woken. It reads the word to erase its keys, calls
    /// the roll, and would be turned away by all.
    pub(crate) fn has_just_listed(&self, identity: &Fingerprint, key: &Fingerprint) -> bool {
        let leading = self.engine(identity).filter(|engine| engine.has_majority());
        leading.is_some_and(|it| {
            it.core
                .directory
                .load()
                .log_holders()
                .any(|node| node.key == *key)
        })
    }

    /// A grant may tell of a spare's promotion before this replica's own log does.
    pub(crate) fn is_only_a_spare(&self, engine: &Engine, key: &Fingerprint) -> bool {
        engine.is_spare(key) && !self.host.peers.lock().listing().replicas().contains(key)
    }

    /// By the whole log while this replica is closed: it cannot open until keepers have the ledger.
    pub(crate) fn is_keeper(&self, key: &Fingerprint) -> bool {
        matches!(self.observer_with(key), Ok(Some(Principal::Keeper(_))))
    }

    /// A machine that a recovery left behind may hold the only copy of early history, so it goes on
    /// serving those whom the operator recorded as its successors, and the replicas that it has
    /// verified the service to have now: those successors may have been replaced before they fetched it.
    pub(crate) fn file_reader(&self, key: Fingerprint) -> Option<FileReader> {
        let durable_state = self.host.durable_state.get();
        let records = durable_state
            .fences
            .values()
            .filter_map(|fence| fence.record.as_ref());
        let mut successors = records.flat_map(|(_, successor)| &successor.replicas);
        let onward = durable_state.onward(&self.anchor.load().fingerprint(), &self.host.setup.key);
        let roster = onward.and_then(|lineage| lineage.rosters.last());
        let is_named = self.searches.may_read(&key)
            || self.shares_with(&key)
            || self.host.peers.lock().is_guest(&key)
            || successors.any(|member| member.key == key)
            || roster.is_some_and(|roster| roster.statement.keys().contains(&key))
            || self.is_keeper(&key)
            || self.is_operator(&key);
        rights::file_reader(self.peer(key), is_named)
    }

    pub(crate) fn key_holder(&self, identity: &Fingerprint, key: Fingerprint) -> Option<KeyHolder> {
        let own = self
            .engine(identity)
            .map(|engine| engine.committed_replicas().0);
        let is_in_opening = self.new_replicas.lock().contains(&(*identity, key));
        rights::new_key_holder(is_in_opening, own.as_ref()).or_else(|| {
            let clearance = self.host.clearance(identity);
            self.host
                .peers
                .lock()
                .listing()
                .key_holder(&key, &own?, clearance)
        })
    }

    pub(crate) fn stranger(&self, key: &Fingerprint) -> Refusal {
        let message = format!(
            "{} does not know key {key} in that role; use the current key. If that is the \
             operator's and this replica missed its change, put the certificate in the replica's \
             operator.pem and restart it. If it was removed, delete its table from operator.toml",
            self.host.setup.name
        );
        Refusal::new(Code::NotAdmitted, message)
    }
}
