//! The rosters and successions that a replica gives to callers, in every phase.
//!
//! The ledger has them all, but a succession is signed only after the opening block is made. So the
//! replica's note keeps the last steps, until and after a leader has recorded them.

use std::sync::Arc;

use kedge_api::service::{no_ancestor, no_succession_yet};
use kedge_books::Directory;
use kedge_protocol::Refusal;
use kedge_tasks::offload;
use kedge_trust::{Code, Fingerprint, Lineage, Policy, links_between};

use crate::engine::Engine;
use crate::replica::Replica;

impl Replica {
    /// Only a majority store a succession before it is published. If one of the others said that
    /// there is none, a bank that heard it first would stop and call for a person.
    pub(crate) fn lineage_from(&self, from: Fingerprint) -> Result<Lineage, Refusal> {
        // Asked first, since the word may come while the lineage is put together.
        let would_know = self.open().is_ok_and(|it| !it.engine.awaits_word());
        let known = self.known_lineage(from);
        let has_no_way =
            self.open().is_err() && !known.as_ref().is_ok_and(|it| !it.links.is_empty());
        let in_files =
            (self.searches.onward_from(from)).filter(|it| has_no_way && !it.links.is_empty());
        let lineage = in_files.map_or(known, Ok)?;
        match (lineage.lacks_last_succession() || lineage.awaits_opened()) && !would_know {
            true => Err(no_succession_yet()),
            false => Ok(lineage),
        }
    }

    pub(crate) fn known_lineage(&self, from: Fingerprint) -> Result<Lineage, Refusal> {
        let (anchor, durable_state) = (self.anchor.load(), self.host.durable_state.get());
        let identity = anchor.fingerprint();
        let onward = durable_state.onward(&identity, &self.host.setup.key);
        if let Some(lineage) = onward.and_then(|onward| onward.since(from)) {
            return Ok(lineage);
        }
        let noted = durable_state.lineages.get(&identity);
        let engine = self.engine(&identity);
        let links = match &engine {
            Some(engine) => engine.core.chain.links(),
            None => noted.map_or(&[][..], |noted| &noted.links),
        };
        let not_yet = || {
            let message = format!("{} has not read that far yet", self.host.setup.name);
            Refusal::catching_up(message)
        };
        let Some(links) = links_between(links, from, &anchor) else {
            return match self.open() {
                Ok(_) => Err(no_ancestor(from, identity)),
                Err(_) => noted
                    .and_then(|noted| noted.since(from))
                    .ok_or_else(not_yet),
            };
        };
        let directory = self.known_directory().unwrap_or_default();
        let mut lineage = directory.lineage().lineage(&anchor, links);
        noted.inspect(|noted| lineage.supplement(noted));
        let is_whole = anchor.roster().is_none()
            || (lineage.rosters.last()).is_some_and(|last| last.statement.identity == identity);
        match is_whole || self.open().is_ok() {
            true => Ok(lineage),
            false => Err(not_yet()),
        }
    }

    /// Notes the newest policy, so that this replica can tell a recovery of it before it has restored.
    ///
    /// The newest keepers too, which the certificate may not name. The spares are fenced for a recovery
    /// and restart. They load no directory, so none would know whom to ask, and nobody would finish it.
    pub(crate) async fn note_policy_and_keepers(&self, engine: &Engine) {
        let (host, identity) = (self.host.clone(), engine.core.identity);
        let (state, directory) = (host.durable_state.get(), engine.core.directory.load_full());
        let (noted, anchor) = (state.lineages.get(&identity), self.anchor.load_full());
        let version = |policy: Option<&Policy>| policy.map(|policy| policy.version);
        let is_newer = version(directory.lineage().policy_of(&identity))
            > version(noted.and_then(|noted| noted.policy_of(&identity)))
            || directory.keeper_list(&identity).map(|it| it.version)
                > noted.and_then(|it| Some(it.keeper_lists.last()?.statement.version));
        if !is_newer || anchor.fingerprint() != identity {
            return;
        }
        let links = noted.map_or(&[][..], |noted| &noted.links);
        let mut lineage = directory.lineage().lineage(&anchor, links);
        noted.inspect(|noted| lineage.certificate.clone_from(&noted.certificate));
        let noting = move || {
            host.durable_state
                .update(|state| state.note_lineage(lineage))
        };
        (offload(noting).await).unwrap_or_else(|cause| self.host.fail(cause));
    }

    /// Notes `lineage`, which leads through `parent` to a successor. Once that has opened here, it must
    /// bring the keepers' word for it, which the ledger lacks. Blocks.
    pub(crate) fn note_lineage(
        &self,
        parent: Fingerprint,
        lineage: Lineage,
    ) -> Result<(), Refusal> {
        let durable_state = &self.host.durable_state;
        let is_due = |directory: Arc<Directory>| {
            let (mut records, last) = (
                directory.lineage().clone(),
                lineage.keeper_successions.last(),
            );
            lineage.certificate == self.anchor.load().pem()
                && last.is_some_and(|it| records.add_keeper_succession(it) == Ok(true))
        };
        if !durable_state.get().is_fenced(&parent) && !self.known_directory().is_some_and(is_due) {
            let message = format!("no recovery has stopped {}", self.host.setup.name);
            return Err(Refusal::new(Code::NoReply, message));
        }
        durable_state.update(|durable_state| durable_state.note_lineage(lineage))
    }
}
