//! Uses up again the noted ids that a loss has taken from the ledger.

use std::collections::HashMap;

use futures::{StreamExt, stream};
use kedge_books::{Payment, PaymentId, Reason, Transaction};
use kedge_trust::Seqno;
use kedge_wire::{PaymentResult, PaymentsRequest};

use super::file::{Line, Note, Noted};
use super::{StandIn, is_failure};
use crate::retry::{Course, to_the_end};
use crate::{Client, Error};

pub(super) const RESTORED_AT_ONCE: usize = 1024;
/// The service takes each cancellation, and each read by seqno, in a request of its own.
pub(super) const IN_FLIGHT: usize = 64;

impl Client {
    /// Puts back all of this bank's rejections and releases, once a person has accepted an identity.
    /// Only a bank's own key can do that, so this gives the banks that have yet to do the same.
    pub async fn restore_all_rejections(&self) -> Result<Vec<String>, Error> {
        let decisions = self.route.transport.trust.decisions();
        let mut noted = self.notebook.all(self.notes_path()).await?;
        let ids = noted.ids();
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(bank) = self.bank_if_any().await? {
            let mut refusal = Refusal::default();
            refusal.keep(self.restore_rejections(&ids).await)?;
            refusal.keep(self.release_again(ids.into_iter()).await)?;
            refusal.0.map_or(Ok(()), Err)?;
            let restored = Line::Restored(bank.into(), decisions);
            self.append_notes(vec![restored.clone()]).await?;
            noted.add(restored);
        }
        Ok(noted.unrestored(decisions))
    }

    /// Uses up again each of these ids that was noted, and that the ledger has lost. A call that pays
    /// does this by itself. It is for a caller that goes by what a look-up finds.
    pub async fn restore_rejections(&self, ids: &[PaymentId]) -> Result<(), Error> {
        let mut refusal = Refusal::default();
        for ids in (self.noted_among(ids.iter().copied()).await?).chunks(RESTORED_AT_ONCE) {
            let Some(bank) = self.bank_if_any().await? else {
                break;
            };
            let noted = self.notes_about(ids).await?;
            let client = self.clone().trusting_no_mirror();
            let groups = ids.iter().filter_map(|id| noted.group_of(bank, *id));
            for members in HashMap::<_, _>::from_iter(groups.map(|it| (it[0], it))).values() {
                refusal.keep(client.restore_group(bank, members, &noted).await)?;
            }
            let own = Vec::from_iter(ids.iter().filter_map(|id| noted.find(bank, *id)));
            let (mut stand_ins, mut others) = (Vec::new(), Vec::new());
            for note in client.lost_among(bank, &own).await? {
                match stand_in_of(note) {
                    Some(stand_in) => stand_ins.push(stand_in),
                    None => others.push(client.use_up(note.id)),
                }
            }
            refusal.keep(client.send_stand_ins(&stand_ins, false).await)?;
            let mut cancelled = stream::iter(others).buffer_unordered(IN_FLIGHT);
            while let Some(outcome) = cancelled.next().await {
                refusal.keep(outcome)?;
            }
        }
        refusal.0.map_or(Ok(()), Err)
    }

    /// Puts a lost group back whole.
    ///
    /// A group is rejected, and a loss takes that. If its stand-ins came one by one, nothing would
    /// keep half of it from being retried.
    async fn restore_group(
        &self,
        bank: &str,
        members: &[PaymentId],
        noted: &Noted,
    ) -> Result<(), Error> {
        let notes = Vec::from_iter(members.iter().filter_map(|id| noted.find(bank, *id)));
        let lost = self.lost_among(bank, &notes).await?;
        let stand_ins = Vec::from_iter(lost.into_iter().filter_map(stand_in_of));
        match stand_ins.len() == members.len() {
            true => self.send_stand_ins(&stand_ins, true).await,
            false => Ok(()),
        }
    }

