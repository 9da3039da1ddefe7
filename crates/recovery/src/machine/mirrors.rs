//! What the command asks of mirrors, and how little of their answers it believes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::{AskSource, Call, SourceReport};
use kedge_store::ReplicaId;
use kedge_trust::{BlockHeader, Checkpoint, Term};

use super::{Machine, Step, Stop, Topic, require};
use crate::outcome::names;
use crate::{Health, Ids, Plan, id_of};

/// A mirror cannot make the command compare more claims than this.
pub const MOST_CLAIMS: usize = 256;
const MOST_NAMED: usize = 8;

/// What the identity signed, of all that a mirror says.
#[derive(Clone, Copy)]
pub struct Tip {
    pub end: Option<(Term, Checkpoint)>,
    pub committed: Option<Checkpoint>,
}

impl Tip {
    pub fn of(plan: &Plan, report: &SourceReport) -> Self {
        let header = (report.header.as_ref())
            .and_then(|signed| BlockHeader::verify(signed, &plan.anchor.key()).ok());
        let end = |BlockHeader {
                       term, size, root, ..
                   }| (term, Checkpoint { seqno: size, root });
        Self {
            end: header.map(end),
            committed: (report.checkpoint.as_ref())
                .and_then(|signed| Checkpoint::verify(signed, &plan.anchor).ok()),
        }
    }

    pub fn points(self) -> impl Iterator<Item = Checkpoint> {
        self.end
            .map(|(_, end)| end)
            .into_iter()
            .chain(self.committed)
    }
}

impl Machine {
    /// Asks every mirror that has not been asked. A drill calls none, and keepers know more than any.
    pub(super) fn ask_mirrors(&mut self) {
        let is_asked = !self.plan.drill && !self.goes_through_keepers();
        let all = self.plan.mirrors.iter().filter(|_| is_asked);
        let fresh = Ids::from_iter(
            all.map(id_of)
                .filter(|id| !self.rounds.mirrors.was_asked(id)),
        );
        self.call_mirrors(&fresh, None);
    }

    /// Lets the machines read from the mirrors, or sends those to where a successor has `opened`.
    pub(super) fn call_mirrors(&mut self, ids: &Ids, opened: Option<Vec<Member>>) {
        let plan = self.plan.clone();
        let ask = AskSource {
            identity: plan.anchor.fingerprint(),
            has_opened: opened.is_some(),
            // It brings their lineages.
            with_mirrors: opened.is_none(),
            replicas: opened.unwrap_or_else(|| plan.machines().cloned().collect()),
        };
        for mirror in plan.mirrors.iter().filter(|one| ids.contains(&id_of(one))) {
            self.health.remove(&id_of(mirror));
            self.call(Topic::Mirror, mirror, Call::Files(ask.clone().into()));
        }
    }

    /// Asks the mirrors that a directory lists and the operator's file lacks, and has the
    /// history chosen again. One that was added since the file was copied may hold the last payments.
    pub(super) fn ask_listed_mirrors(&mut self) -> Step<()> {
        let known = BTreeSet::from_iter(self.plan.mirrors.iter().map(|it| it.key));
        let is_new = |one: &&Member| !known.contains(&one.key);
        let loaded =
            (self.rounds.looks.answers.values()).filter_map(|it| it.details()?.outlook.as_ref());
        let listed = (self.outlook().into_iter().chain(loaded)).flat_map(|it| &it.mirrors);
        let unasked =
            BTreeSet::from_iter(listed.filter(|it| !self.plan.drill && is_new(it)).cloned());
        if unasked.is_empty() {
            return Ok(());
        }
        Arc::make_mut(&mut self.plan).mirrors.extend(unasked);
        self.ask_mirrors();
        Err(Stop::Wait)
    }

    /// A mirror answers from memory, so one that is quiet is not waited for, any more than a dark one.
    pub(super) fn await_mirrors(&self) -> Step<()> {
        let is_due = |id| matches!(self.health_of(id), Health::Unheard | Health::Live);
        require(!self.rounds.mirrors.pending.iter().any(is_due))
    }

    /// Whether the mirror has said what it holds, if only that it holds nothing.
    pub(super) fn has_mirror_answered(&self, id: &ReplicaId) -> bool {
        self.rounds.mirrors.answers.contains_key(id) || self.sources.blank.contains(id)
    }

    /// What to say of the mirrors that run, and will not talk to this key. They hang up on a stranger.
    ///
    /// The operator's key is rotated, and every replica is lost before the archive has that. A run with the
    /// old key would take the mirrors for dead, drop what they hold, and bring the key back.
    pub(super) fn unwilling_mirrors(&self) -> Option<String> {
        let round = &self.rounds.mirrors;
        let is_unwilling = |id: ReplicaId| {
            round.refusals.contains_key(&id)
                && !self.has_mirror_answered(&id)
                && matches!(self.health_of(&id), Health::Live | Health::Quiet)
        };
        let all = Vec::from_iter(
            self.plan
                .mirrors
                .iter()
                .filter(|it| is_unwilling(id_of(it))),
        );
        let more = if all.len() > MOST_NAMED {
            " and more"
        } else {
            ""
        };
        let advice = match self.replacing_operator() {
            Some(_) => {
                "It may hold later payments. Start it with --new-operator and your certificate, \
                 and try again. Failing that"
            }
            None => {
                "It may know that the key is revoked, and hold later payments. Put another operator's \
                 `certificate` and `key` in operator.toml, and try again. If it answers none"
            }
        };
        (!all.is_empty()).then(|| {
            format!(
                "{}{more}: this mirror RUNS, but does not answer this key. {advice}, go on without it \
                 by naming the seqno with --accept-loss-after",
                names(all.into_iter().take(MOST_NAMED))
            )
        })
    }

    /// The highest checkpoint that each bank has claimed to any node.
    pub(super) fn claims(&self, is_fenced: bool) -> BTreeMap<&str, Checkpoint> {
        let on_nodes = (self.reports(is_fenced).answers.values()).flat_map(|one| &one.claims);
        let mirrors = self.rounds.mirrors.answers.values();
        let on_mirrors = mirrors.flat_map(|one| one.claims.iter().take(MOST_CLAIMS));
        let mut highest = BTreeMap::new();
        for (bank, claim) in on_nodes.chain(on_mirrors) {
            let known = highest.entry(bank.as_str()).or_insert(*claim);
            *known = (*claim).max(*known);
        }
        highest
    }
}
