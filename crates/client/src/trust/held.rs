//! What a node must show before this caller goes on, and what keeps it from a possible loss.

use std::collections::BTreeSet;

use kedge_successor::Lead;
use kedge_trust::{Anchor, BanksFollow, Checkpoint, Fingerprint, Halt, Pins, Seqno};

use super::{Belief, Stop, Ticket, Trust};
use crate::OwnStack;

const STALE: &str = "the checkpoint that was supplied is from before an earlier recovery";
const UNANSWERED: &str = "no replica answered this process before that recovery, and files cannot \
    show all that was told to earlier ones";

/// What a node is checked against.
pub(crate) struct Held {
    pub(crate) anchor: Anchor,
    /// Another identity that the certificate's file holds. Only a way that leads through it is taken.
    pub(crate) handed: Option<Fingerprint>,
    pub(crate) pins: Pins,
    pub(crate) ticket: Ticket,
    /// Every checkpoint that is known of.
    pub(crate) checkpoints: BTreeSet<Checkpoint>,
    /// What an approved successor must hold. `kedge follow` also takes some only for itself.
    pub(crate) given: BTreeSet<Checkpoint>,
    /// Why no approved successor is followed.
    objection: Option<String>,
    /// Whether a replica has answered this process.
    pub(crate) is_answered: bool,
    /// The checkpoint that a person has supplied for one recovery.
    stated: Option<Checkpoint>,
    began_after: Option<Seqno>,
    /// A possible loss that some client here has followed, and no person has accepted.
    crossed: Option<Halt>,
    /// Why no node passes under `anchor`.
    pub(crate) stop: Option<Stop>,
    /// A signed one, that has yet to prove that it holds the checkpoints.
    pub(crate) successor: Option<Lead>,
}

impl Held {
    /// Moves a loss back to where the held identity began, if the recovery went back behind that.
    ///
    /// A bank follows onto the spares, and pays. The operators then go back to an old disk that has
    /// more than the spares had. The loss that they name lies beyond the bank's payment.
    ///
    /// An earlier loss that nobody has accepted takes its place, since one acceptance ends both.
    pub(crate) fn date(&self, halt: &mut Halt) {
        if let Halt::LossAccepted { epoch, after, .. } = halt
            && let Some(((_, held), began)) = self.anchor.minted_for().zip(self.began_after)
            && *epoch <= held
        {
            *after = began.min(*after);
        }
        if let Some(crossed @ Halt::LossAccepted { after, .. }) = &self.crossed
            && halt.lost_after().is_none_or(|later| *after <= later)
        {
            *halt = crossed.clone();
        }
    }

    /// Why `lead` is not followed, if it is an approved successor.
    ///
    /// `--checkpoint` is left in a script after one recovery. The stack pays, and the next recovery
    /// loses that. Its history still holds the old checkpoint.
    pub(crate) fn objection_to(&self, lead: &Lead) -> Option<String> {
        let link = lead.lineage().and_then(|lineage| lineage.links.first());
        let is_stale = self.stated.zip(link).is_some_and(|(stated, link)| {
            let ended = link.claims();
            stated.seqno < ended.first || ended.previous.fingerprint() != self.anchor.fingerprint()
        });
        (self.objection.clone()).or_else(|| is_stale.then(|| STALE.into()))
    }
}

impl Trust {
    /// The checkpoint that the bank's own stack supplies, or why there is none.
    pub(super) fn supplied(&self) -> Option<Result<Checkpoint, String>> {
        self.own_stack.as_ref().map(OwnStack::checkpoint)
    }

    pub(super) fn held_in(
        &self,
        belief: &Belief,
        supplied: Option<Result<Checkpoint, String>>,
    ) -> Held {
        let state = &belief.state;
        let (supplied, lacking) = match supplied {
            Some(Ok(spent)) if belief.spent == Some(spent) => (None, Some(STALE.into())),
            Some(Ok(checkpoint)) => (Some(checkpoint), None),
            Some(Err(why)) => (None, Some(why)),
            None => (None, None),
        };
        let stated = supplied.filter(|_| self.own_stack.as_ref().is_some_and(OwnStack::is_fixed));
        let objection = match (lacking, stated.or(belief.first_answer)) {
            _ if state.follow == Some(BanksFollow::Lossless) => {
                Some("this bank has chosen to follow only lossless recoveries".into())
            }
            (None, None) => Some(UNANSWERED.into()),
            (lacking, _) => lacking,
        };
        let told = [belief.own, belief.recorded, supplied]
            .into_iter()
            .flatten();
        let told = told.chain(state.unproved.iter().copied());
        let taken = state.checkpoint.filter(|it| Some(*it) > belief.recorded);
        // The stack's file may have gone back before this process began, as in a power cut.
        let first = (belief.first_answer).filter(|it| Some(*it) > belief.own.max(supplied));
        Held {
            stop: belief.stop(),
            handed: Some(belief.in_file).filter(|it| state.is_handed(*it)),
            anchor: belief.anchor.clone(),
            successor: belief.successor.clone(),
            pins: state.pins.clone(),
            ticket: belief.ticket(),
            checkpoints: told.clone().chain(taken).collect(),
            given: told.chain(first.filter(|_| stated.is_none())).collect(),
            objection,
            is_answered: belief.first_answer.is_some(),
            stated,
            began_after: state.began_after,
            crossed: (belief.unaccepted.as_ref().or(state.crossed.as_ref())).map(Stop::halt),
        }
    }
}
