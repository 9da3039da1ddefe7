//! Signs each write as an order, and again only when the last one will no longer do.
//!
//! A second order for one request is as harmless as a second attempt: its ids, or its turn on a
//! channel, are the same. Changes have neither, so an order of changes works once, and each attempt has its own.

mod dating;

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hyper::header::HeaderValue;
use kedge_books::{AccountChange, Change, Instruction, NewAccount, PaymentId, Request};
use kedge_trust::{Epoch, Order, Scope, Seed, SignedOrder, Time};
use kedge_wire::{DecisionsRequest, ORDER_LIFE, PaymentsRequest, Signer, suits};
use parking_lot::Mutex;
use tokio::time::timeout;

pub(crate) use self::dating::HeldDate;
use crate::Client;
use crate::trust::Era;
use crate::write::Write;

/// The clocks may be set between a refusal and the next attempt.
pub(crate) const MOST_REDATINGS: u32 = 3;
const RENEWED_AFTER: Duration = Duration::from_secs(15 * 60);

/// What a write asks for.
#[derive(Clone, Copy)]
pub(crate) enum Asked<'a> {
    Payments(&'a PaymentsRequest<'a>),
    Decisions(&'a DecisionsRequest<'a>),
    Cancellation(PaymentId),
    Stop,
    Acknowledgement(Epoch),
    Accounts(&'a [NewAccount]),
    AccountChanges(&'a [AccountChange]),
    Changes(&'a [Change]),
}

impl Asked<'_> {
    /// `None` for one that the service will refuse as it stands, and say why.
    fn request(self, signer: &Signer) -> Option<Request> {
        let bank = signer.bank.as_deref();
        let change = |change| Request::Changes(vec![change]);
        match self {
            Self::Payments(request) => request.by(bank?).ok(),
            Self::Decisions(request) => request.by(bank?).ok(),
            Self::Cancellation(id) => Some(Request::cancel(bank?, id)),
            Self::Stop => Some(change(Change::Stop { bank: bank?.into() })),
            Self::Acknowledgement(epoch) => {
                let bank = bank?.into();
                Some(change(Change::AcknowledgeLoss { bank, epoch }))
            }
            Self::Accounts(accounts) => Request::accounts(accounts.into()).ok(),
            Self::AccountChanges(changes) => Request::account_changes(changes.into()).ok(),
            Self::Changes(changes) => Some(Request::Changes(changes.into())),
        }
    }

    fn has_undated_ids(self) -> bool {
        match self {
            Self::Payments(request) => {
                let mut ids = request.payments.iter().filter_map(|it| it.id);
                ids.any(|id| id.date().is_none())
            }
            Self::Cancellation(id) => id.date().is_none(),
            _ => false,
        }
    }

    fn works_once(self) -> bool {
        matches!(
            self,
            Self::Stop | Self::Acknowledgement(_) | Self::AccountChanges(_) | Self::Changes(_)
        )
    }
}

/// An order as it is sent.
#[derive(Clone)]
pub(crate) struct Sealed {
    pub(crate) order: HeaderValue,
    pub(crate) seed: HeaderValue,
    signer: Signer,
    signed: Time,
}

impl Sealed {
    /// A clock that has been set back may have been far ahead of the ledger's.
    fn will_do(&self, signer: &Signer, now: Time) -> bool {
        let age = now.millis().checked_sub(self.signed.millis());
        self.signer == *signer && age.is_some_and(|it| Duration::from_millis(it) < RENEWED_AFTER)
    }
}

/// How far orders are dated ahead of this machine's clock without the keepers' word, in milliseconds.
///
/// The ledger's time falls back into step, so a fixed offset would soon be too large. It follows a
/// replica's word, but never beyond what the bank has allowed.
pub(crate) struct Ahead {
    most: i64,
    current: AtomicI64,
}

impl Ahead {
    pub(crate) fn by_at_most(seconds: i64) -> Self {
        let most = seconds.saturating_mul(1000);
        let current = most.into();
        Self { most, current }
    }

    fn date(&self, clock: Time) -> Time {
        Time::from_millis((clock.millis()).saturating_add_signed(self.current.load(Relaxed)))
    }

    /// Takes in the `ledger`'s time, from the refusal of an order.
    fn follow(&self, ledger: Time, clock: Time) {
        let ahead = ledger.millis() as i64 - clock.millis() as i64;
        (self.current).store(ahead.clamp(self.most.min(0), self.most.max(0)), Relaxed);
    }
}

/// Why an attempt was not made.
pub(crate) enum Unsigned {
    /// The identity has changed since the node was checked.
    Outdated,
    Failed(String),
}

/// The scope of the identity that is held.
#[derive(Default)]
pub(crate) struct HeldScope(Mutex<Option<(Era, Scope)>>);

impl Client {
    /// Returns once the key has signed all that it has been given. A program that gathers payments into
    /// requests waits for this first, so that slow hardware gets all that is due in one order.
    pub async fn until_key_is_free(&self) {
        self.route.transport.key.until_free().await;
    }

    /// Gives `write` an order for a node that was checked in `era`. It gets none if that node has not
    /// `told` whose key this is, as one from before orders does not.
    pub(crate) async fn sign(
        &self,
        (asked, write): (Asked<'_>, &mut Write),
        (era, told): (Era, Option<Signer>),
        limit: Duration,
    ) -> Result<(), Unsigned> {
        let Some(mut signer) = told else {
            return Ok(());
        };
        signer.scope = self.scope(era, signer.scope)?;
        let signed = self.date_for(asked);
        if !asked.works_once()
            && (write.order.as_ref()).is_some_and(|it| it.will_do(&signer, signed))
        {
            return Ok(());
        }
        let expires = Time::from_millis(signed.millis() + ORDER_LIFE);
        let (seed, request) = (Seed::generate(), asked.request(&signer));
        let (scope, times) = (signer.scope, (signed, expires));
        let order = request.and_then(|it| order_for(it, (scope, times, &seed), write));
        let Some(order) = order else {
            return Ok(());
        };
        let signature = timeout(limit, self.route.transport.key.sign(&order)).await;
        let signature = signature.unwrap_or_else(|_| Err(format!("it took over {limit:?}")));
        let signature =
            signature.map_err(|why| Unsigned::Failed(format!("the key did not sign: {why}")))?;
        write.order = Some(Sealed {
            order: header(&SignedOrder { order, signature }.to_bytes()),
            seed: header(&seed.0),
            signer,
            signed,
        });
        Ok(())
    }

    fn date_for(&self, asked: Asked<'_>) -> Time {
        let confirmed = self.route.transport.date.get();
        match confirmed.filter(|it| it.may_date(asked.has_undated_ids())) {
            Some(confirmed) => confirmed.time,
            None => self.sign_ahead.date(SystemTime::now().into()),
        }
    }

    /// Takes in the `time` in the refusal of an attempt that `began` then. Says whether a new order may help.
    pub(crate) async fn follow_time(
        &self,
        asked: Asked<'_>,
        time: Time,
        (began, limit): (Instant, Duration),
    ) -> bool {
        self.sign_ahead.follow(time, SystemTime::now().into());
        self.route.transport.confirm_date(time, began, limit).await;
        suits(time, self.date_for(asked))
    }

    /// A bank uses one key for a test copy too. An intruder there says that it is the real service, and
    /// takes the bank's test payments to that. So the certificate says what the scope is. Under one from
    /// before orders, only the first replica to say so is believed.
    fn scope(&self, era: Era, told: Scope) -> Result<Scope, Unsigned> {
        let transport = &self.route.transport;
        let mut held = transport.scope.0.lock();
        if held.is_none_or(|(of, _)| of != era) {
            let scope = transport.trust.anchor().scope().unwrap_or(told);
            if transport.trust.era() != era {
                return Err(Unsigned::Outdated);
            }
            *held = Some((era, scope));
        }
        Ok(held.expect("it has been set").1)
    }
}

fn order_for(
    request: Request,
    (scope, times, seed): (Scope, (Time, Time), &Seed),
    write: &Write,
) -> Option<Order> {
    match request.paying_bank() {
        Some(_) => request.order(scope, times, seed),
        None => Instruction::new(request, write.is_forced)
            .map(|it| it.order(scope, times, seed, write.previous)),
    }
}

fn header(bytes: &[u8]) -> HeaderValue {
    let text = BASE64_URL_SAFE_NO_PAD.encode(bytes);
    let mut value = HeaderValue::try_from(text).expect("base64 is text");
    // No two are alike, so HTTP/2 is not to keep them in its table.
    value.set_sensitive(true);
    value
}

#[cfg(test)]
mod tests {
    use kedge_trust::LedgerId;
    use serde_json::{Value, from_value};

    use super::*;

    fn signer(is_drill: bool, bank: &str) -> Signer {
        let (ledger, import) = (LedgerId([2; 16]), None);
        Signer {
            scope: Scope {
                ledger,
                import,
                is_drill,
            },
            bank: Some(bank.into()),
        }
    }

    #[test]
    fn each_request_among_the_vectors_has_its_listed_root() {
        let golden = include_str!("../../trust/tests/golden/orders/requests.json");
        let (golden, signer): (Value, _) = (golden.parse().unwrap(), signer(false, "north"));
        for case in golden["cases"].as_array().unwrap() {
            let body = case["body"].clone();
            let request = match case["path"].as_str().unwrap() {
                "/v1/payments" => Asked::Payments(&from_value(body).unwrap()).request(&signer),
                "/v1/decisions" => Asked::Decisions(&from_value(body).unwrap()).request(&signer),
                "/v1/accounts" => {
                    let accounts: Vec<_> = from_value(body["accounts"].clone()).unwrap();
                    Asked::Accounts(&accounts).request(&signer)
                }
                "/v1/account-changes" => {
                    let changes: Vec<_> = from_value(body["changes"].clone()).unwrap();
                    Asked::AccountChanges(&changes).request(&signer)
                }
                "/v1/controls/stop" => Asked::Stop.request(&signer),
                "/v1/recoveries/3/acknowledge" => Asked::Acknowledgement(Epoch(3)).request(&signer),
                _ => Asked::Cancellation("a/b é".parse().unwrap()).request(&signer),
            };
            let (times, seed) = ((Time::UNSET, Time::UNSET), Seed([5; 32]));
            let write = Write::new("", Default::default(), false);
            let order = order_for(request.unwrap(), (signer.scope, times, &seed), &write).unwrap();
            assert_eq!(case["root"], order.root.to_string(), "{}", case["name"]);
            assert_eq!(case["atomic"], order.is_atomic, "{}", case["name"]);
        }
    }

    #[test]
    fn the_ledgers_time_dates_orders_only_as_far_as_the_bank_allows() {
        let second = |count: u64| Time::from_millis(count * 1000);
        let date = |most, ledger| {
            let ahead = Ahead::by_at_most(most);
            ahead.follow(second(ledger), second(100));
            ahead.date(second(100)).millis() / 1000
        };
        assert_eq!([10, 130, 900].map(|it| date(50, it)), [100, 130, 150]);
        assert_eq!([10, 70, 900].map(|it| date(-50, it)), [50, 70, 100]);
        assert_eq!([10, 900].map(|it| date(0, it)), [100, 100]);
    }

    #[test]
    fn an_order_is_signed_again_only_for_another_signer_or_time() {
        let minute = |count: u64| Time::from_millis(count * 60_000);
        let sealed = Sealed {
            order: header(&[]),
            seed: header(&[]),
            signer: signer(false, "north"),
            signed: minute(100),
        };
        let will_do = |at| sealed.will_do(&signer(false, "north"), minute(at));
        assert_eq!([99, 100, 114, 115].map(will_do), [false, true, true, false]);
        assert!(!sealed.will_do(&signer(true, "north"), minute(100)));
        assert!(!sealed.will_do(&signer(false, "south"), minute(100)));
    }
}
