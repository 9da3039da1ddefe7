//! `kedge keeper`: names keepers in the directory, and waits until the signed list agrees.

use anyhow::{bail, ensure};
use kedge_client::{Change, Error};
use kedge_trust::Code;
use serde_json::json;
use tokio::time::timeout;

use super::changes::Changer;
use super::connection::Connection;
use super::nodes::{find, first_site};
use super::waits::wait_for_keepers;
use crate::admin::node_lists::List;
use crate::output::{Output, Refusal};

#[derive(clap::Subcommand)]
pub enum Keeper {
    /// Make prepared machines keepers. The first time, name three or more
    Add(Keepers),
    /// Take keepers off the list. Three must stay
    Remove(Keepers),
}

#[derive(clap::Args)]
pub struct Keepers {
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    #[command(flatten)]
    changer: Changer,
}

impl Keeper {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (Self::Add(Keepers { changer, .. }) | Self::Remove(Keepers { changer, .. })) = &self;
        changer.connection.keeping_opening(self.change(out)).await
    }

    async fn change(&self, out: Output) -> anyhow::Result<()> {
        let (Keepers { names, changer }, changes, list, done) = match self {
            Self::Add(it) => (
                it,
                it.additions().await?,
                List::Keepers,
                "Listed as keepers",
            ),
            Self::Remove(it) => {
                let done = "No longer keepers, though their disks still hold the ledger";
                (it, it.removals().await?, List::Removed, done)
            }
        };
        let mut done = format!("{done}: {}.", names.join(", "));
        if changer.only_plans() {
            return changer.apply(&changes, &done, out).await;
        }
        let client = changer.connection.client()?;
        let seated = client.directory().await?.replicas;
        changer.make(&changes).await?;
        changer.connection.refile(names, list, out).await;
        until_signed(&changer.connection, names, list == List::Keepers).await?;
        let spares = client.directory().await.map_err(Error::in_doubt)?.spares;
        for node in spares.iter().filter(|it| seated.contains(it)) {
            done += &format!(
                "\n{} was away, and is a spare now. Run `kedge apply` once it is back.",
                node.name
            );
        }
        out.print(&json!({ "applied": changes }), done)
    }
}

impl Keepers {
    async fn additions(&self) -> anyhow::Result<Vec<Change>> {
        let connection = &self.changer.connection;
        let (prepared, mut changes) = (connection.prepared()?, Vec::new());
        let listing = connection.client()?.directory().await?;
        for name in &self.names {
            if find(prepared.may_vote().chain(&prepared.mirrors), name).is_ok() {
                let message = format!(
                    "{name} was not prepared as a keeper; put a new name in a [[keepers]] table, \
                     and run `kedge init --add`"
                );
                bail!(Refusal::new(Code::NotFound, message));
            }
            let member = find(prepared.keepers.iter().chain(&prepared.removed), name)?;
            connection.check_prepared(&member)?;
            changes.push(Change::AddKeeper(member));
            changes.extend(first_site(&prepared, &listing, name));
        }
        Ok(changes)
    }

    async fn removals(&self) -> anyhow::Result<Vec<Change>> {
        let connection = &self.changer.connection;
        let named = connection.client()?.directory().await?.keepers;
        // One that is not named was removed already, unless its name is mistyped.
        for name in (self.names.iter()).filter(|name| find(&named, name).is_err()) {
            let prepared = connection.prepared()?;
            find(prepared.keepers.iter().chain(&prepared.removed), name)?;
        }
        let removal = |name: &String| Change::RemoveKeeper { name: name.clone() };
        Ok(self.names.iter().map(removal).collect())
    }
}

/// Waits until the signed list has all of `names`, or none.
async fn until_signed(connection: &Connection, names: &[String], has: bool) -> anyhow::Result<()> {
    let client = connection.client()?;
    let agrees = |listed: &[String]| names.iter().all(|name| listed.contains(name) == has);
    let signed = wait_for_keepers(&client, agrees);
    let message = "the change is recorded, but the service has not moved to the new list yet. It \
                   will once each newcomer runs and has caught up, which `kedge status` shows. Stop \
                   no keeper before that";
    ensure!(
        timeout(connection.settings()?.patience, signed)
            .await
            .is_ok(),
        Refusal::new(Code::CatchingUp, message)
    );
    Ok(())
}
