//! The recover command, and the replicas' part in it.
//!
//! The model allows more than the product does, so what it proves does not rest on the difference:
//! an attempt may start from any certificate ever published, nothing compares the operator's file,
//! and an installation is refused for no ballot, as on new machines.

use std::collections::BTreeSet;

use kedge_rules::choice;
use kedge_rules::disks::{self, Attestation, LogSummaries, LogSummary};
use kedge_rules::fence::{self, Ballot, Fence};
use kedge_store::ReplicaId;
use kedge_trust::Completeness;

use crate::model::Protocol;
use crate::safeguard::Safeguard::*;
use crate::world::*;

/// What the operator says. The model's operator attests only what is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    Nothing,
    DisksIntact,
    AcceptLoss,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryAction {
    Begin {
        anchor: Identity,
    },
    Fence {
        attempt: usize,
        replica: At,
    },
    /// Adopts a recorded successor, or mints one and installs it on all but those in `missed`.
    Choose {
        attempt: usize,
        word: Word,
        missed: u8,
    },
    Record {
        attempt: usize,
        replica: At,
    },
    Publish {
        attempt: usize,
    },
    /// A replica is given a newer certificate, by a recovery or by the operator.
    Anchor {
        replica: At,
        identity: Identity,
    },
}

impl Protocol {
    /// Takes a step, or gives `None` and changes nothing if the protocol does not allow it.
    pub fn recover(&self, world: &mut World, step: RecoveryAction) -> Option<()> {
        match step {
            RecoveryAction::Begin { anchor } => begin(world, anchor),
            RecoveryAction::Fence { attempt, replica } => self.fence(world, attempt, replica),
            RecoveryAction::Choose {
                attempt,
                word,
                missed,
            } => self.choose(world, attempt, word, missed),
            RecoveryAction::Record { attempt, replica } => self.record(world, attempt, replica),
            RecoveryAction::Publish { attempt } => self.publish(world, attempt),
            RecoveryAction::Anchor { replica, identity } => anchor(world, replica, identity),
        }
    }

    /// The fence that a replica would have after admitting `ballot`, if it does.
    fn raised(&self, store: &Store, ballot: Ballot) -> Option<Fence<Identity>> {
        require(!store.retired)?;
        let mut fence = store.fence.clone().unwrap_or_default();
        if !self.keeps(LowerBallotsAreRefused) {
            fence.ballot = Ballot::default();
        }
        fence.raise(ballot).ok()?;
        Some(fence)
    }

    fn fence(&self, world: &mut World, attempt: usize, at: At) -> Option<()> {
        let Attempt {
            anchor,
            ballot,
            phase: Phase::Fencing,
        } = world.attempts[attempt]
        else {
            return None;
        };
        let replica = &mut world.replicas[at];
        require(replica.reports[attempt].is_none())?;
        let store = &mut replica.disk[anchor];
        store.fence = Some(self.raised(store, ballot)?);
        if let Some(stop) = replica
            .stop
            .as_mut()
            .filter(|_| self.keeps(FencingVoidsTheToken))
        {
            stop.deposit = None;
        }
        replica.reports[attempt] = Some(DiskReport {
            store: Store {
                vote: Store::empty().vote,
                ..store.clone()
            },
            cleared: replica.anchor == anchor && replica.is_cleared(),
            rolled_back: replica.rolled_back,
            has_restarted: false,
            recorded: false,
        });
        if replica.anchor == anchor && self.keeps(FenceStopsService) {
            world.depose(at);
        }
        Some(())
    }

    fn choose(&self, world: &mut World, attempt: usize, word: Word, missed: u8) -> Option<()> {
        let Attempt {
            anchor,
            phase: Phase::Fencing,
            ..
        } = world.attempts[attempt]
        else {
            return None;
        };
        let log_summaries = self.log_summaries(world, attempt);
        let (holder, chosen) = self.best(&log_summaries)?;
        require(
            word != Word::DisksIntact
                || reports(world, attempt).all(|(_, report)| !report.rolled_back),
        )?;
        let attestation = Attestation {
            disks_intact: word == Word::DisksIntact || !self.keeps(RecoveryNeedsMargin),
            accept_loss_after: (word == Word::AcceptLoss).then_some(chosen.seqno),
        };
        let grounds = disks::completeness(&log_summaries, chosen, attestation).ok()?;
        let unrestarted = reports(world, attempt)
            .filter(|(_, report)| !report.has_restarted)
            .map(|(id, _)| id)
            .collect();
        require(
            disks::is_final(&log_summaries, chosen, &unrestarted)
                || !self.keeps(FencesAreConfirmed),
        )?;
        let fences = reports(world, attempt).filter_map(|(_, report)| report.store.fence.as_ref());
        let successor = match fence::adopted(fences).filter(|_| self.keeps(RecordsAreAdopted)) {
            Some(&recorded) => recorded,
            None => {
                let log = world.replicas[position(holder)].reports[attempt]
                    .as_ref()?
                    .store
                    .log;
                self.mint(world, (anchor, log), missed)?
            }
        };
        let loss_accepted = matches!(grounds, Completeness::LossAccepted { .. });
        world.attempts[attempt].phase = Phase::Recording {
            successor,
            loss_accepted,
        };
        for report in world
            .replicas
            .iter_mut()
            .filter_map(|replica| replica.reports[attempt].as_mut())
        {
            // Forgetting what no later step reads makes more states equal.
            (report.store.fence, report.rolled_back) = (None, false);
        }
        Some(())
    }

