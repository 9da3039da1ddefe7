//! What each endpoint answers.

use serde_json::{Value, json};

use super::{Service, account, ok, payment, refused, request};
use crate::harness::kedge;

#[test]
fn accounts_open_once_and_payments_apply_in_order_with_their_reasons() {
    let service = Service::up("");
    let results = service.open(&[
        account("usd", "bank01", "USD", 100),
        account("deep", "bank01", "EUR", i64::MAX),
        account("a1", "bank01", "EUR", 100),
        account("a1", "bank01", "EUR", 101),
        account("x", "bank99", "EUR", 0),
    ]);
    let rejected = |reason| json!({"status": "rejected", "reason": reason});
    let (opened, exists) = (json!({"status": "opened"}), json!({"status": "exists"}));
    assert_eq!(
        results,
        json!([
            opened,
            opened,
            exists,
            rejected("id_taken"),
            rejected("unknown_bank")
        ])
    );

    let cases = [
        (payment("a1", "a2", 100), None),
        (payment("a2", "b", 200), None),
        (payment("a1", "nobody", 1), Some("unknown_account")),
        (payment("b", "b", 1), Some("not_owner")),
        (payment("a1", "a1", 1), Some("same_account")),
        (payment("usd", "b", 1), Some("currency_mismatch")),
        (payment("a1", "b", 1), Some("insufficient_funds")),
        (payment("deep", "b", i64::MAX), Some("overflow")),
    ];
    let bank = service.cluster.bank("bank01");
    let results =
        ok(service.pay(&bank, 1, &cases.clone().map(|(payment, _)| payment)))["results"].take();
    let first = results[0]["seqno"].as_u64().unwrap();
    let time = results[0]["time"].as_str().unwrap();
    assert!(
        time.ends_with('Z') && time.parse::<kedge_trust::Time>().is_ok(),
        "{time}"
    );
    let expected = (first..)
        .zip(cases)
        .map(|(seqno, (_, reason))| match reason {
            None => json!({"seqno": seqno, "time": time, "status": "settled"}),
            Some(reason) => {
                json!({"seqno": seqno, "time": time, "status": "rejected", "reason": reason})
            }
        });
    assert_eq!(results, Value::from_iter(expected));
    assert_eq!(
        ["a1", "a2", "b"].map(|id| service.balance(id)),
        [-100, -100, 200]
    );

    let read = ok(service.get(&bank, "/v1/accounts/a1"));
    assert_eq!(
        read,
        json!({"id": "a1", "bank": "bank01", "currency": "EUR", "credit_limit": 100, "frozen": false, "balance": -100, "held": 0, "as_of": first + 7})
    );
}

#[test]
fn only_the_last_request_repeats_and_it_moves_no_money() {
    let service = Service::up("");
    let (bank, other) = (
        service.cluster.bank("bank01"),
        service.cluster.bank("bank02"),
    );
    assert_eq!(
        ok(service.get(&bank, "/v1/channels/gw")),
        json!({"sequence": 0})
    );
    let payments = [payment("a1", "b", 7)];
    ok(service.pay(&bank, 1, &payments));
    let first = ok(service.pay(&bank, 2, &payments));
    for node in service.cluster.replicas() {
        let again =
            super::definite(|| bank.post(&node.url, "/v1/payments", &request("gw", 2, &payments)));
        assert_eq!(ok(again), first);
    }
    for (sequence, amount) in [(0, 7), (1, 7), (2, 8), (4, 7)] {
        let reply = service.pay(&bank, sequence, &[payment("a1", "b", amount)]);
        assert_eq!(refused(reply, 409, "sequence_conflict")["expected"], 3);
    }
    assert_eq!(service.balance("b"), 14);
    assert_eq!(
        ok(service.get(&bank, "/v1/channels")),
        json!({"channels": [{"channel": "gw", "sequence": 2}]})
    );
    assert_eq!(
        ok(service.get(&other, "/v1/channels/gw")),
        json!({"sequence": 0})
    );
}

#[test]
fn pages_cover_the_ledger_in_order_across_segments() {
    let service = Service::up("--snapshot-every 50");
    let bank = service.cluster.bank("bank01");
    for sequence in 1..=12 {
        ok(service.pay(&bank, sequence, &vec![payment("a1", "b", 1); 20]));
    }
    for (caller, limit) in [(&service.operator, 7), (&bank, 33), (&bank, 10_000)] {
        let (mut listed, mut from) = (Vec::new(), Some(1));
        while let Some(seqno) = from {
            let mut page = ok(service.get(
                caller,
                &format!("/v1/transactions?from={seqno}&limit={limit}"),
            ));
            from = page["next"].as_u64();
            assert!(page["transactions"].as_array().unwrap().len() <= limit);
            listed.append(page["transactions"].as_array_mut().unwrap());
        }
        assert!(listed.is_sorted_by(|a, b| a["seqno"].as_u64() < b["seqno"].as_u64()));
        listed.retain(|transaction| transaction["kind"] == "payment");
        assert_eq!(listed.len(), 240);
        assert!(listed.is_sorted_by_key(|paid| paid["time"].as_str().unwrap()));
        listed[239].as_object_mut().unwrap().remove("seqno");
        listed[239].as_object_mut().unwrap().remove("time");
        let last = json!({"kind": "payment", "bank": "bank01", "channel": "gw", "sequence": 12, "from": "a1", "to": "b",
            "amount": 1, "currency": "EUR", "reference": "", "status": "rejected", "reason": "insufficient_funds"});
        assert_eq!(listed[239], last);
    }
    let beyond = ok(service.get(&bank, &format!("/v1/transactions?from={}", u64::MAX)));
    let cursor = beyond["cursor"].as_str().unwrap();
    assert_eq!(
        beyond,
        json!({"transactions": [], "next": null, "cursor": cursor})
    );
}

