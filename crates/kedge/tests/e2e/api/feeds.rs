//! Pages that wait, and pages by reference.

use std::thread;

use serde_json::{Value, json};

use super::{Service, ok, payment, refused};
use crate::harness::eventually;

impl Service {
    fn reads_of_history(&self) -> u64 {
        let metrics = self.get(&self.operator, "/metrics").body;
        let mut lines = str::from_utf8(&metrics).unwrap().lines();
        let count = lines.find_map(|line| line.strip_prefix("kedge_history_reads_total "));
        count.unwrap().parse().unwrap()
    }
}

fn referenced(to: &str, reference: &str) -> Value {
    json!({"from": "a1", "to": to, "amount": 1, "currency": "EUR", "reference": reference})
}

#[test]
fn a_waiting_feed_costs_no_read_until_a_commit_concerns_it() {
    const FEEDS: u64 = 9;
    let mut service = Service::up("--mirrors 1");
    let (payer, payee) = (
        service.cluster.bank("bank01"),
        service.cluster.bank("bank03"),
    );
    let (mirror, replica) = (service.cluster.node("mirror1"), service.url.clone());
    service.cluster.wait_open(&mirror);
    let mut sequence = 0;
    let mut pay = |payment: Value| {
        sequence += 1;
        let body = super::request("gw", sequence, &[payment]);
        ok(super::definite(|| {
            payer.post(&replica, "/v1/payments", &body)
        }))["results"][0]
            .take()
    };
    for url in [replica.clone(), mirror.url] {
        service.url = url;
        let from = pay(payment("a1", "a2", 1))["seqno"].take();
        let before = service.reads_of_history();
        thread::scope(|scope| {
            let (service, payee) = (&service, &payee);
            let filters = ["", "&account=c", "&reference=awaited"].into_iter().cycle();
            let feeds = Vec::from_iter(filters.take(FEEDS as usize).map(|filter| {
                let path = format!("/v1/transactions?from={from}&wait=19{filter}");
                scope.spawn(move || {
                    eventually("a page that holds something", || {
                        ok(service.get(payee, &path))["transactions"]
                            .get(0)
                            .cloned()
                    })
                })
            }));
            eventually("they wait", || {
                (service.reads_of_history() >= before + FEEDS).then_some(())
            });
            for _ in 0..20 {
                pay(payment("a1", "b", 1));
                thread::sleep(std::time::Duration::from_millis(20));
            }
            let reads = service.reads_of_history() - before;
            assert!(reads <= 4 * FEEDS, "{reads} reads");
            let awaited = pay(referenced("c", "awaited"));
            for feed in feeds {
                assert_eq!(feed.join().unwrap()["seqno"], awaited["seqno"]);
            }
        });
    }
}

#[test]
fn a_bank_finds_its_own_payments_by_reference_and_no_others() {
    let service = Service::up("");
    let payments = [
        referenced("b", "é 7"),
        referenced("c", "é 7"),
        referenced("b", "é 77"),
        referenced("nobody", "é 7"),
    ];
    ok(service.pay(&service.cluster.bank("bank01"), 1, &payments));
    let payees = |bank: &str, more: &str| {
        let path = format!("/v1/transactions?reference=%C3%A9%207{more}");
        let page = ok(service.get(&service.cluster.bank(bank), &path));
        assert!(page["next"].is_null());
        Value::from_iter(
            page["transactions"]
                .as_array()
                .unwrap()
                .iter()
                .map(|each| each["to"].clone()),
        )
    };
    assert_eq!(payees("bank01", ""), json!(["b", "c", "nobody"]));
    assert_eq!(payees("bank01", "&account=a2"), json!([]));
    assert_eq!(payees("bank02", ""), json!(["b"]));
    refused(
        service.get(&service.operator, "/v1/transactions?reference="),
        400,
        "bad_request",
    );
}

#[test]
fn every_read_of_the_books_carries_a_checkpoint_that_covers_it() {
    let service = Service::up("");
    let bank = service.cluster.bank("bank01");
    let paid = service.pay(&bank, 1, &[payment("a1", "b", 1)]);
    let seqno = paid.json()["results"][0]["seqno"].as_u64().unwrap();
    let paths = format!(
        "accounts accounts/a1 accounts/a1?as_of={seqno} channels channels/gw recoveries \
         transactions/{seqno} transactions/{seqno}/receipt identity/chain?seqno={seqno}"
    );
    let reads = paths.split(' ').map(|path| (&bank, path));
    for (caller, path) in reads.chain([(&service.operator, "directory")]) {
        let reply = service.get(caller, &format!("/v1/{path}"));
        assert!(
            reply.checkpoint.is_some_and(|kept| kept.seqno.0 >= seqno),
            "{path}: {reply:?}"
        );
    }
}
