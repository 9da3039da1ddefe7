//! An operator's word that a recovery has ended some identities.

use std::collections::BTreeSet;

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::{Fingerprint, Statement, envelope};

/// What the operator who runs a recovery signs, once its successor is published. It stands in for
/// the fence on replicas that the recovery could not reach. Nobody follows a successor because of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Notice {
    pub ended: BTreeSet<Fingerprint>,
    pub successor: Fingerprint,
}

impl Statement for Notice {
    const DOMAIN: &'static str = "application/kedge.notice.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::array(&self.ended, |ended| envelope::bytes(&ended.0)),
            envelope::bytes(&self.successor.0),
        ]
    }
}