    /// An id that the service has forgotten is free for a new payment. Its transaction is still in the
    /// ledger, which a lost one's is not.
    async fn lost_among<'a>(&self, bank: &str, notes: &[&'a Note]) -> Result<Vec<&'a Note>, Error> {
        let ids = Vec::from_iter(notes.iter().map(|it| it.id));
        let found = notes.iter().zip(self.payments(&ids).await?);
        let unless_forgotten = async |note: &'a Note| {
            (!self.has_failure_at(note.seqno, bank, note.id).await).then_some(note)
        };
        let missing = found.filter(|(_, found)| found.is_none());
        let checks = Vec::from_iter(missing.map(|(it, _)| unless_forgotten(it)));
        let lost: Vec<_> = stream::iter(checks).buffered(IN_FLIGHT).collect().await;
        Ok(lost.into_iter().flatten().collect())
    }

    /// What cannot be read counts as lost, since to put it back moves no money.
    pub(super) async fn has_failure_at(
        &self,
        seqno: Option<Seqno>,
        payer: &str,
        id: PaymentId,
    ) -> bool {
        let kept = self.payment_at(seqno, payer, id).await;
        (kept.as_ref().and_then(PaymentResult::of)).is_some_and(|it| is_failure(&it))
    }

    async fn payment_at(
        &self,
        seqno: Option<Seqno>,
        payer: &str,
        id: PaymentId,
    ) -> Option<Transaction> {
        let kept = self.transaction(seqno?).await.ok()?;
        let paid = kept.payment()?;
        (paid.bank == payer && paid.id == Some(id)).then_some(kept)
    }

    /// Whether `bar` was noted against a payment with the id `first` that the ledger still has. The
    /// caller has found that id unused, so it has been forgotten rather than lost.
    pub async fn has_outlived(&self, bar: PaymentId, first: PaymentId) -> Result<bool, Error> {
        if self.noted_among([bar].into_iter()).await?.is_empty() {
            return Ok(false);
        }
        let (bank, noted) = (self.bank().await?, self.notes_about(&[bar]).await?);
        let seqno = noted.find(bank, bar).and_then(|it| it.seqno);
        Ok(self.payment_at(seqno, bank, first).await.is_some())
    }

    async fn send_stand_ins(&self, stand_ins: &[Payment], is_atomic: bool) -> Result<(), Error> {
        if stand_ins.is_empty() {
            return Ok(());
        }
        let request = PaymentsRequest::by_id(stand_ins, is_atomic);
        let results = (self.pay_as(&request, &mut Course::begin(), &to_the_end)).await?;
        self.note_paid(&request, &results).await?;
        results.into_iter().try_for_each(check_used_up)
    }

    async fn use_up(&self, id: PaymentId) -> Result<(), Error> {
        check_used_up(self.try_to_cancel(id).await?.0)
    }
}

/// Earlier releases noted a message with no attachment. One that would still be refused has none.
fn stand_in_of(note: &Note) -> Option<Payment> {
    let stand_in = Payment {
        id: Some(note.id),
        ..StandIn::of(note.stand_in.as_ref()?)
    };
    stand_in.borrowed().check().is_ok().then_some(stand_in)
}

/// An id that is too old can never be used. One that is dated ahead can, once its time has come.
fn check_used_up(result: PaymentResult) -> Result<(), Error> {
    match result.reason {
        Some(Reason::IdFromTheFuture) => Err(Error::not_cancelled(result)),
        _ => Ok(()),
    }
}

/// The first that the service gave. One note that cannot be put back must not stop the others.
#[derive(Default)]
struct Refusal(Option<Error>);

impl Refusal {
    fn keep(&mut self, outcome: Result<(), Error>) -> Result<(), Error> {
        match outcome {
            Err(refusal @ Error::Refused { .. }) => _ = self.0.get_or_insert(refusal),
            other => other?,
        }
        Ok(())
    }
}
