//! What has been heard from each node, and what follows from it. There is no I/O here.

use std::time::{Duration, Instant};

use hyper::http::uri::Authority;
use kedge_trust::{Code, Epoch, Fingerprint};
use kedge_wire::{Problem, Role, Status};

use crate::Halted;
use crate::connection::Failure;

/// A node that has left a question open this long is not waited for.
const SILENT: Duration = Duration::from_millis(200);
/// A node that has served a call within this is at work on the others.
const AT_WORK: Duration = Duration::from_millis(300);

/// A place in the list of nodes, which only grows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Node(usize);

pub(super) enum Heard {
    /// From a node that serves.
    Status(Box<Status>),
    Confirmed,
    /// It has confirmed a commit under a successor.
    Followed,
    Failed(Failure),
}

pub(crate) enum NodeShowed {
    Serving {
        all_heard: bool,
    },
    /// Every node has been heard and none serves. This is the gravest thing that one said.
    Halted(Box<Halted>),
    /// Likewise, and one refuses the caller's key.
    Refused {
        status: u16,
        problem: Problem,
    },
    Unknown {
        last: String,
    },
}

pub(super) struct Nodes {
    entries: Vec<Entry>,
    follower: Option<usize>,
    /// Where the search for a node begins. It moves on from one that fails.
    next: usize,
    leader: Option<Node>,
    /// The newest claim to lead. A deposed leader may go on making an older one.
    newest_claim: (Option<Epoch>, u64),
    identity: Option<Fingerprint>,
    /// Which listing of replicas and spares the entries are of.
    pub(super) listing: Option<u64>,
}

struct Entry {
    address: Authority,
    is_given: bool,
    is_listed: bool,
    role: Option<Role>,
    can_commit: bool,
    /// The last word, and when the question was asked.
    heard: Option<(Result<(), Failure>, Instant)>,
    asked_at: Option<Instant>,
    is_probing: bool,
    /// When it first refused a call since it last served one.
    refusing_since: Option<Instant>,
    served_at: Option<Instant>,
}

impl Nodes {
    pub(super) fn new(given: Vec<Authority>, follower: Option<usize>) -> Self {
        Self {
            entries: given
                .into_iter()
                .map(|address| Entry::new(address, true))
                .collect(),
            follower,
            next: 0,
            leader: None,
            newest_claim: (None, 0),
            identity: None,
            listing: None,
        }
    }

    pub(super) fn address(&self, node: Node) -> &Authority {
        &self.entries[node.0].address
    }

    /// Those that were given, and the replicas and spares.
    pub(super) fn known(&self) -> impl Iterator<Item = Node> + Clone {
        self.candidates(true).map(|(node, _)| node)
    }

    pub(super) fn is_serving(&self, node: Node) -> bool {
        matches!(self.entries[node.0].heard, Some((Ok(()), _)))
    }

    /// Whether several nodes were given, and the leader may be one that has never been heard.
    pub(super) fn has_yet_to_choose(&self) -> bool {
        let mut given = self.candidates(false);
        self.leader.is_none()
            && given.clone().nth(1).is_some()
            && given.any(|(_, entry)| entry.role.is_none() && !entry.has_failed())
    }

    /// Whether a call that waits at `node` had better go to `preferred`. One that is `unable` counts
    /// only when `node` has failed.
    ///
    /// The leader has lost its archive, and a follower takes a while to read it. Each attempt there
    /// would be given up for the leader, which refuses again.
    ///
    /// After an outage a bank's backlog makes a node slow, and another seem better. The backlog
    /// would be sent to and fro, and none of it answered.
    pub(super) fn is_worth_leaving(
        &self,
        node: Node,
        preferred: Node,
        unable: &[Node],
        now: Instant,
    ) -> bool {
        let entry = &self.entries[node.0];
        let is_at_work = entry.served_at.is_some_and(|at| now < at + AT_WORK);
        preferred != node && !is_at_work && (entry.has_failed() || !unable.contains(&preferred))
    }

    /// Whether it has said that it leads or commits. A failure takes that back until it is next
    /// asked, so a caller that retries on this word cannot spin.
    pub(super) fn is_promising(&self, node: Node, needs_replica: bool) -> bool {
        let entry = &self.entries[node.0];
        (self.leader == Some(node) || entry.can_commit) && !(needs_replica && entry.is_mirror())
    }

    pub(super) fn are_all_mirrors(&self) -> bool {
        self.candidates(true).all(|(_, entry)| entry.is_mirror())
    }

    pub(super) fn has_a_mirror(&self) -> bool {
        self.candidates(false).any(|(_, entry)| entry.is_mirror())
    }

    pub(super) fn enlist(&mut self, identity: Fingerprint, urls: &[String]) {
        if self.identity.replace(identity) != Some(identity) {
            self.newest_claim = (None, 0);
        }
        self.entries
            .iter_mut()
            .for_each(|entry| entry.is_listed = false);
        for address in urls.iter().filter_map(|url| super::parse(url).ok()) {
            match self
                .entries
                .iter_mut()
                .find(|entry| entry.address == address)
            {
                Some(entry) => entry.is_listed = true,
                None => self.entries.push(Entry::new(address, false)),
            }
        }
    }

