//! What crosses HTTPS: bodies, queries, cursors and headers, and the replies that a client reads.

use kedge_api::query::Place;
use kedge_books::{Batch, Request};
use kedge_wire::{self as wire, from_json};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::messages::{self, replicas_agree_on};
use crate::{pick, picking};

const READERS: [fn(&[u8]); 23] = [
    payments,
    payments,
    payments,
    decisions,
    accounts,
    account_changes,
    changes,
    query::<wire::PageParameters>,
    query::<wire::AccountParameters>,
    cursor,
    checkpoint,
    time,
    reply::<wire::PaymentResults>,
    reply::<wire::Page>,
    reply::<wire::ProblemBody>,
    reply::<wire::Recoveries>,
    reply::<wire::SignedCheckpoint>,
    reply::<wire::Accounts>,
    reply::<wire::Channels>,
    reply::<wire::Listing>,
    reply::<wire::Status>,
    query::<wire::AccountsParameters>,
    query::<wire::CheckpointParameters>,
];

pub fn run(input: &[u8]) {
    if let Some((read, bytes)) = pick(&READERS, input) {
        read(bytes);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (root, time) = ("ab".repeat(32), "2027-01-02T03:04:05.678+01:00");
    let [from, to] = [0, 1].map(messages::account);
    let payment = json!({"from": from, "to": to, "amount": 5, "currency": "EUR", "reference": "é"});
    let account = json!({"id": "new", "bank": "bank01", "currency": "EUR", "credit_limit": 9});
    let mut listed = json!({"seqno": 7, "time": time, "kind": "payment", "status": "settled",
        "bank": "bank01", "channel": "c", "sequence": 1});
    (listed.as_object_mut().unwrap()).extend(payment.as_object().unwrap().clone());
    let held = json!({"id": "new", "bank": "bank01", "currency": "EUR", "credit_limit": 9,
        "frozen": false, "balance": -3, "as_of": 9});
    let results = [
        json!({"seqno": 7, "time": time, "status": "settled"}),
        json!({"seqno": 8, "time": time, "status": "rejected", "reason": "not_owner"}),
    ];
    let bodies = [
        json!({"channel": "c", "sequence": 1, "payments": [payment]}),
        json!({"payments": [{"id": "é", "from": from, "to": to, "amount": 5, "currency": "EUR"}]}),
        json!({"atomic": true, "payments": [
            {"id": "a", "from": from, "to": to, "amount": 5, "currency": "EUR",
                "hold": {"ms": 9, "decider": "bank01"}},
            {"id": "b", "from": to, "to": from, "amount": 5, "currency": "EUR",
                "returns": {"bank": "bank01", "id": "a"}}]}),
        json!({"atomic": true,
            "decisions": [{"bank": "bank01", "id": "a", "confirm": true, "was_settled": true}]}),
        json!({"accounts": [account]}),
        json!({"changes": [{"id": from, "credit_limit": 3, "frozen": true}]}),
        json!({"changes": messages::changes()}),
    ];
    let texts = [
        "from=3&limit=9&account=%C3%A9&since=2027-01-02T03:04:05Z&wait=0.5".into(),
        "as_of=5&at=2027-01-02T03:04:05Z".into(),
        "\x01\x05\x04\x0312345678\x04".into(),
        format!("12:{root}"),
        time.into(),
    ];
    let replies = [
        json!({"results": results, "channel": "c", "sequence": 1}),
        json!({"transactions": [listed], "next": 8, "as_of": 9, "cursor": "c01"}),
        json!({"error": {"code": "history_lost", "message": "m", "epoch": 2, "after": 5}}),
        json!({"recoveries": []}),
        json!({"seqno": 3, "root": root, "signed": "d28440a04040", "proof": [root]}),
        json!({"accounts": [held], "next": "new"}),
        json!({"channels": [{"channel": "c", "sequence": 1}]}),
        json!({"operator": [root], "auditors": [], "banks": {"bank01": [root]}, "mirrors": [],
            "replicas": [messages::member()], "sites": {"r1": "a"}, "banks_follow": "approved",
            "snapshot_every": 9, "operators_needed": 2, "version": 3, "as_of": 9}),
        json!(wire::Status::starting(
            "r1",
            wire::Role::Spare,
            root.parse().unwrap()
        )),
    ];
    let written = |value: &serde_json::Value| value.to_string();
    let seeds = bodies.iter().map(written).chain(texts);
    let queries = ["after=a&limit=9".into(), "from=3".into()];
    picking(seeds.chain(replies.iter().map(written)).chain(queries))
}

fn payments(body: &[u8]) {
    if let Ok(sent) = from_json::<wire::PaymentsRequest>(body)
        && let turn = sent.channel.as_deref().zip(sent.sequence)
        && let Ok(batch) = Batch::on("bank01", turn, sent.payments.iter().map(|it| it.borrowed()))
    {
        replicas_agree_on(&[Request::Payments(batch).with_ids_unchecked()]);
    }
}

fn decisions(body: &[u8]) {
    if let Ok(sent) = from_json::<wire::DecisionsRequest>(body)
        && let Ok(request) = Request::decisions("bank01", sent.decisions.into_owned(), sent.atomic)
    {
        replicas_agree_on(&[request.with_ids_unchecked()]);
    }
}

fn accounts(body: &[u8]) {
    if let Ok(sent) = from_json::<wire::AccountsRequest>(body)
        && let Ok(request) = Request::accounts(sent.accounts.into_owned())
    {
        replicas_agree_on(&[request]);
    }
}

fn account_changes(body: &[u8]) {
    if let Ok(sent) = from_json::<wire::AccountChangesRequest>(body)
        && let Ok(request) = Request::account_changes(sent.changes.into_owned())
    {
        replicas_agree_on(&[request]);
    }
}

fn changes(body: &[u8]) {
    if let Ok(sent) = from_json::<wire::ChangesRequest>(body) {
        replicas_agree_on(&[Request::Changes(sent.changes.into_owned())]);
    }
}

fn query<T: DeserializeOwned>(query: &[u8]) {
    let _ = serde_urlencoded::from_bytes::<T>(query);
}

/// The input is its fields, which get the right check bytes.
fn cursor(fields: &[u8]) {
    let check = &blake3::hash(fields).to_hex()[..8];
    if let Ok(cursor) = format!("c{}{check}", hex::encode(fields)).parse::<Place>() {
        assert_eq!(cursor.to_string().parse(), Ok(cursor));
    }
}

fn checkpoint(header: &[u8]) {
    if let Some(checkpoint) = wire::checkpoint_from_header(header) {
        let written = wire::checkpoint_to_header(checkpoint);
        assert!(wire::checkpoint_from_header(written.as_bytes()) == Some(checkpoint));
    }
}

fn time(text: &[u8]) {
    if let Ok(time) = wire::parse_time(&String::from_utf8_lossy(text)) {
        assert_eq!(wire::parse_time(&time.to_string()), Ok(time));
    }
}

fn reply<T: DeserializeOwned>(body: &[u8]) {
    let _ = from_json::<T>(body);
}
