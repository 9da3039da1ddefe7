//! Asking many replicas at once, without waiting for the slowest.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_protocol::Refusal;
use kedge_store::ReplicaId;
use kedge_trust::Code;
use tokio::time::timeout;

pub type Answered<T> = (ReplicaId, Result<T, Refusal>);

#[derive(Clone)]
pub struct Gathered<T> {
    pub answers: BTreeMap<ReplicaId, T>,
    pub refusals: BTreeMap<ReplicaId, Refusal>,
}

impl<T> Gathered<T> {
    pub fn ids(&self) -> BTreeSet<ReplicaId> {
        self.answers.keys().copied().collect()
    }

    /// Whether `id` has answered, refused or been given up on.
    pub fn has(&self, id: &ReplicaId) -> bool {
        self.answers.contains_key(id) || self.refusals.contains_key(id)
    }

    /// Explains why too few replicas did a step, under the code of the most telling refusal.
    pub fn shortfall(&self, step: &str) -> Refusal {
        let is_telling = |why: &&Refusal| !why.is_silence() && !why.is(Code::Interrupted);
        if let Some(refusal) = self.refusals.values().find(is_telling) {
            return refusal.clone();
        }
        let reasons = Vec::from_iter(self.refusals.values().map(Refusal::to_string));
        let message = format!(
            "only {} replicas could {step} ({}); start the others and run the same command again",
            self.answers.len(),
            reasons.join("; ")
        );
        Refusal::new(Code::TooFewReplicas, message)
    }

    fn take(&mut self, (id, answer): Answered<T>) {
        match answer {
            Ok(answer) => drop(self.answers.insert(id, answer)),
            Err(refusal) => drop(self.refusals.insert(id, refusal)),
        }
    }
}

/// Calls that are under way. They go on only while one of these methods is awaited.
pub struct Asking<Call, T> {
    calls: FuturesUnordered<Call>,
    pub got: Gathered<T>,
}

impl<Call: Future<Output = Answered<T>>, T> Asking<Call, T> {
    pub fn new(calls: impl IntoIterator<Item = Call>) -> Self {
        Self {
            calls: calls.into_iter().collect(),
            got: Gathered {
                answers: BTreeMap::new(),
                refusals: BTreeMap::new(),
            },
        }
    }

    pub fn add(&mut self, calls: impl IntoIterator<Item = Call>) {
        self.calls.extend(calls);
    }

    /// Collects replies until there are `enough`, or all are in.
    pub async fn until(&mut self, enough: impl Fn(&Gathered<T>) -> bool) {
        while !enough(&self.got)
            && let Some(answered) = self.calls.next().await
        {
            self.got.take(answered);
        }
    }

    /// The same, for `grace` at most.
    pub async fn linger(&mut self, grace: Duration, enough: impl Fn(&Gathered<T>) -> bool) {
        if !grace.is_zero() {
            let _ = timeout(grace, self.until(enough)).await;
        }
    }

    /// Collects late replies for as long as `work` takes.
    pub async fn beside<R>(&mut self, work: impl Future<Output = R>) -> R {
        let mut work = pin!(work);
        tokio::select! {
            biased;
            () = self.until(|_| false) => work.await,
            result = &mut work => result,
        }
    }
}

/// Collects replies until all are in, or until `grace` after those so far were `enough`.
pub async fn gather<T>(
    calls: impl IntoIterator<Item = impl Future<Output = Answered<T>>>,
    enough: impl Fn(&BTreeMap<ReplicaId, T>) -> bool,
    grace: Duration,
) -> Gathered<T> {
    let mut asking = Asking::new(calls);
    let is_enough = |got: &Gathered<T>| !got.answers.is_empty() && enough(&got.answers);
    asking.until(is_enough).await;
    asking.linger(grace, |_| false).await;
    asking.got
}
