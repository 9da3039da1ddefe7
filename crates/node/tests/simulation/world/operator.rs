//! The operator's machine: the newest certificate, and any number of recover commands.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_recovery::{self as recovery, Choices, Milestone, Plan, Refused};
use kedge_restore::Report;
use kedge_trust::{Anchor, Code, Fingerprint, Lineage};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::keys::Certificate;
use super::network::Net;
use super::process::{Outcome, Process, Task};
use super::{OPERATOR, TICK};

pub struct Operator {
    pub certificate: Arc<Certificate>,
    /// The key that the commands present.
    pub key: Fingerprint,
    /// Whether it has its changes and recoveries approved, unasked.
    pub gathers_approvals: bool,
    contacts: Vec<Member>,
    /// The keepers in its file.
    pub keepers: Vec<Member>,
    /// The keepers' word for each identity that was published to it.
    successions: Arc<Mutex<BTreeMap<Fingerprint, Lineage>>>,
    has_archive: bool,
    net: Net,
    random: StdRng,
    commands: Vec<Command>,
    /// Whether a command may have fenced an identity that no command has replaced since.
    is_unfinished: bool,
    /// The identities that a command with `--disks-intact` has adopted.
    attested: Arc<Mutex<Vec<Fingerprint>>>,
}

/// Names one run of the recover command.
#[derive(Clone, Copy)]
pub struct Run(usize);

pub type Ending = Result<recovery::Outcome, Refused>;

struct Command {
    running: Option<(Task<Ending>, Process)>,
    passed: Arc<Mutex<Vec<Milestone>>>,
    dies_after: Option<Milestone>,
    ending: Option<Ending>,
    /// Whether another command ran at the same time.
    has_rival: bool,
}

impl Operator {
    pub fn new(
        anchor: Anchor,
        contacts: Vec<Member>,
        has_archive: bool,
        net: Net,
        seed: u64,
    ) -> Self {
        Self {
            has_archive,
            certificate: Arc::new(Certificate::new(anchor)),
            key: OPERATOR,
            gathers_approvals: false,
            contacts,
            keepers: Vec::new(),
            successions: Arc::default(),
            net,
            random: StdRng::seed_from_u64(seed),
            commands: Vec::new(),
            is_unfinished: false,
            attested: Arc::default(),
        }
    }

    /// The plain recover command, with the newest certificate.
    pub fn plan(&mut self) -> Plan {
        let choices = Choices {
            from_files: [false, true][self.random.random_range(0..2)],
            ..Choices::default()
        };
        let (anchor, contacts) = (self.certificate.get(), self.contacts.clone());
        let successions = self.successions.clone();
        Plan {
            choices,
            keep: Arc::new(move |identity, note| {
                successions
                    .lock()
                    .extend(note.succession.clone().map(|it| (identity, it)));
                Ok(())
            }),
            keepers: self.keepers.clone(),
            without_archive: !self.has_archive,
            succession: self.successions.lock().get(&anchor.fingerprint()).cloned(),
            ..Plan::new(anchor, contacts, self.random.random())
        }
    }

    /// Starts a recover command, to be killed once it has passed `dies_after`.
    pub fn begin(&mut self, mut plan: Plan, dies_after: Option<Milestone>) -> Run {
        let passed = Arc::new(Mutex::new(Vec::new()));
        let log = passed.clone();
        let (attested, file) = (self.attested.clone(), self.certificate.clone());
        let says_disks_intact = plan.attestation.disks_intact;
        plan.passed = Arc::new(move |milestone| {
            let mut log = log.lock();
            let is_minted = log.ends_with(&[Milestone::Mint, Milestone::Record]);
            if milestone == Milestone::Publish && says_disks_intact && !is_minted {
                attested.lock().push(file.get().fingerprint());
            }
            log.push(milestone);
        });
        let (network, certificate) = (self.net.port(self.key), self.certificate.clone());
        let process = Process::new(self.random.random());
        let task =
            process.spawn(async move { recovery::recover(plan, network, &*certificate).await });
        let has_rival = self.is_busy();
        for rival in self
            .commands
            .iter_mut()
            .filter(|other| other.running.is_some())
        {
            rival.has_rival = true;
        }
        self.is_unfinished = true;
        self.commands.push(Command {
            running: Some((task, process)),
            passed,
            dies_after,
            ending: None,
            has_rival,
        });
        Run(self.commands.len() - 1)
    }

    pub fn kill_all(&mut self) {
        self.commands
            .iter_mut()
            .for_each(|command| command.running = None);
    }

    pub fn is_busy(&self) -> bool {
        self.commands
            .iter()
            .any(|command| command.running.is_some())
    }

    pub fn is_unfinished(&self) -> bool {
        self.is_unfinished
    }

    /// How the command ended, unless it is running or was killed.
    pub fn ending(&self, run: Run) -> Option<&Ending> {
        self.commands[run.0].ending.as_ref()
    }

    /// The same in short.
    pub fn result(&self, run: Run) -> Option<Result<&Report, &Refusal>> {
        let ending = self.ending(run)?.as_ref();
        Some(ending.map(|it| &it.report).map_err(|why| &why.refusal))
    }

    /// Whether the command got as far as sending its fence.
    pub fn has_fenced(&self, run: Run) -> bool {
        !self.commands[run.0].passed.lock().is_empty()
    }

    /// How many commands ran to their end and opened a service.
    pub fn recoveries(&self) -> usize {
        let opened = |command: &&Command| matches!(command.ending, Some(Ok(_)));
        self.commands.iter().filter(opened).count()
    }

    /// Whether `identity` was adopted on the operator's word, which no replica signs for.
    pub fn adopted_on_its_word(&self, identity: Fingerprint) -> bool {
        self.attested.lock().contains(&identity)
    }

    pub fn step(&mut self) {
        for (number, command) in self.commands.iter_mut().enumerate() {
            let _span = tracing::info_span!("", "recover{number}").entered();
            if command.step() {
                self.is_unfinished = false;
            }
        }
    }
}

impl Command {
    /// Returns whether the command has just opened a service that no rival can have fenced.
    fn step(&mut self) -> bool {
        let Some((task, process)) = &mut self.running else {
            return false;
        };
        process.run_for(TICK);
        if let Outcome::Done(result) = task.outcome() {
            tracing::info!("ends: {:?}", result.as_ref().map(|it| it.report.seqno));
            let is_denied = |Refused { refusal, .. }: &Refused| {
                matches!(
                    refusal.code,
                    Code::ReceiptInvalid | Code::ReceiptNotInLedger
                )
            };
            assert!(!result.as_ref().is_err_and(is_denied), "P1: {result:?}");
            let is_settled = result.is_ok() && !self.has_rival;
            (self.running, self.ending) = (None, Some(result));
            return is_settled;
        }
        if self
            .dies_after
            .is_some_and(|last| self.passed.lock().contains(&last))
        {
            tracing::info!("is killed");
            self.running = None;
        }
        false
    }
}
