//! The service's machines, each in its place, and the operator's commands.
//!
//! It knows the program only by its command line and its files, so that it can run an earlier release.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use kedge_client::Client;
use kedge_client::wire::Status;
use kedge_commands::admin::folder::Folder;
use kedge_commands::client::connection::from_folder;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::bucket::Bucket;
use super::network::{Network, Place};
use super::{LONGEST_WAIT, places};

pub struct Machines<'a> {
    pub network: &'a Network,
    pub office: Folder,
    pub all: Vec<Machine>,
    program: PathBuf,
    /// Has `cluster.toml`, `office/`, `archive/` and `logs/`. Commands run here.
    home: PathBuf,
}

pub struct Machine {
    pub name: String,
    pub place: Place,
    pub url: String,
    process: Option<Child>,
}

impl Machine {
    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref()?.id()
    }
}

impl<'a> Machines<'a> {
    /// `settings` begin `cluster.toml`.
    pub fn new(
        network: &'a Network,
        program: PathBuf,
        home: &Path,
        settings: &str,
    ) -> anyhow::Result<Self> {
        fs::create_dir(home.join("logs"))?;
        fs::write(home.join("cluster.toml"), settings)?;
        Ok(Self {
            network,
            office: Folder::new(&home.join("office"))?,
            all: Vec::new(),
            program,
            home: home.into(),
        })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.home.join(name)
    }

    /// Adds a node in each of `places` to `cluster.toml`, and gives their names.
    pub fn describe(&mut self, role: &str, places: &[Place]) -> anyhow::Result<Vec<String>> {
        let mut file = File::options()
            .append(true)
            .open(self.path("cluster.toml"))?;
        let mut names = Vec::new();
        for &place in places {
            let others = self.all.iter().filter(|it| it.name.starts_with(role));
            let name = format!("{role}{}", others.count() + 1);
            let url = format!("https://{}:{}", place.address(), 7400 + self.all.len());
            let site = format!("region{}", place.0);
            writeln!(
                file,
                "\n[[{role}s]]\nname = {name:?}\nurl = {url:?}\nsite = {site:?}"
            )?;
            names.push(name.clone());
            self.all.push(Machine {
                name,
                place,
                url,
                process: None,
            });
        }
        Ok(names)
    }

    pub fn names(&self, is_wanted: impl Fn(&Machine) -> bool) -> Vec<String> {
        let wanted = self.all.iter().filter(|it| is_wanted(it));
        wanted.map(|it| it.name.clone()).collect()
    }

    pub fn start(&mut self, names: &[String]) -> anyhow::Result<()> {
        self.start_with(names, &[])
    }

    pub fn start_with(&mut self, names: &[String], flags: &[&str]) -> anyhow::Result<()> {
        for machine in self.all.iter_mut().filter(|it| names.contains(&it.name)) {
            let log = self.home.join(format!("logs/{}.log", machine.name));
            let log = File::options().append(true).create(true).open(log)?;
            let mut command = Command::new(&self.program);
            let settings = self.office.node(&machine.name).config();
            command.args(["node", "--config"]).arg(settings).args(flags);
            command.envs(Bucket::variables()).current_dir(&self.home);
            command.stdin(Stdio::piped()).stdout(Stdio::null());
            if machine.place == places::MIRRORS {
                command.envs([("TOKIO_WORKER_THREADS", "2"), ("RAYON_NUM_THREADS", "2")]);
            }
            self.network.door(machine.place)();
            let process = command.stderr(log).kill_on_drop(true).spawn();
            self.network.door(places::OFFICE)();
            machine.process = Some(process?);
        }
        Ok(())
    }

    pub async fn until_listening(&self, names: &[String]) -> anyhow::Result<()> {
        let listening = async {
            for machine in self.all.iter().filter(|it| names.contains(&it.name)) {
                let address = machine.url.trim_start_matches("https://");
                while TcpStream::connect(address).await.is_err() {
                    sleep(Duration::from_millis(10)).await;
                }
            }
        };
        Ok(timeout(LONGEST_WAIT, listening).await?)
    }

    pub fn signal(&self, names: &[String], signal: Signal) -> anyhow::Result<()> {
        let chosen = self.all.iter().filter(|it| names.contains(&it.name));
        let pid = |it: &Machine| Pid::from_raw(it.pid()?.cast_signed());
        Ok((chosen.filter_map(pid)).try_for_each(|pid| kill_process(pid, signal))?)
    }

    pub async fn kill(&mut self, names: &[String]) -> anyhow::Result<()> {
        self.signal(names, Signal::KILL)?;
        let chosen = self.all.iter_mut().filter(|it| names.contains(&it.name));
        for mut process in chosen.filter_map(|it| it.process.take()) {
            process.wait().await?;
        }
        Ok(())
    }

    /// Runs `kedge WORDS` in the office, and gives its report.
    pub async fn command(&self, words: &str) -> anyhow::Result<Value> {
        let mut command = Command::new(&self.program);
        command.args(words.split_whitespace()).arg("--json");
        command.envs(Bucket::variables());
        command.current_dir(&self.home).kill_on_drop(true);
        let output = command.output().await?;
        let [said, log] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        ensure!(
            output.status.success(),
            "`kedge {words}` failed: {said}{log}"
        );
        Ok(serde_json::from_str(&said)?)
    }

    /// A new client, by the office's files as they are now.
    pub fn operator(&self) -> anyhow::Result<Client> {
        Ok(Client::new(from_folder(&self.office, None)?)?.with_patience(LONGEST_WAIT))
    }

    /// Waits until each of these nodes has a status that `is_wanted`, and gives those.
    pub async fn until(
        &self,
        names: &[String],
        is_wanted: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<Vec<Status>> {
        let operator = self.operator()?;
        let watch = async |machine: &Machine| {
            let mut last = String::new();
            let wanted = async {
                loop {
                    match operator.status(&machine.url).await {
                        Ok(status) if is_wanted(&status) => break status,
                        Ok(status) => last = format!("{:?}: {:?}", status.role, status.message),
                        Err(error) => last = error.to_string(),
                    }
                    sleep(Duration::from_millis(100)).await;
                }
            };
            let wanted = timeout(LONGEST_WAIT, wanted).await;
            wanted.with_context(|| format!("{} is not ready: {last}", machine.name))
        };
        let chosen = self.all.iter().filter(|it| names.contains(&it.name));
        join_all(chosen.map(watch)).await.into_iter().collect()
    }
}
