//! Failures that a bank has been told of, noted beside its state so that a loss cannot undo them.
//!
//! A transfer is rejected, and the bank refunds its customer or pays under another id. A recovery
//! loses the rejection. The first message is delivered again, and this time it settles.
//!
//! Invariants, which the Python client keeps in the same files:
//! - No call gives a rejection, a cancellation, a release or an expiry before that is on disk. Only a
//!   read from a folder that cannot be written does, and no payment is sent from there.
//! - No call sends a noted id, or confirms a noted hold, before it has put back what a loss took.

mod file;
mod index;
mod notebook;
mod releases;
mod restoring;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;

use kedge_books::{Attachment, Detail, Payment, PaymentId, Reason, Transaction};
use kedge_trust::{Code, Seqno, Time};
use kedge_wire::files::check_writable;
use kedge_wire::{PaymentResult, PaymentStatus, PaymentsRequest};
use serde::Deserialize;
use serde_json::Value;

use self::file::{Line, Note, Noted, Release};
pub(crate) use self::notebook::Notebook;
use crate::{Client, Error};

/// A *stand-in* is a payment that is sure to be rejected, and so uses up its id. To cancel that id
/// would also bar its retries.
pub struct StandIn;

impl StandIn {
    pub fn not_after() -> Time {
        Time::from_millis(1)
    }

    pub fn is(transaction: &Transaction) -> bool {
        (transaction.payment()).is_some_and(|it| it.not_after == Some(Self::not_after()))
    }

    /// Only a payment with an attachment may have the amount 0.
    fn of(payment: &Payment) -> Payment {
        Payment {
            not_after: Some(Self::not_after()),
            attachment: (payment.amount == 0).then_some(Attachment(Vec::new())),
            ..payment.clone()
        }
    }
}

/// Whether `found`, which the service holds against the payment at that `position`, is that very one.
///
/// It may be its stand-in. Or it has a deadline, which a bank leaves out after a loss, not knowing
/// which of its payments were kept.
fn is_first_of(found: &Transaction, request: &PaymentsRequest<'_>, position: usize) -> bool {
    let (Some(recorded), sent) = (found.payment(), &request.payments[position]) else {
        return false;
    };
    let first = recorded.payment();
    if StandIn::is(found) {
        let values = |it: Payment| (it.from, it.to, it.amount, it.currency, it.reference);
        return values(first) == values(sent.clone());
    }
    let place = (recorded.group).map(|it| (it.size.into(), it.position.into()));
    let not_after = None;
    place == request.atomic.then_some((request.payments.len(), position))
        && first.not_after.is_some()
        && *sent == Payment { not_after, ..first }
}

/// Whether a group has come again whole. `firsts` are those of its members that [`is_first_of`] has
/// found, with their positions. A member is a repeat only in the company that it had.
fn is_one_group(firsts: &[(usize, Transaction)], results: &[PaymentResult]) -> bool {
    let start = |(at, it): &(usize, Transaction)| {
        let held_at = it.payment().and_then(|it| it.held_at);
        held_at.unwrap_or(it.seqno).0.wrapping_sub(*at as u64)
    };
    let is_found = |at| firsts.iter().any(|it| it.0 == at);
    firsts.iter().all(|it| start(it) == start(&firsts[0]))
        && (results.iter().enumerate()).all(|(at, it)| it.repeated || is_found(at))
}

/// Whether it has moved no money, and never will.
fn has_failed(status: PaymentStatus) -> bool {
    use PaymentStatus::{Cancelled, Expired, Rejected, Released};
    matches!(status, Rejected | Cancelled | Released | Expired)
}

impl Client {
    /// The results of `request`, which `sending` sends. Every request for payments passes here.
    pub(crate) async fn keeping_rejections(
        &self,
        request: &PaymentsRequest<'_>,
        sending: impl Future<Output = Result<Vec<PaymentResult>, Error>>,
    ) -> Result<Vec<PaymentResult>, Error> {
        let noted = (self.noted_among(request.payments.iter().filter_map(|it| it.id))).await?;
        if !noted.is_empty() {
            (Box::pin(self.restore_rejections(&noted)).await).map_err(before_sending)?;
        }
        let mut results = sending.await?;
        if results.iter().any(|it| it.status != PaymentStatus::Settled) {
            let noting = async {
                self.note_paid(request, &results).await?;
                self.answer_repeats(request, &mut results).await
            };
            Box::pin(noting).await.map_err(after_sending)?;
        }
        Ok(results)
    }

