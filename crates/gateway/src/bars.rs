//! Keeps a transfer rejected whose UETR is another payment's.
//!
//! A transfer gets AM05, and a recovery loses the payment that has its UETR. It is delivered again,
//! and this time it settles. The UETR cannot be cancelled, since the lost payment is still due. So
//! the transfer has an id of its own that is cancelled: its *bar*.
//!
//! A release that derived other bars would let those transfers through.

use kedge_books::RecordedPayment;
use kedge_client::{Client, Error, PaymentId};
use kedge_iso20022::{Item, Likeness, Transfer};

use crate::agents::{Agents, hashed};
use crate::inbox::attached;

/// The ids that can bar one transfer.
#[derive(Clone, Copy)]
pub struct Bars {
    /// For its own element, in any message.
    anywhere: PaymentId,
    /// For that element between its agents, which the group's header may give.
    between: PaymentId,
    /// For what it means, however it is spelt. Gateways of 0.6.0 know only the other two.
    meant: PaymentId,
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
            meant: bar(&item.meaning.gist()),
        }
    }

    pub fn all(self) -> [PaymentId; 3] {
        [self.anywhere, self.between, self.meant]
    }

    /// Those that keep `item` out if it is not `first`, the payment that has its UETR.
    ///
    /// They are for a caller that refuses what is unclear too. Then only its spelling is barred, since
    /// `first` may mean the same.
    pub fn if_other(item: &Item<Transfer>, first: &RecordedPayment) -> Vec<PaymentId> {
        match Agents::default().likeness(item, first, None) {
            Likeness::Other => Self::against(item, first).into(),
            Likeness::Unclear(_) => {
                let firsts = attached(first).map(|it| Self::of(&it).all());
                let own = Self::of(item);
                let spares_first = |bar: &PaymentId| firsts.is_none_or(|it| !it.contains(bar));
                Vec::from_iter([own.anywhere, own.between].into_iter().find(spares_first))
            }
            Likeness::Same => Vec::new(),
        }
    }

    /// The widest of `item`'s that let `first` through, which is another transfer.
    pub(crate) fn against(item: &Item<Transfer>, first: &RecordedPayment) -> [PaymentId; 2] {
        let own = Self::of(item);
        match attached(first).is_some_and(|first| first.spelling == item.spelling) {
            true => [own.between, own.meant],
            false => [own.anywhere, own.meant],
        }
    }

    /// Whether the ledger has any.
    pub(crate) async fn are_set(self, client: &Client) -> Result<bool, Error> {
        let found = client.payments(&self.all()).await?;
        Ok(found.iter().any(Option::is_some))
    }
}
