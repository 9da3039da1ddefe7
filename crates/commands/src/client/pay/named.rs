//! The number that is printed for a payment on a channel that the user names.
//!
//! A recovery loses request 7. A new, equal payment is given 7 again. The first is run again with
//! its number, and hears "settled" of the second. So the number also says under which identity it
//! was given out.
//!
//! Under each identity, the first command on a channel [uses up](desk::void) a number, and all
//! others come after that. So a number is still its payment's unless a lower one has been used up
//! since its identity ended, or none under that identity was kept.

use std::ops::Range;

use kedge_books::RecordedPayment;
use kedge_client::wire::{PaymentResult, SearchRequest};
use kedge_client::{Client, Error};
use kedge_trust::{Fingerprint, Hash, Time};

use super::desk;
use super::number::Form;
use super::search::{self, Span};

const IDENTITIES: Range<u64> = 1000..10_000;
/// No channel is this long, so a number from here on is one that was printed, or a mistake.
pub const LEAST_PRINTED: u64 = 10_000_000_000_000;

/// An identity and a sequence, as one number for `--sequence`.
#[derive(Clone, Copy)]
pub struct Named {
    identity: u64,
    pub sequence: u64,
}

/// It has 15 digits, and so is no lane's or run's. Its check covers the channel, since on another
/// desk's the same sequence may be the next, and the payment would be made again.
fn form(channel: &str) -> Form {
    Form {
        heads: IDENTITIES,
        length: 100_000_000,
        modulus: 997,
        salt: first_bytes(&Hash::sha256(channel.as_bytes()).0),
    }
}

/// The number to print. Only a gateway's channel is too long for more than its sequence.
pub fn number(identity: Fingerprint, channel: &str, sequence: u64) -> u64 {
    form(channel)
        .write(short(identity), sequence)
        .unwrap_or(sequence)
}

impl Named {
    pub fn parse(channel: &str, number: u64) -> Option<Self> {
        let (identity, sequence) = form(channel).read(number)?;
        Some(Self { identity, sequence })
    }

    /// Whether a loss has taken the request before it, and so this one if it was ever applied.
    pub async fn is_lost(self, client: &Client, channel: &str) -> Result<bool, Error> {
        // Read first: the search then covers every number below this one.
        if client.sequence(channel).await? + 1 < self.sequence {
            return Ok(true);
        }
        let is_its = |identity| short(identity) == self.identity;
        if is_its(client.anchor().fingerprint()) {
            return Ok(false);
        }
        // The first identity is not listed, and neither is one that was abandoned.
        let recoveries = client.recoveries().await?;
        let began = recoveries.iter().position(|it| is_its(it.fingerprint));
        let Some(ended) = recoveries.get(began.map_or(0, |at| at + 1)) else {
            return Ok(false);
        };
        let (reference, began) = (
            desk::void_reference(channel),
            began.map(|at| &recoveries[at]),
        );
        let which = SearchRequest {
            references: vec![reference.clone()],
            ..SearchRequest::default()
        };
        let mut last_void = None;
        let mut note = |sent: &RecordedPayment, result: PaymentResult| {
            if (&*sent.channel, &sent.reference) == (channel, &reference)
                && sent.sequence < self.sequence
            {
                last_void = last_void.max(Some(result.seqno));
            }
        };
        let since = Span::Since(began.unwrap_or(ended).time.unwrap_or(Time::UNSET));
        let unread = search::find(client, [which], &since, &mut note).await?;
        if last_void > Some(ended.last) {
            return Ok(true);
        }
        if let Some(hole) = unread.iter().find(|hole| hole.last > ended.last) {
            return Err(search::unknown(hole));
        }
        // Two losses each take a request 4. An earlier identity's is sent again, and is not this one.
        Ok(began.is_some_and(|began| {
            last_void <= Some(began.last) && unread.iter().all(|hole| hole.last <= began.last)
        }))
    }
}

fn short(identity: Fingerprint) -> u64 {
    IDENTITIES.start + first_bytes(&identity.0) % (IDENTITIES.end - IDENTITIES.start)
}

fn first_bytes(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
}
