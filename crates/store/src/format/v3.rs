//! Format version 3. It has the layouts of version 2, but for packed terms and a longer manifest.

use kedge_trust::merkle::{CompactRange, Frontier};
use serde::{Deserialize, Serialize};

/// What follows the fields of version 2 in a manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The terms in segments that end here or later are packed.
    pub packed_from: u64,
    /// The tree before the first of `ranges`.
    pub start: Frontier,
    /// The ranges of the last few segments, ending with this one.
    pub ranges: Vec<CompactRange>,
}
