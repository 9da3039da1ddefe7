//! Real mirrors and seeders around one [`Ledger`].

use std::sync::Arc;
use std::time::Duration;

use kedge_api::feed::Subscriber;
use kedge_api::query::ReadState;
use kedge_api::service::{Readiness, Service};
use kedge_books::Member;
use kedge_protocol::{AnchorFile, Refusal};
use kedge_store::MemoryDisk;
use kedge_trust::{Anchor, Fingerprint, ServiceKey};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::ledger::{Ledger, SNAPSHOT_EVERY, account};
use super::network::{Port, Through, Wires};
use crate::{Mirror, MirrorNode, Seeder, Setup};

pub struct Fleet {
    pub ledger: Arc<Ledger>,
    pub wires: Wires,
    pub replicas: Vec<Member>,
    pub mirrors: Vec<Member>,
    pub seeders: Vec<(Arc<Seeder>, Arc<Port>)>,
}

/// One start of a mirror. Dropping it is a crash.
pub struct Running {
    pub node: Arc<MirrorNode>,
    /// Under the identity that it started with.
    pub mirror: Arc<Mirror>,
    pub port: Arc<Port>,
    pub disk: Arc<MemoryDisk>,
}

struct Given(Anchor);

impl AnchorFile for Given {
    fn read(&self) -> Result<Anchor, Refusal> {
        Ok(self.0.clone())
    }

    fn check_replaceable(&self) -> Result<(), Refusal> {
        Ok(())
    }

    fn replace(&self, _: &[Fingerprint], _: &Anchor) -> Result<(), Refusal> {
        unreachable!("this ledger signs no succession")
    }
}

fn spki(role: &str, number: usize) -> Vec<u8> {
    ServiceKey::from_seed(*blake3::hash(format!("{role}{number}").as_bytes()).as_bytes())
        .public()
        .spki()
}

fn members(role: &str, count: usize) -> Vec<Member> {
    let member = |number| Member {
        name: format!("{role}{number}"),
        url: format!("https://{role}{number}.test:1"),
        key: Fingerprint::of_spki(&spki(role, number)),
    };
    (0..count).map(member).collect()
}

impl Fleet {
    /// The replicas run; the mirrors are only admitted.
    pub fn new(replicas: usize, mirrors: usize) -> Self {
        let (replicas, mirrors) = (members("replica", replicas), members("mirror", mirrors));
        let ledger = Ledger::new(&replicas, &mirrors);
        let mut fleet = Self {
            ledger,
            wires: Wires::default(),
            replicas,
            mirrors,
            seeders: Vec::new(),
        };
        fleet.start_replicas();
        fleet
    }

    pub fn start_replicas(&mut self) {
        let start = |replica: &Member| {
            let (seeder, port) = (self.ledger.seeder(), self.wires.plug(replica.key));
            let (serving, ledger) = (seeder.clone(), self.ledger.clone());
            port.listen(move |key, stream| {
                let (seeder, ledger) = (serving.clone(), ledger.clone());
                async move { seeder.serve(ledger, key, stream).await }
            });
            (seeder, port)
        };
        self.seeders = self.replicas.iter().map(start).collect();
    }

    pub fn start(&self, number: usize) -> Running {
        self.start_with(number, Arc::new(MemoryDisk::new(0)), self.replicas.clone())
    }

    pub fn start_all(&self) -> Vec<Running> {
        (0..self.mirrors.len())
            .map(|number| self.start(number))
            .collect()
    }

    /// Crashes a mirror and starts it on the same disk.
    pub fn restart(&self, number: usize, running: Running) -> Running {
        let disk = Arc::new(running.disk.restart());
        drop(running);
        self.start_with(number, disk, self.replicas.clone())
    }

    pub fn start_with(&self, number: usize, disk: Arc<MemoryDisk>, peers: Vec<Member>) -> Running {
        let port = self.wires.plug(self.mirrors[number].key);
        let node = MirrorNode::start(
            Setup {
                name: self.mirrors[number].name.clone(),
                spki: spki("mirror", number),
                network: Arc::new(Through(port.clone())),
                disk: disk.clone(),
                key_folder: disk.clone(),
                named_by_root: None,
                peers,
            },
            Arc::new(Given(self.ledger.anchor())),
        );
        let node = node.unwrap();
        let (serving, mirror) = (node.clone(), node.mirror());
        port.listen(move |key, stream| {
            let mirror = serving.clone();
            async move { mirror.serve_peer(key, stream).await }
        });
        Running {
            node,
            mirror,
            port,
            disk,
        }
    }

    /// Pays ten times a second, with a snapshot about every `period`, until dropped.
    pub fn flow(&self, period: Duration) -> AbortOnDropHandle<()> {
        let ledger = self.ledger.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                sleep(period / 5).await;
                ledger.pay(SNAPSHOT_EVERY / 5);
            }
        }))
    }

    pub fn snapshot_bytes_seeded(&self) -> u64 {
        self.seeders
            .iter()
            .map(|(seeder, _)| seeder.served().snapshot_bytes)
            .sum()
    }

    /// Waits for the mirrors to open, and then checks that each reads a payment made just before,
    /// and holds a state with a digest that the ledger had.
    pub async fn all_current(&self, running: &[Running], within: Duration) {
        assert_eq!(self.alarms_once_current(running, within).await, [""; 0]);
    }

    pub async fn alarms_once_current(&self, running: &[Running], within: Duration) -> Vec<String> {
        let mut alarms = Vec::new();
        until(within, "every mirror opens", || {
            running.iter().all(Running::is_open)
        })
        .await;
        self.ledger.pay(SNAPSHOT_EVERY);
        for one in running {
            let least = self.ledger.balance(&account(0));
            let read = one.balance(&account(0)).await.unwrap();
            assert!((least..=self.ledger.balance(&account(0))).contains(&read));
            let status = one.mirror.status();
            assert!(
                self.ledger
                    .snapshots()
                    .contains(&status.snapshot_seqno.zip(status.snapshot_digest).unwrap())
            );
            alarms.extend(status.alarms);
        }
        alarms
    }
}

impl Running {
    pub fn is_open(&self) -> bool {
        self.mirror.status().state == Readiness::Open
    }

    /// A linearizable read.
    pub async fn balance(&self, id: &str) -> Result<i64, Refusal> {
        self.node.refresh().await?;
        let applied = self.mirror.books.applied().unwrap();
        Ok(applied.read(|view| view.account(id).unwrap().balance).await)
    }

    /// How much of its snapshot the mirror has, from 0 to 1.
    pub fn fetched(&self) -> f64 {
        let newest = self.mirror.swarm.stock.newest();
        newest.map_or(0.0, |held_snapshot| {
            held_snapshot.bytes_held() as f64 / held_snapshot.bytes() as f64
        })
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.port.kill();
        self.node.stop();
    }
}

/// Time is virtual, so a limit is a property of the protocol and not of the machine.
pub async fn until(within: Duration, what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + within;
    while !holds() {
        assert!(Instant::now() < deadline, "not within {within:?}: {what}");
        sleep(Duration::from_millis(20)).await;
    }
}
