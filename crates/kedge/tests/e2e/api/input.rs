//! Input as people really send it, and input that no one should.

use serde_json::json;

use super::{Service, account, definite, ok, payment, refused, request};
use crate::harness::{Caller, Reply};

fn send(service: &Service, bank: &Caller, body: impl AsRef<[u8]>) -> Reply {
    definite(|| {
        let response = bank
            .0
            .post(format!("{}/v1/payments", service.url))
            .body(body.as_ref().to_vec())
            .send()?;
        Ok(Reply {
            checkpoint: None,
            status: response.status().as_u16(),
            body: response.bytes()?,
        })
    })
}

#[test]
fn json_means_the_same_however_it_is_spelled_and_text_comes_back_as_sent() {
    let service = Service::up("");
    let bank = service.cluster.bank("bank01");
    let (id, reference) = ("Zoë/ 50%?#", "<b>\"é\"\u{0}\r\n😀 ");
    service.open(&[account(id, "bank01", "EUR", 0)]);
    let mut odd = payment("a1", id, 3);
    odd["reference"] = reference.into();
    let first = ok(service.pay(&bank, 1, &[odd]));

    let respelled = "\u{feff}{\r\n\t\"payments\": [{\"reference\": \"<b>\\\"\\u00e9\\\"\\u0000\\r\\n\\ud83d\\ude00 \",\r\n\
        \"currency\": \"EUR\", \"amount\": 3, \"to\": \"Zoë\\/ 50%?#\", \"from\": \"a1\"}],\r\n\
        \"sequence\": 1, \"channel\": \"gw\"}\r\n";
    assert_eq!(ok(send(&service, &bank, respelled)), first);
    assert_eq!(service.balance("Zo%C3%AB%2F%2050%25%3F%23"), 3);
    let listed = ok(service.get(&bank, "/v1/transactions"))["transactions"][0].take();
    assert_eq!(
        (&listed["to"], &listed["reference"]),
        (&json!(id), &json!(reference))
    );
}

#[test]
fn input_past_a_limit_names_its_fault_and_uses_no_sequence_number() {
    let service = Service::up("");
    let bank = service.cluster.bank("bank01");
    let good = request("gw", 1, &[payment("a1", "b", 1)]).to_string();
    let many = |count| request("gw", 1, &vec![payment("a1", "b", 1); count]).to_string();
    let amount = |text: &str| good.replace("\"amount\":1", &format!("\"amount\":{text}"));
    let cases = [
        (String::new(), "EOF"),
        (good[..good.len() - 1].into(), "EOF"),
        (format!("{good} x"), "trailing"),
        (good.replace("reference", "referance"), "referance"),
        (amount("1,\"amount\":2"), "duplicate"),
        (amount("0"), "payments[0].amount"),
        (amount("-1"), "-1"),
        (amount("12.50"), "12.5"),
        (amount("\"1\""), "string"),
        (amount("9223372036854775808"), "payments[0].amount"),
        (amount(&"[".repeat(5_000_000)), "sequence"),
        (amount(&format!("\"{}\"", "é".repeat(1_000_000))), "column"),
        ("[".repeat(5_000_000), "sequence"),
        (good.replace("gw", &"g".repeat(65)), "channel"),
        (good.replace("a1", ""), "payments[0].from"),
        (
            good.replace("\"\"", &format!("\"{}\"", "r".repeat(1025))),
            "payments[0].reference",
        ),
        (many(0), "1 to 8192"),
        (many(8193), "8192"),
    ];
    for (body, cause) in cases {
        let message =
            refused(send(&service, &bank, body), 400, "bad_request")["message"].to_string();
        assert!(
            message.contains(cause) && message.len() < 2000,
            "{cause}: {message:.2000}"
        );
    }
    let utf16: Vec<_> = format!("\u{feff}{good}")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    assert!(
        refused(send(&service, &bank, utf16), 400, "bad_request")
            .to_string()
            .contains("UTF-8")
    );
    for path in [
        "transactions?limit=10001",
        "transactions?form=1",
        "transactions?from=1&from=2",
        "transactions?from=0x10",
        "accounts/a1?asof=1",
        "accounts/a1?as_of",
        "accounts/a1?as_of=1&as%5Fof=1",
        "channels?channel=gw",
        "channels/gw?as_of=1",
        "transactions/1/receipt?x=1",
        "status?verbose",
        "openapi.json?v=1",
        "transactions/x/receipt",
        "identity/chain",
        "accounts/%FF",
    ] {
        refused(
            service.get(&bank, &format!("/v1/{path}")),
            400,
            "bad_request",
        );
    }

    let dry_run = service.post(&bank, "/v1/payments?dry_run=true", &good.parse().unwrap());
    refused(dry_run, 400, "bad_request");

    let mut largest = many(8192);
    largest += &" ".repeat((16 << 20) - largest.len());
    refused(
        send(&service, &bank, format!("{largest} ")),
        413,
        "too_large",
    );
    // Without a length announced, the limit still holds.
    std::fs::write(service.cluster.dir().join("large"), format!("{largest} ")).unwrap();
    let mut chunked = service.curl("/v1/payments");
    let output = chunked
        .args([
            "--http1.1",
            "-H",
            "Transfer-Encoding: chunked",
            "--data-binary",
            "@large",
        ])
        .output();
    assert!(String::from_utf8_lossy(&output.unwrap().stdout).contains("too_large"));

    assert_eq!(ok(service.get(&bank, "/v1/channels/gw"))["sequence"], 0);
    assert_eq!(
        ok(send(&service, &bank, largest))["results"]
            .as_array()
            .unwrap()
            .len(),
        8192
    );
}
