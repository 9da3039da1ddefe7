//! Raft behind the gate of [`Clearance`], with vouching and the roll call.
//!
//! A step is one request that is delivered and answered. A message that is lost is a step never
//! taken, and one that is delayed is a step taken late. Replies are remembered for as long as their
//! receiver runs, whatever happens to their sender.

use std::collections::BTreeMap;

use kedge_rules::clearance::{Candidacy, Clearance};
use kedge_rules::discard::{self, Finding};
use kedge_rules::marks::{Marks, Pledge};
use kedge_rules::roll_call::reopening::{self, Reopening};
use kedge_rules::roll_call::{self, Presence, Verdict};
use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Seqno, Term};

use crate::model::Protocol;
use crate::safeguard::Safeguard::*;
use crate::world::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConsensusAction {
    /// Stands `terms` terms on: it may have stood before, and nobody heard.
    Stand {
        candidate: At,
        terms: u64,
    },
    /// `present` has a bit for each replica that answers.
    CallRoll {
        candidate: At,
        present: u8,
    },
    Promise {
        candidate: At,
        voter: At,
    },
    Permit {
        candidate: At,
        voter: At,
    },
    /// A roll call's candidate stands.
    Rise {
        candidate: At,
    },
    Vote {
        candidate: At,
        voter: At,
    },
    Win {
        candidate: At,
    },
    Propose {
        leader: At,
    },
    ChangeMembers {
        leader: At,
    },
    Append {
        leader: At,
        follower: At,
    },
    AskToVouch {
        leader: At,
        suspect: At,
    },
    HearVouch {
        suspect: At,
    },
    /// A follower leaves its token with the leader, and restarts.
    Stop {
        leader: At,
        follower: At,
    },
    Redeem {
        leader: At,
        suspect: At,
    },
}

impl Protocol {
    /// Takes a step, or gives `None` and changes nothing if the protocol does not allow it.
    pub fn consent(&self, world: &mut World, step: ConsensusAction) -> Option<()> {
        match step {
            ConsensusAction::Stand { candidate, terms } => self.stand(world, candidate, terms),
            ConsensusAction::CallRoll { candidate, present } => {
                self.call_roll(world, candidate, present)
            }
            ConsensusAction::Promise { candidate, voter } => self.promise(world, candidate, voter),
            ConsensusAction::Permit { candidate, voter } => self.permit(world, candidate, voter),
            ConsensusAction::Rise { candidate } => self.rise(world, candidate),
            ConsensusAction::Vote { candidate, voter } => self.vote(world, candidate, voter),
            ConsensusAction::Win { candidate } => win(world, candidate),
            ConsensusAction::Propose { leader } => propose(world, leader).map(drop),
            ConsensusAction::ChangeMembers { leader } => change_members(world, leader),
            ConsensusAction::Append { leader, follower } => self.append(world, leader, follower),
            ConsensusAction::AskToVouch { leader, suspect } => {
                self.ask_to_vouch(world, leader, suspect)
            }
            ConsensusAction::HearVouch { suspect } => self.hear_vouch(world, suspect),
            ConsensusAction::Stop { leader, follower } => self.stop(world, leader, follower),
            ConsensusAction::Redeem { leader, suspect } => self.redeem(world, leader, suspect),
        }
    }

    /// The roll call's verdict on the answers of those `present`.
    pub fn verdict(&self, world: &World, present: u8) -> Verdict {
        roll_call::decide(&self.answers(world, present))
    }

    pub fn answers(&self, world: &World, present: u8) -> BTreeMap<ReplicaId, Presence> {
        let answer = |at: At| {
            let replica = &world.replicas[at];
            let store = replica.store();
            let presence = Presence {
                log_summary: world.log_summary(store, replica.is_cleared()),
                term: store.vote.term,
                restoring: None,
                fenced: false,
            };
            (id(at), presence)
        };
        world
            .everyone()
            .filter(|at| present >> at & 1 == 1)
            .map(answer)
            .collect()
    }

    fn stand(&self, world: &mut World, candidate: At, terms: u64) -> Option<()> {
        let replica = &world.replicas[candidate];
        require(replica.is_cleared() && replica.may_stand())?;
        let term = Term(replica.store().vote.term.0 + terms);
        let candidacy = candidacy(world, candidate, term);
        cast(world, candidate, candidacy);
        world.replicas[candidate].role = Role::Standing(candidacy);
        Some(())
    }

