//! A bank's gateway to the ledger. It takes the service's own JSON, and ISO 20022, and signs, follows
//! and retries for its callers.
//!
//! It stores no message. One always becomes the same payment, whose id is its UETR, and the
//! ledger makes one payment for each id. So any message may be sent again, to any gateway.

mod agents;
mod answer;
mod bars;
mod body;
mod gather;
mod http;
mod inbox;
mod json;
mod listen;
mod reasons;
mod terms;
mod watch;

use std::sync::Arc;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use kedge_client::wire::PaymentResult;
use kedge_client::{
    Client, Decision, Error, Payment, PaymentId, Rejection, Rejections, Transaction,
};
use kedge_iso20022::status::Header;
use kedge_trust::Time;

pub use agents::{Agents, Route};
pub use bars::Bars;
pub use listen::{Tls, serve};

use crate::gather::Gatherer;

/// Of one batch of cancellations, or of other banks' payments. The service takes each in a request of its own.
const IN_FLIGHT: usize = 64;

pub struct Gateway {
    client: Client,
    agents: Agents,
    takes_messages: bool,
    rejections: Arc<Rejections>,
    notes: Gatherer<Rejection, ()>,
    bars: Gatherer<Bars, bool>,
    payments: Gatherer<Payment, PaymentResult>,
    decisions: Gatherer<Decision, PaymentResult>,
    lookups: Gatherer<PaymentId, Option<Transaction>>,
    /// By the payer's bank and its id.
    holds: Gatherer<(String, PaymentId), Option<Transaction>>,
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
            lookups: Gatherer::new(&client, &client, |client, all| async move {
                client.payments(&all).await
            }),
            holds: Gatherer::new(&client, &client, |client, all| async move {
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
            agents: agents.unwrap_or_default(),
        })
    }
}

/// For a message that is written now.
pub fn new_header() -> Header {
    Header {
        id: hex::encode(rand::random::<[u8; 16]>()),
        time: Time::from(SystemTime::now()).to_string(),
    }
}
