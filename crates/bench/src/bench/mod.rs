//! The benchmarks. Each drives the product's own code and checks its answers.

mod history;
mod payments;
mod read;
mod reopen;
mod statements;
mod storm;
mod temporary;

use kedge_commands::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Time a recovery, from the command to the first acknowledged payment
    Reopen(reopen::Arguments),
    #[command(flatten)]
    Payments(payments::Command),
    /// Time past balances and statements, for a busy and a dormant account
    Statements(statements::Arguments),
    /// Time old statements on a service that has just reopened, and the verifying of its history
    History(history::Arguments),
    /// Time a plain read of an archive's segments, which a full replay cannot beat
    Read(read::Arguments),
    /// Time many mirrors starting at once, and check each one's state
    Storm(storm::Arguments),
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Reopen(arguments) => kedge_commands::block_on(arguments.run(out)),
            Self::Payments(command) => command.run(out),
            Self::Statements(arguments) => kedge_commands::block_on(arguments.run(out)),
            Self::History(arguments) => kedge_commands::block_on(arguments.run(out)),
            Self::Read(arguments) => arguments.run(out),
            Self::Storm(arguments) => kedge_commands::block_on(arguments.run(out)),
        }
    }
}
