//! One machine with one disk, and the real replica or keeper that runs on it.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use kedge_api::service::{Readiness, Status};
use kedge_books::Member;
use kedge_node::host::Setup;
use kedge_node::replica::Replica;
use kedge_peer::Stream;
use kedge_protocol::Refusal;
use kedge_store::{Archive, MemoryDisk};
use kedge_trust::{Anchor, Code, Fingerprint, Time};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;

use super::keys::{Certificate, MemoryVault};
use super::network::{Files, Listener, Net};
use super::node::Node;
use super::process::{Outcome, Process, Task};
use super::{OPERATOR, TICK};

thread_local! {
    static DISK_DELAY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// That of the machine which is running just now.
pub fn disk_delay() -> Duration {
    DISK_DELAY.get()
}

pub struct Machine<N = Replica> {
    pub member: Member,
    /// The secret of its own key. The released disks came without theirs, so those sign nothing valid.
    pub own_seed: [u8; 32],
    pub disk: MemoryDisk,
    pub vault: Arc<MemoryVault>,
    pub certificate: Arc<Certificate>,
    /// How far its clock moves in one tick of the world's.
    pub clock_rate: Duration,
    /// What each piece of its blocking work takes beyond the usual.
    pub disk_delay: Duration,
    /// Whether the test has damaged or removed any of its snapshots or their files.
    pub is_tampered: bool,
    /// Whether it stays off, whoever starts it.
    pub is_shelved: bool,
    /// The key in its `operator.pem`.
    pub operator: Fingerprint,
    /// By how many milliseconds its time of day is wrong.
    clock_error: Arc<AtomicI64>,
    holds: bool,
    surroundings: Surroundings,
    random: StdRng,
    running: Option<Running<N>>,
    /// Some other program, in the node's place.
    impostor: Option<Process>,
}

/// What all machines share.
#[derive(Clone)]
pub struct Surroundings {
    pub net: Net,
    /// The true time of day, in milliseconds.
    pub time: Arc<AtomicU64>,
    pub members: Vec<Member>,
    pub archive: Option<Arc<Archive>>,
    pub disk_budget: Option<u64>,
}

struct Running<N> {
    node: Arc<N>,
    /// Ends when the process would exit by itself, with the reason if it failed.
    exit: Task<Option<Refusal>>,
    /// For how long it has been paused, if it is.
    paused: Option<Duration>,
    is_stopping: bool,
    process: Process,
}

fn files_of(node: Arc<impl Node>) -> Files {
    Arc::new(move |key, call| node.answer_in_place(key, call))
}

impl<N: Node> Machine<N> {
    pub fn new(member: Member, anchor: Anchor, surroundings: Surroundings, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        surroundings.net.plug_in(&member);
        Self {
            own_seed: member.key.0,
            member,
            disk: MemoryDisk::new(random.random()),
            vault: Arc::new(MemoryVault::new(random.random())),
            certificate: Arc::new(Certificate::new(anchor)),
            clock_rate: TICK,
            disk_delay: Duration::ZERO,
            is_tampered: false,
            is_shelved: false,
            operator: OPERATOR,
            clock_error: Arc::default(),
            holds: false,
            surroundings,
            random,
            running: None,
            impostor: None,
        }
    }

    /// Starts the node, or lets it go on if it is paused.
    pub fn start(&mut self) {
        let _span = self.span();
        if self.is_shelved {
            return;
        }
        if let Some(running) = &mut self.running {
            (self.surroundings.net)
                .answer_for_files(self.member.key, Some(files_of(running.node.clone())));
            return running
                .paused
                .take()
                .into_iter()
                .for_each(|span| running.process.jump(span));
        }
        let (process, setup) = (Process::new(self.random.random()), self.setup());
        let node = process.call(|| N::start(setup)).expect("it starts");
        let (accept, mut callers) = mpsc::unbounded_channel();
        (self.surroundings.net).listen(
            self.member.key,
            Some(Listener {
                accept,
                files: Some(files_of(node.clone())),
            }),
        );
        let (serving, failing) = (node.clone(), node.clone());
        process.spawn(async move {
            while let Some((key, stream)) = callers.recv().await {
                let node = serving.clone();
                tokio::spawn(async move { node.serve_peer(key, stream).await });
            }
        });
        self.running = Some(Running {
            node,
            exit: process.spawn(async move { Some(failing.failed().await) }),
            paused: None,
            is_stopping: false,
            process,
        });
    }

    /// Starts the node so that it does nothing until a recovery fences it.
    pub fn start_on_hold(&mut self) {
        self.holds = true;
        self.start();
        self.holds = false;
    }

    fn setup(&mut self) -> Setup {
        let Surroundings {
            net,
            time,
            members,
            archive,
            disk_budget,
        } = self.surroundings.clone();
        let (error, random) = (
            self.clock_error.clone(),
            Mutex::new(StdRng::from_rng(&mut self.random)),
        );
        Setup {
            secret: [0; 32],
            name: self.member.name.clone(),
            key: self.member.key,
            own_key: kedge_trust::OwnKey::from_seed(self.own_seed),
            spki: kedge_trust::ServiceKey::from_seed(self.own_seed)
                .public()
                .spki()
                .to_vec(),
            hosts: vec![self.member.name.clone()],
            operator: self.operator,
            other_operators: Vec::new(),
            peers: members
                .into_iter()
                .filter(|peer| *peer != self.member)
                .collect(),
            disk: Arc::new(self.disk.clone()),
            archive,
            disk_budget,
            leader_timeout: Default::default(),
            import: None,
            drill: kedge_node::host::DrillRole::None,
            hold: self.holds,
            anchor: self.certificate.clone(),
            vault: self.vault.clone(),
            network: net.port(self.member.key),
            subscribe: kedge_mirror::Seeder::start,
            clock: Box::new(move || {
                Time::from_millis(
                    time.load(Relaxed)
                        .saturating_add_signed(error.load(Relaxed)),
                )
            }),
            entropy: Box::new(move || random.lock().random()),
            start: self.random.random(),
        }
    }

    /// Kills the node, and uses its key to do `work` and to `serve` each caller.
    pub fn run_instead<F>(
        &mut self,
        work: impl Future<Output: Send> + Send + 'static,
        serve: impl Fn(Stream) -> F + Send + 'static,
    ) where
        F: Future<Output: Send> + Send + 'static,
    {
        self.kill();
        let (process, (accept, mut callers)) = (
            Process::new(self.random.random()),
            mpsc::unbounded_channel(),
        );
        (self.surroundings.net).listen(
            self.member.key,
            Some(Listener {
                accept,
                files: None,
            }),
        );
        process.spawn(work);
        process.spawn(async move {
            while let Some((_, stream)) = callers.recv().await {
                tokio::spawn(serve(stream));
            }
        });
        self.impostor = Some(process);
    }

    /// Asks the node to stop, which takes it a moment.
    pub fn stop(&mut self) {
        if let Some(running) = &mut self.running {
            let node = running.node.clone();
            running.is_stopping = true;
            running.exit = running.process.spawn(async move {
                node.stop().await;
                None
            });
        }
    }

    pub fn kill(&mut self) {
        self.surroundings.net.listen(self.member.key, None);
        self.running = None;
        self.disk = self.disk.restart();
    }

    pub fn lose_power(&mut self) {
        self.kill();
        self.disk = self.disk.power_loss();
        let silence = Duration::from_millis(self.random.random_range(0..4000));
        self.surroundings.net.sever(self.member.key, silence);
    }

    pub fn shelve(&mut self) {
        self.lose_power();
        self.is_shelved = true;
    }

    pub fn pause(&mut self) {
        if let Some(running) = &mut self.running {
            running.paused.get_or_insert_default();
            self.surroundings
                .net
                .answer_for_files(self.member.key, None);
        }
    }

    /// Kills the node, and puts another disk in the machine.
    pub fn swap_disk(&mut self, disk: MemoryDisk) {
        self.kill();
        self.disk = disk;
    }

    /// The same from an image of the whole machine, which leaves no mark of what came after it.
    pub fn put_back(&mut self, disk: MemoryDisk) {
        self.swap_disk(disk);
        self.vault.forget_marks();
    }

    /// Nothing is left but the machine's own key and its settings.
    pub fn wipe(&mut self) {
        self.lose_power();
        self.empty_disk();
        self.vault = Arc::new(MemoryVault::new(self.random.random()));
    }

    /// An image of the whole machine, which will join `net` when it is started.
    pub fn image(&mut self, net: Net) -> Self {
        let surroundings = Surroundings {
            net,
            ..self.surroundings.clone()
        };
        Self {
            own_seed: self.own_seed,
            disk: self.disk.backup(),
            vault: Arc::new(self.vault.image()),
            is_tampered: self.is_tampered,
            ..Self::new(
                self.member.clone(),
                self.certificate.get(),
                surroundings,
                self.random.random(),
            )
        }
    }

    pub fn empty_disk(&mut self) {
        let empty = MemoryDisk::new(self.random.random());
        self.swap_disk(empty);
    }

    /// Runs for one tick. A disk that was doomed to fail takes the power with it.
    pub fn step(&mut self) {
        let _span = self.span();
        self.impostor
            .iter()
            .for_each(|process| process.run_for(TICK));
        let Some(running) = &mut self.running else {
            return;
        };
        if let Some(paused) = &mut running.paused {
            return *paused += self.clock_rate;
        }
        DISK_DELAY.set(self.disk_delay);
        running.process.run_for(self.clock_rate);
        DISK_DELAY.take();
        if self.disk.has_failed() {
            tracing::info!("the power fails in mid-write");
            self.lose_power();
        } else if let Outcome::Done(failure) = running.exit.outcome() {
            let is_disk_fault = |failure: &Refusal| failure.is(Code::IoError);
            assert!(
                failure.as_ref().is_none_or(is_disk_fault),
                "{}: {failure:?}",
                self.member.name
            );
            tracing::info!("exits: {failure:?}");
            self.kill();
        }
    }

    pub fn set_clock_error(&self, millis: i64) {
        self.clock_error.store(millis, Relaxed);
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn is_stopping(&self) -> bool {
        matches!(&self.running, Some(running) if running.is_stopping)
    }

    pub fn status(&self) -> Option<Status> {
        self.read(N::status)
    }

    pub fn read<T>(&self, read: impl FnOnce(&N) -> T) -> Option<T> {
        let running = (self.running.as_ref()).filter(|running| running.paused.is_none())?;
        Some(running.process.call(|| read(&running.node)))
    }

    pub fn is_open_under(&self, anchor: &Anchor) -> bool {
        self.status().is_some_and(|status| {
            status.state == Readiness::Open && status.fingerprint == anchor.fingerprint()
        })
    }

    /// Hands the node a caller's request, unless no process is there to take it.
    pub fn request<F>(&self, work: impl FnOnce(Arc<N>) -> F) -> Option<Task<F::Output>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let running = self.running.as_ref()?;
        Some(running.process.spawn(work(running.node.clone())))
    }

    fn span(&self) -> impl Drop + use<N> {
        tracing::info_span!("", "{}", self.member.name).entered()
    }
}
