//! Consensus, disaster recovery, mirrors and the HTTPS API of a Kedge node.

pub mod api;
pub mod config;
mod engine;
pub mod files;
pub mod host;
pub mod https_threads;
pub mod mirror;
pub mod peer;
mod pool;
pub mod protocol;
pub mod recovery;
mod refusal;
pub mod replica;
pub mod rules;
pub mod service;
pub mod tasks;
pub mod tls;

pub use refusal::Refusal;
