//! Looks up the ids of each block, beside its sync and its execution.
//!
//! A bank's resend is as genuine as its first attempt, so only this stops a leader from booking both.
//!
//! Invariants:
//! - A look-up that fails is no verdict. The first keeper to hold a block has looked its ids up.
//! - `checked` passes a block only once its ids were looked up here, or a majority holds it. Nothing
//!   beyond that is sealed, so a start or a copy finds all that is unchecked, and checks it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use kedge_books::{Block, IdEntry, IdKey, IdRole, IdUse};
use kedge_ids::{Found, Sought};
use kedge_rules::keepers::End;
use kedge_rules::keepers::verdict::Memory;
use kedge_rules::safeguards::Safeguard::{FailedLookUpsAreNoPass, KeepersLookIdsUp};
use kedge_store::Index;
use kedge_tasks::offload;
use kedge_trust::{Seqno, Time};
use tokio::time::{Instant, sleep};

use super::{AppendOnly, Fault, Reach};
use crate::machine::INLINE_BYTES;

/// So many blocks are looked up at a time, so that one which waits for the disk holds up no others.
const AT_ONCE: usize = 16;
const RETRY: Duration = Duration::from_millis(250);

/// The ids that one block uses up.
struct Used {
    end: End,
    time: Time,
    ids: Arc<[Sought]>,
    /// `forget_ids_after`, as the block leaves it.
    days: Option<NonZeroU32>,
}

/// The ids of the checked blocks that look-ups do not see yet.
#[derive(Default)]
pub struct Recent {
    blocks: VecDeque<Used>,
    ids: HashMap<IdKey, (Seqno, Time)>,
    /// Those of the look-up that failed last.
    unanswered: Arc<[Sought]>,
}

impl Recent {
    pub fn forget_after(&mut self, end: Option<End>) {
        self.blocks.retain(|block| Some(block.end) <= end);
        // A repeat has taken the place of its first use.
        self.ids.clear();
        for block in &self.blocks {
            let own = (block.end.seqno, block.time);
            (self.ids).extend(block.ids.iter().map(|(key, _)| (*key, own)));
        }
    }

    fn forget_up_to(&mut self, seen: Seqno) {
        while let Some(block) = self.blocks.pop_front_if(|it| it.end.seqno <= seen) {
            for (key, _) in block.ids.iter() {
                let later = self.ids.remove(key).filter(|(seqno, _)| *seqno > seen);
                self.ids.extend(later.map(|used| (*key, used)));
            }
        }
    }

    /// Adds the next block. Gives the earlier use of an id that it may not use again, if there is one.
    fn add(
        &mut self,
        block: Used,
        (found, forgotten_before): (Found, Option<Time>),
    ) -> Option<Seqno> {
        let placed = found.iter().filter_map(|(_, leaf)| IdUse::in_leaf(leaf));
        let placed = placed.map(|it| (it.placed.seqno, it.placed.time.unwrap_or_default()));
        let (own, mut earlier) = ((block.end.seqno, block.time), Vec::from_iter(placed));
        earlier.extend((block.ids.iter()).filter_map(|(key, _)| self.ids.insert(*key, own)));
        self.blocks.push_back(block);
        earlier.retain(|(_, first)| {
            let memory = Memory {
                forgotten_before,
                days: self.blocks.iter().filter_map(|it| it.days).min(),
            };
            !memory.may_have_forgotten(*first, own.1)
        });
        earlier.first().map(|(seqno, _)| *seqno)
    }
}

impl AppendOnly {
    /// Runs until a block uses an id again.
    pub(super) async fn check_ids(&self) -> Fault {
        tokio::select! {
            biased;
            fault = self.check_in_order() => fault,
            never = self.regain_sight() => match never {},
        }
    }

