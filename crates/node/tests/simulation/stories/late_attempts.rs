//! Every attempt at a change is delivered again, however late, and to any replica.

use kedge_api::service::Service;
use kedge_books::{AccountChange, AccountChangeOutcome, Precondition, Reply, Request, TurnedBack};
use rand::Rng;

use super::{SEEDS, busy};
use crate::banks::account_id;
use crate::runner::for_seeds;
use crate::world::{OPERATOR, World};

/// The credit limit asked for, and the precondition that came with it.
type Attempt = (u64, Precondition);

const REPLICAS: usize = 5;
/// So high that no payment is rejected for either.
const LIMITS: [u64; 2] = [1 << 50, 1 << 51];

impl World {
    fn attempt(&mut self, (limit, precondition): Attempt) -> Reply {
        let first = self.random.random_range(0..REPLICAS);
        let places = (first..REPLICAS).chain(0..first);
        let change = AccountChange {
            id: account_id(0),
            credit_limit: Some(limit),
            frozen: None,
        };
        let done = self.insist(places, |replica| {
            let request = Request::account_changes(vec![change.clone()]).unwrap();
            async move { (replica.submit_with(OPERATOR, request, Some(precondition))).await }
        });
        done.reply
    }

    /// Gives the attempts that it took, of which the last was never sent if it `gives_up`.
    fn set_limit(&mut self, limit: u64, gives_up: bool) -> Vec<Attempt> {
        let mut attempts = vec![(limit, Precondition::NEW)];
        while let Reply::TurnedBack(TurnedBack::Stale(given) | TurnedBack::Overtaken(given)) =
            self.attempt(attempts[attempts.len() - 1])
        {
            attempts.push((limit, given));
            if gives_up {
                break;
            }
        }
        attempts
    }
}

#[test]
fn no_late_attempt_undoes_an_acknowledged_change() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, REPLICAS);
        let mut sent = Vec::new();
        for _ in 0..10 {
            let [abandoned, limit] = [(); 2].map(|()| LIMITS[world.random.random_range(0..2)]);
            sent.extend(world.set_limit(abandoned, true));
            sent.extend(world.set_limit(limit, false));
            if world.random.random_bool(0.3) {
                let leader = world.by_rank()[0];
                world.machines[leader].kill();
                world.start([leader]);
                world.until_open(0..REPLICAS);
            }
            for attempt in sent.clone() {
                match world.attempt(attempt) {
                    Reply::TurnedBack(_) => assert_ne!(attempt.0, limit),
                    reply => {
                        let unchanged = vec![AccountChangeOutcome::Unchanged];
                        assert_eq!(reply, Reply::AccountChanges(unchanged));
                    }
                }
            }
        }
    });
}
