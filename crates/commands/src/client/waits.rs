//! Waits for what the leader does by itself after a change of the directory: it moves the voters
//! and the keepers' list there, newcomers first.

use std::time::Duration;

use futures::future::join_all;
use kedge_client::wire::{Role, Status};
use kedge_client::{Client, Member};
use kedge_trust::Code;
use tokio::time::{Instant, sleep};

use crate::output::Refusal;

pub const POLL_GAP: Duration = Duration::from_millis(100);
/// A removed replica that may hold history which the others lack is waited for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

/// Of the listed replicas that serve.
async fn statuses(client: &Client) -> anyhow::Result<Vec<Status>> {
    let replicas = listed_replicas(client).await?;
    let statuses = join_all(replicas.iter().map(|replica| client.status(&replica.url))).await;
    Ok(Vec::from_iter(
        statuses.into_iter().flatten().filter(Status::serves),
    ))
}

/// For a command that has made its change.
async fn listed_replicas(client: &Client) -> anyhow::Result<Vec<Member>> {
    let listing = client.directory().await;
    Ok(listing.map_err(kedge_client::Error::in_doubt)?.replicas)
}

/// Waits until the leader's status is as wanted, and gives it. Catching up takes as long as it takes.
pub async fn wait_for_leader(
    client: &Client,
    wanted: impl Fn(&Status) -> bool,
) -> anyhow::Result<Status> {
    loop {
        let leader = (statuses(client).await?.into_iter())
            .filter(|status| status.role == Role::Leader)
            .max_by_key(|status| (status.epoch, status.term));
        match leader {
            Some(leader) if wanted(&leader) => return Ok(leader),
            _ => sleep(POLL_GAP).await,
        }
    }
}

/// Waits until some replica that is as far as `leader` was has seen that the history of `old` is
/// handed over. One that is silent for a moment loses its vote before that.
pub async fn wait_for_history(
    client: &Client,
    old: &Member,
    leader: &Status,
) -> anyhow::Result<()> {
    let (name, mut last_hope) = (&old.name, Instant::now());
    while last_hope.elapsed() < LONGEST_SILENCE {
        let statuses = statuses(client).await?;
        let knows =
            |status: &&Status| status.commit >= leader.commit && status.epoch == leader.epoch;
        if (statuses.iter().filter(knows)).any(|status| !status.leaving.contains(name)) {
            return Ok(());
        }
        if statuses.iter().any(|status| status.refilling) || client.status(&old.url).await.is_ok() {
            last_hope = Instant::now();
        }
        sleep(POLL_GAP).await;
    }
    let message = format!(
        "{name} no longer votes, but it does not answer, and may hold history that the others lack. \
         Keep its disk, start it, and repeat this command. If its disk is lost, nothing is left to do"
    );
    Err(Refusal::new(Code::HistoryIncomplete, message).into())
}

/// Waits until the names on the keepers' signed list are as wanted. Until then the old keepers count,
/// and one that was switched off too early could stop payments.
pub async fn wait_for_keepers(client: &Client, wanted: impl Fn(&[String]) -> bool) {
    while !(client.directory().await).is_ok_and(|now| wanted(&now.listed_keepers)) {
        sleep(POLL_GAP).await;
    }
}
