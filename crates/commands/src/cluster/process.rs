//! Starts and stops the processes of a local cluster.
//!
//! A node outlives the command that started it and holds none of its caller's pipes. Whether it
//! runs is read from its [`Presence`], never from a remembered pid.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures::future::{join_all, try_join_all};
use kedge_node::config::NodeRole;
use kedge_trust::{Anchor, Code};
use rustix::process::{Signal, kill_process};
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::sleep;

use super::Cluster;
use super::listing::{Listing, Node};
use crate::admin::folder;
use crate::admin::presence::{Holder, Presence};
use crate::admin::removal;
use crate::output::Refusal;

const POLL: Duration = Duration::from_millis(2);
/// How long a node may take to stop cleanly before it is killed. Its last upload may take half.
const STOP_TIMEOUT: Duration = Duration::from_secs(40);
const LOG_END_BYTES: u64 = 4096;

/// How to start a node.
pub enum Launch {
    /// To take its part in the service.
    Serve,
    /// Only for a recovery, perhaps of another data directory's history.
    Hold { from: Option<PathBuf> },
}

/// A node that this process started. Dropping it lets a held node go.
pub struct Started {
    pub name: String,
    child: Child,
    is_listening: bool,
    _hold: Option<ChildStdin>,
}

impl Drop for Started {
    /// Until a node listens nobody else can find it, so an interrupted start must end it.
    fn drop(&mut self) {
        if !self.is_listening {
            let _ = self.child.start_kill();
        }
    }
}

impl Cluster {
    /// Starts those of the nodes that are not running, and returns once they listen.
    pub async fn start(&self, names: &[String], launch: &Launch) -> anyhow::Result<Vec<Started>> {
        let _turn = self.take_turn()?;
        let mut listing = self.listing()?;
        check_names(&listing, names)?;
        let mut started = Vec::new();
        for node in listing
            .nodes
            .iter_mut()
            .filter(|node| names.contains(&node.name))
        {
            node.pid = match self.stayer(&node.name).await? {
                Some(holder) => Some(holder.pid.as_raw_pid().unsigned_abs()),
                None => started.push_mut(self.spawn(node, launch)?).child.id(),
            };
        }
        listing.write(&self.folder)?;
        let listening = join_all(started.iter_mut().map(|node| self.listening(node))).await;
        listening.into_iter().collect::<anyhow::Result<()>>()?;
        Ok(started)
    }

    /// Stops the nodes cleanly, paused ones too.
    pub async fn stop(&self, names: &[String]) -> anyhow::Result<()> {
        self.end(names, Signal::TERM).await
    }

    /// Ends the nodes as a crash would.
    pub async fn kill(&self, names: &[String]) -> anyhow::Result<()> {
        self.end(names, Signal::KILL).await
    }

    /// Sends a signal to a node that is running, as to pause it.
    pub fn signal(&self, name: &str, signal: Signal) -> anyhow::Result<()> {
        let holder = self
            .holder(name)?
            .with_context(|| format!("{name} is not running here"))?;
        Ok(kill_process(holder.pid, signal)?)
    }

    pub(super) fn is_running(&self, name: &str) -> bool {
        matches!(self.holder(name), Ok(Some(Holder { leaving: false, .. })))
    }

    /// Gives a node the cluster's certificate, as an operator would, unless it has a later one by
    /// its keepers' word. No operator is given the certificate of an unattended recovery.
    pub(super) fn hand_out_identity(&self, name: &str) -> anyhow::Result<()> {
        let own = self.folder.node(name).identity();
        let epoch = |anchor: &Anchor| anchor.minted_for().map(|(_, epoch)| epoch);
        let has = |anchor: &Anchor| {
            folder::anchor_in(&own).is_ok_and(|held| {
                held.fingerprint() == anchor.fingerprint()
                    || held.keepers().is_some() && epoch(&held) > epoch(anchor)
            })
        };
        match folder::anchor_in(&self.folder.identity()) {
            Ok(anchor) if !has(&anchor) => folder::replace(&own, anchor.pem()),
            _ => Ok(()),
        }
    }

    /// Where a node's log is, and its last line.
    pub(super) fn last_words(&self, name: &str) -> String {
        let path = self.log(name);
        let mut end = Vec::new();
        let _ = File::open(&path).and_then(|mut log| {
            let length = log.metadata()?.len();
            log.seek(SeekFrom::Start(length.saturating_sub(LOG_END_BYTES)))?;
            log.read_to_end(&mut end)
        });
        let end = String::from_utf8_lossy(&end);
        format!(
            "{} ends: {}",
            path.display(),
            end.lines().last().unwrap_or("")
        )
    }

