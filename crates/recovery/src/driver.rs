//! Drives a [`Machine`] over the network, by the clock. It decides nothing.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{BoxFuture, join_all, pending};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kedge_books::Member;
use kedge_peer::{Network, Stream, Version};
use kedge_protocol::steps::{EndDrill, KeepFile, Vitals, Watch};
use kedge_protocol::{AnchorFile, Call, Connection, Connections, RecoveryStep, Refusal, Request};
use kedge_store::ReplicaId;
use kedge_trust::{Code, Fingerprint};
use kedge_wire::Progress;
use rustix::io::Errno;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::detector::Detector;
use crate::round::Obstacle;
use crate::staging::{Staging, stage};
use crate::timers::*;
use crate::{
    Action, Ending, Event, Ids, Machine, Milestone, Outcome, Plan, Preview, Refused, StepTime,
    id_of,
};

/// Recovers the service, and returns once it takes writes under a new identity.
///
/// `network` must present the operator's key. The new certificate goes to `published`.
pub async fn recover(
    plan: Plan,
    network: Arc<dyn Network>,
    published: &dyn AnchorFile,
) -> Result<Outcome, Refused> {
    opened(drive(plan, network, Run::ByHand(published)).await).await
}

/// The same for a listed replica or spare, whose own key `network` presents. It begins on `connections`,
/// and fences nothing unless the recovery `is_due` still.
pub async fn recover_unattended(
    plan: Plan,
    network: Arc<dyn Network>,
    connections: Arc<Connections>,
    is_due: &(dyn Fn() -> bool + Sync),
) -> Result<Outcome, Refused> {
    opened(drive(plan, network, Run::Unattended(connections, is_due)).await).await
}

/// Refuses as [`recover_unattended`] would before its fence, and changes nothing.
pub async fn foresee_unattended(plan: Plan, network: Arc<dyn Network>) -> Result<(), Refusal> {
    let would_fence = AtomicBool::new(false);
    let is_due = || {
        would_fence.store(true, Relaxed);
        false
    };
    let connections = Arc::new(Connections::new(network.clone()));
    match recover_unattended(plan, network, connections, &is_due).await {
        Err(refused) if !would_fence.load(Relaxed) => Err(refused.refusal),
        _ => Ok(()),
    }
}

async fn opened((ending, connections): (Ending, Arc<Connections>)) -> Result<Outcome, Refused> {
    match ending {
        Ending::Opened(mut outcome) => {
            if let Some(survey) = outcome.to_survey.take() {
                let (history, warning) = survey.run(&connections).await;
                outcome.grounds.history = history;
                outcome.report.warnings.extend(warning);
            }
            Ok(*outcome)
        }
        Ending::Refused(why) => Err(why),
        Ending::Previewed(_) => unreachable!("only a dry run ends so"),
    }
}

/// Says what [`recover`] would do, or refuses as it would before its first change.
///
/// If it `proposes` a plan or names a snapshot, the empty machines have begun to restore. They do not wait for the survey of
/// the history, which takes seconds if it has to read an archive.
pub async fn dry_run(plan: Plan, network: Arc<dyn Network>) -> Result<(Preview, Staging), Refused> {
    // Only a restore shows whether a named snapshot will do.
    let restores = plan.proposes || plan.choices.snapshot.is_some();
    let (ending, connections) = drive(plan, network.clone(), Run::Dry).await;
    let mut preview = match ending {
        Ending::Previewed(preview) => *preview,
        Ending::Refused(why) => return Err(why),
        Ending::Opened(_) => unreachable!("a dry run opens nothing"),
    };
    preview.to_stage.take_if(|_| !restores);
    let staging = stage(&preview, network, connections.clone()).shared();
    if let Some(survey) = preview.to_survey.take() {
        let (history, warning) = tokio::select! {
            biased;
            found = survey.run(&connections) => found,
            never = staging.clone().then(|_| pending()) => never,
        };
        preview.grounds.history = history;
        preview.warnings.extend(warning);
    }
    Ok((preview, staging.boxed()))
}

/// Ends any drill on each machine of `plan`. Says for each, by name, whether it had one.
pub async fn end_drill(
    plan: &Plan,
    network: Arc<dyn Network>,
) -> Vec<(String, Result<bool, Refusal>)> {
    let call = &EndDrill.under(plan.anchor.fingerprint());
    let end = async |member: &Member| {
        let connection = Connection::new(network.clone(), member.clone());
        (member.name.clone(), connection.ask(call, GONE_AFTER).await)
    };
    join_all(plan.machines().map(end)).await
}

