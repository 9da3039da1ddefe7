//! One bank's request of payments, already in the bytes that its leaves will hold.
//!
//! Checking, encoding and digesting happen on the caller's thread, so that the one thread that
//! executes has only to look accounts up, settle and copy.

use bytes::Bytes;
use kedge_trust::Hash;
use serde::{Deserialize, Serialize};

use crate::cache;
use crate::limits::{self, Invalid, MAX_AMOUNT, MAX_ITEMS};
use crate::payment::{Payment, PaymentRef};
use crate::wire::{self, Malformed, Put, Reader};

/// A valid request of 1 to [`MAX_ITEMS`] payments on one channel. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Batch {
    /// The origin, then each order.
    bytes: Bytes,
    count: usize,
    digest: Hash,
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
        let count = payments.len();
        limits::check_items(count)?;
        limits::check_name("bank", bank)?;
        limits::check_name("channel", channel)?;
        let origin = RequestOrigin {
            bank: bank.as_bytes(),
            channel: channel.as_bytes(),
            sequence,
        };
        let mut size = origin.encoded_len();
        for (index, payment) in payments.clone().enumerate() {
            payment
                .check()
                .map_err(|invalid| invalid.within("payments", index))?;
            size += Order::from(payment).encoded_len();
        }
        let mut bytes = Vec::with_capacity(size);
        origin.put(&mut bytes);
        payments.for_each(|payment| Order::from(payment).put(&mut bytes));
        Ok(Self {
            digest: wire::blake3(&bytes),
            bytes: bytes.into(),
            count,
        })
    }

    pub fn bank(&self) -> &str {
        wire::text(self.origin().bank).expect("checked when the batch was made")
    }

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

    /// Equal for two requests exactly if they hold the same values.
    pub(crate) fn digest(&self) -> &Hash {
        &self.digest
    }

    pub(crate) fn origin(&self) -> RequestOrigin<'_> {
        self.split().0
    }

    pub(crate) fn orders(&self) -> impl Iterator<Item = Order<'_>> {
        cache::stream(&self.bytes);
        let mut orders = self.split().1;
        (0..self.count)
            .map(move |_| Order::read(&mut orders).expect("checked when the batch was made"))
    }

    fn split(&self) -> (RequestOrigin<'_>, Reader<'_>) {
        let mut reader = Reader::new(&self.bytes);
        let origin = RequestOrigin::read(&mut reader).expect("checked when the batch was made");
        (origin, reader)
    }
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
            let mut reader = Reader::new(bytes);
            let origin = RequestOrigin::read(&mut reader)?;
            let mut payments = Vec::new();
            while !reader.is_empty() && payments.len() <= MAX_ITEMS {
                payments.push(Order::read(&mut reader)?.as_text()?);
            }
            let (bank, channel) = (wire::text(origin.bank)?, wire::text(origin.channel)?);
            Ok(Batch::from_refs(
                bank,
                channel,
                origin.sequence,
                payments.iter().copied(),
            ))
        }
        let checked = parse(&bytes).map_err(|malformed| malformed.to_string())?;
        checked.map_err(|invalid| invalid.to_string())
    }
}

/// Which request a payment came in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RequestOrigin<'a> {
    pub bank: &'a [u8],
    pub channel: &'a [u8],
    pub sequence: u64,
}

impl<'a> RequestOrigin<'a> {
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

    fn encoded_len(&self) -> usize {
        1 + self.bank.len() + 1 + self.channel.len() + 8
    }
}

/// A payment's own fields, as bytes: executing never needs them as text.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Order<'a> {
    pub from: &'a [u8],
    pub to: &'a [u8],
    pub currency: &'a [u8],
    pub amount: i64,
    pub reference: &'a [u8],
}

impl<'a> Order<'a> {
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            from: reader.short()?,
            to: reader.short()?,
            currency: reader.short()?,
            amount: match reader.u64()? {
                amount @ 1..=MAX_AMOUNT => amount.cast_signed(),
                _ => return Err(Malformed("an amount is out of range")),
            },
            reference: reader.medium()?,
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

    pub fn as_text(&self) -> Result<PaymentRef<'a>, Malformed> {
        Ok(PaymentRef {
            from: wire::text(self.from)?,
            to: wire::text(self.to)?,
            amount: self.amount.cast_unsigned(),
            currency: wire::text(self.currency)?,
            reference: wire::text(self.reference)?,
        })
    }

    fn encoded_len(&self) -> usize {
        3 + self.from.len() + self.to.len() + self.currency.len() + 8 + 2 + self.reference.len()
    }
}

impl<'a> From<PaymentRef<'a>> for Order<'a> {
    fn from(payment: PaymentRef<'a>) -> Self {
        Self {
            from: payment.from.as_bytes(),
            to: payment.to.as_bytes(),
            currency: payment.currency.as_bytes(),
            amount: payment.amount.cast_signed(),
            reference: payment.reference.as_bytes(),
        }
    }
}
