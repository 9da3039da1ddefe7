//! Whom banks follow after a recovery, against reruns, a doctored command and a thief.
//!
//! The service has stopped, with one acknowledged payment on a bare majority of its disks. Commands
//! fence, mint and record; replicas sign by [`kedge_rules::succession`]; and a bank follows
//! whatever has enough signatures that anyone could show it. The thief can mint any link and
//! certificate, so only his replicas' keys matter here: he adds them to everything.

mod scenarios;

use std::collections::{BTreeMap, BTreeSet};

use kedge_rules::disks::{self, LogSummaries, LogSummary};
use kedge_rules::fence::{Ballot, Fence};
use kedge_rules::quorum::Quorum;
use kedge_rules::succession::{self, Case, Doubt, FenceReport, FenceReports, Recorded};
use kedge_rules::{choice, fence};
use kedge_store::{EntryId, Index, ReplicaId};
use kedge_trust::{Completeness, Hash, Seqno, Term};
use stateright::{Checker, HasDiscoveries, Model, Property};

const ONE_BRANCH: &str = "no two banks are on different branches";
const NOTHING_DROPPED: &str = "no succession drops an acknowledged payment";
const FOLLOWED: &str = "a bank follows";
const FOLLOWED_AFTER_ADOPTION: &str = "a bank follows a successor that a rerun adopted";

const ACKNOWLEDGED: u64 = 2;
/// A machine of the doctored command's own.
const OUTSIDER: ReplicaId = ReplicaId(99);

/// A successor, by its place among those minted.
type Successor = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    Check(Doubt),
    OneSuccessorForABallot,
    OnlyCheckedRecordsAreSignedLater,
    SignaturesWaitForFinality,
}

/// What a command does in place of the honest mint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Trick {
    None,
    ShortLog,
    HideReports,
    OwnKey,
    OldRoster,
}

