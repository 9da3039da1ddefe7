//! Most replicas are rolled back, and every keeper with them. The loss must be loud, and only the last
//! resort goes on from it.
//!
//! The banks rest, since they would rightly find their promises broken. The operator's changes stand
//! in for their payments.

use std::sync::Arc;

use kedge_api::service::{Readiness, Service};
use kedge_books::{Change, Request};
use kedge_local::lost;
use kedge_trust::{Code, Seqno};

use super::busy;
use crate::runner::for_seeds;
use crate::world::{Machine, OPERATOR, SECOND, Shape, World};

impl World {
    #[track_caller]
    fn be_sent_to_the_last_resort(&mut self) {
        let refusal = self.recover(|_| {}).unwrap_err();
        assert!(refusal.message.contains("--without-keepers"), "{refusal}");
        self.turn_to_the_last_resort();
    }

    /// Commits `count` transactions that differ with `mark`, and gives the last seqno.
    pub(super) fn commit_changes(&mut self, side: &[usize], count: u64, mark: u64) -> Seqno {
        for change in 0..count {
            let request = Request::Changes(vec![Change::SnapshotEvery(20 + mark + change % 2)]);
            self.insist(side.to_vec(), |replica| {
                let request = request.clone();
                async move { replica.submit(OPERATOR, request).await }
            });
        }
        self.run_for(SECOND / 2);
        side.iter()
            .map(|place| self.status(*place).commit)
            .max()
            .unwrap()
    }
}

/// Five disks go back, and reopen without what the other two hold. By the seed, the new history is
/// shorter or longer than the old, the two are restarted or only cut off, and the term is used again.
#[test]
fn good_disks_that_return_keep_what_was_committed_and_stop_the_service() {
    for_seeds(0..12, |seed| {
        let (added, restarts, reuses_term) =
            ([0, 5, 90][seed as usize % 3], seed / 3 % 2 == 0, seed >= 6);
        let mut world = busy(seed, 7);
        world.come_to_rest();
        let (everyone, fork) = (world.by_rank(), world.status(0).commit);
        let backups: Vec<_> = world.machines.iter().map(|one| one.disk.backup()).collect();
        let mut keepers = world.keeper_images();
        if reuses_term {
            world.machines.iter_mut().for_each(Machine::kill);
            world.start(0..7);
            world.until_open(0..7);
        }
        let committed = world.commit_changes(&everyone, 40, 0);
        let ranks = world.by_rank();
        let (forgetful, good) = ranks.split_at(5);
        world.isolate(good);
        for &place in forgetful {
            world.machines[place].put_back(backups[place].backup());
        }
        world.put_keepers_back(&mut keepers);
        world.start(forgetful.to_vec());
        world.until_open(forgetful.to_vec());
        world.commit_changes(forgetful, added, 2);
        if restarts {
            good.iter().for_each(|place| world.machines[*place].kill());
        }

        let says_so = |world: &World| {
            (0..7).map(|place| world.status(place)).all(|status| {
                let names_it = |alarm: &String| alarm.contains(&format!("seqno {committed},"));
                status.state == Readiness::Recovering && status.alarms.iter().any(names_it)
            })
        };
        world.mend();
        world.expect("every replica stops, and names the seqno", says_so);
        world.cut_all_power();
        world.mend();
        world.expect("they all remember", says_so);
        for &place in good {
            let log = kedge_restore::own_log(&world.machines[place].disk, &world.anchor());
            assert_eq!(log.unwrap().last_seqno(), committed);
        }

        world.be_sent_to_the_last_resort();
        let refusal = world.recover(|_| {}).unwrap_err();
        assert_eq!(refusal.code, Code::TooFewLedgers);
        assert!(
            refusal
                .message
                .ends_with(&format!("--accept-loss-after {fork}")),
            "{refusal}"
        );
        world
            .recover(|plan| plan.attestation.accept_loss_after = Some(fork))
            .unwrap();
        world.until_open(0..7);
        world.commit_changes(&everyone, 2, 4);
    });
}

