//! Answers from the ledger's history.

use std::sync::Arc;

use bytes::Bytes;
use kedge_books::{Directory, Principal, Signer, Transaction, changes_bank, parties};
use kedge_history::History;
use kedge_trust::{Chain, Epoch, Link, Seqno};
use kedge_wire::{MAX_PAGE, Page, Recoveries, Recovery};

use super::cursor::{Lineage, Loss};
use super::{Answer, HistoryQuery, PageQuery, Start, json, not_found, only_bank};
use crate::Refusal;

/// What a replica reads history with, at or after one commit point.
pub struct Ledger {
    pub history: History,
    pub signer: Signer,
    pub chain: Arc<Chain>,
    pub directory: Arc<Directory>,
}

impl Ledger {
    /// Blocks while it reads.
    pub fn answer(&self, caller: &Principal, query: HistoryQuery) -> Result<Answer, Refusal> {
        let (history, reader) = (&self.history, only_bank(caller));
        let (seqno, body) = match query {
            HistoryQuery::Recoveries => return self.recoveries(reader.unwrap_or_default()),
            HistoryQuery::Page(page) => return self.page(reader?, &page),
            HistoryQuery::Transaction(seqno) => {
                let (reader, leaf) = (reader?, history.leaf(seqno).map_err(unreadable)?);
                let is_own = |leaf: &[u8]| reader.is_some_and(|bank| changes_bank(leaf, bank));
                let leaf = leaf.filter(|leaf| may_prove(reader, leaf) || is_own(leaf));
                let transaction = leaf.map(|leaf| Transaction::decode(&leaf)).transpose();
                (seqno, transaction.map_err(unreadable)?.as_ref().map(json))
            }
            HistoryQuery::Receipt(seqno) => {
                let reader = reader?;
                let receipt = history.receipt(seqno, &self.signer).map_err(unreadable)?;
                let receipt = receipt.filter(|receipt| may_prove(reader, receipt.leaf()));
                (seqno, receipt.map(|receipt| receipt.to_bytes().into()))
            }
            HistoryQuery::Sidecar(seqno) => (seqno, self.sidecar(reader?, seqno)?),
        };
        body.map(Answer::Body)
            .ok_or_else(|| not_found(format_args!("transaction {seqno}")))
    }

    fn sidecar(&self, reader: Option<&str>, seqno: Seqno) -> Result<Option<Bytes>, Refusal> {
        let leaf = self.history.leaf(seqno).map_err(unreadable)?;
        if !leaf.is_some_and(|leaf| may_prove(reader, &leaf)) {
            return Ok(None);
        }
        let sidecar = self.history.sidecar(seqno).map_err(unreadable)?;
        Ok(sidecar.map(|sidecar| sidecar.to_bytes().into()))
    }

    fn page(&self, reader: Option<&str>, query: &PageQuery) -> Result<Answer, Refusal> {
        let from = match self.start(reader, query.start)? {
            Ok(from) => from,
            Err(loss) => return Ok(Answer::HistoryLost(loss)),
        };
        // A mirror forwards whatever limit it likes.
        let page = self.history.page(from, query.limit.min(MAX_PAGE), reader);
        let page = page.map_err(unreadable)?;
        let transactions = page.leaves.iter().map(|leaf| Transaction::decode(leaf));
        let next = page.next.unwrap_or(from.max(self.history.seqno().next()));
        let cursor = self.lineage(self.chain.links()).cursor(next);
        let body = json(&Page {
            transactions: transactions.collect::<Result<_, _>>().map_err(unreadable)?,
            next: page.next,
            cursor: cursor.to_string(),
        });
        Ok(match page.leaves.is_empty() {
            true => Answer::NothingYet(body, cursor),
            false => Answer::Body(body),
        })
    }

    /// The first seqno to consider, unless the reader may have read transactions that are gone.
    fn start(&self, reader: Option<&str>, start: Start) -> Result<Result<Seqno, Loss>, Refusal> {
        Ok(match (start, reader) {
            (Start::Cursor(cursor), _) => {
                let links = self.links_back_to(cursor.epoch())?;
                self.lineage(&links).check(&cursor).map(|()| cursor.next)
            }
            (Start::From(from), Some(bank)) if from > Seqno(1) => {
                let links = self.links_back_to(Epoch(0))?;
                let is_news = |loss: &Loss| !self.directory.has_acknowledged(bank, loss.epoch);
                let news = self.lineage(&links).losses().find(is_news);
                news.filter(|loss| from > loss.after.next())
                    .map_or(Ok(from), Err)
            }
            (Start::From(from), _) => Ok(from),
        })
    }

    fn recoveries(&self, bank: Option<&str>) -> Result<Answer, Refusal> {
        let recovery = |link: &Link| {
            let claims = link.claims();
            // A reader must learn of a loss even while the segment with its time is out of reach.
            let opening = self.history.leaf(claims.last.next()).ok().flatten();
            let concerned = bank.filter(|_| claims.lost_after().is_some());
            Recovery {
                epoch: claims.epoch,
                fingerprint: link.signer().fingerprint(),
                last: claims.last,
                completeness: claims.completeness,
                time: opening.and_then(|leaf| Transaction::decode(&leaf).ok()?.time),
                acknowledged: concerned
                    .map(|bank| self.directory.has_acknowledged(bank, claims.epoch)),
            }
        };
        let recoveries = self.links_back_to(Epoch(0))?.iter().map(recovery).collect();
        Ok(Answer::json(&Recoveries { recoveries }))
    }

    /// The links since `epoch` at least. A restore may have left the oldest unread.
    fn links_back_to(&self, epoch: Epoch) -> Result<Vec<Link>, Refusal> {
        match self.lineage(self.chain.links()).reaches(epoch) {
            true => Ok(self.chain.links().to_vec()),
            false => Ok(self
                .history
                .sidecar(Seqno(1))
                .map_err(unreadable)?
                .map(|sidecar| sidecar.links)
                .unwrap_or_default()),
        }
    }

    fn lineage<'a>(&self, links: &'a [Link]) -> Lineage<'a> {
        Lineage {
            epoch: self.signer.epoch,
            identity: self.chain.anchor().fingerprint(),
            links,
            end: self.history.seqno(),
        }
    }
}

/// Whether the reader may have the leaf itself, and proofs of it.
fn may_prove(reader: Option<&str>, leaf: &[u8]) -> bool {
    reader.is_none_or(|bank| parties(leaf).is_some_and(|parties| parties.include(bank)))
}

fn unreadable(cause: impl std::fmt::Display) -> Refusal {
    let message =
        format!("this node cannot read that part of the ledger now, but another may: {cause}");
    Refusal::catching_up(message)
}
