//! What a segment begins with, and the rule by which each entry follows the one before.

use std::iter;

use bytes::Bytes;
use kedge_trust::{Epoch, Format, LedgerId, Link, PublicKey, Seqno, merkle::Frontier};
use serde::{Deserialize, Serialize};

use super::SegmentName;
use crate::{
    entry::{Entry, EntryId, Index, Membership, Payload},
    error::{Error, InFile, Result},
    format::{v1, v2},
    frame::{self, FrameError, Kind},
    source::FileSource,
};

/// One read of this many bytes covers nearly every head.
const USUAL_HEAD: u64 = 4096;
/// The longest head or summary that is read.
pub(super) const LONGEST_RECORD: u64 = 16 << 20;

/// All that is needed to read a segment without the ones before it. None of it is verified here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The format in which the segment is stored and sealed.
    pub format: Format,
    pub ledger: LedgerId,
    pub epoch: Epoch,
    /// The identity of this epoch.
    pub key: PublicKey,
    /// That identity's endorsement of the epoch before; `None` in epoch 0.
    pub link: Option<Link>,
    /// The tree before the segment's first transaction.
    pub start: Frontier,
    /// The entry before the segment's first; `None` in an epoch's first segment.
    pub previous: Option<EntryId>,
    /// The newest membership as of `previous`, with the entry that set it.
    pub membership: Option<(EntryId, Membership)>,
    /// The segments that hold the last leaf of some node of `start`, oldest first. They lie at
    /// doubling distances, and the last is the segment before. Format 1 has none, and of its segments
    /// only the last is ever named here.
    pub earlier: Vec<SegmentName>,
}

impl Head {
    /// The head of a ledger's first segment.
    pub fn genesis(format: Format, ledger: LedgerId, key: PublicKey) -> Self {
        Self {
            format,
            ledger,
            epoch: Epoch(0),
            key,
            link: None,
            start: Frontier::default(),
            previous: None,
            membership: None,
            earlier: Vec::new(),
        }
    }

    /// The head of the next epoch's first segment, if this is the last head of an epoch that ends
    /// at `end`. `link` is the endorsement by `key`.
    pub fn next_epoch(&self, end: &Frontier, key: PublicKey, link: Link) -> Self {
        Self {
            epoch: self.epoch.next(),
            key,
            link: Some(link),
            previous: None,
            membership: None,
            ..self.moved_to(end, self.format)
        }
    }

    /// This head for a segment in `format` that begins where this one ends.
    fn moved_to(&self, end: &Frontier, format: Format) -> Self {
        let own = (*end != self.start).then(|| SegmentName::sealed(self, end));
        let node_ends =
            iter::successors(Some(end.size()), |size| Some(size & size.checked_sub(1)?));
        let holds_one = |name: &SegmentName| match *name {
            SegmentName::Sealed { first, last, .. } => {
                (node_ends.clone()).any(|seqno| (first.0..=last.0).contains(&seqno))
            }
            SegmentName::Open { .. } => false,
        };
        let earlier = self.earlier.iter().copied().chain(own);
        Self {
            format,
            start: end.clone(),
            earlier: match format {
                Format::V1 => Vec::new(),
                _ => earlier.filter(holds_one).collect(),
            },
            ..self.clone()
        }
    }

    /// Reads the head of an open or sealed segment, and nothing of its body.
    pub fn read(source: &dyn FileSource, name: &str) -> Result<Self> {
        let mut bytes = source.read(name, 0..USUAL_HEAD).in_file(name)?;
        let length = frame::declared_length(&bytes).in_file(name)? as u64;
        if length > USUAL_HEAD {
            let whole = 0..length.min(LONGEST_RECORD);
            bytes = source.read(name, whole).in_file(name)?;
        }
        Self::take(&mut bytes).in_file(name)
    }

    /// The seqno that the segment's first transaction has, or will have.
    pub fn first(&self) -> Seqno {
        self.start.seqno().next()
    }