    fn spawn(&self, node: &Node, launch: &Launch) -> anyhow::Result<Started> {
        let name = &node.name;
        self.hand_out_identity(name)?;
        fs::create_dir_all(self.folder.path().join("logs"))?;
        let log = File::options()
            .append(true)
            .create(true)
            .open(self.log(name))?;
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("node")
            .arg("--config")
            .arg(self.folder.node(name).config());
        command.arg("--detach").arg(self.presence(name));
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        if node.role == NodeRole::Mirror {
            // Hundreds may share this machine, so none gets a thread for every core.
            command
                .env("TOKIO_WORKER_THREADS", "2")
                .env("RAYON_NUM_THREADS", "2");
        }
        if let Launch::Hold { from } = launch {
            let from = from
                .iter()
                .flat_map(|from| [OsString::from("--from"), from.into()]);
            command.arg("--hold").args(from).stdin(Stdio::piped());
        }
        let mut child = command
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        Ok(Started {
            name: name.into(),
            is_listening: false,
            _hold: child.stdin.take(),
            child,
        })
    }

    async fn listening(&self, node: &mut Started) -> anyhow::Result<()> {
        while self.holder(&node.name)?.is_none() {
            if node.child.try_wait()?.is_some() {
                // It was removed from the service, and may have learned that only just now.
                if removal::is_erased(&self.folder.node(&node.name).keys().key) {
                    return Ok(());
                }
                let message = format!(
                    "{} did not start; {}",
                    node.name,
                    self.last_words(&node.name)
                );
                bail!(Refusal::new(Code::NodeFailed, message));
            }
            sleep(POLL).await;
        }
        node.is_listening = true;
        Ok(())
    }

    /// The node's process, once any that is on its way out has gone.
    async fn stayer(&self, name: &str) -> anyhow::Result<Option<Holder>> {
        match self.holder(name)? {
            Some(holder) if holder.leaving => self.see_off(name, holder).await.map(|()| None),
            holder => Ok(holder),
        }
    }

    async fn end(&self, names: &[String], signal: Signal) -> anyhow::Result<()> {
        check_names(&self.listing()?, names)?;
        let end = async |name: &String| {
            let Some(holder) = self.holder(name)? else {
                return Ok(());
            };
            // The only failure to expect is that it has just ended by itself.
            let _ = kill_process(holder.pid, signal);
            let _ = kill_process(holder.pid, Signal::CONT);
            self.see_off(name, holder).await
        };
        try_join_all(names.iter().map(end)).await.map(drop)
    }

    async fn see_off(&self, name: &str, leaver: Holder) -> anyhow::Result<()> {
        let since = Instant::now();
        while self
            .holder(name)?
            .is_some_and(|holder| holder.pid == leaver.pid)
        {
            if since.elapsed() > STOP_TIMEOUT
                && kill_process(leaver.pid, Signal::KILL) == Err(rustix::io::Errno::PERM)
            {
                bail!(
                    "{name} (pid {}) belongs to another user; stop it as that user",
                    leaver.pid
                );
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    fn holder(&self, name: &str) -> std::io::Result<Option<Holder>> {
        Presence::holder(&self.presence(name))
    }

    fn presence(&self, name: &str) -> PathBuf {
        self.folder.node(name).path().join("running.lock")
    }

    fn log(&self, name: &str) -> PathBuf {
        self.folder.path().join("logs").join(format!("{name}.log"))
    }

    /// Keeps two commands from starting one node twice, or losing each other's `cluster.json`.
    pub(super) fn take_turn(&self) -> std::io::Result<File> {
        // Clients' replies wait for the lock on the cluster's own folder.
        let folder = File::open(self.folder.path().join("nodes"))?;
        folder.lock()?;
        Ok(folder)
    }
}

fn check_names(listing: &Listing, names: &[String]) -> Result<(), Refusal> {
    let known = listing.all_names();
    match names.iter().find(|name| !known.contains(name)) {
        None => Ok(()),
        Some(name) => Err(Refusal::new(
            Code::UnknownNode,
            format!(
                "this cluster has no node {name:?}; its nodes are {}",
                known.join(", ")
            ),
        )),
    }
}
