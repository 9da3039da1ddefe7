//! The commands of the `kedge` program. Each group is a module with a `Command` enum and a `run`
//! method; [`output`] holds the conventions that they share.

pub mod admin;
pub mod archive;
pub mod client;
pub mod cluster;
pub mod inspect;
pub mod offline;
pub mod output;
mod runtime;
pub mod subcommand;
mod token;

pub use runtime::{block_on, unless_interrupted};
use runtime::{interruption, run_on};
