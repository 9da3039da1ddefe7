//! `kedge status` and `kedge directory`.

use kedge_client::wire;
use kedge_trust::Code;
use serde::Serialize;

use super::connection::Connection;
use super::survey::{Answer, Members, Node, Survey};
use super::table::{layout, printable, word};
use super::verdict::StatusSummary;
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    verdict: &'a StatusSummary,
    /// `None` if no node could list them.
    recoveries: Option<&'a [wire::Recovery]>,
    nodes: &'a [Node],
}

impl Status {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let settings = self.connection.settings()?;
        let prepared = self.connection.prepared().map(Members::from);
        let Survey {
            verdict,
            nodes,
            recoveries,
            ..
        } = (self.connection)
            .keeping_opening(Survey::take(&settings, prepared.unwrap_or_default()))
            .await?;
        let header = [
            "node", "url", "site", "role", "state", "epoch", "commit", "history", "notes",
        ];
        let table = layout(header, nodes.iter().map(Node::row));
        let text = format!("{}\n\n{table}", printable(&verdict.words));
        let report = Report {
            verdict: &verdict,
            recoveries: recoveries.as_deref(),
            nodes: &nodes,
        };
        let error = match &nodes[0].answer {
            _ if verdict.can_commit => return out.print(&report, text),
            Answer::Failed { error, .. } if nodes.iter().all(|node| node.status().is_none()) => {
                Refusal::new(error.code, format!("no node gave its status: {error}"))
            }
            _ => Refusal::new(Code::CannotCommit, &verdict.words),
        };
        out.print_failing(&report, text, error)
    }
}

impl Node {
    fn row(&self) -> [String; 9] {
        let url = self.url.as_str();
        match &self.answer {
            Answer::Failed { name, error } => [
                name.as_deref().unwrap_or("?"),
                url,
                "",
                "",
                "silent",
                "",
                "",
                "",
                &error.message,
            ]
            .map(String::from),
            Answer::Status(status) => [
                status.name.clone(),
                url.into(),
                self.site().unwrap_or_default().into(),
                word(status.role),
                word(status.state),
                word(status.epoch),
                word(status.commit),
                if status.history_complete {
                    "complete"
                } else {
                    "partial"
                }
                .into(),
                notes(status),
            ],
        }
    }
}

fn notes(status: &wire::Status) -> String {
    let jobs = [&status.progress, &status.scrub]
        .into_iter()
        .flatten()
        .map(ToString::to_string);
    let alarms = status.alarms.iter().map(|alarm| format!("ALARM: {alarm}"));
    let notes: Vec<_> = status
        .message
        .iter()
        .cloned()
        .chain(status.is_stuck().then(|| "cannot commit".into()))
        .chain(jobs)
        .chain(alarms)
        .collect();
    notes.join("; ")
}

#[derive(clap::Args)]
pub struct Directory {
    #[command(flatten)]
    connection: Connection,
}

impl Directory {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let listing = self.connection.client()?.directory().await?;
        let row = |role: &str, name: &str, key, url: &str| {
            [role.into(), name.into(), word(key), url.into()]
        };
        let mut rows: Vec<_> = listing
            .operator
            .iter()
            .map(|key| row("operator", "", key, ""))
            .collect();
        rows.extend(
            listing
                .auditors
                .iter()
                .map(|key| row("auditor", "", key, "")),
        );
        for (name, keys) in &listing.banks {
            rows.extend(keys.iter().map(|key| row("bank", name, key, "")));
            if keys.is_empty() {
                rows.push(["bank", name, "(no key)", ""].map(String::from));
            }
        }
        for (role, nodes) in [
            ("replica", &listing.replicas),
            ("spare", &listing.spares),
            ("keeper", &listing.keepers),
            ("mirror", &listing.mirrors),
        ] {
            rows.extend(
                nodes
                    .iter()
                    .map(|node| row(role, &node.name, &node.key, &node.url)),
            );
        }
        let table = layout(["role", "name", "key", "url"], rows);
        match listing.operators_needed {
            1 => out.print(&listing, table),
            needed => out.print(
                &listing,
                format_args!(
                    "{}\nOperators who must approve: {needed}.",
                    table.trim_end()
                ),
            ),
        }
    }
}
