//! `kedge init`, `node` and `recover`, used as the runbook says. Each folder stands for a machine.

mod archive;
mod office;
mod recovery;
mod spares;
mod systemd;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{
    Backup, Caller, Cluster, Kedge, Node, Witness, eventually, kedge, print_status, scratch,
};

/// A service whose nodes are this test's own children.
struct Site {
    nodes: BTreeMap<usize, Child>,
    urls: Vec<String>,
    keepers: Vec<Child>,
    /// More lines for the description of the cluster.
    settings: String,
    /// Lends its folder, its turn, and the ports that its stopped nodes were given.
    lender: Cluster,
}

impl Site {
    fn new(machines: usize) -> Self {
        let lender = Cluster::up(&format!("--replicas {machines} --keepers 3 --banks 0"));
        lender.command("down").ok();
        let urls = lender.replicas().into_iter().map(|node| node.url).collect();
        Self {
            nodes: BTreeMap::new(),
            urls,
            keepers: Vec::new(),
            settings: String::new(),
            lender,
        }
    }

    fn office(&self) -> PathBuf {
        self.lender.dir().join("the operator's")
    }

    fn machine(&self, number: usize) -> PathBuf {
        self.lender.dir().join(format!("machine {number}"))
    }

    /// Runs `kedge init` for the machines `numbers`, moves their folders there, and starts them.
    fn prepare(&mut self, flags: &str, numbers: std::ops::Range<usize>) {
        let mut text =
            "\u{feff}banks = ['bank01']\r\nsnapshot_every = 40\r\noperators_needed = 1\r\n"
                .to_owned()
                + &self.settings;
        for number in numbers.clone() {
            let url = &self.urls[number];
            let listen = url.trim_start_matches("https://");
            text += &format!(
                "[[replicas]]\r\nurl = '{url}'\r\nname = 'r{number}'\r\nlisten = '{listen}'\r\n"
            );
        }
        self.init(text, flags, numbers);
    }

    /// The same, for a description that lacks only the keepers.
    fn init(&mut self, mut text: String, flags: &str, numbers: std::ops::Range<usize>) {
        // The witness sends plain JSON.
        let top = text.find('\n').expect("it has lines") + 1;
        text.insert_str(top, "unsigned = ['all']\n");
        for Node { name, url, .. } in self.lender.keepers() {
            let listen = url.trim_start_matches("https://");
            text += &format!("[[keepers]]\nurl = '{url}'\nname = '{name}'\nlisten = '{listen}'\n");
        }
        let config = self.lender.dir().join("described.toml");
        fs::write(&config, text).unwrap();
        init(&config, &self.office()).words(flags).ok();
        if self.keepers.is_empty() {
            for (keeper, machine) in self.lender.keepers().iter().zip(self.keepers_machines()) {
                fs::rename(self.office().join("nodes").join(&keeper.name), machine).unwrap();
            }
            self.start_keepers();
        }
        for number in numbers {
            fs::rename(
                self.office().join(format!("nodes/r{number}")),
                self.machine(number),
            )
            .unwrap();
            self.start(number);
        }
    }

    fn start(&mut self, number: usize) {
        let node = self.spawn(&self.machine(number), &format!("r{number}"));
        self.nodes.insert(number, node);
    }

    fn spawn(&self, machine: &Path, name: &str) -> Child {
        let node = kedge("node").with("--config", machine.join("node.toml"));
        let log = self.lender.dir().join(format!("logs/{name}.log"));
        let log = fs::File::options().append(true).create(true).open(log);
        node.spawn_with_log(log.unwrap())
    }

    fn keepers_machines(&self) -> Vec<PathBuf> {
        let machine = |keeper: Node| self.lender.dir().join(format!("{}'s machine", keeper.name));
        self.lender.keepers().into_iter().map(machine).collect()
    }

    fn start_keepers(&mut self) {
        for (keeper, machine) in self.lender.keepers().iter().zip(self.keepers_machines()) {
            self.keepers.push(self.spawn(&machine, &keeper.name));
            until_listening(&keeper.url);
        }
    }

    fn kill_keepers(&mut self) {
        for mut keeper in self.keepers.drain(..) {
            keeper.kill().and_then(|()| keeper.wait()).unwrap();
        }
    }

    /// They start again with empty disks, and so are the last resort's new ones.
    fn lose_keepers(&mut self) {
        self.kill_keepers();
        for machine in self.keepers_machines() {
            Backup(BTreeMap::new()).restore(&machine.join("data"));
        }
        self.start_keepers();
    }

    fn stop(&mut self, number: usize, signal: Signal) -> Option<i32> {
        let mut node = self.nodes.remove(&number).unwrap();
        kill_process(Pid::from_child(&node), signal).unwrap();
        node.wait().unwrap().code()
    }

    fn destroy(&mut self, number: usize) {
        self.stop(number, Signal::KILL);
        fs::remove_dir_all(self.machine(number)).unwrap();
    }

    /// Waits until every node has synced `seqno`. A majority can acknowledge it while the rest start.
    fn until_all_hold(&self, seqno: u64) {
        let office = self.office();
        let operator = Caller::new(&office.join("service.pem"), &office.join("operator"));
        for &number in self.nodes.keys() {
            eventually("it is current", || {
                let status = operator.get(&self.urls[number], "/v1/status").ok()?.json();
                let is_synced = status["unsynced"].as_u64().unwrap_or(0) == 0;
                (status["state"] == "open" && status["commit"].as_u64() >= Some(seqno) && is_synced)
                    .then_some(())
            });
        }
    }

