//! The operator in a disaster: dry runs until one gives a plan, and then the same command until it
//! opens.

use std::collections::BTreeSet;

use kedge_books::{Member, Proposal};
use kedge_recovery::{Attestation, Milestone, Outcome, Plan, Preview, Refused};
use kedge_store::MemoryDisk;
use kedge_trust::{Code, Completeness, Fingerprint, Seqno};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Disasters;
use super::office::Office;
use super::strike::Scene;
use crate::world::{Ending, Machine, Node, SECOND, TICK, WAIT_TIMEOUT};

/// A command line, and the folder in which it is typed.
#[derive(Clone)]
pub struct Command {
    pub office: Office,
    pub is_last_resort: bool,
    attestation: Attestation,
    onto: Option<Vec<Member>>,
    pub approved: Option<Proposal>,
    /// The machines that were started with `--hold` for it. One that restarts comes back without.
    held: Vec<String>,
}

impl Command {
    pub fn accepts_loss_after(&self) -> Option<Seqno> {
        self.attestation.accept_loss_after
    }
}

/// What came between a dry run and the end of the recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Upset {
    Nothing,
    /// The command was killed.
    Kills,
    /// Machines or keepers were paused or cut off, too.
    Silences,
    /// Or restarted.
    Restarts,
}

/// What befalls one node while the command runs.
#[derive(Clone, Copy, Debug)]
enum Way {
    Paused,
    CutOff,
    Killed,
    Unplugged,
}

impl Way {
    /// Strikes `machine`, and says whether that is left to the network.
    fn cuts_off(self, machine: &mut Machine<impl Node>) -> bool {
        tracing::info!("{}: {self:?}", machine.member.name);
        match self {
            Way::Paused => machine.pause(),
            Way::Killed => machine.kill(),
            Way::Unplugged => machine.lose_power(),
            Way::CutOff => return true,
        }
        false
    }
}

pub struct Recovery {
    pub command: Command,
    pub preview: Preview,
    pub upset: Upset,
    /// The dry run just before the last run, if others were interrupted.
    pub last_preview: Option<Preview>,
    /// `None` if the run that opened the service was killed before it said so.
    pub outcome: Option<Outcome>,
    /// Whether the banks went on paying.
    pub is_under_load: bool,
    /// Whether an earlier command had changed something.
    pub is_second: bool,
}

impl Disasters {
    pub(super) fn recover(&mut self, scene: &mut Scene) -> Recovery {
        use Upset::*;
        let upset = [Nothing, Kills, Kills, Silences, Restarts];
        let upset = *upset.choose(&mut self.random).unwrap();
        let is_old = self.old_office != self.office && self.random.random();
        let office = match is_old {
            true => self.old_office.clone(),
            false => self.office.clone(),
        };
        let (command, preview) = self.plan(scene, office);
        let why = match self.carry_out(command.clone(), preview, upset) {
            Ok(recovery) => return recovery,
            Err(why) => why,
        };
        tracing::info!("{why}");
        self.note("a second plan is needed");
        self.world.banks.halt();
        // As before the first plan: what the banks have sent already must not land after the dry run.
        self.world.run_for(6 * SECOND);
        let (command, preview) = self.plan(scene, command.office);
        Recovery {
            is_second: true,
            ..self.carry_out(command, preview, Nothing).unwrap()
        }
    }

    fn typed(&mut self, command: &Command) -> Plan {
        let mut plan = self.world.operator.plan();
        self.world.operator.recall(&mut plan);
        command.office.fill_in(&mut plan);
        plan.kind = crate::world::kind(command.is_last_resort);
        (plan.attestation, plan.replicas) = (command.attestation, command.onto.clone());
        if let Some(approved) = command.approved.clone() {
            plan.adopt(approved);
        }
        self.world.operator.key = command.office.key;
        plan
    }

    /// Does what each refusal says, until a dry run passes. Has its plan approved, if need be.
    fn plan(&mut self, scene: &mut Scene, office: Office) -> (Command, Preview) {
        let mut command = Command {
            office,
            is_last_resort: false,
            attestation: Attestation::default(),
            onto: None,
            approved: None,
            held: Vec::new(),
        };
        let wants_plan = self.random.random();
        let mut keys = Vec::from_iter(self.keys.iter().map(|key| key.fingerprint()));
        let mut refusals = Vec::new();
        let (plan, preview) = loop {
            self.give_key(scene, command.office.key);
            let mut plan = self.typed(&command);
            plan.proposes = wants_plan;
            plan.proposes_loss = wants_plan
                && command.is_last_resort
                && command.attestation == Attestation::default();
            let refused = match self.world.dry_run(&plan) {
                Ok(preview) => break (plan, preview),
                Err(refused) => refused,
            };
            tracing::info!("the dry run refuses: {refused}");
            let has_a_way =
                refusals.len() < 30 && self.heed(scene, &refused, &mut command, &mut keys);
            refusals.push(refused.refusal);
            assert!(
                has_a_way,
                "no plan runs: {refusals:#?}\n{}",
                self.world.describe()
            );
        };
        tracing::info!("the dry run says: {preview}");
        if wants_plan || preview.operators_needed > 1 {
            let mut proposal = plan.proposal(&preview);
            self.approve(&mut proposal, |key| {
                preview.settings.operators.contains(key)
            });
            command.approved = Some(proposal);
        }
        (command, preview)
    }

