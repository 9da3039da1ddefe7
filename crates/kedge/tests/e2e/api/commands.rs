//! The everyday commands, and the operator's changes to the directory.

use serde_json::{Value, json};

use super::files::repeated;
use super::{Service, ok};
use crate::harness::{Witness, kedge};

#[test]
fn a_new_bank_joins_pays_and_proves_it_from_the_command_line() {
    let service = Service::up("");
    let file = |name| service.cluster.dir().join(name);
    kedge("key new").arg(file("banks/Été")).ok();
    service
        .command("bank add Été")
        .arg(file("banks/Été.pem"))
        .ok();
    std::fs::write(
        file("accounts.csv"),
        "\u{feff}bank,id,credit_limit,currency\r\nÉté,..,50,EUR\r\nÉté,007,0,EUR\r\n",
    )
    .unwrap();
    let opened = service
        .command("open-accounts")
        .with("--file", file("accounts.csv"))
        .ok();
    assert_eq!(
        opened,
        json!({"results": [{"status": "opened"}, {"status": "opened"}]})
    );

    let pay = || service.command("pay --as Été --from .. --to 007 --amount 20 --currency EUR");
    let paid = pay().ok();
    let id = format!("--id {}", paid["results"][0]["id"].as_str().unwrap());
    assert_eq!(pay().words(&id).ok(), repeated(&paid));
    assert_ne!(pay().ok()["results"][0]["id"], paid["results"][0]["id"]);
    assert_eq!(pay().words("--id third").refused().code, "payment_rejected");
    assert_eq!(pay().words(&id).ok(), repeated(&paid));
    for taken in [&id, "--id third"] {
        let other = service.command("pay --as Été --from .. --to 007 --amount 1 --currency EUR");
        let output = other.words(taken).arg("--json").output();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(report["results"][0]["reason"], "id_conflict", "{report}");
        let message = report["error"]["message"].as_str().unwrap();
        assert!(message.contains("may have settled"), "{message}");
    }
    assert_eq!(service.command("balance --as Été ..").ok()["balance"], -40);
    assert_eq!(
        service.command("balance --as bank01 007").refused().code,
        "not_found"
    );
    let listed = service.command("transactions --as Été").text();
    assert_eq!(listed.lines().count(), 4);

    // A bank has only its own three files and a URL.
    let seqno = &paid["results"][0]["seqno"];
    let receipt = kedge(&format!("receipt {seqno} --url {}", service.url))
        .with("--identity", file("service.pem"));
    receipt
        .with("--cert", file("banks/Été.pem"))
        .with("--key", file("banks/Été.key"))
        .with("--out", file("receipt"))
        .ok();
    kedge("verify")
        .with("--identity", file("service.pem"))
        .arg(file("receipt"))
        .ok();

    assert_eq!(
        service
            .command("key revoke")
            .arg("ab".repeat(32))
            .refused()
            .code,
        "not_found"
    );
    assert_eq!(
        service
            .command("key revoke")
            .arg(file("operator.pem"))
            .refused()
            .code,
        "change_refused"
    );
    service
        .command("key revoke")
        .arg(file("banks/Été.pem"))
        .ok();
    assert_eq!(pay().refused().code, "unknown_key");
    assert_eq!(service.command("directory").ok()["banks"]["Été"], json!([]));

    // The nodes' settings still name the operator's first key, which the ledger overrules.
    kedge("key new").arg(file("second")).ok();
    service
        .command("key rotate")
        .arg(file("operator.pem"))
        .arg(file("second.pem"))
        .ok();
    assert_eq!(service.command("directory").refused().code, "unknown_key");
}

#[test]
fn replicas_are_added_replaced_and_removed_while_payments_flow() {
    let service = Service::up("--snapshot-every 200");
    let (cluster, witness) = (&service.cluster, Witness::of(&service.cluster));
    let voters = |words: &str| {
        let mut voters: Vec<String> =
            serde_json::from_value(service.command(words).ok()["voters"].take()).unwrap();
        witness.wait_for_more();
        voters.sort();
        voters
    };
    witness.under_load(|| {
        cluster.command("add").ok();
        cluster.command("add").ok();
        witness.move_to(
            cluster
                .replicas()
                .into_iter()
                .map(|node| node.url)
                .collect(),
        );
        assert_eq!(
            voters("replica add replica4"),
            ["replica1", "replica2", "replica3", "replica4"]
        );

        let leader = cluster.leader().name;
        let replace = format!("replica replace {leader} replica5");
        let after = voters(&replace);
        assert!(after.len() == 4 && !after.contains(&leader), "{after:?}");
        assert_eq!(voters(&replace), after);
        cluster.node(&leader).wait_gone();

        cluster.node(&after[0]).kill();
        assert_eq!(voters(&format!("replica remove {}", after[0])), after[1..]);
    });
    witness.check();
    assert_eq!(
        service.command("replica remove replica9").refused().code,
        "not_found"
    );
    let nodes = service.command("status").ok()["nodes"].take();
    let nodes = nodes.as_array().unwrap();
    assert_eq!(
        nodes.len(),
        3 + 3,
        "those that left are not asked: {nodes:?}"
    );
    assert!(
        nodes.iter().all(|node| node["error"].is_null()),
        "{nodes:?}"
    );
}

#[test]
fn mirrors_are_admitted_and_revoked_in_bulk() {
    let service = Service::up("");
    let mirror = |n: u32| json!({"name": format!("m{n}"), "url": format!("https://127.0.0.1:1/{n}"), "key": format!("{n:064}")});
    let file = service.cluster.dir().join("mirrors.json");
    std::fs::write(&file, Value::from_iter((1..=1000).map(mirror)).to_string()).unwrap();
    let admitted = || {
        ok(service.get(&service.operator, "/v1/directory"))["mirrors"]
            .as_array()
            .unwrap()
            .len()
    };

    service.command("mirror admit").with("--file", &file).ok();
    assert_eq!(admitted(), 1000);
    assert_eq!(
        service.command("mirror revoke m1 m1001").refused().code,
        "not_found"
    );
    service.command("mirror revoke m1 m2").ok();
    assert_eq!(admitted(), 998);
    service.command("mirror revoke --all").ok();
    assert_eq!(admitted(), 0);
}
