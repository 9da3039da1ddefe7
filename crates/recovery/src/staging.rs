//! Has the empty machines of a recovery through keepers restore the state while operators approve.
//!
//! Invariant: no plan and no run depends on it. A machine that is not ready restores behind the fence.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, ready};
use kedge_books::Member;
use kedge_peer::Network;
use kedge_protocol::steps::{KeeperLook, Stage, Tried, WatchStaging};
use kedge_protocol::{Connection, Connections, Refusal, Request};
use kedge_trust::Fingerprint;
use serde::Serialize;
use tokio::time::sleep;

use crate::driver::tell_progress;
use crate::timers::{GONE_AFTER, RESTORE_LIMIT, TELL_EVERY};
use crate::{Preview, id_of};

/// What became of the machines that were to restore the state ahead.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Staged {
    /// Those that now have it in memory.
    pub ready: Vec<String>,
    /// Each of the others, and why.
    pub not_ready: Vec<String>,
    /// Why a named snapshot was not used, and what was done in its place.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub passed_over: BTreeSet<String>,
}

/// Ends once each new replica that has no ledger is ready, has failed, or is silent. They go on if this
/// is dropped.
pub type Staging = BoxFuture<'static, Staged>;

/// Stages what `preview` names. The keepers are called on the `connections` of its look.
pub(crate) fn stage(
    preview: &Preview,
    network: Arc<dyn Network>,
    connections: Arc<Connections>,
) -> Staging {
    let Some(step) = preview.to_stage.clone() else {
        return ready(Staged::default()).boxed();
    };
    // A listed machine may read anyway, and must lose that right at once if it is removed.
    let is_unlisted =
        |one: &&Member| (preview.settings.sites.iter()).all(|(id, _)| *id != id_of(one));
    let unlisted = step.restorers.iter().filter(is_unlisted);
    let look = KeeperLook {
        succession: None,
        visitors: unlisted.map(|one| one.key).collect(),
        points: BTreeSet::new(),
    };
    restore_all(preview.identity, (look, step), network, connections).boxed()
}

async fn restore_all(
    identity: Fingerprint,
    (look, step): (KeeperLook, Stage),
    network: Arc<dyn Network>,
    connections: Arc<Connections>,
) -> Staged {
    // Of their own, since a late reply to the survey would end the call for the restore.
    let connect = |node: &Member| Connection::new(network.clone(), node.clone());
    let machines = Vec::from_iter(step.restorers.iter().map(connect));
    machines.iter().for_each(Connection::warm);
    let look = &look.under(identity);
    let introduce = async |keeper| connections.to(keeper).ask(look, GONE_AFTER / 3).await;
    let _one_keeper_is_enough = join_all(step.keepers.iter().map(introduce)).await;

    let restores = machines.into_iter().enumerate().map(|(place, machine)| {
        // Each begins with another keeper, so that no one link carries everything.
        let mut own = step.clone();
        own.keepers.rotate_left(place % step.keepers.len());
        let watched = connect(machine.peer());
        restore_on((machine, watched), identity, own)
    });
    let mut staged = Staged::default();
    for (Member { name, .. }, result) in step.restorers.iter().zip(join_all(restores).await) {
        match result {
            Ok(Tried(said)) => {
                staged.ready.push(name.clone());
                (staged.passed_over).extend(said.iter().map(ToString::to_string));
            }
            Err(why) => staged.not_ready.push(format!("{name}: {why}")),
        }
    }
    staged
}

async fn restore_on(
    (machine, watched): (Connection, Connection),
    identity: Fingerprint,
    step: Stage,
) -> Result<Tried, Refusal> {
    let (call, watch) = (step.under(identity), WatchStaging.under(identity));
    let silence = async {
        loop {
            sleep(TELL_EVERY).await;
            if let Some(progress) = watched.ask(&watch, GONE_AFTER / 3).await? {
                tell_progress(&watched.peer().name, &progress);
            }
        }
    };
    tokio::select! {
        biased;
        answer = machine.ask(&call, RESTORE_LIMIT) => answer,
        silence = silence => silence,
    }
}

/// Whole lines, or nothing.
impl fmt::Display for Staged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.passed_over.iter()).try_for_each(|why| writeln!(f, "Warning: {why}"))?;
        if !self.ready.is_empty() {
            let names = self.ready.join(", ");
            writeln!(f, "Ready, with the state in memory for an hour: {names}.")?;
        }
        (self.not_ready.iter())
            .try_for_each(|why| writeln!(f, "Not ready, so it restores after the approval: {why}."))
    }
}
