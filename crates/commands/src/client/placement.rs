//! `kedge spare` and `kedge policy`: the spares, the sites, and what is promised on that basis.

use std::num::NonZeroU32;

use kedge_client::Change;
use kedge_trust::{BanksFollow, Code};
use serde_json::json;

use super::changes::Changer;
use super::nodes::{Force, find};
use crate::admin::node_lists::{self, List};
use crate::output::{Output, Refusal};

#[derive(clap::Subcommand)]
pub enum Spare {
    /// List prepared machines as spares, which then hold the ledger with no vote
    Add(Spares),
    /// Take spares off the list
    Remove {
        #[command(flatten)]
        spares: Spares,
        #[command(flatten)]
        force: Force,
    },
}

#[derive(clap::Args)]
pub struct Spares {
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    #[command(flatten)]
    changer: Changer,
}

impl Spare {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (mut spares, is_added, is_forced) = match self {
            Self::Add(spares) => (spares, true, false),
            Self::Remove { spares, force } => (spares, false, force.is_forced),
        };
        spares.changer.is_forced = is_forced;
        let Spares { names, changer } = &spares;
        let connection = &changer.connection;
        let listed = connection.client()?.directory().await?;
        let mut changes = Vec::new();
        for name in names {
            if is_added {
                let prepared = connection.prepared()?;
                let member = connection.prepared_node(name)?;
                connection.check_prepared(&member)?;
                changes.push(Change::AddSpare(member));
                changes.extend(prepared.site_change(name));
            } else {
                // One that is not listed was removed already, unless its name is mistyped.
                if find(&listed.spares, name).is_err() {
                    connection.prepared_node(name)?;
                    if find(&listed.replicas, name).is_ok() {
                        let message = format!("{name} is a replica; use `kedge replica remove`");
                        anyhow::bail!(Refusal::new(Code::NotFound, message));
                    }
                }
                changes.push(Change::RemoveSpare { name: name.clone() });
            }
        }
        let done = match is_added {
            true => "Listed as spares: {}. `kedge status` shows each as open once it is warm.",
            false => "No longer spares: {}. Their disks still hold the ledger.",
        };
        changer
            .apply(&changes, &done.replace("{}", &names.join(", ")), out)
            .await?;
        if !changer.only_plans() {
            let list = if is_added {
                List::Spares
            } else {
                List::Removed
            };
            connection.refile(names, list, out).await;
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Policy {
    /// Which recoveries banks follow by themselves: lossless or approved
    #[arg(long, value_name = "WORD")]
    banks_follow: Option<BanksFollow>,
    /// How many sites must have a payment before it is acknowledged
    #[arg(long, value_name = "N")]
    sites_needed: Option<NonZeroU32>,
    /// The site in which a node stands; repeat the flag, or separate several with commas
    #[arg(long, value_name = "NODE=SITE", value_delimiter = ',', value_parser = site)]
    site: Vec<Change>,
    #[command(flatten)]
    changer: Changer,
}

fn site(text: &str) -> Result<Change, &'static str> {
    let (name, site) = text.split_once('=').ok_or("write it as NODE=SITE")?;
    let (name, site) = (name.into(), site.into());
    Ok(Change::Site { name, site })
}

impl Policy {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let mut changes = self.site;
        changes.extend(
            self.sites_needed
                .map(|needed| Change::SitesNeeded(needed.get())),
        );
        changes.extend(self.banks_follow.map(Change::BanksFollow));
        if self.changer.only_plans() || self.changer.is_approved() {
            anyhow::ensure!(
                !changes.is_empty(),
                "give --banks-follow, --sites-needed or --site"
            );
        }
        if !changes.is_empty() {
            (self.changer.apply(&changes, "The policy is changed.", out)).await?;
            let sites = Vec::from_iter(changes.iter().filter_map(|change| match change {
                Change::Site { name, site } => Some((name, site)),
                _ => None,
            }));
            if !(sites.is_empty() || self.changer.only_plans()) {
                let update = |config: &_| node_lists::set_sites(config, &sites);
                self.changer.connection.update_files(update, out).await;
            }
            return Ok(());
        }
        let now = self.changer.connection.client()?.directory().await?;
        let mut text = format!(
            "banks_follow = \"{}\"\nsites_needed = {}\noperators_needed = {}",
            now.banks_follow, now.sites_needed, now.operators_needed
        );
        for (node, site) in &now.sites {
            text += &format!("\n{node:?} stands in {site:?}");
        }
        let policy = json!({
            "banks_follow": now.banks_follow,
            "sites_needed": now.sites_needed,
            "operators_needed": now.operators_needed,
            "sites": now.sites,
            "version": now.version,
        });
        out.print(&policy, text)
    }
}
