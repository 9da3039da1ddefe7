//! A local cluster, driven only through `kedge cluster`, `cluster.json` and signals.

use std::ffi::OsStr;
use std::num::NonZero;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use kedge_rules::discard::signed_commit;
use kedge_store::{Entry, LocalDisk, Tail};
use kedge_trust::Anchor;
use parking_lot::{Condvar, Mutex};
use rustix::process::{FlockType, Pid, Signal, fcntl_getlk, kill_process};
use serde::Deserialize;
use serde_json::Value;

use super::deadline::Deadline;
use super::ports::HeldPorts;
use super::{Backup, Caller, Kedge, Scratch, eventually, files_under, kedge, scratch};

/// Stops its nodes when dropped. A test holds one at a time: few run at once,
/// and a test that waited for a second could wait for ever.
pub struct Cluster {
    dir: Scratch,
    deadline: Deadline,
    _ports: HeldPorts,
    _turn: Turn,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub url: String,
    pub pid: i32,
    pub data: PathBuf,
}

impl Cluster {
    /// Runs `cluster up` with `flags`, such as `--replicas 3 --banks 2`.
    pub fn up(flags: &str) -> Self {
        let cluster = Self::empty();
        let mut up = cluster.command("up").words(flags);
        if flags.contains("--operators-needed") {
            up = up.with("--credit-cap", format!("EUR={}", i64::MAX));
        }
        up.ok();
        cluster
    }

    /// A cluster that the test brings up itself, with `command("up")`.
    pub fn empty() -> Self {
        let (turn, dir) = (Turn::wait(), scratch());
        let folder = dir.path().to_owned();
        let deadline = Deadline::then(move || {
            eprintln!("the test has hung, so its processes are killed");
            describe(&folder);
            kill_all_in(&folder);
        });
        Self {
            _ports: HeldPorts::of(dir.path().to_owned()),
            dir,
            deadline,
            _turn: turn,
        }
    }

