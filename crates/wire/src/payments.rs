//! The answer to a request of payments.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::PaymentResult;

/// It names its request, so that a caller can tell it from the answer to another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentResults {
    pub channel: String,
    pub sequence: u64,
    /// One for each payment, in the same order.
    pub results: Vec<PaymentResult>,
}
