//! The benchmarks. Each drives the product's own code and checks its answers.

mod payments;
mod storm;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Payments(payments::Command),
    #[command(flatten)]
    Storm(storm::Command),
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Payments(command) => command.run(out),
            Self::Storm(command) => command.run(out),
        }
    }
}
