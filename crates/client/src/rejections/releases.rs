//! Releases and expiries that a hold's decider has been told of.
//!
//! A hold is refused, and its payer pays under another id. A recovery loses the release but keeps
//! the hold. An acceptance that had come too late is delivered again, and this time it settles.
//!
//! The payer's note cannot prevent that, since only the decider can end a hold.

use futures::{StreamExt, TryStreamExt, stream};
use kedge_books::{Decision, Outcome, PaymentId};
use kedge_wire::PaymentResult;

use super::file::Release;
use super::restoring::{IN_FLIGHT, RESTORED_AT_ONCE};
use super::{after_sending, before_sending};
use crate::{Client, Error};

impl Client {
    /// Confirms or refuses holds, such that one which was given as released or expired never settles.
    pub(crate) async fn decide_keeping_releases(
        &self,
        decisions: &[Decision],
        is_atomic: bool,
    ) -> Result<Vec<PaymentResult>, Error> {
        let confirmed = decisions.iter().filter(|it| it.confirm).map(|it| it.id);
        (Box::pin(self.release_again(confirmed)).await).map_err(before_sending)?;
        self.decide_and_note(decisions, is_atomic).await
    }

    async fn decide_and_note(
        &self,
        decisions: &[Decision],
        is_atomic: bool,
    ) -> Result<Vec<PaymentResult>, Error> {
        let results = self.send_decisions(decisions, is_atomic).await?;
        let endings = decisions.iter().zip(&results);
        let released = endings.filter_map(|(it, ending)| Release::of(&it.bank, *ending));
        let noted = self.note(Vec::new(), Vec::new(), released.collect());
        Box::pin(noted).await.map_err(after_sending)?;
        Ok(results)
    }

    /// Refuses each hold with one of these ids whose release was noted, and that is open again.
    pub(super) async fn release_again(
        &self,
        ids: impl Iterator<Item = PaymentId>,
    ) -> Result<(), Error> {
        for ids in self.noted_among(ids).await?.chunks(RESTORED_AT_ONCE) {
            let Some(bank) = self.bank_if_any().await? else {
                break;
            };
            let noted = self.notes_about(ids).await?;
            let client = self.clone().trusting_no_mirror();
            let own = ids.iter().flat_map(|id| noted.releases(bank, *id));
            let checks = Vec::from_iter(own.map(|it| client.if_lost(it)));
            let lost = stream::iter(checks).buffer_unordered(IN_FLIGHT);
            let refusals: Vec<_> = lost.try_collect().await?;
            let refusals = Vec::from_iter(refusals.into_iter().flatten());
            for refusals in refusals.chunks(RESTORED_AT_ONCE) {
                client.decide_and_note(refusals, false).await?;
            }
        }
        Ok(())
    }

    /// The decision that makes `release` again, if the ledger has an open hold in its place.
    ///
    /// A loss takes a hold with its release, and the payer, who had not heard, sends it again. So a later
    /// hold is another one only if the release is still in the ledger, and its id was merely forgotten.
    async fn if_lost(&self, release: &Release) -> Result<Option<Decision>, Error> {
        let (payer, id) = (&release.payer, release.hold);
        let found = self.payment_of(payer, id).await?;
        if found.is_none_or(|it| it.payment().is_none_or(|it| it.outcome != Outcome::Held)) {
            return Ok(None);
        }
        let is_kept = match release.seqno {
            Some(_) => self.has_failure_at(release.seqno, payer, id).await,
            None => self.route.transport.trust.decisions() == 0,
        };
        Ok((!is_kept).then(|| Decision {
            bank: payer.clone(),
            id,
            confirm: false,
            was_settled: false,
        }))
    }
}
