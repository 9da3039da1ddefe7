//! A payment in little memory, since a file may have millions.

use kedge_client::{Attachment, Hold, Payment, PaymentName};
use kedge_trust::Time;

/// All of a payment but its id.
pub struct Packed {
    /// The payer, the payee, the currency and the reference.
    text: Box<str>,
    /// Where the first three of those end.
    ends: [u32; 3],
    amount: u64,
    rare: Option<Box<Rare>>,
}

#[derive(Clone, Default, PartialEq)]
struct Rare {
    hold: Option<Hold>,
    not_after: Option<Time>,
    returns: Option<Box<PaymentName>>,
    attachment: Option<Attachment>,
}

impl Packed {
    pub fn new(payment: Payment) -> Self {
        let Payment {
            id: _,
            from,
            to,
            amount,
            currency,
            reference,
            hold,
            not_after,
            returns,
            attachment,
        } = payment;
        let rare = Rare {
            hold,
            not_after,
            returns,
            attachment,
        };
        let (texts, mut end) = ([&*from, &to, &currency, &reference], 0);
        Self {
            ends: std::array::from_fn(|at| {
                end += texts[at].len() as u32;
                end
            }),
            text: texts.concat().into(),
            amount,
            rare: (rare != Rare::default()).then(|| rare.into()),
        }
    }

    pub fn unpack(&self) -> Payment {
        let [from, to, currency] = self.ends.map(|it| it as usize);
        let rare = self.rare.as_deref().cloned().unwrap_or_default();
        Payment {
            id: None,
            from: self.text[..from].into(),
            to: self.text[from..to].into(),
            amount: self.amount,
            currency: self.text[to..currency].into(),
            reference: self.reference().into(),
            hold: rare.hold,
            not_after: rare.not_after,
            returns: rare.returns,
            attachment: rare.attachment,
        }
    }

    pub fn reference(&self) -> &str {
        &self.text[self.ends[2] as usize..]
    }
}
