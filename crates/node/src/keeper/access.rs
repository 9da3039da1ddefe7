//! Who may ask what of a keeper, and whom it asks.
//!
//! Rights come from its own log. The settings name nodes only for a keeper that has no ledger, or
//! has yet to learn that its ledger is current.
//!
//! Invariant: until it [is sure](Keeper::is_sure), a key that it does not know is told "not yet", and
//! never "no". It may have been listed in the very entries that the keeper is loading or fetching.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Directory, Member, Principal};
use kedge_protocol::{Connection, Refusal};
use kedge_rules::keepers::keepers_in;
use kedge_store::{FileSource, ReplicaId};
use kedge_trust::{Code, Fingerprint};
use tokio::time::timeout_at;
use tokio_util::sync::CancellationToken;

use super::{Held, Keeper};
use crate::replica::files_over;

/// A keeper that cannot wake within this time goes by the log that it has.
const WAKING_TIME: Duration = Duration::from_secs(3);

impl Held {
    /// A replica that was removed may lead until the voters have changed.
    pub(super) fn has_replica(&self, key: &Fingerprint) -> bool {
        let role = self.log.reach.borrow().newest_directory().principal(key);
        let votes = || (self.log.ledger.window.read().quorum()).contains(&ReplicaId::of(key));
        matches!(role, Some(Principal::Replica(_))) || votes()
    }

    /// Whether `key` is a replica's or a spare's.
    pub(super) fn has_node(&self, key: &Fingerprint) -> bool {
        let role = self.log.reach.borrow().newest_directory().principal(key);
        matches!(role, Some(Principal::Replica(_) | Principal::Spare(_)))
    }
}

impl Keeper {
    /// The other keepers, as released, as the log ends or as it has been shown, each at its newest address.
    pub(super) fn fellows(&self) -> Vec<Member> {
        let held = self.held.load_full();
        let newest = held.map(|held| held.log.reach.borrow().newest_directory().clone());
        let (identity, own) = (
            self.identity(),
            newest
                .as_ref()
                .and_then(|it| it.lineage().last_keeper_list()),
        );
        let later = (self.life.lock().later_list.clone()).filter(|list| {
            list.identity == identity && Some(list.version) > own.map(|it| it.version)
        });
        let later = later
            .iter()
            .flat_map(|list| &list.keepers)
            .map(Member::from);
        let directories = newest.into_iter().chain(self.directory());
        self.others(later.chain(directories.flat_map(|one| keepers_in(&one, &identity))))
    }

    /// Every node that may have the ledger, keepers first.
    pub(super) fn contacts(&self) -> Vec<Member> {
        let (stance, directory) = (self.stance(), self.directory().unwrap_or_default());
        let noted = stance.note.lineage.iter().flat_map(|lineage| {
            let keepers = lineage.keeper_lists.last().map(|it| &it.statement.keepers);
            let replicas = lineage.rosters.last().map(|it| &it.statement.replicas);
            keepers.into_iter().chain(replicas).flatten()
        });
        let urls = self.anchor.load().keeper_urls();
        let mut configured = self.host.setup.peers.clone();
        configured.sort_by_key(|peer| !urls.contains(&peer.url));
        let known = self.fellows().into_iter().chain(noted.map(Member::from));
        self.others(
            known
                .chain(configured)
                .chain(directory.log_holders().cloned()),
        )
    }

    fn others(&self, nodes: impl Iterator<Item = Member>) -> Vec<Member> {
        let mut seen = BTreeSet::from([self.host.setup.key]);
        nodes.filter(|node| seen.insert(node.key)).collect()
    }

    /// The files of each of `peers`, over a connection of their own. Reads fail once `cancelled`.
    pub(super) fn files_of<'a>(
        &self,
        peers: impl IntoIterator<Item = &'a Member>,
        cancelled: &CancellationToken,
    ) -> Vec<Arc<dyn FileSource>> {
        let connect =
            |peer: &Member| Connection::new(self.host.setup.network.clone(), peer.clone());
        Vec::from_iter(
            peers
                .into_iter()
                .map(|it| files_over(connect(it), cancelled)),
        )
    }

    /// A key is rotated in the last block before a disaster, so no keeper hears that it was released. By
    /// the released directory alone, neither key could recover.
    pub(super) fn is_operator(&self, key: &Fingerprint) -> bool {
        let lists = |directory: &Directory| directory.principal(key) == Some(Principal::Operator);
        let setup = &self.host.setup;
        match self.directory() {
            Some(directory) => {
                lists(&directory)
                    || (self.held.load().iter())
                        .any(|held| lists(held.log.reach.borrow().newest_directory()))
            }
            None => setup.operator == *key || setup.other_operators.contains(key),
        }
    }

    pub(super) fn is_fellow(&self, key: &Fingerprint) -> bool {
        self.fellows().iter().any(|fellow| fellow.key == *key)
    }

    /// Whether `key` may read the ledger, and so connect at all.
    pub(super) fn may_read(&self, key: &Fingerprint) -> bool {
        let holds_the_log = |it: Arc<Directory>| it.log_holders().any(|node| node.key == *key);
        self.held
            .load()
            .iter()
            .any(|held| held.has_replica(key) || held.has_node(key))
            || self.directory().is_some_and(holds_the_log)
            || self.is_fellow(key)
            || self.is_operator(key)
            || self.recovering.is_guest(key)
            || (self.recovering.sponsor_of(key)).is_some_and(|sponsor| self.is_operator(&sponsor))
    }

    /// Whether it has loaded its ledger, and had its chance to fetch what it has missed.
    pub(super) fn is_sure(&self) -> bool {
        (self.held.load().iter())
            .any(|held| self.stance().waking.counts() || held.loaded.elapsed() >= WAKING_TIME)
    }

    /// Gives what `judge` makes of the keeper's ledger. If that is nothing, it waits to be sure.
    pub(super) async fn until_sure<T>(
        &self,
        judge: impl Fn(&Held) -> Option<T>,
    ) -> Result<Option<T>, Refusal> {
        loop {
            let (news, identity) = (
                self.changed.notified(),
                self.stance().note.standing.identity,
            );
            let held = match self.until_loaded(&identity).await {
                Err(_) if identity != self.stance().note.standing.identity => continue,
                held => held?,
            };
            let (is_sure, verdict) = (self.is_sure(), judge(&held));
            if is_sure || verdict.is_some() {
                return Ok(verdict);
            }
            let _either_way = timeout_at(held.loaded + WAKING_TIME, news).await;
        }
    }

    pub(super) fn stranger(&self, key: &Fingerprint) -> Refusal {
        let name = &self.host.setup.name;
        match self.is_sure() {
            true => Refusal::new(
                Code::NotAdmitted,
                format!("{name} does not know key {key} in that role; use the current key"),
            ),
            false => Refusal::catching_up(format!(
                "{name} has only just started, and cannot tell yet who holds key {key}"
            )),
        }
    }
}
