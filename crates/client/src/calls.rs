//! One method for each endpoint.

use std::time::Duration;

use bytes::Bytes;
use hyper::http::uri::PathAndQuery;
use kedge_books::limits::check_name;
use kedge_books::{AccountChange, Change, ClosedDay, Date, NewAccount, Payment, Transaction};
use kedge_trust::{Epoch, Seqno};
use kedge_wire::{
    Account, AccountChangeResult, AccountChangesRequest, AccountParameters, AccountResult,
    Accounts, AccountsParameters, AccountsRequest, BusinessDay, ChangesRequest, ChannelPosition,
    Channels, Controls, Found, Listing, MAX_WAIT_SECONDS, NamedChannel, Page, PageParameters,
    PaymentResult, PaymentsRequest, ProvenDay, Recoveries, Recovery, Results, SearchRequest,
    Status,
};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::numbered::Numbered;
use crate::orders::Asked;
use crate::{Client, Error};

/// The longest reference, an id and a cursor fit, with every byte escaped.
const LONGEST_QUERY: usize = 6 << 10;

/// How long an attempt that cannot be repeated is waited for before another node is tried.
const LAST_WORD: Duration = Duration::from_secs(10);

impl Client {
    /// Makes payments as request number `sequence` on one of the bank's channels. Making the
    /// same call again returns the same results and moves no money.
    ///
    /// An earlier call may have sent this very request, so it is never [`Error::Unavailable`].
    pub async fn pay(
        &self,
        channel: &str,
        sequence: u64,
        payments: &[Payment],
    ) -> Result<Vec<PaymentResult>, Error> {
        let paid = self.pay_new(channel, sequence, payments).await;
        paid.map_err(Error::in_doubt)
    }

    /// The same for a request that nobody has sent before, so that an error can say that nothing
    /// was applied.
    pub async fn pay_new(
        &self,
        channel: &str,
        sequence: u64,
        payments: &[Payment],
    ) -> Result<Vec<PaymentResult>, Error> {
        let request = PaymentsRequest::on(channel, sequence, payments);
        self.send_payments(&Numbered::new(&request), &request).await
    }

    pub(crate) async fn send_payments(
        &self,
        numbered: &Numbered,
        request: &PaymentsRequest<'_>,
    ) -> Result<Vec<PaymentResult>, Error> {
        let asked = Asked::Payments(request);
        let sent = self.order("/v1/payments", numbered.body.clone(), asked);
        let sending = async { numbered.results_in(&sent.await?) };
        self.keeping_rejections(request, sending).await
    }

    /// Opens accounts, as the operator. If a first attempt's reply was lost, accounts that this
    /// call opened are reported as `Exists`.
    pub async fn open_accounts(
        &self,
        accounts: &[NewAccount],
    ) -> Result<Vec<AccountResult>, Error> {
        let body = json(&AccountsRequest {
            accounts: accounts.into(),
        });
        let sent = self.order("/v1/accounts", body, Asked::Accounts(accounts));
        Ok(kedge_wire::from_json::<Results<_>>(&sent.await?)?.results)
    }

    /// Changes accounts' limits, or freezes them, as the operator. If a first attempt's reply was
    /// lost, what this call changed is reported as `Unchanged`.
    pub async fn change_accounts(
        &self,
        changes: &[AccountChange],
    ) -> Result<Vec<AccountChangeResult>, Error> {
        let body = json(&AccountChangesRequest {
            changes: changes.into(),
        });
        let sent = self.order("/v1/account-changes", body, Asked::AccountChanges(changes));
        Ok(kedge_wire::from_json::<Results<_>>(&sent.await?)?.results)
    }

    /// Changes the directory, as the operator: all of the changes, or none.
    pub async fn change(&self, changes: &[Change]) -> Result<(), Error> {
        let body = json(&ChangesRequest {
            changes: changes.into(),
        });
        // Once the caller's own key is revoked, no node will answer a second attempt.
        let key = self.route.transport.key.fingerprint();
        let hold = match changes.contains(&Change::RevokeKey { key }) {
            true => LAST_WORD,
            false => Duration::ZERO,
        };
        self.retry(
            "/v1/directory",
            Some(body),
            Some(Asked::Changes(changes)),
            hold,
        )
        .await
        .map(drop)
    }

