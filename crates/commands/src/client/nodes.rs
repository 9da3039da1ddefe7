//! `kedge replica` and `kedge mirror`: which nodes take part.
//!
//! Each command describes an end state and only restates what is already so, so running it again
//! after an interruption finishes the job.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use kedge_client::wire::{Role, Status};
use kedge_client::{Change, Client, Member};
use kedge_trust::Code;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::changes::Changer;
use super::rows;
use crate::admin::node_lists::List;
use crate::output::{Output, Refusal};

const POLL_GAP: Duration = Duration::from_millis(100);
/// A removed replica that may hold history which the others lack is waited for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Replica {
    /// Add a prepared, running replica, and wait until it has caught up and votes
    Add {
        name: String,
        #[command(flatten)]
        changer: Changer,
    },
    /// Remove a replica, and wait until it no longer votes and the others have its history
    Remove {
        name: String,
        #[command(flatten)]
        force: Force,
        #[command(flatten)]
        changer: Changer,
    },
    /// Add NEW, wait until it votes, then remove OLD
    Replace {
        old: String,
        new: String,
        #[command(flatten)]
        force: Force,
        #[command(flatten)]
        changer: Changer,
    },
}

#[derive(clap::Args)]
pub struct Force {
    /// Remove even if too few sites would be at work to pay, or too few replicas to reopen after a
    /// restart; and wait for no history, nor for a replica that another command added
    #[arg(long = "force")]
    pub is_forced: bool,
}

#[derive(clap::Subcommand)]
pub enum Mirror {
    /// Admit mirrors: the named ones prepared in DIR, all of those, or those in a file
    Admit {
        #[arg(required_unless_present_any = ["all", "file"], conflicts_with_all = ["all", "file"])]
        names: Vec<String>,
        /// Admit every mirror prepared in DIR
        #[arg(long, conflicts_with = "file")]
        all: bool,
        /// CSV with the header name,url,key (a fingerprint), or a .json array of the same
        #[arg(long)]
        file: Option<PathBuf>,
        #[command(flatten)]
        changer: Changer,
    },
    /// Revoke mirrors
    Revoke {
        #[arg(required_unless_present = "all", conflicts_with = "all")]
        names: Vec<String>,
        /// Revoke every mirror
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        changer: Changer,
    },
}

impl Replica {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (old, new, is_forced, mut changer) = match self {
            Self::Add { name, changer } => (None, Some(name), false, changer),
            Self::Remove {
                name,
                force,
                changer,
            } => (Some(name), None, force.is_forced, changer),
            Self::Replace {
                old,
                new,
                force,
                changer,
            } => (Some(old), Some(new), force.is_forced, changer),
        };
        changer.is_forced = is_forced;
        let connection = &changer.connection;
        anyhow::ensure!(old != new, "a replica cannot replace itself");
        let listing = connection.client()?.directory().await?;
        let listed = listing.replicas;
        if let Some(old) = &old
            && find(&listed, old).is_err()
        {
            // Removed already, unless the name is mistyped.
            let name = old.clone();
            changer.restate(&[Change::RemoveReplica { name }]).await?;
            connection.prepared_node(old)?;
            if find(&listing.spares, old).is_ok() {
                let message = format!("{old} is a spare; use `kedge spare remove`");
                anyhow::bail!(Refusal::new(Code::NotFound, message));
            }
        }
        let (mut adding, mut newcomer) = (Vec::new(), None);
        if let Some(name) = &new {
            let prepared = connection.prepared()?;
            let member = connection.prepared_node(name)?;
            newcomer = Some(member.url.clone());
            if listed.contains(&member) {
                changer.restate(&[Change::AddReplica(member)]).await?;
            } else {
                connection.check_prepared(&member)?;
                adding.push(Change::AddReplica(member));
                // A listed spare keeps the site that it has.
                adding.extend(
                    prepared
                        .site_change(name)
                        .filter(|_| !listing.sites.contains_key(name)),
                );
            }
        }
        let removing = old.clone().filter(|name| find(&listed, name).is_ok());
        let mut removing = removing.map(|name| Change::RemoveReplica { name });
        // One approval serves one request, so an approved replacement is asked for all at once.
        let at_once = changer.only_plans() || changer.is_approved();
        let first = Vec::from_iter(adding.into_iter().chain(removing.take_if(|_| at_once)));
        if changer.only_plans() {
            return changer.apply(&first, "", out).await;
        }
        if !first.is_empty() {
            changer.make(&first).await?;
        }
        // The replica that leaves may be the only one that the client knows.
        let mut settings = connection.settings()?;
        let newcomer = newcomer.filter(|url| !settings.urls.contains(url));
        settings.urls.extend(newcomer);
        let client = Client::new(settings)?.forcing(is_forced);
        let mut voters = Vec::new();
        if let Some(name) = &new {
            out.say(format_args!(
                "Waiting for {name} to catch up; it must be running."
            ));
            let leader = wait_for_leader(&client, |it| it.voters.contains(name)).await?;
            voters = leader.voters;
            connection
                .refile(std::slice::from_ref(name), List::Replicas, out)
                .await;
        }
        if let Some(name) = &old {
            if let Some(removal) = removing {
                changer.make(&[removal]).await?;
            }
            let leader = if is_forced && new.is_none() {
                out.say(format_args!("Waiting until {name} no longer votes. If that lasts, start or remove any replica that is listed and does not vote."));
                force_out(&client, name).await?
            } else {
                out.say(format_args!("Waiting until {name} no longer votes. Any replica that was added must vote first, and the others must have its history."));
                wait_for_leader(&client, |it| !it.voters.contains(name)).await?
            };
            connection
                .refile(std::slice::from_ref(name), List::Removed, out)
                .await;
            if leader.leaving.contains(name) && !is_forced {
                let old = find(&listed, name).or_else(|_| connection.prepared_node(name))?;
                wait_for_history(&client, &old, &leader).await?;
            }
            voters = leader.voters;
        }
        out.print(
            &json!({ "voters": voters }),
            format_args!("The voters are {}.", voters.join(", ")),
        )
    }
}

