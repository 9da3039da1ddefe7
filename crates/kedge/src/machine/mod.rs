//! Creating, running and recovering a service on real machines.

pub mod folder;
pub mod init;
mod node;
pub mod presence;
pub mod recover;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the keys and a folder for each machine, from a description of the cluster
    Init(init::Arguments),
    /// Run one replica or mirror, until SIGTERM
    Node(node::Arguments),
    /// Recover the service from a disaster, under a new identity
    Recover(recover::Arguments),
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Init(arguments) => arguments.run(out),
            Self::Node(arguments) => arguments.run(out),
            Self::Recover(arguments) => crate::block_on(arguments.run(out)),
        }
    }
}
