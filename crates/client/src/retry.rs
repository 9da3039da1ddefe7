//! The retry rules.
//!
//! | an attempt ends with | it was applied | next |
//! | --- | --- | --- |
//! | no connection, 408, 503, or a mirror's 405 | never | another node, after a pause |
//! | 503 `overloaded` | never | the same node, after a longer pause |
//! | any other 5xx, a broken connection, or silence | perhaps | the same bytes to another node |
//! | 409 `precondition_needed` | never | the same bytes, with the precondition given |
//! | 409 `overtaken` | never | likewise, unless an earlier attempt may have been applied |
//! | a 403 that tells the client how to sign | never | the same bytes, with a new order |
//! | a node that cannot be followed | never | another node; the caller gets it once none passes |
//! | a refusal of a write by a node that is no replica | never | another node |
//! | a read that has come to a mirror, unless mirrors are trusted | never sent | another node |
//! | any other error | never | the caller gets it |
//!
//! A pause ends as soon as a node that has not failed since says that it leads, or that it commits.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use bytes::Bytes;
use kedge_successor::Refused;
use kedge_trust::Code;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};

use crate::connection::{Failure, LONG_BYTES};
use crate::orders::{Asked, MOST_REDATINGS, Unsigned};
use crate::pulse::{LONGEST_SILENCE, Length};
use crate::route::{self, Node, NodeShowed};
use crate::transport::{Checked, MIRRORS_ARE_NOT_TRUSTED};
use crate::write::{Write, is_write};
use crate::{Client, Error, Halted};

/// An attempt that takes this long makes the client look for a newer leader.
const SLOW: Duration = Duration::from_millis(200);
const SHORTEST_ATTEMPT: Duration = Duration::from_secs(2);
const LONGEST_ATTEMPT: Duration = Duration::from_secs(60);
/// A long request that met silence may only have been slow. Its next attempt is given the time for
/// this many bytes a second, and each further one twice that.
const SLOW_LINK: usize = 64 << 10;
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE_WHEN_OVERLOADED: Duration = Duration::from_secs(1);
/// Each pause is at most this share of the time waited so far, so that backing off adds little
/// to an outage however long it was.
const PAUSE_SHARE: u32 = 4;

#[derive(Clone)]
struct Request<'a> {
    path: &'a str,
    body: Option<Write>,
    hold: Duration,
    needs_replica: bool,
    /// How long it is left alone to cross the link.
    grace: Duration,
    /// How much longer it stays at a slow node. This doubles with each attempt that is lost, so a
    /// service that is slow everywhere is not kept busy with repeats.
    stay: Duration,
    /// Whether it is a new client's write, whose first attempt goes to any node. That stays as long
    /// as it would at a silent leader. Otherwise one slow sync has it sent again, to the leader, and
    /// the caller is told that the account which it has just opened was there before.
    is_blind: bool,
    /// Whether an attempt has failed, so that the service may be about to be recovered.
    is_repeated: bool,
    /// The nodes that have said that they cannot read what it asks for.
    unable: Vec<Node>,
}

/// What a request has been through. A call that leaves a shared request goes on from there.
#[derive(Clone, Copy)]
pub(crate) struct Course {
    started: Instant,
    /// Whether an attempt that has failed may have been applied.
    pub(crate) in_doubt: bool,
    /// What a node said to the last of those.
    pub(crate) last: Option<Code>,
}

impl Course {
    pub(crate) fn begin() -> Self {
        Self {
            started: Instant::now(),
            in_doubt: false,
            last: None,
        }
    }
}

/// Asked just before each attempt. On a no, the request is given up.
pub(crate) type GoesOn<'a> = &'a (dyn Fn(&Course) -> bool + Sync);

pub(crate) fn to_the_end(_: &Course) -> bool {
    true
}

impl Client {
    /// Sends one request, a write if it has a body, until it has a definite answer.
    pub(crate) async fn call(&self, path: &str, body: Option<Bytes>) -> Result<Bytes, Error> {
        self.call_held(path, body, Duration::ZERO).await
    }

    /// The same for a request that a node may hold for `hold` before it answers.
    pub(crate) async fn call_held(
        &self,
        path: &str,
        body: Option<Bytes>,
        hold: Duration,
    ) -> Result<Bytes, Error> {
        self.retry(path, body, None, hold).await
    }

    /// Signs and sends a write.
    pub(crate) async fn order(
        &self,
        path: &str,
        body: Bytes,
        asked: Asked<'_>,
    ) -> Result<Bytes, Error> {
        (self.retry(path, Some(body), Some(asked), Duration::ZERO)).await
    }

