//! Settles payments that stand or fall together. One that has any optional part is a group of one.
//!
//! Invariant: nothing changes until every member has passed every check.

use std::sync::Arc;

use kedge_trust::{Seqno, Time};

use super::rules::{IndexedState, Plan, Sent, Transfer};
use crate::batch::{Order, RequestOrigin};
use crate::effects::Effects;
use crate::id_key::IdRole;
use crate::limits::MAX_REFERENCE_BYTES;
use crate::outcome::{Outcome, Reason};
use crate::record::{BankId, PaymentRecord};
use crate::state::accounts::AccountNumber;
use crate::state::holds::{HoldBanks, OpenHold};

/// More bytes than the leaf that ends a hold can have.
const LONGEST_ENDING: usize = MAX_REFERENCE_BYTES + 1024;

/// Consecutive payments of one bank.
pub(super) struct Members<'a> {
    pub payments: &'a [Sent<'a>],
    pub plans: &'a [Plan],
    /// The first that is a return which its original does not allow. Originals are not in the state,
    /// so only the leader can tell.
    pub bad_return: Option<Blame>,
    pub first: Seqno,
    pub time: Option<Time>,
}

/// The member for which all are rejected, and why.
pub(super) type Blame = (usize, Reason);

/// What became of some [`Members`].
#[derive(Clone, Copy)]
pub(super) struct Judgement(Option<Blame>);

impl Judgement {
    pub fn outcome(self, member: usize, order: &Order<'_>) -> Outcome {
        match self.0 {
            None if order.parts.has_hold() => Outcome::Held,
            None => Outcome::Settled,
            Some((blamed, reason)) if blamed == member => Outcome::Rejected(reason),
            Some(_) => Outcome::Rejected(Reason::GroupFailed),
        }
    }
}

/// A member that passed every check but those on balances.
type Admitted = (Transfer, Option<Arc<OpenHold>>);

/// What all the members do to one account.
struct Net {
    account: AccountNumber,
    /// By how much what it can spend falls. What is only held for it pays for nothing.
    spent: i128,
    /// By how much its balance rises at most. What it only holds for others makes no room.
    gained: i128,
    /// Its lowest balance, if it pays.
    floor: i64,
    /// By how much its balance has changed after the last member, and at the least and most after any.
    moved: i128,
    swing: [i128; 2],
}

impl IndexedState {
    pub fn settle_together(&mut self, members: &Members<'_>, effects: &mut Effects) -> Judgement {
        let judged = (self.admit_all(members)).and_then(|all| self.check_nets(&all).map(|()| all));
        let admitted = match judged {
            Ok(admitted) => admitted,
            Err(blame) => return Judgement(Some(blame)),
        };
        for (transfer, hold) in admitted {
            match hold {
                Some(hold) => self.set_open(hold, true, effects),
                None => self.transfer(transfer, effects),
            }
        }
        Judgement(None)
    }

