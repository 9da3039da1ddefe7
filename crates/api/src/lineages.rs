//! Bounds what long lineages cost a node.
//!
//! After a disaster every bank asks for the last step, and waits for nothing. But one from hundreds
//! of recoveries back takes megabytes. Those are made one at a time, in the background and at a
//! bounded rate, and no key has more than one place in the queue.

use std::time::Duration;

use bytes::Bytes;
use kedge_protocol::Refusal;
use kedge_tasks::in_background;
use kedge_trust::{Fingerprint, Lineage};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

/// The most recoveries in a lineage that is given at once.
const SHORT: usize = 4;
const BYTES_A_SECOND: f64 = 16e6;
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// Keys share so many places in the queue, since a node that is closed takes any key.
const PLACES: usize = 256;

pub struct Lineages {
    places: [Mutex<()>; PLACES],
    /// When the next long one may be made.
    next: Mutex<Instant>,
}

impl Default for Lineages {
    fn default() -> Self {
        Self {
            places: std::array::from_fn(|_| Mutex::new(())),
            next: Mutex::new(Instant::now()),
        }
    }
}

impl Lineages {
    /// The JSON of the lineage that `find` gives, for the holder of `key`.
    pub async fn json(
        &self,
        key: &Fingerprint,
        find: impl Fn() -> Result<Lineage, Refusal>,
    ) -> Result<Bytes, Refusal> {
        let to_json = |lineage: Lineage| serde_json::to_vec(&lineage).expect("it is plain data");
        // A long one is found again in its turn, so that those who wait hold none.
        if let Some(short) = Some(find()?).filter(|lineage| lineage.links.len() <= SHORT) {
            return Ok(to_json(short).into());
        }
        let turn = async {
            let place = self.places[usize::from(key.0[0])].lock().await;
            (place, self.next.lock().await)
        };
        let (_place, mut next) =
            (timeout(LONGEST_WAIT, turn).await).map_err(|_| Refusal::overloaded())?;
        sleep_until(*next).await;
        let lineage = find()?;
        let json = in_background(move || to_json(lineage)).await;
        *next = Instant::now() + Duration::from_secs_f64(json.len() as f64 / BYTES_A_SECOND);
        Ok(json.into())
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use kedge_trust::{Completeness, Endorsement, Epoch, Hash, LedgerId, Link, Seqno, ServiceKey};

    use super::*;

    /// 400 kB for each recovery, of which there are `steps`.
    fn lineage(steps: usize) -> Result<Lineage, Refusal> {
        let key = ServiceKey::from_seed([1; 32]);
        let claims = Endorsement {
            ledger: LedgerId([0; 16]),
            epoch: Epoch(1),
            previous: key.public(),
            first: Seqno(1),
            last: Seqno(1),
            root: Hash([0; 32]),
            previous_link: None,
            completeness: Completeness::Quorum { disks: 1, of: 1 },
            operators_replaced: false,
        };
        Ok(Lineage {
            certificate: "x".repeat(steps * 400_000),
            links: vec![Link::sign(&claims, &key); steps],
            ..Lineage::default()
        })
    }

    #[tokio::test(start_paused = true)]
    async fn a_bank_that_asks_for_long_lineages_holds_up_neither_short_ones_nor_another_bank() {
        let (lineages, began) = (Lineages::default(), Instant::now());
        let ask = async |bank: u8, steps: usize| {
            let key = Fingerprint([bank; 32]);
            lineages.json(&key, || lineage(steps)).await.unwrap();
            began.elapsed()
        };
        let greedy = join_all((0..8).map(|_| ask(1, 5)));
        let (greedy, short, other) = tokio::join!(greedy, ask(1, 1), ask(2, 5));
        let each = Duration::from_millis(125);
        assert!(*greedy.iter().max().unwrap() >= 7 * each, "{greedy:?}");
        assert!(short.is_zero() && other < 3 * each, "{short:?}, {other:?}");
    }
}
