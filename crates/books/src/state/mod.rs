//! What the ledger adds up to at one seqno.
//!
//! A state is cut into canonical pieces that depend on its content alone, never on the path by
//! which it was reached. Each piece's hash is remembered until the piece changes.

pub(crate) mod accounts;
pub(crate) mod channels;
pub(crate) mod day;
mod day_sums;
pub(crate) mod delta;
pub(crate) mod holds;
pub(crate) mod limits;
mod lineage;
mod links;
mod load;
mod outline;
mod packed;
pub(crate) mod short_id;
mod slice;
pub(crate) mod terms;
mod trace;

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use kedge_trust::merkle::Frontier;
use kedge_trust::{Format, Hash, Link, Seqno, Time};
use rayon::prelude::*;

pub use self::delta::Delta;
pub use self::lineage::List;
pub use self::load::{Piece, Unverified};
pub use self::outline::{Outline, PieceEntry, PieceId};
pub use self::slice::{FullTerms, Part, Slice};
pub use self::trace::Trace;

use self::accounts::Accounts;
use self::channels::Channels;
use self::day::Days;
use self::holds::Holds;
use crate::directory::{BankNumber, Directory};
use crate::wire::{self, Malformed};

/// Accounts in a chunk: its balances, 128 KiB, stay in one core's cache while deltas are applied.
pub(crate) const CHUNK: usize = 16_384;

/// Why pieces or deltas did not make the state that was expected of them.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("expected something that starts or ends at seqno {expected}, and found seqno {found}")]
    OutOfPlace { expected: Seqno, found: Seqno },
    #[error(
        "the state at seqno {seqno} has the digest {found}, and the ledger's evidence says {expected}"
    )]
    WrongDigest {
        seqno: Seqno,
        expected: Hash,
        found: Hash,
    },
}

/// Accounts, channels, open holds, the business day, the directory and the tree's frontier.
///
/// A clone shares the accounts' terms, which are most of the bytes, and copies the balances.
#[derive(Clone)]
pub struct State {
    pub(crate) frontier: Frontier,
    pub(crate) format: Format,
    pub(crate) time: Time,
    /// Every recovery's link, oldest first. Empty in format 1.
    pub(crate) links: Arc<Vec<Link>>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) accounts: Accounts,
    pub(crate) channels: Channels,
    pub(crate) holds: Holds,
    pub(crate) days: Days,
}

impl State {
    /// The state before genesis, for following a ledger: its first block says which format it is in.
    pub fn empty() -> Self {
        Self::new(Format::V1)
    }

    /// The state before genesis, for beginning a ledger in `format`.
    pub fn new(format: Format) -> Self {
        let mut state = Self {
            format,
            time: Time::UNSET,
            links: Arc::default(),
            frontier: Frontier::default(),
            directory: Arc::default(),
            accounts: Accounts::default(),
            channels: Channels::default(),
            holds: Holds::default(),
            days: Days::default(),
        };
        state.turn_on(format);
        state
    }

    /// Goes on in `format`. Format 5 begins with nobody required to sign.
    pub(crate) fn turn_on(&mut self, format: Format) {
        if format >= Format::V5 && self.directory.signing.is_none() {
            Arc::make_mut(&mut self.directory).signing = Some(Default::default());
        }
        self.format = format;
    }

