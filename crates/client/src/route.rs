//! Which node to call: the leader or the chosen follower when it is known, and otherwise any that
//! answers. The replicas in the roster, and the spares, are called only while none of the given nodes will do.
//!
//! Any replica takes any request, so a wrong choice costs a hop or a retry, never a wrong answer.

mod lookout;
mod nodes;

use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::Uri;
use hyper::http::uri::Authority;
use kedge_wire::{Role, Status};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::sleep;

use self::lookout::Lookout;
use self::nodes::{Heard, Nodes};
pub(crate) use self::nodes::{Node, NodeShowed};
use crate::connection::Failure;
use crate::pulse::LONGEST_SILENCE;
use crate::transport::Transport;
use crate::{Error, Settings};

/// The least time between two questions to one node about its status.
pub(crate) const PROBE_GAP: Duration = Duration::from_millis(40);
/// For a question to a node that keeps giving signs of life.
const LONGEST_PROBE: Duration = Duration::from_secs(60);
/// How long a leader is believed while nothing goes wrong.
const SURVEY_LIFETIME: Duration = Duration::from_secs(5);
/// A node that is at work on a call answers questions about its status more often than this.
const PULSE: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Route {
    pub(crate) transport: Arc<Transport>,
    nodes: Mutex<Nodes>,
    lookout: Arc<Lookout>,
}

impl Route {
    pub(crate) fn new(settings: &Settings, transport: Transport) -> Result<Self, Error> {
        if settings.urls.is_empty() {
            return Err(Error::Settings("give the URL of at least one node".into()));
        }
        let nodes = Nodes::new(transport.given.clone(), settings.follower).into();
        Ok(Self {
            transport: Arc::new(transport),
            nodes,
            lookout: Arc::default(),
        })
    }

    pub(crate) fn address(&self, node: Node) -> Authority {
        self.nodes.lock().address(node).clone()
    }

    pub(crate) fn addresses(&self) -> Vec<Authority> {
        let nodes = self.nodes();
        nodes
            .known()
            .map(|node| nodes.address(node).clone())
            .collect()
    }

    pub(crate) fn preferred(self: &Arc<Self>, needs_replica: bool) -> Node {
        self.survey_if_older_than(SURVEY_LIFETIME, needs_replica)
    }

    pub(crate) fn has_yet_to_choose(&self) -> bool {
        self.nodes.lock().has_yet_to_choose()
    }

    /// Turns away from a node that could not serve a call.
    pub(crate) fn failed(self: &Arc<Self>, node: Node, failure: Failure, needs_replica: bool) {
        // A balancer leaves an open connection where it is, even at a replica that is cut off.
        let is_refusal = matches!(
            failure,
            Failure::Answered { status: 503.., .. } | Failure::NotSent(_)
        );
        if is_refusal && self.nodes.lock().has_refused_for(node, LONGEST_SILENCE) {
            self.transport.abandon(&self.address(node));
        }
        self.nodes.lock().hear(node, Heard::Failed(failure));
        self.survey_if_older_than(PROBE_GAP, needs_replica);
    }

    pub(crate) fn served(&self, node: Node) {
        self.nodes.lock().served(node);
    }

    /// Keeps asking who leads, and returns once this node is worth leaving.
    pub(crate) async fn moved_from(
        self: &Arc<Self>,
        node: Node,
        needs_replica: bool,
        unable: &[Node],
    ) {
        let pulse = self.transport.pulse(&self.address(node));
        loop {
            sleep(POLL_INTERVAL).await;
            // A new leader refuses a read just before it opens. The call turns to a dark replica, and
            // would wait there until that had failed.
            let unable = if pulse.was_heard_within(PULSE) {
                unable
            } else {
                &[]
            };
            let preferred = self.survey_if_older_than(PROBE_GAP, needs_replica);
            if (self.nodes.lock()).is_worth_leaving(node, preferred, unable, Instant::now()) {
                return;
            }
        }
    }

    /// The same at leisure, for a read that a node may hold. One that is paused never ends it.
    pub(crate) async fn until_passed_over(self: &Arc<Self>, node: Node, needs_replica: bool) {
        loop {
            sleep(PULSE).await;
            let preferred = self.survey_if_older_than(2 * PULSE, needs_replica);
            if (self.nodes.lock()).is_worth_leaving(node, preferred, &[], Instant::now()) {
                return;
            }
        }
    }

