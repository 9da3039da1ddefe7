//! Whether the new replicas can reach what they need: each other, the log, and enough keepers.
//!
//! The operator reaches every machine, and one of three is cut off from the other two. The run
//! fences a service that was paying. That replica never gets the key, so nothing opens.

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Contact, Reach};
use kedge_store::ReplicaId;
use kedge_trust::Code;

use super::choose::Choice;
use super::refusals::grouped;
use super::{Machine, Step, Stop, Topic, require};
use crate::seats::are_enough;
use crate::{Ids, id_of};

impl Machine {
    /// Waits until the identity could open around one of its replicas, and says whether it could. It
    /// waits for no more links than that one needs.
    pub(super) fn find_hub(&mut self, choice: &Choice, members: &[Member]) -> Step<bool> {
        let (present, holders) = self.to_be_linked(choice, members);
        let keepers = self.keepers_to_reach(choice);
        for from in present.iter().map(id_of) {
            let holders = holders.iter().filter(|_| !choice.holders.contains(&from));
            for to in present.iter().chain(holders).chain(&keepers) {
                self.probe(from, to);
            }
        }
        let has_hub = |hopes| !self.hubs(choice, members, hopes).is_empty();
        let (is_found, failures) = (has_hub(false), self.failed_links());
        let is_pending = self.rounds.probes.values().any(|it| !it.pending.is_empty());
        if is_found || (failures.is_empty() && !is_pending) {
            return Ok(is_found);
        }
        self.look_again_if_a_prober_is_quiet()?;
        require(!failures.is_empty() && !has_hub(true))?;
        let message = format!(
            "the new identity could not open, since its replicas do not reach enough other nodes.\n\
             {failures}\nMend those links, or name other replicas with --onto"
        );
        let why = Refusal::new(Code::TooFewReplicas, message);
        // A node may have died since the look, and then loses its seat in a new attempt.
        Err(
            match self.pass_over_unreached(choice, members) || self.setbacks == 0 {
                true => Stop::Again(why),
                false => why.into(),
            },
        )
    }

    pub(super) fn look_again_if_a_prober_is_quiet(&self) -> Step<()> {
        (self.rounds.probes.values())
            .try_for_each(|round| self.look_again_if_quiet(round, "reach the others"))
    }

    /// Has the next attempt do without the keepers that hold `choice`, if too few of `members` reach any
    /// of them and the others are enough. Says whether it has.
    pub(super) fn pass_over_unreached(&mut self, choice: &Choice, members: &[Member]) -> bool {
        let (present, holders) = self.to_be_linked(choice, members);
        let may_get_log =
            |one: &&Member| (holders.iter()).any(|holder| self.reaches(one, holder) != Some(false));
        let supplied = Ids::from_iter(present.iter().filter(may_get_log).map(id_of));
        choice.kept().is_some()
            && !are_enough(members, |id| supplied.contains(id))
            && self.pass_over_keepers(&choice.holders, false)
    }

    /// The new replicas around which the identity could open. With `hopes`, a link that is still being
    /// tried is taken to work.
    pub(super) fn hubs(&self, choice: &Choice, members: &[Member], hopes: bool) -> Ids {
        let (present, holders) = self.to_be_linked(choice, members);
        let reaches = |from: &Member, to: &Member| self.reaches(from, to).unwrap_or(hopes);
        let is_hub = |hub: &&Member| {
            let joins = |one: &&Member| {
                reaches(hub, one)
                    && reaches(one, hub)
                    && holders.iter().any(|holder| reaches(one, holder))
            };
            let joined = Vec::from_iter(present.iter().filter(joins));
            are_enough(members, |id| joined.iter().any(|one| id_of(one) == *id))
                && self.could_release(choice, hub, hopes)
        };
        present.iter().filter(is_hub).map(id_of).collect()
    }

