//! From banks' requests to leaves: each channel's turn, each id's one use, and each outcome.

use std::collections::BTreeSet;
use std::ops::Range;

use kedge_trust::leaf::Kind;
use kedge_trust::{Format, Seqno, Time};

use super::Draft;
use crate::batch::{Batch, Order};
use crate::directory::BankNumber;
use crate::executor::rules::{Plan, Sent, Turn};
use crate::executor::together::{Judgement, Members};
use crate::id_check::{Cancel, Fate, IdCheck, IdClaim, IdUse, PaymentClaims, Placed};
use crate::id_key::IdRole;
use crate::orders::Demands;
use crate::outcome::{Outcome, Reason};
use crate::record::{EmptyRequestRecord, PaymentRecord};
use crate::request::{Reply, Request};
use crate::state::channels::Channel;

/// The payments of a run of batches, with a plan for each.
struct Planned<'a> {
    payments: Vec<Sent<'a>>,
    plans: Vec<Plan>,
}

/// What an atomic request comes to as a whole.
#[derive(Clone, Copy)]
enum Atomic {
    /// Some member's id is used or refused, so no member is new.
    Stopped,
    Judged(Judgement),
}

type Member<'a> = (&'a Order<'a>, PaymentClaims<'a>);

/// Each of `payments` with its share of `claims`.
fn with_claims<'a>(
    payments: &'a [Sent<'a>],
    mut claims: &'a [IdClaim],
) -> impl Iterator<Item = Member<'a>> {
    (payments.iter()).map(move |sent| (&sent.order, PaymentClaims::take(&sent.order, &mut claims)))
}

