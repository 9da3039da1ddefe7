//! One bank's program: the way in which it hands a request to its client.

use anyhow::ensure;
use futures::future::try_join_all;
use kedge_client::wire::PaymentResult;
use kedge_client::{Batcher, Channel, Client, Payment};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::python::Python;
use crate::synth::workload::Ids;

/// A request that finds all its turns taken waits, and the wait counts as latency.
pub struct Sender {
    pub(super) bank: usize,
    pub(super) thread: Handle,
    /// Its parts of the traffic. With none, it pays only when it is told to.
    pub(super) shares: usize,
    ids: Ids,
    turns: Semaphore,
    way: Way,
}

pub enum Way {
    /// Those that are idle.
    Channels(Mutex<Vec<Channel>>),
    ById(Client),
    Batcher(Batcher),
    Python(Box<Python>),
}

/// The results of one request, with its channel and sequence number if it had them.
#[derive(Default, serde::Deserialize)]
pub struct Reply {
    pub channel: String,
    pub sequence: u64,
    pub results: Vec<PaymentResult>,
}

impl Way {
    /// By id, or without ids on `channels`.
    pub fn of(client: &Client, ids: Ids, channels: impl Iterator<Item = Channel>) -> Self {
        match ids {
            Ids::None => Self::Channels(Mutex::new(channels.collect())),
            _ => Self::ById(client.clone()),
        }
    }
}

impl Sender {
    pub fn new(bank: usize, thread: &Handle, ids: Ids, in_flight: usize, way: Way) -> Self {
        Self {
            bank,
            thread: thread.clone(),
            shares: 1,
            ids,
            turns: Semaphore::new(in_flight),
            way,
        }
    }

    pub(super) fn free_turns(&self) -> usize {
        self.turns.available_permits()
    }

    /// Gives the payments their ids, and makes them. A batcher may take several requests for that.
    pub(super) async fn pay(&self, payments: &mut [Payment]) -> anyhow::Result<Vec<Reply>> {
        payments.iter_mut().for_each(|it| it.id = self.ids.fresh());
        let _turn = match self.way {
            Way::Batcher(_) => None,
            _ => Some(self.turns.acquire().await?),
        };
        let reply = match &self.way {
            Way::Batcher(batcher) => {
                let paid = try_join_all(payments.iter().map(|it| batcher.pay(it.clone()))).await?;
                let replies = paid.into_iter().map(|paid| Reply {
                    channel: paid.channel.to_string(),
                    sequence: paid.sequence,
                    results: vec![paid.result],
                });
                return Ok(replies.collect());
            }
            Way::ById(client) => Reply {
                results: client.pay_by_new_id(payments).await?,
                ..Reply::default()
            },
            Way::Python(python) => python.pay(payments).await?,
            Way::Channels(idle) => {
                let mut channel = (idle.lock().pop()).expect("a turn stands for an idle channel");
                let reply = channel.pay(payments).await.map(|results| Reply {
                    channel: channel.name().into(),
                    sequence: channel.sequence(),
                    results,
                });
                idle.lock().push(channel);
                reply?
            }
        };
        let results = &reply.results;
        let in_order = results.windows(2).all(|pair| pair[0].seqno < pair[1].seqno);
        ensure!(
            results.len() == payments.len() && in_order,
            "a wrong answer: {results:?}"
        );
        Ok(vec![reply])
    }
}
