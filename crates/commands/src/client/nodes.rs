//! `kedge replica` and `kedge mirror`: which nodes take part.
//!
//! Each command describes an end state and only restates what is already so, so running it again
//! after an interruption finishes the job.

use std::collections::BTreeSet;
use std::path::PathBuf;

use kedge_client::wire::Listing;
use kedge_client::{Change, Client, Member};
use kedge_node::config::OperatorConfig;
use kedge_trust::Code;
use serde_json::json;

use super::changes::Changer;
use super::rows;
use super::waits::{naming_the_archive, removal_known_in, wait_for_history, wait_for_vote, watch};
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
    /// Remove even if too few replicas would be left to reopen after a restart; and wait for no
    /// history, nor for a replica that another command added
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
        let client = connection.client()?;
        let (listing, began_under) = (client.directory().await?, client.anchor());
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
            newcomer = Some(member.clone());
            if listed.contains(&member) {
                adding.push(Change::AddReplica(member));
            } else {
                connection.check_prepared(&member)?;
                adding.push(Change::AddReplica(member));
                adding.extend(first_site(&prepared, &listing, name));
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
        let unknown = newcomer
            .clone()
            .filter(|it| !settings.urls.contains(&it.url));
        settings.urls.extend(unknown.map(|it| it.url));
        let (patience, client) = (settings.patience, Client::new(settings)?);
        let mut voters = Vec::new();
        if let Some(newcomer @ Member { name, .. }) = &newcomer {
            out.say(format_args!(
                "Waiting for {name} to catch up; it must be running."
            ));
            tokio::select! {
                leader = wait_for_vote(&client, name, true) => voters = leader?.voters,
                silent = watch(&client, newcomer, patience, |_| false) => silent?,
            }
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
            let unseated = wait_for_vote(&client, name, false);
            let leader = naming_the_archive(&client, out, unseated).await?;
            connection
                .refile(std::slice::from_ref(name), List::Removed, out)
                .await;
            if !is_forced {
                let old = find(&listed, name).or_else(|_| connection.prepared_node(name))?;
                let known_in = removal_known_in(&began_under, is_listed(name));
                let handed_over =
                    wait_for_history(&client, (name, Some(&old.url)), &leader, known_in);
                naming_the_archive(&client, out, handed_over).await?;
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
                let mut mirrors = match file {
                    Some(file) => rows::read(&file)?,
                    None => {
                        let prepared = connection.prepared()?;
                        let known = || prepared.mirrors.iter().chain(&prepared.removed);
                        let chosen = match all {
                            true => prepared.mirrors.clone(),
                            false => Result::from_iter(names.iter().map(|it| find(known(), it)))?,
                        };
                        (chosen.iter()).try_for_each(|mirror| connection.check_prepared(mirror))?;
                        chosen
                    }
                };
                let listing = connection.client()?.directory().await?;
                if all {
                    // The folder may have missed a revocation, so the ledger is asked too.
                    for Member { name, .. } in
                        mirrors.extract_if(.., |it| listing.removed_nodes.contains(&it.name))
                    {
                        out.say(format_args!(
                            "{name} was revoked, and is admitted again only by its name."
                        ));
                    }
                    anyhow::ensure!(!mirrors.is_empty(), NO_MIRRORS);
                    check_never_revoked(&mirrors, &listing)?;
                }
                let (count, prepared) = (mirrors.len(), connection.prepared().ok());
                let admit = |mirror: Member| {
                    let site =
                        (prepared.as_ref()).and_then(|all| first_site(all, &listing, &mirror.name));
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
            } => revoke_mirrors(names, all, &changer, out).await,
        }
    }
}

const NO_MIRRORS: &str = "there are no mirrors";

/// A stolen mirror is revoked under 0.4.0, which kept no list of such. After the upgrade, another
/// operator admits all that his copy of the folder has. The thief reads the ledger again.
fn check_never_revoked(mirrors: &[Member], listing: &Listing) -> Result<(), Refusal> {
    let listed = BTreeSet::from_iter(listing.mirrors.iter().map(|it| it.key));
    let unlisted = mirrors.iter().filter(|it| !listed.contains(&it.key));
    let unlisted = Vec::from_iter(unlisted.map(|it| it.name.as_str()));
    if listing.removed_nodes_complete || unlisted.is_empty() {
        return Ok(());
    }
    let message = format!(
        "nothing was changed, since this ledger is too old to tell whether these were once revoked: \
         {}. In place of --all, name those that you mean to admit",
        unlisted.join(" ")
    );
    Err(Refusal::new(Code::NotApproved, message))
}

async fn revoke_mirrors(
    mut names: Vec<String>,
    all: bool,
    changer: &Changer,
    out: Output,
) -> anyhow::Result<()> {
    let connection = &changer.connection;
    let listing = connection.client()?.directory().await?;
    let (filed, removed) = connection
        .prepared()
        .map_or(Default::default(), |it| (it.mirrors, it.removed));
    let revoke = |name: &String| Change::RemoveMirror { name: name.clone() };
    let others = [listing.replicas, listing.spares, listing.keepers].concat();
    if all {
        // An attempt to admit one of these by its name may still be on its way.
        let is_out = |name: &&String| find(others.iter().chain(&listing.mirrors), name).is_err();
        let earlier = removed.iter().map(|it| &it.name).filter(is_out);
        changer
            .restate(&Vec::from_iter(earlier.map(revoke)))
            .await?;
        let every = listing.mirrors.iter().chain(&filed);
        names.extend(BTreeSet::from_iter(every.map(|it| it.name.clone())));
        anyhow::ensure!(!names.is_empty(), NO_MIRRORS);
    }
    let unlisted = Vec::from_iter(
        names
            .iter()
            .filter(|it| find(&listing.mirrors, it).is_err()),
    );
    // One that is not listed was revoked already, unless its name is mistyped or another node's.
    let known = || (filed.iter().chain(&removed)).filter(|it| find(&others, &it.name).is_err());
    if let Some(unknown) = unlisted.iter().find_map(|name| find(known(), name).err()) {
        (changer.restate(&Vec::from_iter(unlisted.into_iter().map(revoke)))).await?;
        return Err(unknown.into());
    }
    let changes = Vec::from_iter(names.iter().map(revoke));
    if changer.only_plans() {
        return changer.apply(&changes, "", out).await;
    }
    match unlisted.len() == names.len() {
        true => changer.make_again(&changes).await?,
        false => changer.make(&changes).await?,
    }
    connection.refile(&names, List::Removed, out).await;
    let done = format!("Mirrors revoked: {}.", changes.len());
    out.print(&json!({ "applied": changes }), done)
}

/// Gives a node the site that it was prepared with, unless the ledger has one for it.
///
/// A spare moves to the replicas' site, and `spare add` is repeated from an older copy of the folder.
/// The service would count one site as two.
pub fn first_site(prepared: &OperatorConfig, listing: &Listing, name: &str) -> Option<Change> {
    (prepared.site_change(name)).filter(|_| !listing.sites.contains_key(name))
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