    /// Any disk that counts may be the candidate, as in a new epoch. Raft's own rule for votes
    /// keeps a worse log from collecting promises.
    fn call_roll(&self, world: &mut World, candidate: At, present: u8) -> Option<()> {
        let own = world.replicas[candidate].store();
        require(self.keeps(RollIsCalled) && own.counts)?;
        let answering = world.everyone().filter(|at| present >> at & 1 == 1);
        let marks = Marks::of(answering.map(|at| (id(at), None, world.replicas[at].pledge)));
        let term = match self.verdict(world, present) {
            Verdict::Call { candidacy, .. } if self.keeps(VotesArePledged) => {
                marks.raise(candidacy).term
            }
            Verdict::Call { candidacy, .. } => candidacy.term,
            Verdict::NotNeeded if !self.keeps(SilenceIsNoRestart) => Term(own.vote.term.0 + 2),
            Verdict::WaitFor(_) if !self.keeps(RollCallNeedsMargin) => Term(own.vote.term.0 + 2),
            _ => return None,
        };
        let answers = self.answers(world, present);
        let heeds_pledges = match reopening::judge(id(candidate), &answers, &marks, || false) {
            Reopening::Whole | Reopening::NeedsRecovery => true,
            Reopening::WaitForOthers => self.keeps(PledgesYieldOnlyToAll),
            Reopening::RolledBack => false,
        };
        let (candidacy, name) = (candidacy(world, candidate, term), world.name(candidate));
        cast(world, candidate, unvoted(Term(term.0 - 1)));
        self.note_promise(&mut world.replicas[candidate]);
        world.replicas[candidate].role = Role::Calling(candidacy);
        for voter in world.everyone().filter(|&at| present >> at & 1 == 1) {
            let Replica { heard, pledge, .. } = &mut world.replicas[voter];
            heard[name].answered = voter != candidate;
            heard[name].pledged = (heeds_pledges && *pledge != Pledge::NONE).then_some(pledge.last);
        }
        Some(())
    }

    fn promise(&self, world: &mut World, candidate: At, voter: At) -> Option<()> {
        let Role::Calling(candidacy) = world.replicas[candidate].role else {
            return None;
        };
        let (replica, name) = (&world.replicas[voter], world.replicas[candidate].name?);
        require(
            replica.heard[name].answered && !replica.heard[name].promised && replica.store().counts,
        )?;
        self.grant(world, candidate, voter, candidacy)?;
        self.note_promise(&mut world.replicas[voter]);
        world.replicas[voter].heard[name].promised = true;
        Some(())
    }

    fn note_promise(&self, replica: &mut Replica) {
        if self.keeps(PromiseSuspends) {
            replica.clearance = replica.clearance.promise();
        }
    }

    fn has_enough_promises(&self, world: &World, candidate: At) -> bool {
        let name = world.replicas[candidate]
            .name
            .expect("a candidate has a name");
        let mut promised = world.those(|replica| replica.heard[name].promised);
        promised.insert(id(candidate));
        let pledges = world.everyone().filter_map(|at| {
            let (term, last) = (Term(0), world.replicas[at].heard[name].pledged?);
            Some((id(at), None, Pledge { term, last }))
        });
        let own = world.log_summary(world.replicas[candidate].store(), false);
        let is_admitted = |own| Marks::of(pledges).admit(&own, |id| promised.contains(id));
        if self.keeps(EntriesArePledged) && !own.is_some_and(is_admitted) {
            return false;
        }
        match self.keeps(RollCallNeedsMargin) {
            true => roll_call::may_stand(&world.quorum_at(candidate), &promised),
            false => world
                .quorum_at(candidate)
                .may_elect(|id| promised.contains(id)),
        }
    }

    fn permit(&self, world: &mut World, candidate: At, voter: At) -> Option<()> {
        let (Role::Calling(candidacy) | Role::Standing(candidacy) | Role::Leading(candidacy)) =
            world.replicas[candidate].role
        else {
            return None;
        };
        let (replica, name) = (&world.replicas[voter], world.replicas[candidate].name?);
        require(replica.heard[name].answered && replica.heard[name].promised)?;
        require(replica.store().vote == candidacy)?;
        require(self.has_enough_promises(world, candidate))?;
        let replica = &mut world.replicas[voter];
        replica.clearance = replica.clearance.permit(candidacy);
        replica.heard[name].answered = false;
        Some(())
    }

