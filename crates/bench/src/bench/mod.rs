//! The benchmarks. Each drives the product's own code and checks its answers.

mod payments;
mod reopen;
mod statements;
mod storm;

use kedge_commands::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Time a recovery, from the command to the first acknowledged payment
    Reopen(reopen::Arguments),
    #[command(flatten)]
    Payments(payments::Command),
    /// Time past balances and statements, for a busy and a dormant account
    Statements(statements::Arguments),
    /// Time many mirrors starting at once, and check each one's state
    Storm(storm::Arguments),
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Reopen(arguments) => kedge_commands::block_on(arguments.run(out)),
            Self::Payments(command) => command.run(out),
            Self::Statements(arguments) => kedge_commands::block_on(arguments.run(out)),
            Self::Storm(arguments) => kedge_commands::block_on(arguments.run(out)),
        }
    }
}
