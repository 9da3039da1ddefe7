//! From decisions and deadlines to the leaves that end holds.
//!
//! Invariant: a hold ends once. It is either open, in the state, or its ending is found under its id,
//! and then every later decision is answered from that.

use std::sync::Arc;

use kedge_trust::leaf::Kind;

use super::Draft;
use crate::directory::BankNumber;
use crate::hold::{Decision, Decisions};
use crate::id_check::{Fate, IdClaim, IdUse, Placed, Usage};
use crate::id_key::{IdKey, IdRole};
use crate::limits::MAX_EXPIRIES;
use crate::outcome::{Outcome, Reason};
use crate::record::hold_parties;
use crate::request::Reply;
use crate::state::holds::{HoldBanks, OpenHold};

/// What a decision meets.
enum Found {
    /// With the way in which it would end.
    Open(Arc<OpenHold>, Outcome),
    Answered(Fate),
}

impl Draft<'_> {
    /// Ends the holds whose time is up, as far as one request may.
    pub(super) fn expire(&mut self) -> Reply {
        let now = self.time().unwrap_or_default();
        let late = Vec::from_iter(self.books.late_holds(now).take(MAX_EXPIRIES));
        self.effects.is_full_of_expiries |= late.len() == MAX_EXPIRIES;
        for seqno in late {
            let hold = self.books.state.holds.get(seqno).cloned();
            self.end(hold.expect("it is indexed"), Outcome::Expired);
        }
        Reply::Recorded
    }

    /// Ends those of the holds that `by` has come too late to decide. No order has an item for an expiry.
    pub(super) fn expire_named(&mut self, request: &Decisions, by: BankNumber) {
        let now = self.time().unwrap_or_default();
        for key in request.keys.iter() {
            if let Some(hold) = self.books.open_hold(key).cloned()
                && hold.banks.decider == by
                && self.books.is_late(&hold, now)
            {
                self.end(hold, Outcome::Expired);
            }
        }
    }

    pub(super) fn decide(&mut self, request: &Decisions, by: BankNumber) -> Result<Reply, Reply> {
        let is_at_hand = |key: &IdKey| {
            self.books.open_hold(key).is_some()
                || self.recent.get(&key.to(IdRole::Ending)).is_some()
        };
        // So the usual decision waits for no disk, nor for the filters after a recovery.
        let claims = match request.keys.iter().all(is_at_hand) {
            true => &[],
            false => self.claims(&request.check)?,
        };
        let items = || request.as_slice().iter().enumerate();
        let find = |draft: &mut Self, (index, decision): (usize, &Decision)| {
            let claims = claims.as_chunks().0.get(index);
            draft.find(request.keys[index], claims, by, decision)
        };
        // An atomic order stands whole or not at all: no keeper could tell that an omitted hold has ended.
        let will_do = |found: Found, decision: &Decision| matches!(found, Found::Open(_, outcome) if (outcome == Outcome::Settled) == decision.confirm);
        let has_failed =
            request.is_atomic && !items().all(|item| will_do(find(self, item), item.1));
        let fates = items().map(|item| match find(self, item) {
            Found::Open(_, Outcome::Settled | Outcome::Released) if has_failed => {
                Fate::Refused(Reason::GroupFailed)
            }
            // A late decision writes the expiry. If it were only told of it, a leader with an earlier
            // clock could still confirm the hold.
            Found::Open(hold, outcome) => Fate::New(self.end(hold, outcome)),
            Found::Answered(fate) => fate,
        });
        Ok(Reply::Fates(fates.collect()))
    }

    fn find(
        &mut self,
        key: IdKey,
        claims: Option<&[IdClaim; 2]>,
        by: BankNumber,
        decision: &Decision,
    ) -> Found {
        // A stranger learns nothing of another bank's ids.
        let refusal = |banks: Option<HoldBanks>| match banks {
            Some(banks) if banks.all().contains(&by) => Fate::Refused(Reason::NotDecider),
            _ => Fate::Refused(Reason::UnknownHold),
        };
        let Some(hold) = self.books.open_hold(&key).cloned() else {
            return Found::Answered(match self.ending(key, claims) {
                Some((placed, banks)) if banks.decider == by => Fate::Repeated(placed),
                other => refusal(other.map(|(_, banks)| banks)),
            });
        };
        if hold.banks.decider != by {
            return Found::Answered(refusal(Some(hold.banks)));
        }
        let now = self.time().unwrap_or_default();
        let outcome = match decision.confirm {
            _ if self.books.is_late(&hold, now) => Outcome::Expired,
            // A hold expires, and its payer refunds the customer. A recovery loses the expiry. The
            // decider's late confirmation must not settle it, as if it repeated a lost one.
            true if hold.expires <= now && !decision.was_settled => {
                return Found::Answered(Fate::Refused(Reason::Unreconciled));
            }
            true => Outcome::Settled,
            false => Outcome::Released,
        };
        Found::Open(hold, outcome)
    }

    /// The ending of the hold whose id has `key`, unless that id has been used again since.
    ///
    /// A hold settles, and its id is forgotten. A new hold with that id is rejected. Its decider would
    /// be told `settled`, and the rest of an atomic decision would settle without it.
    fn ending(&self, key: IdKey, claims: Option<&[IdClaim; 2]>) -> Option<(Placed, HoldBanks)> {
        let (placed, banks) = match self.recent.get(&key.to(IdRole::Ending)) {
            Some(IdUse {
                placed,
                usage: Usage::Ending(Some(banks)),
            }) => (placed, banks),
            _ => {
                let (used, leaf) = claims?[1].earlier()?;
                (
                    used.placed,
                    hold_parties(leaf)?.numbers(&self.books.state.directory)?,
                )
            }
        };
        let last_use = (self.recent.get(&key)).or_else(|| Some(claims?[0].earlier()?.0));
        let is_its_own = last_use.is_none_or(|it| it.placed.seqno < placed.seqno);
        is_its_own.then_some((placed, banks))
    }

    fn end(&mut self, hold: Arc<OpenHold>, outcome: Outcome) -> Placed {
        let (placed, usage) = (
            self.next_place(Some(outcome)),
            Usage::Ending(Some(hold.banks)),
        );
        let returned = hold.return_key.filter(|_| outcome == Outcome::Settled);
        for key in [hold.key.to(IdRole::Ending)].into_iter().chain(returned) {
            self.recent.insert(key, IdUse { placed, usage });
        }
        (self.leaves).push(Kind::HoldEnding, |out| hold.put_ending(outcome, out));
        self.books.end_hold(hold, outcome, self.effects);
        placed
    }
}
