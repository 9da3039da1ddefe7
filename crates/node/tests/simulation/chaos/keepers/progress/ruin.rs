//! What becomes of all that is outside the core, for good.

use std::time::Duration;

use kedge_trust::Fingerprint;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Progress, crash};
use crate::world::{Machine, Node};

const HUNG: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
enum Ruin {
    Down,
    /// It does not even refuse a connection.
    Dark,
    Restarted,
    Paused,
    HungDisk,
    SlowDisk,
    /// From some others, both ways.
    Cut,
    Deaf,
    Mute,
    CannotCall,
    CannotBeCalled,
}

const RUINS: [Ruin; 15] = {
    use Ruin::*;
    [
        Down,
        Down,
        Dark,
        Restarted,
        Paused,
        HungDisk,
        SlowDisk,
        Cut,
        Cut,
        Cut,
        Cut,
        Deaf,
        Mute,
        CannotCall,
        CannotBeCalled,
    ]
};

impl Ruin {
    fn strike(self, machine: &mut Machine<impl Node>, random: &mut StdRng) {
        match self {
            Self::Down | Self::Dark => machine.lose_power(),
            Self::Restarted if machine.is_running() => crash(machine),
            Self::Paused => machine.pause(),
            Self::HungDisk => machine.disk_delay = HUNG,
            Self::SlowDisk => {
                let delay = Duration::from_millis(random.random_range(50..=250));
                machine.disk_delay = machine.disk_delay.max(delay);
            }
            _ => {}
        }
    }
}

impl Progress {
    /// Machines often fail alike, as those behind one firewall do.
    pub(super) fn ruin_the_rest(&mut self) {
        let world = &mut self.kept.chaos.world;
        let (voters, others): (Vec<_>, Vec<_>) =
            (self.rest.nodes.iter()).partition(|it| self.voters.contains(it));
        let groups = [
            world.keys(&voters),
            world.keys(&others),
            world.keeper_keys(self.rest.keepers.clone()),
        ];
        let mut blows = Vec::new();
        for group in groups {
            for _ in 0..world.random.random_range(1..=2) {
                let size = *[1, 9, 9].choose(&mut world.random).unwrap();
                for victims in group.chunks(size) {
                    let ruin = *RUINS.choose(&mut world.random).unwrap();
                    blows.push((ruin, victims.to_vec()));
                }
            }
        }
        blows.shuffle(&mut world.random);
        for (ruin, victims) in blows {
            self.ruin(ruin, &victims);
            self.world().pass_up_to(&[1, 1, 50, 500]);
        }
    }

    fn ruin(&mut self, ruin: Ruin, victims: &[Fingerprint]) {
        let world = &mut self.kept.chaos.world;
        let all = (world.machines.iter().map(|it| &it.member))
            .chain(world.keepers.iter().map(|it| &it.member));
        let all = Vec::from_iter(all.cloned());
        let (nodes, keepers) = (
            world.keys(&self.core.nodes),
            world.keeper_keys(self.core.keepers.clone()),
        );
        let mut some = Vec::from_iter(all.iter().map(|it| it.key));
        some.retain(|_| world.random.random());
        let choices = [
            &keepers,
            &keepers,
            &nodes,
            &[&nodes[..], &keepers].concat(),
            &some,
        ];
        let mut others = choices.choose(&mut world.random).unwrap().to_vec();
        others.retain(|it| !victims.contains(it));
        let names = |keys: &[Fingerprint]| {
            Vec::from_iter(
                all.iter()
                    .filter(|it| keys.contains(&it.key))
                    .map(|it| &it.name),
            )
        };
        tracing::info!(
            "{:?}: {:?} {ruin:?} {:?}",
            world.now,
            names(victims),
            names(&others)
        );
        for victim in victims {
            match ruin {
                Ruin::Dark => world.net.darken(*victim),
                Ruin::CannotCall => world.net.bar_calls(others.iter().map(|to| (*victim, *to))),
                Ruin::CannotBeCalled => {
                    (world.net).bar_calls(others.iter().map(|it| (*it, *victim)))
                }
                _ => {}
            }
        }
        if matches!(ruin, Ruin::Cut | Ruin::Mute) {
            world.block(victims, &others);
        }
        if matches!(ruin, Ruin::Cut | Ruin::Deaf) {
            world.block(&others, victims);
        }
        for machine in (world.machines.iter_mut()).filter(|it| victims.contains(&it.member.key)) {
            ruin.strike(machine, &mut world.random);
        }
        for keeper in (world.keepers.iter_mut()).filter(|it| victims.contains(&it.member.key)) {
            ruin.strike(keeper, &mut world.random);
        }
    }
}
