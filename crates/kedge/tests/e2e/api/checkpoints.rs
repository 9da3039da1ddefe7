//! Checkpoints in replies, and the proofs that join them.

use kedge_trust::{Anchor, Checkpoint, Hash};
use kedge_wire::SignedCheckpoint;
use serde_json::from_value;

use super::{Service, ok, payment, refused};

#[test]
fn every_acknowledgement_and_page_has_a_checkpoint_that_each_node_proves_it_holds() {
    let service = Service::up("--mirrors 1 --snapshot-every 50");
    let (cluster, bank) = (&service.cluster, service.cluster.bank("bank01"));
    let anchor = Anchor::from_pem(&std::fs::read(cluster.identity()).unwrap()).unwrap();
    let mut seen = Vec::<Checkpoint>::new();
    for sequence in 1..=24 {
        let payments = vec![payment("a1", "b", 1); sequence as usize];
        let reply = service.pay(&bank, sequence, &payments);
        seen.push(reply.checkpoint.unwrap());
        let last = ok(reply)["results"][sequence as usize - 1]["seqno"].as_u64();
        assert!(Some(seen[seen.len() - 1].seqno.0) >= last);
    }
    for node in cluster.servers() {
        cluster.wait_open(&node);
        let get = |path: &str| super::definite(|| bank.get(&node.url, path));
        seen.push(get("/v1/transactions?limit=1").checkpoint.unwrap());
        assert!(seen.is_sorted());
        for old in &seen {
            let reply = ok(get(&format!("/v1/checkpoint?from={}", old.seqno)));
            let reply: SignedCheckpoint = from_value(reply).unwrap();
            assert_eq!(reply.holding(old, &anchor).unwrap().root, reply.root);
            let root = Hash::sha256(b"another history");
            assert!(
                reply
                    .holding(&Checkpoint { root, ..*old }, &anchor)
                    .is_err()
            );
        }
        assert_eq!(ok(get("/v1/checkpoint"))["proof"], serde_json::json!([]));
        refused(get("/v1/checkpoint?from=9999"), 409, "history_diverged");
        refused(get("/v1/checkpoint?from=0"), 400, "bad_request");
    }
}
