//! Watches the machines, before and after `kedge apply` changes the directory.
//!
//! Catching up takes as long as it takes. Only a machine that stays silent ends a wait.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use kedge_client::wire::{Listing, Readiness, Status};
use kedge_client::{Change, Client, Member};
use kedge_node::config::NodeRole::{Keeper, Replica, Spare};
use kedge_peer::tls::host_and_port;
use kedge_trust::{Anchor, Code};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::differences::Goal;
use crate::client::connection::Connection;
use crate::client::nodes::find;
use crate::client::verdict::{self, names};
use crate::client::waits::{
    POLL_GAP, removal_known_in, wait_for_history, wait_for_keepers, wait_for_leader, watch,
};
use crate::output::{Output, Refusal};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Those that `changes` would have the service rely on.
pub fn newcomers(changes: &[Change]) -> Vec<&Member> {
    Vec::from_iter(changes.iter().filter_map(|change| match change {
        Change::AddReplica(node) | Change::AddKeeper(node) => Some(node),
        _ => None,
    }))
}

/// Those of `nodes` that do not listen. One that is not listed yet has no certificate to answer with.
pub async fn absent<'a>(nodes: &[&'a Member]) -> Vec<&'a str> {
    let probe = async |node: &&'a Member| {
        let connect = async { TcpStream::connect(host_and_port(&node.url)?).await };
        let listens = matches!(timeout(CONNECT_TIMEOUT, connect).await, Ok(Ok(_)));
        (!listens).then_some(node.name.as_str())
    };
    Vec::from_iter(
        join_all(nodes.iter().map(probe))
            .await
            .into_iter()
            .flatten(),
    )
}

/// A newcomer that never starts would keep the others waiting too, with the approval used up.
pub async fn until_running(nodes: &[&Member], patience: Duration) -> Result<(), Refusal> {
    let since = Instant::now();
    loop {
        let absent = absent(nodes).await;
        if absent.is_empty() {
            return Ok(());
        }
        if since.elapsed() > patience {
            let message = format!(
                "nothing was changed, since these do not answer: {}. Start them and repeat this \
                 command, or take them out of cluster.toml",
                absent.join(", ")
            );
            return Err(Refusal::new(Code::Unreachable, message));
        }
        sleep(POLL_GAP).await;
    }
}

/// Waits until the voters and the keepers are those of `goal`, and its running spares are warm. Gives
/// the replicas, spares and keepers that do not run.
pub async fn until_settled<'a>(
    goal: &'a Goal<'_>,
    (before, began_under): (&Listing, &Anchor),
    connection: &Connection,
    out: Output,
) -> anyhow::Result<Vec<&'a str>> {
    let mut settings = connection.settings()?;
    let [replicas, spares, keepers] =
        [Replica, Spare, Keeper].map(|role| Vec::from_iter(goal.with_role(role)));
    let known = BTreeSet::from_iter(
        settings
            .urls
            .drain(..)
            .chain(replicas.iter().map(|it| it.url.clone())),
    );
    settings.urls.extend(known);
    let (patience, client) = (settings.patience, Client::new(settings)?);
    let absent = absent(&[&replicas[..], &spares, &keepers].concat()).await;

    let voters = wait_for_leader(&client, |_| true).await?.voters;
    let listed = (client
        .directory()
        .await
        .map_err(kedge_client::Error::in_doubt)?)
    .listed_keepers;
    let mut joining = [&replicas[..], &keepers].concat();
    joining.retain(|it| !voters.contains(&it.name) && !listed.contains(&it.name));
    if !joining.is_empty() {
        out.say(format_args!(
            "Waiting for {} to catch up.",
            names(joining.iter().map(|it| it.name.as_str()))
        ));
    }
    let joined = async {
        let is_done =
            |it: &Status| are(&it.voters, &replicas) && !it.keepers.iter().any(|it| it.changing);
        let leader = wait_for_leader(&client, is_done).await?;
        wait_for_keepers(&client, |listed| are(listed, &keepers)).await;
        anyhow::Ok(leader)
    };
    let silence = async {
        try_join_all(
            joining
                .iter()
                .map(|it| watch(&client, it, patience, |_| false)),
        )
        .await?;
        std::future::pending().await
    };
    let leader = tokio::select! {
        leader = joined => leader,
        silent = silence => silent,
    }?;
    // The ledger does not name those that a recovery left out, but `operator.toml` has them until this ends.
    let filed = connection.prepared()?;
    let earlier = || before.replicas.iter().chain(&filed.replicas);
    let mut leaving = BTreeSet::from_iter(earlier().map(|it| &it.name).chain(&leader.leaving));
    leaving.retain(|name| !leader.voters.contains(name) && !before.forced_out.contains(name));
    for name in leaving {
        out.say(format_args!(
            "Waiting until the others have the history of {name}."
        ));
        let old = find(earlier().chain(&filed.spares).chain(&filed.removed), name).ok();
        let known_in = removal_known_in(began_under, find(&before.replicas, name).is_ok());
        let url = old.as_ref().map(|it| &it.url);
        wait_for_history(&client, (name, url), &leader, known_in).await?;
    }
    let is_open = |status: &Status| status.can_commit && status.state == Readiness::Open;
    let running = (replicas.iter().chain(&spares)).filter(|it| !absent.contains(&it.name.as_str()));
    out.say("Waiting until every replica and spare that runs is open.");
    try_join_all((running.clone()).map(|it| watch(&client, it, patience, is_open))).await?;
    // One that has just started is open before it has checked its history.
    let all = join_all(running.clone().map(|it| client.status(&it.url))).await;
    let is_whole = verdict::has_all_history(all.iter().flatten());
    let is_warm = |status: &Status| is_open(status) && is_whole(status);
    let spares = running.filter(|it| spares.contains(it));
    try_join_all(spares.map(|it| watch(&client, it, patience, is_warm))).await?;
    Ok(absent)
}

fn are(names: &[String], nodes: &[&Member]) -> bool {
    BTreeSet::from_iter(names) == nodes.iter().map(|it| &it.name).collect()
}
