//! `kedge replica` and `kedge mirror`: which nodes take part.
//!
//! Each command describes an end state and only restates what is already so, so running it again
//! after an interruption finishes the job.

use std::path::PathBuf;

use anyhow::Context;
use kedge_client::{Change, Client, Member};
use kedge_trust::Code;
use serde_json::json;

use super::changes::Changer;
use super::rows;
use super::waits::{wait_for_history, wait_for_leader};
use crate::admin::node_lists::List;
use crate::output::{Output, Refusal};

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
        let listed = listing.replicas.clone();
        if let Some(old) = &old
            && find(&listed, old).is_err()
        {
            // Removed already, unless the name is mistyped.
            connection.prepared_node(old)?;
            if find(&listing.spares, old).is_ok() && !changer.may_find_moved(&listing) {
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
                adding.push(Change::AddReplica(member));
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
        let is_listed = |name: &String| find(&listed, name).is_ok();
        let holds = new.iter().all(is_listed) && !old.iter().any(is_listed);
        let mut removing = old.clone().map(|name| Change::RemoveReplica { name });
        // One approval serves one request, so an approved replacement is asked for all at once.
        let at_once = changer.only_plans() || changer.is_approved();
        let first = Vec::from_iter(adding.into_iter().chain(removing.take_if(|_| at_once)));
        if changer.only_plans() {
            return changer.apply(&first, "", out).await;
        }
        if holds && at_once {
            changer.make_again(&first).await?;
        } else if !first.is_empty() {
            changer.make(&first).await?;
        }
        // The replica that leaves may be the only one that the client knows.
        let mut settings = connection.settings()?;
        let newcomer = newcomer.filter(|url| !settings.urls.contains(url));
        settings.urls.extend(newcomer);
        let client = Client::new(settings)?;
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
            let first = match is_forced && new.is_none() {
                true => "",
                false => {
                    " Any replica that was added must vote first, and the others must have its history."
                }
            };
            out.say(format_args!("Waiting until {name} no longer votes.{first}"));
            let leader = wait_for_leader(&client, |it| !it.voters.contains(name)).await?;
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
