//! The client against the node's real listener and API, with a scripted service behind them.

mod admission;
mod advice;
mod checkpoints;
mod decisions;
mod identity;
mod orders;
mod preconditions;
mod retired;
mod retries;
mod sharing;
mod stage;