    /// Keeps asking, and returns once the preferred node is likely to serve a call.
    pub(crate) async fn until_promising(self: &Arc<Self>, needs_replica: bool) {
        loop {
            let node = self.survey_if_older_than(PROBE_GAP, needs_replica);
            if self.nodes.lock().is_promising(node, needs_replica) {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) fn are_all_mirrors(&self) -> bool {
        self.nodes().are_all_mirrors()
    }

    pub(crate) fn has_a_mirror(&self) -> bool {
        self.nodes().has_a_mirror()
    }

    /// What the nodes have said since `since`.
    pub(crate) fn verdict(&self, since: Instant) -> NodeShowed {
        self.nodes().verdict(since)
    }

    /// A bank is given only a drill's address, which halts it before a keeper has named the replicas.
    /// So the keepers are heard first, and then the nodes that they name.
    pub(crate) fn have_all_halted(&self, since: Instant) -> bool {
        self.lookout.has_looked(since) && self.nodes().have_all_halted(since)
    }

    pub(crate) fn is_disturbed(&self) -> bool {
        let nodes = self.nodes();
        let mut serving = nodes.known().filter(|node| nodes.is_serving(*node));
        serving.any(|node| !self.transport.is_connected(nodes.address(node)))
    }

    /// Has each node confirm a commit, unless it has since `since`.
    pub(crate) fn confirm_all(self: &Arc<Self>, since: Instant) {
        for node in self.nodes().begin_confirming(since, PROBE_GAP) {
            tokio::spawn(self.clone().probe(node, true));
        }
        self.lookout.look(&self.transport, PROBE_GAP);
    }

    /// The nodes, with the newest roster's and the spares among them.
    fn nodes(&self) -> MutexGuard<'_, Nodes> {
        let mut nodes = self.nodes.lock();
        if let Some(listed) = self.transport.trust.listed(&mut nodes.listing) {
            nodes.enlist(listed.identity, &listed.nodes);
            self.lookout.enlist(listed.identity, &listed.keepers);
        }
        nodes
    }

    /// Asks each node for its status in the background, so that a silent one delays nothing.
    /// Returns the node preferred meanwhile.
    fn survey_if_older_than(self: &Arc<Self>, age: Duration, needs_replica: bool) -> Node {
        let (is_troubled, age) = (age == PROBE_GAP, age.max(self.transport.pace.gap()));
        let mut nodes = self.nodes();
        for node in nodes.begin_survey(age, is_troubled, needs_replica) {
            tokio::spawn(self.clone().probe(node, false));
        }
        self.lookout.look(&self.transport, age);
        nodes.choose(needs_replica)
    }

    async fn probe(self: Arc<Self>, node: Node, confirm: bool) {
        let (transport, address) = (&self.transport, self.address(node));
        let ask = async {
            if confirm {
                return transport
                    .confirmed(&address)
                    .await
                    .map(|_| Heard::Confirmed);
            }
            let held = transport.trust.anchor();
            let checked = transport.checked(&address).await?;
            if transport.trust.anchor() != held {
                // It has just proved a successor, so the calls that wait need not wait for its status.
                self.nodes().hear(node, Heard::Followed);
            }
            let status = transport
                .send(&checked, "/v1/status", None, true, &Default::default())
                .await?;
            let status = serde_json::from_slice::<Status>(&status);
            let mut status = status.map_err(|why| Failure::NotSent(why.to_string()))?;
            if !status.serves() {
                checked.doubt();
                return Err(Failure::NotSent(status.message.unwrap_or_default()));
            }
            // By saying that it leads, a mirror would draw every call to itself.
            if checked.is_mirror() {
                status.role = Role::Mirror;
            }
            Ok(Heard::Status(Box::new(status)))
        };
        let (pulse, limits) = (
            transport.pulse(&address),
            (transport.pace.silence(), LONGEST_PROBE),
        );
        pulse.ask();
        let heard = pulse.unless_silent(Instant::now(), limits, ask).await;
        let heard = heard.unwrap_or_else(|| {
            transport.abandon(&address);
            Err(Failure::NotSent(format!(
                "https://{address} did not answer"
            )))
        });
        self.nodes
            .lock()
            .end_probe(node, heard.unwrap_or_else(Heard::Failed));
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
