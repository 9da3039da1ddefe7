//! What can be asked of the ledger, and what it answers.

use std::sync::Arc;

use kedge_trust::{
    Evidence, Fingerprint, Format, Hash, LedgerId, Link, OrderFault, PublicKey, Seqno, Signature,
    Time,
};
use serde::{Deserialize, Serialize};

use crate::account::{AccountChange, AccountChangeOutcome, AccountOutcome, NewAccount};
use crate::batch::Batch;
use crate::directory::{Change, Principal};
use crate::hold::{Decision, Decisions};
use crate::id_check::{Cancel, Fate};
use crate::intent::Intent;
use crate::limits::{self, Invalid};
use crate::orders::{Finding, Instructed};
use crate::outcome::Outcome;
use crate::precondition::TurnedBack;
use crate::record::IdRunRoot;

/// A unit of work that lands in one block, whole or not at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Payments(Batch),
    Accounts(NewAccounts),
    AccountChanges(AccountChanges),
    Changes(Vec<Change>),
    Evidence(Evidence),
    Genesis {
        ledger: LedgerId,
        key: PublicKey,
    },
    Endorsement(Link),
    /// Closes the segment and turns that format on. It does nothing if that is on already,
    /// or if it shares its block with another request. It brings the links of the earlier epochs into
    /// the state, oldest first, since format 1 kept none there.
    Upgrade(Format, Vec<Link>),
    /// [`Self::Changes`], once the leader has added who asked for them, and how.
    ChangesBy(Box<(Fingerprint, Intent)>, Vec<Change>),
    /// The same for [`Self::AccountChanges`].
    AccountChangesBy(Box<(Fingerprint, Intent)>, AccountChanges),
    Cancel(Cancel),
    /// Only the leader asks for it.
    IdRuns(Vec<IdRunRoot>),
    Decisions(Decisions),
    /// Ends up to [`limits::MAX_EXPIRIES`] holds whose time is up. Only the leader asks for it.
    Expire,
    /// Evidence or runs, with the keepers' signatures. Only the leader asks for it.
    Vouched(Finding, Vec<Signature>),
    /// Accounts or changes with their order. It never leaves the leader, and must stay the last variant.
    #[serde(skip)]
    Instructed(Arc<Instructed>),
}

impl Request {
    /// A bank's decisions on holds, if they are within the limits. If they are `atomic`, either every
    /// hold ends as it is asked to, or no decision counts.
    pub fn decisions(bank: &str, decisions: Vec<Decision>, atomic: bool) -> Result<Self, Invalid> {
        Decisions::try_from((bank.to_owned(), decisions.into(), atomic)).map(Self::Decisions)
    }

    /// A request to change accounts, if the changes are all within the limits.
    pub fn account_changes(changes: Vec<AccountChange>) -> Result<Self, Invalid> {
        changes.try_into().map(Self::AccountChanges)
    }

    /// A request to open accounts, if they are all within the limits.
    pub fn accounts(accounts: Vec<NewAccount>) -> Result<Self, Invalid> {
        accounts.try_into().map(Self::Accounts)
    }

    /// This request, so that the ledger says who made a change. The service's own need no name.
    #[must_use]
    pub fn asked_by(self, key: Fingerprint, intent: Intent) -> Self {
        match self {
            Self::Changes(changes) if !changes.iter().all(Change::is_lineage) => {
                Self::ChangesBy((key, intent).into(), changes)
            }
            Self::AccountChanges(changes) => Self::AccountChangesBy((key, intent).into(), changes),
            request => request,
        }
    }

    /// What it asks for, apart from any order for accounts or changes.
    pub fn plain(&self) -> &Self {
        match self {
            Self::Instructed(it) => &it.what.request,
            other => other,
        }
    }

    /// The changes to the directory that a caller asks for.
    pub fn changes(&self) -> &[Change] {
        match self.plain() {
            Self::Changes(changes) => changes,
            _ => &[],
        }
    }

    /// Whether it removes a replica or a spare, or may make a spare of a replica.
    pub fn removes_a_log_holder(&self) -> bool {
        let is_removal = |change: &Change| {
            matches!(
                change,
                Change::RemoveReplica { .. } | Change::RemoveSpare { .. } | Change::AddSpare(_)
            )
        };
        self.changes().iter().any(is_removal)
    }

    /// Whether the holder of a key in this role may ask for it.
    pub fn suits(&self, role: &Principal) -> bool {
        let suits = |change: &Change| match (change, role) {
            (Change::AcknowledgeLoss { bank, .. }, _) => *role == Principal::Bank(bank.clone()),
            (Change::Stop { bank }, Principal::Bank(own)) => bank == own,
            (_, Principal::Replica(_)) => change.is_lineage(),
            (_, Principal::Operator) => !change.is_lineage(),
            _ => false,
        };
        match (self.plain(), role) {
            (Self::Payments(_) | Self::Cancel(_) | Self::Decisions(_), Principal::Bank(bank)) => {
                self.paying_bank() == Some(bank)
            }
            (Self::Accounts(_) | Self::AccountChanges(_), Principal::Operator) => true,
            (Self::Changes(changes), _) => changes.iter().all(suits),
            _ => false,
        }
    }

