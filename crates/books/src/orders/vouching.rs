//! Keepers' signatures on what the leader has worked out beside the ledger: digests of a state, and hashes of runs.
//!
//! An intruder records false digests for a cut before any keeper has made its own. They would stand for good,
//! and no recovery could load the ledger past them. A keeper cannot wait for its own, which it may never have
//! again after a restart or a merge. So where operators must sign, a majority of the keepers signs first.

use std::collections::BTreeSet;

use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Derived, Evidence, Fingerprint, Hash, KeeperList, Signature, Signed};
use serde::{Deserialize, Serialize};

use super::Demands;
use crate::record::IdRunRoot;
use crate::wire::{self, Malformed};

/// What any node works out for itself, off the write path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    Evidence(Evidence),
    IdRuns(Vec<IdRunRoot>),
}

impl Finding {
    /// What a keeper of `identity` signs if it has found the same.
    pub fn statement(&self, identity: Fingerprint) -> Derived {
        let (kind, body) = self.leaf();
        statement(identity, kind, &body)
    }

    /// Those who have signed it, by the leaf that comes `next` after its own.
    pub fn signers(&self, identity: Fingerprint, next: &[u8]) -> BTreeSet<Fingerprint> {
        let body = (leaf::kind(next) == Some(Kind::Vouching)).then(|| leaf::body(next));
        let word = Signed {
            statement: self.statement(identity),
            signatures: (body.and_then(|it| signatures_in(it).ok())).unwrap_or_default(),
        };
        word.signers()
    }

    pub(crate) fn leaf(&self) -> (Kind, Vec<u8>) {
        match self {
            Self::Evidence(evidence) => (Kind::Evidence, evidence.encode()),
            Self::IdRuns(roots) => (Kind::IdRuns, wire::pack(roots)),
        }
    }
}

fn statement(identity: Fingerprint, kind: Kind, body: &[u8]) -> Derived {
    Derived {
        identity,
        kind,
        body: Hash::sha256(body),
    }
}

pub(crate) fn signatures_in(body: &[u8]) -> Result<Vec<Signature>, Malformed> {
    wire::unpack(body, "the keepers' signatures are unreadable")
}

impl Demands {
    /// The keepers of whom a majority must sign each finding, if any must.
    pub fn vouchers(&self) -> Option<&KeeperList> {
        let identity = self.directory.lineage().last_roster()?.identity;
        let is_needed = self.directory.operators_must_sign() && !self.scope.is_drill;
        is_needed.then(|| self.directory.keeper_list(&identity))?
    }

    /// Refuses a finding's leaf unless it has the `signatures` that it needs.
    pub fn admit_finding(
        &self,
        (kind, body): (Kind, &[u8]),
        signatures: Vec<Signature>,
    ) -> Result<(), String> {
        let is_vouched = |list: &KeeperList| {
            let statement = statement(list.identity, kind, body);
            let word = Signed {
                statement,
                signatures,
            };
            list.has_majority(&word.signers())
        };
        (self.vouchers().is_none_or(is_vouched).then_some(()))
            .ok_or_else(|| "most keepers have not signed these digests".into())
    }

    /// The same for a leaf of a block, which `next` follows.
    pub(super) fn admit_recorded_finding(
        &self,
        finding: (Kind, &[u8]),
        next: Option<&[u8]>,
    ) -> Result<(), String> {
        let next = next.filter(|it| leaf::kind(it) == Some(Kind::Vouching));
        let signatures = next.map(|it| signatures_in(leaf::body(it))).transpose();
        self.admit_finding(
            finding,
            signatures
                .map_err(|why| why.to_string())?
                .unwrap_or_default(),
        )
    }
}
