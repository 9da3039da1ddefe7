//! Keeps a transfer rejected whose UETR is another payment's.
//!
//! A transfer gets AM05, and a recovery loses the payment that has its UETR. It is delivered again,
//! and this time it settles. The UETR cannot be cancelled, since the lost payment is still due. So
//! the transfer has an id of its own that is cancelled: its *bar*.
//!
//! A release that derived other bars would let those transfers through.

use kedge_client::{Client, Error, PaymentId};
use kedge_iso20022::{Item, Transfer};
use kedge_trust::Hash;

/// The ids that can bar one transfer.
#[derive(Clone, Copy)]
pub(crate) struct Bars {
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
        Self {
            anywhere: hashed(spelling),
            between: hashed(&format!("{spelling}\u{1}{}", agents.join("\u{1}"))),
        }
    }

    pub fn both(self) -> [PaymentId; 2] {
        [self.anywhere, self.between]
    }

    /// The widest that lets `first` through, which is the transfer that has the UETR.
    pub fn sparing(self, first: Option<&Item<Transfer>>) -> PaymentId {
        match first.is_some_and(|it| Self::of(it).anywhere == self.anywhere) {
            true => self.between,
            false => self.anywhere,
        }
    }
}

/// For each transfer, whether the ledger has one of its bars.
pub(crate) async fn are_set(client: Client, all: Vec<Bars>) -> Result<Vec<bool>, Error> {
    let ids = Vec::from_iter(all.into_iter().flat_map(Bars::both));
    let found = client.payments(&ids).await?;
    Ok(found
        .chunks(2)
        .map(|it| it.iter().any(Option::is_some))
        .collect())
}

fn hashed(text: &str) -> PaymentId {
    let hash = hex::encode(&Hash::sha256(text.as_bytes()).0[..16]);
    PaymentId::new(&format!("duplicate-{hash}")).expect("it is short text")
}
