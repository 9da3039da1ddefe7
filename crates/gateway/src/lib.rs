//! A bank's gateway to the ledger. It takes the service's own JSON, and ISO 20022, and signs, follows
//! and retries for its callers.
//!
//! It stores no message. One always becomes the same payment, whose id is its key, such as its
//! UETR, and the ledger makes one payment for each id. So any message may be sent again, to any gateway.

mod agents;
mod answer;
mod bars;
mod body;
mod gather;
mod http;
mod inbox;
mod json;
mod listen;
mod objections;
mod parts;
mod reasons;
mod recalls;
mod terms;
mod watch;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use kedge_client::wire::PaymentResult;
use kedge_client::{
    Client, Decision, Error, Payment, PaymentId, Rejection, Rejections, Transaction,
};
use kedge_iso20022::status::Header;
use kedge_trust::{Code, Time};

pub use agents::{Agents, Route};
pub use bars::Bars;
pub use listen::{Tls, is_from_a_web_page, serve};
pub use parts::known_as;

use crate::gather::Gatherer;

/// Of one batch of cancellations, of groups, or of other banks' payments. The service takes each in a request of its own.
const IN_FLIGHT: usize = 64;

pub struct Gateway {
    client: Client,
    agents: Agents,
    takes_messages: bool,
    has_seen_format_5: AtomicBool,
    rejections: Arc<Rejections>,
    notes: Gatherer<Rejection, ()>,
    bars: Gatherer<Bars, bool>,
    payments: Gatherer<Payment, PaymentResult>,
    /// The result is that of the first member.
    groups: Gatherer<[Payment; 2], PaymentResult>,
    decisions: Gatherer<Decision, PaymentResult>,
    lookups: Gatherer<PaymentId, Option<Transaction>>,
    /// By the bank that sent it, and its id.
    lookups_by_bank: Gatherer<(String, PaymentId), Option<Transaction>>,
    cancellations: Gatherer<PaymentId, PaymentResult>,
}

impl Gateway {
    /// It must be made within a runtime. Without `agents` it takes no ISO 20022.
    pub fn new(client: Client, agents: Option<Agents>) -> Result<Self, Error> {
        let client = client.trusting_no_mirror();
        let rejections = Arc::new(Rejections::open(&client)?);
        Ok(Self {
            notes: Gatherer::new(&client, &rejections, |rejections, all| async move {
                let each = vec![(); all.len()];
                rejections.note(all).await.map(|()| each)
            }),
            decisions: Gatherer::new(&client, &rejections, |rejections, all| async move {
                rejections.decide(&all, false).await
            }),
            rejections,
            bars: Gatherer::new(&client, &client, bars::are_set),
            payments: Gatherer::new(&client, &client, |client, mut all| async move {
                client.pay_by_id(&mut all).await
            }),
            groups: Gatherer::new(&client, &client, |client, all| async move {
                let client = &client;
                let pay = |mut group: [Payment; 2]| async move {
                    client.pay_atomically(&mut group).await.map(|it| it[0])
                };
                stream::iter(all)
                    .map(pay)
                    .buffered(IN_FLIGHT)
                    .try_collect()
                    .await
            }),
            lookups: Gatherer::new(&client, &client, |client, all| async move {
                client.payments(&all).await
            }),
            lookups_by_bank: Gatherer::new(&client, &client, |client, all| async move {
                let client = &client;
                let find =
                    |(bank, id): (String, _)| async move { client.payment_of(&bank, id).await };
                stream::iter(all)
                    .map(find)
                    .buffered(IN_FLIGHT)
                    .try_collect()
                    .await
            }),
            cancellations: Gatherer::new(&client, &client, |client, all| async move {
                let each = stream::iter(all).map(|id| client.cancel(id));
                each.buffered(IN_FLIGHT).try_collect().await
            }),
            client,
            takes_messages: agents.is_some(),
            has_seen_format_5: false.into(),
            agents: agents.unwrap_or_default(),
        })
    }

    /// Whether the ledger takes payments of the amount 0. They begin with format 5, as days do.
    async fn has_messages(&self) -> Result<bool, Error> {
        if !self.has_seen_format_5.load(Relaxed) {
            match self.client.day().await {
                Err(error) if error.code() == Code::NotFound => return Ok(false),
                day => day?,
            };
            self.has_seen_format_5.store(true, Relaxed);
        }
        Ok(true)
    }
}

/// For a message that is written now.
pub fn new_header() -> Header {
    Header {
        id: hex::encode(rand::random::<[u8; 16]>()),
        time: Time::from(SystemTime::now()).to_string(),
    }
}
