//! What a recovery asks of a mirror, which keeps the entries that the archive may lack.

use bytes::Bytes;
use kedge_books::Member;
use kedge_trust::{Checkpoint, Fingerprint, Lineage};
use serde::{Deserialize, Serialize};

/// Asks how far a mirror's log of `identity` goes. From an operator only.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskSource {
    pub identity: Fingerprint,
    /// The machines that the recovery may use. They may read the mirror's log from now on.
    pub replicas: Vec<Member>,
    pub with_mirrors: bool,
    /// A successor has opened on `replicas`, so the mirror should look for it there at once.
    pub has_opened: bool,
}

/// A mirror's word, which proves nothing but what is signed in it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SourceReport {
    /// The signed [`kedge_trust::BlockHeader`] of the log's last block.
    pub header: Option<Bytes>,
    /// The newest signed [`Checkpoint`] in the log.
    pub checkpoint: Option<Bytes>,
    /// The highest checkpoint that each bank has claimed to the mirror.
    pub claims: Vec<(String, Checkpoint)>,
    /// The mirrors that it knows of, if they were asked for.
    pub mirrors: Vec<Member>,
    /// Given with the mirrors: the identity's rosters and policies.
    pub lineage: Option<Lineage>,
    /// Only release 0.4.0 gives or reads this.
    pub late_claimants: Option<Vec<String>>,
}
