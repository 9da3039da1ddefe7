//! Creating, running and recovering a service on real machines.

pub mod approve;
pub mod certificate;
mod drill;
pub mod folder;
pub mod followed;
pub mod init;
mod keeper_hosts;
mod mount;
mod node;
pub mod node_lists;
pub mod presence;
pub mod recover;
pub mod removal;
pub mod settings;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the keys and a folder for each machine, from a description of the cluster
    Init(init::Arguments),
    /// Run one replica or mirror, until SIGTERM
    Node(node::Arguments),
    /// Recover the service from a disaster, under a new identity
    Recover(Box<recover::Arguments>),
    /// Show a plan in words, and add your signature as an operator to it
    Approve(approve::Arguments),
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Init(arguments) => arguments.run(out),
            Self::Approve(arguments) => arguments.run(out),
            Self::Node(arguments) => arguments.run(out),
            Self::Recover(arguments) => crate::block_on(arguments.run(out)),
        }
    }
}

/// Says whether this process's new memory may come in huge pages, where the system has them.
pub fn allow_huge_pages(_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!_allowed);
}
