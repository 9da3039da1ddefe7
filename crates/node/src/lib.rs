//! Consensus, disaster recovery, mirrors and the HTTPS API of a Kedge node.

pub mod api;
pub mod config;
pub mod mirror;
pub mod peer;
mod refusal;
pub mod service;
pub mod tasks;
pub mod tls;

pub use refusal::Refusal;
