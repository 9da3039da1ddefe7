//! The service key is retired while payments flow, on a ledger large enough to be kept in memory.

use serde_json::json;

use crate::harness::{Cluster, Witness, state_in};

#[test]
fn replicas_that_kept_running_go_on_from_memory_to_the_state_of_a_full_replay() {
    let cluster = Cluster::up("--replicas 3 --banks 1 --snapshot-every 700");
    let witness = Witness::of(&cluster);
    for batch in 0..10 {
        let account = |n| json!({"id": format!("{batch}-{n}"), "bank": "bank01", "currency": "EUR", "credit_limit": 0});
        witness.operate(
            "/v1/accounts",
            &json!({"accounts": Vec::from_iter((0..5000).map(account))}),
        );
    }
    witness.under_load(|| {
        for _ in 0..3 {
            let report = cluster.command("recover").ok();
            assert_eq!(
                (&report["path"], &report["reads"]),
                (&json!("memory"), &json!(0))
            );
            witness.wait_for_more();
        }
    });
    witness.check();

    cluster.settle();
    let node = cluster.leader();
    let replayed = node
        .offline("rehearse --full-replay", &cluster.identity())
        .ok();
    assert_eq!(
        state_in(&cluster.command("recover").ok()),
        state_in(&replayed)
    );
    cluster.settle();
    cluster.command("down").ok();
    node.offline("audit", &cluster.identity()).ok();
}
