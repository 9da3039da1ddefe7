//! Keeps a transfer rejected whose UETR is another payment's.
//!
//! A transfer gets AM05, and a recovery loses the payment that has its UETR. It is delivered again,
//! and this time it settles. The UETR cannot be cancelled, since the lost payment is still due. So
//! the transfer has an id of its own that is cancelled: its *bar*.
//!
//! A release that derived other bars would let those transfers through.

use kedge_books::RecordedPayment;
use kedge_client::{Client, Error, PaymentId};
use kedge_iso20022::{Item, Transfer};

use crate::agents::hashed;
use crate::inbox::attached;

/// The ids that can bar one transfer.
#[derive(Clone, Copy)]
pub struct Bars {
    /// For its own element, in any message.
    anywhere: PaymentId,
    /// For that element between its agents, which the group's header may give.
    between: PaymentId,
}

impl Bars {
    pub fn of(item: &Item<Transfer>) -> Self {
        let spelling = item.spelling.as_deref().unwrap_or_default();
        let agents = (item.content.iter()).flat_map(|it| [&it.payer, &it.payee]);
        let agents = Vec::from_iter(agents.map(|it| it.names.join("\0")));
        let bar = |text: &str| hashed("duplicate", text.as_bytes());
        Self {
            anywhere: bar(spelling),
            between: bar(&format!("{spelling}\u{1}{}", agents.join("\u{1}"))),
        }
    }

    pub fn both(self) -> [PaymentId; 2] {
        [self.anywhere, self.between]
    }

    /// The widest of `item`'s that lets `first` through, which is the payment that has the UETR.
    /// `None` if they are the same transfer.
    pub fn against(item: &Item<Transfer>, first: Option<&RecordedPayment>) -> Option<PaymentId> {
        let own = Self::of(item);
        match first.and_then(attached) {
            Some(first) if item.repeats(&first) => None,
            Some(first) if Self::of(&first).anywhere == own.anywhere => Some(own.between),
            _ => Some(own.anywhere),
        }
    }

    /// Whether the ledger has either.
    pub(crate) async fn are_set(self, client: &Client) -> Result<bool, Error> {
        let found = client.payments(&self.both()).await?;
        Ok(found.iter().any(Option::is_some))
    }
}
