//! The replicas' word that one identity has ended and which has taken its place.
//!
//! This is a recovery's record step, signed. It only delivers the next anchor: trust in the ledger
//! still runs backwards from there.

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::{Anchor, Fingerprint, Hash, Link, Roster, Signed, Statement, envelope, listing};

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
        let (said, signers) = (&self.statement, self.signers());
        let counted = listing::counted(rosters, said.roster, said.mid_change)?;
        let completeness = said.link.claims().completeness;
        if !(counted.iter()).all(|roster| roster.makes_final(completeness, &signers)) {
            return Err("too few of its parent's replicas have signed it".into());
        }
        joined(parent, said.parent, &said.link, &said.certificate)
    }
}

/// The identity of `certificate`, if it endorses `parent` by `link`, and a succession `named` that parent.
pub(crate) fn joined(
    parent: Fingerprint,
    named: Fingerprint,
    link: &Link,
    certificate: &str,
) -> Result<Anchor, String> {
    let successor = Anchor::from_pem(certificate.as_bytes()).map_err(|why| why.to_string())?;
    let joins = named == parent
        && link.claims().previous.fingerprint() == parent
        && link.signer() == successor.key();
    joins
        .then_some(successor)
        .ok_or_else(|| "it joins two other identities".into())
}
