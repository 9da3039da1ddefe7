//! What each fault does, and when the promises allow it.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Change, Request};
use kedge_node::replica::Replica;
use kedge_recovery::Milestone;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Chaos, Loss, STAYING};
use crate::banks::DORMANT;
use crate::tampering;
use crate::world::{Machine, Net, Node, TICK};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Kill,
    Stop,
    PowerLoss,
    PowerLossAll,
    PowerLossInMidWrite,
    Pause,
    Isolate,
    BlockOneWay,
    BreakConnections,
    FillDisk,
    WrongClock,
    SpoilSnapshots,
    SpoilArchive,
    SpoilHistory,
    SpoilLog,
    EmptyDisk,
    TakeBackup,
    RollBack,
    /// A disk forgets what only a bare majority holds, and its replica joins those that lag.
    Defect,
    CorruptMemory,
    Recover,
    KillRecovery,
    ChangeMembers,
}

/// Each seed draws from a random subset of these, since some bugs need a fault to be absent.
pub const FAULTS: [Fault; 27] = {
    use Fault::*;
    [
        Kill,
        Stop,
        PowerLoss,
        PowerLossAll,
        PowerLossInMidWrite,
        PowerLossInMidWrite,
        Pause,
        Isolate,
        Isolate,
        BlockOneWay,
        BreakConnections,
        FillDisk,
        WrongClock,
        SpoilSnapshots,
        SpoilArchive,
        SpoilHistory,
        SpoilLog,
        EmptyDisk,
        TakeBackup,
        RollBack,
        RollBack,
        Defect,
        CorruptMemory,
        Recover,
        Recover,
        KillRecovery,
        ChangeMembers,
    ]
};

const MILESTONES: [Milestone; 5] = {
    use Milestone::*;
    [Fence, Choose, Mint, Record, Publish]
};

impl Fault {
    pub fn strike(self, machine: &mut Machine<impl Node>, net: &Net, random: &mut StdRng) {
        match self {
            Fault::Kill => machine.kill(),
            Fault::Stop => machine.stop(),
            Fault::PowerLoss => machine.lose_power(),
            Fault::PowerLossInMidWrite => machine.disk.fail_after(random.random_range(0..80)),
            Fault::Pause => machine.pause(),
            Fault::BreakConnections => {
                net.sever(machine.member.key, Duration::ZERO);
                net.lose_calls();
            }
            Fault::FillDisk => {
                (machine.disk).set_capacity(machine.disk.used() + random.random_range(0..5000))
            }
            Fault::WrongClock => machine.clock_rate = TICK * random.random_range(1..5) / 2,
            Fault::SpoilSnapshots => {
                machine.is_tampered = true;
                tampering::spoil_snapshots(&machine.disk, random);
            }
            _ => unreachable!("{self:?} does not strike a machine"),
        }
    }
}

impl Chaos {
    /// One machine, or a few; often the leader is among them.
    fn victims(&mut self) -> Vec<usize> {
        let all = self.world.machines.len();
        let count = if self.random.random() {
            1
        } else {
            self.random.random_range(1..all)
        };
        let mut victims = (0..all).choose_multiple(&mut self.random, count);
        if let Some(leader) = self
            .world
            .leader()
            .filter(|leader| !victims.contains(leader))
            && self.random.random()
        {
            victims[0] = leader;
        }
        victims
    }

    /// Returns `None` if the fault is not allowed just now.
    pub(super) fn strike(&mut self, fault: Fault) -> Option<()> {
        let victims = self.victims();
        tracing::info!("{:?}: {fault:?} {victims:?}", self.world.now);
        match fault {
            Fault::PowerLossAll => self
                .world
                .machines
                .iter_mut()
                .for_each(|one| one.lose_power()),
            Fault::Isolate => self.world.isolate(&victims),
            Fault::BlockOneWay => {
                let others = self.victims();
                self.world
                    .block(&self.world.keys(&victims), &self.world.keys(&others));
            }
            Fault::SpoilArchive => {
                // Under a budget, the archive may hold the only copy.
                let archive = self
                    .world
                    .archive
                    .as_ref()
                    .filter(|_| self.shape.disk_budget.is_none());
                tampering::spoil_history(archive?, &mut self.random);
            }
            Fault::CorruptMemory => self.corrupt_memory()?,
            Fault::Defect => self.defect()?,
            Fault::Recover => self.recover()?,
            Fault::KillRecovery => self
                .world
                .operator
                .is_busy()
                .then(|| self.world.operator.kill_all())?,
            Fault::ChangeMembers => self.change_members(victims[0])?,
            Fault::SpoilHistory
            | Fault::SpoilLog
            | Fault::EmptyDisk
            | Fault::TakeBackup
            | Fault::RollBack => {
                let place = *self.fragile.choose(&mut self.random)?;
                self.strike_disk(fault, place)?;
            }
            _ => {
                for place in victims {
                    fault.strike(
                        &mut self.world.machines[place],
                        &self.world.net,
                        &mut self.random,
                    );
                }
            }
        }
        Some(())
    }

