//! Single payments, gathered into requests.
//!
//! A node's work is mostly by the request: TLS, HTTP and a reply. So payments that fall due close
//! together share one, while a payment that comes alone leaves at once.
//!
//! Invariant: a request that may have been applied keeps its channel and its number until its
//! outcome is known. Only under those can its payments be sent again without being made twice.

use std::fmt;
use std::sync::{Arc, OnceLock};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::Payment;
use kedge_trust::Code;
use kedge_wire::PaymentResult;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::Instant;

use crate::departures::{Departures, InFlight};
use crate::{Channel, Client, Error, Halted};

/// Requests in flight. At the pace of [`Departures`], enough for answers that take 120 ms.
const CHANNELS: usize = 16;
/// So many of the largest payments fit in one request however they are escaped.
const LARGEST_BATCH: usize = 768;
const WAITING: usize = 32 << 10;

/// Makes single payments exactly once, from any number of tasks. Clones share it.
///
/// Payments that are under way together may be applied in any order. Nothing is stored, so a program
/// that must survive its own crash gives each payment an id, and sends it again with that.
#[derive(Clone)]
pub struct Batcher(mpsc::Sender<Waiting>);

/// A payment's result, with the request that carried it.
#[derive(Clone, Debug)]
pub struct Paid {
    pub result: PaymentResult,
    pub channel: Arc<str>,
    pub sequence: u64,
}

/// A payment that may have been made, and that its [`Batcher`] keeps.
///
/// It is sent again before anything else on its channel, so it may yet be made at any time.
pub struct Pending {
    cause: Arc<Error>,
    lane: Arc<Mutex<Lane>>,
    outcome: Arc<OnceLock<Outcome>>,
    /// Its place in its request.
    index: usize,
}

type Reply = oneshot::Sender<Result<Paid, Arc<Error>>>;
type Waiting = (Payment, Reply);
/// A request's results, or why it was not applied and never will be.
type Outcome = Result<Vec<Paid>, Arc<Error>>;

struct Lane {
    channel: Channel,
    /// For the outcome of the request that the channel has in doubt.
    awaited: Arc<OnceLock<Outcome>>,
    /// Whether the service has said that the channel stands at another number.
    is_astray: bool,
    /// When the request in doubt last went unanswered, and why.
    unanswered: Option<(Instant, Arc<Error>)>,
}

impl Client {
    /// A batcher on the channels `NAME-0` to `NAME-15`, which nothing else may use meanwhile.
    pub async fn batcher(&self, name: &str) -> Result<Batcher, Error> {
        let open = async |number| {
            Ok::<_, Error>(Arc::new(Mutex::new(Lane {
                channel: self.channel(&format!("{name}-{number}")).await?,
                awaited: Arc::default(),
                is_astray: false,
                unanswered: None,
            })))
        };
        let channels = futures::future::try_join_all((0..CHANNELS).map(open)).await?;
        let (sender, waiting) = mpsc::channel(WAITING);
        tokio::spawn(gather(self.clone(), channels, waiting));
        Ok(Batcher(sender))
    }
}

impl Batcher {
    /// Each call is a new payment, even if the call is dropped. After [`Error::Pending`], learn its
    /// result from [`Pending::resolve`]. [`Error::Abandoned`] says what to do. After any other error
    /// this call has moved no money.
    pub async fn pay(&self, payment: Payment) -> Result<Paid, Arc<Error>> {
        // One that the service would refuse must not take the others with it.
        let checked = payment.borrowed().check();
        checked.map_err(|invalid| Error::Settings(invalid.to_string()))?;
        let (reply, paid) = oneshot::channel();
        let queued = self.0.send((payment, reply)).await;
        queued.map_err(|_| Error::Unavailable {
            last: "the batcher's runtime has ended".into(),
        })?;
        paid.await.map_err(|_| Error::Abandoned)?
    }
}

impl Pending {
    /// The halt that a person must deal with first, if that is why the outcome is not known.
    pub fn halted(&self) -> Option<&Halted> {
        match &*self.cause {
            Error::Halted(halted) => Some(halted),
            _ => None,
        }
    }

    /// Gives the payment's result, and sends its request again if that is still needed. It may be
    /// called any number of times, and its errors are those of [`Batcher::pay`].
    pub async fn resolve(&self) -> Result<Paid, Arc<Error>> {
        let (began, mut lane) = (Instant::now(), self.lane.lock().await);
        if self.outcome.get().is_none()
            && let Err(cause) = lane.resolve_since(began).await
        {
            return Err(pending(&self.lane, &self.outcome, self.index, &cause));
        }
        match self.outcome.get().expect("its request is resolved") {
            Ok(paid) => Ok(paid[self.index].clone()),
            Err(refusal) => Err(refusal.clone()),
        }
    }
}

