//! Makes a synthetic history with the product's own writer.

#[allow(dead_code, unused_imports)]
pub mod workload;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {}

impl Command {
    pub fn run(self, _out: Output) -> anyhow::Result<()> {
        match self {}
    }
}
