//! The recover command as a state machine: events in, actions out, and no I/O.
//!
//! Every step carries the attempt's ballot, and those that are fenced record one successor only. The
//! order of the steps is the safety argument:
//!
//! 1. Look, and refuse where possible, before anything changes. A dry run ends here.
//! 2. Fence, so that the old service can release nothing more. Only then choose the history.
//! 3. Restore it on the new replicas.
//! 4. Mint a key and install its epoch, still closed.
//! 5. Record the new certificate until it is final.
//! 6. Publish the certificate to the operator.
//! 7. Open.
//!
//! The plan's [`Kind`](crate::Kind) says where the history comes from, and who records. Through
//! [`keepers`], they do both, and sign. Any other successor is recorded on every machine that was
//! fenced, and nobody signs for it.
//!
//! No step waits for more nodes than it needs. If one that it needs falls silent while others could
//! stand in, the machine begins a new attempt, exactly as a second run would.

mod archives;
mod choices;
mod choose;
mod conclude;
mod directory;
mod founders;
mod keepers;
mod last_resort;
mod links;
mod look;
mod mirrors;
mod refusals;
mod replace;
mod report;
mod search;
mod searchers;
mod successors;
mod unattended;
mod uncompared;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::SourceReport;
use kedge_protocol::steps::{
    Acceptance, Enlisted, Gap, KeeperRecord, KeeperRecorded, KeeperReport, KeptSuccessor, Lacking,
    LogEnd, Prepared, Rehearsed, Searched, Vacancy, Vitals,
};
use kedge_protocol::{Call, DiskReport, Minted, RecoveryStep, Refusal, Reply, Request};
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Checkpoint, Code, Fingerprint, Lineage, Signature, Signed};

use self::conclude::Concluding;
use self::directory::Recovered;
pub use self::replace::Fenced;
use self::search::Sources;
pub use self::unattended::Unattended;
use crate::round::{Obstacle, Replies, Round};
use crate::seats::{Seating, are_enough};
use crate::{
    Draft, Health, Ids, Milestone, Outcome, Plan, Preview, Publication, Refused, Timer, Unreported,
    id_of,
};

/// How often a command begins again before it refuses.
const MOST_SETBACKS: u32 = 4;
/// After so many, a quiet node may be one that is slow to start, and is waited for.
const SECOND_LOOKS: u32 = 2;

pub enum Event {
    Reply(Ticket, Reply),
    Health(ReplicaId, Health),
    /// The machine is restoring a state: the chosen log's, if it has been asked for that.
    Restoring(ReplicaId),
    /// The node runs release 0.5.0. This comes before its first reply.
    Outdated(ReplicaId),
    Elapsed(Timer),
    /// The answer to [`Action::CheckCertificate`] or [`Action::Publish`].
    Saved(Result<(), Refusal>),
}

pub enum Action {
    /// A new attempt begins. Drop every call and timer, and forget all signs of life.
    Begin {
        setbacks: u32,
    },
    Call(Ticket, Member, Arc<Call>),
    Start(Timer),
    /// The last question before the fence: whether the operator's certificate can be replaced, or
    /// whether an unattended recovery is still due.
    CheckCertificate,
    Publish {
        parent: Fingerprint,
        successor: Anchor,
        /// To be kept before the certificate is replaced.
        note: Box<Publication>,
    },
    KeepDraft(Box<Draft>),
    Passed(Milestone),
    End(Ending),
}

#[derive(Clone)]
pub enum Ending {
    Previewed(Box<Preview>),
    Opened(Box<Outcome>),
    Refused(Refused),
}

