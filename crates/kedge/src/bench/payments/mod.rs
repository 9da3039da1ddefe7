//! Measures payments through the public API.

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {}

impl Command {
    pub fn run(self, _out: Output) -> anyhow::Result<()> {
        match self {}
    }
}
