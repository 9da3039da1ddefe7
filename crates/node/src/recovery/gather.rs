//! Asking many replicas at once, without waiting for the slowest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_store::ReplicaId;
use kedge_trust::Code;
use tokio::time::{Instant, timeout_at};

use crate::Refusal;

pub struct Gathered<T> {
    pub answers: BTreeMap<ReplicaId, T>,
    pub refusals: Vec<Refusal>,
}

impl<T> Gathered<T> {
    pub fn ids(&self) -> BTreeSet<ReplicaId> {
        self.answers.keys().copied().collect()
    }

    /// Explains why too few replicas did a step, under the code of the most telling refusal.
    pub fn shortfall(&self, step: &str) -> Refusal {
        if let Some(refusal) = self.refusals.iter().find(|refusal| !refusal.is_silence()) {
            return refusal.clone();
        }
        let reasons: Vec<_> = self
            .refusals
            .iter()
            .map(|refusal| refusal.message.as_str())
            .collect();
        let message = format!(
            "only {} replicas could {step} ({}); start the others and run the same command again",
            self.answers.len(),
            reasons.join("; ")
        );
        Refusal::new(Code::TooFewReplicas, message)
    }
}

/// Collects replies until all are in, or until `grace` after those so far were `enough`.
pub async fn gather<T>(
    calls: impl IntoIterator<Item = impl Future<Output = (ReplicaId, Result<T, Refusal>)>>,
    enough: impl Fn(&BTreeMap<ReplicaId, T>) -> bool,
    grace: Duration,
) -> Gathered<T> {
    let mut calls: FuturesUnordered<_> = calls.into_iter().collect();
    let mut gathered = Gathered {
        answers: BTreeMap::new(),
        refusals: Vec::new(),
    };
    let mut deadline = None;
    loop {
        let next = match deadline {
            Some(deadline) => timeout_at(deadline, calls.next()).await.unwrap_or(None),
            None => calls.next().await,
        };
        match next {
            Some((id, Ok(answer))) => drop(gathered.answers.insert(id, answer)),
            Some((_, Err(refusal))) => gathered.refusals.push(refusal),
            None => return gathered,
        }
        deadline =
            enough(&gathered.answers).then(|| deadline.unwrap_or_else(|| Instant::now() + grace));
    }
}
