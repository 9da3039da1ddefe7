//! Files of payments and accounts, as back offices save and send them.

use std::fs;

use serde_json::{Value, json};

use super::{Service, account};
use crate::harness::Kedge;

pub(super) fn pay(service: &Service, name: &str, text: &str) -> Kedge {
    let file = service.cluster.dir().join(name);
    fs::write(&file, text).unwrap();
    service.command("pay --as bank01").with("--file", file)
}

/// What a rerun reports, if the first run reported `paid`.
pub(super) fn repeated(paid: &Value) -> Value {
    let mut results = paid["results"].as_array().unwrap().clone();
    for result in &mut results {
        result["repeated"] = true.into();
        result.as_object_mut().unwrap().remove("sent");
    }
    json!({"sent_before": results.len(), "results": results})
}

#[test]
fn an_oddly_spelled_amount_pays_nothing_and_opens_nothing() {
    let service = Service::up("");
    let accounts = service.cluster.dir().join("accounts.csv");
    for amount in [
        "0x10",
        "0X10",
        "0b11",
        "0o7",
        "1e1",
        "1_0",
        "1 0",
        "12.50",
        "10.",
        "10.0",
        "1.000",
        "\"1,000\"",
        "1'0",
        "-5",
        "5-",
        "(5)",
        "€5",
        "5 EUR",
        "１０",
        "true",
        "NaN",
        "18446744073709551616",
    ] {
        let rows = format!("from,to,amount,currency\na1,b,1,EUR\na1,b,{amount},EUR\n");
        let message = pay(&service, "odd.csv", &rows).refused().message;
        assert!(
            message.contains("line 3") && message.contains("minor units"),
            "{message}"
        );

        fs::write(
            &accounts,
            format!("id,bank,currency,credit_limit\nx,bank01,EUR,{amount}\n"),
        )
        .unwrap();
        service
            .command("open-accounts")
            .with("--file", &accounts)
            .refused();
        let typed = service.command("pay --as bank01 --from a1 --to b --currency EUR");
        assert_eq!(
            typed
                .arg(format!("--amount={amount}"))
                .output()
                .status
                .code(),
            Some(2)
        );
    }
    assert_eq!(service.balance("b"), 0);
    assert_eq!(service.command("balance x").refused().code, "not_found");
}

#[test]
fn an_id_never_opens_with_a_space_that_nobody_can_see() {
    let service = Service::up("");
    let file = service.cluster.dir().join("accounts.csv");
    fs::write(
        &file,
        "ID;Bank;Currency;Credit Limit\r\nx ; bank01; EUR;\r\n;;;\r\n",
    )
    .unwrap();
    service.command("open-accounts").with("--file", &file).ok();
    assert_eq!(service.balance("x"), 0);
    for id in ["y ", "\u{a0}y", "y\u{200b}"] {
        let open = service.command("open-accounts --bank bank01 --currency EUR");
        assert!(open.arg(id).refused().message.contains("remove it"));
    }
}

#[test]
fn the_same_file_pays_twice_only_when_asked_to() {
    let service = Service::up("");
    for (round, flags) in [(0, ""), (1, "--batch monday")] {
        let rows = format!("from,to,amount,currency,reference\na1,b,1,EUR,{round}\n");
        let paid = pay(&service, "monday.csv", &rows).words(flags).ok();
        if flags.is_empty() {
            pay(
                &service,
                "other.csv",
                "from,to,amount,currency\na1,c,1,EUR\n",
            )
            .ok();
            service.cluster.command("recover").ok();
        }
        let saved_again =
            &format!("\u{feff}TO;FROM;AMOUNT;CURRENCY;Reference\r\nb;a1;1;EUR;{round}\r\n");
        let repeat = || pay(&service, "copy.csv", saved_again).words(flags);
        assert_eq!(repeat().refused().code, "already_sent");
        assert_eq!(repeat().words("--resume").ok(), repeated(&paid));
        let anew = || pay(&service, "copy.csv", saved_again).words("--batch tuesday");
        let again = anew().ok();
        assert_ne!(again["results"], paid["results"]);
        assert_eq!(anew().words("--resume").ok(), repeated(&again));
        assert_eq!(repeat().refused().code, "already_sent");
        let balance = service.command("balance b").ok()["balance"].take();
        assert_eq!(balance, 2 * (round + 1));
    }
}

#[test]
fn a_long_file_is_paid_once_even_if_its_first_run_was_cut_short() {
    const ROWS: usize = 2 * 8192 + 5;
    let service = Service::up("");
    service.open(&[account("deep", "bank01", "EUR", 1 << 40)]);
    let rows = format!("from,to,amount,currency\n{}", "deep,b,1,EUR\n".repeat(ROWS));
    let paid = pay(&service, "long.csv", &rows).ok();
    assert_eq!(paid["results"].as_array().unwrap().len(), ROWS);

    // A second run, asked for, got two of its three requests in.
    let begun = &rows[..rows.len() - 5 * "deep,b,1,EUR\n".len()];
    pay(&service, "begun.csv", begun)
        .words("--batch second")
        .ok();
    let again = || pay(&service, "long.csv", &rows).words("--batch second");
    assert!(again().refused().message.contains("--resume"));
    let rest = again().words("--resume").ok();
    assert_eq!(rest["sent_before"], 2 * 8192);
    assert_eq!(rest["results"].as_array().unwrap().len(), ROWS);
    assert_eq!(
        pay(&service, "long.csv", &rows).refused().code,
        "already_sent"
    );
    assert_eq!(service.balance("b"), 2 * ROWS as i64);
}
