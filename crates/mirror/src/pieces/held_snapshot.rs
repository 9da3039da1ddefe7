//! One snapshot as a node holds it, whole or in part. Every byte in it has been verified.

use std::sync::Arc;

use bytes::Bytes;
use kedge_books::{Outline, Past, Piece, PieceEntry, PieceId, State, StateError, Unverified};
use kedge_store::snapshot::PieceFile;
use kedge_tasks::watch;
use kedge_trust::{Anchor, Hash, ProvenEvidence, Receipt, Seqno};
use parking_lot::RwLock;

use super::PieceNumber;
use crate::packing::{largest, pack, unpack};
use crate::wire::Offer;

/// Why an offered snapshot is not to be believed.
#[derive(Debug, thiserror::Error)]
pub enum Unproven {
    #[error(transparent)]
    Receipt(#[from] kedge_trust::Error),
    #[error("the receipt is not for snapshot evidence")]
    NotEvidence,
    #[error("the outline does not have the digest that the ledger records for seqno {0}")]
    Outline(Seqno),
}

/// The evidence that `receipt` proves under the anchor.
pub fn proven_evidence(receipt: &[u8], anchor: &Anchor) -> Result<ProvenEvidence, Unproven> {
    Receipt::from_bytes(receipt)?
        .verify(anchor, None)?
        .evidence()
        .ok_or(Unproven::NotEvidence)
}

enum Content {
    Fetched(RwLock<Vec<Option<HeldPiece>>>),
    State(State),
    /// All but the balances, which the replica's ledger gives.
    Past(Arc<Past>),
}

#[derive(Clone)]
struct HeldPiece {
    /// `None` once it is shed.
    form: Option<Form>,
    /// A piece of terms, which takes no memory beside the state's own.
    shared: Option<Piece>,
}

#[derive(Clone)]
pub enum Form {
    Plain(Bytes),
    Packed(Bytes),
}

pub struct HeldSnapshot {
    offer: Offer,
    outline: Outline,
    digest: Hash,
    bytes: u64,
    content: Content,
    /// The pieces held, in the order of their arrival.
    arrivals: watch::Sender<Vec<PieceNumber>>,
}

/// A snapshot to be fetched, whose outline the ledger's evidence vouches for.
pub struct Verified {
    pub held_snapshot: Arc<HeldSnapshot>,
    pub evidence: ProvenEvidence,
}

impl Verified {
    pub fn check(offer: Offer, anchor: &Anchor) -> Result<Self, Unproven> {
        let evidence = proven_evidence(&offer.receipt, anchor)?;
        let outline = Outline::decode(&offer.outline)
            .ok()
            .filter(|outline| outline.digest() == evidence.state);
        let outline = outline.ok_or(Unproven::Outline(evidence.seqno))?;
        let content = Content::Fetched(RwLock::new(vec![None; outline.pieces.len()]));
        Ok(Self {
            held_snapshot: Arc::new(HeldSnapshot::new(
                offer.receipt,
                outline,
                content,
                Vec::new(),
            )),
            evidence,
        })
    }

    /// Joins the pieces, and checks the result as a replica checks a snapshot from its disk.
    pub fn load(self, pieces: Vec<Piece>) -> Result<State, StateError> {
        Unverified::from_pieces(pieces, self.held_snapshot.outline.frontier.clone())?
            .verify(&self.evidence)
    }
}

impl HeldSnapshot {
    /// `receipt` is for the evidence of `state`.
    pub fn of_state(receipt: Bytes, mut state: State) -> Self {
        let outline = state.outline();
        let all = (0..outline.pieces.len()).collect();
        Self::new(receipt, outline, Content::State(state), all)
    }

    /// `receipt` is for the evidence of `past`.
    pub fn of_past(receipt: Bytes, past: Arc<Past>) -> Self {
        let outline = past.outline().clone();
        let all = (0..outline.pieces.len()).collect();
        Self::new(receipt, outline, Content::Past(past), all)
    }

    fn new(receipt: Bytes, outline: Outline, content: Content, held: Vec<PieceNumber>) -> Self {
        Self {
            offer: Offer {
                receipt,
                outline: outline.encode().into(),
            },
            digest: outline.digest(),
            bytes: outline.size(),
            outline,
            content,
            arrivals: watch::Sender::new(held),
        }
    }

    pub fn offer(&self) -> &Offer {
        &self.offer
    }

    pub fn outline(&self) -> &Outline {
        &self.outline
    }

    pub fn seqno(&self) -> Seqno {
        self.outline.frontier.seqno()
    }

    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// How many pieces the whole snapshot has.
    pub fn len(&self) -> usize {
        self.outline.pieces.len()
    }

    /// The size of the whole snapshot.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn bytes_held(&self) -> u64 {
        self.arrivals
            .borrow()
            .iter()
            .filter_map(|&number| self.size(number))
            .sum()
    }

