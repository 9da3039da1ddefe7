//! The model as stateright sees it: which actions to try in a state, and what must hold.

use kedge_rules::clearance::Clearance;
use stateright::{Model, Property};

use crate::consensus;
use crate::consensus::ConsensusAction::*;
use crate::faults::Fault;
use crate::goals::Goal;
use crate::safeguard::Safeguard;
use crate::world::*;

pub const NOTHING_LOST: &str = "no acknowledgement is lost";
pub const ONE_SERVICE: &str = "no two services are open";
pub const NO_FALSE_ALARM: &str = "no loss is reported";
pub const LOSS_IS_LOUD: &str = "no committed entry is dropped in silence";
pub const NO_DEAD_END: &str = "there is always a way to reopen";

/// The protocols, with at most one safeguard left out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Protocol {
    pub without: Option<Safeguard>,
}

impl Protocol {
    pub fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }
}

/// What disks remember, and how many may be rolled back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Disks {
    Plain,
    WithCommitPoints,
    /// With commit points, and rolled back beyond what the promises allow.
    BeyondThePromises,
    /// Any minority of data directories is rolled back at any time, and the pledges stay.
    WithPledges,
    /// Any minority of whole machines is, and only a restart of a majority allows no more than one.
    Images,
}

/// A bounded part of all that can happen.
#[derive(Clone)]
pub struct Scenario {
    pub protocol: Protocol,
    /// A replica that is joining counts too.
    pub replicas: usize,
    /// Whether it starts with a leader that has committed an entry.
    pub starts_led: bool,
    pub budget: Budget,
    /// How many terms a candidate may skip, unheard.
    pub term_steps: &'static [u64],
    /// Looking for dead ends makes each state some ten times dearer.
    pub seeks_dead_ends: bool,
    pub disks: Disks,
    pub goals: &'static [Goal],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Consensus(consensus::ConsensusAction),
    Fault(Fault),
}

impl Action {
    /// The part of the budget that this action spends, if any.
    fn cost(self, budget: &mut Budget) -> Option<&mut u8> {
        Some(match self {
            Self::Consensus(Stand { .. } | CallRoll { .. }) => &mut budget.campaigns,
            Self::Consensus(Propose { .. } | AskToVouch { .. }) => &mut budget.entries,
            Self::Consensus(ChangeMembers { .. }) => &mut budget.changes,
            Self::Fault(Fault::Restart { .. }) => &mut budget.restarts,
            Self::Consensus(Stop { .. }) => &mut budget.planned_stops,
            Self::Fault(Fault::Relapse { .. }) => &mut budget.relapses,
            Self::Fault(Fault::PowerCut) => &mut budget.power_cuts,
            Self::Fault(Fault::Empty { .. }) => &mut budget.emptyings,
            Self::Fault(Fault::RollBack { .. }) => &mut budget.rollbacks,
            _ => return None,
        })
    }

    /// The promises allow any minority of disks to be rolled back if they catch up before the next
    /// roll call, and otherwise one.
    fn is_within_the_promises(self, world: &World, disks: Disks) -> bool {
        let rolled_back = |but: Option<At>| {
            world
                .everyone()
                .filter(|&at| Some(at) != but && world.replicas[at].rolled_back)
                .count()
        };
        let has_restarted = |it: &Replica| it.clearance == Clearance::Suspect;
        let is_minority = 2 * world.those(has_restarted).len() < world.replicas.len();
        match self {
            _ if matches!(disks, Disks::BeyondThePromises | Disks::WithPledges) => true,
            Self::Consensus(CallRoll { .. }) if disks == Disks::Images && is_minority => true,
            Self::Consensus(CallRoll { .. }) => rolled_back(None) <= 1,
            Self::Fault(Fault::RollBack { replica, .. } | Fault::Relapse { replica }) => {
                let is_calling = world
                    .replicas
                    .iter()
                    .any(|replica| matches!(replica.role, Role::Calling(_)));
                let most = if is_calling {
                    1
                } else {
                    (world.replicas.len() - 1) / 2
                };
                rolled_back(Some(replica)) < most
            }
            _ => true,
        }
    }
}

