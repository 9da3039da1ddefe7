//! Reading a file's [`Record`] from the ledger, and keeping it current.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use kedge_books::{Detail, Outcome, RecordedPayment};
use kedge_client::wire::{AccountsParameters, PageParameters, PaymentResult};
use kedge_client::{Client, Error, Payment};
use kedge_trust::{Code, Seqno, Time};
use parking_lot::Mutex;

use super::plan::{self, Asked, Channel, Record, Request, SHARED, Value};
use super::search::{self, compared};
use crate::output::Output;

/// The start of 2027. No release had a shared channel before then.
const SHARED_SINCE: u64 = 1_798_761_600_000;

pub struct Reader<'a> {
    client: &'a Client,
    payments: &'a [Payment],
    values: HashMap<Payment, Value>,
    /// The values of each request's rows.
    pub parts: Vec<Vec<Value>>,
    pub record: Record,
    /// The caller's, unless it has no account. Other banks' payments to it have channels too.
    bank: Option<String>,
    seen: Mutex<Seen>,
    /// All that has not been read, once anything has.
    unread: Option<PageParameters>,
    out: Output,
}

#[derive(Default)]
struct Seen {
    /// By channel and sequence.
    requests: BTreeMap<(usize, u64), BTreeMap<Seqno, (Value, PaymentResult)>>,
    elsewhere: HashMap<Value, PaymentResult>,
}

impl<'a> Reader<'a> {
    pub fn new(
        client: &'a Client,
        payments: &'a [Payment],
        requests: &[&[Payment]],
        channels: Vec<Channel>,
        out: Output,
    ) -> Self {
        let mut values = HashMap::new();
        let mut value = |row: &Payment| {
            let next = values.len();
            *values.entry(compared(row.clone())).or_insert(next)
        };
        let parts = requests
            .iter()
            .map(|it| it.iter().map(&mut value).collect());
        Self {
            parts: parts.collect(),
            client,
            payments,
            values,
            record: Record {
                channels,
                ..Record::default()
            },
            bank: None,
            seen: Mutex::default(),
            unread: None,
            out,
        }
    }

    /// Brings the record up to the channels' last requests, at least.
    pub async fn read(&mut self, asked: Asked) -> anyhow::Result<()> {
        for channel in &mut self.record.channels {
            channel.last = self.client.sequence(&channel.name).await?;
        }
        let end = search::end(self.client).await?;
        if let Some(unread) = self.unread.replace(end.beyond) {
            return self.take_in(&unread).await;
        }
        let first = AccountsParameters {
            after: None,
            limit: Some(1),
        };
        let account = self.client.accounts(&first).await?.accounts.pop();
        (self.bank, self.record.since) = (account.map(|it| it.bank), end.lately);
        let is_new_run = asked.again && asked.sequence.is_none();
        if is_new_run && self.parts.len() == 1 {
            return Ok(());
        }
        self.take_in(&search::since(end.lately)).await?;
        let runs = plan::runs(&self.parts, &self.record);
        let is_known = runs.iter().any(|run| {
            asked.again
                || run.len() == self.parts.len()
                || run.iter().any(|it| Some(it.sequence) == asked.sequence)
        });
        // Any beginning, recent or old, may be another file's.
        let is_oldest = !runs.is_empty() || self.parts.len() > 1;
        if !is_new_run
            && !is_known
            && let Some(begun) = self.older_run(asked, is_oldest).await?
        {
            self.take_in(&search::since(begun)).await?;
        }
        Ok(())
    }

    async fn take_in(&mut self, span: &PageParameters) -> anyhow::Result<()> {
        let note = |sent: &RecordedPayment, result| self.note(sent, result);
        search::find(self.client, self.payments, span, &note, self.out).await?;
        let seen = self.seen.get_mut();
        self.record.elsewhere.clone_from(&seen.elsewhere);
        let requests = seen.requests.iter().map(|(place, rows)| Request {
            channel: place.0,
            sequence: place.1,
            rows: rows.values().copied().collect(),
            is_whole: true,
        });
        let mut requests = Vec::from_iter(requests);
        requests.sort_by_key(Request::seqno);
        for request in &mut requests {
            let is_part = self.parts.iter().any(|part| request.equals(part));
            request.is_whole = is_part && self.is_whole(request).await?;
        }
        self.record.requests = requests;
        Ok(())
    }

