//! `kedge bank`: the member banks, and the stops on their payments.

use anyhow::ensure;
use kedge_books::Plan;
use kedge_client::Change;
use kedge_trust::Code;
use serde_json::json;

use super::changes::Changer;
use super::connection::Connection;
use super::keys::{new_key, revocations};
use crate::output::{Output, Refusal};

const STOPPED: &str = "The bank's new payments are rejected, under any of its keys, until the \
    operators run `kedge bank resume`.";

#[derive(clap::Subcommand)]
pub enum Bank {
    /// Add a bank, with its first key (operator)
    Add {
        name: String,
        /// The bank's certificate, or its key's fingerprint
        #[arg(value_name = "CERTIFICATE")]
        first_key: String,
        #[command(flatten)]
        changer: Changer,
    },
    /// Reject a bank's new payments from now on (that bank, or any one operator)
    Stop {
        /// The bank, if an operator asks. A bank names none
        name: Option<String>,
        #[command(flatten)]
        connection: Connection,
    },
    /// Let a stopped bank pay again (operator)
    Resume {
        name: String,
        /// Revoke this key in the same step; give its certificate or fingerprint
        #[arg(long, value_name = "CERTIFICATE")]
        revoke: Vec<String>,
        /// Give the bank this key in the same step
        #[arg(long, value_name = "CERTIFICATE")]
        new_key: Vec<String>,
        #[command(flatten)]
        changer: Changer,
    },
    /// Say whether this bank is stopped, and show the caps on its credit (bank)
    Show {
        #[command(flatten)]
        connection: Connection,
    },
}

impl Bank {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Add {
                name,
                first_key,
                changer,
            } => {
                let key = new_key(&first_key)?;
                let text = format!("The bank {name} may call with the key {key}.");
                (changer.apply(&[Change::AddBank { name, key }], &text, out)).await
            }
            Self::Stop { name, connection } => {
                stop(name, &connection).await?;
                out.print(&json!({ "stopped": true }), STOPPED)
            }
            Self::Resume {
                name,
                revoke,
                new_key: new_keys,
                changer,
            } => {
                let mut changes = Vec::new();
                for key in &new_keys {
                    let (name, key) = (name.clone(), new_key(key)?);
                    changes.push(Change::AddBank { name, key });
                }
                changes.extend(revocations(&changer, &revoke, out).await?);
                let text = format!("The bank {name} may pay again, under each of its listed keys.");
                let version = stop_to_lift(&name, &changer).await?;
                changes.push(Change::LiftStop {
                    bank: name,
                    version,
                });
                changer.apply(&changes, &text, out).await
            }
            Self::Show { connection } => {
                let controls = connection.client()?.controls().await?;
                let mut text = String::from(match controls.stopped {
                    true => STOPPED,
                    false => "The bank may pay.",
                });
                for (currency, amount) in &controls.credit_caps {
                    text += &format!("\nIts credit in {currency} is capped at {amount}.");
                }
                out.print(&controls, text)
            }
        }
    }
}

/// The version of the stop that a plan is, or was, made for. No stop has version 0.
async fn stop_to_lift(bank: &str, changer: &Changer) -> anyhow::Result<Option<u64>> {
    if changer.only_plans() {
        let stopped = changer
            .connection
            .client()?
            .directory()
            .await?
            .stopped_banks;
        return Ok(Some(stopped.get(bank).copied().unwrap_or(0)));
    }
    if let Some((_, file)) = changer.approved()?
        && let Plan::Changes(changes) = file.proposal.plan
        && let Some(Change::LiftStop { version, .. }) = changes.last()
    {
        return Ok(*version);
    }
    Ok(None)
}

async fn stop(name: Option<String>, connection: &Connection) -> anyhow::Result<()> {
    let client = connection.client()?;
    let Some(bank) = name else {
        return Ok(client.stop_payments().await?);
    };
    let stopped = client.change(&[Change::Stop { bank }]).await;
    let message = "NOTHING WAS STOPPED, since only an operator may name a bank. To stop your own \
                   bank, repeat the command without the name";
    let is_forbidden = (stopped.as_ref()).is_err_and(|error| error.code() == Code::Forbidden);
    ensure!(!is_forbidden, Refusal::new(Code::Forbidden, message));
    Ok(stopped?)
}
