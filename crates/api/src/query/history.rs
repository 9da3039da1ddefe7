//! Answers from the ledger's history.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::{
    BankId, Directory, Limit, Origin, Principal, Signer, Transaction, View, changes_bank,
    closes_for, hold_parties, is_change, is_message, parties, readers,
};
use kedge_history::{AccountIndex, Authors, History, Past, Present, Subject};
use kedge_ids::Ids;
use kedge_protocol::{Horizon, Refusal};
use kedge_trust::{Chain, Code, Epoch, Format, Link, Seqno, leaf};
use kedge_wire::{Account, Kinds, MAX_PAGE, PassedLoss, Recoveries, Recovery};

use super::cursor::{Lineage, Loss, Place};
use super::page_body::PageBody;
use super::{
    Answer, FarReads, Filter, HistoryQuery, Moment, News, PageQuery, Start, days, forbidden, json,
    not_found, only_bank, state,
};
use crate::turns::under_budget;

/// What a replica reads history with, at or after one commit point.
#[derive(Clone)]
pub struct Ledger {
    pub history: History,
    pub signer: Signer,
    pub chain: Arc<Chain>,
    pub index: AccountIndex,
    pub ids: Ids,
    pub committed: Committed,
    /// For a query that names a time.
    pub horizon: Option<Horizon>,
    pub far_reads: Arc<FarReads>,
}

/// What a query needs of the committed state.
#[derive(Clone)]
pub struct Committed {
    pub seqno: Seqno,
    pub(super) format: Format,
    pub(super) directory: Arc<Directory>,
    /// The account that it names, with how it began.
    account: Option<(Account, Origin)>,
    /// Where the closing lies that it names.
    pub(super) closing: Option<RangeInclusive<Seqno>>,
}

impl Committed {
    /// Refuses a query about an account that the caller may not read.
    pub fn read(view: &View, caller: &Principal, query: &HistoryQuery) -> Result<Self, Refusal> {
        let id = match query {
            HistoryQuery::PastAccount(id, _) => Some(id),
            _ => query.page().and_then(|page| page.filter.account.as_ref()),
        };
        let account = id.map(|id| state::account(view, only_bank(caller)?, id));
        let account = account.transpose()?;
        let closing = match query {
            HistoryQuery::Closing(date) | HistoryQuery::ProvenClosing(date) => {
                Some(days::place(view, *date)?)
            }
            _ => None,
        };
        Ok(Self {
            seqno: view.seqno(),
            format: view.format(),
            directory: view.directory(),
            account: account.zip(id.and_then(|id| view.account_origin(id))),
            closing,
        })
    }
}

impl Ledger {
    /// Reads off the async threads, and but for what is urgent, under the budget.
    pub async fn answer(self, caller: Principal, query: HistoryQuery) -> Result<Answer, Refusal> {
        if let HistoryQuery::ById(query) = query {
            return Box::pin(self.answer_by_id(caller, *query)).await;
        }
        match query.is_urgent() {
            true => self.answer_urgently(caller, query).await,
            false => under_budget(move || self.read(&caller, query)).await,
        }
    }

    fn read(&self, caller: &Principal, query: HistoryQuery) -> Result<Answer, Refusal> {
        let (history, reader) = (&self.history, only_bank(caller));
        let (seqno, body) = match query {
            HistoryQuery::Recoveries | HistoryQuery::Checkpoint(_) | HistoryQuery::ById(_) => {
                unreachable!("it is under no budget")
            }
            HistoryQuery::Page(page) => return self.page(reader?, &page, None, None),
            HistoryQuery::Referenced(page, text) => {
                return self.page(reader?, &page, Some(&text), None);
            }
            HistoryQuery::Sent(page, asked, seen) => {
                let bank = reader?.ok_or_else(|| forbidden(caller, "banks"))?;
                let impatient = Self {
                    history: history.for_one_search(),
                    ..self.clone()
                };
                return impatient.sent(bank, &page, &asked, seen);
            }
            HistoryQuery::News(_) if reader.clone()?.is_some() => {
                return Err(forbidden(caller, "nodes"));
            }
            HistoryQuery::News(seen) => return Ok(Answer::News(News::after(history, seen))),
            HistoryQuery::PastAccount(_, moment) => return self.past_account(moment),
            HistoryQuery::Closing(date) => return self.closing(reader?, date, false),
            HistoryQuery::ProvenClosing(date) => return self.closing(reader?, date, true),
            HistoryQuery::Transaction(seqno) => {
                let (reader, leaf) = (reader?, history.leaf(seqno).map_err(unreadable)?);
                let leaf = leaf.filter(|leaf| may_read(reader, leaf));
                (seqno, self.transactions(leaf.as_slice())?.first().map(json))
            }
            HistoryQuery::Receipt(seqno) | HistoryQuery::AuthoredReceipt(seqno) => {
                let reader = reader?;
                let receipt = history.receipt(seqno, &self.signer).map_err(unreadable)?;
                let mut receipt = receipt.filter(|receipt| may_read(reader, receipt.leaf()));
                (receipt.iter()).try_for_each(|it| check_provable(reader, it.leaf()))?;
                if self.has_orders() && matches!(query, HistoryQuery::AuthoredReceipt(_)) {
                    let authored = receipt.map(|it| history.with_authorship(it));
                    receipt = authored.transpose().map_err(unreadable)?;
                }
                (seqno, receipt.map(|receipt| receipt.to_bytes().into()))
            }
            HistoryQuery::Sidecar(seqno) => (seqno, self.sidecar(reader?, seqno)?),
        };
        body.map(|body| self.answer_with(body))
            .ok_or_else(|| not_found(format_args!("transaction {seqno}")))
    }

