//! Work that many calls need at once, done once for them all.

use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::connection::Failure;

/// Thousands of calls fail at once at a recovery, and one failure serves them all for this long.
const RETRY_GAP: Duration = Duration::from_millis(5);

type Outcome<T> = Shared<BoxFuture<'static, (Result<T, Failure>, Instant)>>;

pub(crate) struct Flight<T>(Mutex<Option<Outcome<T>>>);

impl<T> Default for Flight<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone + Send + Sync + 'static> Flight<T> {
    /// The last result if it `is_good`, or else that of the work under way or of `work`. The work
    /// goes on even if all who wait for it give up.
    pub(crate) async fn get<F>(
        &self,
        is_good: impl FnOnce(&T) -> bool,
        work: impl FnOnce() -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let outcome = {
            let mut last = self.0.lock();
            match last.as_ref().map(Shared::peek) {
                Some(Some((Ok(value), _))) if is_good(value) => return Ok(value.clone()),
                Some(Some((Err(failure), at))) if at.elapsed() < RETRY_GAP => {
                    return Err(failure.clone());
                }
                Some(None) => last.clone().expect("it is under way"),
                _ => {
                    let outcome = work()
                        .map(|result| (result, Instant::now()))
                        .boxed()
                        .shared();
                    tokio::spawn(outcome.clone());
                    last.insert(outcome).clone()
                }
            }
        };
        outcome.await.0
    }

    /// The last result, if it was a success.
    pub(crate) fn last(&self) -> Option<T> {
        self.0.lock().as_ref()?.peek()?.0.clone().ok()
    }

    /// Has the next caller do the work again, if it has succeeded.
    pub(crate) fn forget(&self) {
        let has_succeeded = |last: &mut Outcome<T>| matches!(last.peek(), Some((Ok(_), _)));
        self.0.lock().take_if(has_succeeded);
    }
}