    /// Says again what holds, so that no earlier attempt can undo it. If some of it no longer holds,
    /// this changes nothing, and gives `false`.
    pub async fn restate(&self, changes: &[Change]) -> Result<bool, Error> {
        let mut client = self.clone();
        client.only_restates = true;
        match client.change(changes).await {
            Err(Error::Refused { problem, .. }) if problem.precondition.is_some() => Ok(false),
            answer => answer.map(|()| true),
        }
    }

    /// Has every new payment of this bank rejected, under any of its keys, until the operators lift
    /// the stop.
    pub async fn stop_payments(&self) -> Result<(), Error> {
        let stopped = self.order("/v1/controls/stop", Bytes::new(), Asked::Stop);
        stopped.await.map(drop)
    }

    /// Whether this bank's payments are stopped, and the caps on its credit.
    pub async fn controls(&self) -> Result<Controls, Error> {
        self.get("/v1/controls").await
    }

    /// The business date, and when it ends.
    pub async fn day(&self) -> Result<BusinessDay, Error> {
        self.get("/v1/day").await
    }

    /// The open day's positions. A bank gets only its own.
    pub async fn positions(&self) -> Result<kedge_wire::DaySoFar, Error> {
        self.get("/v1/day/positions").await
    }

    /// The closing of a business date. A bank gets only its own positions.
    pub async fn closing(&self, date: Date) -> Result<ClosedDay, Error> {
        self.get(&format!("/v1/days/{date}")).await
    }

    /// The same with its receipts, which [`ProvenDay::verify`] checks.
    pub async fn proven_closing(&self, date: Date) -> Result<ProvenDay, Error> {
        self.get(&format!("/v1/days/{date}/receipts")).await
    }

    pub async fn directory(&self) -> Result<Listing, Error> {
        self.get("/v1/directory").await
    }

    /// Every node that the directory lists. Unlike the directory, a bank may read this.
    pub async fn nodes(&self) -> Result<kedge_wire::Nodes, Error> {
        self.get("/v1/nodes").await
    }

    pub async fn account(&self, id: &str) -> Result<Account, Error> {
        self.get(&format!("/v1/accounts/{}", segment(id)?)).await
    }

    /// An account as it stood at a seqno or a time.
    pub async fn account_then(&self, id: &str, when: &AccountParameters) -> Result<Account, Error> {
        self.get(&with_query(
            &format!("/v1/accounts/{}", segment(id)?),
            when,
        )?)
        .await
    }

    /// Some of the caller's accounts, in order of id.
    pub async fn accounts(&self, which: &AccountsParameters) -> Result<Accounts, Error> {
        self.get(&with_query("/v1/accounts", which)?).await
    }

    /// The number of the last request applied on a channel, or 0 for none.
    pub async fn sequence(&self, channel: &str) -> Result<u64, Error> {
        let path = format!("/v1/channels/{}", segment(channel)?);
        Ok(self.get::<ChannelPosition>(&path).await?.sequence)
    }

    pub async fn channels(&self) -> Result<Vec<NamedChannel>, Error> {
        Ok(self.get::<Channels>("/v1/channels").await?.channels)
    }

    /// Up to `limit` of the transactions that the caller may see, from `from` on.
    pub async fn transactions(&self, from: Seqno, limit: usize) -> Result<Page, Error> {
        let which = PageParameters {
            from: Some(from),
            limit: Some(limit),
            ..PageParameters::default()
        };
        self.page(&which).await
    }

    /// A page of the transactions that the caller may see.
    pub async fn page(&self, which: &PageParameters) -> Result<Page, Error> {
        let page = match self.page_once(which).await {
            Err(Error::Refused { status, problem }) => {
                let trust = &self.route.transport.trust;
                let is_crossed = problem.epoch.is_some_and(|epoch| trust.has_crossed(epoch));
                let again = self.places.lock().by_cursor(which).filter(|_| is_crossed);
                self.page_once(&again.ok_or(Error::Refused { status, problem })?)
                    .await?
            }
            Ok(page) if !page.losses.is_empty() => {
                let again = self.places.lock().by_cursor(which);
                match again {
                    Some(again) => self.page_once(&again).await?,
                    None => return Ok(page),
                }
            }
            page => page?,
        };
        self.places.lock().note(which, &page);
        Ok(page)
    }

    async fn page_once(&self, which: &PageParameters) -> Result<Page, Error> {
        let hold = which.wait.map(|seconds| seconds.min(MAX_WAIT_SECONDS));
        let hold = Duration::try_from_secs_f64(hold.unwrap_or(0.0)).unwrap_or_default();
        let path = with_query("/v1/transactions", which)?;
        let page: Page = kedge_wire::from_json(&self.call_held(&path, None, hold).await?)?;
        self.note_shown(&page.transactions).await?;
        Ok(page)
    }

