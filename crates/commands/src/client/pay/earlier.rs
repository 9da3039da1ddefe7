//! Which of a file's rows the ledger has lately been sent already.
//!
//! A clerk pays 500 rows, and one is rejected. She corrects it and pays the file again, whose hash
//! is now another. The other 499 are paid twice. So each row is looked for in the ledger itself.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, SystemTime};

use anyhow::bail;
use kedge_books::{Detail, Outcome};
use kedge_client::wire::{MAX_PAGE, PageParameters};
use kedge_client::{Client, Error, Payment, Transaction};
use kedge_trust::{Code, Seqno, Time};

use super::OWN_CHANNEL;
use crate::output::{Output, Refusal};

const MINUTE: Duration = Duration::from_secs(60);
/// How far back each step looks, newest first, in minutes. The last spans a long weekend, and
/// stops short of last week's run of the same rows.
const STEPS: [u32; 4] = [2, 60, 24 * 60, 5 * 24 * 60];
/// A busy account has millions of payments a day, and a few seconds read this many.
const MOST_READ: usize = 500_000;
/// With more payers, reading all of the bank's payments takes fewer calls.
const MOST_PAYERS: usize = 64;
const LINES_NAMED: usize = 10;

pub(super) struct Earlier<'a> {
    channel: &'a str,
    payments: &'a [Payment],
    rows: HashMap<Payment, Sightings>,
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
        };
        let mut payers = BTreeSet::from_iter(payments.iter().map(|row| Some(&row.from)));
        if payers.len() > MOST_PAYERS {
            payers = [None].into();
        }
        let (now, mut until, mut read) = (SystemTime::now(), None, 0);
        for minutes in STEPS {
            let since = Time::from(now - minutes * MINUTE);
            for payer in &payers {
                let which = PageParameters {
                    account: payer.cloned(),
                    since: Some(since),
                    until,
                    limit: Some(MAX_PAGE),
                    ..PageParameters::default()
                };
                read += earlier
                    .read(client, which, MOST_READ.saturating_sub(read))
                    .await?;
            }
            if read >= MOST_READ {
                out.say(format_args!(
                    "These accounts are busy, so the file was compared with only {read} of their recent payments."
                ));
                break;
            }
            until = Some(since);
        }
        Ok(earlier)
    }

    /// Whether this channel has had every row, and none moved money.
    pub(super) fn were_all_rejected(&self) -> bool {
        let is_unpaid = |row: &Sightings| row.was_rejected && row.from_file.is_none();
        self.rows.values().all(is_unpaid)
    }

    /// A gateway may make one payment that equals a row by chance, but not most of a file.
    pub(super) fn check_none_settled(&self, lines: &[usize]) -> anyhow::Result<()> {
        let elsewhere = self.rows.values().filter_map(|row| row.elsewhere).count();
        let is_same_file = elsewhere > 1 && 2 * elsewhere > self.rows.len();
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
            "{count} of these {} payments have settled already ({}{}), so nothing was paid now. \
             Take them out of the file, or pay all of it once more with --again",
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
        mut which: PageParameters,
        most: usize,
    ) -> Result<usize, Error> {
        let mut read = 0;
        while read < most {
            let page = match client.page(&which).await {
                // The bank has no such account, so nothing was paid from it.
                Err(error) if error.code() == Code::NotFound => break,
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