    /// `kedge cluster WORDS --dir D`.
    pub fn command(&self, words: &str) -> Kedge {
        kedge("cluster").words(words).with("--dir", self.dir())
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn identity(&self) -> PathBuf {
        self.dir().join("service.pem")
    }

    pub fn nodes(&self) -> Vec<Node> {
        let listing = std::fs::read(self.dir().join("cluster.json")).unwrap();
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        Vec::deserialize(&listing["nodes"]).unwrap()
    }

    pub fn node(&self, name: &str) -> Node {
        let mut nodes = self.nodes().into_iter();
        nodes.find(|node| node.name == name).expect(name)
    }

    pub fn replicas(&self) -> Vec<Node> {
        let nodes = self.nodes().into_iter();
        nodes.filter(|node| node.role == "replica").collect()
    }

    pub fn keepers(&self) -> Vec<Node> {
        let nodes = self.nodes().into_iter();
        nodes.filter(|node| node.role == "keeper").collect()
    }

    /// Those that answer reads, which keepers do not.
    pub fn servers(&self) -> Vec<Node> {
        let nodes = self.nodes().into_iter();
        nodes.filter(|node| node.role != "keeper").collect()
    }

    /// The operator, trusting today's identity. Ask again after a recovery.
    pub fn operator(&self) -> Caller {
        Caller::new(&self.identity(), &self.dir().join("operator"))
    }

    /// A bank, such as `bank01`, trusting today's identity. Ask again after a recovery.
    pub fn bank(&self, name: &str) -> Caller {
        Caller::new(&self.identity(), &self.dir().join("banks").join(name))
    }

    /// The node's `/v1/status`, if it answers.
    pub fn status(&self, node: &Node) -> Option<Value> {
        let reply = self.operator().get(&node.url, "/v1/status").ok()?;
        (reply.status == 200).then(|| reply.json())
    }

    /// Waits until the node is open, and gives its status.
    pub fn wait_open(&self, node: &Node) -> Value {
        eventually(&format!("{} is open", node.name), || {
            self.status(node).filter(|status| status["state"] == "open")
        })
    }

    /// Waits until the node is open, and has `seqno` on its disk.
    pub fn until_holds(&self, node: &Node, seqno: u64) {
        eventually(&format!("{} holds seqno {seqno}", node.name), || {
            let status = self.wait_open(node);
            (status["commit"].as_u64() >= Some(seqno) && status["unsynced"] == 0).then_some(())
        });
    }

    /// Waits until a replica leads.
    pub fn leader(&self) -> Node {
        let leads = |node: &Node| {
            self.status(node)
                .is_some_and(|status| status["role"] == "leader" && status["state"] == "open")
        };
        eventually("a leader", || self.replicas().into_iter().find(leads))
    }

    /// Waits until every replica is open, holds all history, and has committed and synced the same.
    pub fn settle(&self) {
        let replicas = self.replicas();
        eventually("the replicas agree", || {
            let statuses: Vec<_> = replicas.iter().map(|node| self.wait_open(node)).collect();
            let current = |status: &Value| {
                status["commit"] == statuses[0]["commit"]
                    && status["unsynced"].as_u64().unwrap_or(0) == 0
                    && status["history_complete"] == true
            };
            statuses.iter().all(current).then_some(())
        });
    }

    /// The same, until each log also has the block that signs that commit point. It comes a moment
    /// later, and a recovery from a log without it offers a greater loss.
    pub fn settle_signed(&self) {
        self.settle();
        for node in self.replicas() {
            eventually("the commit point is signed", || {
                let log = self.log_of(&node)?;
                let signed = signed_commit(log.entries(), &log.head().key);
                let last = log.entries().rev().find_map(Entry::block);
                last.is_none_or(|it| it.last() <= signed).then_some(())
            });
        }
    }

    /// Empties every keeper's disk, and starts it again. The last resort takes them for its new ones.
    pub fn lose_keepers(&self) {
        let keepers = self.keepers();
        keepers.iter().for_each(Node::kill);
        for keeper in &keepers {
            keeper.empty_disk();
            // With no ledger, it obeys only the operator whose certificate lies beside it.
            let [from, to] = [self.dir(), keeper.machine()].map(|it| it.join("operator.pem"));
            std::fs::copy(from, to).unwrap();
        }
        self.start(&keepers);
    }

    /// Runs `body` while no keeper answers. Otherwise a client finds the service through them.
    pub fn while_keepers_are_paused<T>(&self, body: impl FnOnce() -> T) -> T {
        let signal = |signal| self.keepers().iter().for_each(|node| node.signal(signal));
        signal(Signal::STOP);
        let result = body();
        signal(Signal::CONT);
        result
    }

    /// The keepers stop for good, and three new ones start, which obey the folder's present operator.
    pub fn replace_keepers(&self) {
        for keeper in self.keepers() {
            keeper.kill();
            std::fs::remove_file(keeper.machine().join("node.toml")).unwrap();
        }
        (0..3).for_each(|_| _ = self.command("add --keeper").ok());
    }

    /// Of three keepers, kills one and restarts another. A recovery then needs `--disks-intact`.
    pub fn leave_a_bare_majority_of_keepers(&self) {
        let keepers = self.keepers();
        keepers[..2].iter().for_each(Node::kill);
        self.start(&keepers[1..2]);
    }

    /// Copies the stopped keepers' whole machines, and gives the function that kills them and puts
    /// those copies back. They cannot tell that from a restart.
    pub fn image_keepers(&self) -> impl FnOnce() + use<'_> {
        let images = Vec::from_iter(self.keepers().iter().map(|node| Backup::of(node.machine())));
        move || {
            self.keepers().iter().for_each(Node::kill);
            (images.iter().zip(self.keepers()))
                .for_each(|(image, node)| image.restore(node.machine()));
        }
    }

    /// Leaves one replica's disk and no keeper's, and gives the command that accepts the loss.
    pub fn lose_all_but_one(&self) -> String {
        self.settle_signed();
        self.crash();
        let replicas = self.replicas();
        replicas[1..].iter().for_each(Node::empty_disk);
        self.lose_keepers();
        // From the disk, since the service may add a record of its own up to the last moment.
        let log = self.log_of(&replicas[0]).unwrap();
        let last = signed_commit(log.entries(), &log.head().key);
        format!("recover --without-keepers --accept-loss-after {last}")
    }

    fn log_of(&self, node: &Node) -> Option<Tail> {
        let anchor = Anchor::from_pem(&std::fs::read(self.identity()).unwrap()).unwrap();
        Tail::read(&LocalDisk::new(&node.data), &anchor.fingerprint()).ok()?
    }

