//! Committed blocks under one signed [`Dispatch`]: what a relay checks, keeps and passes on whole.

use std::io;
use std::ops::RangeInclusive;

use bytes::{Buf, Bytes};
use kedge_books::{Block, Signer, revokes_mirror};
use kedge_store::{Entry, EntryId, Head, Index};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Anchor, BlockHeader, Checkpoint, Dispatch, Epoch, Hash, Seqno, Term};
use serde::{Deserialize, Serialize};

use super::Span;
use super::backlog::up_to;
use crate::packing::{pack, preface, unpack, with_preface};
use crate::wire::{Feed, Reader, Writer, lie};

/// A run ends with the block that takes it to this size.
pub const RUN_BYTES: usize = 1 << 20;

/// Exists only with a signature that was made here or checked against the anchor.
#[derive(Clone)]
pub struct Run {
    dispatch: Dispatch,
    signed: Bytes,
    /// The blocks, each after its length in four bytes, packed, with a [`Preface`].
    body: Bytes,
}

/// What a run says besides its blocks. Only the checkpoint is read: the rest is the layout of 0.5.0.
#[derive(Serialize, Deserialize)]
struct Preface {
    /// One for each block.
    places: Vec<(Option<Box<Head>>, Vec<Entry>, EntryId)>,
    checkpoint: (Checkpoint, Bytes),
    archived: Option<RangeInclusive<Seqno>>,
}

/// All that a run holds.
pub struct Opened {
    pub blocks: Vec<Block>,
    /// The run's end, and the service's signature on it.
    pub checkpoint: (Checkpoint, Bytes),
}

/// Signs consecutive blocks, which must be committed.
pub fn runs_of(mut blocks: &[Block], signer: &Signer) -> Vec<Run> {
    let mut runs = Vec::new();
    while !blocks.is_empty() {
        let run = up_to(RUN_BYTES, blocks.iter().cloned());
        blocks = &blocks[run.len()..];
        runs.push(Run::sign(run, signer));
    }
    runs
}

impl Run {
    fn sign(blocks: Vec<Block>, signer: &Signer) -> Self {
        let mut body = Vec::with_capacity(blocks.iter().map(|block| 4 + block.encoded_len()).sum());
        for block in &blocks {
            body.extend_from_slice(&(block.encoded_len() as u32).to_be_bytes());
            block.encode(&mut body);
        }
        let (unpacked, last) = (body.len() as u64, &blocks[blocks.len() - 1]);
        // A damaged header is for the mirror to refuse, as it executes the block.
        let root = BlockHeader::peek(&last.signature).map_or(Hash([0; 32]), |it| it.root);
        let end = Checkpoint {
            seqno: last.last(),
            root,
        };
        let (term, index) = (Term(0), Index(0));
        let preface = Preface {
            checkpoint: (end, end.sign(&signer.key, signer.ledger, signer.epoch)),
            places: vec![(None, Vec::new(), EntryId { term, index }); blocks.len()],
            archived: None,
        };
        let preface = postcard::to_stdvec(&preface).expect("it has a postcard form");
        let body = with_preface(&preface, &pack(&body));
        let dispatch = Dispatch {
            ledger: signer.ledger,
            epoch: signer.epoch,
            first: blocks[0].first,
            last: last.last(),
            unpacked,
            bytes: body.len() as u64,
            hash: Hash(blake3::hash(&body).into()),
        };
        Self {
            signed: dispatch.sign(&signer.key),
            dispatch,
            body,
        }
    }

    /// Reads the blocks that follow a signed dispatch. Their length is under its signature.
    pub async fn receive(signed: Bytes, reader: &mut Reader, anchor: &Anchor) -> io::Result<Self> {
        let dispatch = Dispatch::verify(&signed, anchor).map_err(lie)?;
        let body = reader.body(dispatch.bytes as usize).await?;
        if blake3::hash(&body) != dispatch.hash.0 {
            return Err(lie(format!(
                "the blocks from seqno {} are not those signed for",
                dispatch.first
            )));
        }
        Ok(Self {
            dispatch,
            signed,
            body,
        })
    }

    pub async fn put(&self, writer: &mut Writer) -> io::Result<()> {
        writer
            .put(&Feed::Run(self.signed.clone()), &self.body)
            .await
    }

    /// The signer's epoch.
    pub fn epoch(&self) -> Epoch {
        self.dispatch.epoch
    }

    pub fn open(&self) -> io::Result<Opened> {
        let preface = preface(&self.body).ok_or_else(|| lie("a run lacks its preface"))?;
        let preface: Preface = postcard::from_bytes(preface).map_err(lie)?;
        Ok(Opened {
            blocks: self.blocks()?,
            checkpoint: preface.checkpoint,
        })
    }

    /// Whether it revokes a mirror, or cannot be read.
    pub fn may_revoke(&self) -> bool {
        let revokes = |block: &Block| {
            (block.records()).any(|record| leaf::kind(record) == Some(Kind::Change))
                && block.leaves().any(|it| revokes_mirror(&it))
        };
        (self.blocks().ok()).is_none_or(|blocks| blocks.iter().any(revokes))
    }

    pub fn blocks(&self) -> io::Result<Vec<Block>> {
        let mut rest = unpack(&self.body, self.dispatch.unpacked as usize)?;
        let next = || {
            let length = rest.try_get_u32().ok()? as usize;
            Some(Block::decode(rest.split_to(length.min(rest.len()))).map_err(lie))
        };
        std::iter::from_fn(next).collect()
    }
}

/// The feed goes by seqno, so it leaves out the entries that hold no transaction.
pub fn fed_block(entry: &Entry) -> Option<Block> {
    entry.block().filter(|block| block.count > 0).cloned()
}

impl Span for Block {
    fn first(&self) -> Seqno {
        self.first
    }

    fn last(&self) -> Seqno {
        Block::last(self)
    }

    fn bytes(&self) -> usize {
        self.signature.len() + self.records.len()
    }
}

impl Span for Run {
    fn first(&self) -> Seqno {
        self.dispatch.first
    }

    fn last(&self) -> Seqno {
        self.dispatch.last
    }

    fn bytes(&self) -> usize {
        self.body.len()
    }
}