/// Hands `files` to the first machine of `plan` that takes them all, and gives the connection to it. An
/// unused drill keeps them only while that stands.
///
/// It gives none if a machine has no use for them. If all that could have taken
/// them fail, it refuses: to go on would name a loss of payments that the files hold.
pub async fn hand_in(
    plan: &Plan,
    network: Arc<dyn Network>,
    files: &[KeepFile],
) -> Result<Option<Connection>, Refusal> {
    let identity = plan.anchor.fingerprint();
    let probe = async |member: &Member| {
        let connection = Connection::new(network.clone(), member.clone());
        let vitals = connection.ask(&Watch.under(identity), GONE_AFTER).await;
        vitals.map(|_| connection)
    };
    let mut live = FuturesUnordered::from_iter(plan.machines().map(probe));
    let (mut failures, mut is_unwanted) = (Vec::new(), false);
    'machines: while let Some(answer) = live.next().await {
        let Ok(connection) = answer else { continue };
        let name = connection.peer().name.clone();
        for file in files {
            let call = file.clone().under(identity);
            let Err(why) = connection.ask(&call, STEP_LIMIT).await else {
                continue;
            };
            match Obstacle::of(&why) {
                Obstacle::Silent | Obstacle::Interrupted | Obstacle::Storage => {
                    failures.push(format!("{name}: {why}"));
                }
                _ => is_unwanted = true,
            }
            continue 'machines;
        }
        return Ok(Some(connection));
    }
    if is_unwanted || failures.is_empty() {
        return Ok(None);
    }
    let message = format!(
        "the recovery needs the identity's opening from the operator's folder, and no machine could \
         store it ({}). Mend that, and run this command again",
        failures.join("; ")
    );
    Err(Refusal::new(Code::StorageFailed, message))
}

enum Run<'a> {
    Dry,
    ByHand(&'a dyn AnchorFile),
    Unattended(Arc<Connections>, &'a (dyn Fn() -> bool + Sync)),
}

impl Run<'_> {
    fn check(&self) -> Result<(), Refusal> {
        match self {
            Self::ByHand(published) => published.check_replaceable(),
            Self::Unattended(_, is_due) if is_due() => Ok(()),
            _ => Err(Refusal::new(
                Code::Interrupted,
                "no recovery is due any more",
            )),
        }
    }
}

/// Gives the last attempt's connections too.
async fn drive(plan: Plan, network: Arc<dyn Network>, run: Run<'_>) -> (Ending, Arc<Connections>) {
    let is_dry = matches!(run, Run::Dry);
    let is_planned = is_dry || plan.approval.is_some();
    let dark_after = if is_planned {
        DARK_AFTER
    } else {
        DARK_AFTER_UNPLANNED
    };
    let (passed, keep, began) = (plan.passed.clone(), plan.keep.clone(), Instant::now());
    let keep_draft = plan.keep_draft.clone();
    let dark = Ids::from_iter(plan.unattended().iter().flat_map(|it| it.dark.clone()));
    let new_attempt = |setbacks: u32| {
        let detector = Detector::new(dark_after, QUIET_AFTER * (1 << setbacks));
        let mut attempt = Attempt::new(network.clone(), detector, began);
        if let (Run::Unattended(connections, _), 0) = (&run, setbacks) {
            attempt.connections = connections.clone();
            attempt.detector.presume_dark(dark.clone());
        }
        attempt
    };
    let (mut machine, mut attempt) = (Machine::new(plan, is_dry), new_attempt(0));
    let (mut steps, mut lap_began) = (Vec::new(), began);
    let mut lap = |name| {
        let seconds = std::mem::replace(&mut lap_began, Instant::now())
            .elapsed()
            .as_secs_f64();
        StepTime { name, seconds }
    };
    // Once the history is chosen, or where keepers hold it, a node that is missed costs no payment.
    let mut needs_every_node = !matches!(run, Run::Unattended(..));
    loop {
        let event = match machine.poll() {
            None => loop {
                match attempt.next_event().await {
                    // Each judgement looks at every mirror, and thousands may fall silent at once.
                    event if is_silence(&event) && !attempt.events.is_empty() => {
                        machine.note(event)
                    }
                    event => break event,
                }
            },
            Some(Action::CheckCertificate) => Event::Saved(run.check()),
            Some(Action::Publish {
                parent,
                successor,
                note,
            }) => Event::Saved(match run {
                Run::ByHand(published) => keep(successor.fingerprint(), &note)
                    .and_then(|()| published.replace(&[parent], &successor)),
                // The keepers hold the certificate, and the operator's commands fetch it there.
                _ => Ok(()),
            }),
            Some(Action::End(mut ending)) => {
                if let Ending::Opened(outcome) = &mut ending {
                    outcome.steps = steps;
                }
                return (ending, attempt.connections);
            }
            Some(Action::Begin { setbacks }) => {
                steps.extend((setbacks > 0).then(|| lap("stalled")));
                attempt = new_attempt(setbacks);
                continue;
            }
            Some(Action::KeepDraft(draft)) => {
                keep_draft(&draft);
                continue;
            }
            Some(Action::Passed(milestone)) => {
                steps.push(lap(name_of(milestone)));
                needs_every_node &= milestone != Milestone::Mint;
                passed(milestone);
                continue;
            }
            Some(Action::Call(ticket, to, call)) => {
                attempt.call(to, call, move |reply| Event::Reply(ticket, reply));
                continue;
            }
            Some(Action::Start(timer)) => {
                let elapsed = sleep(timer.length(began.elapsed()));
                (attempt.work).push(elapsed.map(move |()| Done::Timer(timer)).boxed());
                continue;
            }
        };
        if let Some(why) = attempt.shortage.get().filter(|_| needs_every_node) {
            let message = format!(
                "this machine could not call every node ({why}), and any of them may hold payments. \
                 Raise the hard limit on open files (`ulimit -Hn`), and run this command again"
            );
            let refused = Refusal::new(Code::IoError, message).into();
            return (Ending::Refused(refused), attempt.connections);
        }
        machine.handle(event);
    }
}

