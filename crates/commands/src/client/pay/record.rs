//! Reading a file's [`Record`] from the ledger, and keeping it current.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use kedge_books::{Detail, Outcome, RecordedPayment};
use kedge_client::wire::{PaymentResult, PaymentStatus, SearchRequest, Unread};
use kedge_client::{Client, Error, Payment};
use kedge_trust::{Code, Seqno, Time};

use super::label::{self, Labels};
use super::plan::{self, Asked, Channel, FORMER, Record, Request, SHARED, Step, Value};
use super::respelled;
use super::search::{self, Span, compared};

pub struct Reader<'a> {
    client: &'a Client,
    requests: &'a [&'a [Payment]],
    labels: &'a Labels,
    values: HashMap<Payment, Value>,
    /// The values of each request's rows.
    pub parts: Vec<Vec<Value>>,
    pub record: Record,
    /// The rows that were found of each request, by its channel and sequence.
    rows: BTreeMap<(usize, u64), BTreeMap<Seqno, (Value, PaymentResult)>>,
    /// The first seqnos of those that are known to have no others.
    whole: BTreeSet<Seqno>,
    /// The runs of those on the shared channel that had to be looked up.
    runs: BTreeMap<u64, Option<u64>>,
    /// All that is new, once anything has been read.
    news: Option<Span>,
}

