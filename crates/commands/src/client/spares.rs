//! `kedge spare`: the machines that are ready to take a replica's seat.

use kedge_client::Change;
use kedge_trust::Code;

use super::changes::Changer;
use super::nodes::{Force, find, first_site};
use crate::admin::node_lists::List;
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
                changes.extend(first_site(&prepared, &listed, name));
            } else {
                // One that is not listed was removed already, unless its name is mistyped.
                if find(&listed.spares, name).is_err() {
                    connection.prepared_node(name)?;
                    if find(&listed.replicas, name).is_ok() && !changer.may_find_moved(&listed) {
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
