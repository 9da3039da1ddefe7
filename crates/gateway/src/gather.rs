//! Lets the messages that come close together share one request to the service.

use std::sync::Arc;
use std::time::Duration;

use kedge_client::Error;
use kedge_iso20022::Fault;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::sleep;

const REQUESTS_IN_FLIGHT: usize = 8;
/// The least time between two requests.
const GAP: Duration = Duration::from_millis(1);
/// So many payments with the largest attachments make a request of 3 MiB.
const LARGEST_BATCH: usize = 256;
const WAITING: usize = 16 << 10;

type Waiting<T, R> = (T, oneshot::Sender<Result<R, Unanswered>>);

/// The service did not say, so the message must be sent again.
#[derive(Clone)]
pub(crate) struct Unanswered(pub Fault);

impl Unanswered {
    pub fn new(why: impl std::fmt::Display) -> Self {
        Self(Fault::new("NARR", why.to_string()))
    }

    pub fn busy() -> Self {
        Self::new("the gateway is busy; send the same message again")
    }
}

impl From<Error> for Unanswered {
    fn from(error: Error) -> Self {
        tracing::warn!("{error}");
        Self::new(format_args!("{}: {error}", error.code()))
    }
}

pub(crate) struct Gatherer<T, R>(mpsc::Sender<Waiting<T, R>>);

impl<T: Send + 'static, R: Send + 'static> Gatherer<T, R> {
    /// `call` gives a result for each item, in order.
    pub fn new<C, F>(client: &C, call: fn(C, Vec<T>) -> F) -> Self
    where
        C: Clone + Send + 'static,
        F: Future<Output = Result<Vec<R>, Error>> + Send + 'static,
    {
        let (sender, mut waiting) = mpsc::channel::<Waiting<T, R>>(WAITING);
        let (client, turns) = (client.clone(), Arc::new(Semaphore::new(REQUESTS_IN_FLIGHT)));
        tokio::spawn(async move {
            while let Ok(turn) = turns.clone().acquire_owned().await {
                let mut batch = Vec::new();
                if waiting.recv_many(&mut batch, LARGEST_BATCH).await == 0 {
                    return;
                }
                batch.retain(|(_, reply)| !reply.is_closed());
                if batch.is_empty() {
                    continue;
                }
                let (items, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
                let called = call(client.clone(), items);
                tokio::spawn(async move {
                    let results = match called.await {
                        Ok(results) => Vec::from_iter(results.into_iter().map(Ok)),
                        Err(error) => {
                            let why = Unanswered::from(error);
                            replies.iter().map(|_| Err(why.clone())).collect()
                        }
                    };
                    for (reply, result) in replies.into_iter().zip(results) {
                        let _ = reply.send(result);
                    }
                    drop(turn);
                });
                sleep(GAP).await;
            }
        });
        Self(sender)
    }

    pub async fn ask(&self, item: T) -> Result<R, Unanswered> {
        let (reply, result) = oneshot::channel();
        (self.0.try_send((item, reply))).map_err(|_| Unanswered::busy())?;
        result.await.map_err(|_| Unanswered::busy())?
    }
}