    pub(crate) async fn retry(
        &self,
        path: &str,
        body: Option<Bytes>,
        asked: Option<Asked<'_>>,
        hold: Duration,
    ) -> Result<Bytes, Error> {
        (self.pursue(path, body, asked, hold, &mut Course::begin(), &to_the_end)).await
    }

    pub(crate) async fn pursue(
        &self,
        path: &str,
        body: Option<Bytes>,
        asked: Option<Asked<'_>>,
        hold: Duration,
        course: &mut Course,
        goes_on: GoesOn<'_>,
    ) -> Result<Bytes, Error> {
        let body = body.map(|json| Write::new(path, json, self.is_forced));
        let (started, writes) = (course.started, is_write(body.as_ref()));
        let needs_replica = writes || !self.trusts_mirrors;
        let mut pauses = Pauses::default();
        let (mut has_changed_signer, mut redatings) = (false, 0);
        let mut request = Request {
            path,
            body,
            hold,
            needs_replica,
            grace: Duration::ZERO,
            stay: Duration::ZERO,
            is_blind: writes && self.route.has_yet_to_choose(),
            is_repeated: false,
            unable: Vec::new(),
        };
        loop {
            let time_left = self.patience.saturating_sub(started.elapsed());
            let limit = time_left.clamp(SHORTEST_ATTEMPT, LONGEST_ATTEMPT);
            let began = Instant::now();
            let (node, on) = self.connect(&request, limit).await;
            let outcome = match on {
                Ok(on) => {
                    let signer = asked.and_then(|_| on.signer());
                    if let Some(write) = asked.zip(request.body.as_mut()) {
                        match self.sign(write, (on.era(), signer.clone()), limit).await {
                            Ok(()) => {}
                            Err(Unsigned::Outdated) => continue,
                            Err(Unsigned::Failed(why)) => {
                                return Err(given_up(Failure::NotSent(why), course.in_doubt));
                            }
                        }
                    }
                    if !goes_on(course) {
                        let failure = Failure::NotSent("it was called off".into());
                        return Err(given_up(failure, course.in_doubt));
                    }
                    let outcome = self.attempt(node, &on, &request, limit).await;
                    if self.bank.get().is_none()
                        && let Some(signer) = on.signer()
                    {
                        self.bank.get_or_init(|| signer.bank);
                    }
                    if matches!(outcome, Err(Failure::Answered { status: 403, .. }))
                        && asked.is_some_and(|_| on.signer() != signer)
                        && (signer.is_none() || !std::mem::replace(&mut has_changed_signer, true))
                    {
                        continue;
                    }
                    outcome
                }
                Err(failure) => Err(failure),
            };
            let failure = match outcome {
                Ok(answer) => {
                    self.route.served(node);
                    return Ok(answer);
                }
                Err(failure) => failure,
            };
            course.last = failure.code();
            if let Failure::Answered { problem, .. } = &failure
                && failure.code() == Some(Code::OrderUntimely)
                && let Some((ledger, write)) = problem.now.as_deref().zip(request.body.as_mut())
                && let Some(asked) = asked.filter(|_| redatings < MOST_REDATINGS)
                && self.follow_time(asked, *ledger, (began, limit)).await
            {
                (write.order, redatings) = (None, redatings + 1);
                continue;
            }
            let was_asking = request.body.as_ref().is_some_and(Write::is_asking);
            let is_renewed = !self.only_restates
                && (request.body.as_mut()).is_some_and(|write| write.renew(&failure));
            if is_renewed && was_asking {
                continue;
            }
            let overloaded = matches!(&failure, Failure::Answered { problem, .. } if problem.code == Code::Overloaded.name());
            if !overloaded && !is_definite(&failure) {
                self.route.failed(node, failure.clone(), needs_replica);
            }
            match failure.clone() {
                Failure::Lost(_)
                | Failure::NotSent(_)
                | Failure::Halted(_)
                | Failure::Answered {
                    status: 408 | 500..,
                    ..
                } => {
                    course.in_doubt |= writes && failure.leaves_doubt();
                }
                Failure::Answered { .. }
                    if is_renewed
                        && !(course.in_doubt && failure.code() == Some(Code::Overtaken)) => {}
                Failure::Answered { problem, .. } if is_renewed => {
                    return Err(Error::OutcomeUnknown {
                        last: problem.message,
                    });
                }
                Failure::Answered { .. }
                    if !is_definite(&failure) && !self.route.are_all_mirrors() => {}
                // This no says nothing about the earlier attempt, which may even have caused it.
                Failure::Answered { status, problem }
                    if course.in_doubt
                        && (is_about_attempt(status)
                            || failure.code() == Some(Code::ChangeRefused)) =>
                {
                    return Err(Error::OutcomeUnknown {
                        last: problem.message,
                    });
                }
                Failure::Answered { status, problem } => {
                    return Err(Error::Refused { status, problem });
                }
            }
            let pause = pauses.next(started.elapsed(), overloaded);
            let is_over = started.elapsed() + pause >= self.patience.saturating_add(hold);
            let halted = match (self.route.verdict(started), &failure) {
                (NodeShowed::Halted(halted), _) if halted.is_credible || is_over => Some(halted),
                (_, Failure::Halted(halted)) if is_over => Some(halted.clone()),
                _ => None,
            };
            if let Some(halted) = &halted {
                self.route.transport.trust.remember(halted).await;
            }
            if is_over || halted.is_some() {
                let mut error = given_up(halted.map_or(failure, Failure::Halted), course.in_doubt);
                if let Error::Unavailable { last } = &mut error
                    && needs_replica != writes
                    && self.route.has_a_mirror()
                    && !last.contains(MIRRORS_ARE_NOT_TRUSTED)
                {
                    *last = format!("{last}. {MIRRORS_ARE_NOT_TRUSTED}");
                }
                return Err(error);
            }
            (request.is_blind, request.is_repeated) = (false, true);
            let is_unread = matches!(failure.code(), Some(Code::CatchingUp | Code::HistoryUnread));
            if is_unread && !writes && !request.unable.contains(&node) {
                request.unable.push(node);
            }
            let length = request.body.as_ref().map_or(0, |body| body.json.len());
            let was_slow = matches!(failure, Failure::Lost(_)) && began.elapsed() > SLOW;
            if was_slow {
                request.stay = (2 * request.stay).clamp(SLOW, LONGEST_ATTEMPT);
            }
            if was_slow && length > LONG_BYTES {
                let least = Duration::from_secs_f64(length as f64 / SLOW_LINK as f64);
                request.grace = least.max(2 * request.grace).min(LONGEST_ATTEMPT);
            }
            tokio::select! {
                () = sleep(pause) => {}
                () = self.route.transport.trust.adopted.notified() => {}
                () = self.route.until_promising(needs_replica), if !overloaded => {}
            }
        }
    }