/// Names a call, so that its reply finds its way back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    pub node: ReplicaId,
    topic: Topic,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Topic {
    Look,
    /// A look at other nodes or under another identity, before or behind the fence.
    Enquire(Fingerprint, bool),
    /// Whether the node can connect to this one.
    Reach(ReplicaId),
    Mirror,
    Search,
    Compare,
    Merge,
    Prefetch,
    Rehearse,
    TryChoices,
    Fence,
    Prepare,
    Confirm,
    Mint,
    Install,
    Record,
    Open,
    Opened,
    Archived,
    Lineage,
    Announce,
    KeeperLook,
    KeeperCompare,
    /// A look behind the fence, which shows whether a disk still takes writes.
    KeeperProbe,
    KeeperFence,
    KeeperPrepare,
    KeeperAccept,
    KeeperRecord,
    Vacancy,
    Enlist,
    Lacking,
    Visit,
}

#[derive(Clone, Default)]
struct Rounds {
    looks: Round<DiskReport>,
    enquiries: BTreeMap<(Fingerprint, bool), Round<DiskReport>>,
    /// By the node that is to be reached.
    probes: BTreeMap<ReplicaId, Round<Result<(), String>>>,
    mirrors: Round<SourceReport>,
    searches: Round<Searched>,
    comparisons: Round<Vec<Option<bool>>>,
    merges: Round<Searched>,
    prefetches: Round<()>,
    rehearsals: Round<Rehearsed>,
    trials: Round<kedge_protocol::steps::Tried>,
    fences: Round<DiskReport>,
    restores: Round<Prepared>,
    confirmations: Round<Vitals>,
    mints: Round<Minted>,
    installs: Round<Option<Signature>>,
    records: Round<()>,
    handovers: Round<()>,
    openings: Round<()>,
    archivings: Round<()>,
    lineages: Round<Lineage>,
    announcements: Round<()>,
    keeper_looks: Round<KeeperReport>,
    keeper_comparisons: Round<KeeperReport>,
    keeper_probes: Round<KeeperReport>,
    keeper_fences: Round<KeeperReport>,
    keeper_restores: Round<()>,
    keeper_acceptances: Round<Signed<Acceptance>>,
    keeper_records: Round<KeeperRecorded>,
    vacancies: Round<Vacancy>,
    enlistments: Round<Enlisted>,
    lackings: Round<Lacking>,
    visits: Round<KeeperReport>,
}

#[derive(Clone)]
enum Phase {
    Look,
    Check,
    /// The keepers are being fenced, ahead of the other nodes.
    Mandate,
    Fence,
    Restore(Arc<Fenced>),
    /// With the replica that is to mint.
    Recheck(Arc<Fenced>, ReplicaId),
    Mint(Arc<Fenced>, ReplicaId),
    Install(Arc<Fenced>, ReplicaId),
    Confirm(Arc<Concluding>),
    Record(Arc<Concluding>),
    KeeperAccept(Arc<Concluding>, Arc<KeeperRecord>),
    KeeperRecord(Arc<Concluding>, Arc<KeptSuccessor>),
    Publish(Arc<Concluding>),
    Open(Arc<Concluding>),
    Aftermath(Arc<Concluding>),
    HandOn,
    Over,
}

/// Why a phase does not lead to the next just now.
enum Stop {
    Wait,
    /// A new attempt may get further. If too many have been made, this is the refusal.
    Again(Refusal),
    Refuse(Refused),
}

impl<Why: Into<Refused>> From<Why> for Stop {
    fn from(why: Why) -> Self {
        Self::Refuse(why.into())
    }
}

type Step<T = Phase> = Result<T, Stop>;

