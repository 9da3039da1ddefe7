//! The operator's machine: the newest certificate, and any number of recover commands.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_recovery::{self as recovery, Choices, Kind, Milestone, Plan, Publication, Refused};
use kedge_restore::Report;
use kedge_trust::{Anchor, Code, Fingerprint, OwnKey};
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
    /// Whether it passes `--without-keepers`. It stops once a command has succeeded.
    pub takes_the_last_resort: bool,
    /// What its folder keeps of each identity that was published to it.
    notes: Arc<Mutex<BTreeMap<Fingerprint, Publication>>>,
    has_archive: bool,
    net: Net,
    random: StdRng,
    commands: Vec<Command>,
    /// Whether a command may have fenced an identity that no command has replaced since.
    is_unfinished: bool,
}

pub fn operator_key() -> OwnKey {
    OwnKey::from_seed([50; 32])
}

pub fn kind(is_last_resort: bool) -> Kind {
    match is_last_resort {
        true => Kind::LAST_RESORT,
        false => Kind::ThroughKeepers,
    }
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
            takes_the_last_resort: false,
            notes: Arc::default(),
            net,
            random: StdRng::seed_from_u64(seed),
            commands: Vec::new(),
            is_unfinished: false,
        }
    }

    /// The plain recover command, with the newest certificate. Only the last resort must be repeated
    /// from the same folder, so no other is told what a killed run has left to report.
    pub fn plan(&mut self) -> Plan {
        let choices = Choices {
            from_files: [false, true][self.random.random_range(0..2)],
            ..Choices::default()
        };
        let (anchor, contacts) = (self.certificate.get(), self.contacts.clone());
        let (notes, succession) = (self.notes.clone(), self.note_on(&anchor).succession);
        let mut plan = Plan {
            choices,
            keep: Arc::new(move |identity, note| {
                notes.lock().insert(identity, note.clone());
                Ok(())
            }),
            keepers: self.keepers.clone(),
            kind: kind(self.takes_the_last_resort),
            without_archive: !self.has_archive,
            succession,
            ..Plan::new(anchor, contacts, self.random.random())
        };
        if self.takes_the_last_resort {
            self.recall(&mut plan);
        }
        plan
    }

    /// Tells `plan` what a killed run has left in the folder.
    pub fn recall(&self, plan: &mut Plan) {
        let note = self.note_on(&plan.anchor);
        (plan.unreported, plan.opening) = (note.unreported, note.opening);
    }

    fn note_on(&self, anchor: &Anchor) -> Publication {
        let note = self.notes.lock().get(&anchor.fingerprint()).cloned();
        note.unwrap_or_default()
    }

    /// Starts a recover command, to be killed once it has passed `dies_after`.
    pub fn begin(&mut self, mut plan: Plan, dies_after: Option<Milestone>) -> Run {
        let passed = Arc::new(Mutex::new(Vec::new()));
        let log = passed.clone();
        plan.passed = Arc::new(move |milestone| log.lock().push(milestone));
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

    pub fn has_passed(&self, run: Run, milestone: Milestone) -> bool {
        self.commands[run.0].passed.lock().contains(&milestone)
    }

    /// How many commands ran to their end and opened a service.
    pub fn recoveries(&self) -> usize {
        let opened = |command: &&Command| matches!(command.ending, Some(Ok(_)));
        self.commands.iter().filter(opened).count()
    }

    pub fn step(&mut self) {
        for (number, command) in self.commands.iter_mut().enumerate() {
            let _span = tracing::info_span!("", "recover{number}").entered();
            if let Some(outcome) = command.step() {
                (self.is_unfinished, self.takes_the_last_resort) = (false, false);
                self.keepers.retain(|it| !outcome.lost.contains(&it.name));
                for note in self.notes.lock().values_mut() {
                    (note.unreported, note.opening) = (None, None);
                }
            }
        }
    }
}

impl Command {
    /// Gives the outcome if the command has just opened a service that no rival can have fenced.
    fn step(&mut self) -> Option<&recovery::Outcome> {
        let (task, process) = self.running.as_mut()?;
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
            self.running = None;
            let outcome = self.ending.insert(result).as_ref().ok();
            return outcome.filter(|_| !self.has_rival);
        }
        if self
            .dies_after
            .is_some_and(|last| self.passed.lock().contains(&last))
        {
            tracing::info!("is killed");
            self.running = None;
        }
        None
    }
}
