//! Has a roll call's candidate, or its winner, make way for a replica that could release what it cannot.
//!
//! It lacks its links to the keepers, and wins. Nothing is released, so nobody is cleared, and only a
//! cleared replica can take over. To abstain is as safe as to be slow, and to resign as safe as to
//! crash. It stands in the end, since the others may need its log before they can.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_books::{Directory, Member};
use kedge_local::changes_in;
use kedge_protocol::keeper::Probe;
use kedge_protocol::{CouldRelease, Request as _, Roll};
use kedge_store::ReplicaId;
use kedge_tasks::gather;
use kedge_trust::majority;
use tokio::time::Instant;

use super::campaign::PATIENCE;
use super::roll::{RollWatch, Rolls, SYNC_TIMEOUT};
use crate::engine::Engine;
use crate::replica::Replica;

/// Time for the others to pass over this candidate, and one more in its site.
const LONGEST: Duration = PATIENCE
    .saturating_mul(2)
    .saturating_add(Duration::from_secs(1));
/// A keeper that takes longer to connect or to answer is asked again at the next try.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);

/// Since when this replica has been due to stand, and the directory at the end of its log.
#[derive(Default)]
pub struct Abstention(Option<(Instant, Directory)>);

impl Abstention {
    pub async fn lasts(&mut self, engine: &Engine, rolls: &Rolls) -> bool {
        let (since, directory) =
            (self.0).get_or_insert_with(|| (Instant::now(), last_directory(engine)));
        since.elapsed() < LONGEST && is_outdone(engine, directory, rolls).await
    }
}

/// Whether this replica has won a roll call, and should give the lead up for another.
pub async fn has_won_in_vain(replica: &Replica, engine: &Engine) -> bool {
    engine.shortfall().is_some() && {
        let rolls = RollWatch::new(replica, engine.core.identity)
            .once(|_| false)
            .await;
        is_outdone(engine, &last_directory(engine), &rolls).await && engine.shortfall().is_some()
    }
}

/// Answers [`CouldRelease`].
pub async fn could_release(engine: &Engine) -> bool {
    reaches_enough(engine, &last_directory(engine)).await
}

/// Whether this replica reaches too few, and some other voter reaches enough.
async fn is_outdone(engine: &Engine, directory: &Directory, rolls: &Rolls) -> bool {
    if reaches_enough(engine, directory).await {
        return false;
    }
    let (host, call) = (&engine.core.host, &CouldRelease.under(engine.core.identity));
    let ask = async |(id, (member, _)): (&ReplicaId, &(Member, Roll))| {
        (*id, host.connection(member).ask(call, SYNC_TIMEOUT).await)
    };
    let quorum = engine.log_summary().quorum;
    let voters = rolls.iter().filter(|(id, _)| quorum.contains(id));
    let could = |answers: &BTreeMap<_, bool>| answers.values().any(|could| *could);
    could(
        &gather(Vec::from_iter(voters.map(ask)), could, Duration::ZERO)
            .await
            .answers,
    )
}

fn last_directory(engine: &Engine) -> Directory {
    let log = engine.core.ledger.summary();
    let mut directory = log.directory.as_deref().cloned().unwrap_or_default();
    for (_, change) in changes_in(&log.unapplied) {
        let _applied_meanwhile = directory.apply(&change);
    }
    directory
}

async fn reaches_enough(engine: &Engine, directory: &Directory) -> bool {
    let host = &engine.core.host;
    let Some(list) = directory.keeper_list(&engine.core.identity) else {
        return host.setup.is_drill();
    };
    // Only an answer shows a link: a connection stays open long after its link is cut.
    let call = &Probe.under(engine.core.identity);
    let probe = async |keeper: Member| {
        let connection = host.connection(&keeper);
        (connection.id(), connection.ask(call, PROBE_TIMEOUT).await)
    };
    let enough = |reached: &BTreeMap<_, _>| reached.len() >= majority(list.keepers.len());
    let calls = Vec::from_iter(list.keepers.iter().map(Member::from).map(probe));
    enough(&gather(calls, enough, Duration::ZERO).await.answers)
}
