//! Reads, apart from HTTP: what is asked, and who may see the answer.
//!
//! A [`Query`] and its [`Answer`] can cross between nodes, so a node that lacks the data hands the
//! query to one that has it. The operator and auditors read everything. A bank reads its own
//! accounts and channels, the payments that it sent, the settled payments to it, the holds that it
//! sent, is paid by or decides, the changes to its keys and accounts, and its part of each
//! closing; anything else is
//! `not_found`, in the same words as if it did not exist.

mod checkpoint;
mod cursor;
mod days;
mod history;
mod ids;
mod news;
mod page_body;
mod sent;
mod state;
mod times;
mod urgent;

use bytes::Bytes;
use kedge_books::{Date, Principal};
use kedge_protocol::Refusal;
use kedge_trust::{Checkpoint, Code, Seqno, Time};
use kedge_wire::{Kinds, SearchRequest};
use serde::{Deserialize, Serialize};

pub use self::cursor::{Cursor, Loss, Place};
pub use self::history::{Committed, Ledger};
pub use self::ids::IdQuery;
pub use self::news::{Interest, News};
pub use self::state::{ReadState, from_state, listing};
pub use self::times::TooEarly;
pub use self::urgent::FarReads;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    State(StateQuery),
    History(HistoryQuery),
}

/// A read of the committed state, which is in memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateQuery {
    Account(String),
    Accounts { after: String, limit: usize },
    Channel(String),
    Channels,
    Directory,
    Controls,
    Day,
    Nodes,
    Positions,
}

/// A read of the ledger, which may have to wait for a disk or the archive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryQuery {
    Page(PageQuery),
    PastAccount(String, Moment),
    Transaction(Seqno),
    Receipt(Seqno),
    Sidecar(Seqno),
    Recoveries,
    /// With a proof from this size.
    Checkpoint(Option<Seqno>),
    /// A page of the payments with this reference.
    Referenced(PageQuery, String),
    /// What all after this seqno touched.
    News(Seqno),
    /// A page of the payments that a bank sent and seeks, if the ledger holds what its cursor has read.
    /// It never leaves the node that was asked.
    Sent(PageQuery, Box<SearchRequest>, Option<Checkpoint>),
    ById(Box<IdQuery>),
    Closing(Date),
    ProvenClosing(Date),
    /// A receipt that also shows who signed its transaction. A replica of release 0.5.0 cannot be asked this.
    AuthoredReceipt(Seqno),
}

impl HistoryQuery {
    pub fn page(&self) -> Option<&PageQuery> {
        match self {
            Self::Page(page) | Self::Referenced(page, _) | Self::Sent(page, ..) => Some(page),
            Self::ById(query) => match &**query {
                IdQuery::Page(page, ..) => Some(page),
                _ => None,
            },
            _ => None,
        }
    }

    /// Whether a feed of holds asks it, and it needs only the transactions in order: no index, no id
    /// and no time.
    pub fn is_feed(&self) -> bool {
        match self {
            Self::Page(PageQuery { filter, .. }) => {
                filter.kinds == Some(Kinds::Holds)
                    && filter.account.is_none()
                    && filter.since.or(filter.until).is_none()
            }
            other => matches!(other, Self::News(_)),
        }
    }

    /// How many transactions its answer may list.
    pub fn items(&self) -> usize {
        if let Self::ById(query) = self
            && let IdQuery::Many(ids) = &**query
        {
            return ids.len();
        }
        self.page().map_or(0, |page| page.limit)
    }

    /// Whether a bank must have the answer before it can pay, so that it waits for no budget.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Recoveries | Self::Checkpoint(_))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageQuery {
    pub start: Start,
    pub limit: usize,
    pub filter: Filter,
    /// What the reader has read. It never leaves the node that was asked.
    #[serde(skip)]
    pub seen: Option<Box<Checkpoint>>,
}

/// Which of the transactions that the caller may see a page holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    pub account: Option<String>,
    pub since: Option<Time>,
    pub until: Option<Time>,
    pub kinds: Option<Kinds>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Moment {
    After(Seqno),
    Before(Time),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    From(Seqno),
    Cursor(Cursor),
}

impl Query {
    /// For a query that names a time, the one before which it must see all that there will ever be.
    pub fn time_to_settle(&self) -> Option<Time> {
        match self {
            Self::History(HistoryQuery::PastAccount(_, Moment::Before(time))) => Some(*time),
            Self::History(query) => {
                let Filter { since, until, .. } = query.page()?.filter;
                until.or(since.and(Some(Time::UNSET)))
            }
            Self::State(_) => None,
        }
    }

    /// A page of all that the caller sees by default.
    pub fn page(from: Seqno, limit: usize) -> Self {
        let (start, filter) = (Start::From(from), Filter::default());
        Self::History(HistoryQuery::Page(PageQuery {
            start,
            limit,
            filter,
            seen: None,
        }))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// A body with no checkpoint.
    Body(Bytes),
    Checkpointed {
        /// That of the HTTP reply.
        body: Bytes,
        checkpoint: Option<Checkpoint>,
        /// Set for a page that holds nothing, though a later one from this cursor may.
        nothing_yet: Option<Cursor>,
        /// Whether the ledger is known to hold [`PageQuery::seen`]. If not, that takes a proof.
        #[serde(skip)]
        holds_seen: bool,
    },
    HistoryLost(Loss),
    News(News),
    TooEarly(TooEarly),
}

impl Answer {
    /// `checkpoint` covers all that `body` shows.
    fn new(body: Bytes, checkpoint: Option<Checkpoint>) -> Self {
        Self::Checkpointed {
            body,
            checkpoint,
            nothing_yet: None,
            holds_seen: false,
        }
    }

    pub fn checkpoint(&self) -> Option<Checkpoint> {
        match self {
            Self::Checkpointed { checkpoint, .. } => *checkpoint,
            Self::Body(_) | Self::HistoryLost(_) | Self::News(_) | Self::TooEarly(_) => None,
        }
    }

    pub fn into_body(self) -> Result<Bytes, Loss> {
        match self {
            Self::Body(body) | Self::Checkpointed { body, .. } => Ok(body),
            Self::HistoryLost(loss) => Err(loss),
            Self::News(_) | Self::TooEarly(_) => Ok(Bytes::new()),
        }
    }
}

pub(super) fn json(body: &impl Serialize) -> Bytes {
    let body = serde_json::to_vec(body);
    body.expect("replies are plain data").into()
}

/// The bank to whose data the caller is confined, or `None` for one who reads everything.
pub(super) fn only_bank(caller: &Principal) -> Result<Option<&str>, Refusal> {
    match caller {
        Principal::Operator | Principal::Auditor => Ok(None),
        Principal::Bank(name) => Ok(Some(name)),
        Principal::Replica(_)
        | Principal::Spare(_)
        | Principal::Keeper(_)
        | Principal::Mirror(_) => Err(forbidden(caller, "banks, auditors and the operator")),
    }
}

pub(super) fn forbidden(caller: &Principal, who_may: &str) -> Refusal {
    Refusal::new(
        Code::Forbidden,
        format!("this is for {who_may}, and the key is that of {caller}"),
    )
}

fn not_found(what: std::fmt::Arguments) -> Refusal {
    Refusal::new(
        Code::NotFound,
        format!("there is no {what} that this key may read"),
    )
}
