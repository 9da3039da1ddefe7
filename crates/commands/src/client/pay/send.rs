//! Looks for the rows in the ledger, sends those that are due, and follows rejected ones' retries.

use kedge_client::wire::{MAX_BODY_BYTES, MAX_ITEMS, PaymentStatus, PaymentsRequest, Unread};
use kedge_client::{Client, Error};
use serde_json::json;

use super::sent::{self, Sent};
use super::tries::{self, Last, Try};
use super::{IdSource, Row, equals, report};
use crate::output::Output;

/// Room in a request for all but its payments.
const ENVELOPE_BYTES: usize = 1024;

pub struct Job {
    pub client: Client,
    pub rows: Vec<Row>,
    pub is_atomic: bool,
    /// Whether some row that is due last failed as a member of a group.
    pub retries_group: bool,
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
        // A service that is away, or knows no ids, fails this before any payment is in doubt.
        self.client.payment(self.rows[0].asked.id()).await?;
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
        let mut is_first_batch =
            is_batch && !equals::may_have_files(&self.client.channels().await?);
        while self.rows.iter().any(|row| row.result.is_none()) {
            self.send(std::mem::take(&mut is_first_batch)).await?;
            self.look_up(Row::may_have_been_retried).await?;
        }
        match is_unexpected(&self.rows) {
            true => Err(Stop::SentMeanwhile),
            false => Ok(()),
        }
    }

    async fn send(&mut self, is_first_batch: bool) -> Result<(), Stop> {
        let due = Vec::from_iter((0..self.rows.len()).filter(|&at| self.rows[at].result.is_none()));
        if self.is_atomic && due.len() < self.rows.len() {
            return Err(Stop::Divided);
        }
        if self.retries_group && !self.is_atomic {
            return Err(Stop::Ungrouped);
        }
        let requests = requests(&self.rows, &due);
        if self.is_atomic && requests.len() > 1 {
            return Err(Stop::TooLarge);
        }
        for (number, part) in (1..).zip(&requests) {
            self.out.say(format_args!(
                "Sending request {number} of {}. If this is cut short, {}.",
                requests.len(),
                report::way_on(&self.rows)
            ));
            let payments = Vec::from_iter(part.iter().map(|&at| self.rows[at].as_sent()));
            let mut request = PaymentsRequest::by_id(&payments, self.is_atomic);
            if is_first_batch && number == 1 {
                equals::mark_first_batch(&mut request);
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
            for ((&at, result), sent) in part.iter().zip(results).zip(senders) {
                let row = &mut self.rows[at];
                row.result = Some(result);
                row.sending = result.place().map(|_| (row.tried, sent));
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
                let group = last.and_then(|it| it.transaction.payment()?.group);
                self.retries_group |= row.result.is_none() && group.is_some_and(|it| it.size > 1);
            }
        }
        Ok(())
    }
}

impl Row {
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
            self.note_earlier(last.result);
        }
    }
}

/// Divides the rows at these places into the fewest requests, in order.
pub fn requests<'a>(rows: &[Row], mut places: &'a [usize]) -> Vec<&'a [usize]> {
    let mut requests = Vec::new();
    while !places.is_empty() {
        let mut bytes = ENVELOPE_BYTES;
        let fitting = places.iter().take(MAX_ITEMS).take_while(|&&at| {
            bytes += json!(rows[at].as_sent()).to_string().len() + 1;
            bytes <= MAX_BODY_BYTES
        });
        let request;
        (request, places) = places.split_at(fitting.count().max(1));
        requests.push(request);
    }
    requests
}
