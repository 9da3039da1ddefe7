//! An unattended recovery does without a node that it has seated, if there is another.

use crate::runner::for_seeds;
use crate::world::{SECOND, Shape, World};

/// Three of the four spares are seated, so most seeds hit one of those.
#[test]
fn a_spare_whose_disk_hangs_after_the_look_gives_its_seat_to_another() {
    for_seeds(0..4, |seed| {
        let shape = Shape {
            spares: 4,
            ..Shape::of(3)
        };
        let mut world = World::new(seed, shape);
        world.list_spares(3..7);
        world.recover_after(SECOND);
        world.until_acknowledged(10);
        (0..3).for_each(|place| world.machines[place].lose_power());
        while world.fenced_keepers() == 0 {
            assert!(world.now < 60 * SECOND, "nobody fences");
            world.step();
        }
        world.machines[3 + seed as usize % 4].disk_delay = 1000 * SECOND;
        world.expect("a successor opens", |it| it.successors() == 1);
        world.until_acknowledged(10);
    });
}
