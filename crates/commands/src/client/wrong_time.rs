//! What the status says of a ledger whose time is too far from this machine's clock for its orders.

use std::time::SystemTime;

use kedge_client::wire::{Listing, suits};
use kedge_trust::Time;

use super::verdict::Witness;

pub struct WrongTime {
    time: Time,
    /// Whether a bank that must sign has payments refused, whatever its client.
    refuses: bool,
}

impl WrongTime {
    pub fn of(replicas: &[&Witness], listing: Option<&Listing>) -> Option<Self> {
        let confirming = replicas
            .iter()
            .filter_map(|it| it.status.filter(|it| it.can_commit));
        let ledger = confirming.filter_map(|it| it.ledger_time).next()?;
        let is_exempt = |listing: &Listing| {
            (listing.signatures.as_ref()).is_none_or(|it| it.unsigned.len() >= listing.banks.len())
        };
        (!suits(ledger.time, SystemTime::now().into())).then(|| Self {
            time: ledger.time,
            refuses: !ledger.may_date(true) && !listing.is_some_and(is_exempt),
        })
    }

    /// What takes the place of "The service takes payments".
    pub fn refusal(&self) -> Option<String> {
        self.refuses.then(|| {
            format!(
                "The service refuses signed payments: its time is {}, far from this machine's clock. \
                 Since it forgets ids, clients sign by that time only for UUIDv7s and channels. Set the \
                 clocks that are wrong.",
                self.time
            )
        })
    }

    pub fn warning(&self) -> Option<String> {
        (!self.refuses).then(|| {
            format!(
                "Its time is {}, far from this machine's clock, so it may refuse new UUIDv7s, and orders \
                 from programs that do not ask the keepers for that time. Set the clocks that are wrong.",
                self.time
            )
        })
    }
}
