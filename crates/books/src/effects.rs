//! What executing did to a state, with the values before and after.
//!
//! One journal serves three ends: undoing a block that was not committed, reading past
//! uncommitted blocks, and keeping a [`crate::Shadow`] current without executing twice.

use std::sync::Arc;

use kedge_trust::merkle::Frontier;
use kedge_trust::{Format, Link, Time};

use crate::bits::Bits;
use crate::directory::{BankNumber, Directory};
use crate::limits::MAX_BANKS;
use crate::state::State;
use crate::state::accounts::AccountNumber;
use crate::state::channels::Channel;
use crate::state::day::{Days, Flows};
use crate::state::holds::OpenHold;
use crate::state::limits::Limit;

/// The changes that a block, or a run of blocks, made.
#[derive(Clone, Debug)]
pub struct Effects {
    pub(crate) before: Before,
    /// The tree afterwards.
    pub(crate) frontier: Frontier,
    /// The format, the time, the links and the business days afterwards.
    pub(crate) format: Format,
    pub(crate) time: Time,
    pub(crate) links: Arc<Vec<Link>>,
    pub(crate) days: Days,
    /// What is yet to be added to the state's day.
    pub(crate) flows: Flows,
    /// The directory afterwards, if any change was recorded.
    pub(crate) directory: Option<Arc<Directory>>,
    /// The least `snapshot_every` that a recorded change has set, from format 4 on.
    pub(crate) least_snapshot_every: u64,
    /// The encoded terms of each account opened, after its length in two bytes.
    pub(crate) opened: Vec<u8>,
    pub(crate) balances: Vec<BalanceChange>,
    pub(crate) limits: Vec<LimitChange>,
    pub(crate) channels: Vec<ChannelChange>,
    pub(crate) holds: Vec<HoldChange>,
    /// Whether this leader put as many expiries into the block as it may.
    pub(crate) is_full_of_expiries: bool,
    /// The banks that left a leaf, or that a hold or a settled payment concerns.
    pub(crate) parties: Bits<{ MAX_BANKS / 64 }>,
    /// Whether any of the service's own records was among the leaves.
    pub(crate) has_records: bool,
}

/// The parts of a state that are cheap to remember whole.
#[derive(Clone, Debug)]
pub(crate) struct Before {
    pub frontier: Frontier,
    pub format: Format,
    pub time: Time,
    pub links: Arc<Vec<Link>>,
    pub directory: Arc<Directory>,
    pub days: Days,
    pub accounts: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct BalanceChange {
    pub account: AccountNumber,
    pub before: i64,
    pub after: i64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct LimitChange {
    pub account: AccountNumber,
    /// `None` if no limit had been set since the account was opened.
    pub before: Option<Limit>,
    pub after: Limit,
}

#[derive(Clone, Debug)]
pub(crate) struct ChannelChange {
    pub bank: BankNumber,
    pub before: Option<Arc<Channel>>,
    pub after: Arc<Channel>,
}

#[derive(Clone, Debug)]
pub(crate) struct HoldChange {
    pub hold: Arc<OpenHold>,
    /// True if it was placed, and false if it ended.
    pub is_open: bool,
}

impl Effects {
    /// An empty journal for changes to `state`, with room for that many payments.
    pub(crate) fn begin(state: &State, payments: usize) -> Self {
        Self {
            before: Before {
                frontier: state.frontier.clone(),
                format: state.format,
                time: state.time,
                links: state.links.clone(),
                directory: state.directory.clone(),
                days: state.days.clone(),
                accounts: state.account_count(),
            },
            frontier: state.frontier.clone(),
            format: state.format,
            time: state.time,
            links: state.links.clone(),
            days: Days::default(),
            flows: Flows::default(),
            directory: None,
            least_snapshot_every: u64::MAX,
            opened: Vec::new(),
            balances: Vec::with_capacity(2 * payments),
            limits: Vec::new(),
            channels: Vec::new(),
            holds: Vec::new(),
            is_full_of_expiries: false,
            parties: Bits::default(),
            has_records: false,
        }
    }

    /// The names of the banks that may read some payment among these changes.
    pub fn banks(&self) -> impl Iterator<Item = &str> {
        let directory = self.directory.as_ref().unwrap_or(&self.before.directory);
        self.parties
            .iter()
            .map(|bank| directory.banks()[bank].as_str())
    }

    /// Whether a bank or the operator changed anything, as against the service's own records.
    pub(crate) fn has_business(&self) -> bool {
        self.parties.iter().next().is_some()
            || !self.opened.is_empty()
            || !self.limits.is_empty()
            || self.directory.is_some()
    }

    /// Whether an account's limits or the directory changed, other than in their versions.
    pub(crate) fn has_change(&self) -> bool {
        let differs = |after: &Arc<Directory>| after.differs_from(&self.before.directory);
        !self.limits.is_empty() || self.directory.as_ref().is_some_and(differs)
    }

    /// Takes `state` back to where it was before these changes.
    pub(crate) fn undo(self, state: &mut State) {
        for change in self.balances.iter().rev() {
            state.accounts.set_balance(change.account, change.before);
        }
        for change in self.limits.iter().rev() {
            state.accounts.set_limit(change.account, change.before);
        }
        for change in self.holds.iter().rev() {
            state.holds.set_open(&change.hold, !change.is_open);
        }
        state.accounts.truncate(self.before.accounts);
        for change in self.channels.into_iter().rev() {
            match change.before {
                Some(channel) => _ = state.channels.set(change.bank, channel),
                None => state.channels.remove(change.bank, &change.after.name),
            }
        }
        state.directory = self.before.directory;
        state.frontier = self.before.frontier;
        (state.format, state.time) = (self.before.format, self.before.time);
        (state.links, state.days) = (self.before.links, self.before.days);
    }
}
