//! A file of payments that comes a second time, changed or not.

use std::fs;

use serde_json::{Value, json};

use super::files::{pay, repeated};
use super::{Service, account, ok, payment};
use crate::harness::{Kedge, kedge, scratch};

fn file(rows: &[&str]) -> String {
    format!(
        "from,to,amount,currency,reference\r\n{}\r\n",
        rows.join("\r\n")
    )
}

fn rejecting(command: Kedge) -> Value {
    let output = command.arg("--json").output();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["error"]["code"], "payment_rejected");
    report
}

#[test]
fn no_row_is_paid_twice_because_its_file_was_sorted_corrected_or_sent_under_a_name() {
    let service = Service::up("");
    for (round, flags) in [(1, ""), (2, "--batch desk")] {
        let [one, two, three] = [1, 2, 3].map(|amount| format!("a1,b,{amount},EUR,run {round}"));
        let send = |rows: &[&str]| pay(&service, "run.csv", &file(rows)).words(flags);
        send(&[&one, &two]).ok();
        send(&[&format!("a2,c,1,EUR,between {round}")]).ok();
        assert_eq!(send(&[&one, &two]).refused().code, "already_sent");
        for rows in [[&*two, &one], [&three, &two]] {
            let refusal = send(&rows).refused();
            assert_eq!(refusal.code, "already_sent");
            assert!(refusal.message.contains("line 3"), "{refusal:?}");
        }
        let elsewhere = pay(&service, "run.csv", &file(&[&two, &one]));
        assert_eq!(elsewhere.refused().code, "already_sent");
        assert_eq!(service.balance("b"), 3 + 8 * (round - 1));
        let again = pay(&service, "run.csv", &file(&[&three, &two]));
        again.with("--batch", format!("again{round}")).ok();
        assert_eq!(service.balance("b"), 8 * round);
    }
}

/// Pays these rows, and then the same with the first one corrected.
#[track_caller]
fn assert_paid_once(service: &Service, rows: &[String]) {
    let mut rows = Vec::from_iter(rows.iter().map(String::as_str));
    pay(service, "run.csv", &file(&rows)).ok();
    let corrected = format!("{}!", rows[0]);
    rows[0] = &corrected;
    let refusal = pay(service, "run.csv", &file(&rows)).refused();
    assert_eq!(refusal.code, "already_sent");
}

#[test]
fn no_row_is_paid_twice_because_its_payer_is_busy() {
    let service = Service::up("");
    service.open(&[account("busy", "bank01", "EUR", 1_000_000)]);
    let (bank, batch) = (
        service.cluster.bank("bank01"),
        vec![payment("busy", "c", 1); 8000],
    );
    (1..=64).for_each(|sequence| _ = ok(service.pay(&bank, sequence, &batch)));

    let wages = |month: &str, count| {
        Vec::from_iter((0..count).map(|number| format!("busy,b,1,EUR,{month} {number}")))
    };
    assert_paid_once(&service, &wages("May", 3));
    assert_paid_once(&service, &wages("June", 1000));
    let without_references = ["busy,b,2,EUR,", "busy,b,3,EUR,"].map(String::from);
    assert_paid_once(&service, &without_references);
    assert_eq!(service.balance("b"), 1008);
}

/// Five days ago lies among transactions that have no time.
#[test]
fn a_file_is_paid_once_just_after_the_upgrade_from_format_1() {
    let history = scratch();
    let synth = kedge("synth --size 100KB --format-1 1GB --accounts 50");
    synth.with("--dir", history.path()).ok();
    let service = Service::importing(history.path(), "--banks 1");
    service.open(&["a1", "b"].map(|id| account(id, "bank01", "EUR", 100)));
    let rows = ["a1,b,1,EUR,rent", "a1,b,2,EUR,wages"].map(String::from);
    assert_paid_once(&service, &rows);
    assert_eq!(service.balance("b"), 3);
}

#[test]
fn rejected_rows_fail_the_command_and_are_saved_ready_to_pay() {
    let service = Service::up("");
    let saved = service.cluster.dir().join("rejected.csv");
    let rows = file(&["a1,b,1,EUR,rent", "", "a1,b,150,EUR,\"Zürich, \"\"2\"\"\""]);
    let report = rejecting(pay(&service, "run.csv", &rows).with("--rejected", &saved));
    let result = &report["results"][1];
    assert_eq!(
        [&result["line"], &result["reference"], &result["reason"]],
        [
            &json!(4),
            &json!("Zürich, \"2\""),
            &json!("insufficient_funds")
        ]
    );

    let rest = fs::read_to_string(&saved).unwrap();
    rejecting(pay(&service, "rest.csv", &rest).with("--rejected", &saved));
    let rest = fs::read_to_string(&saved).unwrap();
    ok(service.pay(
        &service.cluster.bank("bank01"),
        1,
        &[payment("a2", "a1", 60)],
    ));
    let paid = pay(&service, "rest.csv", &rest)
        .with("--rejected", &saved)
        .ok();
    assert_eq!(paid["results"][0]["reference"], result["reference"]);
    assert_eq!(fs::read_to_string(&saved).unwrap().lines().count(), 1);
    assert_eq!(pay(&service, "rest.csv", &rest).ok(), repeated(&paid));
    assert_eq!(service.balance("b"), 151);
    let found = service
        .command("transactions --as bank01 --reference rent")
        .ok();
    assert_eq!(found["transactions"].as_array().unwrap().len(), 1);
    assert_eq!(
        found["transactions"][0]["seqno"],
        report["results"][0]["seqno"]
    );
}

#[test]
fn excels_files_are_read_and_stray_quotes_pay_nothing() {
    let service = Service::up("");
    let ditto = file(&["a1,b,1,EUR,rent", "a1,b,10,EUR,\"", "a1,b,20,EUR,\""]);
    let refusal = pay(&service, "ditto.csv", &ditto).refused();
    assert!(refusal.message.contains("line 3"), "{refusal:?}");

    let text = format!("\u{feff}{}", file(&["a1,b,5,EUR,Łódź"]).replace(',', "\t"));
    let unicode = service.cluster.dir().join("unicode.txt");
    fs::write(
        &unicode,
        Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)),
    )
    .unwrap();
    let paid = service
        .command("pay --as bank01")
        .with("--file", unicode)
        .ok();
    assert_eq!(paid["results"][0]["reference"], "Łódź");
    assert_eq!(service.balance("b"), 5);
}

#[test]
fn the_reply_to_a_write_says_which_request_it_answers() {
    let service = Service::up("");
    let reply = ok(service.pay(&service.cluster.bank("bank01"), 1, &[payment("a1", "b", 1)]));
    assert_eq!(
        [&reply["channel"], &reply["sequence"]],
        [&json!("gw"), &json!(1)]
    );
}
