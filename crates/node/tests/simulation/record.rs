//! Everything that clients were told, which the final ledger must bear out.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kedge_api::query::{Answer, HistoryQuery, Query};
use kedge_books::{Detail, Transaction};
use kedge_trust::{Receipt, Seqno};
use kedge_wire::{Account, Page};

use crate::books::Books;
use crate::dealers::DEAL;

#[derive(Default)]
pub struct Record {
    pub receipts: Vec<Bytes>,
    /// From acknowledgements, pages and receipts.
    transactions: BTreeMap<Seqno, Transaction>,
    acknowledged: BTreeSet<Seqno>,
    /// The accounts that were read, by the seqno at which they were.
    balances: BTreeMap<Seqno, Vec<Account>>,
}

impl Record {
    /// The last seqno that any answer has shown to be committed.
    pub fn known_committed(&self) -> Seqno {
        let transaction = self.transactions.keys().next_back();
        let balance = self.balances.keys().next_back();
        transaction.max(balance).copied().unwrap_or_default()
    }

    pub fn payments_acknowledged(&self) -> usize {
        self.acknowledged.len()
    }

    pub fn note_acknowledged(&mut self, transaction: Transaction) {
        self.acknowledged.insert(transaction.seqno);
        self.note(transaction);
    }

    pub fn forget_after(&mut self, kept: Seqno) {
        self.transactions.retain(|seqno, _| *seqno <= kept);
        self.acknowledged.retain(|seqno| *seqno <= kept);
        self.balances.retain(|seqno, _| *seqno <= kept);
        // Even a kept transaction's receipt may rest on a root that is lost.
        if kept < Seqno(u64::MAX) {
            self.receipts.clear();
        }
    }

    pub fn note(&mut self, mut transaction: Transaction) {
        // No acknowledgement shows it, so [`crate::banks::Pen`] checks that.
        transaction.signed_by = None;
        let earlier = self.transactions.entry(transaction.seqno);
        let earlier = earlier.or_insert_with(|| transaction.clone());
        assert_eq!(*earlier, transaction, "P1: one seqno, two transactions");
    }

    /// Takes the answer to a read that was sent when `floor` was known to be committed.
    pub fn note_answer(&mut self, query: &Query, floor: Seqno, answer: Answer) {
        let body = answer.into_body().expect("the operator reads by seqno");
        match query {
            Query::State(_) => {
                let account: Account = serde_json::from_slice(&body).unwrap();
                assert!(
                    account.as_of >= floor,
                    "P4: {account:?} was read after seqno {floor}"
                );
                self.balances
                    .entry(account.as_of)
                    .or_default()
                    .push(account);
            }
            Query::History(HistoryQuery::Page { .. }) => {
                let Page {
                    transactions, next, ..
                } = serde_json::from_slice(&body).unwrap();
                let last = transactions.last().map_or(Seqno(0), |last| last.seqno);
                assert!(
                    next.is_some() || last >= floor,
                    "P4: the ledger ends before {floor}"
                );
                transactions
                    .into_iter()
                    .for_each(|transaction| self.note(transaction));
            }
            Query::History(_) => {
                let receipt = Receipt::from_bytes(&body).unwrap();
                self.note(Transaction::decode(receipt.leaf()).unwrap());
                self.receipts.push(body);
            }
        }
    }

    /// Checks the whole ledger against the record, once no request is in doubt.
    /// Returns the balances that it adds up to.
    pub fn check(&self, ledger: &[Transaction]) -> BTreeMap<String, i64> {
        let known = self.known_committed();
        assert!(
            ledger.len() as u64 >= known.0,
            "P1: the ledger ends before seqno {known}"
        );
        assert!(
            ledger.is_sorted_by_key(|transaction| transaction.time),
            "the time went back"
        );
        let (mut books, mut ids) = (Books::default(), BTreeSet::new());
        for (seqno, transaction) in (1..).map(Seqno).zip(ledger) {
            assert_eq!(transaction.seqno, seqno);
            if let Some(told) = self.transactions.get(&seqno) {
                let told = &Transaction {
                    signed_by: transaction.signed_by,
                    ..told.clone()
                };
                assert_eq!(told, transaction, "P1: the ledger differs from an answer");
            }
            let is_payment = transaction.payment().is_some_and(|it| it.reference != DEAL);
            let is_acknowledged = self.acknowledged.contains(&seqno);
            assert_eq!(
                is_payment, is_acknowledged,
                "P4: refused or doubled: {transaction:?}"
            );
            let id = match &transaction.detail {
                Detail::Payment(payment) if is_payment => payment.id.map(|id| (&payment.bank, id)),
                Detail::Cancellation { bank, id, .. } => Some((bank, *id)),
                _ => None,
            };
            assert!(
                id.is_none_or(|id| ids.insert(id)),
                "an id is used twice: {transaction:?}"
            );
            books.post(&ledger[seqno.0 as usize - 1..]);
            for read in self.balances.get(&seqno).into_iter().flatten() {
                assert_eq!(
                    (read.balance, read.held.unwrap() as i64),
                    (books.balances[&read.id], books.held[&read.id]),
                    "a wrong balance: {read:?}"
                );
            }
        }
        books.balances
    }
}
