//! How a mirror, or a replica that missed a recovery, finds the identity that the service has now.
//!
//! The rules are a bank's (`docs/formats/succession.md`): no node is trusted, every step is signed
//! by the replicas before it, none lost anything, and the new history holds what this node saw.

mod inquiry;

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_peer::{Network, Race};
use kedge_trust::{Anchor, Checkpoint, Code, Fingerprint, Followed, Halt, Lineage, Roster};
use parking_lot::Mutex;

use self::inquiry::Inquiry;
pub use self::inquiry::unless_inquiry;

/// How long a node has to answer before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(100);

/// A successor that is open, and whose history holds the checkpoint that was `seen`.
pub struct Successor {
    pub followed: Followed,
    pub lineage: Lineage,
    pub seen: Option<Checkpoint>,
}

/// The search for the successor of one identity.
pub struct Search {
    network: Arc<dyn Network>,
    held: Anchor,
    progress: Mutex<Progress>,
}

struct Progress {
    /// Where the next look begins. It differs from node to node, so that the load is even.
    turn: usize,
    /// The newest roster of a successor that has verified.
    lead: Option<Roster>,
    halt: Option<String>,
}

enum Heard {
    Nothing,
    NoSuccessor,
    Successor(Box<Successor>),
}

impl Search {
    pub fn new(network: Arc<dyn Network>, held: Anchor, own: &Fingerprint) -> Self {
        let turn = usize::from(u16::from_be_bytes([own.0[0], own.0[1]]));
        let progress = Mutex::new(Progress {
            turn,
            lead: None,
            halt: None,
        });
        Self {
            network,
            held,
            progress,
        }
    }

    /// Asks `nodes` until one answers, and then any replicas that answers have led to. A whole fleet
    /// looks during an outage, so each look asks few, and the next begins elsewhere.
    pub async fn look<Seen>(
        &self,
        nodes: &[Member],
        pinned: Option<&Roster>,
        seen: impl Fn() -> Seen,
    ) -> Option<Successor>
    where
        Seen: Future<Output = Option<Checkpoint>>,
    {
        let turn = {
            let mut progress = self.progress.lock();
            progress.turn += 1;
            progress.turn
        };
        if let Some(found) = self.first_answer(nodes, turn, pinned, &seen).await {
            return Some(found);
        }
        let lead = members(self.progress.lock().lead.as_ref()?);
        self.first_answer(&lead, turn, pinned, &seen).await
    }

    /// Why this node has not followed, if some node has said that the service went on.
    pub fn halt(&self) -> Option<String> {
        self.progress.lock().halt.clone()
    }

    async fn first_answer<Seen>(
        &self,
        nodes: &[Member],
        turn: usize,
        pinned: Option<&Roster>,
        seen: &impl Fn() -> Seen,
    ) -> Option<Successor>
    where
        Seen: Future<Output = Option<Checkpoint>>,
    {
        let (mut places, mut race) = (turn..turn + nodes.len(), Race::new(HEAD_START));
        let ask = |place: usize| self.ask(&nodes[place % nodes.len()], pinned, seen);
        loop {
            match race.next(|| places.next().map(ask)).await? {
                Heard::Nothing => {}
                Heard::NoSuccessor => return None,
                Heard::Successor(found) => return Some(*found),
            }
        }
    }

    async fn ask<Seen>(
        &self,
        node: &Member,
        pinned: Option<&Roster>,
        seen: &impl Fn() -> Seen,
    ) -> Heard
    where
        Seen: Future<Output = Option<Checkpoint>>,
    {
        let inquiry = Inquiry::new(self.network.clone(), node.clone());
        let lineage = match inquiry.lineage(self.held.fingerprint()).await {
            Ok(lineage) if !lineage.links.is_empty() => lineage,
            Err(refusal) if refusal.is(Code::Unreachable) => return Heard::Nothing,
            _ => return Heard::NoSuccessor,
        };
        let followed = match lineage.follow(&self.held, pinned) {
            Ok(followed) => followed,
            Err(halt) => return self.halted(node, &halt, &lineage),
        };
        self.note_lead(followed.roster());
        let seen = seen().await;
        let held = match (inquiry.checkpoint(seen.map(|seen| seen.seqno)).await, seen) {
            (Ok(signed), _) if Checkpoint::verify(&signed.signed, followed.anchor()).is_err() => {
                return Heard::NoSuccessor;
            }
            (Ok(signed), Some(seen)) => signed.holding(&seen, followed.anchor()).map(drop),
            (Ok(_), None) => Ok(()),
            (Err(refusal), Some(seen)) if refusal.is(Code::HistoryDiverged) => {
                Err(Halt::HistoryDiverged(seen.seqno))
            }
            (Err(_), _) => return Heard::NoSuccessor,
        };
        match held {
            Ok(()) => Heard::Successor(Box::new(Successor {
                followed,
                lineage,
                seen,
            })),
            Err(halt) => self.halted(node, &halt, &lineage),
        }
    }

    fn note_lead(&self, roster: &Roster) {
        let lead = &mut self.progress.lock().lead;
        if lead
            .as_ref()
            .is_none_or(|lead| lead.version < roster.version)
        {
            *lead = Some(roster.clone());
        }
    }

    fn halted(&self, node: &Member, halt: &Halt, lineage: &Lineage) -> Heard {
        let Ok(claimed) = lineage.claimed(&self.held) else {
            return Heard::NoSuccessor;
        };
        let message = format!(
            "the service is said to have gone on as identity {}, which this node does not follow \
             ({}): {halt}. If the operator confirms it, put that certificate in its service.pem",
            claimed.fingerprint(),
            halt.code()
        );
        if self.progress.lock().halt.replace(message.clone()).is_none() {
            tracing::warn!("by the word of {}, {message}", node.name);
        }
        Heard::NoSuccessor
    }
}

/// The replicas of `roster`.
pub fn members(roster: &Roster) -> Vec<Member> {
    let member = |entry: &kedge_trust::RosterEntry| Member {
        name: entry.name.clone(),
        url: entry.url.clone(),
        key: entry.key,
    };
    roster.replicas.iter().map(member).collect()
}
