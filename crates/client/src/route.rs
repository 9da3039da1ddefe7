//! Which node to call: the leader or the chosen follower when it is known, and otherwise any that
//! answers.
//!
//! Any replica takes any request, so a wrong choice costs a hop or a retry, never a wrong answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::Uri;
use hyper::http::uri::Authority;
use kedge_trust::Epoch;
use kedge_wire::{Role, Status};
use parking_lot::Mutex;

use crate::transport::Transport;
use crate::{Error, Settings};

/// The least time between two questions to one node about its status.
const PROBE_GAP: Duration = Duration::from_millis(40);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a leader is believed while nothing goes wrong.
const SURVEY_LIFETIME: Duration = Duration::from_secs(5);

/// A place in the list of URLs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Node(usize);

pub(crate) struct Route {
    pub(crate) transport: Transport,
    urls: Vec<Authority>,
    follower: Option<usize>,
    belief: Mutex<Belief>,
}

struct Belief {
    preferred: Node,
    /// The newest claim to lead. A deposed leader may go on making an older one.
    newest_claim: (Option<Epoch>, u64),
    surveyed_at: Option<Instant>,
    probing: Vec<bool>,
    /// The followers that could commit when they were last asked, and have not failed since.
    followers: BTreeSet<Node>,
}

impl Route {
    pub(crate) fn new(settings: &Settings, transport: Transport) -> Result<Self, Error> {
        let urls = &settings.urls;
        if urls.is_empty() {
            return Err(Error::Settings("give the URL of at least one node".into()));
        }
        let belief = Mutex::new(Belief {
            preferred: Node(0),
            newest_claim: (None, 0),
            surveyed_at: None,
            probing: vec![false; urls.len()],
            followers: BTreeSet::new(),
        });
        let urls = urls
            .iter()
            .map(|url| parse(url))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            transport,
            urls,
            follower: settings.follower,
            belief,
        })
    }

    pub(crate) fn nodes(&self) -> usize {
        self.urls.len()
    }

    /// The URL of `path`, which starts with a slash and is already escaped, on a node.
    pub(crate) fn url(&self, node: Node, path: &str) -> Uri {
        at(&self.urls[node.0], path)
    }

    pub(crate) fn preferred(self: &Arc<Self>) -> Node {
        self.survey_if_older_than(SURVEY_LIFETIME)
    }

    /// Turns away from a node that could not serve a call, unless that has happened already.
    pub(crate) fn failed(self: &Arc<Self>, node: Node) {
        self.pass_over(node);
        self.survey_if_older_than(PROBE_GAP);
    }

    /// Keeps asking who leads, and returns once another node is preferred to this one.
    pub(crate) async fn moved_from(self: &Arc<Self>, node: Node) {
        while self.survey_if_older_than(PROBE_GAP) == node {
            tokio::time::sleep(PROBE_GAP).await;
        }
    }

    fn pass_over(&self, node: Node) {
        let mut belief = self.belief.lock();
        belief.followers.remove(&node);
        if belief.preferred == node {
            belief.preferred = Node((node.0 + 1) % self.urls.len());
        }
    }

    /// Asks each node for its status in the background, so that a silent one delays nothing.
    /// Returns the node preferred meanwhile.
    fn survey_if_older_than(self: &Arc<Self>, age: Duration) -> Node {
        let mut belief = self.belief.lock();
        if self.urls.len() > 1 && belief.surveyed_at.is_none_or(|at| at.elapsed() >= age) {
            belief.surveyed_at = Some(Instant::now());
            for (index, probing) in belief.probing.iter_mut().enumerate() {
                if !std::mem::replace(probing, true) {
                    tokio::spawn(self.clone().probe(Node(index)));
                }
            }
        }
        let chosen = (self.follower).and_then(|number| number.checked_rem(belief.followers.len()));
        let chosen = chosen.and_then(|number| belief.followers.iter().nth(number));
        *chosen.unwrap_or(&belief.preferred)
    }

    async fn probe(self: Arc<Self>, node: Node) {
        let answer = self.transport.send(self.url(node, "/v1/status"), None);
        let Ok(answer) = tokio::time::timeout(PROBE_TIMEOUT, answer).await else {
            self.pass_over(node);
            self.belief.lock().probing[node.0] = false;
            return;
        };
        let status = answer
            .ok()
            .and_then(|body| serde_json::from_slice::<Status>(&body).ok());
        let mut belief = self.belief.lock();
        belief.probing[node.0] = false;
        match &status {
            Some(status) if status.role == Role::Follower && status.can_commit => {
                belief.followers.insert(node)
            }
            _ => belief.followers.remove(&node),
        };
        if let Some(status) = status
            && status.role == Role::Leader
            && status.serves()
            && (status.epoch, status.term) >= belief.newest_claim
        {
            belief.newest_claim = (status.epoch, status.term);
            belief.preferred = node;
        }
    }
}

/// The host and port of a node's URL.
pub(crate) fn parse(url: &str) -> Result<Authority, Error> {
    let uri = url
        .parse::<Uri>()
        .ok()
        .filter(|uri| uri.scheme_str() == Some("https"));
    uri.and_then(|uri| uri.into_parts().authority)
        .ok_or_else(|| {
            Error::Settings(format!(
                "{url:?} is not a URL of the form https://HOST:PORT"
            ))
        })
}

pub(crate) fn at(node: &Authority, path: &str) -> Uri {
    let url = Uri::builder()
        .scheme("https")
        .authority(node.clone())
        .path_and_query(path);
    url.build()
        .expect("the client's own paths are escaped and short")
}
