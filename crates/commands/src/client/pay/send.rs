//! Looks for the rows in the ledger, sends those that are due, and follows rejected ones' retries.

use std::collections::HashMap;

use kedge_books::Reason;
use kedge_client::wire::{
    MAX_BODY_BYTES, MAX_ITEMS, PaymentResult, PaymentStatus, PaymentsRequest, Unread,
};
use kedge_client::{Client, Error, Payment, PaymentId, StandIn, Transaction};
use serde_json::json;

use super::sent::{self, Sent};
use super::tries::{self, Last, Try};
use super::{IdSource, Row, equals, ids, report};
use crate::output::Output;

/// Room in a request for all but its payments.
const ENVELOPE_BYTES: usize = 1024;

pub struct Job {
    pub client: Client,
    pub rows: Vec<Row>,
    pub is_atomic: bool,
    /// Whether the rows are the transfers of an ISO 20022 message.
    pub is_message: bool,
    /// Whether some row that is due last failed as a member of a group.
    pub retries_group: bool,
    /// Whether some id to be sent has been cancelled, so that the service will fail any group with it.
    pub has_cancelled_row: bool,
    /// Whether any row that is found in the ledger from now on is known to be this file's.
    pub may_resume: bool,
    pub out: Output,
}

/// Why a job did not simply send every row.
pub enum Stop {
    /// Some derived ids are used, so nothing was sent.
    SentBefore,
    /// Some rows were sent under a batch's name, and this job has none.
    SentInABatch,
    /// Some derived ids came to be used between the look and the request.
    SentMeanwhile,
    /// Payments with no id equal some rows, and nothing shows which of those are theirs.
    Unclear,
    /// The rows must go together, but some have a result and others have none.
    Divided,
    /// Some rows failed together, and would now be tried again one by one.
    Ungrouped,
    /// Some rows were rejected in this group, and would now be tried again without the rest.
    PartOfGroup(Group),
    /// Some rows were not sent, because an earlier try stands in their way.
    Overtaken,
    /// The rows must go together, but do not fit in one request.
    TooLarge,
    Unread(Unread),
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl Job {
    pub async fn pay(&mut self, is_batch: bool, resumes: bool) -> Result<(), Stop> {
        for row in &mut self.rows {
            row.is_unsearched = !is_batch && row.source == IdSource::Derived;
        }
        // A service that is away, or knows no ids, fails this before any payment is in doubt.
        self.client.payment(self.rows[0].asked.id()).await?;
        for part in self.rows.chunks(MAX_ITEMS) {
            let asked = part.iter().flat_map(Row::ids_so_far);
            self.client
                .restore_rejections(&Vec::from_iter(asked))
                .await?;
        }
        (self.look_up(|row| row.source == IdSource::Derived || row.asked.previous().is_some()))
            .await?;
        if !is_batch {
            let found = equals::find(&self.client, &mut self.rows).await;
            self.look_up(Row::may_have_been_retried).await?;
            found?;
        }
        // Next week's wages equal this week's. Passing over them would leave them unpaid.
        let is_unexpected = |rows: &[Row]| !resumes && rows.iter().any(Row::may_be_anothers);
        if is_unexpected(&self.rows) {
            return Err(Stop::SentBefore);
        }
        self.may_resume = true;
        self.refuse_barred().await?;
        let mut is_first_batch =
            is_batch && !equals::may_have_files(&self.client.channels().await?);
        while self.rows.iter().any(|row| row.result.is_none()) {
            self.send(std::mem::take(&mut is_first_batch)).await?;
            (self.look_up(|row| row.needs_stand_in() || row.may_have_been_retried())).await?;
        }
        match is_unexpected(&self.rows) {
            _ if self.rows.iter().any(|row| row.is_overtaken) => Err(Stop::Overtaken),
            true => Err(Stop::SentMeanwhile),
            false => Ok(()),
        }
    }

    /// Drops each result that a retry may have overtaken, unless that has been looked for.
    ///
    /// A row is rejected, and its retry settles. A rerun of its file is cut short, and lists the
    /// rejection. The clerk pays it anew.
    pub fn drop_unfollowed(&mut self) {
        for row in self.rows.iter_mut().filter(|row| !row.is_followed) {
            if row.may_have_been_retried() {
                row.result = None;
            }
        }
    }

    /// The rows that have no result.
    pub(super) fn due(&self) -> Vec<usize> {
        Vec::from_iter((0..self.rows.len()).filter(|&at| self.rows[at].result.is_none()))
    }

    async fn send(&mut self, is_first_batch: bool) -> Result<(), Stop> {
        let mut due = self.due();
        if self.is_atomic && due.len() < self.rows.len() {
            return Err(Stop::Divided);
        }
        if self.retries_group && !self.is_atomic {
            return Err(Stop::Ungrouped);
        }
        if let Some(group) = incomplete_group(&self.rows).filter(|_| !self.has_cancelled_row) {
            return Err(Stop::PartOfGroup(group));
        }
        let as_sent = |&at: &usize| [self.rows[at].as_sent()];
        if self.is_atomic && requests(&due, as_sent).len() > 1 {
            return Err(Stop::TooLarge);
        }
        let are_stand_ins = self.rows.iter().any(Row::needs_stand_in);
        due.retain(|&at| self.rows[at].needs_stand_in() == are_stand_ins);
        let requests = requests(&due, as_sent);
        for (number, part) in (1..).zip(&requests) {
            self.out.say(format_args!(
                "Sending request {number} of {}. If this is cut short, {}.",
                requests.len(),
                report::way_on(self)
            ));
            let payments = Vec::from_iter(part.iter().map(|&at| self.rows[at].as_sent()));
            let mut request = PaymentsRequest::by_id(&payments, self.is_atomic && !are_stand_ins);
            if is_first_batch && number == 1 {
                equals::mark_first_batch(&mut request);
            }
            if !are_stand_ins {
                // They must hold for these rows to keep their ids, and to look them up notes them.
                let earlier = part
                    .iter()
                    .flat_map(|&at| self.rows[at].tried.earlier_ids());
                self.client.payments(&Vec::from_iter(earlier)).await?;
            }
            let (results, lost_after) = self.client.pay_telling_doubt(&request).await?;
            let senders = match self.rows[0].source {
                IdSource::New => vec![Sent::Now],
                _ => sent::judge(&payments, &results, lost_after),
            };
            if senders.contains(&Sent::Unknown) {
                self.out.say(
                    "An answer was lost. Where `sent` is unknown, the row is in the ledger once, \
                     from this run or from another desk at the same moment.",
                );
            }
            // An attempt is held up, and the next is refused for its date. The first arrives once that
            // date has come, and settles. Told of a rejection, the clerk pays under a new id.
            let is_early = |it: &PaymentResult| it.reason == Some(Reason::IdFromTheFuture);
            let is_in_doubt = lost_after.is_some() && results.iter().any(is_early);
            let mut refused = Vec::new();
            for ((&at, result), sent) in part.iter().zip(results).zip(senders) {
                let row = &mut self.rows[at];
                if result.place().is_none() {
                    row.sending = None;
                    let may_yet_settle = is_in_doubt && (self.is_atomic || is_early(&result));
                    refused.extend((!may_yet_settle).then_some((at, result)));
                } else if !are_stand_ins {
                    row.set_result(result);
                    row.sending = Some((row.tried.number, sent));
                }
            }
            self.note_refusals(refused).await?;
            if is_in_doubt {
                let last = "an id is dated ahead of the ledger's time (id_from_the_future), but an \
                            attempt that went unanswered may still settle. Set this machine's clock";
                return Err(Error::OutcomeUnknown { last: last.into() }.into());
            }
        }
        Ok(())
    }

    /// Gives these rows their refusals, once a loss can no longer turn a duplicate into a payment.
    async fn note_refusals(&mut self, refused: Vec<(usize, PaymentResult)>) -> Result<(), Error> {
        let ids = Vec::from_iter(refused.iter().map(|(at, _)| self.rows[*at].tried.id()));
        let (found, mut bars) = (self.client.payments(&ids).await?, Vec::new());
        for ((at, _), found) in refused.iter().zip(&found) {
            let row = &self.rows[*at];
            let first =
                (found.as_ref()).filter(|it| !row.needs_stand_in() && !row.is_stood_for(it));
            if let Some((seqno, first)) = first.and_then(|it| Some((it.seqno, it.payment()?))) {
                let own = self.bars_against(row, first);
                bars.extend(own.into_iter().map(|it| (Some(seqno), it)));
            }
        }
        self.client.note_bars(bars).await?;
        for ((at, refusal), found) in refused.into_iter().zip(found) {
            let row = &mut self.rows[at];
            // An earlier release, or another file of agents, may have given a message other terms.
            let is_its_message = |it: &Transaction| {
                let own = row.payment.unpack().attachment;
                self.is_message && it.payment().is_some_and(|it| it.attachment == own)
            };
            let own = found.filter(|it| row.is_stood_for(it) || is_its_message(it));
            match own.as_ref().and_then(PaymentResult::of) {
                Some(result) => row.note_earlier(result),
                None => row.set_result(refusal),
            }
        }
        Ok(())
    }

    /// Gives each of those rows the result of its last try, or the try that is due.
    async fn look_up(&mut self, which: impl Fn(&Row) -> bool) -> Result<(), Error> {
        for part in
            Vec::from_iter(self.rows.iter_mut().filter(|row| which(row))).chunks_mut(MAX_ITEMS)
        {
            let tried = Vec::from_iter(part.iter().map(|row| row.tried));
            for (row, last) in part
                .iter_mut()
                .zip(tries::last(&self.client, &tried).await?)
            {
                row.note_last(last.as_ref());
                row.is_followed = true;
                let Some(last) = last.filter(|_| row.result.is_none()) else {
                    continue;
                };
                let group = last.transaction.payment().and_then(|it| it.group);
                let group = group.map(|it| Group {
                    first: last.transaction.seqno.0.saturating_sub(it.position.into()),
                    size: it.size,
                });
                self.retries_group |= group.is_some_and(|it| it.size > 1);
                let status = last.result.status;
                self.has_cancelled_row |=
                    status == PaymentStatus::Cancelled && last.of == row.tried;
                if status == PaymentStatus::Rejected && last.of < row.tried {
                    // A stand-in has no group, and takes its row out of none.
                    row.rejected_in = group.or(row.rejected_in);
                }
            }
        }
        Ok(())
    }
}

impl Row {
    /// Those of the try that is asked for, and of each before it.
    fn ids_so_far(&self) -> impl Iterator<Item = PaymentId> {
        self.asked.earlier_ids().chain([self.asked.id()])
    }