    /// Changes `command` as the runbook says, if it says anything. `keys` are those not yet tried.
    fn heed(
        &mut self,
        scene: &mut Scene,
        refused: &Refused,
        command: &mut Command,
        keys: &mut Vec<Fingerprint>,
    ) -> bool {
        let (refusal, attestation) = (&refused.refusal, &mut command.attestation);
        let may_attest = refusal.message.contains("--disks-intact")
            && !command.is_last_resort
            && !attestation.disks_intact;
        let may_resort = refusal.message.contains("--without-keepers")
            && scene.needs_the_last_resort
            && !command.is_last_resort;
        let offer = refused.loss.as_ref().map(|loss| loss.last);
        let key = command.office.key;
        let current = Office {
            key,
            ..self.office.clone()
        };
        let removed = self.running(&self.office.removed);
        let mut named = self.running(self.office.machines());
        let words = Vec::from_iter(refusal.message.split([' ', ',', ':']));
        named.retain(|place| words.contains(&self.member(*place).name.as_str()));
        if may_attest {
            attestation.disks_intact = true;
        } else if may_resort {
            command.is_last_resort = true;
        } else if command.is_last_resort
            && offer.is_some()
            && offer != attestation.accept_loss_after
        {
            attestation.accept_loss_after = offer;
        } else if refusal.is(Code::NotAdmitted) && keys.len() > 1 {
            keys.retain(|other| *other != key);
            command.office.key = keys[keys.len() - 1];
        } else if command.office != current {
            command.office = current;
            *keys = self.keys.iter().map(|key| key.fingerprint()).collect();
        } else if refusal.is(Code::UnknownNode) && !removed.is_empty() {
            (removed.iter()).for_each(|place| self.world.machines[*place].shelve());
        } else if refusal.message.contains("missed changes") && !named.is_empty() {
            for place in named {
                let machine = &mut self.world.machines[place];
                machine.kill();
                if scene.clean.contains(&place) {
                    machine.start_on_hold();
                    command.held.push(machine.member.name.clone());
                } else {
                    machine.is_shelved = true;
                    // It may hold the furthest history.
                    let (disk, spare) = (machine.disk.clone(), self.prepare_spare());
                    let backup = self.back_up(&disk).unwrap_or_else(|_| MemoryDisk::new(0));
                    self.world.machines[spare].swap_disk(backup);
                    self.world.start([spare]);
                    command.office.spares.push(self.member(spare));
                    scene.clean.push(spare);
                }
            }
            self.world.run_for(SECOND);
        } else if refusal.message.contains("--onto") && command.onto.is_none() {
            let running = self.running(self.office.machines());
            command.onto = Some(running.iter().map(|place| self.member(*place)).collect());
        } else {
            return false;
        }
        true
    }

    /// Copies `key` to the `operator.pem` of those machines that have never served, and of the empty keepers.
    fn give_key(&mut self, scene: &Scene, key: Fingerprint) {
        for &place in &scene.empty_keepers {
            let keeper = &mut self.world.keepers[place];
            if keeper.operator != key {
                keeper.empty_disk();
                keeper.operator = key;
                keeper.start();
                self.world.run_for(SECOND / 5);
            }
        }
        for &place in &scene.clean {
            let machine = &mut self.world.machines[place];
            let has_served = kedge_node::host::Vault::operators(&*machine.vault).unwrap();
            if machine.operator != key && has_served.is_none() {
                machine.kill();
                machine.operator = key;
                machine.start();
                self.world.run_for(SECOND / 5);
            }
        }
    }