    fn strike_disk(&mut self, fault: Fault, place: usize) -> Option<()> {
        let may_forget = self.may_forget(place, fault);
        let machine = &mut self.world.machines[place];
        let loss = match fault {
            Fault::SpoilHistory => {
                machine.is_tampered = true;
                tampering::spoil_history(&machine.disk, &mut self.random);
                return Some(());
            }
            Fault::RollBack if may_forget && self.backups.contains_key(&place) => {
                machine.swap_disk(self.backups[&place].backup());
                Loss::RolledBack
            }
            Fault::TakeBackup | Fault::RollBack => {
                self.backups.insert(place, machine.disk.backup());
                return None;
            }
            Fault::EmptyDisk if may_forget => {
                machine.empty_disk();
                Loss::Evident
            }
            Fault::SpoilLog if may_forget => {
                machine.kill();
                tampering::spoil_log(&machine.disk, &mut self.random);
                self.losses.get(&place).copied().unwrap_or(Loss::Evident)
            }
            _ => return None,
        };
        tracing::info!("the disk of r{place} forgets");
        self.losses.insert(place, loss);
        Some(())
    }

    /// A replica answers reads from its own memory, so only seeds without readers have this.
    fn corrupt_memory(&mut self) -> Option<()> {
        let account = *["A0", DORMANT].choose(&mut self.random)?;
        let machine =
            Some(&self.world.machines[self.fragile[0]]).filter(|_| !self.world.banks.is_reading());
        let corrupt =
            |replica: Arc<Replica>| async move { replica.corrupt(account, -1 << 40).await };
        machine?.request(corrupt).map(drop)
    }

    fn defect(&mut self) -> Option<()> {
        let place = *self.fragile.choose(&mut self.random)?;
        let others = (0..self.shape.replicas).filter(|other| *other != place);
        let mut side = others.choose_multiple(&mut self.random, self.shape.replicas / 2);
        self.world.mend();
        self.rest();
        self.strike_disk(Fault::TakeBackup, place);
        self.world.isolate(&side);
        self.rest();
        let ways = [
            Fault::RollBack,
            Fault::RollBack,
            Fault::SpoilLog,
            Fault::EmptyDisk,
        ];
        let way = *ways.choose(&mut self.random)?;
        self.strike_disk(way, place)?;
        side.push(place);
        self.world.net.heal();
        self.world.isolate(&side);
        self.world.start([place]);
        self.rest();
        Some(())
    }

    /// One disk may forget at any time. More may only while a majority is known to be whole, and
    /// never two unknowingly.
    fn may_forget(&self, place: usize, fault: Fault) -> bool {
        let others = || self.losses.iter().filter(|(other, _)| **other != place);
        let whole =
            (0..self.shape.replicas).filter(|other| *other != place && self.world.is_open(*other));
        let is_safe =
            whole.count() > self.shape.replicas / 2 && !self.world.operator.is_unfinished();
        let is_second_rollback =
            matches!(fault, Fault::RollBack) && others().any(|(_, loss)| *loss == Loss::RolledBack);
        (others().count() == 0 || is_safe) && !is_second_rollback
    }

    /// Not while clerks are in charge of a seat.
    fn may_change_members(&self) -> bool {
        self.shape.spares > 0 && self.world.clerks.iter().all(|it| it.nodes.is_none())
    }

    fn recover(&mut self) -> Option<()> {
        let may_change_members = self.may_change_members();
        let (mut plan, random) = (self.world.operator.plan(), &mut self.random);
        plan.choices.full_replay = random.random_ratio(1, 6);
        if random.random_ratio(1, 4) {
            let receipts = self.world.banks.record.receipts.iter().rev().take(3);
            plan.choices.receipts = receipts
                .map(|bytes| ("saved".into(), bytes.clone()))
                .collect();
        }
        if may_change_members && random.random() {
            let members = self
                .world
                .machines
                .iter()
                .map(|machine| machine.member.clone());
            let mut members: Vec<_> = members.collect();
            let spares = members.split_off(STAYING);
            members.extend(spares.into_iter().filter(|_| random.random()));
            tracing::info!("onto {} replicas", members.len());
            plan.replicas = Some(members);
        }
        let dies_after = MILESTONES
            .choose(random)
            .copied()
            .filter(|_| random.random_ratio(1, 3));
        self.world.have_approved(&mut plan).ok()?;
        self.world.operator.begin(plan, dies_after);
        Some(())
    }

    /// Adds a machine, or removes it unless it is one of those that always stay.
    fn change_members(&mut self, place: usize) -> Option<()> {
        let leader = self.world.leader().filter(|_| self.may_change_members())?;
        let member = self.world.machines[place].member.clone();
        let mut changes = Vec::new();
        if place >= STAYING && self.random.random() {
            let identity = self.world.machines[leader].status()?.fingerprint;
            self.latecomers.note_removal(identity, member.name.clone());
            changes.push(Change::RemoveReplica { name: member.name });
        }
        if changes.is_empty() || self.random.random() {
            let others = self
                .world
                .machines
                .iter()
                .enumerate()
                .filter(|(other, _)| *other != place);
            changes.push(Change::AddReplica(
                others.skip(2).choose(&mut self.random)?.1.member.clone(),
            ));
        }
        tracing::info!("{changes:?}");
        let request = Request::Changes(changes);
        let submit = |replica| self.world.banks.pen.instruct(replica, request, None);
        self.world.machines[leader].request(submit).map(drop)
    }
}
