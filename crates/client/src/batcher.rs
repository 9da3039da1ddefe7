//! Single payments, gathered into requests.
//!
//! A node's work is mostly by the request: TLS, HTTP and a reply. So payments that fall due close
//! together share one, while a payment that comes alone leaves at once.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::Payment;
use kedge_wire::PaymentResult;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::{Channel, Client, Error};

/// Requests in flight. With the gap below, enough for answers that take 30 ms.
const CHANNELS: usize = 16;
/// The least time between two requests.
const GAP: Duration = Duration::from_millis(2);
/// So many of the largest payments fit in one request however they are escaped.
const LARGEST_BATCH: usize = 768;
const WAITING: usize = 32 << 10;

/// Makes single payments exactly once, from any number of tasks. Clones share it.
///
/// Payments that are under way together may be applied in any order. Nothing is stored, so a program
/// that must survive its own crash finds out from the ledger what was paid, by references of its
/// own, or else numbers its requests itself on a [`Channel`].
#[derive(Clone)]
pub struct Batcher(mpsc::Sender<Waiting>);

/// A payment's result, with the request that carried it.
#[derive(Clone, Debug)]
pub struct Paid {
    pub result: PaymentResult,
    pub channel: Arc<str>,
    pub sequence: u64,
}

type Reply = oneshot::Sender<Result<Paid, Arc<Error>>>;
type Waiting = (Payment, Reply);
type Lane = (Channel, bool);

impl Client {
    /// A batcher on the channels `NAME-0` to `NAME-15`, which nothing else may use meanwhile.
    pub async fn batcher(&self, name: &str) -> Result<Batcher, Error> {
        let open =
            async |number| Ok::<_, Error>((self.channel(&format!("{name}-{number}")).await?, true));
        let channels = futures::future::try_join_all((0..CHANNELS).map(open)).await?;
        let (sender, waiting) = mpsc::channel(WAITING);
        tokio::spawn(gather(channels, waiting));
        Ok(Batcher(sender))
    }
}

impl Batcher {
    /// An error is that of the whole request, and says as usual whether the money may have moved.
    pub async fn pay(&self, payment: Payment) -> Result<Paid, Arc<Error>> {
        // One that the service would refuse must not take the others with it.
        let checked = payment.borrowed().check();
        checked.map_err(|invalid| Error::Settings(invalid.to_string()))?;
        let (reply, paid) = oneshot::channel();
        let stopped = || "the batcher's runtime has ended".to_owned();
        let queued = self.0.send((payment, reply)).await;
        queued.map_err(|_| Error::Unavailable { last: stopped() })?;
        paid.await
            .map_err(|_| Error::OutcomeUnknown { last: stopped() })?
    }
}

async fn gather(mut idle: Vec<Lane>, mut waiting: mpsc::Receiver<Waiting>) {
    let (mut in_flight, mut batch, mut due) = (FuturesUnordered::new(), Vec::new(), Instant::now());
    loop {
        let next = async {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            waiting.recv_many(&mut batch, LARGEST_BATCH).await
        };
        tokio::select! {
            Some(channel) = in_flight.next() => idle.push(channel),
            1.. = next, if !idle.is_empty() => {
                let channel = idle.pop().expect("one is idle");
                in_flight.push(send(channel, std::mem::take(&mut batch)));
                due = Instant::now() + GAP;
            }
            else => return,
        }
    }
}

/// Gives the channel back, and says whether it is known where that stands.
async fn send((mut channel, is_sound): Lane, batch: Vec<Waiting>) -> Lane {
    let (payments, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let paid = async {
        if !is_sound {
            channel.reopen().await?;
        }
        channel.pay(&payments).await
    };
    match paid.await {
        Ok(results) => {
            let (name, sequence) = (Arc::<str>::from(channel.name()), channel.sequence());
            for (result, reply) in results.into_iter().zip(replies) {
                let channel = name.clone();
                let _ = reply.send(Ok(Paid {
                    result,
                    channel,
                    sequence,
                }));
            }
            (channel, true)
        }
        Err(error) => {
            let error = Arc::new(error);
            replies
                .into_iter()
                .for_each(|reply| drop(reply.send(Err(error.clone()))));
            (channel, false)
        }
    }
}
