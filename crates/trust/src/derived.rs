//! A keeper's word that it has worked out the same as one of the service's own leaves says.

use ciborium::Value;

use crate::leaf::Kind;
use crate::{Fingerprint, Hash, Statement, envelope};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Derived {
    pub identity: Fingerprint,
    pub kind: Kind,
    /// The SHA-256 of the leaf's body.
    pub body: Hash,
}

impl Statement for Derived {
    const DOMAIN: &'static str = "application/kedge.derived.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::bytes(&self.identity.0),
            (self.kind as u8).into(),
            envelope::bytes(&self.body.0),
        ]
    }
}
