//! Paying, deciding, finding and cancelling by id.
//!
//! The service makes one payment for each id, so these calls need no channel. Any
//! of them may be repeated by any process, at any replica, before or after a recovery.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use kedge_books::{Decision, Payment, PaymentId, Transaction};
use kedge_trust::Code;
use kedge_trust::Seqno;
use kedge_wire::{
    DecisionsRequest, LookedUp, LookupRequest, MAX_ITEMS, PaymentResult, PaymentResults,
    PaymentsRequest, from_json,
};
use serde::de::{DeserializeOwned, Error as _};

use crate::calls::{json, segment};
use crate::orders::Asked;
use crate::retry::{Course, GoesOn, to_the_end};
use crate::sharing::{Item, Sharing};
use crate::write::LOOKUP;
use crate::{Client, Error};

const ANOTHER: &str = "the answer is to another request";
/// About as many bytes as a decision takes, or a payment without its reference and attachment.
const ITEM_BYTES: usize = 150;

/// A new UUIDv7, by this machine's clock.
pub fn new_id() -> PaymentId {
    PaymentId::v7(SystemTime::now().into(), rand::random())
}

impl Client {
    /// Makes each payment once for its id, and returns the results in the same order.
    ///
    /// A payment with no id is first given a [`new_id`], in place. So after any error the same
    /// payments can be sent again. To survive its own crash, a program gives them ids itself.
    ///
    /// Small calls that are made together, on one runtime, may share a request and so a signature. Each
    /// still gets its own results and errors.
    pub async fn pay_by_id(&self, payments: &mut [Payment]) -> Result<Vec<PaymentResult>, Error> {
        self.name_and_pay(payments, false).await
    }

    /// The same for payments that are all made, or none of them.
    pub async fn pay_atomically(
        &self,
        payments: &mut [Payment],
    ) -> Result<Vec<PaymentResult>, Error> {
        self.name_and_pay(payments, true).await
    }

    async fn name_and_pay(
        &self,
        payments: &mut [Payment],
        atomic: bool,
    ) -> Result<Vec<PaymentResult>, Error> {
        let are_new = payments.iter().all(|it| it.id.is_none());
        for payment in &mut *payments {
            payment.id.get_or_insert_with(new_id);
        }
        let request = PaymentsRequest::by_id(payments, atomic);
        match self.pay_telling_doubt(&request).await {
            // Another worker may have sent an id that this call did not make.
            Err(error) if !are_new => Err(error.in_doubt()),
            paid => Ok(paid?.0),
        }
    }

    /// The same for payments whose ids nobody has sent before, so that an error can say that
    /// nothing was applied.
    pub async fn pay_by_new_id(&self, payments: &[Payment]) -> Result<Vec<PaymentResult>, Error> {
        let request = PaymentsRequest::by_id(payments, false);
        Ok(self.pay_telling_doubt(&request).await?.0)
    }

    /// The same. If an attempt went unanswered, it also gives a seqno that the ledger had reached
    /// before. That attempt may be why a result after that seqno is `repeated`.
    pub async fn pay_telling_doubt(
        &self,
        request: &PaymentsRequest<'_>,
    ) -> Result<(Vec<PaymentResult>, Option<Seqno>), Error> {
        let trust = &self.route.transport.trust;
        let (era, seen) = (trust.era(), trust.claim());
        let course = &mut Course::begin();
        let sending = async {
            match (&request.channel, request.sequence, request.atomic) {
                (None, None, false) => self.share(&request.payments, course).await,
                _ => self.pay_as(request, course, &to_the_end).await,
            }
        };
        let results = self.keeping_rejections(request, sending).await?;
        // A recovery may have given out those seqnos anew.
        let seen = seen.filter(|_| trust.era() == era);
        let seen = seen.map_or(Seqno(0), |it| it.seqno);
        Ok((results, course.in_doubt.then_some(seen)))
    }

    pub(crate) async fn pay_as(
        &self,
        request: &PaymentsRequest<'_>,
        course: &mut Course,
        goes_on: GoesOn<'_>,
    ) -> Result<Vec<PaymentResult>, Error> {
        let (body, asked) = (Some(json(request)), Some(Asked::Payments(request)));
        let sent = self.pursue("/v1/payments", body, asked, Duration::ZERO, course, goes_on);
        results_for(request.payments.iter().map(|it| it.id), &sent.await?)
    }

