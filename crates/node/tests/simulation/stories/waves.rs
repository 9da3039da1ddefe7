//! Every disk is replaced, three, three and one at a time.

use kedge_api::service::{Readiness, Status};
use kedge_store::{Disk, SegmentFile, SegmentName};

use crate::runner::for_seeds;
use crate::world::{SECOND, Shape, World};

/// The operator goes on once `is_ready` holds of every replica. Gives the world, unless the
/// replicas' last copy of some segment was thrown away.
fn replace_in_waves(seed: u64, is_ready: fn(&Status) -> bool) -> Option<World> {
    let mut world = World::new(seed, Shape::of(7));
    world.until_acknowledged(200);
    let sealed_on = |world: &World, place: usize| {
        let names = SegmentFile::list(&world.machines[place].disk)
            .unwrap()
            .into_iter()
            .map(|file| file.name);
        Vec::from_iter(names.filter(|name| matches!(name, SegmentName::Sealed { .. })))
    };
    let history = sealed_on(&world, 0);
    for wave in Vec::from_iter(0..7).chunks(3) {
        for &place in wave {
            world.machines[place].empty_disk();
        }
        let left: Vec<_> = (0..7).flat_map(|place| sealed_on(&world, place)).collect();
        if !history.iter().all(|name| left.contains(name)) {
            return None;
        }
        // One old segment is out of reach for a while, as if the links were slow.
        let (name, hidden) = (history[history.len() / 2].to_string(), "hidden");
        let rename = |world: &World, from: &str, to: &str| {
            let disks = world.machines.iter().map(|one| &one.disk);
            let disks = disks.chain(world.keepers.iter().map(|one| &one.disk));
            disks.for_each(|disk| _ = disk.rename(from, to));
        };
        let are_ready = |world: &World| (0..7).all(|place| is_ready(&world.status(place)));
        rename(&world, &name, hidden);
        world.start(wave.iter().copied());
        world.run_until(SECOND, are_ready);
        rename(&world, hidden, &name);
        world.expect("all are ready", are_ready);
    }
    Some(world)
}

#[test]
fn an_operator_who_waits_for_open_loses_no_history() {
    for_seeds(0..4, |seed| {
        let is_open = |status: &Status| status.state == Readiness::Open;
        let world = replace_in_waves(seed, is_open);
        world.expect("no segment is lost").finish();
    });
}

/// Leaves the rule out, by taking a replica that serves for one that is open.
#[test]
fn an_operator_who_waits_only_until_all_serve_would_lose_history() {
    assert!((0..4).any(|seed| replace_in_waves(seed, Status::serves).is_none()));
}
