//! A bank's ordinary day: its accounts, their limits, the live feed, and the auditor.

use serde_json::{Value, json};

use super::{Service, account, ok, payment, refused};
use crate::harness::{Caller, kedge};

fn reasons(service: &Service, sequence: u64, payments: &[Value]) -> Vec<Value> {
    let paid = ok(service.pay(&service.cluster.bank("bank01"), sequence, payments));
    let results = paid["results"].as_array().unwrap().iter();
    results.map(|result| result["reason"].clone()).collect()
}

#[test]
fn limits_and_freezes_hold_from_their_seqno_on_every_path_to_a_state() {
    let mut service = Service::up("--mirrors 1 --snapshot-every 5");
    assert_eq!(
        reasons(&service, 1, &[payment("a1", "b", 80)]),
        [Value::Null]
    );
    let changes = json!({"changes": [
        {"id": "a1", "credit_limit": 50}, {"id": "c", "frozen": true}, {"id": "a2", "credit_limit": 500},
        {"id": "b", "frozen": false}, {"id": "nobody", "frozen": true},
    ]});
    let results = ok(service.post(&service.operator, "/v1/account-changes", &changes));
    let (changed, unchanged) = (json!({"status": "changed"}), json!({"status": "unchanged"}));
    let unknown = json!({"status": "rejected", "reason": "unknown_account"});
    assert_eq!(
        results["results"],
        json!([changed, changed, changed, unchanged, unknown])
    );
    let bank = service.cluster.bank("bank01");
    refused(
        service.post(&bank, "/v1/account-changes", &changes),
        403,
        "forbidden",
    );
    assert_eq!(service.balance("a1"), -80);

    let tried = [
        payment("a1", "b", 1),
        payment("a2", "c", 1),
        payment("a2", "a1", 400),
    ];
    let expected = [
        json!("insufficient_funds"),
        json!("account_frozen"),
        Value::Null,
    ];
    assert_eq!(reasons(&service, 2, &tried), expected);
    service.command("change-accounts a2 --freeze").ok();
    let file = service.cluster.dir().join("changes.csv");
    std::fs::write(&file, "ID;Credit limit;Frozen\nc;;No\n").unwrap();
    service.command("change-accounts").with("--file", file).ok();

    for (sequence, flags) in [(3, ""), (4, "--full-replay")] {
        service.cluster.command("recover").words(flags).ok();
        service.cluster.settle();
        let tried = [payment("a2", "b", 1), payment("a1", "c", 1)];
        assert_eq!(
            reasons(&service, sequence, &tried),
            [json!("account_frozen"), Value::Null]
        );
    }
    let mirror = service.cluster.node("mirror1");
    service.cluster.wait_open(&mirror);
    service.url = mirror.url;
    let read = ok(service.get(&service.cluster.bank("bank01"), "/v1/accounts/a2"));
    assert_eq!(
        (&read["credit_limit"], &read["frozen"]),
        (&json!(500), &json!(true))
    );
}

#[test]
fn a_bank_lists_its_own_accounts_in_order_and_no_others() {
    let service = Service::up("");
    let id = |number: usize| format!("{}é", number * 7919 % 20_000);
    let banks = ["bank01", "bank02"];
    let all = Vec::from_iter((0..20_000).map(|n| account(&id(n), banks[n % 2], "EUR", 0)));
    all.chunks(8192).for_each(|part| drop(service.open(part)));

    let mut expected = Vec::from_iter((1..20_000).step_by(2).map(id).chain(["b".into()]));
    expected.sort();
    let (bank, mut listed, mut after) = (service.cluster.bank("bank02"), Vec::new(), json!(""));
    while let Some(id) = after.as_str() {
        let mut list = ok(service.get(&bank, &format!("/v1/accounts?after={id}&limit=3000")));
        let accounts = list["accounts"].as_array().unwrap().iter();
        listed.extend(accounts.map(|account| account["id"].as_str().unwrap().to_owned()));
        after = list["next"].take();
    }
    assert_eq!(listed, expected);
    let last = service.command("accounts --after a1").ok();
    assert_eq!(
        (last["accounts"].as_array().unwrap().len(), &last["next"]),
        (3, &Value::Null)
    );
}

