//! Who sent a row first. The service says only that an id was used, and after a lost answer this
//! run may have used it itself.

use kedge_client::Payment;
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_trust::Seqno;
use serde::Serialize;

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Sent {
    /// By this run.
    Now,
    /// By another run.
    Before,
    /// By this run's unanswered attempt, or by another run just before it.
    Unknown,
}

impl Sent {
    #[expect(clippy::trivially_copy_pass_by_ref, reason = "serde calls it so")]
    pub fn is_known(&self) -> bool {
        *self != Self::Unknown
    }
}

/// Judges the results of one request. If an attempt at it went unanswered, `lost_after` is a seqno
/// that the ledger had reached before the first.
pub fn judge(
    payments: &[Payment],
    results: &[PaymentResult],
    lost_after: Option<Seqno>,
) -> Vec<Sent> {
    let as_told = |it: &PaymentResult| if it.repeated { Sent::Before } else { Sent::Now };
    let mut senders = Vec::from_iter(results.iter().map(as_told));
    // A request is applied whole. So if the last attempt placed a row, no earlier one was applied.
    // But an earlier one may have refused an id for its date.
    let is_undated = |it: &PaymentResult| it.id.is_none_or(|id| id.date().is_none());
    let is_first =
        (results.iter()).any(|it| !it.repeated && it.place().is_some() && is_undated(it));
    let Some(seen) = lost_after.filter(|_| !is_first) else {
        return senders;
    };
    let is_recent = |&at: &usize| {
        results[at].repeated
            && results[at].seqno > seen
            && results[at].status != PaymentStatus::Cancelled
    };
    // An ended hold's result has the place of its ending, which says nothing of its request.
    let has_ended = |&at: &usize| {
        payments[at].hold.is_some()
            && !matches!(
                results[at].status,
                PaymentStatus::Held | PaymentStatus::Rejected
            )
    };
    let (ended, mut placed): (Vec<_>, Vec<_>) =
        (0..results.len()).filter(is_recent).partition(has_ended);
    // An attempt that was applied put all the rows still missing side by side, in its own order.
    // Each of its holds that has ended since leaves a gap.
    placed.sort_by_key(|&at| results[at].seqno);
    let follows = |&one: &usize, &next: &usize| {
        let (first, second) = (results[one], results[next]);
        let ended_before = |row| ended.partition_point(|&at| at < row) as u64;
        one < next
            && second.seqno.0 - first.seqno.0 <= 1 + ended_before(next) - ended_before(one)
            && first.time == second.time
    };
    let last_request = placed.chunk_by(follows).next_back().unwrap_or_default();
    for &at in ended.iter().chain(last_request) {
        senders[at] = Sent::Unknown;
    }
    senders
}