impl<'a> Reader<'a> {
    pub fn new(
        client: &'a Client,
        requests: &'a [&'a [Payment]],
        labels: &'a Labels,
        channels: Vec<Channel>,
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
            requests,
            labels,
            values,
            record: Record {
                channels,
                ..Record::default()
            },
            rows: BTreeMap::new(),
            whole: BTreeSet::new(),
            runs: BTreeMap::new(),
            news: None,
        }
    }

    /// Brings the record up to the channels' last requests, at least.
    pub async fn read(&mut self, asked: Asked) -> anyhow::Result<()> {
        for channel in &mut self.record.channels {
            channel.last = self.client.sequence(&channel.name).await?;
        }
        let end = search::end(self.client).await?;
        if let Some(news) = self.news.replace(end.beyond) {
            return self.take_in(&news, asked).await;
        }
        self.record.since = end.lately;
        if !asked.again {
            self.take_in(&Span::Since(end.lately), asked).await?;
            let step = plan::plan(&self.parts, &self.record, asked).step;
            // A row that settled this week does not end the search. The clerk would be told to take
            // it out, and would pay the rest of last month's file again.
            if !asked.has_number() && step == Step::Sent {
                return Ok(());
            }
            if end.can_search {
                let (mut found, holes) = respelled::channels(self.client, self.requests).await?;
                found.retain(|it| self.record.channels.iter().all(|own| own.name != it.name));
                self.record.channels.extend(found);
                (self.record.unread).extend(holes.iter().map(|it| it.first..=it.last));
            }
        }
        if let Some(begun) = self.beginning(asked).await?
            && (asked.again || begun < end.lately)
        {
            // All are read again, and some may be on a channel that was not known to be the file's.
            self.record.elsewhere.clear();
            self.take_in(&Span::Since(begun), asked).await?;
        }
        Ok(self.note_number(asked).await?)
    }

    /// Dates a number that either release may have printed.
    async fn note_number(&mut self, asked: Asked) -> Result<(), Error> {
        let record = &mut self.record;
        let (shared, last) = (&record.channels[SHARED], record.channels[FORMER].last);
        if asked.sequence == Some(last + 1)
            && (1..shared.last).contains(&last)
            && let Some(oldest) = record.requests.first()
        {
            let span = Span::Since(oldest.rows[0].1.time.unwrap_or(Time::UNSET));
            let rows = search::request(self.client, (&shared.name, last), &span, true).await?;
            record.number_free_at = rows.into_keys().next();
        }
        Ok(())
    }

    async fn take_in(&mut self, span: &Span, asked: Asked) -> anyhow::Result<()> {
        let (client, labels) = (self.client, self.labels);
        let parts = self.requests.iter().zip(&labels.references);
        let sought = parts.map(sought);
        let mut note = |sent: &RecordedPayment, result| self.note(sent, result);
        let unread = search::find(client, sought, span, &mut note).await?;
        self.note_unread(unread, asked).await?;
        let requests = self.rows.iter().map(|(place, rows)| Request {
            channel: place.0,
            sequence: place.1,
            rows: rows.values().copied().collect(),
            is_whole: true,
            run: None,
        });
        let mut requests = Vec::from_iter(requests);
        requests.sort_by_key(Request::seqno);
        for request in &mut requests {
            let is_part = self.parts.iter().any(|part| request.equals(part));
            let is_known = self.whole.contains(&request.seqno());
            request.is_whole = is_part && (is_known || self.is_whole(request).await?);
            self.whole.extend(request.is_whole.then(|| request.seqno()));
        }
        self.note_runs(&mut requests).await?;
        self.record.requests = requests;
        Ok(())
    }

    /// Equal rows that one run had rejected in several requests are all still due, but those that
    /// two runs had rejected may be the same. That matters only if one has settled.
    async fn note_runs(&mut self, requests: &mut [Request]) -> Result<(), Error> {
        let mut settled = HashSet::<Value>::from_iter(self.record.elsewhere.keys().copied());
        let mut rejected = HashSet::new();
        for (value, result) in requests.iter().flat_map(|it| &it.rows) {
            match result.status {
                PaymentStatus::Settled => settled.insert(*value),
                PaymentStatus::Rejected => rejected.insert(*value),
            };
        }
        let is_mixed = |value| settled.contains(&value) && rejected.contains(&value);
        let span = Span::Since(self.record.since);
        let (client, name) = (self.client, &*self.record.channels[SHARED].name);
        for request in requests.iter_mut().filter(|it| it.channel == SHARED) {
            let sequence = request.sequence;
            if request.rows.iter().any(|it| is_mixed(it.0)) && !self.runs.contains_key(&sequence) {
                let before = search::request(client, (name, sequence - 1), &span, true).await?;
                let rows = search::request(client, (name, sequence), &span, false).await?;
                let (label, rows) = (before.into_values().next(), rows.into_values().collect());
                let run = label.and_then(|label| label::run_of(&label, rows));
                self.runs.insert(sequence, run);
            }
            request.run = self.runs.get(&sequence).copied().flatten();
        }
        Ok(())
    }

    fn note(&mut self, sent: &RecordedPayment, result: PaymentResult) {
        self.note_label(sent, result);
        let Some(value) = self.value(sent) else {
            return;
        };
        if let Some(channel) = self.channel(sent) {
            let rows = self.rows.entry((channel, sent.sequence)).or_default();
            rows.insert(result.seqno, (value, result));
        } else if sent.outcome == Outcome::Settled
            && (self.record.elsewhere.get(&value)).is_none_or(|last| last.seqno < result.seqno)
        {
            self.record.elsewhere.insert(value, result);
        }
    }

    fn note_label(&mut self, sent: &RecordedPayment, result: PaymentResult) {
        if self.channel(sent) == Some(SHARED)
            && let Some(label) = self.labels.read(sent)
        {
            self.record.labels.insert(sent.sequence, (label, result));
        }
    }

    /// Keeps those that matter. After five days only a run of this very file does.
    async fn note_unread(&mut self, unread: Vec<Unread>, asked: Asked) -> Result<(), Error> {
        let record = &mut self.record;
        let (shared, others) = record.channels.split_first().expect("it is the first");
        let is_own = |row| self.values.contains_key(&compared(row));
        let holes = BTreeMap::from_iter(unread.into_iter().map(|it| ((it.first, it.last), it)));
        for hole in holes.into_values() {
            let (channel, all) = ((&*shared.name, shared.last), Span::Since(Time::UNSET));
            if hole.until.is_none_or(|until| until >= record.since)
                || others.iter().any(|it| it.may_have_old_run(asked))
                || !search::has_none_in(self.client, channel, &all, hole, is_own).await?
            {
                record.unread.push(hole.first..=hole.last);
            }
        }
        Ok(())
    }

    fn value(&self, sent: &RecordedPayment) -> Option<Value> {
        self.values.get(&compared(sent.payment())).copied()
    }

    fn channel(&self, sent: &RecordedPayment) -> Option<usize> {
        let mut channels = self.record.channels.iter();
        channels.position(|it| it.name == sent.channel)
    }

    /// A request's payments have consecutive seqnos, so its neighbours tell.
    async fn is_whole(&self, request: &Request) -> Result<bool, Error> {
        let (first, count) = (request.seqno().0, request.rows.len() as u64);
        if request.rows[request.rows.len() - 1].1.seqno.0 != first + count - 1 {
            return Ok(false);
        }
        let mut sender = None;
        for seqno in [first, first - 1, first + count] {
            let detail = match self.client.transaction(Seqno(seqno)).await {
                Err(error) if error.code() == Code::NotFound => continue,
                found => found?.detail,
            };
            if let Detail::Payment(sent) = detail {
                let origin = (sent.bank, sent.channel, sent.sequence);
                if sender.as_ref() == Some(&origin) {
                    return Ok(false);
                }
                sender.get_or_insert(origin);
            }
        }
        Ok(true)
    }

    /// When the first of the runs began that may be in question. Labels or a few rows lead to it.
    async fn beginning(&mut self, asked: Asked) -> Result<Option<Time>, Error> {
        let (client, channels) = (self.client, self.record.channels.clone());
        let is_searched = |at: usize| channels[at].last > 0;
        let is_new_run = asked.again && !asked.has_number();
        let since = match (0..channels.len()).rfind(|&at| is_searched(at)) {
            None => return Ok(None),
            Some(_) if is_new_run && self.parts.len() == 1 => return Ok(None),
            Some(SHARED) => {
                search::first_use(client, &channels[SHARED].name, self.record.since).await?
            }
            Some(_) => Time::UNSET,
        };
        let rows = self.requests[0];
        let places = search::probes(rows.len()).filter(|_| !asked.again || is_new_run);
        let places = BTreeSet::from_iter(places);
        let probes = BTreeSet::from_iter(places.iter().map(|&at| self.parts[0][at]));
        let which = SearchRequest {
            payments: places.iter().map(|&at| rows[at].clone()).collect(),
            references: self.labels.references.clone(),
            ..SearchRequest::default()
        };
        let mut alike = BTreeMap::<_, (Option<Time>, BTreeSet<Value>)>::new();
        let mut note = |sent: &RecordedPayment, result: PaymentResult| {
            self.note_label(sent, result);
            if let Some(channel) = self.channel(sent).filter(|&at| is_searched(at))
                && let Some(value) = self.value(sent).filter(|it| probes.contains(it))
            {
                let request = alike.entry((channel, sent.sequence)).or_default();
                request.0 = result.time;
                request.1.insert(value);
            }
        };
        let unread = search::find(client, [which], &Span::Since(since), &mut note).await?;
        self.note_unread(unread, asked).await?;
        let labels = &self.record.labels;
        let is_labelled = |(channel, sequence): (usize, u64)| {
            let label = labels.get(&(sequence - 1)).filter(|_| channel == SHARED);
            label.is_some_and(|(label, _)| label.rows == 0)
        };
        let bare = alike
            .iter()
            .filter(|(place, (_, found))| *found == probes && !is_labelled(**place));
        let run = asked.run.filter(|_| asked.again);
        let own = labels.iter().filter(|(_, (label, _))| {
            label.part.is_some() && run.is_none_or(|run| run == label.run)
        });
        let times = bare.clone().map(|(_, it)| it.0);
        let times = times.chain(own.clone().map(|it| it.1.1.time));
        let times = times.map(|time| time.unwrap_or(Time::UNSET));
        if !is_new_run {
            return Ok(times.min());
        }
        // Of the older runs only the last matters, which may be unfinished.
        let begun = own.filter(|(sequence, (label, _))| {
            label.part == Some(0) && alike.contains_key(&(SHARED, **sequence + 1))
        });
        let former = bare.filter(|(place, _)| place.0 != SHARED);
        let last = [
            begun.map(|it| it.1.1.time).max(),
            former.map(|it| it.1.0).max(),
        ];
        let last = last
            .into_iter()
            .flatten()
            .map(|time| time.unwrap_or(Time::UNSET));
        Ok(times
            .filter(|time| *time >= self.record.since)
            .chain(last)
            .min())
    }
}

/// A request's rows and its labels.
fn sought((rows, label): (&&[Payment], &String)) -> SearchRequest {
    SearchRequest {
        payments: rows.to_vec(),
        references: vec![label.clone()],
        ..SearchRequest::default()
    }
}
