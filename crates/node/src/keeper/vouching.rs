//! What a keeper vouches for, whose word it takes, and what it does about a block that has failed.

use std::time::Duration;

use kedge_books::Finding;
use kedge_protocol::Refusal;
use kedge_rules::keepers::End;
use kedge_rules::keepers::verdict::{check_derived, held_by_a_majority};
use kedge_rules::safeguards::Safeguard::KeepersSignOnlyTheirOwnDigests;
use kedge_store::Entry;
use kedge_trust::{Code, Evidence, Seqno, Signature};

use super::fellows::Round;
use super::{Held, Keeper};

/// A keeper that has just started needs a moment for its filters.
const BLIND_FOR: Duration = Duration::from_secs(2);

impl Keeper {
    /// Runs the log until the keeper must restore, and says why.
    ///
    /// A block that does not execute may be false, or this keeper's memory may be. It is taken for
    /// false only if it fails at the same place after a restore: `failed_after` keeps that place.
    pub(super) async fn judge(
        &self,
        held: &Held,
        failed_after: &mut Option<Option<End>>,
    ) -> String {
        loop {
            let fault = held.log.run().await;
            if !fault.is_repeat && failed_after.replace(fault.before) != Some(fault.before) {
                return fault.why;
            }
            let why = fault.why.clone();
            let done = match held.log.refuse(fault).await {
                true => "takes no more entries",
                false => "has refused it",
            };
            self.host.alarm(format!(
                "{why}. This keeper {done}. If the others say the same, the service key is in the \
                 wrong hands: run a recovery onto clean machines"
            ));
        }
    }

    /// Refuses the leader's entries if they contradict what this keeper has worked out.
    pub(super) fn check_derived(&self, held: &Held, entries: &[Entry]) -> Result<(), Refusal> {
        let (ledger, evidence) = (&held.log.ledger, |seqno| held.own_evidence(seqno));
        let mut blocks = entries.iter().filter_map(Entry::block);
        let checked = blocks.try_for_each(|it| check_derived(it, evidence, || ledger.ids.roots()));
        checked.map_err(|why| Refusal::new(Code::BadRequest, why))
    }

    /// Signs `finding` if this keeper has worked out the same.
    pub(super) fn vouch_for(&self, held: &Held, finding: &Finding) -> Result<Signature, Refusal> {
        let (ledger, setup) = (&held.log.ledger, &self.host.setup);
        let is_own = match finding {
            Finding::Evidence(said) => held.own_evidence(said.seqno) == Some(*said),
            Finding::IdRuns(said) => {
                let own = ledger.ids.roots();
                (1..=own.len()).contains(&said.len()) && said.iter().all(|it| own.contains(it))
            }
        };
        (is_own || !KeepersSignOnlyTheirOwnDigests.is_kept())
            .then(|| setup.own_key.sign(&finding.statement(ledger.identity)))
            .ok_or_else(|| Refusal::catching_up(format!("{} has not worked that out", setup.name)))
    }

    /// Takes in how far the others hold this log. They were asked whether they hold its `end`.
    pub(super) fn note_holders(&self, held: &Held, end: End, round: &Round) {
        let ledger = &held.log.ledger;
        let answers = round.values().map(|(_, greeted)| &greeted.answer);
        let ends = answers.filter_map(|it| it.end.filter(|_| it.identity == ledger.identity));
        ends.for_each(|end| held.log.note_held_by_a_fellow(end));
        let others = round.iter().filter_map(|(id, (_, greeted))| {
            let answer = Some(&greeted.answer).filter(|it| it.identity == ledger.identity)?;
            let theirs = match greeted.holds {
                Some(true) => end,
                _ => answer.end.filter(|it| it.seqno < end.seqno)?,
            };
            let is_shared = ledger.checkpoint_at(theirs.seqno) == Some(theirs.checkpoint());
            is_shared.then_some((*id, theirs.seqno))
        });
        let holds = Vec::from_iter(others.chain([(self.host.id, end.seqno)]));
        (held.log).note_vouched(held_by_a_majority(&held.lists(), &holds));
    }
}

impl Held {
    /// What this keeper has computed for the cut at `seqno`, if it still has that.
    fn own_evidence(&self, seqno: Seqno) -> Option<Evidence> {
        let sealed = self.log.ledger.seal_progress.borrow();
        let own = sealed.unattested.iter().copied();
        (own.chain(sealed.snapshot.map(|(it, _)| it))).find(|it| it.seqno == seqno)
    }

    /// The alarm of a keeper whose look-ups fail.
    pub(super) fn blindness(&self) -> Option<String> {
        let reach = self.log.reach.borrow();
        (reach.blind_since?.elapsed() >= BLIND_FOR).then(|| {
            format!(
                "this keeper cannot look payment ids up, so after seqno {} it holds only what another \
                 keeper does. Mend its disk, or start it on an empty one",
                reach.checked.seqno
            )
        })
    }
}
