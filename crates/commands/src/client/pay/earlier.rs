//! Which of a file's rows the ledger has lately been sent already.
//!
//! A clerk pays 500 rows, and one is rejected. She corrects it and pays the file again, whose hash
//! is now another. The other 499 are paid twice. So each row is looked for in the ledger itself.
//!
//! A busy payer has more payments than can be read. Rows are then looked up one by one, and those of
//! a long file at even intervals: one that has settled refuses the file, and a file that was sorted
//! or corrected repeats nearly all.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, SystemTime};

use anyhow::bail;
use kedge_books::{Detail, Outcome};
use kedge_client::wire::{MAX_PAGE, PageParameters};
use kedge_client::{Client, Error, Payment, Transaction};
use kedge_trust::{Code, Seqno, Time};

use super::OWN_CHANNEL;
use crate::output::{Output, Refusal};

/// Spans a long weekend, and stops short of last week's run of the same rows.
const LATELY: Duration = Duration::from_secs(5 * 24 * 60 * 60);
/// A busy account has millions of payments a day, and a few seconds read this many.
const MOST_READ: usize = 500_000;
/// With more payers, reading all of the bank's payments takes fewer calls.
const MOST_PAYERS: usize = 64;
const MOST_LOOKED_UP: usize = 256;
const LINES_NAMED: usize = 10;

pub(super) struct Earlier<'a> {
    channel: &'a str,
    payments: &'a [Payment],
    rows: HashMap<Payment, Sightings>,
    since: Time,
    /// Every row at this interval has been compared with all that was sent since then.
    interval: usize,
}

#[derive(Default)]
struct Sightings {
    /// Settled from a file, or on the channel that this file is for.
    from_file: Option<Seqno>,
    /// Settled on another channel, which may be a gateway's or another desk's.
    elsewhere: Option<Seqno>,
    was_rejected: bool,
}

impl<'a> Earlier<'a> {
    pub(super) async fn find(
        client: &Client,
        channel: &'a str,
        payments: &'a [Payment],
        out: Output,
    ) -> Result<Self, Error> {
        let rows = payments
            .iter()
            .map(|row| (row.clone(), Sightings::default()));
        let mut earlier = Self {
            channel,
            payments,
            rows: rows.collect(),
            since: Time::from(SystemTime::now() - LATELY),
            interval: 1,
        };
        let mut payers = BTreeSet::from_iter(payments.iter().map(|row| Some(&row.from)));
        if payers.len() > MOST_PAYERS {
            payers = [None].into();
        }
        let mut left = MOST_READ;
        for payer in payers {
            let read = earlier.read(client, (payer, None), left).await?;
            left = left.saturating_sub(read);
        }
        if left == 0 {
            earlier.look_up(client, out).await?;
        }
        Ok(earlier)
    }

    async fn look_up(&mut self, client: &Client, out: Output) -> Result<(), Error> {
        self.interval = self.payments.len().div_ceil(MOST_LOOKED_UP);
        let rows = self.payments.iter().step_by(self.interval);
        out.say(format_args!(
            "These accounts are busy, so {} of the file's {} rows are looked up one by one. That is \
             slow for a row with no reference of its own; --again pays without looking.",
            rows.len(),
            self.payments.len()
        ));
        let subjects = rows.map(|row| match row.reference.is_empty() {
            true => (Some(&row.from), None),
            false => (None, Some(&row.reference)),
        });
        for subject in BTreeSet::from_iter(subjects) {
            self.read(client, subject, usize::MAX).await?;
        }
        Ok(())
    }

    /// Whether this channel has had every row, and none moved money.
    pub(super) fn were_all_rejected(&self) -> bool {
        let is_unpaid = |row: &Sightings| row.was_rejected && row.from_file.is_none();
        self.rows.values().all(is_unpaid)
    }

    /// A gateway may make one payment that equals a row by chance, but not most of a file.
    pub(super) fn check_none_settled(&self, lines: &[usize]) -> anyhow::Result<()> {
        let compared: HashSet<_> = self.payments.iter().step_by(self.interval).collect();
        let elsewhere = compared.iter().filter_map(|row| self.rows[*row].elsewhere);
        let elsewhere = elsewhere.count();
        let is_same_file = elsewhere > 1 && 2 * elsewhere > compared.len();
        let settled = self.payments.iter().zip(lines).filter_map(|(row, line)| {
            let row = &self.rows[row];
            Some((
                line,
                row.from_file.or(row.elsewhere.filter(|_| is_same_file))?,
            ))
        });
        let count = settled.clone().count();
        if count == 0 {
            return Ok(());
        }
        let named = settled.take(LINES_NAMED);
        let named =
            Vec::from_iter(named.map(|(line, seqno)| format!("line {line} as seqno {seqno}")));
        let message = format!(
            "{}{count} of these {} payments have settled already ({}{}), so nothing was paid now. \
             Take them out of the file, or pay all of it once more with --again",
            if self.interval > 1 { "at least " } else { "" },
            lines.len(),
            named.join(", "),
            if count > LINES_NAMED {
                ", and more"
            } else {
                ""
            }
        );
        bail!(Refusal::new(Code::AlreadySent, message))
    }

    /// Reads pages until about `most` transactions, and says how many there were.
    async fn read(
        &mut self,
        client: &Client,
        (account, reference): (Option<&String>, Option<&String>),
        most: usize,
    ) -> Result<usize, Error> {
        let mut which = PageParameters {
            account: account.cloned(),
            reference: reference.cloned(),
            since: Some(self.since),
            limit: Some(MAX_PAGE),
            ..PageParameters::default()
        };
        let mut read = 0;
        while read < most {
            let page = match client.page(&which).await {
                // The bank has no such account, so nothing was paid from it.
                Err(error) if error.code() == Code::NotFound => break,
                // The ledger cannot place that time, as just after the upgrade from format 1.
                Err(error) if error.code() == Code::BadRequest && which.since.is_some() => {
                    which.since = None;
                    continue;
                }
                page => page?,
            };
            read += page.transactions.len();
            page.transactions.iter().for_each(|each| self.note(each));
            if page.next.is_none() {
                break;
            }
            which.go_on_from(page.cursor);
        }
        Ok(read)
    }

    fn note(&mut self, transaction: &Transaction) {
        let Detail::Payment(sent) = &transaction.detail else {
            return;
        };
        if transaction.time.is_some_and(|time| time < self.since) {
            return;
        }
        let Some(row) = self.rows.get_mut(&sent.payment()) else {
            return;
        };
        let (is_own, seqno) = (sent.channel == self.channel, Some(transaction.seqno));
        match sent.outcome {
            Outcome::Rejected(_) => row.was_rejected |= is_own,
            Outcome::Settled if is_own || sent.channel.starts_with(OWN_CHANNEL) => {
                row.from_file = seqno;
            }
            Outcome::Settled => row.elsewhere = seqno,
        }
    }
}