    pub(super) fn choose(&self, needs_replica: bool) -> Node {
        let candidates = self.candidates(self.needs_listed(needs_replica));
        let followers = candidates
            .clone()
            .filter(|(_, entry)| entry.role == Some(Role::Follower) && entry.can_commit);
        let follower = self.follower.and_then(|number| {
            let number = number.checked_rem(followers.clone().count())?;
            followers.clone().nth(number)
        });
        let leader = || {
            candidates
                .clone()
                .find(|(node, _)| Some(*node) == self.leader)
        };
        let rank = |(node, entry): &(Node, &Entry)| {
            let is_good = self.is_serving(*node) && entry.will_do(needs_replica);
            (
                !is_good,
                needs_replica && entry.is_mirror(),
                node.0 < self.next,
            )
        };
        let chosen = follower
            .or_else(leader)
            .or_else(|| candidates.clone().min_by_key(rank));
        chosen.expect("a node was given").0
    }

    /// The nodes to ask now. With one given and all well, there is nothing to choose.
    pub(super) fn begin_survey(
        &mut self,
        age: Duration,
        is_troubled: bool,
        needs_replica: bool,
    ) -> Vec<Node> {
        let candidates = self.candidates(self.needs_listed(needs_replica));
        let is_choice =
            candidates.clone().nth(1).is_some() || is_troubled && self.known().nth(1).is_some();
        let due = candidates.filter(|(_, entry)| is_choice && entry.is_due(age));
        let due = due.map(|(node, _)| node).collect();
        self.begin(due)
    }

    pub(super) fn begin_confirming(&mut self, since: Instant, gap: Duration) -> Vec<Node> {
        let is_due = |entry: &Entry| match entry.heard_since(since) {
            Some(heard) => heard.is_err() && entry.is_due(gap),
            None => !entry.is_probing,
        };
        let due = self.candidates(true).filter(|(_, entry)| is_due(entry));
        let due = due.map(|(node, _)| node).collect();
        self.begin(due)
    }

    pub(super) fn end_probe(&mut self, node: Node, heard: Heard) {
        self.hear(node, heard);
        let entry = &mut self.entries[node.0];
        entry.is_probing = false;
        if let Some(((_, at), asked_at)) = entry.heard.as_mut().zip(entry.asked_at) {
            *at = asked_at;
        }
    }

    /// Notes a refusal. True once for each spell of `length` in which the node has served no call.
    pub(super) fn has_refused_for(&mut self, node: Node, length: Duration) -> bool {
        let since = &mut self.entries[node.0].refusing_since;
        since.get_or_insert_with(Instant::now);
        since.take_if(|since| since.elapsed() >= length).is_some()
    }

    pub(super) fn served(&mut self, node: Node) {
        let entry = &mut self.entries[node.0];
        (entry.refusing_since, entry.served_at) = (None, Some(Instant::now()));
        if !self.is_serving(node) {
            self.hear(node, Heard::Confirmed);
        }
    }

    pub(super) fn hear(&mut self, node: Node, heard: Heard) {
        let entry = &mut self.entries[node.0];
        let outcome = match heard {
            Heard::Confirmed => Ok(()),
            Heard::Followed => {
                entry.can_commit = true;
                Ok(())
            }
            Heard::Status(status) => {
                (entry.role, entry.can_commit) = (Some(status.role), status.can_commit);
                let claim = (status.epoch, status.term);
                if status.role == Role::Leader && claim >= self.newest_claim {
                    (self.leader, self.newest_claim) = (Some(node), claim);
                }
                Ok(())
            }
            Heard::Failed(Failure::Answered { problem, .. })
                if problem.code == Code::ReadOnly.name() =>
            {
                entry.role = Some(Role::Mirror);
                self.leader.take_if(|leader| *leader == node);
                Ok(())
            }
            Heard::Failed(failure) => {
                entry.can_commit = false;
                self.leader.take_if(|leader| *leader == node);
                self.next = node.0 + 1;
                Err(failure)
            }
        };
        entry.heard = Some((outcome, Instant::now()));
    }

    pub(super) fn verdict(&self, since: Instant) -> NodeShowed {
        let heard = self
            .candidates(true)
            .map(|(_, entry)| entry.heard_since(since));
        let all_heard = heard.clone().all(|heard| heard.is_some());
        if heard.clone().flatten().any(Result::is_ok) {
            return NodeShowed::Serving { all_heard };
        }
        let failures = heard.flatten().filter_map(|heard| heard.as_ref().err());
        let halts = failures.clone().filter_map(|failure| match failure {
            Failure::Halted(halted) => Some(halted),
            _ => None,
        });
        let gravest = halts.min_by_key(|halted| (!halted.is_credible, &halted.halt));
        let is_answer = |failure: &&Failure| matches!(failure, Failure::Answered { .. });
        match (gravest, failures.clone().find(is_answer)) {
            (Some(halted), _) if all_heard => NodeShowed::Halted(halted.clone()),
            (
                _,
                Some(Failure::Answered {
                    status: status @ ..500,
                    problem,
                }),
            ) if all_heard => NodeShowed::Refused {
                status: *status,
                problem: problem.clone(),
            },
            (_, answer) => NodeShowed::Unknown {
                last: (answer.or(failures.clone().next()))
                    .map_or("no node answered".into(), Failure::to_string),
            },
        }
    }