impl Scenario {
    fn consensus_steps(&self, world: &World, offer: &mut impl FnMut(consensus::ConsensusAction)) {
        for (at, replica) in world.replicas.iter().enumerate() {
            let others = world.everyone().filter(|&other| other != at);
            match replica.role {
                Role::Follower => {}
                Role::Calling(_) => {
                    offer(Rise { candidate: at });
                    others.for_each(|voter| {
                        [
                            Promise {
                                candidate: at,
                                voter,
                            },
                            Permit {
                                candidate: at,
                                voter,
                            },
                        ]
                        .into_iter()
                        .for_each(&mut *offer)
                    });
                }
                Role::Standing(_) => {
                    offer(Win { candidate: at });
                    others.for_each(|voter| {
                        [
                            Permit {
                                candidate: at,
                                voter,
                            },
                            Vote {
                                candidate: at,
                                voter,
                            },
                        ]
                        .into_iter()
                        .for_each(&mut *offer)
                    });
                }
                Role::Leading(_) => {
                    offer(Propose { leader: at });
                    offer(ChangeMembers { leader: at });
                    for other in others {
                        offer(Permit {
                            candidate: at,
                            voter: other,
                        });
                        offer(Append {
                            leader: at,
                            follower: other,
                        });
                        offer(Stop {
                            leader: at,
                            follower: other,
                        });
                        if world.replicas[other].stop.is_some() {
                            offer(Redeem {
                                leader: at,
                                suspect: other,
                            });
                        }
                        offer(AskToVouch {
                            leader: at,
                            suspect: other,
                        });
                    }
                }
            }
            if replica.barrier.is_some() {
                offer(HearVouch { suspect: at });
            }
            if world.budget.campaigns > 0 {
                self.term_steps.iter().for_each(|&terms| {
                    offer(Stand {
                        candidate: at,
                        terms,
                    })
                });
                let rolls = majorities(world).filter(|present| present >> at & 1 == 1);
                let suspects = world.those(|replica| !replica.is_cleared()).len();
                rolls
                    .filter(|_| suspects >= self.replicas / 2)
                    .for_each(|present| {
                        offer(CallRoll {
                            candidate: at,
                            present,
                        })
                    });
            }
        }
    }

    fn faults(world: &World, offer: &mut impl FnMut(Fault)) {
        offer(Fault::PowerCut);
        for replica in world.everyone() {
            offer(Fault::Restart { replica });
            offer(Fault::Relapse { replica });
            offer(Fault::Empty { replica });
            (1..=world.replicas[replica].disk.log.len())
                .for_each(|entries| offer(Fault::RollBack { replica, entries }));
        }
    }

    fn has_harmed_disks(&self, world: &World) -> bool {
        world.budget.rollbacks < self.budget.rollbacks
            || world.budget.relapses < self.budget.relapses
            || world.budget.emptyings < self.budget.emptyings
    }
}

/// Every set of replicas that may be a majority of the voters, as a bit for each.
fn majorities(world: &World) -> impl Iterator<Item = u8> {
    let replicas = world.replicas.len();
    (0..=u8::MAX >> (8 - replicas))
        .filter(move |set| set.count_ones() as usize >= replicas.div_ceil(2))
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::new(self.replicas, self.budget);
        world.tracks_commits = matches!(
            self.disks,
            Disks::WithCommitPoints | Disks::BeyondThePromises
        );
        world.keeps_pledges = self.disks == Disks::WithPledges;
        if self.starts_led {
            Protocol::default()
                .reopen(&mut world)
                .expect("a sound service elects a leader");
        }
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let mut budget = world.budget;
        let mut admit = |action: Action| {
            if action.cost(&mut budget).is_none_or(|left| *left > 0)
                && action.is_within_the_promises(world, self.disks)
            {
                actions.push(action);
            }
        };
        self.consensus_steps(world, &mut |step| admit(Action::Consensus(step)));
        Self::faults(world, &mut |fault| admit(Action::Fault(fault)));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        match action {
            Action::Consensus(step) => self.protocol.consent(&mut next, step),
            Action::Fault(fault) => self.protocol.suffer(&mut next, fault),
        }?;
        if let Some(left) = action.cost(&mut next.budget) {
            *left -= 1;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NOTHING_LOST, |_, world: &World| !world.overwritten),
            Property::always(ONE_SERVICE, |_, world: &World| !world.led_twice),
            Property::always(NO_FALSE_ALARM, |_, world: &World| !world.loss_reported),
        ];
        if self.disks == Disks::BeyondThePromises {
            properties = vec![Property::always(LOSS_IS_LOUD, |_, world: &World| {
                !world.dropped_in_silence
            })];
        }
        if self.seeks_dead_ends {
            let heals = |scenario: &Self, world: &World| {
                scenario
                    .protocol
                    .heals(world, scenario.has_harmed_disks(world))
            };
            properties.push(Property::always(NO_DEAD_END, heals));
        }
        properties.extend(
            self.goals
                .iter()
                .map(|&(name, reached)| Property::sometimes(name, reached)),
        );
        properties
    }
}
