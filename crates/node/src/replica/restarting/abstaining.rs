//! Has a roll call's candidate let the others go first, if it could release nothing.
//!
//! It lacks its links to two sites, and wins. Nothing is released, so nobody is cleared, and only a
//! cleared replica can take over. To abstain is as safe as to be slow. It stands in the end, since the
//! sites may be gone for all, and only a leader can lower their number.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_books::{Directory, Member};
use kedge_local::changes_in;
use kedge_rules::sites::Sites;
use kedge_store::ReplicaId;
use kedge_tasks::gather;
use kedge_trust::majority;
use tokio::time::{Instant, timeout};

use super::campaign::PATIENCE;
use super::roll::Rolls;
use crate::engine::Engine;

/// Time for the others to pass over this candidate, and one more in its site.
const LONGEST: Duration = PATIENCE
    .saturating_mul(2)
    .saturating_add(Duration::from_secs(1));
/// A connection that takes longer is there at the next try.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(250);

/// Since when this replica has been due to stand, and the directory at the end of its log.
#[derive(Default)]
pub struct Abstention(Option<(Instant, Directory)>);

impl Abstention {
    pub async fn lasts(&mut self, engine: &Engine, rolls: &Rolls) -> bool {
        let (since, directory) =
            (self.0).get_or_insert_with(|| (Instant::now(), last_directory(engine)));
        since.elapsed() < LONGEST && !reaches_enough(engine, directory, rolls).await
    }
}

fn last_directory(engine: &Engine) -> Directory {
    let log = engine.core.ledger.summary();
    let mut directory = log.directory.as_deref().cloned().unwrap_or_default();
    for (_, change) in changes_in(&log.unapplied) {
        let _applied_meanwhile = directory.apply(&change);
    }
    directory
}

async fn reaches_enough(engine: &Engine, directory: &Directory, rolls: &Rolls) -> bool {
    let host = &engine.core.host;
    let Some(list) = directory.keeper_list(&engine.core.identity) else {
        return Sites::of(directory).suffice(|id| *id == host.id || rolls.contains_key(id));
    };
    let connect = async |keeper: Member| {
        (
            ReplicaId::of(&keeper.key),
            host.connection(&keeper).version().await,
        )
    };
    let enough = |reached: &BTreeMap<_, _>| reached.len() >= majority(list.keepers.len());
    let calls = Vec::from_iter(list.keepers.iter().map(Member::from).map(connect));
    let reached = timeout(CONNECT_TIMEOUT, gather(calls, enough, Duration::ZERO)).await;
    reached.is_ok_and(|it| enough(&it.answers))
}
