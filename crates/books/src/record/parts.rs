//! The optional values of a payment, in the bytes that its batch and its leaf both hold.

use kedge_trust::Time;

use super::BankId;
use crate::attachment::Attachment;
use crate::hold::Hold;
use crate::limits::{MAX_ATTACHMENT_BYTES, MAX_HOLD_MILLIS};
use crate::payment::{Group, Payment, PaymentName, PaymentRef};
use crate::payment_id::PaymentId;
use crate::wire::{self, Malformed, Put, Reader};

/// The flags, in the order of their parts. The three below these say where a payment came from.
const HOLD: u8 = 1 << 3;
const NOT_AFTER: u8 = 1 << 4;
const RETURNS: u8 = 1 << 5;
const ATTACHMENT: u8 = 1 << 6;
const GROUP: u8 = 1 << 7;
const ALL: u8 = HOLD | NOT_AFTER | RETURNS | ATTACHMENT | GROUP;

/// Well-formed [`Parts`], left encoded so that a payment with none carries little.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PartBytes<'a> {
    pub flags: u8,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Parts<'a> {
    pub hold: Option<HoldPart<'a>>,
    pub not_after: Option<Time>,
    pub returns: Option<BankId<'a>>,
    pub attachment: Option<&'a [u8]>,
    pub group: Option<Group>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct HoldPart<'a> {
    ms: u32,
    /// Empty for the payee's bank.
    pub decider: &'a [u8],
}

impl HoldPart<'_> {
    /// Its deadline, if it was recorded at `placed`.
    pub fn expires(&self, placed: Option<Time>) -> Time {
        Time::from_millis(placed.unwrap_or_default().millis() + u64::from(self.ms))
    }
}

impl<'a> PartBytes<'a> {
    /// Reads those that are among `flags`.
    #[inline]
    pub fn read(flags: u8, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (flags, all) = (flags & ALL, reader.rest());
        if flags != 0 {
            Parts::read(flags, reader)?;
        }
        let bytes = &all[..all.len() - reader.rest().len()];
        Ok(Self { flags, bytes })
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.flags == 0
    }

    #[inline]
    pub fn has_hold(&self) -> bool {
        self.flags & HOLD != 0
    }

    /// Whether a payment with these may have the amount 0.
    pub fn suit_a_message(&self) -> bool {
        self.flags & (ATTACHMENT | HOLD | RETURNS) == ATTACHMENT
    }

    /// Whether they are no more than [`Parts::of_ending`].
    pub fn suit_an_ending(&self) -> bool {
        self.flags & !RETURNS == HOLD
    }

    #[inline]
    pub fn returns(&self) -> Option<BankId<'a>> {
        (self.flags & RETURNS != 0).then(|| self.decode().returns)?
    }

    #[inline]
    pub fn group(&self) -> Option<Group> {
        (self.flags & GROUP != 0).then(|| self.decode().group)?
    }

    pub fn decode(&self) -> Parts<'a> {
        Parts::read(self.flags, &mut Reader::new(self.bytes)).expect("checked on the way in")
    }
}

impl<'a> Parts<'a> {
    pub fn of(payment: &PaymentRef<'a>, group: Option<Group>) -> Self {
        Self {
            hold: payment.hold.map(|hold| HoldPart {
                ms: hold.ms,
                decider: hold.decider.as_deref().unwrap_or_default().as_bytes(),
            }),
            not_after: payment.not_after,
            returns: payment.returns.map(|it| BankId::of(&it.bank, &it.id)),
            attachment: payment.attachment.map(|it| it.0.as_slice()),
            group,
        }
    }

    /// Those that the ending of a hold repeats.
    pub fn of_ending(self) -> Self {
        Self {
            hold: self.hold,
            returns: self.returns,
            ..Self::default()
        }
    }

    fn read(flags: u8, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let mut parts = Self::default();
        if flags & HOLD != 0 {
            let (ms, decider) = (reader.u32()?, reader.short()?);
            parts.hold = Some(HoldPart { ms, decider });
        }
        if flags & NOT_AFTER != 0 {
            parts.not_after = Some(reader.time()?);
        }
        if flags & RETURNS != 0 {
            parts.returns = Some(BankId::read_fields(reader)?);
        }
        if flags & ATTACHMENT != 0 {
            parts.attachment = Some(reader.medium()?);
        }
        if flags & GROUP != 0 {
            let (size, position) = (reader.u16()?, reader.u16()?);
            parts.group = Some(Group { size, position });
        }
        let is_sound = (parts.hold).is_none_or(|it| (1..=MAX_HOLD_MILLIS).contains(&it.ms))
            && (parts.attachment).is_none_or(|it| it.len() <= MAX_ATTACHMENT_BYTES)
            && parts.group.is_none_or(|it| it.position < it.size);
        (is_sound.then_some(parts)).ok_or(Malformed("a part of a payment is out of range"))
    }

    /// Replaces the content of `out`.
    pub fn encode<'b>(&self, out: &'b mut Vec<u8>) -> PartBytes<'b> {
        let mut flags = 0;
        out.clear();
        if let Some(hold) = self.hold {
            flags |= HOLD;
            out.extend_from_slice(&hold.ms.to_le_bytes());
            out.put_short(hold.decider);
        }
        if let Some(time) = self.not_after {
            flags |= NOT_AFTER;
            out.extend(time.encode());
        }
        if let Some(original) = self.returns {
            flags |= RETURNS;
            original.put(out);
        }
        if let Some(attachment) = self.attachment {
            flags |= ATTACHMENT;
            out.put_medium(attachment);
        }
        if let Some(group) = self.group {
            flags |= GROUP;
            out.extend_from_slice(&group.size.to_le_bytes());
            out.extend_from_slice(&group.position.to_le_bytes());
        }
        PartBytes { flags, bytes: out }
    }

    /// `plain`, with these as its bank sent them.
    pub fn add_to(&self, plain: Payment) -> Result<Payment, Malformed> {
        let hold = |HoldPart { ms, decider }| {
            let decider = Some(wire::text(decider)?.to_owned()).filter(|it| !it.is_empty());
            Ok(Hold { ms, decider })
        };
        let name = |BankId { bank, id }| {
            let (bank, id) = (wire::text(bank)?.to_owned(), PaymentId::from_stored(id)?);
            Ok(Box::new(PaymentName { bank, id }))
        };
        Ok(Payment {
            hold: self.hold.map(hold).transpose()?,
            not_after: self.not_after,
            returns: self.returns.map(name).transpose()?,
            attachment: self.attachment.map(|bytes| Attachment(bytes.to_vec())),
            ..plain
        })
    }
}
