//! `kedge status` and `kedge directory`.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kedge_client::wire::{self, Role};
use kedge_client::{Client, Member, Settings};
use kedge_trust::Code;
use serde::Serialize;

use super::connection::Connection;
use super::table::{layout, printable, word};
use super::verdict::{StatusSummary, Witness};
use crate::output::{Output, Refusal};

const NODES_AT_ONCE: usize = 256;
/// For a read from a node that has just said that it works. Then all are asked again.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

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

#[derive(Serialize)]
struct Node {
    url: String,
    /// A replica that is silent is taken for a follower.
    #[serde(skip)]
    role: Role,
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

/// The nodes that the ledger lists, or else those that the operator's folder does.
#[derive(Default)]
struct Members {
    replicas: Vec<Member>,
    spares: Vec<Member>,
    keepers: Vec<Member>,
    mirrors: Vec<Member>,
}

impl Status {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let settings = self.connection.settings()?;
        let client = Client::new(settings.clone())?;
        let prepared = self.connection.prepared().map(|prepared| Members {
            replicas: prepared.replicas,
            spares: prepared.spares,
            keepers: prepared.keepers,
            mirrors: prepared.mirrors,
        });
        let mut members = prepared.unwrap_or_default();
        let mut nodes = ask(&client, &settings.urls, &members).await;
        if working(&nodes, &settings)?.is_none() {
            // The spares may have taken over.
            nodes.extend(ask(&client, &members.apart_from(&nodes), &members).await);
        }
        let (mut recoveries, mut directory) = (None, None);
        let began = Instant::now();
        while let Some(working) = working(&nodes, &settings)? {
            let (listing, listed) = tokio::join!(working.directory(), working.recoveries());
            let is_unanswered = [listing.as_ref().err(), listed.as_ref().err()]
                .iter()
                .any(|error| matches!(error, Some(kedge_client::Error::Unavailable { .. })));
            if let Ok(listing) = listing {
                directory = Some(listing.clone());
                (members.replicas, members.mirrors) = (listing.replicas, listing.mirrors);
                (members.spares, members.keepers) = (listing.spares, listing.keepers);
            }
            recoveries = listed.ok().or(recoveries);
            if !is_unanswered || began.elapsed() >= settings.patience {
                break;
            }
            // It is slow, or works no longer.
            let mut urls = members.apart_from(&nodes);
            urls.splice(..0, nodes.into_iter().map(|node| node.url));
            nodes = ask(&client, &urls, &members).await;
        }
        let others = members.apart_from(&nodes);
        nodes.extend(ask(&client, &others, &members).await);
        nodes.extend(members.displaced(&nodes));

        let verdict = StatusSummary::of(
            &Vec::from_iter(nodes.iter().map(Node::witness)),
            recoveries.as_deref(),
            directory.as_ref(),
        );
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

async fn ask(client: &Client, urls: &[String], members: &Members) -> Vec<Node> {
    let ask = async |url: &String| {
        let member = members.all().find(|(_, member)| member.url == *url);
        let listed_as = member.map_or(Role::Follower, |(role, _)| role);
        let (role, answer) = match client.status(url).await {
            Ok(status) => (status.role, Answer::Status(Box::new(status))),
            Err(error) => {
                let name = member.map(|(_, member)| member.name.clone());
                let error = Refusal::new(error.code(), why_silent(&error));
                (listed_as, Answer::Failed { name, error })
            }
        };
        Node {
            url: url.clone(),
            role,
            answer,
        }
    };
    let answers = stream::iter(urls).map(ask).buffered(NODES_AT_ONCE);
    answers.collect().await
}

/// A client of one node that has confirmed a commit.
fn working(nodes: &[Node], settings: &Settings) -> Result<Option<Client>, kedge_client::Error> {
    let works = |node: &&Node| {
        node.status()
            .is_some_and(|status| status.can_commit && status.role != Role::Spare)
    };
    let client = nodes.iter().find(works).map(|node| {
        Client::new(Settings {
            urls: vec![node.url.clone()],
            patience: READ_TIMEOUT,
            ..settings.clone()
        })
    });
    client.transpose()
}

impl Members {
    fn all(&self) -> impl Iterator<Item = (Role, &Member)> {
        let lists = [
            (Role::Follower, &self.replicas),
            (Role::Spare, &self.spares),
            (Role::Keeper, &self.keepers),
            (Role::Mirror, &self.mirrors),
        ];
        (lists.into_iter()).flat_map(|(role, list)| list.iter().map(move |member| (role, member)))
    }

    /// The URLs of those that have not been asked yet.
    fn apart_from(&self, asked: &[Node]) -> Vec<String> {
        let known = asked
            .iter()
            .flat_map(|node| [&node.url, node.witness().name]);
        let known = HashSet::<&str>::from_iter(known);
        let members = self.all().map(|(_, member)| member);
        let others =
            members.filter(|node| !known.contains(&*node.url) && !known.contains(&*node.name));
        let mut urls = HashSet::new();
        let others = others.filter(|node| urls.insert(&node.url));
        others.map(|node| node.url.clone()).collect()
    }

    /// Those that share a URL with a node that was asked, and so were not heard themselves.
    fn displaced(&self, asked: &[Node]) -> Vec<Node> {
        let heard = HashSet::<&str>::from_iter(asked.iter().map(|node| node.witness().name));
        let unheard = self.all().filter(|(_, it)| !heard.contains(&*it.name));
        let silent = |(role, member): (Role, &Member)| {
            let other = asked.iter().find(|node| node.url == member.url)?;
            let why = format!("{} has its URL", other.witness().name);
            Some(Node {
                url: member.url.clone(),
                role,
                answer: Answer::Failed {
                    name: Some(member.name.clone()),
                    error: Refusal::new(Code::Unreachable, why),
                },
            })
        };
        unheard.filter_map(silent).collect()
    }
}

impl Node {
    fn status(&self) -> Option<&wire::Status> {
        match &self.answer {
            Answer::Status(status) => Some(status),
            Answer::Failed { .. } => None,
        }
    }

    fn witness(&self) -> Witness<'_> {
        Witness {
            name: match &self.answer {
                Answer::Status(status) => &status.name,
                Answer::Failed { name, .. } => name.as_ref().unwrap_or(&self.url),
            },
            role: self.role,
            status: self.status(),
        }
    }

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
                status
                    .site
                    .clone()
                    .filter(|site| *site != status.name)
                    .unwrap_or_default(),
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
    let is_stuck =
        status.state == wire::Readiness::Open && !status.can_commit && status.role != Role::Keeper;
    let notes: Vec<_> = status
        .message
        .iter()
        .cloned()
        .chain(is_stuck.then(|| "cannot commit".into()))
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
