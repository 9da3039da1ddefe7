//! The leader calls each listed mirror, in case that has lost track of it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use kedge_books::Member;
use kedge_node_follow::announce;
use tokio::time::{Instant, sleep};

use crate::engine::Engine;
use crate::replica::Replica;

/// Between two calls to a mirror that is silent or astray, and to one that follows.
const RETRY: Duration = Duration::from_secs(2);
const REST: Duration = Duration::from_secs(60);
/// Between any two calls, so that their cost does not grow with the fleet.
const GAP: Duration = Duration::from_millis(50);
const AT_ONCE: usize = 64;

impl Replica {
    pub(super) async fn keep_announcing(&self, engine: &Engine) {
        let (identity, mut resting) = (engine.core.identity, BTreeMap::new());
        loop {
            sleep(RETRY).await;
            let directory = engine.core.directory.load_full();
            if !engine.is_leading() {
                continue;
            }
            resting.retain(|_, since: &mut Instant| since.elapsed() < REST);
            let due = directory
                .mirrors()
                .filter(|it| !resting.contains_key(&it.key));
            let paced = stream::iter(Vec::from_iter(due.cloned())).then(|mirror| async {
                sleep(GAP).await;
                mirror
            });
            let call = |mirror: Member| async move {
                let lineage = |from| self.lineage_from(from).ok();
                let held = announce(&*self.host.setup.network, &mirror, lineage).await;
                (held.ok()? == Some(identity)).then(|| (mirror.key, Instant::now()))
            };
            let following: Vec<_> = paced.map(call).buffer_unordered(AT_ONCE).collect().await;
            resting.extend(following.into_iter().flatten());
        }
    }
}
