//! The retry rules.
//!
//! | an attempt ends with | it was applied | next |
//! | --- | --- | --- |
//! | no connection, 503, or a mirror's 405 | never | another node, after a pause |
//! | 503 `overloaded` | never | the same node, after a longer pause |
//! | 504, a broken connection, or silence | perhaps | the same bytes to another node |
//! | any other error | never | the caller gets it |

use std::time::{Duration, Instant};

use bytes::Bytes;
use kedge_trust::Code;
use tokio::time::{sleep, timeout};

use crate::route::{self, Node};
use crate::transport::Failure;
use crate::{Client, Error};

/// An attempt that takes this long makes the client look for a newer leader.
const SLOW: Duration = Duration::from_millis(200);
const SHORTEST_ATTEMPT: Duration = Duration::from_secs(2);
const LONGEST_ATTEMPT: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE_WHEN_OVERLOADED: Duration = Duration::from_secs(1);
/// Each pause is at most this share of the time waited so far, so that backing off adds little
/// to an outage however long it was.
const PAUSE_SHARE: u32 = 4;

impl Client {
    /// Sends one request, a write if it has a body, until it has a definite answer.
    pub(crate) async fn call(&self, path: &str, body: Option<Bytes>) -> Result<Bytes, Error> {
        self.call_held(path, body, Duration::ZERO).await
    }

    /// The same for a request that a node may hold for `hold` before it answers.
    pub(crate) async fn call_held(
        &self,
        path: &str,
        body: Option<Bytes>,
        hold: Duration,
    ) -> Result<Bytes, Error> {
        let started = Instant::now();
        let mut in_doubt = false;
        let mut mirrors_met = 0;
        loop {
            let node = self.route.preferred();
            let time_left = self.patience.saturating_sub(started.elapsed());
            let failure = match self
                .attempt(node, path, body.clone(), hold, time_left)
                .await
            {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            };
            let mut overloaded = false;
            let last = match failure {
                Failure::NotSent(story) => story,
                Failure::Lost(story) => {
                    in_doubt |= body.is_some();
                    story
                }
                Failure::Answered { status, problem } => {
                    mirrors_met = if status == 405 { mirrors_met + 1 } else { 0 };
                    match status {
                        503 => overloaded = problem.code == Code::Overloaded.name(),
                        504 => in_doubt |= body.is_some(),
                        405 if mirrors_met < self.route.nodes() => {}
                        // This no says nothing about the earlier attempt.
                        401 | 403 | 405 | 408 | 500.. if in_doubt => {
                            return Err(Error::OutcomeUnknown {
                                last: problem.message,
                            });
                        }
                        _ => return Err(Error::Refused { status, problem }),
                    }
                    format!("{} ({})", problem.message, problem.code)
                }
            };
            if !overloaded {
                self.route.failed(node);
            }
            let pause = pause(started.elapsed(), overloaded);
            if started.elapsed() + pause >= self.patience + hold {
                return Err(match in_doubt {
                    true => Error::OutcomeUnknown { last },
                    false => Error::Unavailable { last },
                });
            }
            sleep(pause).await;
        }
    }

    /// One GET from one node.
    pub(crate) async fn call_once(&self, url: &str, path: &str) -> Result<Bytes, Error> {
        let answer = self
            .route
            .transport
            .send(route::at(&route::parse(url)?, path), None);
        match timeout(SHORTEST_ATTEMPT, answer).await {
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(Failure::Answered { status, problem })) => {
                Err(Error::Refused { status, problem })
            }
            Ok(Err(Failure::NotSent(last) | Failure::Lost(last))) => {
                Err(Error::Unavailable { last })
            }
            Err(_) => Err(Error::Unavailable {
                last: format!("{url} did not answer"),
            }),
        }
    }

    async fn attempt(
        &self,
        node: Node,
        path: &str,
        body: Option<Bytes>,
        hold: Duration,
        time_left: Duration,
    ) -> Result<Bytes, Failure> {
        let answer = self.route.transport.send(self.route.url(node, path), body);
        let give_up = async {
            sleep(hold + SLOW).await;
            let limit = time_left.clamp(SHORTEST_ATTEMPT, LONGEST_ATTEMPT);
            let _ = timeout(limit, self.route.moved_from(node)).await;
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            () = give_up => {
                Err(Failure::Lost(format!("{} did not answer", self.route.url(node, path))))
            }
        }
    }
}

/// A pause that grows with the time waited, jittered so that callers do not return together.
fn pause(waited: Duration, overloaded: bool) -> Duration {
    let longest = match overloaded {
        true => waited.clamp(FIRST_PAUSE, LONGEST_PAUSE_WHEN_OVERLOADED),
        false => (waited / PAUSE_SHARE).clamp(FIRST_PAUSE, LONGEST_PAUSE),
    };
    longest.mul_f64(rand::random_range(0.25..=1.0))
}
