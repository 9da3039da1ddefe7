//! A second copy of the committed state, kept off the write path.
//!
//! Hashing the state and gathering a delta take milliseconds that payments must not wait for. The
//! shadow has its own balances and follows the executor's journal, so at a cut it can stand still
//! while the executor goes on.

use std::sync::Arc;

use bytes::Bytes;
use kedge_trust::{Evidence, Format, Seqno};

use crate::cache::GROUP;

use crate::executor::Committed;
use crate::past::{Overwritten, Past};
use crate::state::delta::Changed;
use crate::state::{Delta, State};
use crate::wire::Reader;

/// The committed state, with a note of what has changed since the last cut.
#[derive(Clone)]
pub struct Shadow {
    state: State,
    changed: Changed,
    overwritten: Overwritten,
}

impl Shadow {
    /// Starts from the state at a cut.
    pub fn new(state: State) -> Self {
        Self {
            changed: Changed::since(&state),
            overwritten: Overwritten::default(),
            state,
        }
    }

    /// Follows the next committed block.
    ///
    /// # Panics
    /// If it does not start where the shadow stands.
    pub fn apply(&mut self, committed: &Committed) {
        let effects = &committed.effects;
        let Self {
            state,
            changed,
            overwritten,
        } = self;
        assert_eq!(
            effects.before.frontier.size(),
            state.frontier.size(),
            "the shadow follows every block, in order"
        );
        if let Some(directory) = &effects.directory {
            state.directory = directory.clone();
            changed.note_directory();
        }
        // A limit that is changed and changed back leaves no other trace in a delta.
        if effects.format >= Format::V5 && !effects.limits.is_empty() {
            changed.note_directory();
        }
        let mut opened = Reader::new(&effects.opened);
        while let Ok(terms) = opened.medium() {
            state.accounts.open(terms);
        }
        for group in effects.balances.chunks(2 * GROUP) {
            state
                .accounts
                .fetch_balances(group.iter().map(|change| change.account));
            for change in group {
                if changed.note_balance(change.account) {
                    overwritten.note(change.account, state.accounts.balance(change.account));
                }
                state.accounts.set_balance(change.account, change.after);
            }
        }
        for change in &effects.limits {
            state.accounts.set_limit(change.account, Some(change.after));
        }
        for change in &effects.channels {
            state.channels.set(change.bank, change.after.clone());
            changed.note_channel(change.bank, &change.after.name);
        }
        for change in &effects.holds {
            state.holds.set_open(&change.hold, change.is_open);
            changed.note_hold(change.hold.seqno);
        }
        state.frontier.clone_from(&effects.frontier);
        (state.format, state.time) = (effects.format, effects.time);
        state.links.clone_from(&effects.links);
        state.days.clone_from(&effects.days);
    }

    /// Ends a segment here: its delta, and its evidence but for the manifest, which the sealer adds.
    pub fn cut(&mut self) -> (Delta, Evidence) {
        let delta = self.changed.delta(&self.state);
        self.changed = Changed::since(&self.state);
        self.overwritten.tidy();
        let evidence = Evidence {
            after: delta.after(),
            seqno: delta.seqno(),
            state: self.state.digest(),
            delta: delta.hash(),
            manifest: None,
        };
        (delta, evidence)
    }

    /// Keeps the cut at which it stands; `None` if it has gone on from its last.
    pub fn keep(&mut self) -> Option<Arc<Past>> {
        (self.last_cut() == self.state.seqno()).then(|| self.overwritten.keep(&mut self.state))
    }

    /// A piece of balances as of `past`; `None` if that has no such piece, or is another shadow's.
    pub fn balances_at(&self, past: &Arc<Past>, chunk: u32) -> Option<Bytes> {
        self.overwritten.balances(&self.state, past, chunk as usize)
    }

    /// The seqno of the last cut.
    pub fn last_cut(&self) -> Seqno {
        self.changed.after()
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// [`State::outline`]; right after a cut, nothing is hashed again.
    pub fn outline(&mut self) -> crate::Outline {
        self.state.outline()
    }

    pub fn into_state(self) -> State {
        self.state
    }
}