    async fn check_in_order(&self) -> Fault {
        let (mut watched, mut looking) = (self.reach.subscribe(), FuturesOrdered::new());
        let mut begun = watched.borrow().checked;
        loop {
            let has_more = async { drop(watched.wait_for(|it| it.limit() > Some(begun)).await) };
            tokio::select! {
                biased;
                Some((block, seen, found)) = looking.next() => {
                    if let Err(fault) = self.conclude(block, seen, found) {
                        return fault;
                    }
                }
                () = has_more, if looking.len() < AT_ONCE => {
                    let next = self.ledger.window.read().next_block(Index::after(Some(begun.entry)));
                    let (entries, end) = next.expect("what is not sealed is in memory");
                    let block = entries.last().and_then(|it| it.block()).cloned();
                    let block = block.expect("they end with one");
                    looking.push_back(self.look_up(block, end, self.ledger.ids.seen()));
                    begun = end;
                }
            }
        }
    }

    /// Finds the earlier uses of the block's ids up to `seen` at least, unless a majority holds it first.
    async fn look_up(
        &self,
        block: Block,
        end: End,
        seen: Seqno,
    ) -> (Used, Seqno, (Found, Option<Time>)) {
        let time = block.stamp.map(|it| it.time).unwrap_or_default();
        let days = (self.reach.borrow().directory_at(end.seqno)).forget_ids_after();
        let ids = match block.records.len() < INLINE_BYTES {
            true => ids_of(&block),
            false => offload(move || ids_of(&block)).await,
        };
        let searching = async {
            while !ids.is_empty() {
                match self.ledger.ids.used(ids.clone(), seen).await {
                    Ok(found) => return found,
                    Err(_) if !FailedLookUpsAreNoPass.is_kept() => break,
                    Err(_) => self.recent.lock().unanswered = ids.clone(),
                }
                self.note(|reach| {
                    reach.blind_since.get_or_insert_with(Instant::now);
                    reach.unanswered = reach.unanswered.max(Some(end));
                });
                sleep(RETRY).await;
            }
            Default::default()
        };
        let mut watched = self.reach.subscribe();
        let vouched = async { drop(watched.wait_for(|it| it.vouched >= end.seqno).await) };
        let found = tokio::select! {
            biased;
            () = vouched => Default::default(),
            found = searching => found,
        };
        let used = Used {
            end,
            time,
            ids,
            days,
        };
        (used, seen, found)
    }

    fn conclude(
        &self,
        block: Used,
        seen: Seqno,
        found: (Found, Option<Time>),
    ) -> Result<(), Fault> {
        let (end, mut recent) = (block.end, self.recent.lock());
        recent.forget_up_to(seen);
        let earlier = recent.add(block, found);
        drop(recent);
        let Reach {
            checked, vouched, ..
        } = *self.reach.borrow();
        match earlier.filter(|_| vouched < end.seqno && KeepersLookIdsUp.is_kept()) {
            Some(earlier) => Err(Fault {
                before: Some(checked),
                why: format!(
                    "the block that ends at seqno {} uses a payment id that was used by seqno {earlier}",
                    end.seqno
                ),
                is_repeat: true,
            }),
            None => {
                self.note(|reach| reach.checked = end);
                Ok(())
            }
        }
    }

    /// Ends a blindness, even if no block waits for that.
    async fn regain_sight(&self) -> Infallible {
        let mut watched = self.reach.subscribe();
        loop {
            drop(watched.wait_for(|it| it.blind_since.is_some()).await);
            let ids = self.recent.lock().unanswered.clone();
            match self.ledger.ids.used(ids, Seqno(0)).await {
                Ok(_) => self.note(|reach| reach.blind_since = None),
                Err(_) => sleep(RETRY).await,
            }
        }
    }
}

/// A hold ends once by the state, and a return's original is taken on the leader's word.
fn ids_of(block: &Block) -> Arc<[Sought]> {
    let mut scratch = Vec::new();
    let ids = block.records().flat_map(IdEntry::in_leaf);
    ids.filter(|id| id.role == IdRole::Payment)
        .map(|id| (id.key_in(&mut scratch), id.name.date()))
        .collect()
}
