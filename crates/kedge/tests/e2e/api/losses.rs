//! After an accepted loss, every reader of what was lost is told.

use serde_json::{Value, json};

use super::{Service, ok, payment, refused};
use crate::harness::{Backup, Caller, kedge};

impl Service {
    fn bank(&self, name: &str) -> Caller {
        self.cluster.bank(name)
    }

    /// Pays `b` from `a1` on a new channel, and gives the last seqno.
    fn pay_b(&self, channel: &str, count: usize) -> u64 {
        let body = super::request(channel, 1, &vec![payment("a1", "b", 1); count]);
        let paid = ok(self.post(&self.bank("bank01"), "/v1/payments", &body));
        paid["results"][count - 1]["seqno"].as_u64().unwrap()
    }

    fn page(&self, bank: &str, query: &str) -> crate::harness::Reply {
        self.get(&self.bank(bank), &format!("/v1/transactions?{query}"))
    }

    fn cursor_at_end(&self, bank: &str) -> String {
        let page = ok(self.page(bank, "limit=10000"));
        assert_eq!(page["next"], Value::Null);
        format!("cursor={}", page["cursor"].as_str().unwrap())
    }

    fn back_up(&self) -> Backup {
        self.cluster.settle();
        let replica = &self.cluster.replicas()[..1];
        replica[0].kill();
        let backup = Backup::of(&replica[0].data);
        self.cluster.start(replica);
        self.cluster.settle();
        backup
    }

    /// Loses every disk, recovers from the backup, and gives the last seqno kept.
    fn lose_all_but(&self, backup: &Backup) -> u64 {
        self.cluster.crash();
        (self.cluster.nodes().iter()).for_each(|node| node.empty_disk());
        backup.restore(&self.cluster.replicas()[0].data);
        let recover = || self.cluster.command("recover --without-keepers");
        let advice = recover().refused().message;
        let offered = advice.split("--accept-loss-after ").nth(1).expect(&advice);
        let last: String = offered.chars().take_while(char::is_ascii_digit).collect();
        recover().with("--accept-loss-after", &last).ok();
        self.cluster.start(&self.cluster.nodes());
        self.cluster.settle();
        last.parse().unwrap()
    }
}

#[test]
fn a_reader_of_lost_transactions_is_refused_until_it_has_gone_back() {
    let mut service = Service::up("--mirrors 1");
    let kept = service.pay_b("kept", 5);
    let safe = service.cursor_at_end("bank02");
    let backup = service.back_up();
    let lost = service.pay_b("lost", 10);
    let stale = service.cursor_at_end("bank02");
    let after = service.lose_all_but(&backup);
    assert!(kept <= after && after < lost);
    service.pay_b("new", 20);

    let (replica, mirror) = (service.url.clone(), service.cluster.node("mirror1"));
    let beyond = format!("from={}", after + 2);
    for url in [&mirror.url, &replica] {
        service.url.clone_from(url);
        service.cluster.wait_open(&mirror);
        for query in [&stale, &beyond, &format!("from={}&wait=30", lost + 1)] {
            let error = refused(service.page("bank02", query), 409, "history_lost");
            assert_eq!(
                (&error["after"], &error["epoch"]),
                (&json!(after), &json!(1))
            );
        }
        for query in [&safe, &format!("from={}", after + 1)] {
            let page = ok(service.page("bank02", query));
            assert_eq!(page["transactions"].as_array().unwrap().len(), 20);
            ok(service.page(
                "bank02",
                &format!("cursor={}", page["cursor"].as_str().unwrap()),
            ));
        }
        let read = |query: &str| {
            ok(service.get(
                &service.cluster.operator(),
                &format!("/v1/transactions?{query}"),
            ))
        };
        assert_eq!(
            read(&beyond)["losses"],
            json!([{"after": after, "epoch": 1}])
        );
        assert_eq!(read(&format!("from={}", after + 1))["losses"], Value::Null);
        let node_key = Caller::new(
            &service.cluster.identity(),
            &mirror.data.with_file_name("node"),
        );
        let listed = ok(service.get(&node_key, "/v1/recoveries"))["recoveries"][0].take();
        assert_eq!(
            (&listed["epoch"], &listed["last"]),
            (&json!(1), &json!(after))
        );
        assert!(
            listed["completeness"]["loss_accepted"].is_object(),
            "{listed}"
        );
        assert_eq!(
            listed["fingerprint"],
            service.cluster.wait_open(&mirror)["fingerprint"]
        );
    }
    let verdict = service.command("status").text();
    assert!(
        verdict.contains(&format!("loss of all after seqno {after}")),
        "{verdict}"
    );
    let listing = service
        .command("transactions --as bank02 --json")
        .words(&format!("--{stale}"));
    let refusal: Value = serde_json::from_slice(&listing.output().stdout).unwrap();
    assert_eq!(refusal["error"]["after"], after);

    // Only the bank itself can acknowledge, and only for itself.
    let (operator, path) = (service.cluster.operator(), "/v1/recoveries/1/acknowledge");
    refused(service.post(&operator, path, &json!({})), 403, "forbidden");
    let change = json!({"changes": [{"acknowledge_loss": {"bank": "bank02", "epoch": 1}}]});
    refused(
        service.post(&operator, "/v1/directory", &change),
        403,
        "forbidden",
    );
    assert_eq!(
        service.command("acknowledge --as bank02 2").refused().code,
        "not_found"
    );
    service.command("acknowledge --as bank02 1").ok();
    ok(service.post(&service.bank("bank02"), path, &json!({})));

    for event in ["nothing", "a power cut", "a recovery"] {
        match event {
            "a power cut" => service.cluster.crash(),
            "a recovery" => drop(service.cluster.command("recover --full-replay").ok()),
            _ => {}
        }
        service.cluster.start(&service.cluster.nodes());
        for node in service.cluster.servers() {
            service.cluster.wait_open(&node);
            service.url = node.url;
            ok(service.page("bank02", &beyond));
            ok(service.page("bank02", &safe));
            refused(service.page("bank02", &stale), 409, "history_lost");
            refused(service.page("bank01", &beyond), 409, "history_lost");
        }
    }
}

