//! Who may do what.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use super::{Service, account, definite, ok, payment, refused, request};
use crate::harness::{Caller, eventually, files_under, kedge};

const READS: [&str; 7] = [
    "/v1/accounts/a1",
    "/v1/channels",
    "/v1/channels/gw",
    "/v1/transactions",
    "/v1/transactions/1/receipt",
    "/v1/identity/chain?seqno=1",
    "/v1/directory",
];

fn writes() -> [(&'static str, Value); 3] {
    [
        (
            "/v1/payments",
            request("other", 1, &[payment("a1", "b", 1)]),
        ),
        (
            "/v1/accounts",
            json!({"accounts": [account("new", "bank01", "EUR", 1)]}),
        ),
        (
            "/v1/directory",
            json!({"changes": [{"add_operator": {"key": "ab".repeat(32)}}]}),
        ),
    ]
}

fn assert_gets_nothing(service: &Service, caller: &Caller, status: u16, code: &str) {
    for node in service.cluster.replicas() {
        for path in READS {
            refused(definite(|| caller.get(&node.url, path)), status, code);
        }
        for (path, body) in writes() {
            refused(
                definite(|| caller.post(&node.url, path, &body)),
                status,
                code,
            );
        }
    }
}

#[test]
fn a_bank_sees_only_its_own_accounts_and_payments() {
    let service = Service::up("--mirrors 1");
    let [payer, payee, third] =
        ["bank01", "bank02", "bank03"].map(|name| service.cluster.bank(name));
    let results =
        ok(service.pay(&payer, 1, &[payment("a1", "b", 100), payment("a1", "b", 1)]))["results"]
            .take();
    let [settled, rejected] = [0, 1].map(|index| results[index]["seqno"].as_u64().unwrap());
    let theft = ok(service.pay(&third, 1, &[payment("b", "c", 1)]))["results"][0].take();
    assert_eq!(theft["reason"], "not_owner");
    let theft = theft["seqno"].as_u64().unwrap();

    for node in service.cluster.servers() {
        let views = [
            (&payer, "a1", vec![settled, rejected]),
            (&payee, "b", vec![settled]),
            (&third, "c", vec![theft]),
        ];
        for (bank, own, visible) in views {
            let get = |path: &str| definite(|| bank.get(&node.url, path));
            let page = ok(get("/v1/transactions"))["transactions"].take();
            let listed: Vec<_> = page
                .as_array()
                .unwrap()
                .iter()
                .map(|found| found["seqno"].as_u64().unwrap())
                .collect();
            assert_eq!(listed, visible);
            // Its own admission, and the opening of its accounts.
            let all = ok(get("/v1/transactions?kinds=all"))["transactions"].take();
            let mut changes = all.as_array().unwrap().clone();
            changes.retain(|it| it["kind"] != "payment");
            let name = ok(get(&format!("/v1/accounts/{own}")))["bank"].to_string();
            assert!(changes.iter().all(|it| it.to_string().contains(&name)));
            for seqno in 0..=theft + 1 {
                let is_own =
                    visible.contains(&seqno) || changes.iter().any(|it| it["seqno"] == seqno);
                let status = if is_own { 200 } else { 404 };
                assert_eq!(
                    get(&format!("/v1/transactions/{seqno}/receipt")).status,
                    status
                );
                assert_eq!(
                    get(&format!("/v1/identity/chain?seqno={seqno}")).status,
                    status
                );
            }
            for id in ["a1", "b", "c", "nobody"] {
                assert_eq!(
                    get(&format!("/v1/accounts/{id}")).status,
                    if id == own { 200 } else { 404 }
                );
            }
            refused(get("/v1/directory"), 403, "forbidden");
        }
    }
    let mirror = service.cluster.node("mirror1");
    for (index, (path, body)) in writes().into_iter().enumerate() {
        let outsider = if index == 0 {
            &service.operator
        } else {
            &payer
        };
        refused(service.post(outsider, path, &body), 403, "forbidden");
        refused(
            payer.post(&mirror.url, path, &body).unwrap(),
            405,
            "read_only",
        );
    }
}

#[test]
fn unknown_revoked_and_nodes_keys_get_nothing() {
    let service = Service::up("--mirrors 1");
    let (dir, identity) = (service.cluster.dir(), service.cluster.identity());
    for node in ["mirror1", "replica1"] {
        let key = Caller::new(&identity, &dir.join("nodes").join(node).join("node"));
        assert_gets_nothing(&service, &key, 403, "forbidden");
    }
    // Named like a real bank, which counts for nothing.
    kedge("key new").arg(dir.join("bank01")).ok();
    let stranger = Caller::new(&identity, &dir.join("bank01"));
    assert_gets_nothing(&service, &stranger, 403, "unknown_key");
    refused(service.get(&stranger, "/v1/status"), 403, "unknown_key");
    refused(service.get(&stranger, "/metrics"), 403, "unknown_key");

    let anchor = reqwest::Certificate::from_pem(&std::fs::read(&identity).unwrap()).unwrap();
    let nameless = reqwest::blocking::Client::builder()
        .no_proxy()
        .tls_certs_only([anchor]);
    assert_gets_nothing(
        &service,
        &Caller(nameless.build().unwrap()),
        401,
        "certificate_required",
    );

    // The old key has a connection open to every node when it is rotated away.
    let (old, nodes) = (service.cluster.bank("bank01"), service.cluster.servers());
    let read = |caller: &Caller, url: &str| definite(|| caller.get(url, "/v1/accounts/a1"));
    nodes
        .iter()
        .for_each(|node| drop(ok(read(&old, &node.url))));
    service
        .command("key rotate")
        .arg(dir.join("banks/bank01.pem"))
        .arg(dir.join("bank01.pem"))
        .ok();
    for node in &nodes {
        refused(read(&old, &node.url), 403, "unknown_key");
        ok(read(&stranger, &node.url));
    }
    assert_gets_nothing(&service, &old, 403, "unknown_key");
    assert_eq!(service.balance("a1"), 0);
}

#[test]
fn no_private_key_reaches_a_log_a_data_directory_or_the_archive() {
    let archive = crate::harness::scratch();
    let cluster = crate::harness::Cluster::empty();
    cluster
        .command("up")
        .words("--replicas 3 --banks 1 --mirrors 1 --snapshot-every 20")
        .with("--archive", archive.path())
        .ok();
    let witness = crate::harness::Witness::of(&cluster);
    let mut secrets = Vec::new();
    for _ in 0..2 {
        (0..5).for_each(|_| _ = witness.pay(20));
        let keys = files_under(cluster.dir())
            .into_iter()
            .filter(|path| path.extension().is_some_and(|end| end == "key"));
        // A replica may be erasing the retired key, which the first round has read.
        let keys = keys.filter_map(|path| std::fs::read_to_string(path).ok());
        let keys = keys.filter(|key| key.contains("PRIVATE KEY"));
        secrets.extend(keys.flat_map(|key| spellings(&key)));
        cluster.command("recover").ok();
    }
    eventually("the archive fills", || {
        (!files_under(archive.path()).is_empty()).then_some(())
    });
    cluster.command("down").ok();
    // The operator, a bank, four nodes, and the service key on each replica, twice over.
    assert!(secrets.len() >= 2 * 9 * 3, "{}", secrets.len());

    let data = cluster.nodes().into_iter().map(|node| node.data);
    for folder in data.chain([cluster.dir().join("logs"), archive.path().into()]) {
        for path in files_under(&folder) {
            let bytes = std::fs::read(&path).unwrap();
            let holds =
                |secret: &Vec<u8>| bytes.windows(secret.len()).any(|window| window == secret);
            assert!(
                !secrets.iter().any(holds),
                "{} holds a private key",
                path.display()
            );
        }
    }
}

/// The secret part of a PKCS#8 key: raw, in hex, and as its PEM text spells it.
fn spellings(pem: &str) -> [Vec<u8>; 3] {
    let text: String = pem
        .lines()
        .filter(|line| !line.starts_with("-----"))
        .collect();
    let der = BASE64_STANDARD.decode(&text).unwrap();
    // In Ed25519 and P-256 keys alike, it is the first string of 32 octets.
    let start = der.windows(2).position(|tag| tag == [0x04, 0x20]).unwrap() + 2;
    let secret = &der[start..start + 32];
    [
        secret.into(),
        hex::encode(secret).into(),
        text[start.div_ceil(3) * 4..][..32].into(),
    ]
}
