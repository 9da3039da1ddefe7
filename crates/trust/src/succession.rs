//! The replicas' word that one identity has ended and which has taken its place.
//!
//! This is a recovery's record step, signed. It only delivers the next anchor: trust in the ledger
//! still runs backwards from there.

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::{Anchor, Fingerprint, Hash, Link, Roster, Signed, Statement, envelope};

/// What each of the parent's replicas signs when it records a successor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub parent: Fingerprint,
    /// The hash of the parent's last roster.
    pub roster: Hash,
    /// The voters were still changing to that roster, so the one before it counts as well.
    pub mid_change: bool,
    /// The recovery's round and attempt. Two minorities that recorded the same successor in
    /// different attempts have decided nothing, so their signatures must not add up.
    pub ballot: (u64, u64),
    /// The successor's, in PEM form.
    pub certificate: String,
    /// The successor's endorsement of the parent.
    pub link: Link,
}

impl Statement for Succession {
    const DOMAIN: &'static str = "application/kedge.succession.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::bytes(&self.parent.0),
            envelope::bytes(&self.roster.0),
            self.mid_change.into(),
            self.ballot.0.into(),
            self.ballot.1.into(),
            self.certificate.as_str().into(),
            envelope::bytes(self.link.bytes()),
        ]
    }
}

impl Signed<Succession> {
    /// The successor of `parent`, whose rosters are `rosters`, oldest first. Otherwise, what is wrong.
    pub fn successor(&self, parent: Fingerprint, rosters: &[&Roster]) -> Result<Anchor, String> {
        let Succession {
            roster,
            mid_change,
            certificate,
            link,
            ..
        } = &self.statement;
        if rosters.last().map(|last| last.hash()) != Some(*roster) {
            return Err("it does not name its parent's last roster".into());
        }
        let first_counted = rosters.len().checked_sub(1 + usize::from(*mid_change));
        let counted = &rosters[first_counted.ok_or("it names a change that there was not")?..];
        let signers = self.signers();
        let is_final = |roster: &&Roster| roster.makes_final(link.claims().completeness, &signers);
        if !counted.iter().all(is_final) {
            return Err("too few of its parent's replicas have signed it".into());
        }
        let successor = Anchor::from_pem(certificate.as_bytes()).map_err(|why| why.to_string())?;
        let joins = self.statement.parent == parent
            && link.claims().previous.fingerprint() == parent
            && link.signer() == successor.key();
        joins
            .then_some(successor)
            .ok_or_else(|| "it joins two other identities".into())
    }
}
