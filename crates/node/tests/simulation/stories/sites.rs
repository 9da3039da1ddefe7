//! Sites of three, two and two replicas, and two spares in a fourth.

use std::ops::Range;
use std::sync::Arc;

use kedge_api::query::{Query, StateQuery};
use kedge_api::service::{Role, Service};
use kedge_books::{Change, Principal, Request};
use kedge_node::host::Vault;
use kedge_node::replica::Replica;
use kedge_protocol::{Connection, FetchKey, Request as _, Submit};
use kedge_restore::own_log;
use kedge_store::MemoryDisk;
use kedge_trust::{Code, Seqno};
use rand::Rng;

use crate::runner::for_seeds;
use crate::world::{OPERATOR, Outcome, SECOND, Shape, TICK, World};

const SEEDS: Range<u64> = 0..4;
pub const SITES: [(&str, Range<usize>); 4] = [("a", 0..3), ("b", 3..5), ("c", 5..7), ("s", 7..9)];
/// The first two sites, which are a majority.
const NEAR: [usize; 5] = [0, 1, 2, 3, 4];
const THIRD: Range<usize> = 5..7;
const SPARES: Range<usize> = 7..9;

pub fn four_sites(seed: u64) -> World {
    let shape = Shape {
        spares: SPARES.len(),
        ..Shape::of(7)
    };
    let mut world = World::new(seed, shape);
    let member = |place: usize| world.machines[place].member.clone();
    let mut changes = Vec::from_iter(SPARES.map(member).map(Change::AddSpare));
    for (site, places) in SITES {
        changes.extend(places.map(|place| Change::Site {
            name: member(place).name,
            site: site.into(),
        }));
    }
    world.change(&NEAR, changes);
    world.until_open(0..9);
    world.until_acknowledged(30);
    world
}

impl World {
    fn kill(&mut self, places: impl IntoIterator<Item = usize>) {
        (places.into_iter()).for_each(|place| self.machines[place].lose_power());
    }

    /// How much a majority of the keepers has on its disks.
    fn kept(&self) -> Seqno {
        let log = |disk: &MemoryDisk| own_log(&disk.backup(), &self.anchor()).unwrap();
        let mut ends = Vec::from_iter(self.keepers.iter().map(|it| log(&it.disk).last_seqno()));
        ends.sort();
        ends[ends.len() / 2]
    }

    fn answers_a_read(&mut self, place: usize) -> bool {
        let read = async |replica: Arc<Replica>| {
            let query = Query::State(StateQuery::Directory);
            replica.query(Principal::Operator, query).await.is_ok()
        };
        let mut task = self.machines[place].request(read).unwrap();
        self.expect("the read ends", |_| task.is_finished());
        matches!(task.outcome(), Outcome::Done(true))
    }
}

#[test]
fn two_sites_that_are_cut_off_answer_nothing_that_the_keepers_lack() {
    for_seeds(SEEDS, |seed| {
        let mut world = four_sites(seed);
        let moment = world.random.random_range(0..200);
        world.run_for(TICK * moment);
        world.isolate(&NEAR);
        world.expect("they have a leader", |world| {
            world.leader().is_some_and(|it| it < 5)
        });
        world.assert_closed();
        assert!(!NEAR.into_iter().any(|place| world.answers_a_read(place)));
        let said = world.status(world.leader().unwrap()).message.unwrap();
        assert!(said.contains("keepers"), "{said}");

        let applied = NEAR.map(|place| world.status(place).commit);
        let kept = Some(world.kept());
        assert!(applied.into_iter().max() <= kept, "{applied:?} {kept:?}");
        world.finish();
    });
}

#[test]
fn the_loss_of_any_one_site_is_ridden_out() {
    for_seeds(SEEDS, |seed| {
        let mut world = four_sites(seed);
        for (_, places) in SITES {
            world.kill(places.clone());
            world.run_for(SECOND / 2);
            world.until_acknowledged(10);
            world.start(places);
            world.until_open(0..9);
        }
        world.finish();
    });
}

#[test]
fn a_spare_is_warm_without_the_key_and_gets_it_only_as_a_replica() {
    for_seeds(SEEDS, |seed| {
        let mut world = four_sites(seed);
        let (spare, identity) = (
            world.machines[7].member.clone(),
            world.anchor().fingerprint(),
        );
        let before = world.status(0).commit;
        world.expect("it has state, history and a snapshot", |world| {
            let status = world.status(7);
            status.role == Role::Spare
                && status.history_complete
                && status.snapshot_seqno > Some(before)
        });
        assert!(world.machines[7].vault.get(&identity).unwrap().is_none());
        assert!(!world.answers_a_read(7));
        let leader = world.by_rank()[0];
        let (network, leader) = (
            world.net.port(spare.key),
            world.machines[leader].member.clone(),
        );
        let refusals = world.insist([7], |_| {
            let leader = Connection::new(network.clone(), leader.clone());
            let change = Submit(
                OPERATOR,
                vec![Request::Changes(vec![Change::SnapshotEvery(70)])],
                None,
                None,
            );
            async move {
                let key = leader.ask(&FetchKey.under(identity), SECOND).await.err();
                let change = leader.ask(&change.under(identity), SECOND).await.err();
                Ok([key, change].map(|refusal| refusal.map(|refusal| refusal.code)))
            }
        });
        assert_eq!(refusals, [Some(Code::NotAdmitted); 2]);

        world.change(&NEAR, vec![Change::AddReplica(spare.clone())]);
        world.expect("it votes", |world| {
            world.status(0).voters.contains(&spare.name)
        });
        assert!(world.machines[7].vault.get(&identity).unwrap().is_some());
        world.finish();
    });
}

