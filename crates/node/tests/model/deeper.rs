//! Searches that mix more faults, for when the rules change:
//! `cargo test -p kedge-node --test model -- --ignored --nocapture`. `KEDGE_SEARCH=token` runs only
//! those with that word in their names.

use crate::goals::*;
use crate::model::Scenario;
use crate::world::Budget;
use crate::{check, quiet};

#[rustfmt::skip]
fn searches() -> Vec<(&'static str, Scenario)> {
    let none = Budget::default();
    let live = |replicas, budget, goals| Scenario { replicas, budget, goals, ..quiet() };
    let safe = |replicas, budget, goals| Scenario { seeks_dead_ends: false, ..live(replicas, budget, goals) };
    let unled = |scenario| Scenario { starts_led: false, ..scenario };
    let skipping = |term_steps, scenario| Scenario { term_steps, ..scenario };
    vec![
        ("three campaigns among lost disks",
            skipping(&[1, 3], safe(3, Budget { campaigns: 3, entries: 1, restarts: 1, rollbacks: 1, emptyings: 1, ..none }, &[VOUCHED, ROLL_CALL]))),
        ("two campaigns during a replacement",
            safe(4, Budget { campaigns: 2, entries: 1, changes: 2, rollbacks: 1, ..none }, &[REPLACED, VOUCHED])),
        ("seven replicas with a forgotten vote",
            unled(skipping(&[3], safe(7, Budget { campaigns: 2, restarts: 3, rollbacks: 1, ..none }, &[ROLL_CALL])))),
        ("five replicas restart during a replacement",
            live(6, Budget { campaigns: 1, changes: 2, restarts: 2, rollbacks: 1, ..none }, &[REPLACED, ROLL_CALL])),
        ("a token beside a second leader",
            safe(5, Budget { campaigns: 2, entries: 2, planned_stops: 1, relapses: 1, ..none }, &[REDEEMED, SECOND_LEADER])),
        ("a token beside a roll call",
            safe(5, Budget { campaigns: 2, restarts: 2, planned_stops: 1, relapses: 1, ..none }, &[REDEEMED, ROLL_CALL])),
    ]
}

#[test]
#[ignore = "takes about 20 minutes"]
fn mixed_faults_break_no_promise() {
    let only = std::env::var("KEDGE_SEARCH").unwrap_or_default();
    for (name, scenario) in searches()
        .into_iter()
        .filter(|(name, _)| name.contains(&only))
    {
        print!("{name}: ");
        check(scenario, &[]);
    }
}
