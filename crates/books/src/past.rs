//! The state at an earlier cut, kept without a copy of its balances.
//!
//! A replica serves a snapshot for as long as mirrors fetch it, while its ledger goes on. The
//! [`Shadow`](crate::Shadow) notes each balance that it overwrites meanwhile, and puts those back into
//! a copy of one chunk when that is asked for. So the cost follows the payments, not the accounts.

use std::sync::{Arc, Weak};

use bytes::Bytes;

use crate::state::accounts::{AccountNumber, Accounts, Chunk};
use crate::state::{CHUNK, Outline, PieceId, State};

/// A cut whose balances its shadow can give, for as long as this lives.
#[derive(Debug)]
pub struct Past {
    outline: Outline,
    /// Its chunks have no balances.
    rest: State,
}

impl Past {
    pub fn outline(&self) -> &Outline {
        &self.outline
    }

    /// [`State::piece`], for any but the balances.
    pub fn piece(&self, id: PieceId) -> Option<Bytes> {
        match id {
            PieceId::Balances(_) => None,
            _ => self.rest.piece(id),
        }
    }
}

/// The balances that have been overwritten since each [`Past`], oldest first.
#[derive(Clone, Default)]
pub(crate) struct Overwritten(Vec<Stretch>);

/// From one kept cut to the next.
#[derive(Clone)]
struct Stretch {
    since: Weak<Past>,
    /// For each chunk, slots with what they held. A slot's first mention is as of the cut.
    chunks: Vec<Vec<(u16, [u8; 8])>>,
}

impl Stretch {
    /// Takes in the stretch after it. However long a cut is kept, each account is noted once for it.
    fn join(&mut self, next: &mut Self) {
        let count = self.chunks.len().max(next.chunks.len());
        self.chunks.resize_with(count, Vec::new);
        for (own, later) in self.chunks.iter_mut().zip(&mut next.chunks) {
            own.append(later);
            own.sort_by_key(|(slot, _)| *slot);
            own.dedup_by_key(|(slot, _)| *slot);
        }
    }
}

impl Overwritten {
    /// From now on, every account's first change must be [noted](Self::note).
    pub fn keep(&mut self, state: &mut State) -> Arc<Past> {
        let outline = state.outline();
        let chunks = state.accounts.chunks.iter().map(|chunk| Chunk {
            terms: chunk.terms.clone(),
            balances: Default::default(),
            limits: chunk.limits.clone(),
        });
        let rest = State {
            frontier: state.frontier.clone(),
            format: state.format,
            time: state.time,
            links: state.links.clone(),
            directory: state.directory.clone(),
            accounts: Accounts {
                chunks: chunks.collect(),
            },
            channels: state.channels.clone(),
            holds: state.holds.clone(),
            days: state.days.clone(),
        };
        let past = Arc::new(Past { outline, rest });
        self.0.push(Stretch {
            since: Arc::downgrade(&past),
            chunks: Vec::new(),
        });
        past
    }

    #[inline]
    pub fn note(&mut self, account: AccountNumber, before: i64) {
        if let Some(Stretch { chunks, .. }) = self.0.last_mut() {
            let (chunk, slot) = account.place();
            if chunk >= chunks.len() {
                chunks.resize_with(chunk + 1, Vec::new);
            }
            chunks[chunk].push((slot as u16, before.to_le_bytes()));
        }
    }

    /// Lets go of what only dropped cuts needed.
    pub fn tidy(&mut self) {
        let is_dropped = |stretch: &Stretch| stretch.since.strong_count() == 0;
        let unneeded = self.0.iter().take_while(|it| is_dropped(it)).count();
        self.0.drain(..unneeded);
        (self.0).dedup_by(|next, before| is_dropped(next).then(|| before.join(next)).is_some());
    }

    pub fn balances(&self, now: &State, past: &Arc<Past>, index: usize) -> Option<Bytes> {
        let is_its = |stretch: &Stretch| stretch.since.as_ptr() == Arc::as_ptr(past);
        let since = &self.0[self.0.iter().position(is_its)?..];
        let count = past.rest.accounts.chunks.get(index)?.len();
        let column = &now.accounts.chunks[index].balances;
        let mut values = Vec::from_iter((0..count).map(|slot| column.get(slot).to_le_bytes()));
        let noted = since.iter().filter_map(|it| it.chunks.get(index)).flatten();
        for (slot, before) in noted.rev() {
            if let Some(value) = values.get_mut(usize::from(*slot)) {
                *value = *before;
            }
        }
        Some(values.into_flattened().into())
    }
}

const _: () = assert!(CHUNK <= 1 << u16::BITS);
