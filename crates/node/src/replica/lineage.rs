//! The rosters and successions that a replica gives to callers, in every phase.
//!
//! The ledger has them all, but a succession is signed only after the opening block is made. So the
//! replica's note keeps the last steps, until and after a leader has recorded them.

use std::time::Duration;

use kedge_api::service::{no_ancestor, no_succession_yet};
use kedge_protocol::Refusal;
use kedge_trust::{Code, Fingerprint, Lineage, links_between};

use super::Replica;

/// By then a replica that holds a succession has had the ledger record it.
const RECORDING_TIME: Duration = Duration::from_secs(5);

impl Replica {
    /// Only a majority store a succession before it is published. If one of the others said that
    /// there is none, a bank that heard it first would stop and call for a person.
    pub(super) fn lineage_from(&self, from: Fingerprint) -> Result<Lineage, Refusal> {
        let lineage = self.known_lineage(from)?;
        let since = self.lasting.lock().serving_since;
        let would_know = since.is_some_and(|since| since.elapsed() > RECORDING_TIME);
        match lineage.lacks_last_succession() && !(would_know && self.open().is_ok()) {
            true => Err(no_succession_yet()),
            false => Ok(lineage),
        }
    }

    fn known_lineage(&self, from: Fingerprint) -> Result<Lineage, Refusal> {
        let (anchor, durable_state) = (self.anchor.load(), self.host.durable_state.get());
        let identity = anchor.fingerprint();
        let onward = durable_state.onward(&identity, &self.host.setup.key);
        if let Some(lineage) = onward.and_then(|onward| onward.since(from)) {
            return Ok(lineage);
        }
        let noted = durable_state.lineages.get(&identity);
        let engine = self.engine(&identity);
        let directory = self.known_directory();
        let mut records = directory.map_or_else(Default::default, |known| known.lineage().clone());
        noted.inspect(|noted| records.complete(&anchor, noted));
        let links = match &engine {
            Some(engine) => engine.core.chain.links(),
            None => noted.map_or(&[][..], |noted| &noted.links),
        };
        let is_whole = anchor.roster().is_none() || !records.rosters_of(&identity).is_empty();
        let not_yet = || {
            let message = format!("{} has not read that far yet", self.host.setup.name);
            Refusal::catching_up(message)
        };
        match links_between(links, from, &anchor) {
            Some(links) if is_whole || self.open().is_ok() => Ok(records.lineage(&anchor, links)),
            None if self.open().is_ok() => Err(no_ancestor(from, identity)),
            _ => noted
                .and_then(|noted| noted.since(from))
                .ok_or_else(not_yet),
        }
    }

    /// Notes `lineage`, which leads through `parent` to a successor. Blocks.
    pub(super) fn note_lineage(
        &self,
        parent: Fingerprint,
        lineage: Lineage,
    ) -> Result<(), Refusal> {
        let durable_state = &self.host.durable_state;
        if !durable_state.get().is_fenced(&parent) {
            let message = format!("no recovery has stopped {}", self.host.setup.name);
            return Err(Refusal::new(Code::NoReply, message));
        }
        durable_state.update(|durable_state| durable_state.note_lineage(lineage))
    }
}
