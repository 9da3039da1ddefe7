//! Lets small calls that are made together share one request, and so one order.
//!
//! Only payments by id, decisions and look-ups are shared, and never atomic ones. The service judges each of
//! those by itself, and any of them may be sent again in other company.
//!
//! Invariants:
//! - No attempt begins with the items of a call that has been dropped.
//! - No call fails for another's items. After a refusal that one of them may have caused, each call goes
//!   on alone, and takes along the request's doubt and the time that it has used.

use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use kedge_trust::Code;
use parking_lot::Mutex;
use tokio::runtime::{self, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::connection::LONG_BYTES;
use crate::departures::{Departures, InFlight};
use crate::retry::{Course, GoesOn, to_the_end};
use crate::{Client, Error};

/// A shared request goes by the rules for short ones.
const ROOM: usize = LONG_BYTES;
/// Unless it begins with items as heavy as this. On a slow link a long request is waited for, where a
/// hundred short ones would each seem to have been lost.
const HEAVY: usize = 1 << 10;
const ROOM_FOR_HEAVY: usize = 1 << 20;

pub(crate) trait Item: Clone + Send + Sync + 'static {
    type Answer: Send + 'static;
    const IS_SIGNED: bool = true;

    fn sharing(client: &Client) -> &Sharing<Self>;

    /// About how many bytes it adds to a request, or `None` if it is known to be refused.
    fn weight(&self) -> Option<usize>;

    /// Gives a result for each item, in order.
    fn send(
        client: &Client,
        items: &[Self],
        course: &mut Course,
        goes_on: GoesOn<'_>,
    ) -> impl Future<Output = Result<Vec<Self::Answer>, Error>> + Send;
}

pub(crate) struct Sharing<T: Item> {
    departures: Departures,
    open: Mutex<Option<Open<T>>>,
}

/// A request that has yet to leave.
struct Open<T: Item> {
    calls: mpsc::UnboundedSender<Call<T>>,
    room: usize,
    patience: Duration,
    trusts_mirrors: bool,
    /// Its task's. A caller on another could not keep that running.
    runtime: runtime::Id,
}

struct Call<T: Item> {
    items: Vec<T>,
    reply: oneshot::Sender<Reply<T>>,
}

/// With no outcome, the call is to go on alone.
type Reply<T> = (Course, Option<Result<Vec<<T as Item>::Answer>, Error>>);

enum Way<T: Item> {
    Alone(Option<InFlight>),
    Shared(oneshot::Receiver<Reply<T>>),
}

impl<T: Item> Default for Sharing<T> {
    fn default() -> Self {
        Self {
            departures: match T::IS_SIGNED {
                true => Departures::default(),
                false => Departures::of_reads(),
            },
            open: Mutex::new(None),
        }
    }
}

impl Client {
    /// Sends `items`, perhaps with those of other calls. `course` then says how that went.
    pub(crate) async fn share<T: Item>(
        &self,
        items: &[T],
        course: &mut Course,
    ) -> Result<Vec<T::Answer>, Error> {
        let _in_flight = match self.way_for(items) {
            Way::Alone(in_flight) => in_flight,
            Way::Shared(reply) => {
                match reply.await {
                    Ok((shared, outcome)) => {
                        *course = shared;
                        if let Some(outcome) = outcome {
                            return outcome;
                        }
                    }
                    Err(_runtime_has_ended) => course.in_doubt = true,
                }
                None
            }
        };
        T::send(self, items, course, &to_the_end).await
    }

