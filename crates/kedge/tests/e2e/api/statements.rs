//! Statements and past balances on a running service, against a plain scan of its ledger.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde_json::{Value, json};

use super::{Service, account, ok, payment, refused, request};
use crate::harness::{Caller, eventually, files_under, kedge, scratch};

impl Service {
    /// Every page of a query.
    fn all(&self, caller: &Caller, query: &str) -> Vec<Value> {
        let (mut all, mut place) = (Vec::new(), String::new());
        loop {
            let mut page = ok(self.get(caller, &format!("/v1/transactions?{query}{place}")));
            all.append(page["transactions"].as_array_mut().unwrap());
            if page["next"].is_null() {
                return all;
            }
            place = format!("&cursor={}", page["cursor"].as_str().unwrap());
        }
    }
}

fn names(transaction: &Value, id: &str) -> bool {
    transaction["from"] == id || transaction["to"] == id
}

/// The account after each transaction that changed it.
fn states(ledger: &[Value], id: &str) -> BTreeMap<u64, Value> {
    let (mut states, mut state) = (BTreeMap::new(), Value::Null);
    for each in ledger {
        if each["id"] == id {
            let (balance, frozen) = (
                state["balance"].as_i64().unwrap_or(0),
                each["frozen"] == true,
            );
            state =
                json!({"balance": balance, "credit_limit": each["credit_limit"], "frozen": frozen});
        } else if names(each, id) && each["status"] == "settled" {
            let moved = each["amount"].as_i64().unwrap() * if each["to"] == id { 1 } else { -1 };
            state["balance"] = (state["balance"].as_i64().unwrap() + moved).into();
        } else {
            continue;
        }
        states.insert(each["seqno"].as_u64().unwrap(), state.clone());
    }
    states
}

/// Checks each kind of read of an account against the operator's plain pages.
fn agrees_with_a_plain_scan(service: &Service, ledger: &[Value], id: &str, random: &mut StdRng) {
    let opening = ledger.iter().find(|each| each["id"] == id).unwrap();
    let name = opening["bank"].as_str().unwrap();
    let (bank, states) = (service.cluster.bank(name), states(ledger, id));
    let time = |each: &Value| each["time"].as_str().map(String::from);
    let times = Vec::from_iter(ledger.iter().filter_map(time));
    let mut ends = [(); 2].map(|()| times.choose(random).unwrap());
    ends.sort();
    let [since, until] = ends;
    let is_within = |each: &&Value| time(each).is_some_and(|time| (since..until).contains(&&time));
    let may_read =
        |each: &&Value| names(each, id) && (each["bank"] == name || each["status"] == "settled");
    let own = Vec::from_iter(ledger.iter().filter(may_read).cloned());
    assert!(
        service.all(&bank, &format!("account={id}&limit=700")) == own,
        "{id}"
    );
    let within = Vec::from_iter(own.iter().filter(is_within).cloned());
    assert!(
        service.all(&bank, &format!("account={id}&since={since}&until={until}")) == within,
        "{id}"
    );

    let end = ledger.len() as u64;
    let edges = states
        .keys()
        .choose_multiple(random, 4)
        .into_iter()
        .flat_map(|seqno| [seqno - 1, *seqno]);
    let opened = opening["seqno"].as_u64().unwrap();
    for as_of in edges.chain([opened - 1, opened, random.random_range(1..end), end]) {
        let reply = service.get(&bank, &format!("/v1/accounts/{id}?as_of={as_of}"));
        let Some((_, state)) = states.range(..=as_of).next_back() else {
            refused(reply, 404, "not_found");
            continue;
        };
        let mut expected =
            json!({"id": id, "bank": name, "currency": opening["currency"], "as_of": as_of});
        expected
            .as_object_mut()
            .unwrap()
            .extend(state.as_object().unwrap().clone());
        assert_eq!(ok(reply), expected);
    }

    let balance_before = |moment: &String| {
        let last = ledger
            .iter()
            .take_while(|each| time(each).as_ref() < Some(moment))
            .count();
        states
            .range(..=last as u64)
            .next_back()
            .map(|(_, state)| state["balance"].clone())
    };
    let command = service.command(&format!(
        "statement {id} --as {name} --since {since} --until {until}"
    ));
    let Some(closing) = balance_before(until) else {
        return assert_eq!(command.refused().code, "not_found");
    };
    let statement = command.ok();
    assert_eq!(
        statement["opening_balance"],
        balance_before(since).unwrap_or(0.into())
    );
    assert_eq!(statement["closing_balance"], closing);
    let settled = within.iter().filter(|each| each["status"] == "settled");
    let listed = statement["movements"].as_array().unwrap().iter();
    assert!(
        listed
            .map(|each| &each["seqno"])
            .eq(settled.map(|each| &each["seqno"]))
    );
}

