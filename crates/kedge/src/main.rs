//! A replicated payments ledger that restarts safely from any old snapshot.
//!
//! This file only parses and dispatches. Each group of commands is a module with a
//! `Command` enum and a `run` method; [`output`] holds the conventions that they share.

mod allocator;

use std::io::Write;

use clap::{CommandFactory, Parser, Subcommand};
use clap_complete::Shell;
#[cfg(feature = "bench")]
use kedge_bench::{bench, demo, synth};
use kedge_commands::output::{self, Output};
use kedge_commands::{admin, archive, block_on, client, cluster, inspect, offline};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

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
    #[cfg(feature = "bench")]
    Demo(demo::Arguments),
    /// Run a whole service on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    #[command(flatten)]
    Admin(admin::Command),
    /// Look after an archive
    #[command(subcommand)]
    Archive(archive::Command),
    #[command(flatten)]
    Offline(offline::Command),
    #[command(flatten)]
    Inspect(inspect::Command),
    #[command(flatten)]
    Client(Box<client::Command>),
    #[command(flatten)]
    #[cfg(feature = "bench")]
    Synth(synth::Command),
    /// Run a benchmark
    #[command(subcommand)]
    #[cfg(feature = "bench")]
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
            kedge_reader::FREED.give_back_by(allocator::give_back);
            allow_many_connections();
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

/// Nodes need that, and so does a command that calls every mirror.
fn allow_many_connections() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum;
    // Where the system refuses, the program runs under the limit that it was given.
    let _ = setrlimit(Resource::Nofile, Rlimit { current, maximum });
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
            #[cfg(feature = "bench")]
            Self::Demo(arguments) => block_on(arguments.run(out)),
            Self::Cluster(command) => block_on(command.run(out)),
            Self::Admin(command) => command.run(out),
            Self::Archive(command) => command.run(out),
            Self::Offline(command) => command.run(out),
            Self::Inspect(command) => command.run(out),
            Self::Client(command) => command.run(out),
            #[cfg(feature = "bench")]
            Self::Synth(command) => command.run(out),
            #[cfg(feature = "bench")]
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_command_line_is_consistent() {
        Arguments::command().debug_assert();
    }
}