    fn has_orders(&self) -> bool {
        self.committed.format >= Format::V5
    }

    /// Who signed each of these whole leaves, where anybody did.
    pub(super) fn authors<'a>(
        &self,
        leaves: impl IntoIterator<Item = &'a Bytes>,
    ) -> Result<Authors, Refusal> {
        match self.has_orders() {
            true => self.history.authors(leaves).map_err(unreadable),
            false => Ok(Authors::new()),
        }
    }

    /// The leaves as they are listed.
    pub(super) fn transactions(&self, leaves: &[Bytes]) -> Result<Vec<Transaction>, Refusal> {
        let authors = self.authors(leaves)?;
        leaves.iter().map(|leaf| listed(leaf, &authors)).collect()
    }

    fn sidecar(&self, reader: Option<&str>, seqno: Seqno) -> Result<Option<Bytes>, Refusal> {
        let leaf = self.history.leaf(seqno).map_err(unreadable)?;
        let Some(leaf) = leaf.filter(|leaf| may_read(reader, leaf)) else {
            return Ok(None);
        };
        check_provable(reader, &leaf)?;
        let sidecar = self.history.sidecar(seqno).map_err(unreadable)?;
        Ok(sidecar.map(|sidecar| sidecar.to_bytes().into()))
    }

    /// With `among`, a page of those leaves only.
    pub(super) fn page(
        &self,
        reader: Option<&str>,
        query: &PageQuery,
        reference: Option<&str>,
        among: Option<&[Bytes]>,
    ) -> Result<Answer, Refusal> {
        let from = match self.start(reader, query.start)? {
            Ok(from) => from,
            Err(loss) => return Ok(Answer::HistoryLost(loss)),
        };
        let Filter { since, until, .. } = query.filter;
        let losses = self.losses_before(reader, query.start)?;
        let from = since.map_or(Ok(from), |since| self.first_at(since, from))?;
        let (ledger_end, limit) = (self.history.seqno().next(), query.limit.min(MAX_PAGE));
        let end = until.map_or(Ok(ledger_end.max(from)), |until| self.page_end(until, from))?;
        let page = self
            .select(reader, (&query.filter, reference, among), from..end, limit)
            .map_err(unreadable)?;
        let is_empty = page.leaves.is_empty();
        let authors = self.authors(&page.leaves)?;
        let (body, left_out) = PageBody::of(page.leaves, &authors)?;
        let next = left_out.or(page.next);
        let is_over = next.is_none() && end < ledger_end;
        let place = self.place(next.unwrap_or(end));
        Ok(Answer::Checkpointed {
            body: body.finish(next, place.to_string(), losses),
            checkpoint: self.checkpoint_to_keep(),
            nothing_yet: (is_empty && !is_over).then_some(place.cursor),
            holds_seen: (query.seen.as_deref()).is_some_and(|seen| self.history.recalls(*seen)),
        })
    }

    /// Where a reader stands who has read all before `next`.
    pub(super) fn place(&self, next: Seqno) -> Place {
        let cursor = self.lineage(self.chain.links()).cursor(next);
        let root = self.checkpoint_to_keep().and_then(|now| match cursor.seen {
            seen if seen == now.seqno => Some(now.root),
            // Without a root a cursor only errs early, which is no reason to refuse the page.
            seen => self.history.root_at(seen).ok().flatten(),
        });
        // A feed at the ledger's end does not wait for the archive.
        let time = root.and_then(|_| match cursor.seen {
            seen if seen == self.history.seqno() => {
                self.history.on_own_disk().time_of(seen).ok()?
            }
            seen => self.history.time_of(seen).ok()?,
        });
        Place { cursor, root, time }
    }

    fn select(
        &self,
        reader: Option<&str>,
        (filter, reference, among): (&Filter, Option<&str>, Option<&[Bytes]>),
        seqnos: Range<Seqno>,
        limit: usize,
    ) -> Result<kedge_history::Page, kedge_history::Error> {
        let account =
            (self.committed.account.as_ref()).map(|(account, origin)| match filter.kinds {
                Some(Kinds::Settled) => Subject::Movements(&account.id, origin.number),
                _ => Subject::Account(&account.id),
            });
        let own = reader.map(|bank| [bank.to_owned()]);
        let banks = own
            .as_ref()
            .map_or(self.committed.directory.banks(), |own| own);
        let subject = reference
            .map(|text| Subject::Reference(text, banks))
            .or(account)
            .or((filter.kinds == Some(Kinds::Changes)).then_some(Subject::Changes));
        let usual = if reader.is_none() && subject.is_none() {
            Kinds::All
        } else {
            Kinds::Payments
        };
        let kinds = filter.kinds.unwrap_or(usual);
        let last = Seqno(seqnos.end.0.saturating_sub(1));
        // A decider may read a confirmation, but the money was never its own.
        let paid = |leaf: &[u8]| {
            let own = parties(leaf).filter(|to| reader.is_none_or(|bank| to.include(bank)));
            own.map(|to| to.payee.is_some())
        };
        let is_shown = |leaf: &[u8]| match kinds {
            Kinds::Payments | Kinds::All if among.is_some() => may_prove(reader, leaf),
            Kinds::Payments => paid(leaf).is_some(),
            Kinds::Settled => paid(leaf) == Some(true) && !is_message(leaf),
            // With holds, any bank could stop another's older program by sending it one.
            Kinds::All => {
                reader.is_none_or(|bank| paid(leaf).is_some() || changes_bank(leaf, bank))
            }
            Kinds::Changes => is_change(leaf) && reader.is_none_or(|bank| changes_bank(leaf, bank)),
            Kinds::Holds => {
                hold_parties(leaf).is_some_and(|to| reader.is_none_or(|bank| to.include(bank)))
            }
        };
        let is_in_stripes = kinds == usual || kinds == Kinds::Holds;
        if subject.is_none() && among.is_none() && is_in_stripes && !seqnos.is_empty() {
            return (self.history).page_in(seqnos.start..=last, limit, reader, &is_shown);
        }
        let wanted =
            |leaf: &[u8]| is_shown(leaf) && account.is_none_or(|account| account.is_in(leaf));
        if let Some(among) = among {
            let mut shown = among.iter().filter(|it| {
                leaf::seqno(it).is_some_and(|seqno| seqnos.contains(&seqno))
                    && subject.is_none_or(|subject| subject.is_in(it))
                    && wanted(it)
            });
            let leaves = shown.by_ref().take(limit).cloned().collect();
            let next = shown.next().and_then(|it| leaf::seqno(it));
            return Ok(kedge_history::Page { leaves, next });
        }
        let subject = subject.map(|subject| (&self.index, subject));
        let seqnos = seqnos.start..=last;
        (self.history).search(seqnos, (limit, reader.is_some()), subject, wanted)
    }

    fn past_account(&self, moment: Moment) -> Result<Answer, Refusal> {
        let (now, origin) = self.committed.account.clone().expect("the query names it");
        let as_of = match moment {
            Moment::After(seqno) if seqno > now.as_of => {
                let message = format!("as_of is {seqno}, but the ledger ends at {}", now.as_of);
                return Err(Refusal::new(Code::BadRequest, message));
            }
            Moment::After(seqno) => seqno,
            Moment::Before(time) => {
                if let Some(early) = self.too_early(time) {
                    return Ok(Answer::TooEarly(early));
                }
                self.check_settled(time)?;
                let first = self.first_at(time, Seqno(1))?;
                Seqno(first.index()).min(now.as_of)
            }
        };
        let present = Present {
            id: &now.id,
            origin,
            balance: now.balance,
            limit: Limit {
                credit_limit: now.credit_limit,
                frozen: now.frozen,
            },
            seqno: now.as_of,
        };
        match self
            .history
            .past(&self.index, &present, as_of)
            .map_err(unreadable)?
        {
            Past::Open { balance, limit } => Ok(self.answer_with(json(&Account {
                credit_limit: limit.credit_limit,
                frozen: limit.frozen,
                balance,
                held: None,
                as_of,
                ..now
            }))),
            Past::NotYetOpen => {
                let message = format!("the account {:?} was opened after seqno {as_of}", now.id);
                Err(Refusal::new(Code::NotFound, message))
            }
            Past::Unindexed => Err(Refusal::catching_up(
                "this replica is still indexing that part of the ledger; try another, or later",
            )),
        }
    }

    /// The first seqno to consider, unless the reader may have read transactions that are gone.
    pub(super) fn start(
        &self,
        reader: Option<&str>,
        start: Start,
    ) -> Result<Result<Seqno, Loss>, Refusal> {
        Ok(match (start, reader) {
            (Start::Cursor(cursor), _) => {
                let links = self.links_back_to(cursor.epoch())?;
                self.lineage(&links).check(&cursor)?
            }
            (Start::From(from), Some(bank)) if from > Seqno(1) => {
                let links = self.links_back_to(Epoch(0))?;
                let is_news =
                    |loss: &Loss| !self.committed.directory.has_acknowledged(bank, loss.epoch);
                let news = self.lineage(&links).losses().find(is_news);
                news.filter(|loss| from > loss.after.next())
                    .map_or(Ok(from), Err)
            }
            (Start::From(from), _) => Ok(from),
        })
    }

    /// The losses that the operator or an auditor skips by starting at a seqno. They have no way to
    /// acknowledge one, so they are told with each such page, and not refused as a bank is.
    fn losses_before(
        &self,
        reader: Option<&str>,
        start: Start,
    ) -> Result<Vec<PassedLoss>, Refusal> {
        let (Start::From(from @ Seqno(2..)), None) = (start, reader) else {
            return Ok(Vec::new());
        };
        let links = self.links_back_to(Epoch(0))?;
        let passed =
            |Loss { after, epoch }| (from > after.next()).then_some(PassedLoss { after, epoch });
        Ok(self.lineage(&links).losses().filter_map(passed).collect())
    }

    /// Also gives whether each one's time could be read.
    pub(super) fn recoveries(&self, bank: Option<&str>) -> Result<(Answer, bool), Refusal> {
        let mut is_whole = true;
        let recovery = |link: &Link| {
            let claims = link.claims();
            // A reader must learn of a loss even while the segment with its time is out of reach.
            let time = self.history.opened_at(claims.last);
            is_whole &= time.is_ok();
            let concerned = bank.filter(|_| claims.lost_after().is_some());
            let is_read = bank.is_none() && time.is_ok();
            let approvers = is_read.then(|| self.history.approvers(claims.last).ok());
            let mut successions = self
                .committed
                .directory
                .lineage()
                .keeper_successions()
                .iter();
            Recovery {
                approved_by: approvers.flatten().map(Vec::from_iter),
                unattended: successions
                    .any(|it| it.statement.automatic && it.statement.link == *link),
                epoch: claims.epoch,
                fingerprint: link.signer().fingerprint(),
                last: claims.last,
                completeness: claims.completeness,
                time: time.ok().flatten(),
                acknowledged: concerned.map(|bank| {
                    self.committed
                        .directory
                        .has_acknowledged(bank, claims.epoch)
                }),
            }
        };
        let recoveries = self.links_back_to(Epoch(0))?.iter().map(recovery).collect();
        Ok((self.answer_with(json(&Recoveries { recoveries })), is_whole))
    }

    /// The links since `epoch` at least. A restore may have left the oldest unread.
    fn links_back_to(&self, epoch: Epoch) -> Result<Vec<Link>, Refusal> {
        match self.lineage(self.chain.links()).reaches(epoch) {
            true => Ok(self.chain.links().to_vec()),
            false => self.history.links().map_err(unreadable),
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

pub(super) fn listed(leaf: &[u8], authors: &Authors) -> Result<Transaction, Refusal> {
    let mut transaction = Transaction::decode(leaf).map_err(unreadable)?;
    transaction.signed_by = authors.get(&transaction.seqno).copied();
    Ok(transaction)
}

/// Whether the reader may have the leaf itself, and proofs of it.
pub(super) fn may_prove(reader: Option<&str>, leaf: &[u8]) -> bool {
    reader.map(str::as_bytes).is_none_or(|bank| {
        readers(leaf).any(|it| it == bank)
            || BankId::in_leaf(leaf).is_some_and(|cancelled| cancelled.bank == bank)
    })
}

fn may_read(reader: Option<&str>, leaf: &[u8]) -> bool {
    may_prove(reader, leaf)
        || reader.is_some_and(|bank| changes_bank(leaf, bank))
        || closes_for(leaf, reader).is_some()
}

/// For a leaf that may be read. Without a salt its proof would let a bank guess at its neighbours.
fn check_provable(reader: Option<&str>, leaf: &[u8]) -> Result<(), Refusal> {
    let message = "only the operator or an auditor gets the receipt of a change in format 1";
    match may_prove(reader, leaf) || Transaction::is_salted(leaf) {
        true => Ok(()),
        false => Err(Refusal::new(Code::Forbidden, message)),
    }
}

pub(super) fn unreadable(cause: impl std::fmt::Display) -> Refusal {
    let message =
        format!("this node cannot read that part of the ledger now, but another may: {cause}");
    Refusal::catching_up(message)
}
