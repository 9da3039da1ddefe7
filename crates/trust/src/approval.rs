//! An operator's word that one plan may be carried out, once.

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::{Fingerprint, Hash, Statement, envelope};

/// What operators sign to allow a recovery, or a change to who may do what.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// The identity to change or to end. Each is ended once, and no other ledger has it.
    pub identity: Fingerprint,
    /// The directory's version, which every approved plan moves on.
    pub version: u64,
    /// The hash of the plan.
    pub plan: Hash,
}

impl Statement for Approval {
    const DOMAIN: &'static str = "application/kedge.approval.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::bytes(&self.identity.0),
            self.version.into(),
            envelope::bytes(&self.plan.0),
        ]
    }
}