    /// Whether every given node has halted, and no other says that it may yet serve.
    pub(super) fn have_all_halted(&self, since: Instant) -> bool {
        self.candidates(true)
            .all(|(_, entry)| match entry.heard_since(since) {
                Some(Err(Failure::Halted(_))) => true,
                Some(Err(Failure::NotSent(_) | Failure::Lost(_))) => !entry.is_given,
                _ => false,
            })
    }

    fn begin(&mut self, due: Vec<Node>) -> Vec<Node> {
        for node in &due {
            let entry = &mut self.entries[node.0];
            (entry.is_probing, entry.asked_at) = (true, Some(Instant::now()));
        }
        due
    }

    fn needs_listed(&self, needs_replica: bool) -> bool {
        !self
            .candidates(false)
            .any(|(_, entry)| entry.will_do(needs_replica))
    }

    fn candidates(&self, with_listed: bool) -> impl Iterator<Item = (Node, &Entry)> + Clone {
        let entries = self.entries.iter().enumerate();
        let entries =
            entries.filter(move |(_, entry)| entry.is_given || with_listed && entry.is_listed);
        entries.map(|(index, entry)| (Node(index), entry))
    }
}

impl Entry {
    fn new(address: Authority, is_given: bool) -> Self {
        Self {
            address,
            is_given,
            is_listed: !is_given,
            role: None,
            can_commit: false,
            heard: None,
            asked_at: None,
            is_probing: false,
            refusing_since: None,
            served_at: None,
        }
    }

    fn is_mirror(&self) -> bool {
        self.role == Some(Role::Mirror)
    }

    fn has_failed(&self) -> bool {
        matches!(self.heard, Some((Err(_), _)))
    }

    /// Whether nothing speaks against it.
    fn will_do(&self, needs_replica: bool) -> bool {
        let is_silent = self.is_probing && self.asked_at.is_some_and(|at| at.elapsed() >= SILENT);
        !(is_silent || self.has_failed() || needs_replica && self.is_mirror())
    }

    fn is_due(&self, age: Duration) -> bool {
        !self.is_probing && self.asked_at.is_none_or(|at| at.elapsed() >= age)
    }

    fn heard_since(&self, since: Instant) -> Option<&Result<(), Failure>> {
        let (heard, at) = self.heard.as_ref()?;
        (*at >= since).then_some(heard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_stay_at_a_node_for_as_long_as_it_serves_others() {
        let given = ["busy:1", "idle:1"].map(Authority::from_static);
        let (mut nodes, before) = (Nodes::new(given.into(), None), Instant::now());
        let leaves = |nodes: &Nodes, at| nodes.is_worth_leaving(Node(0), Node(1), &[], at);
        assert!(leaves(&nodes, before));
        nodes.served(Node(0));
        assert!(!leaves(&nodes, before));
        assert!(leaves(&nodes, Instant::now() + AT_WORK));
    }

    #[test]
    fn only_a_new_client_with_several_nodes_has_yet_to_choose() {
        let given = ["a:1", "b:1"].map(Authority::from_static);
        let say = |role| Heard::Status(Status::starting("node", role, Fingerprint([0; 32])).into());
        let fail = Heard::Failed(Failure::NotSent("silence".into()));
        assert!(!Nodes::new(given[..1].into(), None).has_yet_to_choose());
        for last_word in [say(Role::Leader), say(Role::Follower), fail] {
            let mut nodes = Nodes::new(given.to_vec(), None);
            nodes.hear(Node(0), say(Role::Follower));
            nodes.served(Node(1));
            assert!(nodes.has_yet_to_choose());
            nodes.hear(Node(1), last_word);
            assert!(!nodes.has_yet_to_choose());
        }
    }

    #[test]
    fn a_nodes_word_is_worth_one_retry_without_a_pause() {
        let given = ["old:1", "new:1", "mirror:1"].map(Authority::from_static);
        let mut nodes = Nodes::new(given.into(), None);
        let say = |role| {
            let mut status = Status::starting("node", role, Fingerprint([0; 32]));
            status.can_commit = true;
            Heard::Status(Box::new(status))
        };
        let is_worth_it = |nodes: &Nodes| nodes.is_promising(nodes.choose(true), true);
        let fail = || Heard::Failed(Failure::Lost("silence".into()));
        nodes.hear(Node(0), say(Role::Leader));
        nodes.hear(Node(2), say(Role::Mirror));
        nodes.hear(Node(0), fail());
        assert!(!is_worth_it(&nodes) && !nodes.is_promising(Node(2), true));
        nodes.hear(Node(1), say(Role::Leader));
        assert!(is_worth_it(&nodes));
        nodes.hear(Node(1), fail());
        assert!(!is_worth_it(&nodes));
    }
}
