//! From stored bytes back to a state.
//!
//! The only way out of [`Unverified`] is a comparison with proven evidence, so no state that came
//! from a snapshot can be read before it is verified.

use std::sync::Arc;

use bytes::Bytes;
use kedge_trust::merkle::Frontier;
use kedge_trust::{Format, Hash, Link, ProvenEvidence, Seqno, Time};

use super::accounts::{BalanceColumn, Chunk};
use super::channels::Bucket;
use super::day::OpenDay;
use super::holds::Pile;
use super::limits::LimitColumn;
use super::lineage::ListItems;
use super::terms::TermsColumn;
use super::{Delta, FullTerms, PieceEntry, PieceId, State, StateError, expect_seqno, links};
use crate::directory::{BankNumber, Directory};
use crate::wire::{self, Malformed};

/// One piece, parsed and hashed. That is most of the work of loading, so do it on the threads
/// that fetch.
#[derive(Clone, Debug)]
pub struct Piece {
    entry: PieceEntry,
    content: Content,
}

#[derive(Clone, Debug)]
enum Content {
    Directory(Arc<Directory>),
    Channels(BankNumber, Bucket),
    Accounts(u32, TermsColumn),
    Balances(u32, BalanceColumn),
    Clock((Format, Time)),
    Links(Arc<Vec<Link>>),
    Limits(u32, LimitColumn),
    Lineage(ListItems),
    Holds(u8, Pile),
    Day(Arc<OpenDay>),
}

impl Piece {
    pub fn decode(id: PieceId, bytes: Bytes) -> Result<Self, Malformed> {
        let size = bytes
            .len()
            .try_into()
            .map_err(|_| Malformed("a piece is too large"))?;
        let hash = wire::blake3(&bytes);
        let content = match id {
            PieceId::Directory => Content::Directory(Directory::decode(&bytes)?.into()),
            PieceId::Channels(bank) => {
                let bank = bank
                    .try_into()
                    .map_err(|_| Malformed("a bank's number is out of range"))?;
                Content::Channels(BankNumber(bank), Bucket::from_piece(&bytes)?)
            }
            PieceId::Accounts(index) => {
                Content::Accounts(index, TermsColumn::from_piece(&bytes, hash)?)
            }
            PieceId::Balances(index) => {
                Content::Balances(index, BalanceColumn::from_piece(&bytes, hash)?)
            }
            PieceId::Clock => Content::Clock(wire::unpack(&bytes, "the clock is unreadable")?),
            PieceId::Links => Content::Links(links::decode(&bytes)?),
            PieceId::Lineage(list, page) => {
                Content::Lineage(ListItems::of_page(list, page, &bytes)?)
            }
            PieceId::Limits(index) => Content::Limits(index, LimitColumn::from_piece(&bytes)?),
            PieceId::Day => Content::Day(OpenDay::decode(&bytes)?),
            PieceId::Holds(pile) => Content::Holds(pile, Pile::from_piece(pile, &bytes)?),
        };
        Ok(Self {
            entry: PieceEntry { id, size, hash },
            content,
        })
    }

    /// Its id, size and hash as found, to compare with an outline's.
    pub fn entry(&self) -> &PieceEntry {
        &self.entry
    }

    /// Its bytes again, if it is a piece of terms. A state that is made of it shares its memory.
    pub fn terms(&self) -> Option<Bytes> {
        match &self.content {
            Content::Accounts(_, terms) => Some(terms.since(0).into()),
            _ => None,
        }
    }

    pub fn hash(&self) -> Hash {
        self.entry.hash
    }
}

impl FullTerms {
    /// The piece that `entry` names, if it is among these terms of a state. It shares their memory.
    pub fn piece(&self, entry: &PieceEntry) -> Option<Piece> {
        let PieceId::Accounts(index) = entry.id else {
            return None;
        };
        let mut terms = self.chunks.get(index as usize)?.1.clone();
        (terms.summary() == (entry.size as usize, entry.hash)).then_some(Piece {
            entry: *entry,
            content: Content::Accounts(index, terms),
        })
    }
}

/// A state put together from bytes that nothing vouches for yet.
#[derive(Debug)]
pub struct Unverified(pub(super) State);

impl Unverified {
    /// Joins all of a state's pieces, given in any order.
    pub fn from_pieces(mut pieces: Vec<Piece>, frontier: Frontier) -> Result<Self, StateError> {
        const INCOMPLETE: Malformed = Malformed("the pieces do not make a whole state");
        pieces.sort_unstable_by_key(|piece| piece.entry.id);
        let distinct = pieces.is_sorted_by(|a, b| a.entry.id < b.entry.id);
        if !distinct || pieces.first().map(|piece| piece.entry.id) != Some(PieceId::Directory) {
            return Err(INCOMPLETE.into());
        }
        let mut state = State {
            frontier,
            ..State::empty()
        };
        let (chunks, mut pages) = (&mut state.accounts.chunks, Vec::new());
        for piece in pieces {
            match piece.content {
                Content::Directory(directory) => state.directory = directory,
                Content::Channels(bank, bucket) => _ = state.channels.buckets.insert(bank, bucket),
                Content::Accounts(index, terms) if index as usize == chunks.len() => {
                    chunks.push(Chunk {
                        terms,
                        ..Chunk::default()
                    });
                }
                Content::Clock(clock) => (state.format, state.time) = clock,
                Content::Lineage(page) => pages.push(page),
                Content::Holds(number, pile) => state.holds.set_pile(number, pile),
                Content::Day(day) => state.days.open = Some(day),
                Content::Links(links) => state.links = links,
                Content::Limits(index, limits) => {
                    chunks.get_mut(index as usize).ok_or(INCOMPLETE)?.limits = limits;
                }
                Content::Accounts(..) => return Err(INCOMPLETE.into()),
                Content::Balances(index, balances) => {
                    chunks.get_mut(index as usize).ok_or(INCOMPLETE)?.balances = balances;
                }
            }
        }
        state.append(pages)?;
        state.accounts.check_dense()?;
        state.check_holds()?;
        state.check_day()?;
        Ok(Self(state))
    }

    pub fn seqno(&self) -> Seqno {
        self.0.seqno()
    }

    /// Moves on over consecutive deltas. `end` is the tree at the end of the last.
    pub fn apply_all(mut self, deltas: &[Delta], end: Frontier) -> Result<Self, StateError> {
        self.0.apply_all(deltas, end)?;
        Ok(self)
    }

    /// Releases the state, if it is the one that the ledger's evidence describes.
    pub fn verify(mut self, evidence: &ProvenEvidence) -> Result<State, StateError> {
        self.0.check(evidence)?;
        Ok(self.0)
    }
}

/// Forgets that a state was verified, so that deltas of unknown worth can be tried on it.
impl From<State> for Unverified {
    fn from(state: State) -> Self {
        Self(state)
    }
}

impl State {
    /// Checks that this is the state that the ledger's evidence describes.
    pub fn check(&mut self, evidence: &ProvenEvidence) -> Result<(), StateError> {
        let (seqno, expected) = (evidence.seqno, evidence.state);
        expect_seqno(seqno, self.seqno())?;
        let found = self.digest();
        (found == expected)
            .then_some(())
            .ok_or(StateError::WrongDigest {
                seqno,
                expected,
                found,
            })
    }
}