    /// One attempt at every node, for a body that changes nothing. Only a replica's answer is given.
    pub(crate) fn ask_each_replica(
        &self,
        path: &'static str,
        body: &Bytes,
    ) -> JoinSet<Option<Bytes>> {
        let limit = self.patience.clamp(SHORTEST_ATTEMPT, LONGEST_ATTEMPT);
        let ask = |address| {
            let (transport, body) = (
                self.route.transport.clone(),
                Write::new(path, body.clone(), false),
            );
            async move {
                let on = timeout(2 * SHORTEST_ATTEMPT, transport.checked(&address))
                    .await
                    .ok()?
                    .ok()?;
                let length = Length::default();
                tokio::select! {
                    answer = transport.send(&on, path, Some(body), false, &length) => answer.ok(),
                    () = on.pulse().until_still(limit, &length) => None,
                }
            }
        };
        self.route.addresses().into_iter().map(ask).collect()
    }

    /// One attempt at one node, which need not be able to confirm a read.
    pub(crate) async fn read_once(&self, url: &str, path: &str) -> Result<Bytes, Error> {
        let (transport, address) = (&self.route.transport, route::parse(url)?);
        kedge_wire::tcp::look_up([address.host().trim_matches(['[', ']'])]).await;
        let exchange = async {
            let link = transport.verified(&address, false).await?;
            let length = Length::default();
            link.connection
                .request(path, None, None, usize::MAX, &length)
                .await
        };
        let answer = timeout(SHORTEST_ATTEMPT, exchange)
            .await
            .unwrap_or_else(|_| {
                transport.abandon(&address);
                Err(Failure::Lost(format!("{url} did not answer")))
            });
        answer
            .map(|reply| reply.body)
            .map_err(|failure| match failure {
                Failure::Answered { status, problem } => Error::Refused { status, problem },
                failure => given_up(failure, false),
            })
    }

