//! Spares that were prepared ahead take the places of the replicas that a disaster destroys.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::Site;
use crate::harness::{Witness, kedge};

/// Five replicas and two spares, of which two of three operators have charge.
fn with_spares() -> (Site, Witness) {
    let mut site = Site::new(7);
    let mut text = "# Ours.\nbanks = ['bank01']\noperators = 3\noperators_needed = 2\n".to_owned();
    text += "[[credit_caps]]\ncurrency = 'EUR'\namount = 1_000_000_000\n";
    for (number, url) in site.urls.iter().enumerate() {
        let (table, listen) = (
            ["replicas", "spares"][number / 5],
            url.trim_start_matches("https://"),
        );
        text += &format!("[[{table}]]\nurl = '{url}'\nname = 'r{number}'\nlisten = '{listen}'\n");
    }
    site.init(text, "", 0..7);
    let witness = Witness::at(&site.office(), site.urls[..5].to_vec());
    site.until_all_hold(witness.pay(20));
    (site, witness)
}

/// Plans, approves and runs a recovery that names no replica.
fn recover(site: &Site) -> Value {
    let plan = site.lender.dir().join("plan.json");
    site.recover("--dry-run").with("--plan", &plan).ok();
    for number in [2, 3] {
        let file = |ending| {
            site.office()
                .join(format!("operators/operator{number}.{ending}"))
        };
        kedge("approve")
            .arg(&plan)
            .with("--cert", file("pem"))
            .with("--key", file("key"))
            .ok();
    }
    site.recover("").with("--approved", &plan).ok()
}

fn names(members: &Value) -> Vec<&str> {
    let members = members.as_array().unwrap().iter();
    let mut names = Vec::from_iter(members.map(|member| member["name"].as_str().unwrap()));
    names.sort_unstable();
    names
}

#[test]
fn a_spare_takes_a_lost_replicas_place_and_the_operators_file_says_so() {
    let (mut site, witness) = with_spares();
    assert_eq!(
        names(&recover(&site)["onto"]),
        ["r0", "r1", "r2", "r3", "r4"]
    );
    // From here on it is the second operator who runs the commands.
    let path = site.office().join("operator.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("\"operator.", "\"operators/operator2.")).unwrap();

    // Of two spares, the one that has loaded first is seated.
    let either = ["r5", "r6"].map(|spare| ["r0", "r2", "r3", "r4", spare]);
    for (lost, seatings) in [(1, &either[..]), (3, &[["r0", "r2", "r4", "r5", "r6"]])] {
        witness.pay(5);
        site.destroy(lost);
        for number in Vec::from_iter(site.nodes.keys().copied()) {
            site.stop(number, Signal::KILL);
            site.start(number);
        }
        let report = recover(&site);
        let onto = names(&report["onto"]);
        assert!(seatings.iter().any(|one| onto == one), "{onto:?}");
        assert_eq!(
            (&report["lost"], &report["followed"]),
            (&json!([format!("r{lost}")]), &json!(true))
        );
        let settings: Value = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
        assert_eq!(names(&settings["replicas"]), onto);
        assert_eq!(settings["identity"], "service.pem");
        let described = fs::read_to_string(site.lender.dir().join("described.toml")).unwrap();
        assert!(described.starts_with("# Ours.\n"), "{described}");
        let described: Value = toml::from_str(&described).unwrap();
        assert_eq!(names(&described["replicas"]), onto);
    }
    witness.move_to(site.urls[5..].to_vec());
    witness.pay(5);
    witness.check();
}
