//! An operator's word that some machines host a drill.

use std::collections::BTreeSet;

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::{Fingerprint, Statement, envelope};

/// Lets machines that the service does not list ask it whether a key has a role, for as long as the
/// signer is an operator. It grants nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrillPass {
    pub hosts: BTreeSet<Fingerprint>,
}

impl Statement for DrillPass {
    const DOMAIN: &'static str = "application/kedge.drill-pass.v1";

    fn fields(&self) -> Vec<Value> {
        vec![envelope::array(&self.hosts, |host| {
            envelope::bytes(&host.0)
        })]
    }
}
