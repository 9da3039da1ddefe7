//! The bytes that an author signs for each thing that he asks for: a tag, his bank, and its values.
//!
//! Invariant: an item has all that gives it meaning, so it means the same wherever it is put.

use kedge_trust::leaf::Kind;
use kedge_trust::{Hash, Seed};

use crate::batch::{Order as Sent, RequestOrigin};
use crate::outcome::Outcome;
use crate::record::{self, BankId, EmptyRequestRecord, PaymentRecord};
use crate::request::Request;
use crate::wire::{Malformed, Put};

#[derive(Clone, Copy)]
pub(super) enum Item<'a> {
    Payment(RequestOrigin<'a>, Sent<'a>),
    /// The last item of a request on a channel, with that request's digest.
    Turn(RequestOrigin<'a>, Hash),
    Cancellation(BankId<'a>),
    /// The decider, the hold, and whether it is confirmed.
    Decision(&'a [u8], BankId<'a>, bool),
    /// The body of its leaf.
    Account(&'a [u8]),
}

impl<'a> Item<'a> {
    /// Those that a leaf stands for: its own, and the turn of a request that it ends, whose digest is
    /// still masked. An expiry, a change or one of the service's own leaves has neither.
    pub fn in_leaf(leaf: &'a [u8]) -> Result<[Option<Self>; 2], Malformed> {
        Self::in_body(record::open(leaf)?)
    }

    fn in_body((kind, body): (Kind, &'a [u8])) -> Result<[Option<Self>; 2], Malformed> {
        Ok(match kind {
            Kind::Payment | Kind::ExtendedPayment => {
                let it = PaymentRecord::read(kind, body)?;
                let turn = it
                    .request_digest()
                    .map(|digest| Self::Turn(it.origin, digest));
                [Some(Self::Payment(it.origin, it.order)), turn]
            }
            Kind::EmptyRequest => {
                let EmptyRequestRecord { origin, digest } = EmptyRequestRecord::read(body)?;
                [None, Some(Self::Turn(origin, digest))]
            }
            Kind::Cancellation => [Some(Self::Cancellation(BankId::read(body)?)), None],
            Kind::HoldEnding => {
                let it = PaymentRecord::read(kind, body)?;
                let hold = it.hold_parties().zip(it.name());
                let (banks, name) = hold.ok_or(Malformed("an ending is of no hold"))?;
                let decision = Self::Decision(banks.decider, name, it.outcome == Outcome::Settled);
                [(it.outcome != Outcome::Expired).then_some(decision), None]
            }
            Kind::Account => [Some(Self::Account(body)), None],
            _ => [None, None],
        })
    }

    /// The bank that must have asked for it. `None` if an operator must.
    pub fn bank(&self) -> Option<&'a [u8]> {
        match self {
            Self::Payment(origin, _) | Self::Turn(origin, _) => Some(origin.bank),
            Self::Cancellation(name) => Some(name.bank),
            Self::Decision(decider, ..) => Some(decider),
            Self::Account(_) => None,
        }
    }

    /// Replaces the content of `out`.
    fn put(&self, out: &mut Vec<u8>) {
        out.clear();
        match self {
            Self::Payment(origin, sent) => {
                out.push(1);
                origin.put(out);
                out.put_short(sent.id);
                sent.put(out);
                out.push(sent.parts.flags);
                out.extend_from_slice(sent.parts.bytes);
            }
            Self::Turn(origin, digest) => {
                out.push(2);
                origin.put(out);
                out.extend(digest.0);
            }
            Self::Cancellation(name) => {
                out.push(3);
                name.put(out);
            }
            Self::Decision(decider, name, confirms) => {
                out.push(4);
                out.put_short(decider);
                name.put(out);
                out.push((*confirms).into());
            }
            Self::Account(body) => {
                out.push(5);
                out.extend_from_slice(body);
            }
        }
    }

    pub fn hash(&self, (seed, index): (&Seed, u16), scratch: &mut Vec<u8>) -> Hash {
        self.put(scratch);
        seed.hash(index, scratch)
    }
}

/// The item that a whole leaf stands for, if it is a payment, a cancellation, a decision or an account.
pub fn item_of(leaf: &[u8]) -> Option<Vec<u8>> {
    let ((kind, body, _), mut out) = (record::open_leaf(leaf).ok()?, Vec::new());
    Item::in_body((kind, body)).ok()?[0]?.put(&mut out);
    Some(out)
}

/// The hashes of a bank's request's items, and whether it is atomic.
pub(super) fn of_request(request: &Request, seed: &Seed) -> Option<(Vec<Hash>, bool)> {
    let (items, is_atomic) = match request {
        Request::Payments(batch) => {
            let origin = batch.origin();
            let turn = (origin.has_channel()).then(|| Item::Turn(origin, *batch.digest()));
            let payments = batch.orders().map(|sent| Item::Payment(origin, sent));
            (Vec::from_iter(payments.chain(turn)), batch.is_atomic())
        }
        Request::Cancel(cancel) => (vec![Item::Cancellation(cancel.bank_id())], false),
        Request::Decisions(all) => {
            let each = all.as_slice().iter().map(|it| {
                Item::Decision(
                    all.decider.as_bytes(),
                    BankId::of(&it.bank, &it.id),
                    it.confirm,
                )
            });
            (each.collect(), all.is_atomic)
        }
        _ => return None,
    };
    let mut scratch = Vec::new();
    let hashes = (0..)
        .zip(items)
        .map(|(index, item)| item.hash((seed, index), &mut scratch));
    Some((hashes.collect(), is_atomic))
}