    /// Whether any open hold could be why one of these is rejected, however they are grouped.
    ///
    /// Such a request waits while some hold is overdue. Otherwise: 200,000 holds expire in an outage; the
    /// first payments after it find their funds still reserved; and they are rejected for good.
    pub fn may_fail_for_holds(&self, payments: &[Sent<'_>], plans: &[Plan]) -> bool {
        let is_tight = |net: &Net| {
            let reserved = self.holds.reserved.of(net.account);
            let balance = self.state.accounts.balance(net.account);
            reserved.outgoing > 0
                && net.spent > 0
                && !reserved.can_pay(balance, net.spent, net.floor)
                || reserved.incoming > 0 && !reserved.has_room(balance, net.gained)
        };
        let parts = || payments.iter().map(|sent| sent.order.parts);
        let has_rival = |it: BankId<'_>| self.open_hold(&it.key().to(IdRole::Return)).is_some();
        let (mut load, new) = (
            self.holds.load(payments[0].bank),
            parts().filter(|it| it.has_hold()).count(),
        );
        !load.take(new, new * LONGEST_ENDING)
            || parts().filter_map(|it| it.returns()).any(has_rival)
            || nets(plans.iter().flatten().map(|it| (it, true)))
                .iter()
                .any(is_tight)
    }

    fn admit_all(&self, members: &Members<'_>) -> Result<Vec<Admitted>, Blame> {
        let mut load = self.holds.load(members.payments[0].bank);
        let admit = |member| {
            let (transfer, hold) = (self.admit(members, member)).map_err(|why| (member, why))?;
            if hold.as_ref().is_some_and(|it| !load.take(1, it.size())) {
                return Err((member, Reason::TooManyHolds));
            }
            Ok((transfer, hold))
        };
        (0..members.payments.len()).map(admit).collect()
    }

    fn admit(&self, members: &Members<'_>, member: usize) -> Result<Admitted, Reason> {
        let (sent, transfer) = (&members.payments[member], members.plans[member]?);
        let (parts, directory) = (sent.order.parts.decode(), &self.state.directory);
        if (parts.not_after).is_some_and(|last| members.time > Some(last)) {
            return Err(Reason::TooLate);
        }
        if let Some((_, reason)) = members.bad_return.filter(|(at, _)| *at == member) {
            return Err(reason);
        }
        let Some(hold) = parts.hold else {
            return Ok((transfer, None));
        };
        let (payer, payee) = (sent.bank, transfer.payee_bank);
        let decider = match hold.decider {
            [] => payee,
            name => directory.bank_number(name).ok_or(Reason::UnknownDecider)?,
        };
        let held = PaymentRecord {
            outcome: Outcome::Held,
            payee_bank: directory.bank_name(payee).as_bytes(),
            origin: RequestOrigin::of_bank(directory.bank_name(payer).as_bytes()),
            order: sent.order,
            ends_request: None,
            held_at: None,
        };
        let hold = OpenHold::new(
            &held.ending(Seqno(members.first.0 + member as u64)),
            hold.expires(members.time),
            [transfer.from, transfer.to],
            HoldBanks {
                payer,
                payee,
                decider,
            },
        );
        Ok((transfer, Some(hold.expect("we encoded it"))))
    }

    fn check_nets(&self, admitted: &[Admitted]) -> Result<(), Blame> {
        let nets = nets(admitted.iter().map(|(it, hold)| (it, hold.is_some())));
        let of = |account| {
            let net = &nets[nets.partition_point(|net| net.account < account)];
            let balance = self.state.accounts.balance(account);
            (net, self.holds.reserved.of(account), balance)
        };
        for (member, (transfer, _)) in admitted.iter().enumerate() {
            // An account below a lowered limit may take part, if it loses nothing.
            let (net, reserved, balance) = of(transfer.from);
            if net.spent > 0 && !reserved.can_pay(balance, net.spent, net.floor) {
                return Err((member, Reason::InsufficientFunds));
            }
        }
        // A statement gives the balance after each member, so that must fit too. A pays B 2^63 - 1 twice,
        // and B pays both back: nothing has moved, yet A's second line would say that it owns 2.
        for (member, (transfer, _)) in admitted.iter().enumerate() {
            let (net, _, balance) = of(transfer.from);
            let fits = |by: i128| (i128::from(balance) + by).abs() <= i64::MAX.into();
            if !net.swing.into_iter().all(fits) {
                return Err((member, Reason::Overflow));
            }
        }
        // Only what is covered may overflow. Otherwise a bank offers another's account sums that it does
        // not have, and the reasons spell out that account's balance.
        for (member, (transfer, _)) in admitted.iter().enumerate() {
            let (net, reserved, balance) = of(transfer.to);
            if !reserved.has_room(balance, net.gained) {
                return Err((member, Reason::Overflow));
            }
        }
        Ok(())
    }
}

/// One for each account, in order. Takes each transfer with whether it is only held.
fn nets<'a>(transfers: impl Iterator<Item = (&'a Transfer, bool)>) -> Vec<Net> {
    let legs = |(transfer, is_held): (&Transfer, bool)| {
        let amount = i128::from(transfer.amount);
        let moved = if is_held { 0 } else { amount };
        let legs = [
            (transfer.from, amount, -moved, transfer.floor, -moved),
            (transfer.to, -moved, amount, 0, moved),
        ];
        legs.map(|(account, spent, gained, floor, moved)| Net {
            account,
            spent,
            gained,
            floor,
            moved,
            swing: [moved; 2],
        })
    };
    let mut nets = Vec::from_iter(transfers.flat_map(legs));
    nets.sort_by_key(|net| net.account);
    nets.dedup_by(|next, sum| {
        let is_same = next.account == sum.account;
        if is_same {
            (sum.spent, sum.gained) = (sum.spent + next.spent, sum.gained + next.gained);
            sum.floor = sum.floor.min(next.floor);
            sum.moved += next.moved;
            sum.swing = [sum.swing[0].min(sum.moved), sum.swing[1].max(sum.moved)];
        }
        is_same
    });
    nets
}