    /// Gives its first result to each payment that has met only itself under its id.
    async fn answer_repeats(
        &self,
        request: &PaymentsRequest<'_>,
        results: &mut [PaymentResult],
    ) -> Result<(), Error> {
        let conflicts = (results.iter().enumerate())
            .filter(|(_, it)| it.reason == Some(Reason::IdConflict))
            .filter_map(|(at, it)| Some((at, it.id?)));
        let (positions, ids): (Vec<_>, Vec<_>) = conflicts.unzip();
        if ids.is_empty() {
            return Ok(());
        }
        let found = self.clone().trusting_no_mirror().payments(&ids).await?;
        let found = (positions.into_iter().zip(found)).filter_map(|(at, it)| Some((at, it?)));
        let mut firsts = Vec::from_iter(found.filter(|(at, it)| is_first_of(it, request, *at)));
        if request.atomic && !is_one_group(&firsts, results) {
            firsts.retain(|(_, it)| StandIn::is(it));
        }
        for (at, first) in firsts {
            if let Some(first) = PaymentResult::of(&first) {
                let repeated = true;
                results[at] = PaymentResult { repeated, ..first };
            }
        }
        Ok(())
    }

    async fn note_paid(
        &self,
        request: &PaymentsRequest<'_>,
        results: &[PaymentResult],
    ) -> Result<(), Error> {
        let paid = request.payments.iter().zip(results);
        let notes = Vec::from_iter(paid.filter_map(|(sent, it)| note_of(*it, Some(sent))));
        let is_group = request.atomic
            && notes.len() == results.len()
            && (results.iter()).all(|it| it.status == PaymentStatus::Rejected);
        let group = is_group.then(|| Vec::from_iter(notes.iter().map(|it| it.id)));
        self.note(group.into_iter().collect(), notes, Vec::new())
            .await
    }

    /// Notes the answer to a cancellation. A payment that came first is in `reply` whole.
    pub(crate) async fn note_cancelled(&self, reply: &[u8]) -> Result<(), Error> {
        self.note_failures_in(reply).await.map_err(after_sending)
    }

    /// Notes what is about to be shown of this bank's payments, and of the holds that it may decide.
    pub(crate) async fn note_shown<'a>(
        &self,
        shown: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(), Error> {
        self.unless_read_only(self.note_failures(shown).await)
    }

    /// [`Self::note_shown`] for a reply that is passed on as it came.
    pub(crate) async fn note_in_reply(&self, reply: &[u8]) -> Result<(), Error> {
        self.unless_read_only(self.note_failures_in(reply).await)
    }

    /// A folder that cannot be written sends no payment, so its reads need no notes.
    fn unless_read_only(&self, noted: Result<(), Error>) -> Result<(), Error> {
        use ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
        let is_read_only = || {
            check_writable(&self.notes_path())
                .is_err_and(|it| matches!(it.kind(), PermissionDenied | ReadOnlyFilesystem))
        };
        match noted {
            Err(Error::Unavailable { .. }) if is_read_only() => Ok(()),
            noted => noted,
        }
    }

    async fn note_failures<'a>(
        &self,
        shown: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(), Error> {
        let failure = |it| Some((it, PaymentResult::of(it).filter(is_failure)?));
        let failures = Vec::from_iter(shown.into_iter().filter_map(failure));
        if failures.is_empty() {
            return Ok(());
        }
        let Some(own) = self.bank_if_any().await? else {
            return Ok(());
        };
        let (mut groups, mut notes, mut releases) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (transaction, result) in failures {
            let Some(paid) = transaction.payment() else {
                if matches!(&transaction.detail, Detail::Cancellation { bank, .. } if bank == own) {
                    notes.extend(note_of(result, None));
                }
                continue;
            };
            let decider = paid.hold.as_ref().and_then(|it| it.decider.as_deref());
            if decider.is_none_or(|it| it == own) {
                releases.extend(Release::of(&paid.bank, result));
            }
            if paid.bank != own {
                continue;
            }
            notes.extend(note_of(result, Some(&paid.payment())));
            if let Some(group) = paid.group.filter(|_| paid.held_at.is_none()) {
                let first = result.seqno.0.saturating_sub(group.position.into());
                let members: &mut BTreeMap<_, _> = groups.entry((first, group.size)).or_default();
                members.extend(paid.id.map(|id| (group.position, id)));
            }
        }
        groups.retain(|(_, size), members| members.len() == usize::from(*size));
        let groups = groups.into_values().map(|it| it.into_values().collect());
        self.note(groups.collect(), notes, releases).await
    }