#[test]
fn plain_curl_pays_and_its_receipt_outlives_a_recovery() {
    let service = Service::up("");
    let run = |curl: &mut std::process::Command| {
        let output = curl.arg("--fail").output().expect("curl is installed");
        assert!(output.status.success(), "{output:?}");
        output.stdout
    };
    let body = request("gw", 1, &[payment("a1", "b", 5)]).to_string();
    let [paid, again] = ["--http1.1", "--http2"]
        .map(|version| run(service.curl("/v1/payments").args([version, "-d", &body])));
    assert_eq!(paid, again);
    let seqno = serde_json::from_slice::<Value>(&paid).unwrap()["results"][0]["seqno"].take();
    run(service
        .curl(&format!("/v1/transactions/{seqno}/receipt"))
        .args(["-o", "receipt"]));
    let dir = service.cluster.dir();
    let verify = || {
        kedge("verify")
            .with("--identity", service.cluster.identity())
            .arg(dir.join("receipt"))
    };
    assert_eq!(verify().ok()["transaction"]["amount"], 5);

    service.cluster.command("recover").ok();
    service.cluster.settle();
    verify().refused();
    run(service
        .curl(&format!("/v1/identity/chain?seqno={seqno}"))
        .args(["-o", "chain"]));
    verify().with("--chain", dir.join("chain")).ok();
    assert_eq!(run(service.curl("/v1/payments").args(["-d", &body])), paid);
}

#[test]
fn every_described_path_is_served_and_the_metrics_count_payments() {
    let service = Service::up("");
    let bank = service.cluster.bank("bank01");
    // In a path, `{id}` stands for an account or for a payment.
    let mut payments = [payment("a1", "b", 1), payment("a1", "b", 1)];
    (payments[0]["id"], payments[1]["id"]) = (json!("a1"), json!("a2"));
    let seqno = ok(service.pay(&bank, 1, &payments))["results"][0]["seqno"].to_string();
    let description = ok(service.get(&bank, "/v1/openapi.json"));
    assert_eq!(description, kedge("openapi").ok());
    let day = kedge("day close").with("--dir", service.cluster.dir()).ok();
    for (path, operations) in description["paths"].as_object().unwrap() {
        let path = path
            .replace("{id}", "a1")
            .replace("{channel}", "gw")
            .replace("{date}", day["closed"].as_str().unwrap())
            .replace("{epoch}", "x")
            .replace("{key}", &"0".repeat(64))
            .replace("{seqno}", &seqno);
        let path = path.replace("/chain", &format!("/chain?seqno={seqno}"));
        for (method, operation) in operations.as_object().unwrap() {
            let caller = if operation["tags"][0] == "bank" {
                &bank
            } else {
                &service.operator
            };
            match method.as_str() {
                "get" => assert_eq!(service.get(caller, &path).status, 200, "{path}"),
                _ if path.ends_with("/stop") => drop(ok(service.post(caller, &path, &json!({})))),
                // It takes no body, and the payment came first.
                _ if path.ends_with("/cancel") => assert_eq!(
                    ok(service.post(caller, &path, &json!({})))["status"],
                    "settled"
                ),
                _ => drop(refused(
                    service.post(caller, &path, &json!({})),
                    400,
                    "bad_request",
                )),
            }
        }
    }
    let text = description.to_string();
    for reference in text.split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(
            description["components"]["schemas"].get(name).is_some(),
            "{name} is not described"
        );
    }
    refused(service.get(&bank, "/v1/nothing"), 404, "not_found");
    refused(
        service.get(&bank, "/v1/payments"),
        405,
        "method_not_allowed",
    );

    let metrics = String::from_utf8(service.get(&bank, "/metrics").body.into()).unwrap();
    assert!(
        metrics.contains("\nkedge_payments_total 2\n") && metrics.contains("\nkedge_open 1\n"),
        "{metrics}"
    );
}

#[test]
fn a_lone_replica_takes_writes_after_it_was_idle() {
    let cluster = crate::harness::Cluster::up("--replicas 1 --banks 1");
    // Longer than a leader goes on without hearing from a majority.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let open = kedge("open-accounts a --bank bank01 --currency EUR").with("--dir", cluster.dir());
    assert_eq!(open.ok()["results"][0]["status"], "opened");
}