/// Whether `event` says no more than who answers.
fn is_silence(event: &Event) -> bool {
    match event {
        Event::Reply(_, reply) => reply.as_ref().is_err_and(|why| Obstacle::Silent.is(why)),
        other => matches!(other, Event::Health(..)),
    }
}

fn name_of(milestone: Milestone) -> &'static str {
    match milestone {
        Milestone::Look => "look",
        Milestone::Fence => "fence",
        Milestone::Choose => "restore",
        Milestone::Mint => "mint",
        Milestone::Record => "record",
        Milestone::Publish => "publish",
        Milestone::Open => "open",
    }
}

/// One attempt's connections, calls and timers.
struct Attempt {
    network: Arc<dyn Network>,
    connections: Arc<Connections>,
    handshakes: mpsc::UnboundedReceiver<ReplicaId>,
    /// Set once a connection has failed for want of descriptors here, which says nothing of its node.
    shortage: Arc<OnceLock<String>>,
    work: FuturesUnordered<BoxFuture<'static, Done>>,
    detector: Detector,
    /// What has come, behind the changes of health that it has caused.
    events: VecDeque<Event>,
    began: Instant,
    /// When the operator was last told of progress.
    told: Instant,
}

enum Done {
    /// With whether the node answered at all, and whether it runs 0.5.0.
    Call(ReplicaId, (bool, bool), Event),
    Watch(Connection, Fingerprint, Result<Vitals, Refusal>),
    Timer(Timer),
}

impl Attempt {
    fn new(network: Arc<dyn Network>, detector: Detector, began: Instant) -> Self {
        let (handshaken, handshakes) = mpsc::unbounded_channel();
        let shortage = Arc::<OnceLock<_>>::default();
        let network = Arc::new(Observed {
            shortage: shortage.clone(),
            network,
            handshaken,
        });
        Self {
            connections: Connections::new(network.clone()).into(),
            network,
            handshakes,
            shortage,
            work: FuturesUnordered::new(),
            detector,
            events: VecDeque::new(),
            began,
            told: Instant::now(),
        }
    }

    fn call(
        &mut self,
        to: Member,
        call: Arc<Call>,
        event: impl FnOnce(kedge_protocol::Reply) -> Event + Send + 'static,
    ) {
        let (id, connection) = (id_of(&to), self.connections.to(&to));
        let is_look = matches!(&*call, Call::Recovery(_, step)
            if matches!(**step, RecoveryStep::Look(_) | RecoveryStep::KeeperLook(_)));
        let limit = match &*call {
            Call::Recovery(identity, step) => {
                if self.detector.watch(id, self.began.elapsed()) {
                    // On a connection of its own, since a late reply would end that of the steps.
                    self.watch(Connection::new(self.network.clone(), to), *identity);
                }
                if step.may_take_long() {
                    RESTORE_LIMIT
                } else {
                    STEP_LIMIT
                }
            }
            _ => {
                self.detector.watch_anew(id, self.began.elapsed());
                GONE_AFTER
            }
        };
        self.work.push(Box::pin(async move {
            let reply = ask(&connection, &call, limit).await;
            let is_silent = reply.as_ref().is_err_and(|why| Obstacle::Silent.is(why));
            let is_outdated = is_look
                && reply.is_ok()
                && connection.version().await.is_ok_and(|it| it < Version::V4);
            Done::Call(id, (!is_silent, is_outdated), event(reply))
        }));
    }

