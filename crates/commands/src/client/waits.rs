//! Waits for what the leader does by itself after a change of the directory: it moves the voters
//! and the keepers' list there, newcomers first.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use kedge_client::wire::{Role, Status};
use kedge_client::{Client, Member};
use kedge_trust::{Anchor, Code, Epoch, majority};
use tokio::time::{Instant, sleep};

use crate::output::{Output, Refusal};

pub const POLL_GAP: Duration = Duration::from_millis(100);
pub const RECHECK_GAP: Duration = Duration::from_secs(1);
const ARCHIVE_GAP: Duration = Duration::from_secs(2);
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

/// Waits until `name` `votes`, or no longer does, and gives the leader's status. Another operator or
/// an unattended recovery may undo the change meanwhile, which ends the wait.
pub async fn wait_for_vote(client: &Client, name: &String, votes: bool) -> anyhow::Result<Status> {
    let overtaken = async {
        while (listed_replicas(client).await?.iter()).any(|it| it.name == *name) == votes {
            sleep(RECHECK_GAP).await;
        }
        let message = format!(
            "the change was made, but another operator or a recovery has since changed the role of \
             {name}. See `kedge directory`, and repeat this command if you still mean it"
        );
        Err(Refusal::new(Code::Overtaken, message).into())
    };
    tokio::select! {
        leader = wait_for_leader(client, |it| it.voters.contains(name) == votes) => leader,
        overtaken = overtaken => overtaken,
    }
}

/// The epoch whose replicas know of a removal, if a command began under `anchor`.
///
/// Before format 4, replicas know who has left only from their own identity's rosters. One from release 0.1.0 has
/// none, and a removal that is repeated may be an earlier identity's.
pub fn removal_known_in(anchor: &Anchor, was_listed: bool) -> Option<Epoch> {
    let (_, epoch) = anchor.roster().and(anchor.minted_for())?;
    (was_listed || epoch.0 == 0).then_some(epoch)
}

/// Waits until some replica that is as far as `leader` was has seen that the history of `name` is
/// handed over. One that is silent for a moment loses its vote before that.
///
/// Only in the epoch `known_in` do they watch for that. In any other, a majority must have all history:
/// a recovery during a replacement makes them forget it, and its disk would be given up too soon.
pub async fn wait_for_history(
    client: &Client,
    (name, url): (&String, Option<&String>),
    leader: &Status,
    known_in: Option<Epoch>,
) -> anyhow::Result<()> {
    let mut last_hope = Instant::now();
    let answers = async || match url {
        Some(url) => client.status(url).await.is_ok_and(|it| it.name == *name),
        None => false,
    };
    let known_in = (leader.epoch.filter(|_| leader.leaving.contains(name))).or(known_in);
    let watches = |status: &Status| known_in.is_some() && status.epoch == known_in;
    let has_seen_it = |status: &Status| {
        watches(status) && status.commit >= leader.commit && !status.leaving.contains(name)
    };
    if has_seen_it(leader) {
        return Ok(());
    }
    let (mut whole, mut is_watched) = (BTreeSet::new(), true);
    while last_hope.elapsed() < LONGEST_SILENCE {
        let statuses = statuses(client).await?;
        let unaware = Vec::from_iter(statuses.iter().filter(|it| !watches(it)));
        is_watched &= unaware.is_empty();
        whole.extend(
            unaware
                .iter()
                .filter(|it| it.history_complete)
                .map(|it| it.name.clone()),
        );
        let are_most_whole = |Status { voters, .. }: &&Status| {
            voters.iter().filter(|it| whole.contains(*it)).count() >= majority(voters.len())
        };
        if statuses.iter().any(has_seen_it) || unaware.iter().any(are_most_whole) {
            return Ok(());
        }
        if statuses.iter().any(|status| status.refilling) || (is_watched && answers().await) {
            last_hope = Instant::now();
        }
        sleep(POLL_GAP).await;
    }
    let (state, advice) = match is_watched {
        true => ("it does not answer, and ", "repeat this command"),
        false => (
            "",
            "add it again until the others' status has history_complete",
        ),
    };
    let message = format!(
        "{name} no longer votes, but {state}may hold history that the others lack. Keep its disk, \
         start it, and {advice}. If its disk is lost, give it up with `kedge replica remove {name} --force`"
    );
    Err(Refusal::new(Code::HistoryIncomplete, message).into())
}

/// Ends once the node's status is as wanted, or it has given none for as long as `patience`.
pub async fn watch(
    client: &Client,
    node: &Member,
    patience: Duration,
    wanted: impl Fn(&Status) -> bool,
) -> Result<(), Refusal> {
    let mut heard = Instant::now();
    while heard.elapsed() <= patience {
        match client.status(&node.url).await {
            Ok(status) if wanted(&status) => return Ok(()),
            Ok(_) => heard = Instant::now(),
            Err(_) => {}
        }
        sleep(POLL_GAP).await;
    }
    let message = format!(
        "the change is recorded, but {} does not answer. The service goes on with it \
         once that node runs. Stop no old node before this command, repeated, succeeds",
        node.name
    );
    Err(Refusal::new(Code::CatchingUp, message))
}

/// Runs `wait`, and says once if it may be the archive that holds it up.
pub async fn naming_the_archive<T>(
    client: &Client,
    out: Output,
    wait: impl Future<Output = T>,
) -> T {
    let naming = async {
        let fails = |all: Vec<Status>| all.iter().any(|status| status.archive_failing);
        sleep(ARCHIVE_GAP).await;
        while !statuses(client).await.is_ok_and(fails) {
            sleep(ARCHIVE_GAP).await;
        }
        out.say(
            "The archive is failing, as `kedge status` shows. Under a disk budget, history is not \
             handed over until it is back.",
        );
        std::future::pending().await
    };
    tokio::select! {
        ended = wait => ended,
        never = naming => never,
    }
}

/// Waits until the names on the keepers' signed list are as wanted. Until then the old keepers count,
/// and one that was switched off too early could stop payments.
pub async fn wait_for_keepers(client: &Client, wanted: impl Fn(&[String]) -> bool) {
    while !(client.directory().await).is_ok_and(|now| wanted(&now.listed_keepers)) {
        sleep(POLL_GAP).await;
    }
}
