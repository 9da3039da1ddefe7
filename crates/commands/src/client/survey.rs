//! Asks every node how it is, for `kedge status` and `kedge console`.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kedge_client::wire::{self, Role};
use kedge_client::{Client, Member, Settings};
use kedge_node::config::OperatorConfig;
use kedge_trust::Code;
use serde::Serialize;

use super::verdict::{StatusSummary, Witness};
use crate::output::Refusal;

const NODES_AT_ONCE: usize = 256;
/// For a read from a node that has just said that it works. Then all are asked again.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Survey {
    pub verdict: StatusSummary,
    pub nodes: Vec<Node>,
    /// `None` if no node could list them.
    pub recoveries: Option<Vec<wire::Recovery>>,
    /// `None` for a bank too.
    pub directory: Option<wire::Listing>,
}

#[derive(Serialize)]
pub struct Node {
    pub url: String,
    /// A replica that is silent is taken for a follower.
    #[serde(skip)]
    pub role: Role,
    #[serde(flatten)]
    pub answer: Answer,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    Status(Box<wire::Status>),
    Failed {
        name: Option<String>,
        error: Refusal,
    },
}

/// The nodes that the ledger lists, or else those that the operator's folder does.
#[derive(Default)]
pub struct Members {
    pub replicas: Vec<Member>,
    pub spares: Vec<Member>,
    pub keepers: Vec<Member>,
    pub mirrors: Vec<Member>,
}

impl Survey {
    /// Begins with the URLs of `settings`. The `members` count unless the directory can be read.
    pub async fn take(settings: &Settings, mut members: Members) -> anyhow::Result<Self> {
        let client = Client::new(settings.clone())?;
        let mut nodes = ask(&client, &settings.urls, &members).await;
        if working(&nodes, settings)?.is_none() {
            // The spares may have taken over.
            nodes.extend(ask(&client, &members.apart_from(&nodes), &members).await);
        }
        let (mut recoveries, mut directory) = (None, None);
        let began = Instant::now();
        while let Some(working) = working(&nodes, settings)? {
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
        Ok(Self {
            verdict,
            nodes,
            recoveries,
            directory,
        })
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

impl From<OperatorConfig> for Members {
    fn from(prepared: OperatorConfig) -> Self {
        Self {
            replicas: prepared.replicas,
            spares: prepared.spares,
            keepers: prepared.keepers,
            mirrors: prepared.mirrors,
        }
    }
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

    /// Adds those of `others` whose names it lacks.
    pub fn add_unknown(&mut self, others: Self) {
        let known = HashSet::<String>::from_iter(self.all().map(|(_, it)| it.name.clone()));
        let lists = [
            (&mut self.replicas, others.replicas),
            (&mut self.spares, others.spares),
            (&mut self.keepers, others.keepers),
            (&mut self.mirrors, others.mirrors),
        ];
        for (own, others) in lists {
            own.extend(others.into_iter().filter(|it| !known.contains(&it.name)));
        }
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
    pub fn status(&self) -> Option<&wire::Status> {
        match &self.answer {
            Answer::Status(status) => Some(status),
            Answer::Failed { .. } => None,
        }
    }

    /// The site that it names, if it was given one.
    pub fn site(&self) -> Option<&str> {
        let status = self.status()?;
        status.site.as_deref().filter(|site| *site != status.name)
    }

    pub fn witness(&self) -> Witness<'_> {
        Witness {
            name: match &self.answer {
                Answer::Status(status) => &status.name,
                Answer::Failed { name, .. } => name.as_ref().unwrap_or(&self.url),
            },
            role: self.role,
            status: self.status(),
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