    /// Whether `found`, which has its id, is a stand-in for it, so that it has been rejected.
    ///
    /// An invoice's number is used twice. Taken for the stand-in's payment, the second would be told
    /// that its retry has settled.
    fn is_stood_for(&self, found: &Transaction) -> bool {
        StandIn::is(found) && (self.needs_stand_in() || self.has_values_of(found))
    }

    fn has_values_of(&self, found: &Transaction) -> bool {
        let paid = found.payment().map(|it| ids::values(&it.payment()));
        paid == Some(ids::values(&self.payment.unpack()))
    }

    /// Whether its result may not be the payment's last word. A refusal is not, unless the caller gave
    /// that very id: another desk's copy of the row, with other spaces in it, may have come first.
    fn may_have_been_retried(&self) -> bool {
        let is_as_given = self.source != IdSource::Derived && self.tried == self.asked;
        self.result.is_some_and(|it| match it.status {
            PaymentStatus::Refused => !is_as_given,
            _ => {
                it.id.is_some() && tries::has_failed(it) && (it.repeated || self.tried < self.asked)
            }
        })
    }

    fn note_last(&mut self, last: Option<&Last>) {
        if self.result.is_some() && last.is_none_or(|it| it.of < self.tried) {
            return;
        }
        let is_due = |it: &Try| it.first == self.asked.first && *it <= self.asked;
        // Only by sending it does the caller learn that this id has other values.
        let is_unsent = self.source == IdSource::Given && self.result.is_none();
        if let Some(due) = self.tried.open_after(last).filter(is_due) {
            (self.tried, self.result) = (due, None);
        } else if let Some(last) = last.filter(|it| !is_unsent || it.of < self.asked) {
            self.tried = last.of;
            self.is_overtaken = is_due(&last.of.next()) && self.is_overtaken_by(last);
            self.note_earlier(last.result);
        } else if is_unsent {
            self.tried = self.asked;
        }
    }

