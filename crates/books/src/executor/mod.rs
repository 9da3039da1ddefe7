//! The one engine that leaders, followers, mirrors and restores all run.
//!
//! Blocks are executed ahead of their commit and kept in a queue with their journals: the newest
//! can be rolled back, the oldest committed, and a [`View`] sees none of them.

mod bulk;
mod credit;
mod day;
mod divergence;
mod execute;
mod format;
mod holds;
mod ids;
mod index;
mod recent;
mod replay;
mod rules;
mod table;
mod tally;
mod together;
mod view;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use kedge_trust::leaf::{self, Kind};
use kedge_trust::merkle::{CompactRange, Frontier};
use kedge_trust::{BlockHeader, Epoch, Hash, LedgerId, Receipt, Seqno, ServiceKey, Term, Time};

pub use self::divergence::Divergence;
pub use self::ids::AccountIds;
pub use self::tally::Tally;
pub use self::view::{DayTotals, View};
pub use format::BORDER;

use self::execute::Place;
use self::holds::HoldIndex;
use self::recent::RecentIds;
use self::rules::IndexedState;
use crate::block::{Block, HashedBlock};
use crate::effects::Effects;
use crate::orders::{self, Demands};
use crate::request::{Reply, Request};
use crate::stamp::Stamp;
use crate::state::{Delta, State, StateError};

/// An identity's private key, with the place that it signs for.
#[derive(Clone)]
pub struct Signer {
    pub key: Arc<ServiceKey>,
    pub ledger: LedgerId,
    pub epoch: Epoch,
}

impl Signer {
    /// Signs a receipt for `leaf`, whose proof under the committed `root` of `size` leaves is `path`.
    pub fn receipt(&self, size: Seqno, root: Hash, leaf: &[u8], path: Vec<Hash>) -> Receipt {
        Receipt::sign(&self.key, self.ledger, self.epoch, size, root, leaf, path)
    }
}

/// What a replay makes of [`Block::closes`], which nothing signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closing {
    /// It must be what executing the block gives.
    Checked,
    /// It is replaced by that.
    Derived,
}

/// What a replay makes of the signatures of banks' orders. All else about an order is checked either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signatures {
    Checked,
    /// They were checked before: on another thread, or when the block was first judged.
    Presumed,
}

/// A block with all that executing it produced.
#[derive(Clone, Debug)]
pub struct Committed {
    pub block: Block,
    pub leaf_hashes: Vec<Hash>,
    /// The subtree hashes of the block's part of each [`crate::TILE`].
    pub tiles: Vec<CompactRange>,
    pub effects: Effects,
}

impl Committed {
    /// The names of the banks that may read some payment in the block.
    pub fn banks(&self) -> impl Iterator<Item = &str> {
        self.effects.banks()
    }

    /// The block's leaves of evidence. Most blocks are known to have none, and are not read.
    pub fn evidence(&self) -> impl Iterator<Item = Bytes> {
        let records = self.effects.has_records.then(|| self.block.records());
        records
            .into_iter()
            .flatten()
            .filter(|record| leaf::kind(record) == Some(Kind::Evidence))
            .filter_map(|record| self.block.leaf(leaf::seqno(record)?))
    }

    /// The tree after the block.
    pub fn frontier(&self) -> &Frontier {
        &self.effects.frontier
    }
}

/// A state that executes blocks.
#[derive(Clone)]
pub struct Executor {
    books: IndexedState,
    recent: Box<RecentIds>,
    /// Oldest first.
    uncommitted: VecDeque<Committed>,
    /// The last cut among committed blocks.
    cut: Seqno,
    /// No committed block after this seqno changes an account's limits or the directory.
    changed: Seqno,
    /// Corruption that the next journal is to carry.
    #[cfg(feature = "faults")]
    corrupted: Vec<crate::state::accounts::AccountNumber>,
}

impl Executor {
    /// Starts from the state at a cut, and indexes its accounts in parallel.
    pub fn new(state: State) -> Self {
        Self {
            cut: state.seqno(),
            changed: state.seqno(),
            recent: RecentIds::after(state.seqno()).into(),
            books: IndexedState::new(state),
            uncommitted: VecDeque::new(),
            #[cfg(feature = "faults")]
            corrupted: Vec::new(),
        }
    }

    /// The last seqno executed, committed or not.
    pub fn tip(&self) -> Seqno {
        self.books.state.seqno()
    }

