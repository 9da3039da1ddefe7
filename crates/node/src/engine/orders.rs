//! The leader checks callers' orders before it queues their requests.
//!
//! Invariant: the sequencer checks no signature, and a follower that passes a request on checks none
//! before it judges the block.

use futures::future::join_all;
use kedge_books::{Instruction, Reply, Request};
use kedge_protocol::{Acknowledgement, Refusal, Removals, Submission};
use kedge_tasks::pool::Pool;
use kedge_trust::{OrderFault, Time};
use rayon::prelude::*;

use super::{Engine, forward};

/// A submission whose order has been taken into its request, or else what is wrong with that order.
type Opened = (Submission, Option<OrderFault>);

impl Engine {
    /// Applies a caller's request here, as the leader.
    pub(super) async fn propose_one(&self, asked: Submission) -> Result<Acknowledgement, Refusal> {
        let opened = match is_slow(&asked) {
            true => Pool::Orders.run(|| open(asked)).await,
            false => open(asked),
        };
        self.propose_opened(opened).await
    }

    /// The same for those that another replica has passed on.
    pub async fn propose_all(&self, all: Vec<Submission>) -> Vec<Result<Acknowledgement, Refusal>> {
        let orders = all.iter().filter(|it| it.order.is_some()).count();
        let opened: Vec<_> = match orders > 1 || all.iter().any(is_slow) {
            true => {
                Pool::Orders
                    .run(|| all.into_par_iter().map(open).collect())
                    .await
            }
            false => all.into_iter().map(open).collect(),
        };
        join_all(opened.into_iter().map(|it| self.propose_opened(it))).await
    }

    async fn propose_opened(&self, (asked, fault): Opened) -> Result<Acknowledgement, Refusal> {
        // Release 0.5.0 reads no order, so a ledger that it may still lead refuses none.
        if let Some(fault) = fault.filter(|_| self.core.directory.load().signing().is_some()) {
            let (reply, checkpoint) = (Reply::OrderRefused(fault, Time::UNSET), None);
            return Ok(Acknowledgement { reply, checkpoint });
        }
        let Submission {
            key,
            request,
            precondition,
            removals,
            ..
        } = asked;
        let done = match removals == Removals::Checked && request.removes_a_log_holder() {
            true => Box::pin(self.propose_checked(key, request, precondition)).await,
            false => {
                self.propose(key, request, precondition, Removals::Forced)
                    .await
            }
        }?;
        if let Reply::OrderRefused(OrderFault::Expired, now) = done.reply {
            Box::pin(self.settle_expiry(now)).await;
        }
        Ok(done)
    }
}

/// Whether hashing its items would delay other callers' requests.
fn is_slow(asked: &Submission) -> bool {
    asked.order.is_some() && asked.request.weight() >= forward::SMALL_BYTES
}

fn open(mut asked: Submission) -> Opened {
    let Some(offered) = asked.order.take() else {
        return (asked, None);
    };
    let (request, is_forced) = (asked.request.clone(), asked.removals == Removals::Forced);
    let signed = |(order, seed)| match Instruction::new(request.clone(), is_forced) {
        Some(it) => Ok(Request::Instructed(it.signed(order, seed)?.into())),
        None => request.signed(order, seed),
    };
    match offered.read().and_then(signed) {
        Ok(request) => (Submission { request, ..asked }, None),
        Err(fault) => (asked, Some(fault)),
    }
}