    fn note(&self, sent: &RecordedPayment, result: PaymentResult) {
        let Some(value) = self.value(sent) else {
            return;
        };
        let mut seen = self.seen.lock();
        if let Some(channel) = self.channel(sent) {
            let rows = seen.requests.entry((channel, sent.sequence)).or_default();
            rows.insert(result.seqno, (value, result));
        } else if sent.outcome == Outcome::Settled
            && (seen.elsewhere.get(&value)).is_none_or(|last| last.seqno < result.seqno)
        {
            seen.elsewhere.insert(value, result);
        }
    }

    fn value(&self, sent: &RecordedPayment) -> Option<Value> {
        self.values.get(&compared(sent.payment())).copied()
    }

    /// Which of the record's channels the caller sent it on.
    fn channel(&self, sent: &RecordedPayment) -> Option<usize> {
        let is_callers = sent.outcome != Outcome::Settled || self.bank.as_ref() == Some(&sent.bank);
        let mut channels = self.record.channels.iter();
        channels.position(|it| is_callers && it.name == sent.channel)
    }

    /// A request's payments have consecutive seqnos, so its neighbours tell.
    async fn is_whole(&self, request: &Request) -> Result<bool, Error> {
        let (first, count) = (request.seqno().0, request.rows.len() as u64);
        if request.rows[request.rows.len() - 1].1.seqno.0 != first + count - 1 {
            return Ok(false);
        }
        for neighbour in [first - 1, first + count] {
            let detail = match self.client.transaction(Seqno(neighbour)).await {
                Err(error) if error.code() == Code::NotFound => continue,
                found => found?.detail,
            };
            if let Detail::Payment(sent) = detail
                && (self.channel(&sent), sent.sequence) == (Some(request.channel), request.sequence)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// When this file's first request was last sent before `since`, or first. One row leads to it.
    async fn older_run(&self, asked: Asked, is_oldest: bool) -> Result<Option<Time>, Error> {
        let channels = &self.record.channels;
        let is_searched = |at: usize| {
            channels[at].last > 0
                && (at == SHARED || channels[at].is_own || asked.sequence.is_some())
        };
        let since = match (0..channels.len()).rfind(|&at| is_searched(at)) {
            Some(SHARED) => Time::from_millis(SHARED_SINCE),
            Some(_) => Time::UNSET,
            None => return Ok(None),
        };
        if since >= self.record.since {
            return Ok(None);
        }
        let part = &self.parts[0];
        let rows = self.payments.iter().zip(part);
        let rarest = rows.max_by_key(|(row, _)| (search::can_look_up(row), row.reference.len()));
        let (row, value) = rarest.expect("a request has rows");
        let found = Mutex::new(BTreeSet::new());
        let note = |sent: &RecordedPayment, result: PaymentResult| {
            if let Some(channel) = self.channel(sent).filter(|&at| is_searched(at))
                && self.value(sent) == Some(*value)
                && result.time < Some(self.record.since)
            {
                found.lock().insert((result.time, channel, sent.sequence));
            }
        };
        search::find_one(self.client, row, &search::since(since), &note).await?;
        let mut found = Vec::from_iter(found.into_inner());
        if !is_oldest {
            found.reverse();
        }
        for (time, channel, sequence) in found {
            let Some(time) = time else {
                return Ok(Some(Time::UNSET));
            };
            let values = Mutex::new(Vec::new());
            let note = |sent: &RecordedPayment, _| {
                if (self.channel(sent), sent.sequence) == (Some(channel), sequence) {
                    values.lock().push(self.value(sent));
                }
            };
            let moment = PageParameters {
                until: Some(Time::from_millis(time.millis() + 1)),
                ..search::since(time)
            };
            search::read(self.client, moment, &note).await?;
            if (values.into_inner().into_iter()).eq(part.iter().copied().map(Some)) {
                return Ok(Some(time));
            }
        }
        Ok(None)
    }
}