    fn rise(&self, world: &mut World, candidate: At) -> Option<()> {
        let Role::Calling(candidacy) = world.replicas[candidate].role else {
            return None;
        };
        require(
            self.has_enough_promises(world, candidate) && world.replicas[candidate].may_stand(),
        )?;
        let replica = &mut world.replicas[candidate];
        replica.clearance = replica.clearance.permit(candidacy);
        replica.store_mut().vote = candidacy;
        replica.role = Role::Standing(candidacy);
        Some(())
    }

    fn vote(&self, world: &mut World, candidate: At, voter: At) -> Option<()> {
        let Role::Standing(candidacy) = world.replicas[candidate].role else {
            return None;
        };
        let (replica, name) = (&world.replicas[voter], world.replicas[candidate].name?);
        require(
            !replica.heard[name].voted && world.replicas[candidate].clearance.may_vote(candidacy),
        )?;
        require(replica.clearance.may_vote(candidacy) || !self.keeps(SuspectsDoNotVote))?;
        self.grant(world, candidate, voter, candidacy)?;
        world.replicas[voter].heard[name].voted = true;
        Some(())
    }

    /// Raft's rule: one vote a term, and only for a log at least as good.
    fn grant(
        &self,
        world: &mut World,
        candidate: At,
        voter: At,
        candidacy: Candidacy,
    ) -> Option<()> {
        let (asking, asked) = (&world.replicas[candidate], &world.replicas[voter]);
        require(candidacy.term > asked.store().vote.term || candidacy == asked.store().vote)?;
        require(asking.store().log.last() >= asked.store().log.last())?;
        cast(world, voter, candidacy);
        Some(())
    }

    /// Brings a follower level with the leader, and tells it what is committed.
    fn append(&self, world: &mut World, leader: At, follower: At) -> Option<()> {
        let Role::Leading(candidacy) = world.replicas[leader].role else {
            return None;
        };
        let (sender, replica) = (&world.replicas[leader], &world.replicas[follower]);
        let (log, name) = (sender.store().log, sender.name?);
        require(candidacy.term >= replica.store().vote.term)?;
        require(
            replica.clearance.may_acknowledge(candidacy) || !self.keeps(SuspectsDoNotAcknowledge),
        )?;
        let own = replica.store();
        let is_held = log.extends(&own.log.prefix(own.committed));
        let kept = (0..=own.log.len()).rfind(|&len| log.extends(&own.log.prefix(len)))?;
        let finding = Some(if is_held {
            Finding::Held
        } else {
            Finding::Lacking
        });
        let (committed, kept) = (Seqno(own.committed as u64), Seqno(kept as u64));
        if self.keeps(CommittedEntriesAreKept)
            && !discard::may_truncate(own.counts, committed, kept, finding)
        {
            world.loss_reported = true;
            return Some(());
        }
        world.dropped_in_silence |= own.counts && !is_held;
        cast(world, follower, candidacy);
        let replica = &mut world.replicas[follower];
        replica.store_mut().log = log;
        replica.pledge.last = Pledge::NONE.last;
        replica.heard[name].matched = log.len() as u8;
        if let Some(committed) = commit(world, leader, candidacy) {
            hold(world, leader, committed);
            hold(world, follower, committed);
        }
        Some(())
    }

    /// Whatever clearance the replica had short of `Cleared` lapses first.
    fn ask_to_vouch(&self, world: &mut World, leader: At, suspect: At) -> Option<()> {
        let replica = &world.replicas[suspect];
        require(!replica.is_cleared())?;
        let barrier = propose(world, leader)?;
        world.suspect(suspect);
        world.replicas[suspect].barrier = Some(barrier);
        Some(())
    }