    /// The bank, if this pays, cancels or decides. Any number of such requests can share a block.
    pub fn paying_bank(&self) -> Option<&str> {
        match self {
            Self::Payments(batch) => Some(batch.bank()),
            Self::Cancel(cancel) => Some(&cancel.bank),
            Self::Decisions(decisions) => Some(&decisions.decider),
            _ => None,
        }
    }

    /// How many things it asks for.
    pub fn items(&self) -> usize {
        match self {
            Self::Payments(batch) => batch.count(),
            Self::Accounts(accounts) => accounts.0.len(),
            Self::AccountChanges(changes) | Self::AccountChangesBy(_, changes) => changes.0.len(),
            Self::Changes(changes) | Self::ChangesBy(_, changes) => changes.len(),
            Self::Decisions(decisions) => decisions.keys.len(),
            Self::Instructed(it) => it.what.request.items(),
            Self::Cancel(_) | Self::IdRuns(_) | Self::Expire | Self::Vouched(..) => 1,
            Self::Evidence(_) | Self::Genesis { .. } | Self::Endorsement(_) | Self::Upgrade(..) => {
                1
            }
        }
    }

    /// About how many bytes it adds to a block, for bounding queues and blocks.
    pub fn weight(&self) -> usize {
        const RECORD: usize = 128;
        let own = match self {
            Self::Payments(batch) => batch.weight(),
            _ => self.items() * RECORD,
        };
        own + self.checked_order().map_or(0, |order| order.weight())
    }
}

/// Accounts to open, all within the limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<NewAccount>")]
pub struct NewAccounts(Vec<NewAccount>);

impl NewAccounts {
    pub fn as_slice(&self) -> &[NewAccount] {
        &self.0
    }
}

impl TryFrom<Vec<NewAccount>> for NewAccounts {
    type Error = Invalid;

    fn try_from(accounts: Vec<NewAccount>) -> Result<Self, Invalid> {
        limits::check_items(accounts.len())?;
        for (index, account) in accounts.iter().enumerate() {
            account
                .check()
                .map_err(|invalid| invalid.within("accounts", index))?;
        }
        Ok(Self(accounts))
    }
}

/// Changes to accounts, all within the limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<AccountChange>")]
pub struct AccountChanges(pub(crate) Vec<AccountChange>);

impl TryFrom<Vec<AccountChange>> for AccountChanges {
    type Error = Invalid;

    fn try_from(changes: Vec<AccountChange>) -> Result<Self, Invalid> {
        limits::check_items(changes.len())?;
        for (index, change) in changes.iter().enumerate() {
            let checked = change.check();
            checked.map_err(|invalid| invalid.within("changes", index))?;
        }
        Ok(Self(changes))
    }
}

/// The answer to a [`Request`].
///
/// It may rest on blocks that are not committed yet, even if the request itself added nothing:
/// a repeated batch is answered from the first one. So no reply may be sent before the block
/// that came with it is committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The payments hold consecutive seqnos from `first`.
    Payments {
        first: Seqno,
        /// `None` if they were recorded in format 1.
        time: Option<Time>,
        outcomes: Vec<Outcome>,
    },
    /// The sequence number is neither the next one nor a faithful repeat of the last.
    SequenceConflict {
        expected: u64,
    },
    TooManyChannels,
    /// The batch names a bank that the directory does not have.
    UnknownBank,
    Accounts(Vec<AccountOutcome>),
    AccountChanges(Vec<AccountChangeOutcome>),
    /// On an error, none of the changes was made.
    Changes(Result<(), String>),
    Recorded,
    /// It came with a precondition that has lapsed, and reached no block.
    TurnedBack(TurnedBack),
    /// For each payment of a request with ids or other optional parts, for each decision, or for a
    /// cancellation.
    Fates(Vec<Fate>),
    /// Nothing was done, since its ids have not been looked up as far as that seqno. It never leaves
    /// the leader.
    LookAgain(Seqno),
    /// Nothing was done, since it might be rejected for a hold that is overdue. It never leaves the
    /// leader either.
    AfterExpiries,
    /// It is a faithful repeat of the request that was applied from this seqno on, but its ids have
    /// been forgotten, and with them which result is whose.
    Forgotten(Seqno),
    /// Nothing was done, for want of a good order in a block of that time.
    OrderRefused(OrderFault, Time),
    /// [`Self::TurnedBack`] for a signed request, with what its next order must name as `previous`.
    OrderTurnedBack(TurnedBack, Hash),
    /// It is a faithful repeat of a request of which a false leader has left payments out. The others
    /// have so many consecutive seqnos from `first`.
    Partial {
        first: Seqno,
        count: usize,
    },
}
