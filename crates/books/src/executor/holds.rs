//! How a hold is placed and how it ends, and what is derived from the open ones to judge quickly.
//!
//! Invariant: an account's balance, less what it holds for others, is never below the least amount,
//! and with what is held for it never above the greatest. So a confirmation cannot fail.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use kedge_trust::{Link, Seqno, Time};

use super::rules::IndexedState;
use crate::directory::{BankNumber, Directory};
use crate::effects::{Effects, HoldChange};
use crate::id_key::IdKey;
use crate::limits::{MAX_OPEN_HOLD_BYTES, MAX_OPEN_HOLDS};
use crate::outcome::Outcome;
use crate::state::State;
use crate::state::accounts::AccountNumber;
use crate::state::holds::OpenHold;

/// The sums of one account's open holds.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Reserved {
    pub outgoing: u64,
    pub incoming: u64,
}

impl Reserved {
    /// Whether what the account can spend may fall by `amount`.
    #[inline]
    pub fn can_pay(self, balance: i64, amount: i128, floor: i64) -> bool {
        i128::from(balance) - i128::from(self.outgoing) - amount >= floor.into()
    }

    /// Whether its balance can rise by `amount`, even if all that is held for it settles.
    #[inline]
    pub fn has_room(self, balance: i64, amount: i128) -> bool {
        i128::from(balance) + i128::from(self.incoming) + amount <= i64::MAX.into()
    }
}

/// Only the accounts that have an open hold.
#[derive(Clone, Default)]
pub(super) struct Reservations(HashMap<u32, Reserved>);

impl Reservations {
    #[inline]
    pub fn of(&self, account: AccountNumber) -> Reserved {
        self.0.get(&account.0).copied().unwrap_or_default()
    }

    /// The sums wrap, since a group's members are taken one at a time, and a tally's may be false.
    fn add(&mut self, account: AccountNumber, outgoing: i64, incoming: i64) {
        let mut entry = match self.0.entry(account.0) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(Reserved::default()),
        };
        let sums = entry.get_mut();
        sums.outgoing = sums.outgoing.wrapping_add_signed(outgoing);
        sums.incoming = sums.incoming.wrapping_add_signed(incoming);
        if *sums == Reserved::default() {
            entry.remove();
        }
    }
}

/// What a bank's open holds count towards its bounds.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub count: usize,
    pub bytes: usize,
}

impl Load {
    /// Adds so many holds, and says whether the bounds allow that.
    pub fn take(&mut self, count: usize, bytes: usize) -> bool {
        (self.count, self.bytes) = (self.count + count, self.bytes + bytes);
        self.count <= MAX_OPEN_HOLDS && self.bytes <= MAX_OPEN_HOLD_BYTES
    }
}

/// Derived from the state, and never stored.
#[derive(Clone, Default)]
pub(super) struct HoldIndex {
    pub reserved: Reservations,
    /// Each hold under its id's key, and a return also under the key that it would take.
    by_key: HashMap<IdKey, Seqno>,
    loads: HashMap<u16, Load>,
    /// All but those that wait.
    by_deadline: BTreeSet<(Time, Seqno)>,
    waits: Waits,
    /// What `waits` was worked out from.
    basis: (Arc<Vec<Link>>, Arc<Directory>),
}

/// The deciders whose holds do not expire, since they have yet to reconcile an accepted loss.
///
/// A bank confirms a hold, and credits its customer. A recovery loses the confirmation. If the hold
/// then expired, the payer would have its money back before that bank could confirm again.
/// Later holds wait too, since a lost one that is sent again looks like a new one.
#[derive(Clone, Default, PartialEq)]
struct Waits(HashSet<u16>);

impl Waits {
    fn of(state: &State) -> Self {
        let (directory, mut waits) = (&state.directory, HashSet::default());
        for loss in state.links.iter().map(Link::claims) {
            if loss.lost_after().is_some() && !directory.has_released_holds(loss.epoch) {
                let banks = (0..).zip(directory.banks());
                let unaware = banks.filter(|(_, it)| !directory.has_acknowledged(it, loss.epoch));
                waits.extend(unaware.map(|(number, _): (u16, _)| number));
            }
        }
        Self(waits)
    }

    fn include(&self, hold: &OpenHold) -> bool {
        self.0.contains(&hold.banks.decider.0)
    }
}

