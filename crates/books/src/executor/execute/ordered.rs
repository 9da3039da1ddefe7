//! Puts an order around the leaves of its request.

use kedge_trust::leaf::Kind;
use kedge_trust::{Hash, OrderRecord};

use super::Draft;
use crate::account::AccountOutcome;
use crate::directory::BankNumber;
use crate::id_check::Fate;
use crate::orders::{self, Checked, Demands};
use crate::request::{Reply, Request};

impl Draft<'_> {
    /// Does `work` for the request of `bank`, if it is signed as it must be.
    pub(super) fn under_order(
        &mut self,
        (request, bank): (&Request, BankNumber),
        demands: Option<&Demands>,
        work: impl FnOnce(&mut Self) -> Reply,
    ) -> Reply {
        let name = self.books.state.directory.bank_name(bank);
        // A format without orders takes a signed request as if it were unsigned.
        match demands.map_or(Ok(None), |it| it.choose(name, request.checked_order())) {
            Err(fault) => Reply::OrderRefused(fault, self.time().unwrap_or_default()),
            Ok(None) => work(self),
            Ok(Some(order)) => {
                if let Request::Decisions(decisions) = request {
                    self.expire_named(decisions, bank);
                }
                self.record_order(order, work)
            }
        }
    }

    /// A request that leaves no leaf, as a repeat does, leaves no order.
    pub(super) fn record_order(
        &mut self,
        order: &Checked,
        work: impl FnOnce(&mut Self) -> Reply,
    ) -> Reply {
        let (place, seqno) = (self.leaves.place(), self.leaves.next());
        let stamp = self.leaves.stamp.expect("a format with orders has stamps");
        let record = OrderRecord {
            leaves: 0,
            masked_seed: stamp.mask(seqno, Hash(order.seed.0)),
            signed: order.signed.clone(),
        };
        self.leaves.push(Kind::Order, |out| record.put(out));
        let reply = work(self);
        let leaves = u16::try_from(self.leaves.next().0 - seqno.0 - 1).expect("within the limits");
        if leaves == 0 {
            self.leaves.go_back_to(place);
            return reply;
        }
        self.leaves.body_at(place)[..2].copy_from_slice(&leaves.to_le_bytes());
        self.effects.has_records = true;
        let is_left_out = |item: usize| match &reply {
            Reply::Fates(fates) => (fates.get(item)).is_some_and(|it| !matches!(it, Fate::New(_))),
            Reply::Accounts(outcomes) => outcomes[item] != AccountOutcome::Opened,
            _ => false,
        };
        for body in orders::omissions(&order.hashes, is_left_out) {
            self.record(Kind::Omitted, &body);
        }
        reply
    }
}
