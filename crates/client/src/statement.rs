//! An account's statement: its opening balance, each movement, and its closing balance.

use kedge_books::{Date, Outcome, PaymentId, Transaction};
use kedge_trust::{Code, Seqno, Time};
use kedge_wire::{Account, AccountParameters, Kinds, MAX_PAGE, PageParameters};
use serde::{Deserialize, Serialize};

use crate::{Client, Error};

/// A statement that is read a page at a time.
pub struct Statement {
    /// The balance before the first movement. It is 0 if the account was not open yet.
    pub opening_balance: i64,
    /// The account after the last.
    pub closing: Account,
    client: Client,
    balance: i64,
    /// `None` after the last page.
    pages: Option<PageParameters>,
}

/// A settled payment, as one of its two accounts sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movement {
    pub seqno: Seqno,
    pub time: Option<Time>,
    /// The other account.
    pub counterparty: String,
    /// Negative if the account paid.
    pub amount: i64,
    /// The balance afterwards.
    pub balance: i64,
    pub reference: String,
    #[serde(skip)]
    pub id: Option<PaymentId>,
    /// The id of the payment that it gives back.
    #[serde(skip)]
    pub returns: Option<PaymentId>,
}

impl Client {
    /// The statement from `since` to just before `until`: by default, from the start until now.
    pub async fn statement(
        &self,
        id: &str,
        since: Option<Time>,
        until: Option<Time>,
    ) -> Result<Statement, Error> {
        if since.zip(until).is_some_and(|(since, until)| since > until) {
            return Err(Error::Settings(
                "the statement would end before it begins".into(),
            ));
        }
        let at = async |at| {
            self.account_then(id, &AccountParameters { as_of: None, at })
                .await
        };
        // First, since it waits for a time that is just ahead: the closing one is then no earlier.
        let opening_balance = match since {
            None => 0,
            Some(_) => balance_if_open(at(since).await)?,
        };
        let pages = PageParameters {
            since,
            until,
            ..PageParameters::default()
        };
        Ok(self.statement_between(opening_balance, at(until).await?, pages))
    }

    /// The statement of a business date that has closed.
    pub async fn statement_of(&self, id: &str, date: Date) -> Result<Statement, Error> {
        let day = self.closing(date).await?;
        let after = async |seqno| {
            let (as_of, at) = (Some(seqno), None);
            self.account_then(id, &AccountParameters { as_of, at })
                .await
        };
        let opening_balance = match day.first.0.saturating_sub(1) {
            0 => 0,
            before => balance_if_open(after(Seqno(before)).await)?,
        };
        let pages = PageParameters {
            from: Some(day.first),
            ..PageParameters::default()
        };
        Ok(self.statement_between(opening_balance, after(day.last).await?, pages))
    }

    fn statement_between(
        &self,
        opening_balance: i64,
        closing: Account,
        period: PageParameters,
    ) -> Statement {
        let pages = PageParameters {
            account: Some(closing.id.clone()),
            kinds: Some(Kinds::Settled),
            limit: Some(MAX_PAGE),
            ..period
        };
        Statement {
            opening_balance,
            closing,
            client: self.clone(),
            balance: opening_balance,
            pages: Some(pages),
        }
    }
}

fn balance_if_open(account: Result<Account, Error>) -> Result<i64, Error> {
    match account {
        Err(error) if error.code() == Code::NotFound => Ok(0),
        account => Ok(account?.balance),
    }
}

impl Statement {
    /// The next movements, which may be none, or `None` once they have all been given and were
    /// found to lead to the closing balance.
    pub async fn next(&mut self) -> Result<Option<Vec<Movement>>, Error> {
        let Some(pages) = &mut self.pages else {
            return match self.balance == self.closing.balance {
                true => Ok(None),
                false => Err(Error::Unbalanced),
            };
        };
        let page = match self.client.page(pages).await {
            // A replica that has yet to be upgraded knows no such kind.
            Err(error) if error.code() == Code::BadRequest && pages.kinds.take().is_some() => {
                self.client.page(pages).await?
            }
            page => page?,
        };
        let end = self.closing.as_of;
        pages.go_on_from(page.cursor);
        self.pages
            .take_if(|_| page.next.is_none_or(|next| next > end));
        let within = page
            .transactions
            .into_iter()
            .take_while(|each| each.seqno <= end);
        Ok(Some(
            within.filter_map(|each| self.movement(&each)).collect(),
        ))
    }

    fn movement(&mut self, transaction: &Transaction) -> Option<Movement> {
        let payment = transaction
            .payment()
            .filter(|payment| payment.outcome == Outcome::Settled)?;
        let (counterparty, amount) = match payment.from == self.closing.id {
            true => (&payment.to, payment.amount.cast_signed().wrapping_neg()),
            false => (&payment.from, payment.amount.cast_signed()),
        };
        self.balance = self.balance.wrapping_add(amount);
        Some(Movement {
            seqno: transaction.seqno,
            time: transaction.time,
            counterparty: counterparty.clone(),
            amount,
            balance: self.balance,
            reference: payment.reference.clone(),
            id: payment.id,
            returns: payment.returns.as_ref().map(|it| it.id),
        })
    }
}
