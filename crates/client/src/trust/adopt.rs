//! Going on under another identity: by proof, or by a person's decision.

use std::io;
use std::sync::Arc;

use kedge_successor::{Lead, Proved};
use kedge_trust::{Fingerprint, Followed, Halt};

use super::published::{self, Publication};
use super::state::State;
use super::{Era, Held, Stop, Trust};
use crate::follow::Claimed;

impl Trust {
    /// Takes the outcome of a check against `held`. `None` if the node must be checked again.
    pub(crate) async fn settle(
        self: &Arc<Self>,
        held: Held,
        lead: Lead,
        proved: Proved,
    ) -> Option<Era> {
        let is_successor = lead.is_successor();
        let era = self.blocking(move |trust| match &proved.followed {
            Some(followed) if is_successor => trust.adopt(&held, &lead, followed),
            _ => trust.stay(&held, &proved),
        });
        let era = era.await;
        if is_successor && era.is_some() {
            self.adopted.notify_waiters();
        }
        era
    }

    /// A client keeps only checkpoints that it was given: one that it took for itself could be lost
    /// in a recovery that holds all of the bank's payments. `kedge follow` is given none, so it
    /// takes them, and leaves them out of what an approved successor must hold.
    fn stay(&self, held: &Held, proved: &Proved) -> Option<Era> {
        let era = {
            let mut belief = self.belief.lock();
            if belief.era != held.ticket.era || belief.successor.is_some() {
                return None;
            }
            let unproved = &mut belief.state.unproved;
            *unproved = &(&*unproved - &held.checkpoints) | &proved.owed;
            if self.own_stack.is_some() {
                belief.state.checkpoint = belief.state.checkpoint.max(proved.newest);
            }
            belief.era
        };
        self.refresh();
        Some(era)
    }

    /// Stops the parent's replies, then reads the checkpoints, then checks that each was proved.
    /// Replies stop because they need the locks that are held here. If a check fails they go on.
    fn adopt(&self, held: &Held, lead: &Lead, followed: &Followed) -> Option<Era> {
        let (lock, mut in_files) = (self.files.lock(), self.in_files.lock());
        let is_taken = |error: &io::Error| error.kind() == io::ErrorKind::WouldBlock;
        if lead.is_approved() && lock.as_ref().is_err_and(is_taken) {
            return None;
        }
        self.reread(&mut in_files);
        let supplied = self.supplied();
        let mut belief = self.belief.lock();
        let now = self.held_in(&belief, supplied);
        let is_proved = match lead.is_approved() {
            true => now.objection_to(lead).is_none() && now.given.is_subset(&held.given),
            false => {
                now.checkpoints.is_subset(&held.checkpoints) && belief.newest() == lead.anchor()
            }
        };
        if !held.ticket.is_under_same(&now.ticket) || now.handed != held.handed || !is_proved {
            return None;
        }
        let mut state = belief.state.clone();
        // The way back from an older certificate leads to the identity that has ended.
        if !state.earlier.contains(&followed.anchor().fingerprint()) || lead.is_approved() {
            state.halted = None;
        }
        state.enter(followed.anchor());
        in_files.give_way(&mut state);
        state.pins = followed.pins();
        state.began_after = (state.pins.parent.as_ref()).and_then(|it| lead.kept_of(it.identity()));
        if let Some(halt) = lead.admits() {
            let mut halt = halt.clone();
            now.date(&mut halt);
            state.crossed = Some(Stop::new(&halt, state.identity, String::new()));
            state.checkpoint = now.given.last().copied();
            tracing::warn!(
                "{halt}. This program lost nothing and goes on, but one that starts on these files \
                 halts until a person runs `kedge follow --once --accept {}`",
                state.identity
            );
        }
        belief.change_to(state);
        belief.has_crossed |= lead.is_approved();
        let era = Some(belief.era).filter(|_| belief.stop().is_none());
        drop(belief);
        tracing::info!(
            "following the service to identity {}",
            followed.anchor().fingerprint()
        );
        if let Some(Err(error)) = (lead.lineage()).map(|it| self.files.keep_steps(&held.anchor, it))
        {
            self.warn(&mut in_files, &error);
        }
        if let Err(error) = lock.and_then(|lock| self.write(&mut in_files, &lock)) {
            self.warn(&mut in_files, &error);
        }
        era
    }

    /// A person's decision on the losses that clients have followed by themselves. Blocks.
    pub(crate) fn accept_crossed(&self) -> io::Result<()> {
        let lock = self.files.lock()?;
        let mut in_files = self.in_files.lock();
        self.reread(&mut in_files);
        let state = self.belief.lock().state.clone();
        if state.crossed.is_none() && self.files.accepted_elsewhere(&state).is_none() {
            return Ok(());
        }
        let published = self.bind_decision(&state, state.identity, &[])?;
        {
            let mut belief = self.belief.lock();
            (belief.state.crossed, belief.unaccepted) = (None, None);
            belief.state.published = published;
        }
        self.write(&mut in_files, &lock)
    }

    /// A person's decision: what is `claimed` is the service, whatever it has lost. Blocks.
    pub(crate) fn accept(&self, claimed: &Claimed) -> io::Result<()> {
        let lock = self.files.lock()?;
        let mut in_files = self.in_files.lock();
        self.reread(&mut in_files);
        let supplied = self.supplied();
        let (before, identity) = (
            self.belief.lock().state.clone(),
            claimed.anchor.fingerprint(),
        );
        let published = self.bind_decision(&before, identity, &claimed.admits)?;
        {
            let mut belief = self.belief.lock();
            let mut state = belief.state.clone();
            state.decide(&claimed.anchor);
            (state.published, belief.unaccepted) = (published, None);
            in_files.give_way(&mut state);
            if let Some(followed) = &claimed.followed {
                state.pins = followed.pins();
            }
            belief.spent = supplied.and_then(Result::ok);
            belief.change_to(state);
        }
        self.write(&mut in_files, &lock)
    }

    /// The `published` of `state` once a person has accepted `identity`. An operator's decision is
    /// listed, so that it is none for a bank that is given a copy of his folder.
    fn bind_decision(
        &self,
        state: &State,
        identity: Fingerprint,
        admits: &[Halt],
    ) -> io::Result<Option<Publication>> {
        let certificate = &self.files.certificate;
        if !self.files.is_for_operator || self.files.is_apart {
            return Ok((state.published.clone()).filter(|it| it.is_made_at(certificate)));
        }
        let earlier = state.published.iter().flat_map(|it| &it.admits);
        let known = earlier.chain(&state.crossed).map(Stop::halt);
        // Checkpoints may be given up although no recovery admits a loss, as after a rollback.
        let unadmitted = Halt::SuccessionInvalid(String::new());
        let all = known.chain(admits.iter().cloned()).chain([unadmitted]);
        published::list(certificate, identity, all).map(Some)
    }
}
