//! A bank's gateway to the ledger. It takes the service's own JSON, and ISO 20022, and signs, follows
//! and retries for its callers.
//!
//! It stores no message. One always becomes the same payment, whose id is its key, such as its
//! UETR, and the ledger makes one payment for each id. So any message may be sent again, to any gateway.

mod agents;
mod answer;
mod bars;
mod body;
mod http;
mod inbox;
mod json;
mod listen;
mod objections;
mod pages;
mod parts;
mod reasons;
mod recalls;
mod repeats;
mod terms;
mod unanswered;
mod watch;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use kedge_client::wire::PaymentResult;
use kedge_client::{Client, Error, Payment, PaymentId, Transaction};
use kedge_iso20022::status::Header;
use kedge_trust::Time;
use tokio::sync::Semaphore;

pub use agents::{Agents, Route};
pub use bars::Bars;
pub use listen::{Tls, is_from_a_web_page, serve};
pub use parts::known_as;
pub use terms::{is_dated_ahead, open_day};

/// Look-ups of other banks' payments at once. The service takes each in a request of its own.
const LOOKUPS: usize = 64;

pub struct Gateway {
    client: Client,
    agents: Agents,
    takes_messages: bool,
    has_seen_format_5: AtomicBool,
    lookups: Semaphore,
}

impl Gateway {
    /// Without `agents` it takes no ISO 20022.
    pub fn new(client: Client, agents: Option<Agents>) -> Self {
        Self {
            client: client.trusting_no_mirror(),
            takes_messages: agents.is_some(),
            has_seen_format_5: false.into(),
            lookups: Semaphore::new(LOOKUPS),
            agents: agents.unwrap_or_default(),
        }
    }

    /// The client shares one request among the payments that come close together.
    async fn pay_one(&self, payment: Payment) -> Result<PaymentResult, Error> {
        Ok(self.client.pay_by_id(&mut [payment]).await?[0])
    }

    /// For each of a message's transactions, of which there may be thousands.
    async fn payment_of(&self, bank: &str, id: PaymentId) -> Result<Option<Transaction>, Error> {
        let _turn = self.lookups.acquire().await;
        self.client.payment_of(bank, id).await
    }

    /// Whether the ledger takes payments of the amount 0. They begin with format 5, as days do.
    async fn has_messages(&self) -> Result<bool, Error> {
        if !self.has_seen_format_5.load(Relaxed) {
            if open_day(&self.client).await?.is_none() {
                return Ok(false);
            }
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
