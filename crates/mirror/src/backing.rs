//! Whether more than the service key speaks for the snapshot that a mirror has fetched.
//!
//! The feed begins at the snapshot's cut, so it soon brings the evidence with the keepers' signatures.
//! Invariant: until then the books answer no read, and the snapshot is not saved.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kedge_books::{Block, Finding, State};
use kedge_rules::evidence::{Backing, backing, is_drill};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Anchor, Epoch, Evidence, ProvenEvidence};
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long the feed has to bring the evidence, and how long a snapshot that failed is then passed over.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// The evidence of a snapshot that the feed has yet to bear out.
#[derive(Clone, Copy)]
pub struct Claim {
    pub evidence: ProvenEvidence,
    is_recorded: bool,
}

impl Claim {
    pub fn new(evidence: ProvenEvidence) -> Self {
        Self {
            evidence,
            is_recorded: false,
        }
    }

    /// Takes in the `block` that comes after `state`. Says why, if it refutes the claim.
    pub fn note(&mut self, anchor: &Anchor, state: &State, block: &Block) -> Result<(), String> {
        let at = self.evidence.recorded_at();
        if self.is_recorded || block.last() < at {
            return Ok(());
        }
        let found = (block.leaf(at)).filter(|it| leaf::kind(it) == Some(Kind::Evidence));
        if found.and_then(|it| Evidence::decode(leaf::body(&it)).ok()) != Some(*self.evidence) {
            return Err(format!("the ledger has no such evidence at seqno {at}"));
        }
        let finding = Finding::Evidence(*self.evidence);
        let signers = (block.leaf(at.next())).map(|it| finding.signers(anchor.fingerprint(), &it));
        // An earlier epoch's lies under the root that the anchor's opening must then endorse.
        if is_in_own_epoch(anchor, state)
            && !is_drill(anchor, state.links().last())
            && backing(anchor, state.directory(), &signers.unwrap_or_default()) == Backing::Nothing
        {
            return Err(format!(
                "most keepers have not signed its evidence at seqno {at}"
            ));
        }
        self.is_recorded = true;
        Ok(())
    }

    /// Whether the blocks up to `state` have borne it out.
    pub fn holds(&self, anchor: &Anchor, state: &State) -> bool {
        // A state in format 1 has no links, and no keepers either.
        self.is_recorded && (anchor.keepers().is_none() || is_in_own_epoch(anchor, state))
    }
}

fn is_in_own_epoch(anchor: &Anchor, state: &State) -> bool {
    anchor
        .minted_for()
        .is_some_and(|(_, epoch)| epoch == Epoch(0))
        || (state.links().last()).is_some_and(|link| link.signer() == anchor.key())
}

/// The receipts of the snapshots that have lately failed, so that another source's is taken.
#[derive(Default)]
pub struct Shunned(Mutex<VecDeque<(Bytes, Instant)>>);

impl Shunned {
    pub fn add(&self, receipt: Bytes) {
        self.0.lock().push_back((receipt, Instant::now()));
    }

    pub fn has(&self, receipt: &Bytes) -> bool {
        let mut all = self.0.lock();
        all.retain(|(_, since)| since.elapsed() < PATIENCE);
        all.iter().any(|(shunned, _)| shunned == receipt)
    }
}