    /// Confirms or refuses holds. Each result says how its hold has ended, which may not be as asked.
    pub async fn decide(&self, decisions: &[Decision]) -> Result<Vec<PaymentResult>, Error> {
        // Another worker may have sent the same.
        (self.decide_keeping_releases(decisions, false).await).map_err(Error::in_doubt)
    }

    /// The same for holds that all end as asked, or none of them.
    pub async fn decide_atomically(
        &self,
        decisions: &[Decision],
    ) -> Result<Vec<PaymentResult>, Error> {
        (self.decide_keeping_releases(decisions, true).await).map_err(Error::in_doubt)
    }

    pub(crate) async fn send_decisions(
        &self,
        decisions: &[Decision],
        atomic: bool,
    ) -> Result<Vec<PaymentResult>, Error> {
        let course = &mut Course::begin();
        match atomic {
            false => self.share(decisions, course).await,
            true => self.decide_as(decisions, true, course, &to_the_end).await,
        }
    }

    async fn decide_as(
        &self,
        decisions: &[Decision],
        atomic: bool,
        course: &mut Course,
        goes_on: GoesOn<'_>,
    ) -> Result<Vec<PaymentResult>, Error> {
        let request = DecisionsRequest {
            decisions: decisions.into(),
            atomic,
        };
        let (body, asked) = (Some(json(&request)), Some(Asked::Decisions(&request)));
        let sent = self.pursue(
            "/v1/decisions",
            body,
            asked,
            Duration::ZERO,
            course,
            goes_on,
        );
        results_for(decisions.iter().map(|it| Some(it.id)), &sent.await?)
    }

    /// This bank's payment with that id as it now stands, or the id's cancellation.
    ///
    /// `None` is not final, since a request may still be on its way. [`Self::cancel`] is.
    pub async fn payment(&self, id: PaymentId) -> Result<Option<Transaction>, Error> {
        Ok(self.payments(&[id]).await?.pop().flatten())
    }

    /// The same for an id of any `bank`, if the caller may read its payment.
    pub async fn payment_of(
        &self,
        bank: &str,
        id: PaymentId,
    ) -> Result<Option<Transaction>, Error> {
        let path = format!(
            "/v1/payments/{}?bank={}",
            segment(id.as_str())?,
            segment(bank)?
        );
        let found = match self.call(&path, None).await {
            Err(error) if error.code() == Code::NotFound => None,
            reply => Some(from_json(&reply?)?),
        };
        self.note_shown(&found).await?;
        Ok(found)
    }

    /// [`Self::payment`] for any number of ids, in order.
    pub async fn payments(&self, ids: &[PaymentId]) -> Result<Vec<Option<Transaction>>, Error> {
        let found = self.share(ids, &mut Course::begin()).await?;
        self.note_shown(found.iter().flatten()).await?;
        Ok(found)
    }

    async fn look_up_as(
        &self,
        ids: &[PaymentId],
        course: &mut Course,
        goes_on: GoesOn<'_>,
    ) -> Result<Vec<Option<Transaction>>, Error> {
        let mut all = Vec::with_capacity(ids.len());
        while let Some(ids) = ids[all.len()..].chunks(MAX_ITEMS).next() {
            if !all.is_empty() {
                *course = Course::begin();
            }
            let body = Some(json(&LookupRequest { ids: ids.into() }));
            let reply = (self.pursue(LOOKUP, body, None, Duration::ZERO, course, goes_on)).await?;
            let found = from_json::<LookedUp>(&reply)?.payments;
            let is_own = |(found, id): (&Option<Transaction>, &PaymentId)| {
                let id_of = |it| PaymentResult::of(it)?.id;
                found.as_ref().is_none_or(|it| id_of(it) == Some(*id))
            };
            if !(1..=ids.len()).contains(&found.len()) || !found.iter().zip(ids).all(is_own) {
                return Err(serde_json::Error::custom(ANOTHER).into());
            }
            all.extend(found);
        }
        Ok(all)
    }

