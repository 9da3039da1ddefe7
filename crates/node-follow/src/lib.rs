//! How a mirror, a spare, or a replica that missed a recovery finds the identity that the service
//! has now. The conversation with each node is a bank's ([`kedge_successor`]); this chooses whom to ask.
//!
//! Invariants:
//! - A lineage may come from anyone, since it proves itself.
//! - An approved successor is judged by the newest policy that any node asked can show. Operators
//!   approve a plan, and the service reopens without it. Weeks later someone uses the approval, and
//!   a node that had slept through the reopening would end a healthy service.
//! - Only the successor's own replicas are asked what its history holds. "It lacks that" has no
//!   proof, and a lying mirror could have a node set aside all that it has.

mod announcement;
mod inquiry;
mod key_check;
mod pins;
mod witness;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::Member;
use kedge_peer::{Network, Race};
use kedge_successor::{Halted, Lead, Node, Seen, Stop, trace};
use kedge_trust::{
    Anchor, Chain, Checkpoint, Code, Epoch, Fingerprint, Followed, KeeperList, Lineage, Link, Pins,
    Roster, Route,
};
use parking_lot::Mutex;
use tokio::time::sleep;

pub use self::announcement::{announce, unless_announcement};
use self::inquiry::{Inquiry, Unanswered, shows_lacking};
pub use self::inquiry::{tell_of_loss, unless_inquiry};
pub use self::key_check::{KeyCheck, is_listed, no_operators, roster_without};
pub use self::pins::{read_parent, write_parent};
pub use self::witness::{Testimony, testimony};

/// How long a node has to answer before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(100);
/// How long nodes that are asked all at once have to answer.
pub const CANVASS: Duration = Duration::from_millis(250);
/// How long they have to show a newer policy to a node that may have slept through one.
pub const AFTER_SLEEP: Duration = Duration::from_secs(2);

/// A successor that the keepers or old replicas signed, the operators approved or a person chose. It may not
/// be open.
pub struct Successor {
    pub followed: Followed,
    pub lineage: Lineage,
    /// `None` if a person chose it.
    lead: Option<Lead>,
    told_by: Member,
}

impl Successor {
    /// The link that ended the identity that was held, or else the one whose place this one takes.
    pub fn first_link(&self) -> &Link {
        &self.lineage.links[0]
    }
}

/// What an open successor says of the checkpoint that a node has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    Holds,
    /// Its history lacks it, which the operators or a person accepted.
    Lacks,
    /// Its directory does not list the node, so it says nothing.
    Unlisted,
}

/// The search for the successor of one identity.
pub struct Search {
    network: Arc<dyn Network>,
    held: Anchor,
    own: Fingerprint,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// Where the next look begins. It differs from node to node, so that the load is even.
    turn: usize,
    /// The newest policy and keepers that any node has shown for the identity that is held.
    pins: Pins,
    halt: Option<String>,
    unread: Option<String>,
    alarm: Option<String>,
}

enum Heard {
    Nothing,
    NoSuccessor,
    Successor(Box<Lead>, Member),
}

impl Search {
    pub fn new(network: Arc<dyn Network>, held: Anchor, own: &Fingerprint) -> Self {
        let turn = usize::from(u16::from_be_bytes([own.0[0], own.0[1]]));
        let progress = Mutex::new(Progress {
            turn,
            ..Progress::default()
        });
        Self {
            network,
            held,
            own: *own,
            progress,
        }
    }

    /// Asks `nodes` and the keepers until one answers. A whole fleet looks during an outage, so each
    /// look asks few, and the next begins elsewhere. `witnesses` are those who may know of a newer
    /// policy, with how long they have to say so.
    pub async fn look(
        &self,
        nodes: &[Member],
        (witnesses, within): (&[Member], Duration),
        pins: &Pins,
    ) -> Option<Successor> {
        let nodes = self.with_keepers(nodes, pins);
        let mut turns = self.in_turn(&nodes);
        let mut race = Race::new(HEAD_START);
        loop {
            match race
                .next(|| turns.next().map(|node| self.ask(node, pins)))
                .await?
            {
                Heard::Nothing => {}
                Heard::NoSuccessor => return None,
                Heard::Successor(lead, told_by) => {
                    if lead.is_approved() {
                        self.hear_all(witnesses, within, pins).await;
                    }
                    return self.judge(*lead, told_by, pins);
                }
            }
        }
    }

