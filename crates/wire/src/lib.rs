//! The JSON bodies and the streams of the HTTPS API, written once for the node and the client.
//!
//! Requests refuse unknown fields, so that a misspelt one is an error rather than a default.
//! Replies allow them, so that a client keeps working with a later node.

mod checkpoint;
mod dating;
mod days;
pub mod files;
mod gathered;
mod parameters;
mod payments;
mod replies;
mod requests;
mod search;
mod signer;
mod status;
pub mod tcp;

pub use checkpoint::*;
pub use dating::*;
pub use days::*;
pub use gathered::Gathered;
pub use kedge_books::limits::MAX_ITEMS;
pub use kedge_trust::without_byte_order_mark;
pub use parameters::*;
pub use payments::*;
pub use replies::*;
pub use requests::*;
pub use search::*;
pub use signer::*;
pub use status::*;

/// Keeps a late attempt at a change from undoing a later change. See [`kedge_books::Precondition`].
pub const PRECONDITION_HEADER: &str = "kedge-precondition";
/// With `true`, a replica is removed even if too few would be at work to reopen after a restart.
pub const FORCE_HEADER: &str = "kedge-force";
/// The largest request body.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// The most transactions in one page.
pub const MAX_PAGE: usize = 10_000;

/// Reads JSON as the API does.
pub fn from_json<T: serde::de::DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    use serde::de::Error;
    let text = std::str::from_utf8(without_byte_order_mark(json))
        .map_err(|error| serde_json::Error::custom(format!("JSON must be UTF-8: {error}")))?;
    serde_json::from_str(text)
}
