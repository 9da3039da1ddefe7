//! Divides something finite, such as memory or connections, among callers.
//!
//! A caller may hold no more than is still free. So one caller alone gets half, `n` greedy ones
//! settle at `1/(n+1)` each, and that much is always left for a caller who holds nothing. The
//! rule needs no list of callers and no tuning (Choudhury and Hahne's dynamic threshold).

use std::collections::HashMap;
use std::sync::Arc;

use kedge_books::Principal;
use parking_lot::Mutex;

/// Whose share something counts against. All keys that the directory does not list are `None`.
pub type Holder = Option<Principal>;

pub struct Shares(Arc<Mutex<Pool>>);

struct Pool {
    total: usize,
    used: usize,
    held: HashMap<Holder, usize>,
}

/// Part of a caller's share, given back when dropped.
pub struct Portion {
    pool: Arc<Mutex<Pool>>,
    holder: Holder,
    amount: usize,
}

impl Shares {
    pub fn new(total: usize) -> Self {
        Self(Arc::new(Mutex::new(Pool {
            total,
            used: 0,
            held: HashMap::new(),
        })))
    }

    pub fn take(&self, holder: Holder, amount: usize) -> Option<Portion> {
        let mut portion = Portion {
            pool: self.0.clone(),
            holder,
            amount: 0,
        };
        portion.grow_by(amount).then_some(portion)
    }

    pub(super) fn used(&self) -> usize {
        self.0.lock().used
    }

    /// What is held stays held, even if that is more than the new total.
    pub(super) fn resize(&self, total: usize) {
        self.0.lock().total = total;
    }
}

impl Portion {
    /// Makes the portion at least `amount`, if the holder's share has room.
    pub(super) fn grow_to(&mut self, amount: usize) -> bool {
        self.grow_by(amount.saturating_sub(self.amount))
    }

    pub(super) fn grow_by(&mut self, more: usize) -> bool {
        self.grow_if(more, |held, free| held + more <= free)
    }

    /// Counts what is held already, room or not.
    pub(super) fn overdraw(&mut self, more: usize) {
        self.grow_if(more, |_, _| true);
    }

    fn grow_if(&mut self, more: usize, fits: impl FnOnce(usize, usize) -> bool) -> bool {
        if more == 0 {
            return true;
        }
        let Pool { total, used, held } = &mut *self.pool.lock();
        let own = held.get_mut(&self.holder);
        if !fits(
            own.as_deref().map_or(0, |it| *it),
            total.saturating_sub(*used),
        ) {
            return false;
        }
        match own {
            Some(own) => *own += more,
            None => _ = held.insert(self.holder.clone(), more),
        }
        *used += more;
        self.amount += more;
        true
    }

    pub(super) fn empty(&mut self) {
        if self.amount == 0 {
            return;
        }
        let mut pool = self.pool.lock();
        pool.used -= self.amount;
        if let Some(held) = pool.held.get_mut(&self.holder) {
            *held -= self.amount;
            // A mirror may name any caller, so none is remembered for nothing.
            if *held == 0 {
                pool.held.remove(&self.holder);
            }
        }
        self.amount = 0;
    }
}

impl Drop for Portion {
    fn drop(&mut self) {
        self.empty();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bank(number: usize) -> Holder {
        Some(Principal::Bank(format!("bank{number}")))
    }

    #[test]
    fn greedy_callers_leave_room_for_a_newcomer() {
        let shares = Shares::new(1500);
        let mut held = Vec::new();
        for turn in 0..10_000 {
            held.extend(shares.take(bank(turn % 14), 1));
        }
        assert!((1400..=1414).contains(&held.len()), "{}", held.len());
        assert!(shares.take(bank(0), 1).is_none());
        assert!(shares.take(bank(14), 80).is_some());
    }

    #[test]
    fn what_is_dropped_is_free_again() {
        let shares = Shares::new(100);
        let mut portion = shares.take(bank(1), 10).unwrap();
        assert!(portion.grow_to(60));
        assert!(!portion.grow_to(61));
        assert_eq!(shares.used(), 60);
        drop(portion);
        assert_eq!(shares.used(), 0);
    }
}
