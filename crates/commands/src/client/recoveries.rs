//! `kedge recoveries` and `kedge acknowledge`: what a bank does about an accepted loss.

use kedge_client::wire::{self, Recovery};
use kedge_trust::{Completeness, Epoch};
use serde_json::json;

use super::connection::Connection;
use super::table::{layout, word};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Recoveries {
    #[command(flatten)]
    connection: Connection,
}

impl Recoveries {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let recoveries = self.connection.client()?.recoveries().await?;
        let row = |recovery: &Recovery| {
            let acknowledged = match recovery.acknowledged {
                Some(true) => "; acknowledged",
                Some(false) => "; not yet acknowledged by this bank",
                None => "",
            };
            [
                word(recovery.epoch),
                word(recovery.time),
                word(shared_through(recovery)),
                word(recovery.fingerprint),
                in_words(recovery) + acknowledged + &who(recovery),
            ]
        };
        let header = ["epoch", "time", "last kept", "identity", "completeness"];
        let text = layout(header, recoveries.iter().map(row));
        out.print(&wire::Recoveries { recoveries }, text)
    }
}

pub fn who(recovery: &Recovery) -> String {
    let keys = Vec::from_iter(recovery.approved_by.iter().flatten().map(word));
    match recovery.unattended {
        true => "; unattended".into(),
        false if keys.is_empty() => String::new(),
        false => format!("; approved by {}", keys.join(", ")),
    }
}

/// The seqno after which banks reconcile. What the ledger kept beyond it may not be what they saw.
fn shared_through(recovery: &Recovery) -> kedge_trust::Seqno {
    match recovery.completeness {
        Completeness::LossAccepted { after, .. } => after.min(recovery.last),
        _ => recovery.last,
    }
}

pub fn in_words(recovery: &Recovery) -> String {
    match recovery.completeness {
        Completeness::Quorum { disks, of } | Completeness::MajorityRunning { disks, of } => {
            format!("nothing lost, by {disks} of {of} disks")
        }
        Completeness::MajorityAttested { disks, of } => {
            format!("nothing lost, by {disks} of {of} disks and the operator's word")
        }
        Completeness::LossAccepted { after, .. } => format!("LOSS ACCEPTED after {after}"),
        Completeness::Drill { .. } => format!("a DRILL on a copy that ends at {}", recovery.last),
    }
}

#[derive(clap::Args)]
pub struct Acknowledge {
    /// The epoch that began with the loss, as `kedge recoveries` lists it
    epoch: u64,
    #[command(flatten)]
    connection: Connection,
}

impl Acknowledge {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let epoch = Epoch(self.epoch);
        let client = self.connection.client()?;
        client.acknowledge(epoch).await?;
        let recoveries = client.recoveries().await;
        let recoveries = recoveries
            .map_err(kedge_client::Error::in_doubt)?
            .into_iter();
        let waiting = Vec::from_iter(recoveries.filter(|it| it.acknowledged == Some(false)));
        let mut text = format!(
            "This bank's pages are no longer held back by the recovery into epoch {epoch}."
        );
        for other in &waiting {
            text += &format!(
                "\nThe one into epoch {} still holds back pages by `from` ({}). If your client \
                 followed it by itself, or you have reconciled it, undo nothing more: run \
                 `kedge acknowledge {0}`.",
                other.epoch,
                in_words(other)
            );
        }
        let unacknowledged = Vec::from_iter(waiting.iter().map(|other| other.epoch));
        let report = json!({ "acknowledged": epoch, "unacknowledged": unacknowledged });
        out.print(&report, text)
    }
}