    fn way_for<T: Item>(&self, items: &[T]) -> Way<T> {
        let add = |sum: usize, item: &T| Some(sum + item.weight()?).filter(|it| *it <= ROOM / 2);
        let Some(weight @ 1..) = items.iter().try_fold(0, add) else {
            return Way::Alone(None);
        };
        let Sharing { departures, open } = T::sharing(self);
        let (mut open, now) = (open.lock(), Instant::now());
        open.take_if(|it| it.calls.is_closed());
        if open.is_none()
            && departures.next(now).is_none()
            && (!T::IS_SIGNED || self.until_key_is_free().now_or_never().is_some())
        {
            return Way::Alone(Some(departures.depart(now)));
        }
        let room = match weight / items.len() {
            HEAVY.. => ROOM_FOR_HEAVY,
            _ => ROOM,
        };
        let (reply, replied) = oneshot::channel();
        let (items, runtime) = (items.into(), Handle::current().id());
        let mut call = Call { items, reply };
        if let Some(open) = &mut *open
            && (open.patience, open.runtime) == (self.patience, runtime)
            && open.trusts_mirrors == self.trusts_mirrors
            && open.room >= weight
        {
            open.room -= weight;
            match open.calls.send(call) {
                Ok(()) => return Way::Shared(replied),
                Err(too_late) => call = too_late.0,
            }
        }
        let (calls, joined) = mpsc::unbounded_channel();
        *open = Some(Open {
            calls,
            room: room - weight,
            patience: self.patience,
            trusts_mirrors: self.trusts_mirrors,
            runtime,
        });
        // The caller may drop its client as soon as it has the reply, and that must be the last save.
        let client = Self {
            _last_save: None,
            ..self.clone()
        };
        tokio::spawn(gather(client, call, joined));
        Way::Shared(replied)
    }
}

async fn gather<T: Item>(
    client: Client,
    first: Call<T>,
    mut joined: mpsc::UnboundedReceiver<Call<T>>,
) {
    let departures = &T::sharing(&client).departures;
    departures.until_due().await;
    if T::IS_SIGNED {
        client.until_key_is_free().await;
    }
    let _in_flight = departures.depart(Instant::now());
    joined.close();
    let mut calls = vec![first];
    while joined.recv_many(&mut calls, usize::MAX).await > 0 {}
    carry(&client, calls).await;
}

/// Replies to each call that still waits.
async fn carry<T: Item>(client: &Client, mut calls: Vec<Call<T>>) {
    let mut course = Course::begin();
    let mut outcome = loop {
        calls.retain(|it| !it.reply.is_closed());
        let items = Vec::from_iter(calls.iter().flat_map(|it| &it.items).cloned());
        let has_company = calls.len() > 1;
        // That is also how a node says that it cannot look one of the ids up.
        let is_suspect = |course: &Course| {
            has_company && matches!(course.last, Some(Code::CatchingUp | Code::HistoryUnread))
        };
        let waiting = Mutex::new(&mut calls);
        let has_lost_one = || waiting.lock().iter().any(|it| it.reply.is_closed());
        let all_are_dropped = std::future::poll_fn(|context| {
            let mut calls = waiting.lock();
            let mut dropped = calls.iter_mut().map(|it| it.reply.poll_closed(context));
            (dropped.find(Poll::is_pending)).unwrap_or(Poll::Ready(()))
        });
        let goes_on = |course: &Course| !is_suspect(course) && !has_lost_one();
        let sent = tokio::select! {
            biased;
            () = all_are_dropped => return,
            sent = T::send(client, &items, &mut course, &goes_on) => sent,
        };
        course.in_doubt |= matches!(sent, Err(Error::OutcomeUnknown { .. }));
        match sent {
            Err(Error::Refused { .. }) if has_company => break None,
            Err(_) if is_suspect(&course) => break None,
            Err(_) if has_lost_one() => {}
            sent => break Some(sent.map(Vec::into_iter)),
        }
    };
    for Call { items, reply } in calls {
        let own = outcome.as_mut().map(|outcome| match outcome {
            Ok(results) => Ok(results.take(items.len()).collect()),
            Err(error) => Err(copy(error)),
        });
        let _caller_may_have_left = reply.send((course, own));
    }
}

fn copy(error: &Error) -> Error {
    match error {
        Error::Refused { status, problem } => Error::Refused {
            status: *status,
            problem: problem.clone(),
        },
        Error::Unavailable { last } => Error::Unavailable { last: last.clone() },
        Error::OutcomeUnknown { last } => Error::OutcomeUnknown { last: last.clone() },
        Error::Halted(halted) => Error::Halted(halted.clone()),
        other => Error::OutcomeUnknown {
            last: other.to_string(),
        },
    }
}