    pub fn start(&self, nodes: &[Node]) {
        let names = nodes.iter().map(|node| &node.name);
        names.fold(self.command("start"), Kedge::arg).ok();
    }

    pub fn start_with_keepers(&self, nodes: &[Node]) {
        self.start(&[nodes, &self.keepers()].concat());
    }

    /// Kills every node at once.
    pub fn crash(&self) {
        let nodes = self.nodes();
        nodes.iter().for_each(|node| node.signal(Signal::KILL));
        nodes.iter().for_each(Node::wait_gone);
    }

    /// Copies today's certificate to a file of that name, to use after later recoveries.
    pub fn save_identity(&self, name: &str) -> PathBuf {
        let copy = self.dir().join(name);
        std::fs::copy(self.identity(), &copy).unwrap();
        copy
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let (is_in_time, has_failed) = (self.deadline.meet(), std::thread::panicking());
        if has_failed && is_in_time {
            describe(self.dir());
        }
        self.command("down").output();
        assert!(is_in_time || has_failed, "the test hung");
    }
}

/// Prints what `kedge status` tells the operator whose folder this is.
pub fn print_status(folder: &Path) {
    let status = kedge("status --timeout 5").with("--dir", folder).output();
    let [report, refusal] = [&status.stdout, &status.stderr].map(|it| String::from_utf8_lossy(it));
    eprintln!("--- status\n{report}{refusal}");
}

/// Prints the status of the cluster in `folder`, and the end of each node's log.
fn describe(folder: &Path) {
    print_status(folder);
    for log in files_under(&folder.join("logs")) {
        let text = std::fs::read_to_string(&log).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        let end = lines[lines.len().saturating_sub(25)..].join("\n");
        eprintln!("--- {}\n{end}", log.display());
    }
}

/// Kills the nodes and commands that were given `folder`, or a file in it.
fn kill_all_in(folder: &Path) {
    let processes = std::fs::read_dir("/proc").unwrap().flatten();
    let pids = processes.filter_map(|process| process.file_name().to_str()?.parse().ok());
    for pid in pids.filter(|&pid| arguments_of(pid).iter().any(|it| it.starts_with(folder))) {
        let _ = kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL);
    }
}

fn arguments_of(pid: i32) -> Vec<PathBuf> {
    let line = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let arguments = line.split(|&byte| byte == 0);
    arguments.map(|it| OsStr::from_bytes(it).into()).collect()
}

impl Node {
    /// The folder with its keys and notes, and its data directory.
    pub fn machine(&self) -> &Path {
        self.data.parent().unwrap()
    }

    /// A node that has ended is not signalled, since its pid may be another process's by now.
    pub fn signal(&self, signal: Signal) {
        let pid = Pid::from_raw(self.pid).unwrap();
        let sent = self.is_running() && kill_process(pid, signal).is_ok();
        assert!(
            sent || signal == Signal::KILL,
            "{} is not running",
            self.name
        );
        if signal == Signal::STOP {
            // Its other threads go on answering until the one that got the signal has a core.
            eventually("the node is paused", || self.is_paused().then_some(()));
        }
    }

    fn is_paused(&self) -> bool {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid)).unwrap();
        (threads.flatten())
            .flat_map(|thread| std::fs::read_to_string(thread.path().join("status")))
            .all(|status| status.contains("\nState:\tT"))
    }

    /// Sends SIGKILL, and waits until the process has let go of its files.
    pub fn kill(&self) {
        self.signal(Signal::KILL);
        self.wait_gone();
    }

    pub fn wait_gone(&self) {
        let presence = std::fs::File::open(self.data.with_file_name("running.lock")).unwrap();
        eventually("the node is gone", || {
            let holder = fcntl_getlk(&presence, &FlockType::WriteLock.into()).unwrap();
            (holder.is_none() && !self.is_running()).then_some(())
        });
    }

    /// Whether the pid is that of a process which runs from this node's folder.
    pub fn is_running(&self) -> bool {
        arguments_of(self.pid).contains(&self.data.with_file_name("node.toml"))
    }
}

/// Leave to run a cluster. There is one for every four cores.
struct Turn;

static RUNNING: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

impl Turn {
    fn wait() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let mut running = RUNNING.lock();
        FREED.wait_while(&mut running, |running| *running >= cores.div_ceil(4));
        *running += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock() -= 1;
        FREED.notify_one();
    }
}
