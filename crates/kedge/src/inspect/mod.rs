//! Describes a data directory: its identities, snapshots and gaps.

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {}

impl Command {
    pub fn run(self, _out: Output) -> anyhow::Result<()> {
        match self {}
    }
}