    pub fn is_complete(&self) -> bool {
        self.arrivals.borrow().len() == self.len()
    }

    pub fn could_have(&self, pieces: &[PieceNumber]) -> bool {
        pieces.len() <= self.len() && pieces.iter().all(|&number| number < self.len())
    }

    pub fn could_pack_into(&self, number: PieceNumber, size: usize) -> bool {
        self.entry(number)
            .is_some_and(|entry| size <= largest(entry.size as usize))
    }

    pub fn size(&self, number: PieceNumber) -> Option<u64> {
        self.entry(number).map(|entry| entry.size.into())
    }

    fn entry(&self, number: PieceNumber) -> Option<&PieceEntry> {
        self.outline.pieces.get(number)
    }

    pub fn arrivals(&self) -> watch::Receiver<Vec<PieceNumber>> {
        self.arrivals.subscribe()
    }

    fn form(&self, number: PieceNumber) -> Option<Form> {
        match &self.content {
            Content::Fetched(pieces) => {
                let HeldPiece { form, shared } = pieces.read().get(number)?.clone()?;
                form.or_else(|| shared?.terms().map(Form::Plain))
            }
            Content::State(state) => state.piece(self.entry(number)?.id).map(Form::Plain),
            Content::Past(past) => past.piece(self.entry(number)?.id).map(Form::Plain),
        }
    }

    fn plain(&self, number: PieceNumber, form: Form) -> Option<Bytes> {
        match form {
            Form::Plain(bytes) => Some(bytes),
            Form::Packed(packed) => unpack(&packed, self.entry(number)?.size as usize).ok(),
        }
    }

    /// A piece's canonical bytes, for the disk.
    pub fn piece(&self, number: PieceNumber) -> Option<Bytes> {
        self.plain(number, self.form(number)?)
    }

    /// A piece as it travels. Blocks.
    pub fn packed(&self, number: PieceNumber) -> Option<Bytes> {
        Some(match self.form(number)? {
            Form::Packed(packed) => packed,
            Form::Plain(bytes) => pack(&bytes),
        })
    }

    /// The same, if it is still here as it came.
    pub fn as_received(&self, number: PieceNumber) -> Option<Bytes> {
        let Content::Fetched(pieces) = &self.content else {
            return None;
        };
        match &pieces.read().get(number)?.as_ref()?.form {
            Some(Form::Packed(packed)) => Some(packed.clone()),
            _ => None,
        }
    }

    /// The cut and the chunk to ask the replica's ledger for, if only that can give the piece.
    pub fn in_ledger(&self, number: PieceNumber) -> Option<(Arc<Past>, u32)> {
        match (&self.content, self.entry(number)?.id) {
            (Content::Past(past), PieceId::Balances(chunk)) => Some((past.clone(), chunk)),
            _ => None,
        }
    }

    /// `None` unless `form` holds that piece of this snapshot.
    pub fn check(&self, number: PieceNumber, form: Form) -> Option<Checked> {
        let (entry, bytes) = (self.entry(number)?, self.plain(number, form.clone())?);
        let piece = Piece::decode(entry.id, bytes.clone())
            .ok()
            .filter(|piece| piece.entry() == entry)?;
        Some(Checked {
            number,
            form,
            bytes,
            piece,
        })
    }

    /// Makes a piece available to peers, and returns it for [`Verified::load`].
    pub fn insert(&self, checked: Checked) -> Piece {
        let Checked {
            number,
            form,
            piece,
            ..
        } = checked;
        let shared = matches!(piece.entry().id, PieceId::Accounts(_)).then(|| piece.clone());
        let form = Some(form);
        if let Content::Fetched(pieces) = &self.content
            && pieces.write()[number]
                .replace(HeldPiece { form, shared })
                .is_none()
        {
            self.arrivals.send_modify(|held| held.push(number));
        }
        piece
    }

    /// Frees a piece's packed copy, if it can be packed again from the state's own bytes.
    pub fn shed(&self, number: PieceNumber) {
        if let Content::Fetched(pieces) = &self.content
            && let Some(kept) = &mut pieces.write()[number]
            && kept.shared.is_some()
        {
            kept.form = None;
        }
    }
}

/// A piece that matches its snapshot's outline.
pub struct Checked {
    number: PieceNumber,
    form: Form,
    bytes: Bytes,
    piece: Piece,
}

impl Checked {
    pub fn number(&self) -> PieceNumber {
        self.number
    }

    /// The file that keeps the piece, and its content.
    pub fn file(&self) -> (PieceFile, Bytes) {
        let PieceEntry { hash, size, .. } = *self.piece.entry();
        (PieceFile { hash, length: size }, self.bytes.clone())
    }
}
