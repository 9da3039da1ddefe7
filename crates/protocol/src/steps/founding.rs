//! The steps by which the last resort or an import gives an identity keepers that did not keep its
//! parent. A node of 0.5.0 knows none of them.

use kedge_books::Proposal;
use kedge_history::Seqnos;
use kedge_trust::Lineage;
use serde::{Deserialize, Serialize};

use super::Prepare;

/// Restores an identity that never opened, and ends it with an upgrade if its format can name no keepers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PrepareBridge(pub Prepare);

/// Refused unless the keeper would take an [`Enlist`]. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskVacancy {
    /// A dry run has no approval yet.
    pub is_dry_run: bool,
    pub approval: Option<Proposal>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Vacancy {
    /// It has counted under the identity, and has lost what it held since.
    pub has_lapsed: bool,
}

/// Has a keeper that vouches for nothing go on under a published identity that names it. It is
/// repeated, for the answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Enlist {
    pub lineage: Lineage,
    pub approval: Option<Proposal>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Enlisted {
    /// It gets no ledger, for this reason.
    Unsupplied(String),
    Restoring,
    Holds(Lacking),
}

/// Asks an open replica what it lacks. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskLacking;

/// The sealed history of which a node has verified no copy.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Lacking {
    pub seqnos: Seqnos,
    /// A replica has sought them everywhere. A keeper has counted them, and has the ids of the rest.
    pub is_settled: bool,
    /// None of them is on its way: each has been asked for, and has not come.
    pub is_in_vain: bool,
}
