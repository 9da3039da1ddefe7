//! A replica's process, as its ledger sees it.

use kedge_books::Directory;
use kedge_local::Owner;
use kedge_protocol::Refusal;
use kedge_store::EntryId;
use kedge_trust::{Chain, Code, Epoch, Fingerprint, Seqno};

use super::Host;
use super::durable_state::stale;

impl Owner for Host {
    fn alarm(&self, what: String) {
        Host::alarm(self, what);
    }

    fn fail(&self, cause: Refusal) {
        Host::fail(self, cause);
    }

    fn note_directory(
        &self,
        identity: Fingerprint,
        seqno: Seqno,
        directory: &Directory,
    ) -> Result<(), Refusal> {
        match self.operators.agrees_with(directory) {
            true => Ok(()),
            false => {
                let retired = &self.durable_state.get().retired;
                self.operators.note(identity, seqno, (directory, retired))
            }
        }
    }

    fn note_synced(&self, identity: Fingerprint, last: EntryId) -> Result<(), Refusal> {
        (self.pledged).change(identity, |pledge| pledge.last = pledge.last.max(last))
    }

    fn check_descent(&self, chain: &Chain) -> Result<(), Refusal> {
        let opened = self.durable_state.get().opened;
        let ancestors = chain.links().iter().map(|link| link.claims().previous);
        let mut identities = ancestors
            .chain([chain.anchor()])
            .map(|key| key.fingerprint());
        let Some(opened) = opened.filter(|opened| identities.all(|key| key != *opened)) else {
            return Ok(());
        };
        let anchor = chain.anchor().fingerprint();
        if chain.key_of(Epoch(0)).is_some() {
            return Err(stale(&anchor, &opened));
        }
        let message = format!(
            "the segments that would show whether identity {anchor} descends from identity {opened} \
         are missing; start the replicas that hold them"
        );
        Err(Refusal::new(Code::LedgerDamaged, message))
    }
}
