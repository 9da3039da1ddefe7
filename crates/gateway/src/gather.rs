//! Lets the messages that come close together share one request to the service.
//!
//! Only the client's patience ends a wait, since only the client can tell slow from silent. Once one
//! request has used it up, all that waited behind that request fail with it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kedge_client::{Client, Error};
use kedge_iso20022::Fault;
use kedge_trust::Code;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::sleep;

const REQUESTS_IN_FLIGHT: usize = 8;
/// The least time between two requests.
const GAP: Duration = Duration::from_millis(1);
/// So many payments with the largest attachments make a request of 3 MiB.
const LARGEST_BATCH: usize = 256;
const WAITING: usize = 16 << 10;

type Waiting<T, R> = (T, Instant, oneshot::Sender<Result<R, Unanswered>>);

/// The service did not say, so the message must be sent again. It has the client's error, if any.
#[derive(Clone)]
pub(crate) struct Unanswered(pub Fault, pub Option<Arc<Error>>);

impl Unanswered {
    pub fn new(why: impl std::fmt::Display) -> Self {
        Self(Fault::new("NARR", why.to_string()), None)
    }

    pub fn code(&self) -> Code {
        self.1.as_ref().map_or(Code::Unavailable, |it| it.code())
    }

    pub fn busy() -> Self {
        Self::new("the gateway is busy; send the same message again")
    }
}

impl From<Error> for Unanswered {
    fn from(error: Error) -> Self {
        tracing::warn!("{error}");
        let Self(fault, _) = Self::new(format_args!("{}: {error}", error.code()));
        Self(fault, Some(error.into()))
    }
}

pub(crate) struct Gatherer<T, R>(mpsc::Sender<Waiting<T, R>>);

impl<T: Send + 'static, R: Send + 'static> Gatherer<T, R> {
    /// `call` gives a result for each item, in order. It goes through `signer`, perhaps by way of `client`.
    pub fn new<C, F>(signer: &Client, client: &C, call: fn(C, Vec<T>) -> F) -> Self
    where
        C: Clone + Send + 'static,
        F: Future<Output = Result<Vec<R>, Error>> + Send + 'static,
    {
        let (sender, mut waiting) = mpsc::channel::<Waiting<T, R>>(WAITING);
        let (client, turns) = (client.clone(), Arc::new(Semaphore::new(REQUESTS_IN_FLIGHT)));
        let signer = signer.clone();
        let last_outage = watch::Sender::new(None::<(Instant, Unanswered)>);
        tokio::spawn(async move {
            while let Ok(turn) = turns.clone().acquire_owned().await {
                signer.until_key_is_free().await;
                let mut batch = Vec::new();
                if waiting.recv_many(&mut batch, LARGEST_BATCH).await == 0 {
                    return;
                }
                let (mut items, mut replies) = (Vec::new(), Vec::new());
                for (item, since, reply) in batch {
                    match &*last_outage.borrow() {
                        Some((met_at, why)) if since < *met_at => _ = reply.send(Err(why.clone())),
                        _ if reply.is_closed() => {}
                        _ => {
                            items.push(item);
                            replies.push(reply);
                        }
                    }
                }
                if items.is_empty() {
                    continue;
                }
                let (called, last_outage) = (call(client.clone(), items), last_outage.clone());
                tokio::spawn(async move {
                    let results = match called.await {
                        Ok(results) => Vec::from_iter(results.into_iter().map(Ok)),
                        Err(error) => {
                            let is_outage = !matches!(error, Error::Refused { .. });
                            let why = Unanswered::from(error);
                            if is_outage {
                                last_outage.send_replace(Some((Instant::now(), why.clone())));
                            }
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
        (self.0.try_send((item, Instant::now(), reply))).map_err(|_| Unanswered::busy())?;
        let last = "the gateway is ending".into();
        result.await.map_err(|_| Error::OutcomeUnknown { last })?
    }
}
