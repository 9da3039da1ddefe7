//! The operators' withdrawal of their recovery, as it reaches a keeper: from them, or from another keeper.
//!
//! Invariant: a withdrawal is taken from another keeper only with an operator's signature and the
//! approvals. Otherwise one keeper lies, and a spare in the wrong hands goes before the operators.

use std::time::Duration;

use kedge_books::Member;
use kedge_peer::Version;
use kedge_protocol::keeper::AskWithdrawal;
use kedge_protocol::steps::{KeeperWithdraw, SignedWithdraw};
use kedge_protocol::{Refusal, Request};
use kedge_rules::keepers::Fenced;
use kedge_trust::{Code, Fingerprint, Signature};

use super::{Runner, refusal_of};
use crate::keeper::fellows::Round;
use crate::keeper::{Held, Keeper};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

impl Keeper {
    /// It takes the approvals that a fence does. Otherwise one operator undoes the others' fence, and a
    /// spare in his hands gets the next key. The command of 0.5.0 gives no `signature`.
    pub(super) async fn withdraw(
        &self,
        runner: Runner,
        identity: Fingerprint,
        (step, signature): (KeeperWithdraw, Option<Signature>),
    ) -> Result<bool, Refusal> {
        let operator = match runner {
            Runner::Operator(key) => key,
            Runner::Node(key) => return Err(self.stranger(&key)),
        };
        let held = self.until_held(&identity).await?;
        // The withdrawal's own look may have let the successor open, and so used the approvals up.
        if self.stance().note.standing.fenced() == Fenced::No {
            return Ok(false);
        }
        self.check_may_fence(&held, operator, step.approval.as_ref())
            .await?;
        let ballot = step.ballot;
        let signed = signature.map(|signature| SignedWithdraw { step, signature });
        if (signed.iter()).any(|it| it.signer(identity) != Some(operator)) {
            let why = "the withdrawal is not signed by the key that sent it";
            return Err(Refusal::new(Code::BadRequest, why));
        }
        let withdrawing = self.change_stance(move |stance| {
            let note = &mut stance.note;
            if note.standing.identity != identity {
                return Err(Refusal::superseded());
            }
            let was_suspended = note.standing.fenced() == Fenced::ByOperators;
            note.standing.withdraw(ballot).map_err(refusal_of)?;
            note.is_stopped &= !was_suspended;
            stance.proofs.withdrawal = signed;
            Ok(was_suspended)
        });
        withdrawing.await?
    }

    /// Leaves in `round` only the withdrawals that are proved. Gives the latest proof, to be stored.
    pub(in crate::keeper) async fn check_withdrawals(
        &self,
        held: &Held,
        round: &mut Round,
    ) -> Option<SignedWithdraw> {
        let (stance, mut latest) = (self.stance(), None::<SignedWithdraw>);
        let own = stance.note.standing.ending.as_ref();
        for (fellow, greeted) in round.values_mut() {
            let is_here = greeted.answer.identity == held.log.ledger.identity;
            let Some(theirs) = greeted.ending.as_mut().filter(|_| is_here) else {
                continue;
            };
            let proved = |latest: &Option<SignedWithdraw>| Some(latest.as_ref()?.step.ballot);
            let has_use = own.is_some() || !stance.waking.counts();
            if has_use && theirs.withdrawal_after(own) > proved(&latest) {
                let shown = self.proof_from(held, fellow).await;
                latest = (latest.into_iter().chain(shown)).max_by_key(|it| it.step.ballot);
            }
            theirs.doubt_withdrawal(proved(&latest));
        }
        latest
    }

    async fn proof_from(&self, held: &Held, fellow: &Member) -> Option<SignedWithdraw> {
        let (identity, connection) = (held.log.ledger.identity, self.host.connection(fellow));
        (connection.version().await.ok()? >= Version::V4).then_some(())?;
        let call = AskWithdrawal.under(identity);
        let shown = connection.ask(&call, CALL_TIMEOUT).await.ok()??;
        let (operator, approval) = (shown.signer(identity)?, shown.step.approval.as_ref());
        self.check_may_fence(held, operator, approval).await.ok()?;
        Some(shown)
    }
}
