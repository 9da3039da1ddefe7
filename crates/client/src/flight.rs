//! Work that many calls need at once, done once for them all.

use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::connection::Failure;

/// Thousands of calls fail at once at a recovery, and one failure serves them all for this long.
const RETRY_GAP: Duration = Duration::from_millis(5);

type Outcome<T> = Shared<BoxFuture<'static, (Result<T, Failure>, Instant)>>;

/// The last work, with the premise `P` on which it began. Later premises are greater.
pub(crate) struct Flight<T, P = ()>(Mutex<Option<(Outcome<T>, P)>>);

impl<T, P> Default for Flight<T, P> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone + Send + Sync + 'static, P: Copy + Ord> Flight<T, P> {
    /// The last result if it `is_good`, or else that of the work under way or of `work`. The work
    /// goes on even if all who wait for it give up.
    ///
    /// A failure answers no call on a later `premise`. A person accepts the loss that a check has
    /// just halted at, and the next call would be given the same halt.
    pub(crate) async fn get<F>(
        &self,
        premise: P,
        is_good: impl Fn(&T) -> bool,
        work: impl Fn() -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        loop {
            let (outcome, began_on) = {
                let mut last = self.0.lock();
                let will_do = |(outcome, began_on): &(Outcome<T>, P)| match outcome.peek() {
                    Some((Ok(value), _)) => is_good(value),
                    Some((Err(_), at)) => *began_on >= premise && at.elapsed() < RETRY_GAP,
                    None => true,
                };
                last.take_if(|last| !will_do(last));
                let begin = || {
                    let outcome = work().map(|result| (result, Instant::now()));
                    let outcome = outcome.boxed().shared();
                    tokio::spawn(outcome.clone());
                    (outcome, premise)
                };
                last.get_or_insert_with(begin).clone()
            };
            let (result, _) = outcome.await;
            if result.is_ok() || began_on >= premise {
                return result;
            }
        }
    }

    /// The last result, if it was a success.
    pub(crate) fn last(&self) -> Option<T> {
        self.0.lock().as_ref()?.0.peek()?.0.clone().ok()
    }

    /// Has the next caller do the work again, if it has succeeded.
    pub(crate) fn forget(&self) {
        let has_succeeded = |last: &mut (Outcome<T>, P)| matches!(last.0.peek(), Some((Ok(_), _)));
        self.0.lock().take_if(has_succeeded);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_failure_on_an_earlier_premise_answers_no_later_call() {
        let flight = Flight::<(), u8>::default();
        let fail = || async { Err(Failure::NotSent("halted".into())) };
        let pass = || async { Ok(()) };

        let (before, joined, after) = tokio::join!(
            biased;
            flight.get(0, |()| false, || tokio::task::yield_now().then(move |()| fail())),
            flight.get(0, |()| false, pass),
            flight.get(1, |()| false, pass),
        );
        assert!(before.is_err() && joined.is_err() && after.is_ok());

        assert!(flight.get(1, |()| false, fail).await.is_err());
        assert!(flight.get(2, |()| false, pass).await.is_ok());
    }
}
