//! What each channel last did: all that is needed to answer a repeated request as before.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use kedge_trust::{Hash, Seqno, Time};

use crate::directory::BankNumber;
use crate::outcome::Outcome;
use crate::wire::{self, Malformed, Put, Reader};

/// Set in an encoded channel's first seqno if a time follows it.
const TIMED: u64 = 1 << 63;

/// The last request applied on a channel.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Channel {
    pub name: Box<[u8]>,
    pub sequence: u64,
    pub digest: Hash,
    /// The seqno of the request's first payment.
    pub first: Seqno,
    /// `None` for a request that was recorded in format 1.
    pub time: Option<Time>,
    pub outcomes: Vec<Outcome>,
}

impl Channel {
    /// Those of the request's payments.
    pub fn seqnos(&self) -> Range<Seqno> {
        self.first..Seqno(self.first.0 + self.outcomes.len() as u64)
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (name, sequence) = (reader.short()?.into(), reader.u64()?);
        let (digest, first) = (Hash(*reader.array()?), reader.u64()?);
        Ok(Self {
            name,
            sequence,
            digest,
            first: Seqno(first & !TIMED),
            time: (first & TIMED != 0).then(|| reader.time()).transpose()?,
            outcomes: reader
                .medium()?
                .iter()
                .map(|&code| Outcome::from_code(code))
                .collect::<Result<_, _>>()?,
        })
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_short(&self.name);
        out.extend_from_slice(&self.sequence.to_le_bytes());
        out.extend_from_slice(&self.digest.0);
        let first = self.first.0 | self.time.map_or(0, |_| TIMED);
        out.extend_from_slice(&first.to_le_bytes());
        out.extend(self.time.into_iter().flat_map(Time::encode));
        out.put_medium(
            &self
                .outcomes
                .iter()
                .map(|outcome| outcome.code())
                .collect::<Vec<_>>(),
        );
    }
}

/// The channels of one bank, in order of name. Never empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bucket {
    channels: BTreeMap<Box<[u8]>, Arc<Channel>>,
    /// The size and hash of its piece, until it changes.
    summary: Option<(usize, Hash)>,
}

impl Bucket {
    pub fn from_piece(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut bucket = Self::default();
        let mut reader = Reader::new(bytes);
        loop {
            bucket.set(Arc::new(Channel::read(&mut reader)?));
            if reader.is_empty() {
                return Ok(bucket);
            }
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Channel> {
        self.channels.values().map(Arc::as_ref)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.iter().for_each(|channel| channel.put(&mut out));
        out
    }

    pub fn summary(&mut self) -> (usize, Hash) {
        let summary = self.summary.unwrap_or_else(|| {
            let piece = self.encode();
            (piece.len(), wire::blake3(&piece))
        });
        *self.summary.insert(summary)
    }

    fn set(&mut self, channel: Arc<Channel>) -> Option<Arc<Channel>> {
        self.summary = None;
        match self.channels.get_mut(&channel.name) {
            Some(known) => Some(std::mem::replace(known, channel)),
            None => self.channels.insert(channel.name.clone(), channel),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Channels {
    pub buckets: BTreeMap<BankNumber, Bucket>,
}

impl Channels {
    pub fn get(&self, bank: BankNumber, name: &[u8]) -> Option<&Channel> {
        self.buckets.get(&bank)?.channels.get(name).map(Arc::as_ref)
    }

    pub fn count(&self, bank: BankNumber) -> usize {
        self.buckets
            .get(&bank)
            .map_or(0, |bucket| bucket.channels.len())
    }

    /// Records a request, and returns the one before it on that channel.
    pub fn set(&mut self, bank: BankNumber, channel: Arc<Channel>) -> Option<Arc<Channel>> {
        self.buckets.entry(bank).or_default().set(channel)
    }

    pub fn remove(&mut self, bank: BankNumber, name: &[u8]) {
        let bucket = self.buckets.entry(bank).or_default();
        bucket.summary = None;
        bucket.channels.remove(name);
        if bucket.channels.is_empty() {
            self.buckets.remove(&bank);
        }
    }
}
