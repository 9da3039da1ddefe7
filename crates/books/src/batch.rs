//! One bank's request of payments, already in the bytes that its leaves will hold.
//!
//! Checking, encoding and digesting happen on the caller's thread, so that the one thread that
//! executes has only to look accounts up, settle and copy.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use kedge_trust::{Hash, Time};
use serde::{Deserialize, Serialize};

use crate::cache;
use crate::id_check::IdCheck;
use crate::limits::{self, Invalid, MAX_AMOUNT, MAX_ITEMS};
use crate::orders::Checked;
use crate::outcome::Outcome;
use crate::payment::{Group, Payment, PaymentRef};
use crate::payment_id::PaymentId;
use crate::record::{PartBytes, Parts};
use crate::wire::{self, Malformed, Put, Reader};

/// What a batch holds beside each order. All but a plain one begin with a mark, which is the
/// length of no bank's name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Layout {
    Plain,
    /// Its id, before it.
    Ids,
    /// Also its flags and parts, after it.
    Parts,
}

impl Layout {
    fn mark(self) -> &'static [u8] {
        match self {
            Self::Plain => &[],
            Self::Ids => &[0],
            Self::Parts => &[u8::MAX],
        }
    }

    /// That of a batch, and what follows its mark.
    fn of(batch: &[u8]) -> (Self, Reader<'_>) {
        let marked = |it: Self| Some((it, Reader::new(batch.strip_prefix(it.mark())?)));
        (marked(Self::Ids).or(marked(Self::Parts))).unwrap_or((Self::Plain, Reader::new(batch)))
    }
}

const OUTSIDE_THE_LIMITS: Malformed = Malformed("a request is outside the limits");
const NO_ID: &str = "is missing; give every payment an id, or the request a channel and a sequence";

/// A valid request of 1 to [`MAX_ITEMS`] payments. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Batch {
    /// The origin, then each order.
    bytes: Bytes,
    count: usize,
    digest: Hash,
    pub(crate) check: IdCheck,
    pub(crate) order: Option<Arc<Checked>>,
}

impl Batch {
    pub fn new(
        bank: &str,
        channel: &str,
        sequence: u64,
        payments: &[Payment],
    ) -> Result<Self, Invalid> {
        Self::from_refs(
            bank,
            channel,
            sequence,
            payments.iter().map(Payment::borrowed),
        )
    }