#[test]
fn statements_agree_with_a_plain_scan_across_recoveries_formats_and_a_damaged_index() {
    let seed = rand::random();
    println!("seed {seed}");
    let (random, history) = (&mut StdRng::seed_from_u64(seed), scratch());
    let synth = format!(
        "synth --size 88MB --accounts 3000 --recoveries 3 --snapshot-every 9000 --format-1 30MB --seed {seed}"
    );
    kedge(&synth).with("--dir", history.path()).ok();
    let mut service = Service::importing(history.path(), "--mirrors 1");
    let accounts =
        ok(service.get(&service.operator, "/v1/accounts?limit=10000"))["accounts"].take();
    let mut accounts = Vec::from_iter(
        accounts
            .as_array()
            .unwrap()
            .choose_multiple(random, 4)
            .cloned(),
    );
    let first = ok(service.get(
        &service.operator,
        "/v1/transactions?kinds=payments&limit=10000",
    ));
    let first = first["transactions"].as_array().unwrap();
    let busy = first
        .iter()
        .find(|each| each["status"] == "settled")
        .unwrap()["to"]
        .as_str()
        .unwrap();
    accounts.push(ok(
        service.get(&service.operator, &format!("/v1/accounts/{busy}"))
    ));
    for (round, account) in (1..).zip(accounts.iter().cycle().take(12)) {
        let (id, flag) = (
            account["id"].as_str().unwrap(),
            ["freeze", "unfreeze"][round % 2],
        );
        (service.command(&format!(
            "change-accounts {id} --credit-limit {round} --{flag}"
        )))
        .ok();
    }
    let ledger = service.all(&service.operator, "limit=10000");
    assert!(ledger[500]["time"].is_null() && ledger[200_000]["time"].is_string());
    for query in [
        "transactions?since=2000-01-01",
        "transactions?until=2000-01-01",
        &format!("accounts/{busy}?at=2000-01-01"),
    ] {
        let reply = service.get(&service.operator, &format!("/v1/{query}"));
        let error = refused(reply, 400, "bad_request").to_string();
        assert!(error.contains("before the upgrade"), "{error}");
    }

    let mut check = |service: &Service| {
        for account in &accounts {
            agrees_with_a_plain_scan(service, &ledger, account["id"].as_str().unwrap(), random);
        }
    };
    check(&service);
    let replica = service
        .cluster
        .replicas()
        .into_iter()
        .find(|node| node.url == service.url)
        .unwrap();
    let index = || {
        let mut files = files_under(&replica.data.join("index"));
        files.retain(|file| file.extension().is_some_and(|it| it == "accounts"));
        files
    };
    let is_whole = |file: &std::path::PathBuf| file.metadata().unwrap().len() > 8192;
    eventually("the index is made", || {
        (index().iter().filter(|file| is_whole(file)).count() == 2).then_some(())
    });
    check(&service);
    let files = index();
    std::fs::rename(&files[0], &files[1]).unwrap();
    check(&service);
    let mirror = service.cluster.node("mirror1");
    service.cluster.wait_open(&mirror);
    service.url = mirror.url;
    check(&service);
}