    /// Asks `nodes` and the keepers all at once, and waits long only after word of an approved successor.
    pub async fn canvass(&self, nodes: &[Member], pins: &Pins) -> Option<Successor> {
        let mut leads = self
            .hear_all(&self.with_keepers(nodes, pins), CANVASS, pins)
            .await;
        if leads.iter().any(|(lead, _)| lead.is_approved()) {
            self.hear_all(nodes, AFTER_SLEEP, pins).await;
        }
        leads.sort_by_key(|(lead, _)| lead.lineage().map(|lineage| lineage.links.len()));
        (leads.into_iter().rev()).find_map(|(lead, told_by)| self.judge(lead, told_by, pins))
    }

    /// Asks `nodes` and the keepers all at once, until one shows a successor that rests on no approval.
    pub async fn first_signed(&self, nodes: &[Member], pins: &Pins) -> Option<Successor> {
        let nodes = self.with_keepers(nodes, pins);
        let mut asked = FuturesUnordered::from_iter(nodes.iter().map(|node| self.ask(node, pins)));
        loop {
            if let Heard::Successor(lead, told_by) = asked.next().await?
                && !lead.is_approved()
            {
                return self.judge(*lead, told_by, pins);
            }
        }
    }

    /// Asks `nodes` for the links that lead to an identity that a person has `chosen`.
    pub async fn look_for(&self, chosen: &Anchor, nodes: &[Member]) -> Option<Successor> {
        let ask = async |node: &Member| {
            let inquiry = Inquiry::of_anyone_at(self.network.clone(), node.clone());
            let lineage = inquiry.lineage(self.held.fingerprint()).await.ok()?;
            lineage
                .claimed(&self.held)
                .ok()
                .filter(|claimed| claimed == chosen)?;
            let (followed, told_by) = (lineage.accept(chosen).ok()?, node.clone());
            Some(Successor {
                followed,
                lineage,
                lead: None,
                told_by,
            })
        };
        let (mut turns, mut race) = (self.in_turn(nodes), Race::new(HEAD_START));
        loop {
            if let Some(found) = race.next(|| turns.next().map(ask)).await? {
                return Some(found);
            }
        }
    }

    /// Has one of the successor's replicas show that it is open, and whether it holds `seen`.
    pub async fn prove(&self, successor: &Successor, seen: Option<Checkpoint>) -> Option<Proof> {
        let replicas = members(successor.followed.roster());
        // The address that has just answered may be a better one than the roster's.
        let told_by = Some(&successor.told_by);
        let first = told_by.filter(|node| replicas.iter().any(|replica| replica.key == node.key));
        let mut turns = first.into_iter().chain(self.in_turn(&replicas));
        let mut race = Race::new(HEAD_START);
        let ask = async |replica: &Member| {
            let inquiry = Inquiry::of_holder(self.network.clone(), replica.clone());
            match &successor.lead {
                Some(lead) => (lead.prove(&inquiry, &Seen::Node(seen)).await).map(|it| it.lacks),
                None => lacks(&inquiry, successor.followed.anchor(), seen).await,
            }
        };
        loop {
            match race.next(|| turns.next().map(ask)).await? {
                Ok(true) => return Some(Proof::Lacks),
                Ok(false) => return Some(Proof::Holds),
                Err(Stop::Later(Unanswered(Some(Code::UnknownKey)))) => {
                    return Some(Proof::Unlisted);
                }
                Err(Stop::Halt(halted)) => break self.halted("its replicas", &halted),
                Err(Stop::Later(Unanswered(Some(Code::HistoryUnread)))) => self.unread(successor),
                Err(_) => {}
            }
        }
        None
    }