    /// The last transaction that it reflects.
    pub fn seqno(&self) -> Seqno {
        self.frontier.seqno()
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    /// The format in which the ledger goes on from here.
    pub fn format(&self) -> Format {
        self.format
    }

    /// The time of the last transaction.
    pub fn time(&self) -> Time {
        self.time
    }

    /// Every recovery's link, oldest first. Empty in format 1.
    pub fn links(&self) -> &[Link] {
        &self.links
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn account_count(&self) -> usize {
        self.accounts.len()
    }

    /// Every account's id and balance, in the order of their opening.
    pub fn balances(&self) -> impl Iterator<Item = (Cow<'_, str>, i64)> {
        self.accounts.chunks.iter().flat_map(|chunk| {
            (0..chunk.len()).map(|slot| {
                (
                    Cow::Owned(
                        String::from_utf8_lossy(&chunk.terms.id(slot).to_vec()).into_owned(),
                    ),
                    chunk.balances.get(slot),
                )
            })
        })
    }

    /// Lists the pieces, hashing in parallel those that changed since the last call.
    pub fn outline(&mut self) -> Outline {
        let limits = (0..self.accounts.chunks.len() as u32).map(PieceId::Limits);
        let small = [
            PieceId::Directory,
            PieceId::Clock,
            PieceId::Links,
            PieceId::Day,
        ];
        let pages = self
            .pages()
            .map(|(list, page)| PieceId::Lineage(list, page));
        let mut pieces: Vec<_> = (small.into_iter().chain(limits).chain(pages))
            .filter_map(|id| Some((id, self.piece(id)?)))
            .map(|(id, piece)| PieceEntry::new(id, piece.len(), wire::blake3(&piece)))
            .collect();
        for (bank, bucket) in &mut self.channels.buckets {
            let (size, hash) = bucket.summary();
            pieces.push(PieceEntry::new(
                PieceId::Channels(bank.0.into()),
                size,
                hash,
            ));
        }
        let chunks = self
            .accounts
            .chunks
            .par_iter_mut()
            .enumerate()
            .with_min_len(2);
        pieces.par_extend(chunks.flat_map_iter(|(index, chunk)| {
            let (size, hash) = chunk.terms.summary();
            [
                PieceEntry::new(PieceId::Accounts(index as u32), size, hash),
                PieceEntry::new(
                    PieceId::Balances(index as u32),
                    chunk.balances.bytes().len(),
                    chunk.balances.hash(),
                ),
            ]
        }));
        pieces.extend(self.holds.entries());
        pieces.sort_unstable_by_key(|piece| piece.id);
        Outline {
            frontier: self.frontier.clone(),
            pieces,
        }
    }

    /// The state digest: the hash of the outline.
    pub fn digest(&mut self) -> Hash {
        self.outline().digest()
    }

    /// The canonical bytes of a piece, if the state has it.
    pub fn piece(&self, id: PieceId) -> Option<Bytes> {
        let chunk = |index: u32| self.accounts.chunks.get(index as usize);
        Some(match id {
            PieceId::Directory => self.directory.encode(self.format).into(),
            PieceId::Channels(bank) => self
                .channels
                .buckets
                .get(&BankNumber(bank.try_into().ok()?))?
                .encode()
                .into(),
            PieceId::Accounts(index) => chunk(index)?.terms.since(0).into(),
            PieceId::Balances(index) => Bytes::copy_from_slice(chunk(index)?.balances.bytes()),
            PieceId::Clock if self.format == Format::V1 => return None,
            PieceId::Clock => wire::pack(&(self.format, self.time)).into(),
            PieceId::Links if self.links.is_empty() || self.format >= Format::V3 => return None,
            PieceId::Lineage(list, page) => self.page(list, page)?.into(),
            PieceId::Links => links::encode(&self.links).into(),
            PieceId::Limits(index) if chunk(index)?.limits.is_empty() => return None,
            PieceId::Limits(index) => chunk(index)?.limits.encode().into(),
            PieceId::Day => wire::pack(self.days.open.as_ref()?).into(),
            PieceId::Holds(pile) => Some(self.holds.piece(pile))
                .filter(|it| !it.is_empty())?
                .into(),
        })
    }

    /// [`State::apply_all`] for one delta.
    pub fn apply(&mut self, delta: &Delta, end: Frontier) -> Result<(), StateError> {
        self.apply_all(std::slice::from_ref(delta), end)
    }

    /// Moves on over consecutive deltas, each chunk of accounts on its own thread. `end` is the
    /// tree at the end of the last.
    ///
    /// The caller has checked each delta's hash against proven evidence; for deltas that nothing
    /// vouches for, use [`Unverified`]. [`StateError::OutOfPlace`] changes nothing. After any
    /// other error the state is spoilt and must be dropped.
    pub fn apply_all(&mut self, deltas: &[Delta], end: Frontier) -> Result<(), StateError> {
        expect_consecutive(self.seqno(), deltas, end.seqno())?;
        delta::apply_all(self, deltas, &[], Vec::new())?;
        self.frontier = end;
        Ok(())
    }
}

impl std::fmt::Debug for State {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "State(seqno {}, {} accounts)",
            self.seqno(),
            self.account_count()
        )
    }
}

fn expect_consecutive(mut reached: Seqno, deltas: &[Delta], end: Seqno) -> Result<(), StateError> {
    for delta in deltas {
        expect_seqno(reached, delta.after())?;
        reached = delta.seqno();
    }
    expect_seqno(reached, end)
}

fn expect_seqno(expected: Seqno, found: Seqno) -> Result<(), StateError> {
    (expected == found)
        .then_some(())
        .ok_or(StateError::OutOfPlace { expected, found })
}
