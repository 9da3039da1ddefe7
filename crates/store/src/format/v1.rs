//! Format version 1. It is read for ever, and sealed again to the same bytes by an audit.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kedge_trust::{
    Epoch, Fingerprint, Format, Hash, LedgerId, Link, PublicKey, Seqno, Term,
    merkle::{CompactRange, Frontier, RangeProof},
};
use serde::{Deserialize, Serialize};

use crate::{self as live, Index, ReplicaId};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EntryId {
    term: u64,
    index: u64,
}

impl From<live::EntryId> for EntryId {
    fn from(id: live::EntryId) -> Self {
        Self {
            term: id.term.0,
            index: id.index.0,
        }
    }
}

impl From<EntryId> for live::EntryId {
    fn from(id: EntryId) -> Self {
        Self {
            term: Term(id.term),
            index: Index(id.index),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Membership {
    voters: Vec<BTreeSet<u64>>,
    /// Each one's name, URL and key.
    members: BTreeMap<u64, (String, String, Fingerprint)>,
}

impl From<&live::Membership> for Membership {
    fn from(live: &live::Membership) -> Self {
        let ids = |set: &BTreeSet<ReplicaId>| set.iter().map(|id| id.0).collect();
        let members = live.members.iter();
        Self {
            voters: live.voters.iter().map(ids).collect(),
            members: members
                .map(|(id, member)| (id.0, (member.name.clone(), member.url.clone(), member.key)))
                .collect(),
        }
    }
}

impl From<Membership> for live::Membership {
    fn from(stored: Membership) -> Self {
        let ids = |set: BTreeSet<u64>| set.into_iter().map(ReplicaId).collect();
        let member =
            |(id, (name, url, key))| (ReplicaId(id), kedge_books::Member { name, url, key });
        Self {
            voters: stored.voters.into_iter().map(ids).collect(),
            members: stored.members.into_iter().map(member).collect(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Head {
    ledger: LedgerId,
    epoch: Epoch,
    key: PublicKey,
    link: Option<Link>,
    start: Frontier,
    previous: Option<EntryId>,
    membership: Option<(EntryId, Membership)>,
}

impl From<&live::Head> for Head {
    fn from(head: &live::Head) -> Self {
        let membership = head.membership.as_ref();
        Self {
            ledger: head.ledger,
            epoch: head.epoch,
            key: head.key,
            link: head.link.clone(),
            start: head.start.clone(),
            previous: head.previous.map(Into::into),
            membership: membership.map(|(id, members)| ((*id).into(), members.into())),
        }
    }
}

impl From<Head> for live::Head {
    fn from(head: Head) -> Self {
        Self {
            format: Format::V1,
            earlier: Vec::new(),
            ledger: head.ledger,
            epoch: head.epoch,
            key: head.key,
            link: head.link,
            start: head.start,
            previous: head.previous.map(Into::into),
            membership: (head.membership).map(|(id, members)| (id.into(), members.into())),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct SegmentIndex {
    /// Each one's ranges of bytes, seqnos and entries.
    stripes: Vec<[[u64; 2]; 3]>,
    banks: BTreeMap<String, Vec<u8>>,
    tiles: Vec<CompactRange>,
}

impl From<&live::SegmentIndex> for SegmentIndex {
    fn from(index: &live::SegmentIndex) -> Self {
        let ranges = |stripe: &live::Stripe| {
            [
                [stripe.bytes.start, stripe.bytes.end],
                [stripe.seqnos.start.0, stripe.seqnos.end.0],
                [stripe.entries.start.0, stripe.entries.end.0],
            ]
        };
        Self {
            stripes: index.stripes.all.iter().map(ranges).collect(),
            banks: index.stripes.banks.clone(),
            tiles: index.tiles.clone(),
        }
    }
}

impl From<SegmentIndex> for live::SegmentIndex {
    fn from(index: SegmentIndex) -> Self {
        let stripe = |[bytes, seqnos, entries]: [[u64; 2]; 3]| live::Stripe {
            bytes: bytes[0]..bytes[1],
            seqnos: Seqno(seqnos[0])..Seqno(seqnos[1]),
            entries: Index(entries[0])..Index(entries[1]),
        };
        Self {
            stripes: live::Stripes {
                all: index.stripes.into_iter().map(stripe).collect(),
                banks: index.banks,
            },
            tiles: index.tiles,
        }
    }
}

/// What a summary says of its segment's entries.
#[derive(Serialize, Deserialize)]
pub struct Content {
    range: CompactRange,
    last_id: EntryId,
    signature: Bytes,
    evidence: Vec<(Bytes, RangeProof)>,
}

impl From<&live::Summary> for Content {
    fn from(summary: &live::Summary) -> Self {
        let evidence = summary.evidence.iter();
        Self {
            range: summary.range.clone(),
            last_id: summary.last_id.into(),
            signature: summary.signature.clone(),
            evidence: evidence
                .map(|record| (record.leaf.clone(), record.proof.clone()))
                .collect(),
        }
    }
}

impl Content {
    pub fn into_summary(self, head: live::Head, offsets: live::Offsets) -> live::Summary {
        let evidence = self.evidence.into_iter();
        live::Summary {
            head,
            range: self.range,
            last_id: self.last_id.into(),
            signature: self.signature,
            evidence: evidence
                .map(|(leaf, proof)| live::EvidenceLeaf { leaf, proof })
                .collect(),
            offsets,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    head: Head,
    content: Content,
    /// Of the entries, the index, the delta and the summary.
    offsets: [u64; 4],
}

impl From<&live::Summary> for Summary {
    fn from(summary: &live::Summary) -> Self {
        let at = summary.offsets;
        Self {
            head: (&summary.head).into(),
            content: summary.into(),
            offsets: [at.entries, at.index, at.delta, at.summary],
        }
    }
}

impl From<Summary> for live::Summary {
    fn from(stored: Summary) -> Self {
        let [entries, index, delta, summary] = stored.offsets;
        let offsets = live::Offsets::from([entries, index, delta, delta, delta, summary, summary]);
        stored.content.into_summary(stored.head.into(), offsets)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub receipt: Vec<u8>,
    pub packing: Packing,
}

/// A file is named by its hash and its length.
#[derive(Serialize, Deserialize)]
pub struct Packing {
    outline: (Hash, u32),
    deltas: Vec<(Hash, u32)>,
    end: Frontier,
}

impl From<&live::Packing> for Packing {
    fn from(packing: &live::Packing) -> Self {
        let pair = |file: &live::snapshot::PieceFile| (file.hash, file.length);
        Self {
            outline: pair(&packing.outline),
            deltas: packing.deltas.iter().map(pair).collect(),
            end: packing.end.clone(),
        }
    }
}

impl From<Packing> for live::Packing {
    fn from(packing: Packing) -> Self {
        let file = |(hash, length)| live::snapshot::PieceFile { hash, length };
        Self {
            outline: file(packing.outline),
            deltas: packing.deltas.into_iter().map(file).collect(),
            end: packing.end,
            manifest: None,
        }
    }
}
