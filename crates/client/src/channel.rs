//! A channel that numbers its own requests.

use kedge_books::Payment;
use kedge_wire::{PaymentResult, PaymentsRequest};

use crate::numbered::Numbered;
use crate::retry::is_about_attempt;
use crate::{Client, Error};

/// One of a bank's channels, with at most one request in flight.
///
/// A request whose outcome is unknown, because patience ran out or the call was dropped, is kept:
/// the channel takes no other until [`Channel::resolve`] has learnt what became of it.
pub struct Channel {
    client: Client,
    name: String,
    sequence: u64,
    in_doubt: Option<Numbered>,
    /// Whether an earlier run may have sent the next request, as after a crash.
    is_resumed: bool,
}

impl Client {
    /// Opens a channel after the last request that the service applied on it.
    pub async fn channel(&self, name: &str) -> Result<Channel, Error> {
        Ok(Channel {
            is_resumed: false,
            ..self.channel_after(name, self.sequence(name).await?)
        })
    }

    /// Opens a channel whose last applied request is known to be `sequence`: 0 for a new one.
    ///
    /// An earlier run may have sent the next, so that one is in doubt until it is answered.
    pub fn channel_after(&self, name: &str, sequence: u64) -> Channel {
        Channel {
            client: self.clone(),
            name: name.into(),
            sequence,
            in_doubt: None,
            is_resumed: true,
        }
    }
}

impl Channel {
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The number of the last request known to be applied.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Makes the payments exactly once, and returns their results in the same order.
    pub async fn pay(&mut self, payments: &[Payment]) -> Result<Vec<PaymentResult>, Error> {
        let sequence = self.sequence + 1;
        if self.in_doubt.is_some() {
            return Err(Error::Unresolved { sequence });
        }
        let name = self.name.clone();
        let request = PaymentsRequest::on(&name, sequence, payments);
        let body = Numbered::new(&request);
        self.in_doubt = Some(body.clone());
        let mut results = self.send(&body, &request).await;
        if self.is_resumed {
            results = results.map_err(Error::in_doubt);
        }
        match &results {
            Err(Error::Refused { .. } | Error::Unavailable { .. }) => self.in_doubt = None,
            Err(Error::Halted(halted)) if !halted.in_doubt => self.in_doubt = None,
            _ => {}
        }
        results
    }

    /// Sends the request that is in doubt again, if there is one, and returns its results.
    ///
    /// After [`Error::Refused`] no attempt at it is in the ledger, unless something else has used
    /// the channel.
    pub async fn resolve(&mut self) -> Result<Option<Vec<PaymentResult>>, Error> {
        let Some(body) = self.in_doubt.clone() else {
            return Ok(None);
        };
        // One that cannot be read has too few payments or too many, as the service will say.
        let none = |_| PaymentsRequest::by_id(&[], false);
        let request = kedge_wire::from_json(&body.body).unwrap_or_else(none);
        match self.send(&body, &request).await {
            Err(Error::Refused { status, problem }) if is_about_attempt(status) => {
                let last = problem.message;
                Err(Error::OutcomeUnknown { last })
            }
            Err(refusal @ Error::Refused { .. }) => {
                self.in_doubt = None;
                Err(refusal)
            }
            results => results.map(Some).map_err(Error::in_doubt),
        }
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.in_doubt.is_some()
    }

    /// Goes on after the last request that the service applied.
    pub(crate) async fn reopen(&mut self) -> Result<(), Error> {
        *self = self.client.channel(&self.name).await?;
        Ok(())
    }

    async fn send(
        &mut self,
        body: &Numbered,
        request: &PaymentsRequest<'_>,
    ) -> Result<Vec<PaymentResult>, Error> {
        let results = self.client.send_payments(body, request).await?;
        self.sequence += 1;
        (self.in_doubt, self.is_resumed) = (None, false);
        Ok(results)
    }
}