    /// A row of 1,500 is rejected, corrected to 150 and paid. A loss takes both, and this time the
    /// 1,500 settle. Or it takes a hold's release, and its decider will refuse that hold again.
    fn is_overtaken_by(&self, earlier: &Last) -> bool {
        match earlier.result.status {
            PaymentStatus::Settled => !self.has_values_of(&earlier.transaction),
            status => status == PaymentStatus::Held,
        }
    }
}

/// An atomic request, as the ledger has it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Group {
    first: u64,
    pub size: u16,
}

/// The first rejected group that some of these rows retry, and that has other payments too.
fn incomplete_group(rows: &[Row]) -> Option<Group> {
    let groups = || rows.iter().filter_map(|row| row.rejected_in);
    let mut counts = HashMap::<Group, usize>::new();
    for group in groups() {
        *counts.entry(group).or_default() += 1;
    }
    groups().find(|group| counts[group] < group.size.into())
}

/// Divides the items into the fewest requests, in order. The payments of one item stay together.
pub fn requests<T, P: AsRef<[Payment]>>(mut items: &[T], payments: impl Fn(&T) -> P) -> Vec<&[T]> {
    let mut requests = Vec::new();
    while !items.is_empty() {
        let (mut count, mut bytes) = (0, ENVELOPE_BYTES);
        let fitting = items.iter().take_while(|item| {
            for payment in payments(item).as_ref() {
                count += 1;
                bytes += json!(payment).to_string().len() + 1;
            }
            count <= MAX_ITEMS && bytes <= MAX_BODY_BYTES
        });
        let request;
        (request, items) = items.split_at(fitting.count().max(1));
        requests.push(request);
    }
    requests
}