    /// [`Batch::new`] for payments that borrow their text.
    pub fn from_refs<'a>(
        bank: &str,
        channel: &str,
        sequence: u64,
        payments: impl ExactSizeIterator<Item = PaymentRef<'a>> + Clone,
    ) -> Result<Self, Invalid> {
        Self::on(bank, Some((channel, sequence)), payments)
    }

    /// A request on a channel, with its sequence number; or on none, if every payment has an id.
    pub fn on<'a>(
        bank: &str,
        turn: Option<(&str, u64)>,
        payments: impl ExactSizeIterator<Item = PaymentRef<'a>> + Clone,
    ) -> Result<Self, Invalid> {
        Self::encode(bank, turn, payments, false)
    }

    /// [`Batch::on`] for payments that settle all together, or not at all.
    pub fn atomic<'a>(
        bank: &str,
        turn: Option<(&str, u64)>,
        payments: impl ExactSizeIterator<Item = PaymentRef<'a>> + Clone,
    ) -> Result<Self, Invalid> {
        check_group(payments.clone().map(|payment| payment.id))?;
        Self::encode(bank, turn, payments, true)
    }

    fn encode<'a>(
        bank: &str,
        turn: Option<(&str, u64)>,
        payments: impl ExactSizeIterator<Item = PaymentRef<'a>> + Clone,
        is_atomic: bool,
    ) -> Result<Self, Invalid> {
        let count = payments.len();
        limits::check_items(count)?;
        limits::check_name("bank", bank)?;
        let group = |index: usize| {
            is_atomic.then_some(Group {
                size: count as u16,
                position: index as u16,
            })
        };
        let mut origin = RequestOrigin::of_bank(bank.as_bytes());
        if let Some((channel, sequence)) = turn {
            limits::check_name("channel", channel)?;
            (origin.channel, origin.sequence) = (channel.as_bytes(), sequence);
        }
        let (mut size, mut layout) = (1 + origin.encoded_len() + 2 * count, Layout::Plain);
        let mut scratch = Vec::new();
        for (index, payment) in payments.clone().enumerate() {
            let checked = match (payment.id, turn) {
                (None, None) => Err(Invalid::field("id", NO_ID.into())),
                _ => payment.check(),
            };
            checked.map_err(|invalid| invalid.within("payments", index))?;
            let parts = Parts::of(&payment, group(index)).encode(&mut scratch);
            size += Order::from(&payment).encoded_len() + parts.bytes.len();
            layout = layout.max(match payment.id {
                _ if !parts.is_empty() => Layout::Parts,
                Some(_) => Layout::Ids,
                None => Layout::Plain,
            });
        }
        let mut bytes = Vec::with_capacity(size);
        bytes.extend_from_slice(layout.mark());
        origin.put(&mut bytes);
        for (index, payment) in payments.enumerate() {
            let order = Order::from(&payment);
            if layout >= Layout::Ids {
                bytes.put_short(order.id);
            }
            order.put(&mut bytes);
            if layout == Layout::Parts {
                let parts = Parts::of(&payment, group(index)).encode(&mut scratch);
                bytes.push(parts.flags);
                bytes.extend_from_slice(parts.bytes);
            }
        }
        Ok(Self {
            digest: turn.map_or_else(Hash::default, |_| wire::blake3(&bytes)),
            bytes: bytes.into(),
            count,
            check: IdCheck::Due,
            order: None,
        })
    }

    /// Whether any payment has an id, or another optional part.
    pub fn is_extended(&self) -> bool {
        Layout::of(&self.bytes).0 != Layout::Plain
    }

    /// Whether any payment has the amount 0, which needs format 5.
    pub fn has_message(&self) -> bool {
        Layout::of(&self.bytes).0 == Layout::Parts && self.orders().any(|it| it.amount == 0)
    }

    pub(crate) fn is_atomic(&self) -> bool {
        let (layout, _, mut orders) = self.split();
        layout == Layout::Parts
            && Order::read_sent(layout, &mut orders).is_ok_and(|it| it.parts.group().is_some())
    }

    /// Each payment's id, in order.
    pub fn ids(&self) -> impl Iterator<Item = Option<PaymentId>> {
        self.orders()
            .map(|order| PaymentId::from_stored(order.id).ok())
    }

    pub fn bank(&self) -> &str {
        wire::text(self.origin().bank).expect("checked when the batch was made")
    }

    /// Empty if it is on none.
    pub fn channel(&self) -> &str {
        wire::text(self.origin().channel).expect("checked when the batch was made")
    }

    pub fn sequence(&self) -> u64 {
        self.origin().sequence
    }

    /// How many payments it holds.
    pub fn count(&self) -> usize {
        self.count
    }

    /// About how many bytes of a block its leaves take.
    pub fn weight(&self) -> usize {
        const FRAMING_AND_PAYEE: usize = 22;
        self.bytes.len()
            + self.count * (self.origin().encoded_len() + FRAMING_AND_PAYEE)
            + size_of::<Hash>()
    }

    /// Equal for two requests on channels exactly if they hold the same values.
    pub(crate) fn digest(&self) -> &Hash {
        &self.digest
    }

    pub(crate) fn origin(&self) -> RequestOrigin<'_> {
        self.split().1
    }

    pub(crate) fn orders(&self) -> impl Iterator<Item = Order<'_>> {
        cache::stream(&self.bytes);
        let (layout, _, mut orders) = self.split();
        (0..self.count).map(move |_| {
            Order::read_sent(layout, &mut orders).expect("checked when the batch was made")
        })
    }

    fn split(&self) -> (Layout, RequestOrigin<'_>, Reader<'_>) {
        let (layout, mut reader) = Layout::of(&self.bytes);
        let origin = RequestOrigin::read(&mut reader).expect("checked when the batch was made");
        (layout, origin, reader)
    }
}

/// Checks the ids of a group's payments.
///
/// All have one, or none has. Otherwise a bank sends its group again on a later turn; the members
/// with ids are repeats; and the others are paid a second time, alone.
fn check_group(ids: impl ExactSizeIterator<Item = Option<PaymentId>>) -> Result<(), Invalid> {
    let mut seen = HashSet::new();
    limits::check_items(ids.len())?;
    for (index, id) in ids.enumerate() {
        if id.is_some_and(|id| !seen.insert(id)) {
            return Err(Invalid::twice_in_group().within("payments", index));
        }
        if ![0, index + 1].contains(&seen.len()) {
            let problem = "must be given to every payment of an atomic request, or to none";
            return Err(Invalid::field("id", problem.into()).within("payments", index));
        }
    }
    Ok(())
}

impl From<Batch> for Bytes {
    fn from(batch: Batch) -> Self {
        batch.bytes
    }
}

/// A batch that another node forwarded passes the same checks as one made here.
impl TryFrom<Bytes> for Batch {
    type Error = String;

    fn try_from(bytes: Bytes) -> Result<Self, String> {
        fn parse(bytes: &[u8]) -> Result<Result<Batch, Invalid>, Malformed> {
            let (layout, mut reader) = Layout::of(bytes);
            let origin = RequestOrigin::read(&mut reader)?;
            let mut payments = Vec::new();
            while !reader.is_empty() && payments.len() <= MAX_ITEMS {
                let order = Order::read_sent(layout, &mut reader)?;
                payments.push((order.as_text()?, order.parts));
            }
            let (bank, channel) = (wire::text(origin.bank)?, wire::text(origin.channel)?);
            let turn = origin.has_channel().then_some((channel, origin.sequence));
            if layout < Layout::Parts {
                return Ok(Batch::on(
                    bank,
                    turn,
                    payments.iter().map(|(plain, _)| *plain),
                ));
            }
            let whole = (payments.iter()).map(|(plain, it)| it.decode().add_to(plain.to_payment()));
            let whole = whole.collect::<Result<Vec<_>, _>>()?;
            let whole = whole.iter().map(Payment::borrowed);
            Ok(
                match payments.iter().any(|(_, parts)| parts.group().is_some()) {
                    true => Batch::atomic(bank, turn, whole),
                    false => Batch::on(bank, turn, whole),
                },
            )
        }
        let checked = parse(&bytes).map_err(|malformed| malformed.to_string())?;
        checked.map_err(|invalid| invalid.to_string())
    }
}