    /// A page of the payments that this bank has sent and that match. Only a replica answers, and
    /// nothing is `unread` that another could read.
    pub async fn search(&self, which: &SearchRequest) -> Result<Found, Error> {
        let (path, body) = ("/v1/payments/search", json(which));
        let mut found: Found = self.post(path, body.clone()).await?;
        if found.unread.is_some() {
            let mut answers = self.ask_each_replica(path, &body);
            while let Some(answer) = answers.join_next().await {
                let page = answer
                    .ok()
                    .flatten()
                    .map(|it| kedge_wire::from_json::<Found>(&it));
                if let Some(Ok(page @ Found { unread: None, .. })) = page {
                    found = page;
                    break;
                }
            }
        }
        self.note_shown(&found.transactions).await?;
        Ok(found)
    }

    pub async fn transaction(&self, seqno: Seqno) -> Result<Transaction, Error> {
        let found = self.get(&format!("/v1/transactions/{seqno}")).await?;
        self.note_shown([&found]).await?;
        Ok(found)
    }

    /// Every recovery of the service, oldest first.
    pub async fn recoveries(&self) -> Result<Vec<Recovery>, Error> {
        Ok(self.get::<Recoveries>("/v1/recoveries").await?.recoveries)
    }

    /// Records that this bank has undone what it read of the transactions lost before `epoch`.
    pub async fn acknowledge(&self, epoch: Epoch) -> Result<(), Error> {
        let path = format!("/v1/recoveries/{epoch}/acknowledge");
        (self
            .order(&path, Bytes::new(), Asked::Acknowledgement(epoch))
            .await)
            .map(drop)
    }

    /// A transaction with its receipt, as `kedge verify` reads it.
    pub async fn receipt(&self, seqno: Seqno) -> Result<Bytes, Error> {
        self.call(&format!("/v1/transactions/{seqno}/receipt"), None)
            .await
    }

    /// The sidecar with which an older receipt for `seqno` verifies against today's identity.
    pub async fn chain(&self, seqno: Seqno) -> Result<Bytes, Error> {
        self.call(&format!("/v1/identity/chain?seqno={seqno}"), None)
            .await
    }

    /// The status of the node at `url`, which need not be one of the client's. One attempt.
    pub async fn status(&self, url: &str) -> Result<Status, Error> {
        Ok(serde_json::from_slice(
            &self.read_once(url, "/v1/status").await?,
        )?)
    }

    /// Any GET, and the service's reply as it came. A node may keep it for `hold`.
    pub async fn read(&self, path: &PathAndQuery, hold: Duration) -> Result<Bytes, Error> {
        if path.as_str().len() > LONGEST_QUERY {
            return Err(Error::Settings("that path or query is too long".into()));
        }
        let (reply, path) = (
            self.call_held(path.as_str(), None, hold).await?,
            path.path(),
        );
        let is_listing = path.starts_with("/v1/transactions") && !path.ends_with("/receipt");
        if is_listing || path.starts_with("/v1/payments/") {
            self.note_in_reply(&reply).await?;
        }
        Ok(reply)
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        Ok(kedge_wire::from_json(&self.call(path, None).await?)?)
    }

    async fn post<T: DeserializeOwned>(&self, path: &str, body: Bytes) -> Result<T, Error> {
        Ok(kedge_wire::from_json(&self.call(path, Some(body)).await?)?)
    }
}

/// An id or a channel's name as part of a path.
pub(crate) fn segment(name: &str) -> Result<String, Error> {
    check_name("an id or a channel's name", name)
        .map_err(|why| Error::Settings(why.to_string()))?;
    Ok(utf8_percent_encode(name, NON_ALPHANUMERIC).to_string())
}

fn with_query(path: &str, parameters: &impl Serialize) -> Result<String, Error> {
    let query = serde_urlencoded::to_string(parameters).expect("parameters are plain data");
    match query.len() {
        0..=LONGEST_QUERY => Ok(format!("{path}?{query}")),
        _ => Err(Error::Settings(
            "that is too long for an id or a cursor".into(),
        )),
    }
}

pub(crate) fn json(request: &impl Serialize) -> Bytes {
    serde_json::to_vec(request)
        .expect("requests are plain data")
        .into()
}
