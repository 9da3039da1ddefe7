//! A Kedge replica: its consensus, its restarts and its part in a recovery.

pub mod config;
mod engine;
pub mod host;
pub mod replica;