    /// `kedge recover`, once the nodes that were started listen.
    fn recover(&self, flags: &str) -> Kedge {
        for number in self.nodes.keys() {
            until_listening(&self.urls[*number]);
        }
        kedge("recover")
            .with("--config", self.office().join("operator.toml"))
            .words(flags)
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            print_status(&self.office());
        }
        for node in self.nodes.values_mut().chain(&mut self.keepers) {
            let _ = node.kill();
            let _ = node.wait();
        }
    }
}

fn until_listening(url: &str) {
    let address = url.trim_start_matches("https://");
    eventually("the node listens", || {
        std::net::TcpStream::connect(address).ok()
    });
}

fn init(config: &Path, dir: &Path) -> Kedge {
    kedge("init").with("--config", config).with("--dir", dir)
}

#[test]
fn a_service_is_recovered_onto_new_machines_and_outlives_the_old_ones() {
    let mut site = Site::new(6);
    site.prepare("", 0..3);
    let witness = Witness::at(&site.office(), site.urls[..3].to_vec());
    witness.pay(100);
    site.until_all_hold(witness.pay(5));

    assert_eq!(site.stop(0, Signal::TERM), Some(0));
    fs::remove_dir_all(site.machine(0)).unwrap();
    site.stop(1, Signal::KILL);
    site.start(1);
    site.prepare("--add", 3..6);
    assert_eq!(
        site.recover("--onto r3,r4,r9").refused().code,
        "unknown_node"
    );
    site.recover("--onto r3,r4,r5").ok();
    witness.move_to(site.urls[3..].to_vec());
    witness.pay(5);

    eventually("the new machines hold all history", || {
        let status = kedge("status")
            .with("--dir", site.office())
            .with("--url", site.urls[3..].join(","))
            .result()
            .ok()?;
        let nodes = status["nodes"].as_array()?.iter();
        let is_whole = |node: &&_| {
            let text = serde_json::Value::to_string(node);
            text.contains("\"history_complete\":true") && !text.contains("\"role\":\"keeper\"")
        };
        (nodes.filter(is_whole).count() == 3).then_some(())
    });
    site.destroy(1);
    site.destroy(2);
    site.recover("--full-replay").ok();
    witness.check();
}

#[test]
fn a_backup_alone_brings_the_service_back_once_the_loss_is_accepted() {
    let mut site = Site::new(6);
    site.prepare("", 0..3);
    let witness = Witness::at(&site.office(), site.urls[..3].to_vec());
    witness.pay(100);
    let last = witness.pay(5);
    let holder = (0..3).find_map(|number| {
        site.stop(number, Signal::TERM);
        let rehearse = kedge("rehearse").with("--data", site.machine(number).join("data"));
        let report = rehearse
            .with("--identity", site.office().join("service.pem"))
            .ok();
        report["seqno"]
            .as_u64()
            .filter(|&seqno| seqno >= last)
            .map(|seqno| (number, seqno))
    });
    let (holder, seqno) = holder.unwrap();
    let backup = Backup::of(&site.machine(holder).join("data"));
    for number in holder + 1..3 {
        site.destroy(number);
    }

    site.lose_keepers();
    site.prepare("--add", 3..6);
    site.stop(3, Signal::KILL);
    backup.restore(&site.machine(3).join("data"));
    site.start(3);
    let refusal = site.recover("--without-keepers --onto r3,r4,r5").refused();
    assert_eq!(refusal.code, "archive_unread", "{refusal:?}");
    let flags = "--without-keepers --onto r3,r4,r5 --without-archive";
    let refusal = site.recover(flags).refused();
    // The backup need not show that its last request was committed, and keeps it all the same.
    let (_, after) = refusal.message.rsplit_once("--accept-loss-after ").unwrap();
    assert!(
        (last - 5..=seqno).contains(&after.parse().unwrap()),
        "{refusal:?}"
    );
    let report = site
        .recover(&format!("{flags} --accept-loss-after {after}"))
        .ok();
    assert_eq!(report["seqno"], seqno);
    witness.move_to(site.urls[3..].to_vec());
    witness.pay(5);
    witness.check();
}

#[test]
fn init_takes_the_sample_file_and_never_replaces_a_service() {
    let (dir, hosts) = (scratch(), scratch());
    let sample = hosts.path().join("cluster.toml");
    fs::write(&sample, include_str!("../../../../deploy/cluster.toml")).unwrap();
    for number in 1..=5 {
        let key = hosts.path().join(format!("keeper{number}"));
        kedge("key").arg("new").arg(key).ok();
    }
    assert_eq!(
        init(&sample, dir.path()).ok()["nodes"]
            .as_array()
            .unwrap()
            .len(),
        17
    );
    let before = Backup::of(dir.path());
    assert_eq!(
        init(&sample, dir.path()).refused().code,
        "already_initialised"
    );
    assert_eq!(
        init(&sample, dir.path()).arg("--add").refused().code,
        "bad_settings"
    );
    assert!(before == Backup::of(dir.path()));
}

#[test]
fn a_misspelt_setting_stops_init_before_it_writes() {
    let dir = scratch();
    let config = dir.path().join("cluster.toml");
    fs::write(
        &config,
        "bank = []\n[[replicas]]\nname = 'a'\nurl = 'https://localhost:7400'",
    )
    .unwrap();
    let refusal = init(&config, &dir.path().join("out")).refused();
    assert_eq!(refusal.code, "bad_settings");
    assert!(
        refusal.message.contains("unknown field `bank`"),
        "{refusal:?}"
    );
    assert!(!dir.path().join("out").exists());
}