    /// Whether the history that `followed` has gone on with holds `seen`, from this node's log of an
    /// `earlier` identity, if any of its replicas says.
    pub async fn holds(
        &self,
        followed: &Followed,
        earlier: Fingerprint,
        seen: Checkpoint,
    ) -> Option<bool> {
        let replicas = members(followed.roster());
        let ask = async |replica: &Member| {
            let inquiry = Inquiry::of_holder(self.network.clone(), replica.clone());
            match lacks(&inquiry, followed.anchor(), Some(seen)).await {
                Err(Stop::Later(Unanswered(Some(Code::UnknownKey)))) => {
                    inquiry.holds(earlier, seen).await
                }
                lacks => lacks.ok().map(|lacks| !lacks),
            }
        };
        let (mut turns, mut race) = (self.in_turn(&replicas), Race::new(HEAD_START));
        loop {
            if let Some(is_held) = race.next(|| turns.next().map(ask)).await? {
                return Some(is_held);
            }
        }
    }

    /// The links that lead from an `earlier` identity to the one that is held, if any node has them,
    /// and who speaks for that one, if its certificate shows it.
    pub async fn links_since(
        &self,
        nodes: &[Member],
        earlier: Fingerprint,
    ) -> Option<(Vec<Link>, Option<Followed>)> {
        let ask = async |node: &Member| {
            let inquiry = Inquiry::of_anyone_at(self.network.clone(), node.clone());
            let lineage = inquiry.lineage_from(earlier).await?;
            let back_to = Epoch(lineage.links.first()?.claims().epoch.0.checked_sub(1)?);
            let chain = Chain::walk(&self.held, &lineage.links, back_to).ok()?;
            (chain.key_of(back_to)?.fingerprint() == earlier)
                .then(|| (chain.links().to_vec(), lineage.accept(&self.held).ok()))
        };
        let asked = FuturesUnordered::from_iter(nodes.iter().map(ask));
        asked.filter_map(std::future::ready).next().await
    }

    /// The newest list of the held identity's keepers that any node has proved.
    pub fn keepers(&self) -> Option<KeeperList> {
        self.progress.lock().pins.keepers.clone()
    }

    /// Why this node has not followed, if some node has said that the service went on.
    pub fn halt(&self) -> Option<String> {
        let progress = self.progress.lock();
        progress.halt.clone().or(progress.unread.clone())
    }

    /// Whether that is a refusal, and not just an answer that it waits for.
    pub fn has_halted(&self) -> bool {
        self.progress.lock().halt.is_some()
    }

    /// Says that someone has opened a successor under a plan that has lapsed.
    pub fn alarm(&self) -> Option<String> {
        self.progress.lock().alarm.clone()
    }

    /// Keepers outlive the operator's machines, so they know where a recovery has moved the service.
    fn with_keepers(&self, nodes: &[Member], pins: &Pins) -> Vec<Member> {
        let keepers = match &pins.keepers {
            Some(list) => Vec::from_iter(list.keepers.iter().map(Member::from)),
            // A certificate gives no keys, and a lineage may come from anyone.
            None => Vec::from_iter(self.held.keeper_urls().into_iter().map(|url| Member {
                name: url.clone(),
                url,
                key: Fingerprint([0; 32]),
            })),
        };
        let is_new =
            |it: &Member| it.key != self.own && nodes.iter().all(|node| node.url != it.url);
        (nodes
            .iter()
            .cloned()
            .chain(keepers.into_iter().filter(is_new)))
        .collect()
    }

