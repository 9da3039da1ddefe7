//! `kedge status` and `kedge directory`.

use anyhow::bail;
use futures::future::join_all;
use kedge_client::wire;
use serde::Serialize;
use serde_json::json;

use super::connection::Connection;
use super::table::{layout, word};
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Node {
    url: String,
    #[serde(flatten)]
    answer: Answer,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Answer {
    Status(Box<wire::Status>),
    Failed {
        name: Option<String>,
        error: Refusal,
    },
}

impl Status {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let settings = self.connection.settings()?;
        let client = kedge_client::Client::new(settings.clone())?;
        let prepared = self.connection.prepared().ok();
        let name_at = |url: &str| {
            Some(
                prepared
                    .as_ref()?
                    .nodes()
                    .find(|node| node.url == url)?
                    .name
                    .clone(),
            )
        };
        let nodes = join_all(settings.urls.into_iter().map(async |url| {
            let answer = match client.status(&url).await {
                Ok(status) => Answer::Status(Box::new(status)),
                Err(error) => Answer::Failed {
                    name: name_at(&url),
                    error: Refusal::new(error.code(), why_silent(&error)),
                },
            };
            Node { url, answer }
        }))
        .await;
        if let [
            Node {
                answer: Answer::Failed { error, .. },
                ..
            },
            ..,
        ] = &nodes[..]
            && nodes
                .iter()
                .all(|node| matches!(node.answer, Answer::Failed { .. }))
        {
            bail!(Refusal::new(
                error.code,
                format!("no node gave its status: {error}")
            ));
        }
        let header = [
            "node", "url", "role", "state", "epoch", "commit", "history", "notes",
        ];
        out.print(
            &json!({ "nodes": nodes }),
            layout(header, nodes.iter().map(Node::row)),
        )
    }
}

impl Node {
    fn row(&self) -> [String; 8] {
        let url = self.url.as_str();
        match &self.answer {
            Answer::Failed { name, error } => [
                name.as_deref().unwrap_or("?"),
                url,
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

fn why_silent(error: &kedge_client::Error) -> String {
    match error {
        kedge_client::Error::Unavailable { last } if last.ends_with("tls handshake eof") => {
            "it runs, but has no certificate yet: it waits to be admitted, or for a recovery".into()
        }
        kedge_client::Error::Unavailable { last } => last.clone(),
        other => other.to_string(),
    }
}

fn notes(status: &wire::Status) -> String {
    let jobs = [&status.progress, &status.scrub]
        .into_iter()
        .flatten()
        .map(|job| {
            let left = job
                .seconds_left
                .map(|seconds| format!(", about {seconds:.0} s left"));
            format!(
                "{}: {} of {}{}",
                job.phase,
                job.done,
                job.total,
                left.unwrap_or_default()
            )
        });
    let alarms = status.alarms.iter().map(|alarm| format!("ALARM: {alarm}"));
    let notes: Vec<_> = status
        .message
        .iter()
        .cloned()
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
        for (name, keys) in &listing.banks {
            rows.extend(keys.iter().map(|key| row("bank", name, key, "")));
            if keys.is_empty() {
                rows.push(["bank", name, "(no key)", ""].map(String::from));
            }
        }
        for (role, nodes) in [("replica", &listing.replicas), ("mirror", &listing.mirrors)] {
            rows.extend(
                nodes
                    .iter()
                    .map(|node| row(role, &node.name, &node.key, &node.url)),
            );
        }
        out.print(&listing, layout(["role", "name", "key", "url"], rows))
    }
}