#[test]
fn a_waiting_page_ends_with_the_callers_next_payment_and_no_other() {
    let service = Service::up("--mirrors 1");
    let (payer, payee) = (
        service.cluster.bank("bank01"),
        service.cluster.bank("bank02"),
    );
    let mirror = service.cluster.node("mirror1");
    service.cluster.wait_open(&mirror);
    let mut cursor = ok(service.get(&payee, "/v1/transactions?wait=0.05"))["cursor"].take();
    for (round, url) in [(0, &service.url), (1, &mirror.url)] {
        let path = format!(
            "/v1/transactions?wait=60&cursor={}",
            cursor.as_str().unwrap()
        );
        let (mut page, paid) = std::thread::scope(|threads| {
            let waiting = threads.spawn(|| ok(super::definite(|| payee.get(url, &path))));
            std::thread::sleep(std::time::Duration::from_millis(300));
            ok(service.pay(&payer, 2 * round + 1, &[payment("a1", "c", 1)]));
            let paid = ok(service.pay(&payer, 2 * round + 2, &[payment("a1", "b", 1)]));
            (waiting.join().unwrap(), paid)
        });
        let one = format!("/v1/transactions/{}", paid["results"][0]["seqno"]);
        assert_eq!(page["transactions"], json!([ok(service.get(&payee, &one))]));
        refused(
            service.get(&service.cluster.bank("bank03"), &one),
            404,
            "not_found",
        );
        cursor = page["cursor"].take();
    }
    for query in [
        "wait=61",
        "wait=-1",
        "wait=NaN",
        "cursor=c00",
        "cursor=",
        "from=1&cursor=c",
    ] {
        refused(
            service.get(&payee, &format!("/v1/transactions?{query}")),
            400,
            "bad_request",
        );
    }
}

#[test]
fn an_auditor_reads_everything_and_writes_nothing() {
    let service = Service::up("");
    let file = |name: &str| service.cluster.dir().join(name);
    kedge("key new").arg(file("auditor")).ok();
    service
        .command("key add --auditor")
        .arg(file("auditor.pem"))
        .ok();
    let paid = ok(service.pay(&service.cluster.bank("bank01"), 1, &[payment("a1", "b", 1)]));
    let seqno = &paid["results"][0]["seqno"];
    service.cluster.command("recover").ok();
    service.cluster.settle();

    let auditor = Caller::new(&service.cluster.identity(), &file("auditor"));
    let operator = service.cluster.operator();
    for path in [
        "transactions?limit=12",
        &format!("transactions/{seqno}"),
        "recoveries",
    ] {
        let [own, operators] =
            [&auditor, &operator].map(|caller| ok(service.get(caller, &format!("/v1/{path}"))));
        assert_eq!(own, operators);
    }
    for path in [
        "accounts",
        "accounts/b",
        "directory",
        &format!("transactions/{seqno}/receipt"),
    ] {
        assert_eq!(service.get(&auditor, &format!("/v1/{path}")).status, 200);
    }
    for path in [
        "payments",
        "accounts",
        "account-changes",
        "directory",
        "recoveries/1/acknowledge",
    ] {
        refused(
            service.post(&auditor, &format!("/v1/{path}"), &json!({})),
            403,
            "forbidden",
        );
    }
    let settings = std::fs::read_to_string(file("operator.toml")).unwrap();
    let settings = settings
        .replace("operator.pem", "auditor.pem")
        .replace("operator.key", "auditor.key");
    std::fs::write(file("auditor.toml"), settings).unwrap();
    kedge("recover")
        .with("--config", file("auditor.toml"))
        .refused();

    service.command("key revoke").arg(file("auditor.pem")).ok();
    refused(service.get(&auditor, "/v1/accounts"), 403, "unknown_key");
}