    fn log_summaries(&self, world: &World, attempt: usize) -> LogSummaries {
        let describe = |(id, report): (ReplicaId, &DiskReport)| {
            let mut log_summary = world.log_summary(&report.store, report.cleared)?;
            if !self.keeps(BothMembershipsAreCounted) {
                log_summary.quorum = log_summary.quorum.before_change();
            }
            Some((id, log_summary))
        };
        reports(world, attempt).filter_map(describe).collect()
    }

    fn best<'a>(&self, log_summaries: &'a LogSummaries) -> Option<(ReplicaId, &'a LogSummary)> {
        match self.keeps(HighestEntryIdIsChosen) {
            // With no disk that counts, the choice is that of the command's own model.
            true => choice::counted(log_summaries).or(disks::best(log_summaries)),
            false => log_summaries
                .iter()
                .map(|(id, held)| (*id, held))
                .max_by_key(|(_, held)| (held.seqno, held.last)),
        }
    }

    fn mint(&self, world: &mut World, endorses: (Identity, Log), missed: u8) -> Option<Identity> {
        let opening = Log::opening(endorses.1.stage());
        let quorum = world.quorum(&opening);
        let installs = |at: At| missed >> at & 1 == 0 && quorum.contains(&id(at));
        require(match self.keeps(InstallNeedsMargin) {
            true => quorum.outlasts_a_rollback(|id| installs(position(*id))),
            false => quorum.may_elect(|id| installs(position(*id))),
        })?;
        world.identities.push(Reign {
            endorses: Some(endorses),
            ..Reign::default()
        });
        for (at, replica) in world.replicas.iter_mut().enumerate() {
            replica.disk.push(if installs(at) {
                Store::of(opening)
            } else {
                Store::empty()
            });
        }
        Some(world.identities.len() - 1)
    }

    fn record(&self, world: &mut World, attempt: usize, at: At) -> Option<()> {
        let Attempt {
            anchor,
            ballot,
            phase: Phase::Recording { successor, .. },
        } = world.attempts[attempt]
        else {
            return None;
        };
        let Replica { disk, reports, .. } = &mut world.replicas[at];
        let report = reports[attempt]
            .as_mut()
            .filter(|report| !report.recorded)?;
        require(!report.has_restarted || !self.keeps(RecordNeedsSameStart))?;
        let mut fence = self.raised(&disk[anchor], ballot)?;
        fence.record(ballot, successor).ok()?;
        (disk[anchor].fence, report.recorded) = (Some(fence), true);
        Some(())
    }

    fn publish(&self, world: &mut World, attempt: usize) -> Option<()> {
        let Phase::Recording {
            successor,
            loss_accepted,
        } = world.attempts[attempt].phase
        else {
            return None;
        };
        let log_summaries = self.log_summaries(world, attempt);
        let (_, chosen) = self.best(&log_summaries)?;
        let recorded: BTreeSet<_> = reports(world, attempt)
            .filter(|(_, report)| report.recorded)
            .map(|(id, _)| id)
            .collect();
        let is_final = match self.keeps(RecordNeedsMargin) || loss_accepted {
            true => disks::is_final(&log_summaries, chosen, &recorded),
            false => chosen.quorum.may_elect(|id| {
                recorded.contains(id) && log_summaries.get(id).is_some_and(|held| held.counts)
            }),
        };
        require(is_final || !self.keeps(RecordPrecedesPublishing))?;
        world.identities[successor].published = true;
        world.attempts[attempt].phase = Phase::Over;
        world
            .replicas
            .iter_mut()
            .for_each(|replica| replica.reports[attempt] = None);
        Some(())
    }
}

/// Ballots rise in the order in which attempts begin. Beginning has no effect, so every order of
/// ballots and steps still occurs.
fn begin(world: &mut World, anchor: Identity) -> Option<()> {
    require(world.identities[anchor].published)?;
    let ballot = Ballot::above(world.attempts.iter().map(|attempt| attempt.ballot), 0);
    world.attempts.push(Attempt {
        anchor,
        ballot,
        phase: Phase::Fencing,
    });
    world
        .replicas
        .iter_mut()
        .for_each(|replica| replica.reports.push(None));
    Some(())
}

fn anchor(world: &mut World, at: At, identity: Identity) -> Option<()> {
    require(
        world.identities[identity].published
            && world
                .ancestors(identity)
                .any(|older| older == world.replicas[at].anchor),
    )?;
    world.depose(at);
    world.suspect(at);
    world.replicas[at].anchor = identity;
    Some(())
}

fn reports(world: &World, attempt: usize) -> impl Iterator<Item = (ReplicaId, &DiskReport)> {
    world
        .everyone()
        .filter_map(move |at| Some((id(at), world.replicas[at].reports[attempt].as_ref()?)))
}
