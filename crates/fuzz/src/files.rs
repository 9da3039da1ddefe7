//! Files that people write and pass around: lists, settings, plans and certificates.

use std::fs;
use std::path::Path;

use kedge_books::{AccountChange, NewAccount, Plan, Proposal};
use kedge_commands::admin::node_lists::{self, List};
use kedge_commands::admin::{approve, folder};
use kedge_commands::client::rows::{self, Order, Row};
use kedge_node::config::{ClusterConfig, NodeConfig, OperatorConfig};
use kedge_rules::consent::Consent;
use kedge_trust::{Fingerprint, RecoveryPlan, Seqno};
use serde_json::json;

use crate::messages::changes;
use crate::{in_folder, pick, picking};

type Reader = fn(&Path);

const FILES: [(&str, Reader); 13] = [
    ("payments.csv", list::<Order>),
    ("payments.json", list::<Order>),
    ("accounts.csv", list::<NewAccount>),
    ("changes.csv", list::<AccountChange>),
    ("cluster.toml", cluster),
    ("node.toml", |path| drop(NodeConfig::load(path))),
    ("operator.toml", |path| drop(OperatorConfig::load(path))),
    ("recovery.json", plan),
    ("changes.json", plan),
    ("bank.pem", |path| drop(folder::usable_key_in(path))),
    ("cluster.toml", edited),
    ("cluster.json", edited),
    ("operator.key.signed", consents),
];

const KEYS: &str = "identity = 's.pem'\ncertificate = 'c.pem'\nkey = 'c.key'\n";
const URL: &str = "https://[::1]:7400";

fn member(name: &str, key: Fingerprint) -> String {
    format!("name = '{name}'\nurl = '{URL}'\nkey = '{key}'\n")
}

pub fn run(input: &[u8]) {
    if let Some(((name, read), bytes)) = pick(&FILES, input) {
        read(&in_folder([(*name, bytes)]).path().join(name));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let key = Fingerprint([1; 32]);
    let member = member("r1", key);
    let recovery = Plan::Recovery(RecoveryPlan {
        accept_loss_after: Some(Seqno(7)),
        sites: [("r1".into(), "north".into())].into(),
        sites_needed: Some(3),
        supersedes: [key].into(),
        ..Default::default()
    });
    let proposed = |plan| serde_json::to_string(&Proposal::new(key, 3, plan)).unwrap();
    let consent = Consent::to(&Proposal::new(key, 3, recovery.clone()));
    let node = json!({"name": "r1", "role": "spare", "url": URL, "pid": 7, "data": "data"});
    picking([
        "\u{feff}sep=;\r\nFrom;to;amount;currency;reference\r\n\r\nA;é;5;EUR;\"x\n\"\"\"\r\n"
            .into(),
        r#"[{"from": "A", "to": "B", "amount": 5, "currency": "EUR", "reference": "é"}]"#.into(),
        "id,bank,currency,credit limit,\né,bank01,EUR,9,\nB,bank01,EUR,,\n".into(),
        "id\tcredit_limit\tfrozen\nA\t5\tyes\n".into(),
        include_str!("../../../deploy/cluster.toml").into(),
        format!(
            "name = 'r2'\nrole = 'replica'\nurl = 'https://r2:7400'\nlisten = '0.0.0.0:7400'\n\
             data = 'data'\noperator = 'o.pem'\narchive = 's3://a/b'\ndisk_budget = '2.5GB'\n\
             {KEYS}[[peers]]\n{member}"
        ),
        format!("{KEYS}[[replicas]]\n{member}[sites]\nr1 = 'north'\n"),
        proposed(recovery),
        proposed(Plan::Changes(changes())),
        include_str!("../../trust/tests/golden/bank.pem").into(),
        format!("# Ours.\n[[replicas]]\nname = 'r1'\nurl = '{URL}'\nsite = 'a'\n"),
        json!({"nodes": [node]}).to_string(),
        json!([consent, consent]).to_string(),
    ])
}

/// A person must be able to find each row by its number.
fn list<T: Row>(path: &Path) {
    if let Ok(rows) = rows::read_numbered::<T>(path) {
        assert!(rows.is_sorted_by(|one, next| one.line < next.line));
        rows.iter().for_each(|each| each.row.check().unwrap());
    }
}

fn cluster(path: &Path) {
    if let Ok(config) = ClusterConfig::load(path) {
        let _ = config.check_whole();
    }
}

/// The commands that change nodes edit these files, which people have edited too.
fn edited(path: &Path) {
    let config = path.with_file_name("operator.toml");
    let [r1, r2] = [1, 2].map(|n| member(&format!("r{n}"), Fingerprint([n; 32])));
    let lists = format!(
        "[[replicas]]\n{r1}[[replicas]]\n{}",
        r2.replace("7400", "7401")
    );
    fs::write(
        &config,
        format!("{KEYS}description = 'cluster.toml'\n{lists}"),
    )
    .unwrap();
    let _ = node_lists::set_sites(&config, &[(&"r1".into(), &"b".into())]);
    let _ = node_lists::refile(&config, [("r1", List::Spares)]);
    assert_eq!(OperatorConfig::load(&config).unwrap().spares[0].name, "r1");
}

fn consents(path: &Path) {
    if let Ok(signed) = serde_json::from_slice::<Vec<Consent>>(&fs::read(path).unwrap()) {
        (signed.iter()).for_each(|next| _ = next.rival(&signed, &Default::default()));
    }
}

/// Nothing in a plan can steer the terminal on which an operator reads it before signing.
fn plan(path: &Path) {
    if let Ok(file) = approve::read(path) {
        let words = file.in_words();
        assert!(!words.contains(|c: char| c.is_control() && c != '\n'));
        file.proposal.approval();
    }
}