    fn watch(&mut self, connection: Connection, identity: Fingerprint) {
        self.work.push(Box::pin(async move {
            sleep(WATCH_EVERY).await;
            let vitals = connection.ask(&Watch.under(identity), GONE_AFTER / 3).await;
            Done::Watch(connection, identity, vitals)
        }));
    }

    async fn next_event(&mut self) -> Event {
        let mut first = None;
        loop {
            if let Some(event) = self.events.pop_front() {
                return event;
            }
            // What has arrived comes before what silence suggests, in case this process was held up.
            let mut arrived = Vec::new();
            while let Some(done) = first.take().or_else(|| self.work.next().now_or_never()?) {
                arrived.extend(self.take(done));
            }
            self.take_handshakes();
            let now = self.began.elapsed();
            let changes = self.detector.changes(now).into_iter();
            (self.events).extend(changes.map(|(id, it)| Event::Health(id, it)).chain(arrived));
            if !self.events.is_empty() {
                continue;
            }
            let deadline = self.detector.deadline(now).unwrap_or(now + GONE_AFTER);
            tokio::select! {
                biased;
                Some(id) = self.handshakes.recv() => self.detector.heard(id, self.began.elapsed(), None),
                Some(done) = self.work.next() => first = Some(done),
                () = sleep_until(self.began + deadline) => {}
            }
        }
    }

    fn take_handshakes(&mut self) {
        while let Ok(id) = self.handshakes.try_recv() {
            self.detector.heard(id, self.began.elapsed(), None);
        }
    }

    fn take(&mut self, done: Done) -> Option<Event> {
        let now: Duration = self.began.elapsed();
        // A handshake came before the end of its call.
        self.take_handshakes();
        match done {
            Done::Timer(timer) => Some(Event::Elapsed(timer)),
            Done::Call(id, (has_answered, is_outdated), event) => {
                self.events
                    .extend(is_outdated.then_some(Event::Outdated(id)));
                match has_answered {
                    true => self.detector.heard(id, now, None),
                    false => self.detector.failed(id),
                }
                Some(event)
            }
            Done::Watch(connection, identity, vitals) => {
                let (id, name) = (connection.id(), connection.peer().name.clone());
                self.watch(connection, identity);
                match &vitals {
                    Err(why) if Obstacle::Silent.is(why) => self.detector.failed(id),
                    _ => (self.detector).heard(id, now, vitals.as_ref().ok().map(|it| it.start)),
                }
                let progress = vitals.ok().and_then(|it| it.progress);
                self.detector.note_restore(id, progress.is_some());
                self.tell(&name, &progress?);
                Some(Event::Restoring(id))
            }
        }
    }

    fn tell(&mut self, name: &str, progress: &Progress) {
        if self.told.elapsed() >= TELL_EVERY {
            self.told = Instant::now();
            tell_progress(name, progress);
        }
    }
}

pub(crate) fn tell_progress(name: &str, progress: &Progress) {
    let left = (progress.seconds_left).map(|left| format!(", about {left:.0} s left"));
    let phase = progress.phase.replace('_', " ");
    let percent = progress.done * 100 / progress.total.max(1);
    tracing::info!("{name}: {phase}, {percent}%{}", left.unwrap_or_default());
}

async fn ask(connection: &Connection, call: &Call, limit: Duration) -> kedge_protocol::Reply {
    let reply = connection.ask_encoded(call, limit).await?;
    Ok(match call {
        // This reply of 0.5.0 ends before its last field, which is empty. A whole one is not read that far.
        Call::Recovery(_, step) if matches!(**step, RecoveryStep::Rehearse(_)) => {
            [&reply[..], &[0]].concat().into()
        }
        _ => reply,
    })
}

/// Reports each finished handshake. A machine that has just started answers no call until it has
/// read its log, and must not be taken for dark meanwhile.
struct Observed {
    network: Arc<dyn Network>,
    handshaken: mpsc::UnboundedSender<ReplicaId>,
    shortage: Arc<OnceLock<String>>,
}

#[async_trait]
impl Network for Observed {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let stream = self.network.connect(peer).await.inspect_err(|error| {
            if let Some(Errno::MFILE | Errno::NFILE) = Errno::from_io_error(error) {
                self.shortage.get_or_init(|| error.to_string());
            }
        })?;
        let _ = self.handshaken.send(id_of(peer));
        Ok(stream)
    }
}