#[derive(Clone)]
struct Scenario {
    machines: u64,
    /// The roster is the last this many machines. The first as many were the one before it.
    voters: u64,
    /// Whether the replicas kept running, so that a bare majority will do.
    are_running: bool,
    /// The sets of machines that an attempt may reach.
    reaches: &'static [&'static [u64]],
    attempts: usize,
    /// Empty for an honest command.
    tricks: &'static [Trick],
    shows_stale_reports: bool,
    stolen: &'static [u64],
    rollbacks: u8,
    emptyings: u8,
    without: Option<Safeguard>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Machine {
    seqno: u64,
    counts: bool,
    start: u64,
    fence: Fence<Successor>,
    checked: Option<Ballot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    reports: FenceReports<Successor>,
    /// The honest command's choice.
    successor: Option<Successor>,
    recorded: BTreeSet<ReplicaId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    machines: Vec<Machine>,
    attempts: Vec<Attempt>,
    cases: Vec<Case<Successor>>,
    /// By attempt and successor.
    signatures: BTreeMap<(usize, Successor), BTreeSet<ReplicaId>>,
    rollbacks: u8,
    emptyings: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Fence(&'static [u64]),
    Mint(Trick),
    Record {
        attempt: usize,
        successor: Successor,
        reports_of: usize,
        on: ReplicaId,
    },
    RollBack(usize),
    Empty(usize),
}

fn ballot(attempt: usize) -> Ballot {
    let round = attempt as u64 + 1;
    Ballot { round, attempt: 0 }
}

fn root(seqno: Seqno) -> Hash {
    Hash([seqno.0 as u8; 32])
}

fn logs(reports: &FenceReports<Successor>) -> LogSummaries {
    (reports.iter().map(|(id, one)| (*id, one.log.clone()))).collect()
}

impl Scenario {
    fn roster(&self) -> BTreeSet<ReplicaId> {
        (self.machines - self.voters..self.machines)
            .map(ReplicaId)
            .collect()
    }

    fn is_honest(&self) -> bool {
        self.tricks.is_empty()
    }

    fn report(&self, machine: &Machine) -> FenceReport<Successor> {
        let (seqno, term) = (Seqno(machine.seqno), Term(1));
        let index = Index(seqno.0);
        FenceReport {
            ballot: machine.fence.ballot,
            start: machine.start,
            log: LogSummary {
                last: Some(EntryId { term, index }),
                seqno,
                committed: seqno.min(Seqno(1)),
                loss: None,
                quorum: Quorum::new([self.roster()]),
                counts: machine.counts,
                cleared: self.are_running && machine.start == 0,
            },
            root: root(seqno),
            voted: term,
            record: machine.fence.record.map(|(ballot, successor)| Recorded {
                ballot,
                successor,
                was_checked: machine.checked == Some(ballot)
                    || self.without == Some(Safeguard::OnlyCheckedRecordsAreSignedLater),
            }),
        }
    }

    fn fence(&self, world: &mut World, reached: &[u64]) {
        let (ballot, mut reports) = (ballot(world.attempts.len()), FenceReports::new());
        let mut fences = Vec::new();
        for &id in reached {
            let machine = &mut world.machines[id as usize];
            machine.fence.raise(ballot).expect("it is the highest");
            reports.insert(ReplicaId(id), self.report(machine));
            fences.push(machine.fence.clone());
        }
        world.attempts.push(Attempt {
            reports,
            successor: fence::adopted(&fences).copied(),
            recorded: BTreeSet::new(),
        });
    }

    /// The new replicas restore whichever log they are told to, and attest truly.
    fn mint(&self, world: &mut World, trick: Trick) -> Option<()> {
        let attempt = world.attempts.last_mut()?;
        let (mut reports, all) = (attempt.reports.clone(), logs(&attempt.reports));
        let (_, best) = choice::counted(&all)?;
        let completeness = choice::without_loss(&all, best, false).ok()?;
        let shortest = all.values().min_by_key(|log| log.seqno)?;
        let restored = match trick {
            Trick::ShortLog | Trick::HideReports => shortest,
            _ => best,
        };
        reports.retain(|_, one| trick != Trick::HideReports || one.log == *shortest);
        let roster = self.roster();
        attempt.successor = Some(world.cases.len());
        world.cases.push(Case {
            successor: world.cases.len(),
            completeness,
            end: (restored.seqno, root(restored.seqno)),
            rosters: vec![match trick {
                Trick::OldRoster => (0..self.voters).map(ReplicaId).collect(),
                _ => roster.clone(),
            }],
            reports,
            minter: *(roster.first().filter(|_| trick != Trick::OwnKey)).unwrap_or(&OUTSIDER),
            attesters: roster.clone(),
            new_roster: roster,
            restored: (restored.last, restored.seqno),
        });
        Some(())
    }

    fn record(
        &self,
        world: &mut World,
        (attempt, successor): (usize, Successor),
        reports_of: usize,
        on: ReplicaId,
    ) -> Option<()> {
        let (machine, ballot) = (&mut world.machines[on.0 as usize], ballot(attempt));
        let now = &world.attempts[reports_of].reports;
        // A doctored command can quote the replica's present start.
        if self.is_honest() && now[&on].start != machine.start {
            return None;
        }
        let mut doubts =
            succession::doubts((on, machine.start), ballot, now, &world.cases[successor]);
        doubts.retain(|doubt| self.without != Some(Safeguard::Check(*doubt)));
        if self.without == Some(Safeguard::OneSuccessorForABallot) {
            machine.fence.record = None;
        }
        machine.fence.record(ballot, successor).ok()?;
        if succession::is_checked(&doubts) {
            machine.checked = Some(ballot);
        }
        if doubts.is_empty() {
            (world.signatures.entry((attempt, successor)).or_default()).insert(on);
        }
        if self.is_honest() {
            world.attempts[attempt].recorded.insert(on);
        }
        Some(())
    }

    /// The successor that an honest attempt has made final, and so publishes.
    fn published(&self, attempt: &Attempt) -> Option<Successor> {
        let all = logs(&attempt.reports);
        let is_final = disks::is_final(&all, choice::counted(&all)?.1, &attempt.recorded);
        attempt.successor.filter(|_| self.is_honest() && is_final)
    }

    /// The attempts and successors for which a bank can be shown enough signatures.
    fn followed(&self, world: &World) -> Vec<(usize, Successor)> {
        let is_followed =
            |&(&(attempt, successor), signers): &(&(usize, Successor), &BTreeSet<_>)| {
                let is_out = !self.is_honest()
                    || self.without == Some(Safeguard::SignaturesWaitForFinality)
                    || self.published(&world.attempts[attempt]).is_some();
                let has =
                    |id: &ReplicaId| is_out && signers.contains(id) || self.stolen.contains(&id.0);
                let case = &world.cases[successor];
                let quorum = Quorum::new(case.rosters.clone());
                match case.completeness {
                    Completeness::Quorum { .. } => quorum.outlasts_a_rollback(has),
                    _ => quorum.may_elect(has),
                }
            };
        let followed = world.signatures.iter().filter(is_followed);
        followed.map(|(which, _)| *which).collect()
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    /// The first voter is a payment ahead, and a bare majority hold the acknowledged one.
    fn init_states(&self) -> Vec<World> {
        let seqno = |id: u64| match id.checked_sub(self.machines - self.voters) {
            Some(0) => ACKNOWLEDGED + 1,
            Some(place) if place <= self.voters / 2 => ACKNOWLEDGED,
            _ => ACKNOWLEDGED - 1,
        };
        let machine = |id| Machine {
            seqno: seqno(id),
            counts: true,
            start: 0,
            fence: Fence::default(),
            checked: None,
        };
        vec![World {
            machines: (0..self.machines).map(machine).collect(),
            attempts: Vec::new(),
            cases: Vec::new(),
            signatures: BTreeMap::new(),
            rollbacks: self.rollbacks,
            emptyings: self.emptyings,
        }]
    }

    /// Any command may die after any action, or go on beside its successors.
    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.attempts.len() < self.attempts {
            actions.extend(self.reaches.iter().map(|reached| Action::Fence(reached)));
        }
        if world.cases.len() < 2 {
            actions.extend(self.tricks.iter().map(|trick| Action::Mint(*trick)));
        }
        if self.is_honest() && (world.attempts.last()).is_some_and(|last| last.successor.is_none())
        {
            actions.push(Action::Mint(Trick::None));
        }
        for (attempt, own) in world.attempts.iter().enumerate() {
            let all = logs(&own.reports);
            let may_go_on = choice::counted(&all)
                .is_some_and(|(_, best)| choice::without_loss(&all, best, false).is_ok());
            let is_asked =
                |one: &usize| !self.is_honest() || may_go_on && own.successor == Some(*one);
            let oldest = if self.shows_stale_reports { 0 } else { attempt };
            for successor in (0..world.cases.len()).filter(is_asked) {
                for (reports_of, &on) in
                    (oldest..=attempt).flat_map(|of| own.reports.keys().map(move |on| (of, on)))
                {
                    actions.push(Action::Record {
                        attempt,
                        successor,
                        reports_of,
                        on,
                    });
                }
            }
        }
        let places = 0..world.machines.len();
        actions.extend((places.clone().filter(|_| world.rollbacks > 0)).map(Action::RollBack));
        actions.extend((places.filter(|_| world.emptyings > 0)).map(Action::Empty));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        let mut forget = |place: usize, seqno, counts| {
            next.machines[place] = Machine {
                seqno,
                counts,
                start: world.machines[place].start + 1,
                fence: Fence::default(),
                checked: None,
            }
        };
        match action {
            Action::RollBack(place) => {
                forget(place, ACKNOWLEDGED - 1, world.machines[place].counts);
                next.rollbacks -= 1;
            }
            Action::Empty(place) => {
                forget(place, 0, false);
                next.emptyings -= 1;
            }
            Action::Fence(reached) => self.fence(&mut next, reached),
            Action::Mint(trick) => self.mint(&mut next, trick)?,
            Action::Record {
                attempt,
                successor,
                reports_of,
                on,
            } => self.record(&mut next, (attempt, successor), reports_of, on)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            // Whoever holds a followed identity's key can show each bank a branch of its own.
            Property::<Self>::always(ONE_BRANCH, |this, world| {
                let followed = this.followed(world).into_iter().map(|(_, one)| one);
                let published = world.attempts.iter().filter_map(|one| this.published(one));
                let branches = BTreeSet::from_iter(followed.chain(published));
                branches.len() <= 1
                    && branches
                        .iter()
                        .all(|one| world.cases[*one].minter != OUTSIDER)
            }),
            Property::<Self>::always(NOTHING_DROPPED, |this, world| {
                let holds_all =
                    |(_, one): &(_, Successor)| world.cases[*one].end.0.0 >= ACKNOWLEDGED;
                this.followed(world).iter().all(holds_all)
            }),
            Property::<Self>::sometimes(FOLLOWED, |this, world| !this.followed(world).is_empty()),
        ];
        if self.attempts > 1 {
            properties.push(Property::<Self>::sometimes(
                FOLLOWED_AFTER_ADOPTION,
                |this, world| {
                    let is_adopted = |(attempt, one): &(usize, Successor)| {
                        world.cases[*one].reports != world.attempts[*attempt].reports
                    };
                    this.followed(world).iter().any(is_adopted)
                },
            ));
        }
        properties
    }
}