    async fn note_failures_in(&self, reply: &[u8]) -> Result<(), Error> {
        const FAILURES: [&str; 4] = ["rejected", "cancelled", "released", "expired"];
        let says = |text: &str| FAILURES.iter().any(|it| text.contains(it));
        if !str::from_utf8(reply).is_ok_and(says) {
            return Ok(());
        }
        let reply: Value = kedge_wire::from_json(reply)?;
        let listed = (reply["transactions"].as_array()).or(reply["payments"].as_array());
        let all = listed.map_or(std::slice::from_ref(&reply), Vec::as_slice);
        let failures = (all.iter())
            .filter(|it| it["status"].as_str().is_some_and(says))
            .map(Transaction::deserialize);
        self.note_failures(&failures.collect::<Result<Vec<_>, _>>()?)
            .await
    }

    /// Notes *bars*: ids that are to be cancelled if a loss takes the payments that they protect. Each
    /// may come with the seqno of that payment.
    pub async fn note_bars(&self, bars: Vec<(Option<Seqno>, PaymentId)>) -> Result<(), Error> {
        let note = |(seqno, id)| Note {
            seqno,
            ..Note::cancelling(id)
        };
        let notes = bars.into_iter().map(note).collect();
        self.note(Vec::new(), notes, Vec::new()).await
    }

    /// Returns once these are on disk.
    async fn note(
        &self,
        groups: Vec<Vec<PaymentId>>,
        notes: Vec<Note>,
        releases: Vec<Release>,
    ) -> Result<(), Error> {
        if notes.is_empty() && releases.is_empty() {
            return Ok(());
        }
        let bank = self.bank().await?;
        let lines = (groups.into_iter().map(|it| Line::Group(bank.into(), it)))
            .chain(notes.into_iter().map(|it| Line::Note(bank.into(), it)))
            .chain((releases.into_iter()).map(|it| Line::Release(bank.into(), it)));
        self.append_notes(lines.collect()).await
    }

    async fn append_notes(&self, lines: Vec<Line>) -> Result<(), Error> {
        (self.notebook)
            .append(self.notes_path(), lines, self.patience)
            .await
    }

    /// Those of `ids` of which the folder may have a note, in ascending order.
    async fn noted_among(
        &self,
        ids: impl Iterator<Item = PaymentId>,
    ) -> Result<Vec<PaymentId>, Error> {
        (self.notebook)
            .catch_up(|| self.notes_path(), self.patience)
            .await?;
        let mut noted = self.notebook.among(ids);
        noted.sort_unstable();
        Ok(noted)
    }

    async fn notes_about(&self, ids: &[PaymentId]) -> Result<Noted, Error> {
        (self.notebook)
            .about(self.notes_path(), ids.into(), self.patience)
            .await
    }

    fn notes_path(&self) -> PathBuf {
        let ledger = self.anchor().minted_for().map(|(it, _)| it.to_string());
        let name = format!("rejected-{}", ledger.unwrap_or_default());
        self.route.transport.trust.beside_state(&name)
    }

    /// [`Self::bank`], or none for a caller that is no bank.
    async fn bank_if_any(&self) -> Result<Option<&str>, Error> {
        if let Some(None) = self.bank.get() {
            return Ok(None);
        }
        match self.bank().await {
            Err(no_bank) if no_bank.code() == Code::Forbidden => Ok(None),
            bank => bank.map(Some),
        }
    }

    /// The name of the client's bank. It is known once a replica has answered any call.
    pub async fn bank(&self) -> Result<&str, Error> {
        if let Some(Some(known)) = self.bank.get() {
            return Ok(known);
        }
        let name = self.controls().await?.bank;
        let known = self.bank.get_or_init(|| Some(name)).as_deref();
        known.ok_or_else(|| Error::Settings("this key has become a bank's; start again".into()))
    }
}

fn is_failure(result: &PaymentResult) -> bool {
    result.id.is_some() && has_failed(result.status)
}

/// How to put `result` back, if it is a failure of the payment `sent`, or a cancellation.
fn note_of(result: PaymentResult, sent: Option<&Payment>) -> Option<Note> {
    let id = result.id.filter(|_| has_failed(result.status))?;
    let Some(sent) = sent.filter(|_| result.status != PaymentStatus::Cancelled) else {
        return Some(Note::cancelling(id));
    };
    Some(Note {
        id,
        stand_in: Some(StandIn::of(sent).into()),
        seqno: Some(result.seqno),
        time: result.time,
    })
}

/// The refusal of what had to go first says nothing of the caller's own request.
fn before_sending(error: Error) -> Error {
    match error {
        Error::Refused { status, problem } if !crate::retry::is_about_attempt(status) => {
            let last = problem.message;
            Error::Unavailable { last }
        }
        other => other,
    }
}

/// The caller's own request has been applied, whatever has failed since.
fn after_sending(error: Error) -> Error {
    match error.in_doubt() {
        error @ (Error::OutcomeUnknown { .. } | Error::Halted(_)) => error,
        other => Error::OutcomeUnknown {
            last: other.to_string(),
        },
    }
}
