//! `rehearse`, `sidecars`, `verify` and `audit`, on synthetic histories.

mod archive_alone;
mod audit;
mod backup;
mod branch;
mod copies;
mod damage;
mod divided;
mod fallback;
mod forger;
mod forks;
pub mod history;
mod identity;
mod paths;
mod receipts;
mod retired_keys;
mod round_trips;
mod running;
mod running_ahead;
mod slices;
mod succession;
mod untidy;