/// The five recover before the two return, so the link says that nothing was lost. By the seed, their
/// history is shorter or longer than the old one, which may reach into sealed segments.
#[test]
fn good_disks_that_return_after_a_recovery_stop_the_service_and_keep_what_it_lost() {
    for_seeds(0..6, |seed| {
        let (added, lost) = (
            [0, 5, 90][seed as usize % 3],
            [8, 50][seed as usize / 3 % 2],
        );
        let mut world = busy(seed, 7);
        world.come_to_rest();
        let (everyone, fork) = (world.by_rank(), world.status(0).commit);
        let backups: Vec<_> = world.machines.iter().map(|one| one.disk.backup()).collect();
        let mut keepers = world.keeper_images();
        let committed = world.commit_changes(&everyone, lost, 0);
        let (forgetful, good) = everyone.split_at(5);
        good.iter().for_each(|place| world.machines[*place].kill());
        for &place in forgetful {
            world.machines[place].put_back(backups[place].backup());
        }
        world.put_keepers_back(&mut keepers);
        world.start(forgetful.to_vec());
        world.until_open(forgetful.to_vec());
        world.commit_changes(forgetful, added, 2);
        world.recover(|_| {}).unwrap();

        let says_so = |world: &World| {
            let both = format!("seqno {committed}, and the service went on from seqno {fork} ");
            let names_it = |place: &usize| {
                let status = world.status(*place);
                status.alarms.iter().any(|alarm| alarm.contains(&both))
            };
            good.iter().all(names_it)
        };
        world.mend();
        world.expect("every replica stops, and names the seqno", |world| {
            (0..7).map(|place| world.status(place)).all(|status| {
                // One that has loaded no directory yet does not speak of keepers.
                let ways = [
                    format!("follows seqno {fork}."),
                    format!("from seqno {fork} "),
                ];
                let names_it = |alarm: &String| ways.iter().any(|it| alarm.contains(it));
                status.state == Readiness::Recovering && status.alarms.iter().any(names_it)
            })
        });
        world.be_sent_to_the_last_resort();
        assert_eq!(world.recover(|_| {}).unwrap_err().code, Code::TooFewLedgers);
        let accept = |plan: &mut kedge_recovery::Plan| {
            plan.attestation.accept_loss_after = Some(fork);
        };
        world.recover(accept).unwrap();
        world.expect("the good disks name both seqnos", says_so);
        // The old log is cleared away at the new epoch's first seal.
        world.commit_changes(&everyone, 50, 4);
        world.cut_all_power();
        world.mend();
        world.until_open(0..7);
        let mut alarms = (0..7).flat_map(|place| world.status(place).alarms);
        assert_eq!(alarms.find(|alarm| alarm.contains("are lost")), None);
        for &place in &everyone {
            let disk = Arc::new(world.machines[place].disk.backup());
            let mut seqnos = Vec::new();
            let listing = lost::Listing::noted(disk).unwrap();
            assert!(listing.unread.is_empty(), "{:?}", listing.unread);
            for log in listing.logs {
                assert!(log.branch.is_accepted);
                let read = log.read(|_, block| {
                    seqnos.extend(block.first.0..=block.last().0);
                    Ok::<_, kedge_store::Error>(())
                });
                read.unwrap();
            }
            let held = (fork.0 + 1..=committed.0).filter(|_| good.contains(&place));
            assert_eq!(seqnos, Vec::from_iter(held));
        }
    });
}

/// Five disks go back, use a term again and commit as much as the other two hold, so that all seven
/// logs may end with the same entry and seqno. The operator chooses the history of the two.
#[test]
fn a_history_is_told_from_its_twin_by_its_root() {
    for_seeds(0..6, |seed| {
        let shape = Shape {
            snapshot_every: 10_000,
            ..Shape::of(7)
        };
        let mut world = World::new(seed, shape);
        world.until_acknowledged(10);
        world.come_to_rest();
        let fork = world.status(0).commit;
        let backups: Vec<_> = world.machines.iter().map(|one| one.disk.backup()).collect();
        let mut keepers = world.keeper_images();
        let mut run = |world: &mut World, side: &[usize], mark: u64| {
            world.machines.iter_mut().for_each(Machine::kill);
            for &place in side {
                world.machines[place].put_back(backups[place].backup());
            }
            world.put_keepers_back(&mut keepers);
            world.start(side.to_vec());
            world.until_open(side.to_vec());
            world.commit_changes(side, 3, 9_000 + mark);
            let log = kedge_restore::own_log(&world.machines[side[0]].disk, &world.anchor());
            kedge_restore::signed_end(&log.unwrap()).unwrap()
        };
        let first = run(&mut world, &[0, 1, 2, 3, 4, 5, 6], 0);
        let second = run(&mut world, &[2, 3, 4, 5, 6], 2);
        assert!(first.end.seqno == second.end.seqno && first.end != second.end);
        world.mend();
        world.expect("the loss is noticed", |world| {
            (0..7).all(|place| world.status(place).state == Readiness::Recovering)
        });

        world.be_sent_to_the_last_resort();
        let choose = |plan: &mut kedge_recovery::Plan| {
            (plan.floor, plan.attestation.accept_loss_after) = (Some(first.end), Some(fork));
        };
        world.recover(choose).unwrap();
        world.until_open(0..7);
        for machine in &world.machines {
            let log = kedge_restore::own_log(&machine.disk, &world.anchor()).unwrap();
            assert_eq!(log.head().start.root(), first.end.root);
        }
    });
}