#[test]
fn no_read_shows_a_bank_anothers_data() {
    let service = Service::up("--snapshot-every 6");
    let file = |name: &str| service.cluster.dir().join(name);
    let [payer, third] = ["bank01", "bank03"].map(|name| service.cluster.bank(name));
    ok(service.pay(
        &payer,
        1,
        &[
            payment("a1", "b", 5),
            payment("a1", "c", 1000),
            payment("c", "a1", 1),
        ],
    ));
    for (bank, id) in [("bank02", "b"), ("bank03", "c")] {
        let spare = kedge("key new").arg(file(bank)).ok()["certificate"].take();
        service
            .command("key add")
            .with("--bank", bank)
            .arg(spare.as_str().unwrap())
            .ok();
        service
            .command("key revoke")
            .arg(spare.as_str().unwrap())
            .ok();
        service
            .command("change-accounts --credit-limit 7")
            .arg(id)
            .ok();
    }

    let kind = |each: &Value| match each["change"].as_object() {
        Some(change) => change.keys().next().unwrap().clone(),
        None => format!("{} {}", each["kind"], each["id"]).replace('"', ""),
    };
    let own = service.all(&third, "kinds=all&limit=2");
    let expected = [
        "add_bank",
        "account c",
        "add_bank",
        "revoke_key",
        "account_change c",
    ];
    assert_eq!(Vec::from_iter(own.iter().map(kind)), expected);
    assert!(!json!(own).to_string().contains("bank02"));
    for query in ["", "account=c", "since=2000-01-01", "kinds=payments"] {
        assert_eq!(service.all(&third, query), [Value::Null; 0]);
    }
    assert_eq!(service.all(&third, "account=c&kinds=all").len(), 2);
    for each in service.all(&service.operator, "") {
        let reply = service.get(&third, &format!("/v1/transactions/{}", each["seqno"]));
        assert_eq!(
            reply.status,
            if own.contains(&each) { 200 } else { 404 },
            "{each}"
        );
    }
    for path in [
        "accounts/ID?as_of=12",
        "accounts/ID?as_of=99999",
        "accounts/ID?at=2100-01-01",
        "transactions?account=ID",
    ] {
        let [others, nobodys] = ["b", "x"].map(|id| {
            let reply = service.get(&third, &format!("/v1/{}", path.replace("ID", id)));
            refused(reply, 404, "not_found")["message"]
                .to_string()
                .replace(&format!("\\\"{id}\\\""), "")
        });
        assert_eq!(others, nobodys);
    }
    for path in [
        "accounts/c?as_of=99999",
        "accounts/c?as_of=1&at=2100-01-01",
        "transactions?since=yesterday",
        "transactions?kinds=some",
    ] {
        refused(
            service.get(&third, &format!("/v1/{path}")),
            400,
            "bad_request",
        );
    }
}

#[test]
fn a_statement_saved_as_csv_adds_up_and_runs_no_formula() {
    let service = Service::up("");
    service.open(&[account("d", "bank02", "EUR", 0)]);
    let mut odd = payment("a1", "d", 30);
    odd["reference"] = "=1+1, \"x\"".into();
    let body = request("gw", 1, &[odd, payment("a1", "d", 1000)]);
    let paid = ok(service.post(&service.cluster.bank("bank01"), "/v1/payments", &body))["results"]
        [0]
    .take();
    let file = service.cluster.dir().join("d.csv");
    service
        .command("statement d --as bank02")
        .with("--csv", &file)
        .ok();
    let (seqno, time) = (&paid["seqno"], paid["time"].as_str().unwrap());
    assert_eq!(
        std::fs::read_to_string(file).unwrap(),
        format!(
            "\u{feff}entry,seqno,time,counterparty,amount,balance,reference\nopening,,,,,0,\n\
             payment,{seqno},{time},a1,30,30,\"'=1+1, \"\"x\"\"\"\nclosing,,,,,30,\n"
        )
    );
}