/// Of the listed replicas that serve.
async fn statuses(client: &Client) -> anyhow::Result<Vec<Status>> {
    let replicas = listed_replicas(client).await?;
    let statuses = join_all(replicas.iter().map(|replica| client.status(&replica.url))).await;
    Ok(Vec::from_iter(
        statuses.into_iter().flatten().filter(Status::serves),
    ))
}

/// Waits until the removed replica `name` no longer votes. The ledger does not record that a removal
/// was forced, so each leader that awaits a newcomer is told.
async fn force_out(client: &Client, name: &String) -> anyhow::Result<Status> {
    let mut told = None;
    loop {
        let is_news = |it: &Status| !it.voters.contains(name) || told != Some((it.epoch, it.term));
        let leader = wait_for_leader(client, is_news).await?;
        if !leader.voters.contains(name) {
            return Ok(leader);
        }
        let listed = listed_replicas(client).await?;
        let awaits_newcomer = listed.iter().any(|it| !leader.voters.contains(&it.name));
        if awaits_newcomer
            && find(&listed, name).is_err()
            && let Err(error) = client
                .change(&[Change::RemoveReplica { name: name.clone() }])
                .await
            && error.code() != Code::ChangeRefused
        {
            return Err(error.in_doubt().into());
        }
        told = Some((leader.epoch, leader.term));
    }
}

/// For a command that has made its change.
async fn listed_replicas(client: &Client) -> anyhow::Result<Vec<Member>> {
    let listing = client.directory().await;
    Ok(listing.map_err(kedge_client::Error::in_doubt)?.replicas)
}

/// Waits until the leader's status is as wanted, and gives it. Catching up takes as long as it takes.
async fn wait_for_leader(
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
async fn wait_for_history(client: &Client, old: &Member, leader: &Status) -> anyhow::Result<()> {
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

impl Mirror {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Admit {
                names,
                all,
                file,
                changer,
            } => {
                let connection = &changer.connection;
                let mirrors = match file {
                    Some(file) => rows::read(&file)?,
                    None => {
                        let prepared = connection.prepared()?;
                        // One that was revoked comes back only by its name.
                        let revoked = prepared.removed.into_iter().filter(|_| !all);
                        let known = prepared.mirrors.into_iter().chain(revoked);
                        let chosen = choose(known.collect(), &names, all)?;
                        (chosen.iter()).try_for_each(|mirror| connection.check_prepared(mirror))?;
                        chosen
                    }
                };
                let (count, prepared) = (mirrors.len(), connection.prepared().ok());
                let admit = |mirror: Member| {
                    let site = prepared
                        .as_ref()
                        .and_then(|all| all.site_change(&mirror.name));
                    [Change::AddMirror(mirror)].into_iter().chain(site)
                };
                let changes = Vec::from_iter(mirrors.into_iter().flat_map(admit));
                let done = format!("Mirrors admitted: {count}.");
                changer.apply(&changes, &done, out).await?;
                if !changer.only_plans() && !names.is_empty() {
                    connection.refile(&names, List::Mirrors, out).await;
                }
                Ok(())
            }
            Self::Revoke {
                names,
                all,
                changer,
            } => {
                let connection = &changer.connection;
                let revoke = |name: &String| Change::RemoveMirror { name: name.clone() };
                let listed = connection.client()?.directory().await?.mirrors;
                let prepared = connection.prepared().ok().filter(|_| all);
                let prepared = prepared.map_or(Vec::new(), |prepared| prepared.mirrors);
                let meant = names.iter().chain(prepared.iter().map(|one| &one.name));
                let unlisted = meant.filter(|name| find(&listed, name).is_err());
                (changer.restate(&Vec::from_iter(unlisted.map(revoke)))).await?;
                let mirrors = choose(listed, &names, all)?;
                let names = Vec::from_iter(mirrors.into_iter().map(|mirror| mirror.name));
                let changes = Vec::from_iter(names.iter().map(revoke));
                let done = format!("Mirrors revoked: {}.", changes.len());
                changer.apply(&changes, &done, out).await?;
                if !changer.only_plans() {
                    connection.refile(&names, List::Removed, out).await;
                }
                Ok(())
            }
        }
    }
}

fn choose(nodes: Vec<Member>, names: &[String], all: bool) -> anyhow::Result<Vec<Member>> {
    if all {
        return Some(nodes)
            .filter(|nodes| !nodes.is_empty())
            .context("there are no mirrors");
    }
    names.iter().map(|name| Ok(find(&nodes, name)?)).collect()
}

pub fn find<'a>(
    nodes: impl IntoIterator<Item = &'a Member>,
    name: &str,
) -> Result<Member, Refusal> {
    nodes
        .into_iter()
        .find(|node| node.name == name)
        .cloned()
        .ok_or_else(|| {
            let message = format!(
                "no such node is called {name}; `kedge directory` lists the service's nodes, and \
             operator.toml those that `kedge init` has prepared"
            );
            Refusal::new(Code::NotFound, message)
        })
}