impl HoldIndex {
    pub fn new(state: &State) -> Box<Self> {
        let mut index = Box::<Self>::default();
        index.by_key.reserve(state.holds.iter().count());
        state.holds.iter().for_each(|hold| index.count(hold, true));
        index.order(state);
        index
    }

    pub fn load(&self, bank: BankNumber) -> Load {
        self.loads.get(&bank.0).copied().unwrap_or_default()
    }

    pub fn set_open(&mut self, hold: &OpenHold, is_open: bool) {
        self.count(hold, is_open);
        match is_open && !self.waits.include(hold) {
            true => self.by_deadline.insert((hold.expires, hold.seqno)),
            false => self.by_deadline.remove(&(hold.expires, hold.seqno)),
        };
    }

    fn count(&mut self, hold: &OpenHold, is_open: bool) {
        let amount = if is_open { hold.amount } else { -hold.amount };
        self.reserved.add(hold.from, amount, 0);
        self.reserved.add(hold.to, 0, amount);
        let load = self.loads.entry(hold.banks.payer.0).or_default();
        let keys = [hold.key].into_iter().chain(hold.return_key);
        if is_open {
            (load.count, load.bytes) = (load.count + 1, load.bytes + hold.size());
            keys.for_each(|key| _ = self.by_key.insert(key, hold.seqno));
        } else {
            (load.count, load.bytes) = (load.count - 1, load.bytes - hold.size());
            keys.for_each(|key| _ = self.by_key.remove(&key));
        }
    }

    /// Takes note of any recovery, acknowledgement or release since the last call.
    fn follow(&mut self, state: &State) {
        if Arc::ptr_eq(&self.basis.0, &state.links) && Arc::ptr_eq(&self.basis.1, &state.directory)
        {
            return;
        }
        self.basis = (state.links.clone(), state.directory.clone());
        let before = std::mem::replace(&mut self.waits, Waits::of(state));
        if before != self.waits {
            self.order(state);
        }
    }

    fn order(&mut self, state: &State) {
        let timed = state.holds.iter().filter(|it| !self.waits.include(it));
        self.by_deadline = timed.map(|hold| (hold.expires, hold.seqno)).collect();
    }
}

impl IndexedState {
    pub fn open_hold(&self, key: &IdKey) -> Option<&Arc<OpenHold>> {
        self.state.holds.get(*self.holds.by_key.get(key)?)
    }

    /// Each hold's deadline and seqno, in the order in which they expire.
    pub fn deadlines(&mut self) -> impl Iterator<Item = (Time, Seqno)> {
        self.holds.follow(&self.state);
        self.holds.by_deadline.iter().copied()
    }

    /// The holds that are [`Self::is_late`], in that order.
    pub fn late_holds(&mut self, now: Time) -> impl Iterator<Item = Seqno> {
        (self.deadlines()).map_while(move |(expires, seqno)| (expires <= now).then_some(seqno))
    }

    /// How many holds have no deadline for now, because of a loss.
    pub fn waiting_holds(&mut self) -> usize {
        self.holds.follow(&self.state);
        let open: usize = self.holds.loads.values().map(|load| load.count).sum();
        open - self.holds.by_deadline.len()
    }

    /// Whether `hold` can only expire. Otherwise only its decider can end it.
    pub fn is_late(&mut self, hold: &OpenHold, now: Time) -> bool {
        self.holds.follow(&self.state);
        hold.expires <= now && !self.holds.waits.include(hold)
    }

    /// No freeze, limit or stop counts here: each was checked when the hold was placed.
    pub fn end_hold(&mut self, hold: Arc<OpenHold>, outcome: Outcome, effects: &mut Effects) {
        if outcome == Outcome::Settled {
            self.move_money([hold.from, hold.to], hold.amount, effects);
            let banks = [hold.banks.payer, hold.banks.payee];
            (effects.flows).pay(banks, hold.currency, hold.amount as u128);
        }
        self.set_open(hold, false, effects);
    }

    pub fn set_open(&mut self, hold: Arc<OpenHold>, is_open: bool, effects: &mut Effects) {
        self.holds.set_open(&hold, is_open);
        self.state.holds.set_open(&hold, is_open);
        for bank in hold.banks.all() {
            effects.parties.insert(bank.0.into());
        }
        effects.holds.push(HoldChange { hold, is_open });
    }
}
