//! What the command asks of mirrors. They hold no ledger, but may have heard of a later identity, of
//! keepers, of a change of the operators, or from a bank.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::{AskSource, Call};
use kedge_trust::Checkpoint;

use super::{Machine, Step, Stop, Topic, require};
use crate::outcome::names;
use crate::round::Obstacle;
use crate::{Health, Ids, id_of};

/// A mirror cannot make the command compare more claims than this.
pub const MOST_CLAIMS: usize = 256;
const MOST_NAMED: usize = 8;

impl Machine {
    /// Asks every mirror that has not been asked. A drill calls none.
    pub(super) fn ask_mirrors(&mut self) {
        let all = self.plan.mirrors.iter().filter(|_| !self.plan.is_drill());
        let fresh = Ids::from_iter(
            all.map(id_of)
                .filter(|id| !self.rounds.mirrors.was_asked(id)),
        );
        self.call_mirrors(&fresh, None);
    }

    /// Asks the mirrors what they have heard, or sends them to where a successor has `opened`.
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
            // One that knows no keys answers a single call and hangs up, which looks like a refusal of the key.
            let refusal = self.rounds.mirrors.refusals.get(&id_of(mirror));
            if refusal.is_some_and(|why| Obstacle::Empty.is(why)) {
                continue;
            }
            self.health.remove(&id_of(mirror));
            self.call(Topic::Mirror, mirror, Call::Files(ask.clone().into()));
        }
    }

    /// Asks the mirrors that a directory lists and the operator's file lacks, and has the
    /// history chosen again.
    pub(super) fn ask_listed_mirrors(&mut self) -> Step<()> {
        let known = BTreeSet::from_iter(self.plan.mirrors.iter().map(|it| it.key));
        let is_new = |one: &&Member| !known.contains(&one.key);
        let loaded =
            (self.rounds.looks.answers.values()).filter_map(|it| it.details()?.outlook.as_ref());
        let listed = (self.outlook().into_iter().chain(loaded)).flat_map(|it| &it.mirrors);
        let unasked = BTreeSet::from_iter(
            listed
                .filter(|it| !self.plan.is_drill() && is_new(it))
                .cloned(),
        );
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

    /// What to say of the mirrors that run, and will not talk to this key. They hang up on a stranger.
    ///
    /// The operator's key is rotated, and every replica is lost before the archive has that. A run with the
    /// old key would take the mirrors for dead, and bring the key back.
    pub(super) fn unwilling_mirrors(&self) -> Option<String> {
        let round = &self.rounds.mirrors;
        let is_unwilling = |id| {
            (round.refusals.get(&id)).is_some_and(|why| !Obstacle::Empty.is(why))
                && !round.answers.contains_key(&id)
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
        // Root has put that key in the operators' place, so no mirror can know it.
        (!all.is_empty() && self.replacing_operator().is_none()).then(|| {
            format!(
                "{}{more}: this mirror RUNS, but does not answer this key. It may know that the key is \
                 revoked. Put another operator's `certificate` and `key` in operator.toml, and try \
                 again. If it answers none, go on without it by naming the seqno with --accept-loss-after",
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