impl fmt::Display for Pending {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(
            "the outcome is unknown, and the batcher keeps this payment. Do not pay it again, but \
             call `resolve` on this error's `Pending`: ",
        )?;
        match &*self.cause {
            Error::Unavailable { last } => out.write_str(last),
            other => write!(out, "{other}"),
        }
    }
}

impl fmt::Debug for Pending {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{self}")
    }
}

async fn gather(
    client: Client,
    mut idle: Vec<Arc<Mutex<Lane>>>,
    mut waiting: mpsc::Receiver<Waiting>,
) {
    let (mut in_flight, mut batch) = (FuturesUnordered::new(), Vec::new());
    let departures = Departures::default();
    loop {
        let next = async {
            if batch.is_empty() {
                batch.extend(waiting.recv().await);
            }
            departures.until_due().await;
            client.until_key_is_free().await;
            let more = std::iter::from_fn(|| waiting.try_recv().ok());
            batch.extend(more.take(LARGEST_BATCH - 1));
            batch.len()
        };
        tokio::select! {
            Some(lane) = in_flight.next() => idle.push(lane),
            1.. = next, if !idle.is_empty() => {
                let lane = idle.pop().expect("one is idle");
                let departed = departures.depart(Instant::now());
                in_flight.push(send(lane, std::mem::take(&mut batch), departed));
            }
            else => return,
        }
    }
}

/// Answers each payment of the batch, and gives the lane back.
async fn send(
    shared: Arc<Mutex<Lane>>,
    batch: Vec<Waiting>,
    _departed: InFlight,
) -> Arc<Mutex<Lane>> {
    let (payments, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let mut lane = shared.lock().await;
    let (paid, is_kept) = match lane.clear().await {
        Ok(()) => (lane.pay(&payments).await, lane.channel.is_in_doubt()),
        Err(error) => (Err(error), false),
    };
    let paid = paid.map_err(|error| Arc::new(not_sent(error)));
    for (index, reply) in replies.into_iter().enumerate() {
        let _caller_may_have_left = reply.send(match &paid {
            Ok(paid) => Ok(paid[index].clone()),
            Err(cause) if is_kept => Err(pending(&shared, &lane.awaited, index, cause)),
            Err(error) => Err(error.clone()),
        });
    }
    drop(lane);
    shared
}

impl Lane {
    /// Makes the channel ready for a new request.
    async fn clear(&mut self) -> Result<(), Error> {
        self.resolve().await?;
        if self.is_astray {
            self.channel.reopen().await?;
            self.is_astray = false;
        }
        Ok(())
    }

    async fn pay(&mut self, payments: &[Payment]) -> Result<Vec<Paid>, Error> {
        let results = self.channel.pay(payments).await;
        self.is_astray = results.as_ref().is_err_and(is_conflict);
        Ok(self.paid(results?))
    }

    /// A try that has failed since `began` counts as the caller's own. A request has hundreds of
    /// payments, whose callers would otherwise use up their patience one after another.
    async fn resolve_since(&mut self, began: Instant) -> Result<(), Arc<Error>> {
        if let Some((_, cause)) = self.unanswered.as_ref().filter(|(at, _)| *at > began) {
            return Err(cause.clone());
        }
        let resolved = self.resolve().await.map_err(|it| Arc::new(not_sent(it)));
        self.unanswered = resolved.clone().err().map(|it| (Instant::now(), it));
        resolved
    }

    /// Learns the outcome of the request that is in doubt, if there is one.
    async fn resolve(&mut self) -> Result<(), Error> {
        let outcome = match self.channel.resolve().await {
            Ok(None) => return Ok(()),
            Ok(Some(results)) => Ok(self.paid(results)),
            Err(error) if self.channel.is_in_doubt() => return Err(error),
            Err(refusal) => {
                self.is_astray = is_conflict(&refusal);
                Err(Arc::new(refusal))
            }
        };
        std::mem::take(&mut self.awaited).get_or_init(|| outcome);
        Ok(())
    }

    fn paid(&self, results: Vec<PaymentResult>) -> Vec<Paid> {
        let name = Arc::<str>::from(self.channel.name());
        let paid = |result| Paid {
            result,
            channel: name.clone(),
            sequence: self.channel.sequence(),
        };
        results.into_iter().map(paid).collect()
    }
}

fn is_conflict(error: &Error) -> bool {
    error.code() == Code::SequenceConflict
}

/// The same error without its advice to send a request again, which only the lane can do.
fn not_sent(error: Error) -> Error {
    match error {
        Error::OutcomeUnknown { last } => Error::Unavailable { last },
        Error::Halted(mut halted) => {
            halted.in_doubt = false;
            Error::Halted(halted)
        }
        other => other,
    }
}

fn pending(
    lane: &Arc<Mutex<Lane>>,
    outcome: &Arc<OnceLock<Outcome>>,
    index: usize,
    cause: &Arc<Error>,
) -> Arc<Error> {
    Arc::new(Error::Pending(Pending {
        cause: cause.clone(),
        lane: lane.clone(),
        outcome: outcome.clone(),
        index,
    }))
}