impl Draft<'_> {
    /// Executes a run of banks' requests. No account opens or changes within it, so all are planned
    /// at once.
    pub(super) fn pay_all(
        &mut self,
        run: &[Request],
        demands: Option<&Demands>,
        replies: &mut Vec<Reply>,
    ) {
        let mut requests = Vec::with_capacity(run.len());
        let mut payments = Vec::with_capacity(run.iter().map(Request::items).sum());
        for request in run {
            let name = request
                .paying_bank()
                .expect("a run holds only banks' requests");
            let bank = self.books.state.directory.bank_number(name.as_bytes());
            let start = payments.len();
            if let (Some(bank), Request::Payments(batch)) = (bank, request) {
                let open = self.books.state.account_count();
                payments.extend(batch.orders().map(|order| Sent { bank, order, open }));
            }
            requests.push((request, bank, start..payments.len()));
        }
        let plans = self.books.plan_all(&payments);
        let planned = Planned { payments, plans };
        for (request, bank, own) in requests {
            let Some(bank) = bank else {
                replies.push(Reply::UnknownBank);
                continue;
            };
            replies.push(self.under_order((request, bank), demands, |draft| {
                let (Ok(reply) | Err(reply)) = match request {
                    Request::Payments(batch) => draft.pay(batch, bank, &planned, own),
                    Request::Cancel(cancel) => draft.cancel(cancel, bank),
                    Request::Decisions(decisions) => draft.decide(decisions, bank),
                    _ => unreachable!("a run holds only banks' requests"),
                };
                reply
            }));
        }
    }

    /// Whether some of these ids are used, and not all by consecutive transactions.
    ///
    /// A hash of the ids in each leaf would tell the same, and let one payee guess the other payments.
    fn is_regrouped<'a>(&self, members: impl Iterator<Item = Member<'a>>) -> bool {
        let start = |(position, (_, claims)): (u64, Member<'_>)| {
            let own = claims.own?;
            let start = (self.use_of(own)).map(|it| it.placed.seqno.0.wrapping_sub(position));
            (start.is_some() || !own.is_too_old).then_some(start)
        };
        let mut starts = (0..).zip(members).filter_map(start);
        starts
            .next()
            .is_some_and(|first| starts.any(|it| it != first))
    }

    /// Executes one batch, whose payments are those of `planned` in `own`.
    fn pay(
        &mut self,
        batch: &Batch,
        bank: BankNumber,
        planned: &Planned<'_>,
        own: Range<usize>,
    ) -> Result<Reply, Reply> {
        let (origin, has_ids) = (batch.origin(), batch.is_extended());
        if batch.has_message() {
            (self.books.require(Format::V5)).map_err(|why| Reply::Changes(Err(why)))?;
        }
        let claims = if has_ids {
            self.claims(&batch.check)?
        } else {
            &[]
        };
        let members = || with_claims(&planned.payments[own.clone()], claims);
        // A group's member is a repeat only in the company that it had.
        let is_regrouped = batch.is_atomic() && self.is_regrouped(members());
        let told = |fate| match fate {
            Fate::Repeated(first) if is_regrouped && first.outcome.is_some() => {
                Fate::Refused(Reason::IdConflict)
            }
            fate => fate,
        };
        if origin.has_channel() {
            let conflict = |expected| Err(Reply::SequenceConflict { expected });
            match self.books.standing(bank, origin.channel, origin.sequence) {
                Turn::Next => {}
                Turn::Repeat(last) if last.digest == *batch.digest() => {
                    let (first, count) = (last.first, last.outcomes.len());
                    if self.leaves_owed(members(), last) > count {
                        return Ok(Reply::Partial { first, count });
                    }
                    if claims.is_empty() {
                        return Ok(results(last));
                    }
                    return Ok(match (self.repeat(members(), last), &batch.check) {
                        (Some(fates), _) => Reply::Fates(fates.into_iter().map(told).collect()),
                        (None, IdCheck::Done(it)) if it.remembers_all => {
                            Reply::Partial { first, count }
                        }
                        (None, _) => Reply::Forgotten(first),
                    });
                }
                Turn::Repeat(last) => return conflict(last.sequence + 1),
                Turn::Conflict { expected } => return conflict(expected),
                Turn::TooManyChannels => return Err(Reply::TooManyChannels),
            }
        }
        if !claims.is_empty()
            && let Some(seqno) = members().filter_map(|it| self.unread_original(&it.1)).max()
        {
            return Err(Reply::LookAgain(seqno));
        }
        let (first, time) = (self.leaves.next(), self.time());
        let (payments, plans) = (&planned.payments[own.clone()], &planned.plans[own.clone()]);
        let has_late_hold = (self.books.late_holds(time.unwrap_or_default()).next()).is_some();
        if has_late_hold && self.books.may_fail_for_holds(payments, plans) {
            return Err(Reply::AfterExpiries);
        }
        let atomic =
            (batch.is_atomic()).then(|| match members().any(|it| self.judge(&it.1).is_some()) {
                true => Atomic::Stopped,
                false => {
                    Atomic::Judged(self.settle_together(planned, own.clone(), first, members()))
                }
            });
        let put = |draft: &mut Self,
                   (position, outcome): (usize, Outcome),
                   ends_request: Option<&[u8; 32]>| {
            let record = PaymentRecord {
                outcome,
                payee_bank: draft.books.payee_bank(planned.plans[position], outcome),
                origin,
                order: planned.payments[position].order,
                ends_request,
                held_at: None,
            };
            draft.leaves.push(record.kind(), |out| record.put(out));
        };
        let (mut outcomes, mut fates) = (Vec::with_capacity(own.len()), Vec::new());
        // A leaf is written once it is known whether it is the request's last.
        let mut unwritten = None;
        for (position, member) in own.clone().zip(members()) {
            let (order, claims) = member;
            let answer = match atomic {
                None => self.judge(&claims),
                Some(Atomic::Stopped) => self
                    .judge(&claims)
                    .or(Some(Fate::Refused(Reason::GroupFailed))),
                Some(Atomic::Judged(_)) => None,
            };
            if let Some(fate) = answer {
                if let (Some(own), true) = (claims.own, origin.has_channel())
                    && self.barred_since(&claims, time).is_some()
                {
                    self.recent.note_barred(own.key, first);
                }
                fates.push(told(fate));
                continue;
            }
            self.books.fetch_ahead(&planned.plans, position);
            let outcome = match atomic {
                Some(Atomic::Judged(group)) => group.outcome(position - own.start, order),
                _ if order.parts.is_empty() => {
                    self.books.settle(planned.plans[position], self.effects)
                }
                _ => {
                    let (alone, seqno) = (position..position + 1, first.0 + outcomes.len() as u64);
                    (self.settle_together(planned, alone, Seqno(seqno), [member].into_iter()))
                        .outcome(0, order)
                }
            };
            outcomes.push(outcome);
            if let Some(before) = unwritten.replace((position, outcome)) {
                put(self, before, None);
            }
            if has_ids {
                let placed = Placed {
                    expires: order.expires(outcome, time),
                    ..self.next_place(Some(outcome))
                };
                fates.push(self.place(&claims, placed));
            }
        }
        let masked = origin.has_channel().then(|| match self.leaves.stamp {
            Some(stamp) => stamp.mask(self.leaves.next(), *batch.digest()),
            None => *batch.digest(),
        });
        match (unwritten, masked) {
            (Some(last), _) => put(self, last, masked.as_ref().map(|digest| &digest.0)),
            (None, Some(digest)) => {
                let record = EmptyRequestRecord { origin, digest };
                self.leaves.push(Kind::EmptyRequest, |out| record.put(out));
            }
            (None, None) => return Ok(Reply::Fates(fates)),
        }
        let channel = Channel {
            name: origin.channel.into(),
            sequence: origin.sequence,
            digest: *batch.digest(),
            first,
            time,
            outcomes,
        };
        let reply = if has_ids {
            Reply::Fates(fates)
        } else {
            results(&channel)
        };
        self.books.finish_request(bank, channel, self.effects);
        Ok(reply)
    }

    /// Settles those of `planned` in `own`, which are these `members` and get the seqnos from `first`.
    fn settle_together<'a>(
        &mut self,
        planned: &Planned<'_>,
        own: Range<usize>,
        first: Seqno,
        members: impl Iterator<Item = Member<'a>>,
    ) -> Judgement {
        let members = Members {
            payments: &planned.payments[own.clone()],
            plans: &planned.plans[own],
            bad_return: self.bad_return(members),
            first,
            time: self.time(),
        };
        self.books.settle_together(&members, self.effects)
    }

    /// How many leaves a sound leader has given `last` at least: one for each payment that has no id,
    /// and for each id that it used.
    ///
    /// An intruder leaves the first payment out, and no keeper can tell it from a repeat. If the
    /// resend were answered from the leaves in order, each payment would get the next one's result.
    fn leaves_owed<'a>(&self, members: impl Iterator<Item = Member<'a>>, last: &Channel) -> usize {
        let (mut unnamed, mut used) = (0, BTreeSet::new());
        for (_, claims) in members {
            match claims.own {
                Some(own) => used.extend(self.use_of(own).map(|it| it.placed.seqno)),
                None => unnamed += 1,
            }
        }
        unnamed + used.range(last.seqnos()).count()
    }

    /// The answer to a faithful repeat of `last`, the last request on its channel, unless nothing
    /// shows which result is whose: its ids are forgotten, or some were left out.
    fn repeat<'a>(
        &self,
        members: impl Iterator<Item = Member<'a>>,
        last: &Channel,
    ) -> Option<Vec<Fate>> {
        let leaves = (last.first.0..)
            .zip(&last.outcomes)
            .map(|(seqno, outcome)| Placed {
                seqno: Seqno(seqno),
                time: last.time,
                outcome: Some(*outcome),
                expires: None,
            });
        let mut leaves = leaves.peekable();
        let members = Vec::from_iter(members);
        let seqnos = last.seqnos();
        let was_barred = |claims: &PaymentClaims<'_>| {
            (claims.own).is_some_and(|own| self.recent.was_barred(own.key, last.first))
                || (self.barred_since(claims, last.time)).is_some_and(|since| since < last.first)
        };
        let (mut unclaimed, mut old_ids) = (last.outcomes.len(), 0);
        for (_, claims) in members.iter().filter(|(_, claims)| !was_barred(claims)) {
            match claims.own.map(|claim| (claim, self.use_of(claim))) {
                Some((_, Some(used))) if !seqnos.contains(&used.placed.seqno) => {}
                Some((claim, None)) if claim.is_too_old || claim.date.is_none() => old_ids += 1,
                Some((_, None)) => {}
                _ => unclaimed = unclaimed.saturating_sub(1),
            }
        }
        let fates = members.into_iter().map(|(order, claims)| {
            let Some(claim) = claims.own else {
                return leaves.next().map(Fate::New);
            };
            if was_barred(&claims) {
                return Some(Fate::Refused(Reason::IdConflict));
            }
            // An unused id was refused for its date or its group, or else it has been forgotten. The
            // leaves that no other member has tell which, if the same holds for all such ids.
            let Some(used) = self.use_of(claim) else {
                return if order.parts.group().is_some() && last.outcomes.is_empty() {
                    (claim.judge(None, last.time.unwrap_or_default()))
                        .or(Some(Fate::Refused(Reason::GroupFailed)))
                } else if claim.date.is_some() && !claim.is_too_old {
                    (claim.date > last.time).then_some(Fate::Refused(Reason::IdFromTheFuture))
                } else if unclaimed == 0 {
                    claim.is_too_old.then_some(Fate::Refused(Reason::IdTooOld))
                } else {
                    let is_final = |leaf: &Placed| leaf.outcome != Some(Outcome::Held);
                    (leaves.next_if(|leaf| unclaimed == old_ids && is_final(leaf)))
                        .map(Fate::Repeated)
                };
            };
            leaves.next_if(|leaf| leaf.seqno == used.placed.seqno);
            // One that was forgotten and used again may own any of the unclaimed leaves.
            self.judge(&claims)
                .filter(|_| unclaimed == 0 || used.placed.seqno < seqnos.end)
        });
        // Some member stopped the group. If none shows that now, its first result is forgotten.
        let has_cause = |fate: &Fate| *fate != Fate::Refused(Reason::GroupFailed);
        (fates.collect::<Option<Vec<_>>>()).filter(|fates| fates.iter().any(has_cause))
    }

    fn cancel(&mut self, cancel: &Cancel, bank: BankNumber) -> Result<Reply, Reply> {
        let claims = self.claims(&cancel.check)?;
        let claims = PaymentClaims {
            own: claims.first(),
            ending: claims.get(1),
            original: None,
        };
        let fate = self.judge(&claims).unwrap_or_else(|| {
            let fate = self.place(&claims, self.next_place(None));
            self.effects.parties.insert(bank.0.into());
            self.leaves
                .push(Kind::Cancellation, |out| cancel.bank_id().put(out));
            fate
        });
        Ok(Reply::Fates(vec![fate]))
    }

    /// The ids of a request, if its look-up and the recent ids together cover the whole ledger.
    pub(super) fn claims<'a>(&mut self, check: &'a IdCheck) -> Result<&'a [IdClaim], Reply> {
        (self.books.require(Format::V4)).map_err(|why| Reply::Changes(Err(why)))?;
        match check {
            IdCheck::Due => Err(Reply::LookAgain(Seqno(0))),
            IdCheck::Done(lookup) => match self.recent.join(lookup.through) {
                Ok(()) => Ok(&lookup.claims),
                Err(through) => Err(Reply::LookAgain(through)),
            },
            IdCheck::Waived => Ok(&[]),
        }
    }

    #[inline]
    pub(super) fn use_of(&self, claim: &IdClaim) -> Option<IdUse> {
        (self.recent.since_lookup(&claim.key)).or_else(|| claim.earlier().map(|(used, _)| *used))
    }

    /// The answer to a payment or a cancellation, unless it is new.
    #[inline]
    fn judge(&self, claims: &PaymentClaims<'_>) -> Option<Fate> {
        let own = claims.own?;
        let fate = own.judge(self.use_of(own), self.time().unwrap_or_default());
        match (fate, claims.ending) {
            (Some(Fate::Repeated(first)), Some(ending)) => {
                let ending = self.use_of(ending).map(|used| used.placed);
                let ending = ending.filter(|ending| ending.seqno > first.seqno);
                Some(Fate::Repeated(ending.unwrap_or(first)))
            }
            (None, _) => (self.bar(claims)).map(|_| Fate::Refused(Reason::IdConflict)),
            _ => fate,
        }
    }

    /// The seqno of an open hold that keeps a forgotten id in use.
    ///
    /// It may be a return of that id's payment: if the id were used again, the new payment would pass
    /// for returned. Or it has waited for days, and outlasted the memory of its own id.
    #[inline]
    fn bar(&self, claims: &PaymentClaims<'_>) -> Option<Seqno> {
        let key = claims.own?.key;
        let held = (self.books.open_hold(&key.to(IdRole::Return)))
            .or_else(|| claims.ending.and_then(|_| self.books.open_hold(&key)));
        held.map(|hold| hold.seqno)
    }

    /// The same, if nothing else stands against the id at that time.
    fn barred_since(&self, claims: &PaymentClaims<'_>, time: Option<Time>) -> Option<Seqno> {
        let own = claims.own?;
        (self.bar(claims))
            .filter(|_| (own.judge(self.use_of(own), time.unwrap_or_default())).is_none())
    }

    /// Where the next leaf will stand.
    #[inline]
    pub(super) fn next_place(&self, outcome: Option<Outcome>) -> Placed {
        Placed {
            seqno: self.leaves.next(),
            time: self.time(),
            outcome,
            expires: None,
        }
    }

    /// Uses up the id of a payment or a cancellation, and the original of a return that settled.
    #[inline]
    fn place(&mut self, claims: &PaymentClaims<'_>, placed: Placed) -> Fate {
        let returned = (claims.original).filter(|_| placed.outcome == Some(Outcome::Settled));
        for claim in claims.own.into_iter().chain(returned.map(|it| it.returned)) {
            let usage = claim.usage;
            self.recent.insert(claim.key, IdUse { placed, usage });
        }
        Fate::New(placed)
    }

    pub(super) fn time(&self) -> Option<Time> {
        self.leaves.stamp?.time.known()
    }
}

/// The answer to a request all of whose payments got a leaf.
fn results(request: &Channel) -> Reply {
    Reply::Payments {
        first: request.first,
        time: request.time,
        outcomes: request.outcomes.clone(),
    }
}