    /// A checked connection to the preferred node. Nothing has been sent, so another node is taken
    /// as soon as it is preferred, and a dark address delays nothing.
    async fn connect(
        &self,
        request: &Request<'_>,
        limit: Duration,
    ) -> (Node, Result<Checked, Failure>) {
        let (needs_replica, unable) = (request.needs_replica, &request.unable);
        let deadline = tokio::time::Instant::now() + limit;
        loop {
            let node = self.route.preferred(needs_replica);
            let address = self.route.address(node);
            tokio::select! {
                biased;
                checked = self.route.transport.checked(&address) => return (node, checked),
                () = sleep_until(deadline) => {
                    return (node, Err(Failure::NotSent(format!("https://{address} did not answer"))));
                }
                () = self.route.moved_from(node, needs_replica, unable) => {}
            }
        }
    }

    async fn attempt(
        &self,
        node: Node,
        on: &Checked,
        request: &Request<'_>,
        limit: Duration,
    ) -> Result<Bytes, Failure> {
        let Request {
            path,
            body,
            hold,
            needs_replica,
            grace,
            stay,
            is_blind,
            is_repeated,
            unable,
        } = request.clone();
        let stay = if is_blind { LONGEST_SILENCE } else { stay };
        let transport = &self.route.transport;
        if needs_replica && !is_write(body.as_ref()) {
            on.check_is_replica()?;
        }
        transport.check_ready(on, path).await?;
        let (pulse, length) = (on.pulse(), Length::default());
        let sent = body.as_ref().map_or(0, |it| it.json.len());
        let is_moving = || match sent > 0 && length.load(Relaxed) <= sent {
            true => sent > LONG_BYTES && pulse.is_excused(),
            false => pulse.is_streaming(),
        };
        let outdated = async {
            while !transport.is_outdated(on) {
                sleep(route::PROBE_GAP).await;
            }
        };
        let give_up = async {
            sleep(SLOW).await;
            let moved = async {
                pulse.excuse(grace.min(limit));
                sleep(grace.max(stay).min(limit)).await;
                if !hold.is_zero() && sent == 0 {
                    let _either_way =
                        timeout(hold, self.route.until_passed_over(node, needs_replica)).await;
                } else {
                    sleep(hold).await;
                }
                loop {
                    self.route.moved_from(node, needs_replica, &unable).await;
                    if !is_moving() {
                        break;
                    }
                }
            };
            tokio::select! {
                () = moved => {}
                () = outdated => {}
                () = pulse.until_still(hold + limit, &length) => {}
            }
        };
        tokio::select! {
            biased;
            answer = transport.send(on, path, body, is_repeated, &length) => answer,
            () = give_up => {
                Err(Failure::Lost(format!("https://{}{path} did not answer", self.route.address(node))))
            }
        }
    }
}

/// Whether such a refusal says nothing about an earlier attempt at the same request.
pub(crate) fn is_about_attempt(status: u16) -> bool {
    matches!(status, 401 | 403 | 405)
}

/// Whether another node would say the same.
fn is_definite(failure: &Failure) -> bool {
    match failure {
        Failure::Answered { status, problem } => {
            *status < 500 && *status != 408 && problem.code != Code::ReadOnly.name()
        }
        _ => false,
    }
}

fn given_up(failure: Failure, in_doubt: bool) -> Error {
    let last = match &failure {
        // Its own words say to send the request again, and how to do that depends on the caller.
        unknown if unknown.code() == Some(Code::OutcomeUnknown) => {
            "a replica could not tell what became of a request (outcome_unknown)".into()
        }
        other => other.to_string(),
    };
    match failure {
        Failure::Halted(halted) if !halted.awaits_certificate() => {
            Error::Halted(Box::new(Halted {
                in_doubt,
                ..*halted
            }))
        }
        _ if in_doubt => Error::OutcomeUnknown { last },
        _ => Error::Unavailable { last },
    }
}

/// The pauses of one call, jittered so that callers do not return together.
#[derive(Default)]
struct Pauses {
    usual: Option<ExponentialBackoff>,
    when_overloaded: Option<ExponentialBackoff>,
}

impl Pauses {
    fn next(&mut self, waited: Duration, overloaded: bool) -> Duration {
        let (pauses, share, longest) = match overloaded {
            true => (&mut self.when_overloaded, 1, LONGEST_PAUSE_WHEN_OVERLOADED),
            false => (&mut self.usual, PAUSE_SHARE, LONGEST_PAUSE),
        };
        // The jitter adds up to as much again.
        let pauses = pauses.get_or_insert_with(|| {
            ExponentialBuilder::new()
                .with_min_delay(FIRST_PAUSE.max(waited / share) / 2)
                .with_max_delay(longest / 2)
                .with_factor(1.0 + 0.5 / share as f32)
                .with_jitter()
                .without_max_times()
                .build()
        });
        pauses.next().expect("the pauses have no end")
    }
}