    /// One request of that, and the service's reply as it came.
    pub async fn look_up_for_json(&self, request: &LookupRequest<'_>) -> Result<Bytes, Error> {
        let reply = self.call(LOOKUP, Some(json(request))).await?;
        self.note_in_reply(&reply).await?;
        Ok(reply)
    }

    /// Makes sure that no payment ever uses `id`, unless one has. The result has the status
    /// `Cancelled`, or is that payment's. It is final unless it is `Held`.
    ///
    /// A UUIDv7 that is dated ahead, or too old, cannot be cancelled, and gives [`Error::Refused`].
    pub async fn cancel(&self, id: PaymentId) -> Result<PaymentResult, Error> {
        Ok(from_json(&self.cancel_for_json(id).await?)?)
    }

    /// The same, with the service's reply as it came.
    pub async fn cancel_for_json(&self, id: PaymentId) -> Result<Bytes, Error> {
        match self.try_to_cancel(id).await? {
            (refusal, _) if refusal.place().is_none() => Err(Error::not_cancelled(refusal)),
            (_, reply) => Ok(reply),
        }
    }

    pub(crate) async fn try_to_cancel(
        &self,
        id: PaymentId,
    ) -> Result<(PaymentResult, Bytes), Error> {
        let path = format!("/v1/payments/{}/cancel", segment(id.as_str())?);
        let reply = (self.order(&path, Bytes::new(), Asked::Cancellation(id))).await?;
        let result = answer_in(&reply, |it: &PaymentResult| it.id == Some(id))?;
        self.note_cancelled(&reply).await?;
        Ok((result, reply))
    }
}

impl Item for Payment {
    type Answer = PaymentResult;

    fn sharing(client: &Client) -> &Sharing<Self> {
        &client.payments
    }

    fn weight(&self) -> Option<usize> {
        self.id.and(self.borrowed().check().ok())?;
        let attached = self.attachment.as_ref().map_or(0, |it| it.0.len() * 4 / 3);
        Some(ITEM_BYTES + self.reference.len() + attached)
    }

    async fn send(
        client: &Client,
        payments: &[Self],
        course: &mut Course,
        goes_on: GoesOn<'_>,
    ) -> Result<Vec<PaymentResult>, Error> {
        let request = PaymentsRequest::by_id(payments, false);
        client.pay_as(&request, course, goes_on).await
    }
}

impl Item for Decision {
    type Answer = PaymentResult;

    fn sharing(client: &Client) -> &Sharing<Self> {
        &client.decisions
    }

    fn weight(&self) -> Option<usize> {
        Some(ITEM_BYTES)
    }

    async fn send(
        client: &Client,
        decisions: &[Self],
        course: &mut Course,
        goes_on: GoesOn<'_>,
    ) -> Result<Vec<PaymentResult>, Error> {
        client.decide_as(decisions, false, course, goes_on).await
    }
}

/// To look it up.
impl Item for PaymentId {
    type Answer = Option<Transaction>;
    const IS_SIGNED: bool = false;

    fn sharing(client: &Client) -> &Sharing<Self> {
        &client.lookups
    }

    fn weight(&self) -> Option<usize> {
        Some(self.as_str().len() + r#""","#.len())
    }

    async fn send(
        client: &Client,
        ids: &[Self],
        course: &mut Course,
        goes_on: GoesOn<'_>,
    ) -> Result<Vec<Self::Answer>, Error> {
        client.look_up_as(ids, course, goes_on).await
    }
}

fn results_for(
    ids: impl Iterator<Item = Option<PaymentId>>,
    reply: &[u8],
) -> Result<Vec<PaymentResult>, Error> {
    let is_own = |it: &PaymentResults| it.results.iter().map(|it| it.id).eq(ids);
    Ok(answer_in(reply, is_own)?.results)
}

/// A write whose answer cannot be used may have been applied.
pub(crate) fn answer_in<T: DeserializeOwned>(
    reply: &[u8],
    is_own: impl FnOnce(&T) -> bool,
) -> Result<T, Error> {
    let last = match from_json::<T>(reply) {
        Ok(answer) => match is_own(&answer) {
            true => return Ok(answer),
            false => ANOTHER.into(),
        },
        Err(why) => Error::from(why).to_string(),
    };
    Err(Error::OutcomeUnknown { last })
}
