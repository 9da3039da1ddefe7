//! Kedge's replicas and keepers: consensus, restarts, and their parts in a recovery.

pub mod config;
mod engine;
pub mod host;
pub mod keeper;
mod opening;
pub mod replica;
mod running_time;
mod sealed_history;