    fn in_turn<'a>(&self, nodes: &'a [Member]) -> impl Iterator<Item = &'a Member> + use<'a> {
        let mut progress = self.progress.lock();
        progress.turn += 1;
        let first = progress.turn % nodes.len().max(1);
        nodes[first..].iter().chain(&nodes[..first])
    }

    async fn hear_all(
        &self,
        nodes: &[Member],
        within: Duration,
        pins: &Pins,
    ) -> Vec<(Lead, Member)> {
        let asked = FuturesUnordered::from_iter(nodes.iter().map(|node| self.ask(node, pins)));
        let heard: Vec<_> = asked.take_until(sleep(within)).collect().await;
        let lead = |heard| match heard {
            Heard::Successor(lead, told_by) => Some((*lead, told_by)),
            _ => None,
        };
        heard.into_iter().filter_map(lead).collect()
    }

    /// A plan is judged afterwards, so that one that has lapsed can be told from a forgery.
    async fn ask(&self, node: &Member, pins: &Pins) -> Heard {
        let inquiry = Inquiry::of_anyone_at(self.network.clone(), node.clone());
        let lenient = Pins {
            policy: None,
            ..pins.clone()
        };
        match trace(&inquiry, &self.held, &lenient).await {
            Ok(lead) if lead.is_successor() => {
                return Heard::Successor(Box::new(lead), node.clone());
            }
            Ok(lead) => {
                let (mut known, shown) = (self.progress.lock(), lead.pins().unwrap_or_default());
                known.pins = with_newest(self.held.fingerprint(), &known.pins, &shown);
            }
            Err(Stop::Later(Unanswered(None))) => return Heard::Nothing,
            Err(Stop::Halt(halted)) => self.halted(&node.name, &halted),
            Err(_) => {}
        }
        Heard::NoSuccessor
    }

    fn judge(&self, lead: Lead, told_by: Member, pins: &Pins) -> Option<Successor> {
        let newest = with_newest(self.held.fingerprint(), pins, &self.progress.lock().pins);
        // A recovery through keepers may drop a list that some replica showed before its release.
        let own_list = pins.keepers.clone().filter(|_| !lead.is_approved());
        let pins = Pins {
            keepers: own_list.or(newest.keepers),
            ..newest
        };
        let lineage = lead.lineage()?.clone();
        let followed = match lineage.verify(&self.held, &pins) {
            Ok(Route::Signed(followed)) => followed,
            Ok(Route::Approved(provisional)) => provisional.whatever_it_lost(),
            Err(unfollowed) => {
                let alarm = format!(
                    "identity {} has opened under a plan that has lapsed, and this node does not \
                     follow it: {}. Find out who used that approval, and stop those machines",
                    lead.anchor().fingerprint(),
                    unfollowed.why
                );
                if self.progress.lock().alarm.replace(alarm.clone()).is_none() {
                    tracing::error!("{alarm}");
                }
                return None;
            }
        };
        Some(Successor {
            followed,
            lineage,
            lead: Some(lead),
            told_by,
        })
    }

    fn halted(
        &self,
        source: &str,
        Halted {
            halt, claimed, why, ..
        }: &Halted,
    ) {
        let Some(claimed) = claimed.as_ref().filter(|claimed| **claimed != self.held) else {
            return;
        };
        let message = format!(
            "the service is said to have gone on as identity {}, which this node does not follow \
             ({}): {halt}{}. If the operator confirms it, put that certificate in its service.pem",
            claimed.fingerprint(),
            halt.code(),
            why.as_ref().map_or(String::new(), |why| format!("; {why}")),
        );
        if self.progress.lock().halt.replace(message.clone()).is_none() {
            tracing::warn!("by the word of {source}, {message}");
        }
    }

    /// A recovery may have left a hole just where this node's history ends. It goes on asking.
    fn unread(&self, successor: &Successor) {
        let message = format!(
            "the service has gone on as identity {}, which cannot read the segment that would show \
             whether it kept what this node has seen. If that lasts, as after a recovery that left a \
             hole, put the operator's certificate in its service.pem",
            successor.followed.anchor().fingerprint()
        );
        if self
            .progress
            .lock()
            .unread
            .replace(message.clone())
            .is_none()
        {
            tracing::warn!("{message}");
        }
    }
}

async fn lacks(
    replica: &Inquiry,
    anchor: &Anchor,
    seen: Option<Checkpoint>,
) -> Result<bool, Stop<Unanswered>> {
    let shown = replica.checkpoint(seen.map(|seen| seen.seqno)).await;
    shows_lacking(shown, anchor, seen).map_err(Stop::Later)
}

/// A pinned policy counts only beside a pinned roster.
fn with_newest(identity: Fingerprint, own: &Pins, shown: &Pins) -> Pins {
    let mut pins = own.clone();
    pins.roster = pins.roster.or(shown.roster.clone());
    pins.learn(identity, shown);
    pins
}

/// The replicas of `roster`.
pub fn members(roster: &Roster) -> Vec<Member> {
    roster.replicas.iter().map(Member::from).collect()
}
