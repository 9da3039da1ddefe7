//! The entries of the Raft log, in the one encoding that disks and the network share.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use bytes::{Buf, BufMut, Bytes};
use kedge_books::{Block, BlockStart, Member};
use kedge_trust::{BlockHeader, Fingerprint, Hash, Term, merkle::Frontier};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    format::v1,
    frame::{self, FrameError, Kind},
};

const BLANK: u8 = 0;
const MEMBERS: u8 = 1;
const BLOCK: u8 = 2;
/// Room for 400 replicas with the longest names and URLs.
const LONGEST_MEMBERSHIP: usize = 256 << 10;

/// An entry's place in its epoch's Raft log, from 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Index(pub u64);

impl Index {
    /// The index that comes next in a log whose last entry is `last`.
    pub fn after(last: Option<EntryId>) -> Self {
        Self(last.map_or(0, |last| last.index.0.wrapping_add(1)))
    }
}

/// Names an entry within an epoch. Of two logs, the one whose last id is greater is the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    pub term: Term,
    pub index: Index,
}

/// What Raft calls a replica.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    /// The id of the replica that holds this key.
    pub fn of(key: &Fingerprint) -> Self {
        Self(key.0.as_slice().get_u64())
    }
}

impl fmt::Display for Index {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for EntryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of term {}", self.index, self.term)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// The replicas of a Raft group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The voters: one set, or two in the middle of a change.
    pub voters: Vec<BTreeSet<ReplicaId>>,
    /// Every voter, and the replicas that are still catching up to become one.
    pub members: BTreeMap<ReplicaId, Member>,
}

impl Membership {
    /// The group in which all of `replicas` vote.
    pub fn of(replicas: impl IntoIterator<Item = Member>) -> Self {
        let members: BTreeMap<_, _> = replicas
            .into_iter()
            .map(|member| (ReplicaId::of(&member.key), member))
            .collect();
        Self {
            voters: vec![members.keys().copied().collect()],
            members,
        }
    }

    /// Nothing signs it, and no group could run with an empty set of voters, or one that is no member.
    pub fn check(&self) -> Result<(), &'static str> {
        let is_member = |id| self.members.contains_key(id);
        let is_sound = (self.voters.iter()).all(|set| !set.is_empty() && set.iter().all(is_member));
        (is_sound.then_some(())).ok_or("its voters are not among its replicas")
    }
}

/// A [`Membership`] as it is stored. Decoded, it takes many times the memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedMembership(Arc<Bytes>);

impl EncodedMembership {
    fn check(bytes: Bytes) -> Result<Self, FrameError> {
        if bytes.len() > LONGEST_MEMBERSHIP {
            return Err(FrameError::malformed("it lists too many replicas"));
        }
        frame::deserialize::<v1::Membership>(&bytes).map(|_| Self(bytes.into()))
    }

    pub fn decode(&self) -> Membership {
        let stored = frame::deserialize::<v1::Membership>(&self.0);
        stored.expect("checked on the way in").into()
    }
}

impl From<Membership> for EncodedMembership {
    fn from(membership: Membership) -> Self {
        let mut bytes = Vec::new();
        frame::serialize(&mut bytes, &v1::Membership::from(&membership));
        Self(Arc::new(bytes.into()))
    }
}

/// One entry of the Raft log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub id: EntryId,
    pub payload: Payload,
}

// Nothing signs a blank or a membership, so whoever can write a file can fill it with them. In
// memory, an entry must therefore take no more than the shortest does there.
const _: () = assert!(size_of::<Entry>() <= frame::HEADER + size_of::<EntryId>());

/// What the terms in entries' ids must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Terms {
    /// Those in which their blocks were signed.
    Signed,
    /// Anything, in the sealed segments of an epoch that has ended. Nothing goes by those any more, and
    /// a recovery by 0.4.0 or earlier sealed whatever it found.
    Spent,
}

/// What an entry says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payload {
    /// A new leader's first entry.
    Blank,
    Members(EncodedMembership),
    Block(Arc<Block>),
}

impl Entry {
    pub fn block(&self) -> Option<&Block> {
        match &self.payload {
            Payload::Block(block) => Some(block),
            Payload::Blank | Payload::Members(_) => None,
        }
    }

    /// The block to change, which other copies of the entry then no longer share.
    pub fn block_mut(&mut self) -> Option<&mut Block> {
        match &mut self.payload {
            Payload::Block(block) => Some(Arc::make_mut(block)),
            Payload::Blank | Payload::Members(_) => None,
        }
    }

    /// Whether this is the last entry of its segment.
    pub fn closes(&self) -> bool {
        self.block().is_some_and(|block| block.closes.is_some())
    }

