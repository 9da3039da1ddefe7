//! The query parameters of reads.

use kedge_trust::Seqno;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

/// The longest that a page is held open.
pub const MAX_WAIT_SECONDS: f64 = 60.0;

/// Which transactions a page holds.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// The first seqno to consider. The default is 1.
    #[param(value_type = Option<u64>)]
    pub from: Option<Seqno>,
    /// An earlier page's `cursor`, in place of `from`.
    pub cursor: Option<String>,
    /// The most transactions to return. The default is 1,000.
    #[param(minimum = 1, maximum = 10000)]
    pub limit: Option<usize>,
    /// Seconds to hold an empty page open, in case a transaction comes.
    #[param(minimum = 0, maximum = 60)]
    pub wait: Option<f64>,
}

impl PageParameters {
    /// Makes these the parameters of the page after the one that gave `cursor`.
    pub fn go_on_from(&mut self, cursor: String) {
        (self.from, self.cursor) = (None, Some(cursor));
    }
}

/// Which accounts a list holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AccountsParameters {
    /// Only ids above this one, by their UTF-8 bytes: the `next` of the list before.
    pub after: Option<String>,
    /// The most accounts to return. The default is 1,000.
    #[param(minimum = 1, maximum = 10000)]
    pub limit: Option<usize>,
}
