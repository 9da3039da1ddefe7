//! Consensus, disaster recovery and the HTTPS API of a Kedge node.

pub mod api;
pub mod config;
mod descriptors;
mod engine;
pub mod feed;
pub mod follow;
pub mod host;
pub mod https_threads;
pub mod peer;
pub mod pool;
pub mod protocol;
pub mod recovery;
mod refusal;
pub mod replica;
pub mod rules;
pub mod tasks;
pub mod tls;

pub use api::service;
pub use kedge_wire::files;
pub use refusal::Refusal;
