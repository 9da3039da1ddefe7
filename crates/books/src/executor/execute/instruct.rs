//! Carries out a signed request for accounts or changes. The leader does, and so does whoever judges its block.

use kedge_trust::leaf::Kind;
use kedge_trust::{OrderFault, Seqno};

use super::{Draft, Place};
use crate::block::{Block, LeafWriter};
use crate::effects::Effects;
use crate::executor::recent::RecentIds;
use crate::executor::rules::IndexedState;
use crate::intent::Intent;
use crate::orders::{Demands, Instructed};
use crate::precondition::Trial;
use crate::request::{Reply, Request};

/// Executes `it` as `block` says that the leader did, from `first` on. Refuses unless that gives the rest of
/// the block.
pub(in crate::executor) fn redo(
    books: &mut IndexedState,
    (block, first): (&Block, Seqno),
    (it, place): (&Instructed, Place),
    effects: &mut Effects,
) -> Result<(), String> {
    let mut draft = Draft {
        books,
        recent: &mut RecentIds::default(),
        effects,
        leaves: LeafWriter::new(first, block.stamp, 0),
    };
    let reply = draft.instruct(it, place);
    let made = draft.leaves.finish();
    // An intruder puts a payment among these, and the true ones inside his last leaf. Only here are they read.
    let recorded = block.records().skip((first.0 - block.first.0) as usize);
    match reply {
        _ if recorded.eq(made.records()) => Ok(()),
        Reply::OrderRefused(fault, _) => Err(fault.to_string()),
        Reply::Changes(Err(why)) => Err(why),
        _ => Err("the order's request gives other leaves".into()),
    }
}

impl Draft<'_> {
    pub(super) fn instruct(&mut self, it: &Instructed, place: Place) -> Reply {
        let (request, time) = (&it.what.request, self.time().unwrap_or_default());
        let demands = Demands::of(&self.books.state, place.ledger, time);
        let is_signed = match demands.map_or(Ok(false), |demands| demands.takes(it)) {
            Ok(is_signed) => is_signed,
            Err(fault) => return Reply::OrderRefused(fault, time),
        };
        match request {
            Request::Accounts(accounts) if is_signed => {
                self.record_order(&it.order, |draft| draft.open_all(accounts))
            }
            Request::Accounts(accounts) => self.open_all(accounts),
            _ => (self.change_in_turn(it, place, is_signed)).unwrap_or_else(|refusal| refusal),
        }
    }

    fn change_in_turn(
        &mut self,
        it: &Instructed,
        place: Place,
        is_signed: bool,
    ) -> Result<Reply, Reply> {
        let (request, time) = (&it.what.request, self.time().unwrap_or_default());
        let (state, hash) = (&self.books.state, it.hash());
        let (directory, refused) = (state.directory.clone(), |why| Reply::Changes(Err(why)));
        if directory.has_carried_out(&hash) {
            return Err(Reply::OrderRefused(OrderFault::Used, time));
        }
        let parts = it.in_the_clear().map_err(refused)?;
        let seen = (it.order.signed.order.previous).map(|hash| directory.seen_by(hash));
        let now = (state.format, place.epoch, time);
        let intent = directory.intent_of((request, it.what.is_forced), now);
        let intent = Intent {
            replaces: seen,
            ..intent.map_err(refused)?
        };
        let asked = (it.author(), intent);
        let work = |draft: &mut Draft<'_>| match request {
            Request::AccountChanges(changes) => draft.change_accounts(&changes.0, Some(&asked)),
            Request::Changes(changes) => {
                let identity = place.identity_for(changes);
                Reply::Changes(draft.change(changes, Some(&asked), Some(identity)))
            }
            _ => unreachable!("no other request is an instruction"),
        };
        let trial = self.try_out(work);
        // Nothing that comes later makes a bank's own stop unsafe, and none must have to ask twice.
        let is_an_operators = directory.operators().contains(&asked.0);
        if is_an_operators && trial.alters && directory.undone_by(asked.0, request) > seen {
            return Err(Reply::OrderRefused(OrderFault::Outdated, time));
        }
        directory.check_freezes(request, trial).map_err(refused)?;
        if !is_signed {
            return Ok(work(self));
        }
        let first = self.leaves.next();
        let reply = self.record_order(&it.order, |draft| {
            let before = draft.leaves.place();
            (parts.iter())
                .for_each(|part| draft.leaves.push(Kind::Omitted, |out| out.extend(part)));
            let (after, reply) = (draft.leaves.place(), work(draft));
            if draft.leaves.place() == after {
                draft.leaves.go_back_to(before);
            }
            reply
        });
        if self.leaves.next() > first {
            (self.books).note_order(&hash, directory.newest_version(), self.effects);
        }
        Ok(reply)
    }

    /// Does `work`, and takes it back.
    fn try_out(&mut self, work: impl FnOnce(&mut Draft<'_>) -> Reply) -> Trial {
        let mut effects = Effects::begin(&self.books.state, 0);
        let reply = work(&mut Draft {
            books: self.books,
            recent: self.recent,
            effects: &mut effects,
            leaves: LeafWriter::new(self.leaves.next(), self.leaves.stamp, 0),
        });
        let trial = Trial::of(&reply, &effects);
        self.books.undo(effects);
        trial
    }
}
