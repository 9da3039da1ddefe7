//! Who answers for ids whose runs this node lacks: a keeper, or its own reads of other machines.
//!
//! Invariant: the keepers are asked for as long as the node searches. Otherwise: they falter for half a
//! second; every bank's requests are left to a busy archive; and nobody pays until those time out.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::keepers::HEAD_START;

const RETRY: Duration = Duration::from_millis(50);
/// The keepers are asked for this long, even if the node's own search has failed at once.
const PATIENCE: Duration = Duration::from_millis(500);

/// What `follow` makes of a keeper's answer, or what the node finds `alone`, whichever comes first. It
/// begins alone only once the keepers have failed or are slow.
pub async fn race<M, T, E, A: Future<Output = Option<M>>>(
    ask_keepers: impl Fn() -> A,
    follow: impl AsyncFnOnce(M) -> Option<T>,
    alone: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let (began, keepers_failed) = (Instant::now(), Notify::new());
    let is_searching = AtomicBool::new(true);
    let with_keepers = async {
        loop {
            match ask_keepers().await {
                Some(matches) => return follow(matches).await,
                None => keepers_failed.notify_one(),
            }
            sleep(RETRY).await;
            (began.elapsed() < PATIENCE || is_searching.load(Relaxed)).then_some(())?;
        }
    };
    let alone = async {
        let _either_way = timeout(HEAD_START, keepers_failed.notified()).await;
        alone
            .await
            .inspect_err(|_| is_searching.store(false, Relaxed))
    };
    match select(pin!(with_keepers), pin!(alone)).await {
        Either::Left((Some(found), _)) | Either::Right((Ok(found), _)) => Ok(found),
        Either::Left((None, alone)) => alone.await,
        Either::Right((Err(doubt), with_keepers)) => with_keepers.await.ok_or(doubt),
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    type Outcome = Result<&'static str, &'static str>;

    /// The keepers refuse for so many milliseconds, and the search alone takes so many. Gives the outcome,
    /// and the milliseconds of virtual time that it took.
    async fn run(refusing: u64, (searching, outcome): (u64, Outcome)) -> (Outcome, u128) {
        let began = Instant::now();
        let ask = || ready((began.elapsed() >= Duration::from_millis(refusing)).then_some(()));
        let alone = async {
            sleep(Duration::from_millis(searching)).await;
            outcome
        };
        let outcome = race(ask, async |()| Some("keeper"), alone).await;
        (outcome, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn keepers_that_faltered_overtake_a_search_of_a_busy_archive() {
        assert_eq!(run(700, (8000, Ok("alone"))).await, (Ok("keeper"), 700));
    }

    #[tokio::test(start_paused = true)]
    async fn with_no_keeper_it_ends_as_the_search_does() {
        assert_eq!(run(9000, (920, Ok("alone"))).await, (Ok("alone"), 920));
        assert_eq!(run(9000, (920, Err("doubt"))).await, (Err("doubt"), 950));
    }

    #[tokio::test(start_paused = true)]
    async fn a_search_that_fails_at_once_leaves_the_keepers_half_a_second() {
        assert_eq!(run(400, (0, Err("doubt"))).await, (Ok("keeper"), 400));
        assert_eq!(run(9000, (0, Err("doubt"))).await, (Err("doubt"), 500));
    }
}