#[derive(Clone)]
pub struct Machine {
    plan: Arc<Plan>,
    is_dry_run: bool,
    /// The certificate with which the command began.
    held: Anchor,
    setbacks: u32,
    /// The machines that had a log in an earlier attempt.
    had_logs: Ids,
    /// Whether a restore has failed, so that every log must be verified before it counts.
    distrusts_logs: bool,
    /// What keeps the furthest history from being restored, if a rehearsal has found that.
    gap: Option<Gap>,
    /// What the identities that were published on the way here did.
    unreported: Option<Unreported>,
    recovered: Option<Recovered>,
    /// Each machine that the operator's file has in one site, and the ledger in another.
    misplaced: BTreeMap<String, (String, String)>,
    /// The plan's unfinished identities, once their own disks have shown that none has opened.
    unopened: BTreeSet<Fingerprint>,
    /// The other identities that the fence ends too.
    abandons: BTreeSet<Fingerprint>,
    /// Whether any source has shown a list of the identity's keepers.
    has_keepers: bool,
    /// The keepers of the operator's own file, and those with which the last resort opens.
    filed_keepers: Ids,
    new_keepers: Vec<Member>,
    /// Whether it was begun as a last resort, and found that an earlier run's new keepers count.
    is_finishing: bool,
    /// Why each new keeper, or old one that is still read, last failed to answer.
    unanswered: BTreeMap<ReplicaId, Refusal>,
    /// How much history the new replicas lacked when [`Timer::Stall`] was started.
    lacked: Option<u64>,
    /// Each address that a source has shown for a keeper, and whether it has been given up.
    keeper_addresses: BTreeMap<Member, bool>,
    /// What each keeper was last asked to compare its log with, before the fence and behind it.
    compared_points: BTreeMap<(ReplicaId, bool), BTreeSet<Checkpoint>>,
    /// Whether machines that the others cannot reach are taken for dark at once.
    heeds_hearsay: bool,
    /// Whether the new replicas have taken the operator's way to the state, in this attempt or an earlier one.
    has_tried_choices: bool,
    has_announced: bool,
    phase: Phase,
    rounds: Rounds,
    /// The calls that have had no reply.
    calls: BTreeSet<Ticket>,
    sources: Sources,
    seating: Seating,
    /// The nodes that this run does without, since their links or their disks fail: those that an
    /// unattended one does not seat, and keepers whose log the others could not get.
    passed_over: Ids,
    health: BTreeMap<ReplicaId, Health>,
    outdated: Ids,
    restoring: Ids,
    /// The end to which an unattended run has had its seats restore, without waiting for their fences.
    restoring_to: Option<LogEnd>,
    /// Each timer that was started, and whether it has elapsed.
    timers: BTreeMap<Timer, bool>,
    saved: Option<Result<(), Refusal>>,
    outbox: Outbox,
}

/// It is empty whenever the machine is at rest.
#[derive(Default)]
struct Outbox(VecDeque<Action>);

impl Clone for Outbox {
    fn clone(&self) -> Self {
        assert!(self.0.is_empty(), "poll a machine before it is copied");
        Self::default()
    }
}

impl Machine {
    pub fn new(plan: Plan, is_dry_run: bool) -> Self {
        let mut machine = Self::at_rest(Arc::new(plan), is_dry_run);
        machine.begin();
        machine.advance();
        machine
    }

    pub fn handle(&mut self, event: Event) {
        self.note(event);
        self.advance();
    }

