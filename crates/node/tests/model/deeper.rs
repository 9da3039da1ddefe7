//! Searches of millions of states each, for when the rules change:
//! `cargo test -p kedge-node --test model -- --ignored --nocapture --test-threads 1`.

use crate::goals::*;
use crate::model::Scenario;
use crate::world::Budget;
use crate::{check, quiet};

#[test]
#[ignore = "a deeper search"]
fn three_campaigns_among_lost_disks() {
    let budget = Budget {
        campaigns: 3,
        entries: 1,
        restarts: 1,
        rollbacks: 1,
        emptyings: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 3,
            seeks_dead_ends: false,
            term_steps: &[1, 3],
            goals: &[VOUCHED, ROLL_CALL],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn rivals_and_a_successor_that_opens() {
    let budget = Budget {
        campaigns: 1,
        entries: 1,
        rollbacks: 1,
        recoveries: 2,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 3,
            goals: &[REOPENED, ADOPTED, RECOVERED_TWICE],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn three_rivals_among_lost_disks() {
    let budget = Budget {
        restarts: 1,
        rollbacks: 1,
        emptyings: 1,
        recoveries: 3,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 3,
            seeks_dead_ends: false,
            starts_led: false,
            goals: &[ADOPTED],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn two_campaigns_in_the_middle_of_a_replacement() {
    let budget = Budget {
        campaigns: 2,
        entries: 1,
        changes: 2,
        rollbacks: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 4,
            seeks_dead_ends: false,
            goals: &[REPLACED, VOUCHED],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn five_replicas_with_rivals_and_lost_disks() {
    let budget = Budget {
        entries: 1,
        rollbacks: 1,
        emptyings: 1,
        recoveries: 2,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 5,
            seeks_dead_ends: false,
            goals: &[ADOPTED],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn five_replicas_restart_in_the_middle_of_a_replacement() {
    let budget = Budget {
        campaigns: 1,
        changes: 2,
        restarts: 2,
        rollbacks: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 6,
            goals: &[REPLACED, ROLL_CALL],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn seven_replicas_with_a_forgotten_vote() {
    let budget = Budget {
        campaigns: 2,
        restarts: 3,
        rollbacks: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 7,
            seeks_dead_ends: false,
            starts_led: false,
            term_steps: &[3],
            goals: &[ROLL_CALL],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn seven_replicas_with_rivals_and_a_rollback() {
    let budget = Budget {
        rollbacks: 1,
        recoveries: 2,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 7,
            seeks_dead_ends: false,
            starts_led: false,
            goals: &[ADOPTED],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn seven_replicas_recovered_with_lost_disks() {
    let budget = Budget {
        entries: 1,
        rollbacks: 1,
        emptyings: 1,
        recoveries: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 7,
            seeks_dead_ends: false,
            goals: &[RECOVERED],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn rivals_beside_a_service_whose_disks_are_lost() {
    let budget = Budget {
        entries: 2,
        rollbacks: 1,
        emptyings: 1,
        recoveries: 2,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 3,
            seeks_dead_ends: false,
            goals: &[VOUCHED, ADOPTED],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn a_recovery_beside_a_roll_call_among_lost_disks() {
    let budget = Budget {
        campaigns: 1,
        entries: 1,
        power_cuts: 1,
        rollbacks: 1,
        emptyings: 1,
        recoveries: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 3,
            goals: &[ROLL_CALL, REOPENED],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn rivals_in_the_middle_of_a_replacement() {
    let budget = Budget {
        changes: 2,
        rollbacks: 1,
        recoveries: 2,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 4,
            seeks_dead_ends: false,
            goals: &[REPLACED, ADOPTED],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn a_recovery_beside_an_election_in_the_middle_of_a_replacement() {
    let budget = Budget {
        campaigns: 1,
        changes: 2,
        emptyings: 1,
        recoveries: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 4,
            goals: &[REPLACED, REOPENED],
            ..quiet()
        },
        &[],
    );
}

#[test]
#[ignore = "a deeper search"]
fn three_rivals_and_a_successor_that_opens() {
    let budget = Budget {
        campaigns: 1,
        rollbacks: 1,
        recoveries: 3,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 3,
            seeks_dead_ends: false,
            starts_led: false,
            goals: &[REOPENED, RECOVERED_TWICE],
            ..quiet()
        },
        &[],
    );
}