#[test]
fn each_of_several_losses_is_told_even_to_a_reader_of_an_abandoned_identity() {
    let service = Service::up("");
    service.pay_b("kept", 5);
    let (oldest, first_identity) = (
        service.back_up(),
        service.cluster.save_identity("first.pem"),
    );
    service.pay_b("lost", 5);
    let first = service.lose_all_but(&oldest);
    service.pay_b("kept too", 5);
    let newer = service.back_up();
    service.pay_b("lost too", 5);
    let second = service.lose_all_but(&newer);
    service.pay_b("later", 5);

    let beyond = format!("from={}", second + 2);
    let told = || refused(service.page("bank02", &beyond), 409, "history_lost")["after"].take();
    let left = service.command("acknowledge --as bank02 2").ok()["unacknowledged"].take();
    assert_eq!(told(), first, "an acknowledgement covers one loss");
    // This reader saw nothing of that loss, and must not be ordered to undo all since.
    let advice = refused(service.page("bank02", &beyond), 409, "history_lost")["message"].take();
    assert!(
        advice.as_str().unwrap().contains("undo nothing"),
        "{advice}"
    );
    assert_eq!(left, json!([1]));
    service.command("acknowledge --as bank02 1").ok();
    ok(service.page("bank02", &beyond));

    // The operator goes back behind both recoveries, so their epochs' numbers are used again.
    let abandoned = service.cursor_at_end("bank02");
    std::fs::copy(first_identity, service.cluster.identity()).unwrap();
    assert_eq!(service.lose_all_but(&oldest), first);
    for round in ["one", "two"] {
        service.pay_b(round, 30);
        let error = service.page("bank02", &abandoned);
        assert_eq!(refused(error, 409, "history_lost")["after"], first);
        service.cluster.command("recover").ok();
        service.cluster.settle();
    }
}

#[test]
fn a_lost_payments_receipt_leads_to_the_word_that_it_is_lost() {
    let service = Service::up("");
    let backup = service.back_up();
    let lost = service.pay_b("lost", 40);
    let receipt = |words: &str| {
        let mut command = service.command(&format!("receipt --as bank01 {lost} {words}"));
        command.0.current_dir(service.cluster.dir());
        command
    };
    receipt("").ok();
    service.lose_all_but(&backup);
    let file = |ending: &str| service.cluster.dir().join(format!("{lost}.{ending}"));
    let verify = || {
        kedge("verify")
            .with("--identity", service.cluster.identity())
            .arg(file("receipt"))
    };
    assert!(verify().refused().message.contains("get the chain"));

    let unused = receipt("--chain").refused().message;
    assert!(unused.contains("reconcile"), "{unused}");
    service.pay_b("new", 40);
    receipt("--chain").ok();
    let reused = verify().with("--chain", file("chain")).refused().message;
    assert!(
        reused.contains("reconcile") && !reused.contains("get the chain"),
        "{reused}"
    );
}