/// Which request a payment came in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RequestOrigin<'a> {
    pub bank: &'a [u8],
    /// Empty for a request on no channel, whose `sequence` is 0.
    pub channel: &'a [u8],
    pub sequence: u64,
}

impl<'a> RequestOrigin<'a> {
    /// On no channel.
    #[inline]
    pub fn of_bank(bank: &'a [u8]) -> Self {
        Self {
            bank,
            channel: wire::NOTHING,
            sequence: 0,
        }
    }

    #[inline]
    pub fn has_channel(&self) -> bool {
        !self.channel.is_empty()
    }

    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            bank: reader.short()?,
            channel: reader.short()?,
            sequence: reader.u64()?,
        })
    }

    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_short(self.bank);
        out.put_short(self.channel);
        out.extend_from_slice(&self.sequence.to_le_bytes());
    }

    #[inline]
    pub fn check_limits(&self) -> Result<(), Malformed> {
        let is_short = wire::text(self.channel)?.len() <= limits::MAX_NAME_BYTES;
        is_short.then_some(()).ok_or(OUTSIDE_THE_LIMITS)
    }

    fn encoded_len(&self) -> usize {
        1 + self.bank.len() + 1 + self.channel.len() + 8
    }
}

/// A payment's own fields, as bytes: executing never needs them as text.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Order<'a> {
    /// Empty if it has none. Neither it nor `parts` is among the bytes of [`Self::put`].
    pub id: &'a [u8],
    pub from: &'a [u8],
    pub to: &'a [u8],
    pub currency: &'a [u8],
    pub amount: i64,
    pub reference: &'a [u8],
    pub parts: PartBytes<'a>,
}

impl<'a> Order<'a> {
    /// Reads the next order of a batch.
    #[inline]
    fn read_sent(layout: Layout, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let id = if layout >= Layout::Ids {
            reader.short()?
        } else {
            &[]
        };
        let mut order = Self {
            id,
            ..Self::read(reader)?
        };
        if layout == Layout::Parts {
            order.parts = PartBytes::read(reader.u8()?, reader)?;
        }
        Ok(order)
    }

    /// Its deadline, if it was held at that time.
    #[inline]
    pub fn expires(&self, outcome: Outcome, time: Option<Time>) -> Option<Time> {
        let hold = (outcome == Outcome::Held).then(|| self.parts.decode().hold)??;
        Some(hold.expires(time))
    }

    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            id: &[],
            from: reader.short()?,
            to: reader.short()?,
            currency: reader.short()?,
            amount: match reader.u64()? {
                amount @ 0..=MAX_AMOUNT => amount.cast_signed(),
                _ => return Err(Malformed("an amount is out of range")),
            },
            reference: reader.medium()?,
            parts: PartBytes::default(),
        })
    }

    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_short(self.from);
        out.put_short(self.to);
        out.put_short(self.currency);
        out.extend_from_slice(&self.amount.to_le_bytes());
        out.put_medium(self.reference);
    }

    /// Refuses what no request may hold. No reader could decode a page with its leaf.
    #[inline]
    pub fn check_limits(&self) -> Result<(), Malformed> {
        let plain = self.as_text()?;
        let checked = match self.parts.is_empty() {
            true => plain.check(),
            false => (self.parts.decode().add_to(plain.to_payment())?.borrowed()).check(),
        };
        checked.map_err(|_| OUTSIDE_THE_LIMITS)
    }

    /// Without its `parts`.
    pub fn as_text(&self) -> Result<PaymentRef<'a>, Malformed> {
        Ok(PaymentRef {
            id: (!self.id.is_empty())
                .then(|| PaymentId::from_stored(self.id))
                .transpose()?,
            from: wire::text(self.from)?,
            to: wire::text(self.to)?,
            amount: self.amount.cast_unsigned(),
            currency: wire::text(self.currency)?,
            reference: wire::text(self.reference)?,
            ..PaymentRef::default()
        })
    }

    fn encoded_len(&self) -> usize {
        let texts = [self.id, self.from, self.to, self.currency, self.reference];
        3 + 8 + 2 + texts.iter().map(|text| text.len()).sum::<usize>()
    }
}

impl<'a> From<&'a PaymentRef<'_>> for Order<'a> {
    fn from(payment: &'a PaymentRef<'_>) -> Self {
        Self {
            id: payment.id.as_ref().map_or(&[], PaymentId::as_bytes),
            from: payment.from.as_bytes(),
            to: payment.to.as_bytes(),
            currency: payment.currency.as_bytes(),
            amount: payment.amount.cast_signed(),
            reference: payment.reference.as_bytes(),
            parts: PartBytes::default(),
        }
    }
}