    /// Gives a refusal only where the runbook allows for one.
    fn carry_out(
        &mut self,
        command: Command,
        preview: Preview,
        upset: Upset,
    ) -> Result<Recovery, Refused> {
        let is_counted = !matches!(
            preview.grounds.completeness,
            Completeness::LossAccepted { .. }
        );
        let is_under_load = is_counted
            && command.attestation.accept_loss_after.is_none()
            && preview.accepts_loss_after.is_none()
            && upset != Upset::Nothing
            && self.random.random();
        if is_under_load {
            self.world.banks.resume();
        }
        let (mut ending, mut has_fenced, mut last_preview) = (None, false, None);
        if upset != Upset::Nothing {
            for _ in 0..self.random.random_range(1..4) {
                let (ended, fenced) = self.run_upset(&command, upset);
                has_fenced |= fenced;
                ending = ended.filter(Result::is_ok);
                if ending.is_some() {
                    break;
                }
            }
            self.world.net.heal();
            self.start_everyone();
            self.world.run_for(6 * SECOND);
        }
        let ending = ending.unwrap_or_else(|| {
            if upset != Upset::Nothing {
                let plan = self.typed(&command);
                last_preview = self.world.dry_run(&plan).ok();
            }
            let plan = self.typed(&command);
            let run = self.world.operator.begin(plan, None);
            let has_ended = (self.world).run_until(4 * WAIT_TIMEOUT, |it| !it.operator.is_busy());
            assert!(has_ended, "the command hangs\n{}", self.world.describe());
            let ending = self.world.operator.ending(run).cloned().unwrap();
            assert!(
                ending.is_ok() || !self.world.operator.has_fenced(run),
                "with no fault left, it refuses behind its fence: {ending:?}\n{}",
                self.world.describe()
            );
            ending
        });
        let outcome = match ending {
            Ok(outcome) => Some(outcome),
            Err(why) => {
                let is_open = |place| self.world.is_open(place);
                let has_opened = self.world.anchor().fingerprint() != preview.identity
                    && (0..self.world.machines.len()).any(is_open);
                // Keepers that were enough only while they kept running are so no more.
                let has_lost_grounds = upset == Upset::Restarts
                    && matches!(
                        preview.grounds.completeness,
                        Completeness::MajorityRunning { .. }
                    )
                    && why.refusal.is(Code::TooFewKeepers);
                // The refusal says to start those on hold again.
                let objectors = why.refusal.message.split_once(" missed changes");
                let was_held = |name: &str| command.held.iter().any(|held| held == name);
                let has_lost_hold = upset == Upset::Restarts
                    && objectors.is_some_and(|(names, _)| names.split(", ").all(was_held));
                if has_opened && why.refusal.is(Code::NotApproved) {
                    None
                } else if has_lost_grounds || has_lost_hold || (!has_fenced && upset > Upset::Kills)
                {
                    return Err(why);
                } else {
                    let state = self.world.describe();
                    panic!("after {upset:?}, the same command does not open: {why}\n{state}");
                }
            }
        };
        Ok(Recovery {
            command,
            preview,
            upset,
            last_preview,
            outcome,
            is_under_load,
            is_second: false,
        })
    }

    /// Runs the command into faults. Gives how it ended, if it did, and whether it sent its fence.
    fn run_upset(&mut self, command: &Command, upset: Upset) -> (Option<Ending>, bool) {
        use Milestone::*;
        let steps = [Look, Fence, Choose, Mint, Record, Publish, Open];
        let step = steps.choose(&mut self.random).copied();
        let dies_after = step.filter(|_| self.random.random_ratio(2, 3));
        let plan = self.typed(command);
        let run = self.world.operator.begin(plan, dies_after);
        let running = self.running(command.office.machines());
        let keepers = self.running_keepers(&command.office.keepers);
        let longest = *[30, 150, 600].choose(&mut self.random).unwrap();
        let span = TICK * self.random.random_range(0..longest);
        self.world.run_until(span, |it| !it.operator.is_busy());
        if upset > Upset::Kills {
            let ways = [Way::Paused, Way::CutOff, Way::Killed, Way::Unplugged];
            let ways = &ways[..if upset == Upset::Restarts { 4 } else { 2 }];
            let (world, random) = (&mut self.world, &mut self.random);
            let count = random.random_range(1..=running.len().div_ceil(2).max(1));
            for &place in BTreeSet::from_iter(running.choose_multiple(random, count)) {
                if (ways.choose(random).unwrap()).cuts_off(&mut world.machines[place]) {
                    world.isolate(&[place]);
                }
            }
            let count = random.random_range(0..=2);
            for &place in BTreeSet::from_iter(keepers.choose_multiple(random, count)) {
                if (ways.choose(random).unwrap()).cuts_off(&mut world.keepers[place]) {
                    world.isolate_keepers(&[place]);
                }
            }
        }
        if upset > Upset::Kills || dies_after.is_some() {
            let span = SECOND * self.random.random_range(1..8);
            self.world.run_until(span, |it| !it.operator.is_busy());
        }
        self.world.operator.kill_all();
        if self.random.random() {
            self.world.net.heal();
            self.world.start(running);
            (keepers.iter()).for_each(|place| self.world.keepers[*place].start());
        }
        let operator = &self.world.operator;
        (operator.ending(run).cloned(), operator.has_fenced(run))
    }
}
