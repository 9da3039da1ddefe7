//! Reads, apart from HTTP: what is asked, and who may see the answer.
//!
//! A [`Query`] and its [`Answer`] can cross between nodes, so a node that lacks the data hands the
//! query to one that has it. The operator reads everything. A bank reads its own accounts and
//! channels, the payments that it sent and the settled payments to it; anything else is
//! `not_found`, in the same words as if it did not exist.

use bytes::Bytes;
use kedge_books::{Principal, Signer, Transaction, View, parties};
use kedge_history::History;
use kedge_trust::{Code, Seqno};
use kedge_wire::{Account, ChannelPosition, Channels, Listing, MAX_PAGE, NamedChannel, Page};
use serde::{Deserialize, Serialize};

use crate::Refusal;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    State(StateQuery),
    History(HistoryQuery),
}

/// A read of the committed state, which is in memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateQuery {
    Account(String),
    Channel(String),
    Channels,
    Directory,
}

/// A read of the ledger, which may have to wait for a disk or the archive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryQuery {
    Page { from: Seqno, limit: usize },
    Receipt(Seqno),
    Sidecar(Seqno),
}

/// The body of the HTTP reply.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer(pub Bytes);

impl Answer {
    fn json(body: &impl Serialize) -> Self {
        Self(
            serde_json::to_vec(body)
                .expect("replies are plain data")
                .into(),
        )
    }
}

pub fn from_state(view: &View, caller: &Principal, query: &StateQuery) -> Result<Answer, Refusal> {
    match (query, only_bank(caller)?) {
        (StateQuery::Account(id), reader) => {
            let account = view
                .account(id)
                .filter(|account| reader.is_none_or(|bank| bank == account.bank));
            let kedge_books::Account {
                id,
                bank,
                currency,
                credit_limit,
                balance,
            } = account.ok_or_else(|| not_found(format_args!("account {id:?}")))?;
            Ok(Answer::json(&Account {
                id,
                bank,
                currency,
                credit_limit,
                balance,
                as_of: view.seqno(),
            }))
        }
        (StateQuery::Channel(name), Some(bank)) => Ok(Answer::json(&ChannelPosition {
            sequence: view.channel(bank, name),
        })),
        (StateQuery::Channels, Some(bank)) => {
            let channels = view.channels(bank).into_iter();
            let channels = channels.map(|(channel, sequence)| NamedChannel { channel, sequence });
            Ok(Answer::json(&Channels {
                channels: channels.collect(),
            }))
        }
        (StateQuery::Channel(_) | StateQuery::Channels, None) => Err(forbidden(caller, "banks")),
        (StateQuery::Directory, None) => Ok(Answer::json(&listing(view))),
        (StateQuery::Directory, Some(_)) => Err(forbidden(caller, "the operator")),
    }
}

/// The bank to whose data the caller is confined, or `None` for the operator.
pub(super) fn only_bank(caller: &Principal) -> Result<Option<&str>, Refusal> {
    match caller {
        Principal::Operator => Ok(None),
        Principal::Bank(name) => Ok(Some(name)),
        Principal::Replica(_) | Principal::Mirror(_) => {
            Err(forbidden(caller, "banks and the operator"))
        }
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

fn listing(view: &View) -> Listing {
    let directory = view.directory();
    let mut listing = Listing {
        operator: Vec::new(),
        banks: directory
            .banks()
            .iter()
            .map(|name| (name.clone(), Vec::new()))
            .collect(),
        replicas: directory.replicas().cloned().collect(),
        mirrors: directory.mirrors().cloned().collect(),
        snapshot_every: directory.snapshot_every(),
        as_of: view.seqno(),
    };
    for (key, holder) in directory.keys() {
        match holder {
            Principal::Operator => listing.operator.push(*key),
            Principal::Bank(name) => listing.banks.entry(name.clone()).or_default().push(*key),
            Principal::Replica(_) | Principal::Mirror(_) => {}
        }
    }
    listing
}

/// Blocks while it reads.
pub fn from_history(
    history: &History,
    signer: &Signer,
    caller: &Principal,
    query: &HistoryQuery,
) -> Result<Answer, Refusal> {
    let reader = only_bank(caller)?;
    let visible =
        |leaf: &[u8]| reader.is_none_or(|bank| parties(leaf).is_some_and(|to| to.include(bank)));
    let (seqno, file) = match *query {
        HistoryQuery::Page { from, limit } => {
            // A mirror forwards whatever limit it likes.
            let page = history
                .page(from, limit.min(MAX_PAGE), reader)
                .map_err(unreadable)?;
            let transactions = page.leaves.iter().map(|leaf| Transaction::decode(leaf));
            let transactions = transactions.collect::<Result<_, _>>().map_err(unreadable)?;
            return Ok(Answer::json(&Page {
                transactions,
                next: page.next,
            }));
        }
        HistoryQuery::Receipt(seqno) => {
            let receipt = history.receipt(seqno, signer).map_err(unreadable)?;
            (
                seqno,
                receipt
                    .filter(|receipt| visible(receipt.leaf()))
                    .map(|receipt| receipt.to_bytes()),
            )
        }
        HistoryQuery::Sidecar(seqno) => match history.leaf(seqno).map_err(unreadable)? {
            Some(leaf) if visible(&leaf) => (
                seqno,
                history
                    .sidecar(seqno)
                    .map_err(unreadable)?
                    .map(|sidecar| sidecar.to_bytes()),
            ),
            _ => (seqno, None),
        },
    };
    let file = file.ok_or_else(|| not_found(format_args!("transaction {seqno}")))?;
    Ok(Answer(file.into()))
}

fn unreadable(cause: impl std::fmt::Display) -> Refusal {
    let message =
        format!("this node cannot read that part of the ledger now, but another may: {cause}");
    Refusal::catching_up(message)
}