    /// Whether `node` reaches a majority of the keepers, as a leader must.
    ///
    /// Three keepers' firewalls do not let the new machines in. Those get the log from the other two,
    /// and take over from a healthy service. They never acknowledge a payment.
    pub(super) fn could_release(&self, choice: &Choice, node: &Member, hopes: bool) -> bool {
        let mut reached = self.keepers_to_reach(choice);
        reached.retain(|keeper| self.reaches(node, keeper).unwrap_or(hopes));
        let is_reached = |id: &ReplicaId| reached.iter().any(|one| id_of(one) == *id);
        (choice.kept().into_iter()).all(|kept| kept.choice.keepers.may_commit(is_reached))
    }

    /// One that has refused its look would hold no payment, whoever reached it.
    fn keepers_to_reach(&self, choice: &Choice) -> Vec<Member> {
        let listed = (choice.kept().into_iter()).flat_map(|kept| kept.choice.keepers.voters());
        let refusals = &self.rounds.keeper_looks.refusals;
        let willing = listed.filter(|id| !refusals.contains_key(id));
        (willing.filter_map(|id| self.plan.keeper(&id).cloned())).collect()
    }

    /// The `members` that have reported, and the log's holders.
    fn to_be_linked(&self, choice: &Choice, members: &[Member]) -> (Vec<Member>, Vec<Member>) {
        let has_reported = |one: &&Member| self.rounds.looks.answers.contains_key(&id_of(one));
        let holders = choice.holders.iter().filter_map(|id| self.plan.source(id));
        (
            members.iter().filter(has_reported).cloned().collect(),
            holders.cloned().collect(),
        )
    }

    /// Whether every machine that has tried it lately has found `id` silent, and two at least have. That
    /// only saves a wait: through keepers nothing is lost whoever is left out.
    pub(super) fn is_said_to_be_dark(&self, id: &ReplicaId) -> bool {
        let looks = self.rounds.looks.answers.values();
        let said = looks.filter_map(|report| report.details()?.links.get(id));
        self.heeds_hearsay
            && self.goes_through_keepers()
            && said.clone().count() >= 2
            && said.clone().all(|link| *link == Contact::Silent)
    }

    fn probe(&mut self, from: ReplicaId, to: &Member) {
        let is_asked = (self.rounds.probes.get(&id_of(to))).is_some_and(|it| it.was_asked(&from));
        let is_known = self.known_link(from, to).is_some();
        if from != id_of(to) && !is_asked && !is_known && !self.plan.is_drill() {
            self.ask(Topic::Reach(id_of(to)), [from], Reach(to.clone()));
        }
    }

    /// What `from` has said of a link that it keeps trying. Only an unattended run goes by that, for an
    /// operator's may follow a cut that the nodes have yet to notice.
    fn known_link(&self, from: ReplicaId, to: &Member) -> Option<bool> {
        let links = &self.rounds.looks.answers.get(&from)?.details()?.links;
        let link = links.get(&id_of(to)).filter(|_| from != id_of(to));
        (link.filter(|_| self.is_unattended())).map(|link| *link == Contact::Works)
    }

    /// `None` while it is trying. A link that could not be tried is taken to work.
    pub(super) fn reaches(&self, from: &Member, to: &Member) -> Option<bool> {
        if let Some(works) = self.known_link(id_of(from), to) {
            return Some(works);
        }
        let Some(round) = self.rounds.probes.get(&id_of(to)) else {
            return Some(true);
        };
        let works = round.answers.get(&id_of(from)).is_none_or(Result::is_ok);
        (!round.pending.contains(&id_of(from))).then_some(works)
    }

    fn failed_links(&self) -> String {
        grouped(self.rounds.probes.iter().flat_map(|(to, round)| {
            round.answers.iter().filter_map(move |(from, reached)| {
                let why = reached.as_ref().err()?;
                let line = format!("cannot reach {} ({why})", self.plan.name(to));
                Some((self.plan.name(from), line))
            })
        }))
    }
}