    /// What any entry of an open log must be, whether it is read from a disk or has yet to be written.
    pub fn check_alone(&self) -> Result<(), &'static str> {
        match &self.payload {
            Payload::Members(members) => members.decode().check(),
            Payload::Blank | Payload::Block(_) => Ok(()),
        }
    }

    /// Holds the entry against the verified `header` of its block, whose leaves have led to `tree`.
    /// Every reader of a stored log judges a block by this.
    pub fn check_signed(
        &self,
        header: &BlockHeader,
        tree: &Frontier,
        terms: Terms,
    ) -> Result<(), &'static str> {
        let closes = self.block().and_then(|block| block.closes.as_ref());
        if (header.size, header.root) != (tree.seqno(), tree.root())
            || closes.is_some_and(|end| end != tree)
        {
            return Err("a block's transactions are not the ones that were signed");
        }
        match terms == Terms::Signed && header.term != self.id.term {
            true => Err("a block was signed in another term than its entry says"),
            false => Ok(()),
        }
    }

    /// Appends the entry as one checksummed frame.
    pub fn encode(&self, out: &mut Vec<u8>) {
        frame::put(out, Kind::Entry, |out| self.encode_body(out));
    }

    fn encode_body(&self, out: &mut Vec<u8>) {
        out.put_u64(self.id.term.0);
        out.put_u64(self.id.index.0);
        match &self.payload {
            Payload::Blank => out.put_u8(BLANK),
            Payload::Members(membership) => {
                out.put_u8(MEMBERS);
                out.extend_from_slice(&membership.0);
            }
            Payload::Block(block) => {
                out.put_u8(BLOCK);
                block.encode(out);
            }
        }
    }

    /// The length of the frame that [`Self::encode`] appends.
    pub fn encoded_len(&self) -> usize {
        let mut rest = Vec::new();
        let Some(block) = self.block() else {
            self.encode_body(&mut rest);
            return frame::HEADER + rest.len();
        };
        frame::HEADER + size_of::<EntryId>() + size_of_val(&BLOCK) + block.encoded_len()
    }

    /// Decodes the one frame that fills `bytes`. A block shares those bytes.
    pub fn decode(bytes: Bytes) -> Result<Self, FrameError> {
        Self::decode_body(frame::body(bytes, Kind::Entry)?)
    }

    /// Decodes the frames that fill `bytes`.
    pub fn decode_all(mut bytes: Bytes) -> Result<Vec<Self>, FrameError> {
        let mut entries = Vec::with_capacity(frame::count(&bytes));
        while !bytes.is_empty() {
            entries.push(Self::take(&mut bytes)?);
        }
        Ok(entries)
    }

    /// The first run of whole entries in some bytes from the middle or the end of a file.
    pub fn all_within(bytes: &Bytes) -> Vec<Self> {
        // Each try may take a checksum of all the rest, so a file of false headers gets only a few.
        const TRIES: usize = 8;
        let starts = (0..bytes.len()).filter(|at| frame::claims_layout(&bytes[*at..], Kind::Entry));
        let from = |start: usize| {
            let mut rest = bytes.slice(start..);
            Vec::from_iter(std::iter::from_fn(|| Self::take(&mut rest).ok()))
        };
        let mut runs = starts.take(TRIES).map(from);
        runs.find(|run| !run.is_empty()).unwrap_or_default()
    }

    /// The whole entries with which `bytes` begin, the start of the block that they end in, and where
    /// that block's records begin. No checksum covers that start.
    pub fn decode_start(mut bytes: Bytes) -> Option<(Vec<Self>, BlockStart, usize)> {
        const BLOCK_AT: usize = frame::HEADER + size_of::<EntryId>() + size_of_val(&BLOCK);
        let length = bytes.len();
        let whole = Vec::from_iter(std::iter::from_fn(|| Self::take(&mut bytes).ok()));
        (*bytes.get(BLOCK_AT - 1)? == BLOCK).then_some(())?;
        let (start, records) = BlockStart::read(bytes.slice(BLOCK_AT..))?;
        Some((whole, start, length - records))
    }

    /// Takes the first frame off `bytes`.
    pub fn take(bytes: &mut Bytes) -> Result<Self, FrameError> {
        Self::decode_body(frame::take(bytes, Kind::Entry)?)
    }

    fn decode_body(mut body: Bytes) -> Result<Self, FrameError> {
        let id = EntryId {
            term: Term(body.try_get_u64().map_err(FrameError::malformed)?),
            index: Index(body.try_get_u64().map_err(FrameError::malformed)?),
        };
        let payload = match body.try_get_u8().map_err(FrameError::malformed)? {
            BLANK if body.is_empty() => Payload::Blank,
            MEMBERS => Payload::Members(EncodedMembership::check(body)?),
            BLOCK => Payload::Block(Block::decode(body).map_err(FrameError::malformed)?.into()),
            _ => return Err(FrameError::malformed("it is no known kind of entry")),
        };
        Ok(Self { id, payload })
    }
}

/// A hash of everything in `entries` but the transactions, which the signatures fix.
pub fn outline<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Hash {
    let (mut hasher, mut bytes) = (blake3::Hasher::new(), Vec::new());
    for entry in entries {
        let members = match &entry.payload {
            Payload::Members(members) => Some(members.decode()),
            Payload::Blank | Payload::Block(_) => None,
        };
        let block = (entry.block())
            .map(|block| (&block.signature, block.first, block.count, &block.closes));
        bytes.clear();
        bytes = postcard::to_extend(&(entry.id, members, block), bytes)
            .expect("entries have a postcard form");
        hasher.update(&bytes);
    }
    Hash(hasher.finalize().into())
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut frame = Vec::with_capacity(self.encoded_len());
        self.encode(&mut frame);
        serializer.serialize_bytes(&frame)
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