#[test]
fn the_lead_moves_to_the_site_that_commits_fastest_and_stays() {
    for_seeds(SEEDS, |seed| {
        let mut world = four_sites(seed);
        let leader = world.by_rank()[0];
        let (_, far) = SITES
            .into_iter()
            .find(|(_, site)| site.contains(&leader))
            .unwrap();
        let (far, rest): (Vec<_>, Vec<_>) = (0..9).partition(|place| far.contains(place));
        world
            .net
            .set_apart(&world.keys(&far), &world.keys(&rest), 10 * TICK);
        world.expect("a near site leads", |world| {
            world.leader().is_some_and(|leader| rest.contains(&leader))
        });
        world.until_acknowledged(10);
        let term = world.status(rest[0]).term;
        world.run_for(10 * SECOND);
        assert_eq!(world.status(rest[0]).term, term);
        world.finish();
    });
}

#[test]
fn another_site_leads_within_half_a_second_of_the_leaders_going_dark() {
    for_seeds(SEEDS, |seed| {
        let mut world = four_sites(seed);
        let leader = world.by_rank()[0];
        let (_, dark) = SITES
            .into_iter()
            .find(|(_, site)| site.contains(&leader))
            .unwrap();
        dark.for_each(|place| world.machines[place].pause());
        let is_led = world.run_until(SECOND / 2, |world| world.leader().is_some());
        assert!(is_led, "{}", world.describe());
    });
}

#[test]
fn through_random_faults_all_that_is_applied_anywhere_is_held_by_most_keepers() {
    for_seeds(SEEDS, |seed| {
        let mut world = four_sites(seed);
        for _ in 0..25 {
            let (_, site) = SITES[world.random.random_range(0..SITES.len())].clone();
            let (one, leader) = (world.random.random_range(0..9), world.leader());
            match world.random.random_range(0..10) {
                0 => world.kill(site),
                1 => world.kill(leader),
                2 => world.machines[one].stop(),
                3 => site.for_each(|place| world.machines[place].pause()),
                4 => world.isolate(&Vec::from_iter(site)),
                5 => world.isolate(&NEAR),
                6 => world.isolate_keepers(&[one % 3]),
                _ => world.mend(),
            }
            let span = TICK * world.random.random_range(1..700);
            world.run_for(span);
            let statuses = world.machines.iter().filter_map(|machine| machine.status());
            let applied = statuses
                .map(|status| status.commit)
                .max()
                .unwrap_or_default();
            assert!(world.kept() >= applied, "{}", world.describe());
        }
        world.mend();
        world.run_for(3 * SECOND);
        world.finish();
        world.until_open(SPARES);
    });
}

#[test]
fn a_new_identity_opens_on_its_first_roll_call_wherever_that_is_called() {
    for_seeds(60..90, |seed| {
        let mut world = World::new(seed, Shape::of(7));
        let far = [seed as usize % 7, (seed as usize + 1) % 7];
        let near = Vec::from_iter((0..7).filter(|place| !far.contains(place)));
        world
            .net
            .set_apart(&world.keys(&far), &world.keys(&near), 3 * TICK);
        world.until_acknowledged(5);
        world.recover(|_| {}).unwrap();
        world.until_open(0..7);
        assert_eq!(world.status(0).term, 2);
    });
}

#[test]
fn a_site_that_is_a_little_late_for_an_opening_delays_it_no_more_than_that() {
    for_seeds(SEEDS, |seed| {
        let mut world = four_sites(seed);
        world.kill(SPARES);
        let (first, plan) = (world.anchor(), world.operator.plan());
        world.operator.begin(plan, None);
        world.expect("it is published", |world| world.anchor() != first);
        THIRD.for_each(|place| world.machines[place].pause());
        world.run_for(SECOND * 3 / 10);
        world.start(THIRD);
        let identity = world.anchor().fingerprint();
        let is_open = |world: &World| world.is_open(0) && world.status(0).fingerprint == identity;
        assert!(world.run_until(SECOND / 2, is_open), "{}", world.describe());
        world.finish();
    });
}