    /// How many blocks are executed and not yet committed.
    pub fn uncommitted(&self) -> usize {
        self.uncommitted.len()
    }

    pub fn committed(&self) -> View<'_> {
        View {
            books: &self.books,
            uncommitted: &self.uncommitted,
        }
    }

    /// The state at the tip, uncommitted blocks included. Callers are answered from
    /// [`Executor::committed`] instead.
    pub fn state(&self) -> &State {
        &self.books.state
    }

    pub fn into_state(self) -> State {
        self.books.state
    }

    /// The state digest at the tip.
    pub fn digest(&mut self) -> Hash {
        self.books.state.digest()
    }

    /// [`Executor::execute_stamped`] with no clock and no randomness, as for an opening: the block
    /// repeats the time before it, and its secret follows from the signer's key.
    pub fn execute(
        &mut self,
        requests: &[Request],
        signer: &Signer,
        term: Term,
    ) -> (Block, Vec<Reply>) {
        let place = crate::wire::pack(&("kedge block secret", term, self.tip()));
        let stamp = Stamp {
            time: self.books.state.time,
            secret: signer.key.derive_secret(&place),
        };
        self.execute_stamped(requests, signer, term, stamp)
    }

    /// Executes `requests` in order as one signed, uncommitted block, with a reply to each. If the
    /// time before it is later than the stamp's, the block repeats that. Format 1 has no use for a stamp.
    pub fn execute_stamped(
        &mut self,
        requests: &[Request],
        signer: &Signer,
        term: Term,
        stamp: Stamp,
    ) -> (Block, Vec<Reply>) {
        let commit = self.committed().seqno();
        let mut effects = self.journal(requests.iter().map(Request::items).sum());
        let (mut block, replies) = execute::execute(
            (&mut self.books, &mut self.recent),
            requests,
            (stamp, signer),
            &mut effects,
        );
        let hashed = block.hashed();
        hashed.grow(&mut effects.frontier);
        let HashedBlock {
            leaf_hashes, tiles, ..
        } = hashed;
        let header = BlockHeader {
            ledger: signer.ledger,
            epoch: signer.epoch,
            term,
            size: block.last(),
            root: effects.frontier.root(),
            commit,
        };
        block.signature = header.sign(&signer.key);
        block.closes = self.closes(&block, term, &effects).cloned();
        self.push(Committed {
            block: block.clone(),
            leaf_hashes,
            tiles,
            effects,
        });
        (block, replies)
    }

    /// From when [`Request::Expire`] would end a hold.
    pub fn next_expiry(&mut self) -> Option<Time> {
        self.books.deadlines().next().map(|(expires, _)| expires)
    }

    /// Whether a block of that time should begin with [`Request::Expire`]. A backlog goes one block at a
    /// time, so that payments never queue behind all of it.
    pub fn is_expiry_due(&mut self, now: Time) -> bool {
        self.books.late_holds(now).next().is_some()
            && !(self.uncommitted.iter()).any(|block| block.effects.is_full_of_expiries)
    }

    /// From when a block, even one of no requests, would begin with the closing of a business day.
    pub fn next_closing(&self) -> Option<Time> {
        day::next_closing(&self.books.state)
    }

    /// How many holds cannot expire until their deciders have acknowledged a loss.
    pub fn waiting_holds(&mut self) -> usize {
        self.books.waiting_holds()
    }

    /// A seqno after which no block, committed or not, changes an account's limits or the directory.
    pub fn last_change(&self) -> Seqno {
        let last = (self.uncommitted.iter()).rfind(|executed| executed.effects.has_change());
        last.map_or(self.changed, |executed| executed.block.last())
    }

    /// Executes `request` at that time, and takes it back.
    pub fn try_out(&mut self, request: &Request, signer: &Signer, time: Time) -> crate::Trial {
        let mut effects = Effects::begin(&self.books.state, 0);
        let stamp = Stamp {
            time,
            secret: Default::default(),
        };
        let requests = std::slice::from_ref(request);
        let books = (&mut self.books, &mut RecentIds::default());
        let (_, replies) = execute::execute(books, requests, (stamp, signer), &mut effects);
        let trial = crate::Trial::of(&replies[0], &effects);
        self.books.undo(effects);
        trial
    }

    /// Executes another node's block, as uncommitted. Checks every order and outcome, the root in its
    /// header and where it closes a segment, but not who signed it. An error changes nothing.
    pub fn replay(&mut self, block: &Block) -> Result<(), Divergence> {
        self.replay_as(block, Signatures::Checked)
    }

    pub fn replay_as(&mut self, block: &Block, signatures: Signatures) -> Result<(), Divergence> {
        let checks = (Closing::Checked, signatures);
        self.replay_with((block, checks), block.is_large(), || block.hashed())
    }

    /// [`Executor::replay`] for a block that was hashed ahead, on another thread.
    pub fn replay_ahead(&mut self, hashed: HashedBlock<'_>) -> Result<(), Divergence> {
        self.replay_closing(hashed, (Closing::Checked, Signatures::Checked))
    }

    /// The same, with a choice of what becomes of a block that is wrong about its segment's end.
    pub fn replay_closing(
        &mut self,
        hashed: HashedBlock<'_>,
        checks: (Closing, Signatures),
    ) -> Result<(), Divergence> {
        self.replay_with((hashed.block, checks), false, || hashed)
    }

    fn replay_with<'a>(
        &mut self,
        (block, (closing, signatures)): (&'a Block, (Closing, Signatures)),
        at_once: bool,
        hash: impl FnOnce() -> HashedBlock<'a> + Send,
    ) -> Result<(), Divergence> {
        replay::expect_first(block, self.tip().next())?;
        let diverges = |detail: &str| Divergence::at(block.first, detail);
        let header = BlockHeader::peek(&block.signature)
            .map_err(|_| diverges("the block's header is unreadable"))?;
        let time = block.stamp.map(|it| it.time).unwrap_or_default();
        let demands = Demands::of(&self.books.state, header.ledger, time);
        let check = || {
            demands
                .as_ref()
                .map_or(Ok(()), |it| orders::check(block, it, signatures))
        };
        // The count is unchecked as yet, and every leaf takes two bytes at least.
        let mut effects = self.journal((block.count as usize).min(block.records.len() / 2));
        let place = Place {
            ledger: header.ledger,
            epoch: header.epoch,
            key: None,
        };
        // No leaf is executed unless its author has signed it. Otherwise any fault in executing
        // would be an intruder's to use, on every keeper at once.
        let mut settle = || {
            check().map_err(|(seqno, why)| Divergence::at(seqno, why))?;
            replay::replay(&mut self.books, (block, Some(place)), &mut effects)
        };
        let (settled, hashed) = match at_once {
            true => rayon::join(settle, hash),
            false => (settle(), hash()),
        };
        hashed.grow(&mut effects.frontier);
        let HashedBlock {
            leaf_hashes, tiles, ..
        } = hashed;
        let checked = settled.and_then(|()| {
            if header.size != block.last() || header.root != effects.frontier.root() {
                return Err(diverges("the block's header signs another tree"));
            }
            let closes = self.closes(block, header.term, &effects).cloned();
            if closing == Closing::Checked && block.closes != closes {
                return Err(diverges("the block is wrong about where its segment ends"));
            }
            Ok(closes)
        });
        match &checked {
            Ok(closes) => self.push(Committed {
                block: Block {
                    closes: closes.clone(),
                    ..block.clone()
                },
                leaf_hashes,
                tiles,
                effects,
            }),
            Err(_) => self.books.undo(effects),
        }
        checked.map(drop)
    }

    /// Executes a whole sealed segment, as committed, and stands at the cut that ends it. The
    /// caller has hashed the leaves and found that they lead to `end`. After an error the
    /// executor is spoilt and must be dropped.
    ///
    /// # Panics
    /// If any block is uncommitted.
    pub fn replay_hashed(&mut self, blocks: &[Block], end: Frontier) -> Result<(), Divergence> {
        self.assert_all_committed();
        let last = blocks.last().map_or(self.tip(), Block::last);
        if last.0 != end.size() {
            return Err(Divergence::at(
                last,
                format!("the segment should end at seqno {}", end.size()),
            ));
        }
        *self.books.credit = Default::default();
        bulk::replay(&mut self.books, blocks)?;
        self.books.state.frontier = end;
        (self.cut, self.changed) = (last, last);
        Ok(())
    }

    /// [`State::apply_all`], keeping the index: for a restore that executes some segments and
    /// skips others.
    ///
    /// # Panics
    /// If any block is uncommitted.
    pub fn apply_all(&mut self, deltas: &[Delta], end: Frontier) -> Result<(), StateError> {
        self.assert_all_committed();
        let indexed = self.books.state.account_count();
        self.books.state.apply_all(deltas, end)?;
        self.books.index.extend(&self.books.state.accounts, indexed);
        self.books.holds = HoldIndex::new(&self.books.state);
        *self.books.credit = Default::default();
        (self.cut, self.changed) = (self.tip(), self.tip());
        Ok(())
    }

    /// Undoes the newest uncommitted block.
    ///
    /// # Panics
    /// If there is none.
    pub fn rollback(&mut self) {
        let newest = self.uncommitted.pop_back().expect("a block to roll back");
        self.books.undo(newest.effects);
        if newest.block.count > 0 {
            *self.recent = RecentIds::after(self.tip());
        }
    }

    /// Commits the oldest uncommitted block.
    ///
    /// # Panics
    /// If there is none.
    pub fn commit(&mut self) -> Committed {
        let oldest = self.uncommitted.pop_front().expect("a block to commit");
        if oldest.block.closes.is_some() {
            self.cut = oldest.block.last();
        }
        if oldest.effects.has_change() {
            self.changed = oldest.block.last();
        }
        oldest
    }

    /// Makes the tip a cut, as an epoch's end does: the next block starts a segment.
    ///
    /// # Panics
    /// If any block is uncommitted.
    pub fn begin_epoch(&mut self) {
        self.assert_all_committed();
        self.cut = self.tip();
    }

    /// Adds `by` to a balance behind the ledger's back, as a flipped bit would. The false value
    /// reaches the shadow with the next block. Says whether the account exists.
    #[cfg(feature = "faults")]
    pub fn corrupt_balance(&mut self, id: &str, by: i64) -> bool {
        let Some((account, _)) = self.books.find(id.as_bytes()) else {
            return false;
        };
        let accounts = &mut self.books.state.accounts;
        accounts.set_balance(account, accounts.balance(account).wrapping_add(by));
        self.corrupted.push(account);
        true
    }

    /// Changes who must sign, behind the ledger's back.
    #[cfg(feature = "faults")]
    pub fn demand_signatures(&mut self, signing: crate::Signing) {
        Arc::make_mut(&mut self.books.state.directory).signing = Some(signing);
    }

    /// Takes any order of changes from here on as new and current, as a false leader's program would.
    #[cfg(feature = "faults")]
    pub fn forget_orders(&mut self) {
        let directory = Arc::make_mut(&mut self.books.state.directory);
        (directory.sequence, directory.versions) = Default::default();
    }

    fn journal(&mut self, payments: usize) -> Effects {
        #[cfg_attr(not(feature = "faults"), expect(unused_mut))]
        let mut effects = Effects::begin(&self.books.state, payments);
        #[cfg(feature = "faults")]
        for account in self.corrupted.drain(..) {
            let balance = self.books.state.accounts.balance(account);
            effects.balances.push(crate::effects::BalanceChange {
                account,
                before: balance,
                after: balance,
            });
        }
        effects
    }

    fn push(&mut self, mut executed: Committed) {
        let (state, effects) = (&mut self.books.state, &mut executed.effects);
        state.frontier.clone_from(&effects.frontier);
        (effects.format, effects.time) = (state.format, state.time);
        effects.links.clone_from(&state.links);
        effects.days.clone_from(&state.days);
        if !Arc::ptr_eq(&state.directory, &effects.before.directory) {
            effects.directory = Some(state.directory.clone());
        }
        self.uncommitted.push_back(executed);
    }

    /// The tree with which the segment ends, if the next `block`, with these effects, closes it.
    ///
    /// An opening block (term 0) never does, so that a dangling branch is one open file. Nor does
    /// a block of evidence alone, which would call for more evidence without end. An upgrade
    /// always does, since a segment is in one format.
    fn closes<'a>(&self, block: &Block, term: Term, effects: &'a Effects) -> Option<&'a Frontier> {
        let closing = self
            .uncommitted
            .iter()
            .rfind(|executed| executed.block.closes.is_some());
        let cut = closing.map_or(self.cut, |executed| executed.block.last());
        let every = self.books.state.directory.snapshot_every();
        let is_full = effects.frontier.size() - cut.0 >= every.min(effects.least_snapshot_every);
        let is_due = (is_full && effects.has_business()) || format::is_upgrade(block);
        (is_due && term > Term(0)).then_some(&effects.frontier)
    }

    fn assert_all_committed(&self) {
        assert!(
            self.uncommitted.is_empty(),
            "uncommitted blocks are in the way"
        );
    }
}
