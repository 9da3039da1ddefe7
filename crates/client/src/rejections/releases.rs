//! Releases that a hold's decider has been told of.
//!
//! A hold is refused, and its payer pays under another id. A recovery loses the release but keeps
//! the hold. An acceptance that had come too late is delivered again, and this time it settles.
//!
//! The payer's note cannot prevent that, since only the decider can end a hold.

use futures::{StreamExt, TryStreamExt, stream};
use kedge_books::{Decision, Outcome, PaymentId};
use kedge_trust::Time;
use serde::{Deserialize, Serialize};

use super::file::Line;
use super::{IN_FLIGHT, RESTORED_AT_ONCE, Rejections};
use crate::Error;
use crate::wire::{PaymentResult, PaymentStatus};

#[derive(Clone, Serialize, Deserialize)]
pub struct Release {
    pub(super) payer: String,
    pub(super) hold: PaymentId,
    /// A later hold is another one, made once the id was forgotten or lost.
    pub(super) time: Time,
}

impl Release {
    /// If that is how the hold that `payer` sent has ended.
    pub fn of(payer: &str, ending: PaymentResult) -> Option<Self> {
        let time = (ending.time).filter(|_| ending.status == PaymentStatus::Released)?;
        let (payer, hold) = (payer.into(), ending.id?);
        Some(Self { payer, hold, time })
    }
}

impl Rejections {
    /// Confirms or refuses holds, such that one which it has given as released never settles.
    pub async fn decide(
        &self,
        decisions: &[Decision],
        is_atomic: bool,
    ) -> Result<Vec<PaymentResult>, Error> {
        let confirmed = decisions.iter().filter(|it| it.confirm);
        self.release_again(confirmed.map(|it| it.id).collect())
            .await?;
        let results = self.client.send_decisions(decisions, is_atomic).await?;
        let endings = decisions.iter().zip(&results);
        let released = endings.filter_map(|(it, ending)| Release::of(&it.bank, *ending));
        (self.note_releases(released.collect()).await).map_err(Error::in_doubt)?;
        Ok(results)
    }

    /// Returns once these, which the bank is about to act on, are on disk.
    pub async fn note_releases(&self, mut new: Vec<Release>) -> Result<(), Error> {
        if new.is_empty() {
            return Ok(());
        }
        let bank = self.bank().await?;
        new.retain(|new| {
            let noted = self.noted.lock();
            let mut known = noted.releases(bank, new.hold);
            !known.any(|it| it.payer == new.payer && it.time >= new.time)
        });
        let lines = new.into_iter().map(|it| Line::Release(bank.into(), it));
        self.append(lines.collect()).await
    }

    /// Refuses each hold with one of these ids whose release was noted, and that is open again.
    pub(super) async fn release_again(&self, mut ids: Vec<PaymentId>) -> Result<(), Error> {
        ids.retain(|id| self.noted.lock().has_release(*id));
        for ids in ids.chunks(RESTORED_AT_ONCE) {
            let Some(bank) = self.bank_if_any().await? else {
                break;
            };
            let own =
                |id: &PaymentId| Vec::from_iter(self.noted.lock().releases(bank, *id).cloned());
            let checks = Vec::from_iter(ids.iter().flat_map(own).map(|it| self.if_lost(it)));
            let lost = stream::iter(checks).buffer_unordered(IN_FLIGHT);
            let refusals: Vec<_> = lost.try_collect().await?;
            let refusals = Vec::from_iter(refusals.into_iter().flatten());
            for refusals in refusals.chunks(RESTORED_AT_ONCE) {
                self.client.decide(refusals).await?;
            }
        }
        Ok(())
    }

    /// The decision that makes `release` again, if the ledger has its hold without it.
    async fn if_lost(&self, release: Release) -> Result<Option<Decision>, Error> {
        let found = self.client.payment_of(&release.payer, release.hold).await?;
        let is_open = found.is_some_and(|it| {
            it.time <= Some(release.time)
                && it.payment().is_some_and(|it| it.outcome == Outcome::Held)
        });
        Ok(is_open.then_some(Decision {
            bank: release.payer,
            id: release.hold,
            confirm: false,
            was_settled: false,
        }))
    }
}