    /// Takes in `event`, and leaves acting on it to the next [`Self::handle`].
    pub fn note(&mut self, event: Event) {
        match event {
            Event::Reply(ticket, reply) => self.take(ticket, reply),
            Event::Health(id, health) => {
                self.health.insert(id, health);
                if health == Health::Gone {
                    self.give_up_on(id);
                }
            }
            Event::Restoring(id) => {
                (self.restoring).extend(self.rounds.restores.was_asked(&id).then_some(id));
            }
            Event::Outdated(id) => _ = self.outdated.insert(id),
            Event::Elapsed(timer) => _ = self.timers.insert(timer, true),
            Event::Saved(result) => self.saved = Some(result),
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.outbox.0.pop_front()
    }

    fn at_rest(plan: Arc<Plan>, is_dry_run: bool) -> Self {
        Self {
            held: plan.anchor.clone(),
            unreported: plan.unreported.clone(),
            gap: None,
            recovered: None,
            misplaced: BTreeMap::new(),
            unopened: BTreeSet::new(),
            abandons: BTreeSet::new(),
            filed_keepers: plan.keepers.iter().map(id_of).collect(),
            new_keepers: Vec::new(),
            is_finishing: false,
            unanswered: BTreeMap::new(),
            lacked: None,
            plan,
            is_dry_run,
            setbacks: 0,
            had_logs: Ids::new(),
            distrusts_logs: false,
            has_keepers: false,
            keeper_addresses: BTreeMap::new(),
            compared_points: BTreeMap::new(),
            heeds_hearsay: true,
            has_tried_choices: false,
            has_announced: false,
            phase: Phase::Look,
            rounds: Rounds::default(),
            calls: BTreeSet::new(),
            sources: Sources::default(),
            seating: Seating::default(),
            passed_over: Ids::new(),
            health: BTreeMap::new(),
            outdated: Ids::new(),
            restoring: Ids::new(),
            restoring_to: None,
            timers: BTreeMap::new(),
            saved: None,
            outbox: Outbox::default(),
        }
    }

    fn advance(&mut self) {
        loop {
            let gap = self.gap;
            let next = match self.phase.clone() {
                Phase::Look if self.is_unattended() => self.look_unattended(),
                Phase::Look => self.look(),
                Phase::Check => self.check(),
                Phase::Mandate => self.await_mandate(),
                Phase::Fence => self.fence(),
                Phase::Restore(fenced) => self.restore(&fenced),
                Phase::Recheck(fenced, minter) => self.recheck(&fenced, minter),
                Phase::Mint(fenced, minter) => self.mint(fenced, minter),
                Phase::Install(fenced, minter) => self.install(fenced, minter),
                Phase::Confirm(concluding) => self.confirm(concluding),
                Phase::Record(concluding) => self.record(concluding),
                Phase::KeeperAccept(concluding, step) => self.await_acceptances(concluding, &step),
                Phase::KeeperRecord(concluding, successor) => {
                    self.record_on_keepers(concluding, &successor)
                }
                Phase::Publish(concluding) => self.publish(concluding),
                Phase::Open(concluding) => self.open(concluding),
                Phase::Aftermath(concluding) => self.aftermath(&concluding),
                Phase::HandOn => self.hand_on(),
                Phase::Over => return,
            };
            self.phase = match next.map_err(|stop| self.unless_a_seat_fails(stop)) {
                Ok(phase) => phase,
                Err(Stop::Wait) => return,
                // Each gap lies before the last, so there is an end to them.
                Err(Stop::Again(_)) if self.gap != gap => self.begin_again(),
                Err(Stop::Again(why)) if self.setbacks < MOST_SETBACKS => {
                    tracing::info!("beginning again: {why}");
                    self.setbacks += 1;
                    self.begin_again()
                }
                Err(Stop::Again(why)) => self.end(Ending::Refused(why.into())),
                Err(Stop::Refuse(why)) => self.end(Ending::Refused(why)),
            };
        }
    }

    fn begin_again(&mut self) -> Phase {
        let looks = self.rounds.looks.answers.iter();
        let with_logs = looks.filter(|(_, it)| it.log_summary.is_some());
        self.had_logs.extend(with_logs.map(|(id, _)| *id));
        *self = Self {
            had_logs: std::mem::take(&mut self.had_logs),
            held: self.held.clone(),
            setbacks: self.setbacks,
            gap: self.gap,
            passed_over: std::mem::take(&mut self.passed_over),
            has_keepers: self.has_keepers,
            filed_keepers: std::mem::take(&mut self.filed_keepers),
            is_finishing: self.is_finishing,
            keeper_addresses: std::mem::take(&mut self.keeper_addresses),
            misplaced: std::mem::take(&mut self.misplaced),
            unreported: self.unreported.take(),
            distrusts_logs: self.distrusts_logs,
            has_tried_choices: self.has_tried_choices,
            outbox: std::mem::take(&mut self.outbox),
            ..Self::at_rest(self.plan.clone(), self.is_dry_run)
        };
        self.begin();
        Phase::Look
    }

    fn end(&mut self, ending: Ending) -> Phase {
        self.emit(Action::End(ending));
        Phase::Over
    }

    fn emit(&mut self, action: Action) {
        self.outbox.0.push_back(action);
    }

    fn round(&mut self, topic: Topic) -> &mut dyn Replies {
        let rounds = &mut self.rounds;
        match topic {
            Topic::Look => &mut rounds.looks,
            Topic::Enquire(identity, is_fenced) => {
                rounds.enquiries.entry((identity, is_fenced)).or_default()
            }
            Topic::Reach(to) => rounds.probes.entry(to).or_default(),
            Topic::Mirror => &mut rounds.mirrors,
            Topic::Search => &mut rounds.searches,
            Topic::Compare => &mut rounds.comparisons,
            Topic::Merge => &mut rounds.merges,
            Topic::Prefetch => &mut rounds.prefetches,
            Topic::Rehearse => &mut rounds.rehearsals,
            Topic::TryChoices => &mut rounds.trials,
            Topic::Fence => &mut rounds.fences,
            Topic::Prepare => &mut rounds.restores,
            Topic::Confirm => &mut rounds.confirmations,
            Topic::Mint => &mut rounds.mints,
            Topic::Install => &mut rounds.installs,
            Topic::Record => &mut rounds.records,
            Topic::Open => &mut rounds.handovers,
            Topic::Opened => &mut rounds.openings,
            Topic::Archived => &mut rounds.archivings,
            Topic::Lineage => &mut rounds.lineages,
            Topic::Announce => &mut rounds.announcements,
            Topic::KeeperLook => &mut rounds.keeper_looks,
            Topic::KeeperCompare => &mut rounds.keeper_comparisons,
            Topic::KeeperProbe => &mut rounds.keeper_probes,
            Topic::KeeperFence => &mut rounds.keeper_fences,
            Topic::KeeperPrepare => &mut rounds.keeper_restores,
            Topic::KeeperAccept => &mut rounds.keeper_acceptances,
            Topic::KeeperRecord => &mut rounds.keeper_records,
            Topic::Vacancy => &mut rounds.vacancies,
            Topic::Enlist => &mut rounds.enlistments,
            Topic::Lacking => &mut rounds.lackings,
            Topic::Visit => &mut rounds.visits,
        }
    }

    fn call(&mut self, topic: Topic, to: &Member, call: Call) {
        let ticket = Ticket {
            node: id_of(to),
            topic,
        };
        self.round(topic).expect(ticket.node);
        self.calls.insert(ticket);
        match self.health_of(&ticket.node) {
            Health::Gone => self.give_up_on(ticket.node),
            _ => self.emit(Action::Call(ticket, to.clone(), call.into())),
        }
    }

    /// Asks `step` of each of `ids` that the operator's file lists, about the old identity.
    fn ask<S>(&mut self, topic: Topic, ids: impl IntoIterator<Item = ReplicaId>, step: S)
    where
        S: Request<Family = RecoveryStep> + Clone,
    {
        self.ask_under(self.plan.anchor.fingerprint(), topic, ids, step);
    }

    fn ask_under<S>(
        &mut self,
        identity: Fingerprint,
        topic: Topic,
        ids: impl IntoIterator<Item = ReplicaId>,
        step: S,
    ) where
        S: Request<Family = RecoveryStep> + Clone,
    {
        let plan = self.plan.clone();
        for member in ids.into_iter().filter_map(|id| plan.machine(&id)) {
            self.call(topic, member, Call::from((identity, step.clone().into())));
        }
    }

    fn take(&mut self, ticket: Ticket, reply: Reply) {
        let name = self.plan.name(&ticket.node);
        let named = |why: Refusal| match why.message.starts_with(name) {
            true => why,
            false => Refusal::new(why.code, format!("{name}: {why}")),
        };
        let reply = reply.map_err(named);
        if self.calls.remove(&ticket) {
            self.round(ticket.topic).take(ticket.node, reply);
            self.note_source(ticket);
        }
    }

    fn give_up_on(&mut self, id: ReplicaId) {
        let calls = self.calls.iter().copied();
        for ticket in BTreeSet::from_iter(calls.filter(|ticket| ticket.node == id)) {
            let why = Refusal::new(Code::NoReply, "it has stopped answering, or restarted");
            self.take(ticket, Err(why));
        }
    }

    fn health_of(&self, id: &ReplicaId) -> Health {
        match self.health.get(id).copied().unwrap_or_default() {
            Health::Unheard if self.is_said_to_be_dark(id) => Health::Dark,
            health => health,
        }
    }

    fn is_live(&self, id: &ReplicaId) -> bool {
        self.health_of(id) == Health::Live
    }

    /// Waits for every node of `round` that is not dark.
    fn hear_out<T>(&self, round: &Round<T>) -> Step<()> {
        self.look_again_if_quiet(round, "answer")?;
        let is_dark = |id| self.health_of(id) == Health::Dark;
        require(round.pending.iter().all(is_dark))
    }

    /// A disaster may still be spreading. A node that has gone dark in mid-command is only quiet, and
    /// would be waited for until it is gone, where a new attempt finds it dark at once.
    fn look_again_if_quiet<T>(&self, round: &Round<T>, what: &str) -> Step<()> {
        let is_quiet = |id| self.health_of(id) == Health::Quiet;
        match self.setbacks < SECOND_LOOKS && round.pending.iter().any(is_quiet) {
            true => Err(Stop::Again(round.shortfall(what))),
            false => Ok(()),
        }
    }

    /// Waits `while_` that holds, but no longer than `timer` runs.
    fn linger(&mut self, timer: Timer, while_: bool) -> Step<()> {
        require(!while_ || self.has_elapsed(timer))
    }

    /// Starts `timer`, unless it has been started.
    fn has_elapsed(&mut self, timer: Timer) -> bool {
        if !self.timers.contains_key(&timer) {
            self.emit(Action::Start(timer));
        }
        *self.timers.entry(timer).or_default()
    }

    /// Waits until those that have answered `round` are `enough`. If only silence keeps them from
    /// it, and a new attempt could do with the live nodes, it begins one.
    fn await_enough<T>(
        &self,
        (round, what): (&Round<T>, &str),
        fenced: &Fenced,
        enough: impl Fn(&Ids) -> bool,
    ) -> Step<()> {
        let answered = round.answered();
        if enough(&answered) {
            return Ok(());
        }
        let possible = &answered | &round.pending;
        let is_prompt = |id: &&ReplicaId| answered.contains(id) || self.is_live(id);
        let prompt = Ids::from_iter(possible.iter().filter(is_prompt).copied());
        let silent = (round.refusals.iter()).filter(|(_, why)| Obstacle::Silent.is(why));
        let but_for_silence = Ids::from_iter(silent.map(|(id, _)| *id).chain(possible.clone()));
        if !enough(&prompt) && enough(&but_for_silence) && self.could_begin_again(fenced) {
            return Err(Stop::Again(round.shortfall(what)));
        }
        require(!enough(&possible))?;
        Err(round.shortfall(what).into())
    }

    fn could_begin_again(&self, fenced: &Fenced) -> bool {
        let is_live = |id: &ReplicaId| self.is_live(id);
        // It seats whoever answers then.
        if self.is_unattended() {
            return true;
        }
        let has_the_history = match fenced.choice.kept() {
            Some(kept) => kept.choice.keepers.may_elect(is_live),
            None => fenced.choice.holders.iter().any(is_live),
        };
        self.setbacks < MOST_SETBACKS && has_the_history && are_enough(&fenced.members, is_live)
    }
}

fn require(condition: bool) -> Step<()> {
    condition.then_some(()).ok_or(Stop::Wait)
}