    /// The segment's name while it is open.
    pub fn open_name(&self) -> SegmentName {
        SegmentName::Open {
            first: self.first(),
            identity: (&self.key.fingerprint()).into(),
        }
    }

    /// The head as the first frame of a segment.
    pub fn encode(&self) -> Vec<u8> {
        match self.format {
            Format::V1 => frame::of_value(Kind::Head, &v1::Head::from(self)),
            Format::V2 => frame::of_value(Kind::Head2, &v2::Head::from(self)),
            Format::V3 => frame::of_value(Kind::Head3, &v2::Head::from(self)),
            Format::V4 => frame::of_value(Kind::Head4, &v2::Head::from(self)),
            Format::V5 => frame::of_value(Kind::Head5, &v2::Head::from(self)),
        }
    }

    pub(crate) fn take(bytes: &mut Bytes) -> Result<Self, FrameError> {
        if frame::declared_length(bytes)? as u64 > LONGEST_RECORD {
            return Err(FrameError::malformed("no head is that long"));
        }
        for (kind, format) in [
            (Kind::Head2, Format::V2),
            (Kind::Head3, Format::V3),
            (Kind::Head4, Format::V4),
            (Kind::Head5, Format::V5),
        ] {
            if frame::claims_layout(bytes, kind) {
                let head: v2::Head = frame::deserialize(&frame::take(bytes, kind)?)?;
                return Ok(head.in_format(format));
            }
        }
        frame::deserialize::<v1::Head>(&frame::take(bytes, Kind::Head)?).map(Self::from)
    }
}

/// The end of a log, from which the next entry and the next segment's head follow.
#[derive(Clone, Debug)]
pub(crate) struct Position {
    pub last: Option<EntryId>,
    pub seqno: Seqno,
    pub membership: Option<(EntryId, Membership)>,
}

impl Position {
    pub fn at(head: &Head) -> Self {
        Self {
            last: head.previous,
            seqno: head.start.seqno(),
            membership: head.membership.clone(),
        }
    }

    pub fn next_index(&self) -> Index {
        Index::after(self.last)
    }

    /// Moves past `entry`, or stays and says why it cannot come next.
    pub fn advance(&mut self, entry: &Entry) -> Result<()> {
        self.check(entry).map_err(Error::OutOfOrder)?;
        self.skip(entry);
        Ok(())
    }

    /// Moves past an entry that is known to come next.
    pub fn skip(&mut self, entry: &Entry) {
        self.last = Some(entry.id);
        match &entry.payload {
            Payload::Blank => {}
            Payload::Members(members) => self.membership = Some((entry.id, members.decode())),
            Payload::Block(block) => self.seqno = block.last(),
        }
    }

    fn check(&self, entry: &Entry) -> Result<(), String> {
        let (id, next) = (entry.id, self.next_index());
        if id.index != next {
            return Err(format!("entry {id} stands where entry {next} belongs"));
        }
        if let Some(last) = self.last.filter(|last| id < *last) {
            return Err(format!("entry {id} follows entry {last}"));
        }
        let Some(block) = entry.block() else {
            return Ok(());
        };
        if Some(block.first.0) != self.seqno.0.checked_add(1) {
            let (first, end) = (block.first, self.seqno);
            return Err(format!(
                "entry {id} begins at seqno {first}, but the log ends at {end}"
            ));
        }
        match &block.closes {
            Some(end) if end.size() != block.last().0 => {
                Err(format!("entry {id} closes its segment at another seqno"))
            }
            _ => Ok(()),
        }
    }

    /// The head of the segment that follows `current`, if `entry`, the last one passed, closes it.
    pub fn next_head(&self, current: &Head, entry: &Entry) -> Option<Head> {
        let block = entry.block()?;
        let end = block.closes.as_ref()?;
        Some(Head {
            previous: self.last,
            membership: self.membership.clone(),
            ..current.moved_to(end, block.begins_format().unwrap_or(current.format))
        })
    }
}
