//! A request for payments, and the check that a reply is its own.

use bytes::Bytes;
use kedge_wire::{PaymentResult, PaymentsRequest};
use serde::Deserialize;

use crate::Error;
use crate::by_id::answer_in;
use crate::calls::json;

#[derive(Clone)]
pub(crate) struct Numbered {
    pub(crate) body: Bytes,
    channel: String,
    sequence: u64,
    count: usize,
}

/// Older releases do not say which request they answer.
#[derive(Deserialize)]
struct Reply {
    channel: Option<String>,
    sequence: Option<u64>,
    results: Vec<PaymentResult>,
}

impl Numbered {
    pub(crate) fn new(request: &PaymentsRequest<'_>) -> Self {
        Self {
            body: json(request),
            channel: request.channel.as_deref().unwrap_or_default().into(),
            sequence: request.sequence.unwrap_or_default(),
            count: request.payments.len(),
        }
    }

    pub(crate) fn results_in(&self, reply: &[u8]) -> Result<Vec<PaymentResult>, Error> {
        Ok(answer_in(reply, |it| self.is_answered_by(it))?.results)
    }

    fn is_answered_by(&self, reply: &Reply) -> bool {
        reply.channel.as_ref().is_none_or(|it| *it == self.channel)
            && reply.sequence.is_none_or(|it| it == self.sequence)
            && reply.results.len() == self.count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_answer_to_another_request_is_never_taken_for_this_ones() {
        let request = Numbered::new(&PaymentsRequest::on("gw", 2, &[]));
        let answer = |text: &str| request.results_in(text.as_bytes());
        assert!(answer(r#"{"channel": "gw", "sequence": 2, "results": []}"#).is_ok());
        for other in [
            r#"{"channel": "gw", "sequence": 1, "results": []}"#,
            r#"{"channel": "other", "results": []}"#,
            r#"{"results": [{"seqno": 7, "status": "settled"}]}"#,
            "<html>",
        ] {
            assert!(matches!(answer(other), Err(Error::OutcomeUnknown { .. })));
        }
    }
}
