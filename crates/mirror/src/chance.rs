//! The randomness that spreads a fleet's calls and picks. Nothing secret comes from it.

use std::cell::RefCell;

use rand::SeedableRng;
use rand::rngs::SmallRng;

thread_local! {
    static SOURCE: RefCell<SmallRng> = SmallRng::from_rng(&mut rand::rng()).into();
}

/// Makes the mirrors on this thread repeat themselves, for a simulation.
pub fn seed_thread(seed: u64) {
    SOURCE.set(SmallRng::seed_from_u64(seed));
}

pub fn random() -> SmallRng {
    SOURCE.with_borrow_mut(SmallRng::from_rng)
}