    fn hear_vouch(&self, world: &mut World, suspect: At) -> Option<()> {
        let replica = &mut world.replicas[suspect];
        let is_committed = |barrier: &mut EntryId| world.acknowledged.holds(*barrier);
        let barrier = replica
            .barrier
            .take_if(|barrier| is_committed(barrier) || !self.keeps(BarrierIsCommitted))?;
        replica.clearance = replica.clearance.vouch(barrier);
        if let Some(stop) = replica
            .stop
            .as_mut()
            .filter(|_| self.keeps(VouchingVoidsTheToken))
            && stop.store.vote.term == barrier.term
        {
            stop.deposit = None;
        }
        if !self.keeps(LogIsHeldBeforeVoting) {
            replica.clearance = replica.clearance.hold(barrier);
        }
        Some(())
    }
}

fn candidacy(world: &mut World, candidate: At, term: Term) -> Candidacy {
    Candidacy {
        term,
        replica: ReplicaId(world.name(candidate) as u64 + 1),
    }
}

/// Stores a vote, which ends any candidacy of the voter's own.
fn cast(world: &mut World, voter: At, vote: Candidacy) {
    world.depose(voter);
    world.replicas[voter].store_mut().vote = vote;
}

fn win(world: &mut World, candidate: At) -> Option<()> {
    let Role::Standing(candidacy) = world.replicas[candidate].role else {
        return None;
    };
    let name = world.replicas[candidate].name?;
    let has_voted = |id: &ReplicaId| {
        position(*id) == candidate || world.replicas[position(*id)].heard[name].voted
    };
    require(world.quorum_at(candidate).may_elect(has_voted))?;
    world
        .replicas
        .iter_mut()
        .for_each(|replica| replica.heard[name].voted = false);
    world.replicas[candidate].role = Role::Leading(candidacy);
    world.led_twice |= world.terms_led >> candidacy.term.0 & 1 == 1;
    world.terms_led |= 1 << candidacy.term.0;
    propose(world, candidate).map(drop)
}

fn propose(world: &mut World, leader: At) -> Option<EntryId> {
    let Role::Leading(candidacy) = world.replicas[leader].role else {
        return None;
    };
    let store = world.replicas[leader].store_mut();
    store.log = store.log.with(candidacy.term);
    store.log.last()
}

/// A leader takes the next step once it has committed the last, and an entry of its own. It makes a
/// voter only of a replica that is cleared.
fn change_members(world: &mut World, leader: At) -> Option<()> {
    let Role::Leading(candidacy) = world.replicas[leader].role else {
        return None;
    };
    let stage = world.replicas[leader].store().log.stage();
    let committed = commit(world, leader, candidacy)?;
    let committed = world.replicas[leader]
        .store()
        .log
        .prefix(committed.index.0 as usize + 1);
    require(stage != Stage::New && committed.stage() == stage)?;
    let joiner = world
        .replicas
        .iter()
        .find(|replica| replica.seat == Seat::Joining)?;
    require(stage == Stage::Joint || joiner.is_cleared())?;
    propose(world, leader)?;
    world.replicas[leader].store_mut().log.change_members();
    Some(())
}

/// Acknowledges what a majority holds, if that ends in the leader's own term.
fn commit(world: &mut World, leader: At, candidacy: Candidacy) -> Option<EntryId> {
    let (log, name) = (
        world.replicas[leader].store().log,
        world.replicas[leader].name?,
    );
    let quorum = world.quorum_at(leader);
    let holds = |at: At, len: usize| {
        at == leader || usize::from(world.replicas[at].heard[name].matched) >= len
    };
    let len = (1..=log.len()).rfind(|&len| quorum.may_commit(|id| holds(position(*id), len)))?;
    let committed = log.prefix(len);
    let last = committed
        .last()
        .filter(|last| last.term == candidacy.term)?;
    let acknowledged = &mut world.acknowledged;
    if committed.extends(acknowledged) {
        *acknowledged = committed;
    } else if !acknowledged.extends(&committed) {
        world.overwritten = true;
    }
    Some(last)
}

/// A replica learns that it holds the committed log up to `entry`.
fn hold(world: &mut World, at: At, entry: EntryId) {
    if world.tracks_commits {
        let store = world.replicas[at].store_mut();
        store.committed = store.committed.max(entry.index.0 as usize + 1);
    }
    let clearance = world.replicas[at].clearance;
    if clearance == Clearance::Cleared || clearance.hold(entry) != Clearance::Cleared {
        return;
    }
    let replica = &mut world.replicas[at];
    (replica.clearance, replica.rolled_back) = (Clearance::Cleared, false);
    replica.store_mut().counts = true;
}
