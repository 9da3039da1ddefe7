//! A replicated payments ledger that restarts safely from any old snapshot.
//!
//! This file only parses and dispatches. Each group of commands is a module with a
//! `Command` enum and a `run` method; [`output`] holds the conventions that they share.

mod admin;
mod bench;
mod client;
mod cluster;
mod demo;
mod inspect;
mod offline;
mod output;
mod subcommand;
mod synth;

use std::io::Write;

use clap::{CommandFactory, Parser, Subcommand};
use clap_complete::Shell;
use kedge_trust::Code;
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::output::{Output, Refusal};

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
    /// See the whole story on a real local cluster: payments, 24 disasters, and an old snapshot
    Demo(demo::Arguments),
    /// Run a whole service on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    #[command(flatten)]
    Admin(admin::Command),
    #[command(flatten)]
    Offline(offline::Command),
    #[command(flatten)]
    Inspect(inspect::Command),
    #[command(flatten)]
    Client(client::Command),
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

fn main() {
    let status = match Arguments::try_parse() {
        Ok(arguments) => {
            let out = Output::new(arguments.json);
            output::log_to_stderr(arguments.command.logs());
            out.finish(arguments.command.run(out))
        }
        Err(error) => output::usage(&error),
    };
    let _ = std::io::stdout().flush();
    // An ordinary exit runs the TLS library's destructors, and a thread that is still in a
    // handshake then aborts the process.
    signal_hook::low_level::exit(status as i32)
}

impl Command {
    /// What is logged by default. The consensus library reports routine events as errors.
    fn logs(&self) -> &'static str {
        match self {
            Self::Admin(_) | Self::Cluster(_) => "warn,kedge=info,openraft=off",
            _ => "warn",
        }
    }

    fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => block_on(arguments.run(out)),
            Self::Cluster(command) => block_on(command.run(out)),
            Self::Admin(command) => command.run(out),
            Self::Offline(command) => command.run(out),
            Self::Inspect(command) => command.run(out),
            Self::Client(command) => command.run(out),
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
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    run_on(Runtime::new()?, work)
}

fn run_on<T>(runtime: Runtime, work: impl Future<Output = T>) -> T {
    let result = runtime.block_on(work);
    // Dropping a runtime waits for its blocking tasks, which may never end.
    runtime.shutdown_background();
    result
}

/// Ends at the first SIGINT or SIGTERM from now on, which then no longer ends the process.
fn interruption() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Turns an interruption of `work` into an error, so that the caller can clean up.
async fn unless_interrupted<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::select! {
        () = interruption()? => Err(Refusal::new(Code::Interrupted, "interrupted").into()),
        result = work => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_command_line_is_consistent() {
        Arguments::command().debug_assert();
    }
}
