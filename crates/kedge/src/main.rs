//! A replicated payments ledger that restarts safely from any old snapshot.
//!
//! This file only parses and dispatches. Each group of commands is a module with a
//! `Command` enum and a `run` method; [`output`] holds the conventions that they share.

mod bench;
mod everyday;
mod inspect;
mod offline;
mod output;
mod synth;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use clap_complete::Shell;
use serde_json::json;

use crate::output::Output;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated payments ledger that restarts safely from any old snapshot.
#[derive(Parser)]
#[command(name = "kedge", version)]
#[command(
    after_help = "Exit status: 0 done, 1 refused or failed, 2 wrong usage.\n\
    Logs go to standard error; set KEDGE_LOG (error, warn, info, debug) to choose how many."
)]
struct Arguments {
    /// Print one JSON object on standard output
    #[arg(long, global = true, overrides_with = "json")]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Offline(offline::Command),
    #[command(flatten)]
    Inspect(inspect::Command),
    #[command(flatten)]
    Everyday(everyday::Command),
    #[command(flatten)]
    Synth(synth::Command),
    /// Run a benchmark
    #[command(subcommand)]
    Bench(bench::Command),
    /// Print a completion script for a shell
    Completions {
        /// The shell to complete in
        shell: Shell,
    },
}

fn main() -> ExitCode {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => return output::usage(&error),
    };
    let out = Output::new(arguments.json);
    output::log_to_stderr("warn");
    out.finish(arguments.command.run(out))
}

impl Command {
    fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Offline(command) => command.run(out),
            Self::Inspect(command) => command.run(out),
            Self::Everyday(command) => command.run(out),
            Self::Synth(command) => command.run(out),
            Self::Bench(command) => command.run(out),
            Self::Completions { shell } => completions(shell, out),
        }
    }
}

fn completions(shell: Shell, out: Output) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "kedge", &mut script);
    let script = String::from_utf8(script)?;
    out.print(&json!({ "script": script }), &script)
}

/// Runs the asynchronous part of a command to its end.
#[allow(dead_code)]
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(work);
    // Dropping a runtime waits for its blocking tasks, which may never end.
    runtime.shutdown_background();
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_command_line_is_consistent() {
        Arguments::command().debug_assert();
    }
}
