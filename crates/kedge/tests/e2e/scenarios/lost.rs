//! A replica returns with payments that a recovery went on without.

use std::{fs, slice};

use serde_json::{Value, json};

use super::{SNAPSHOT_EVERY, busy_cluster};
use crate::harness::{Backup, Cluster, Node, Witness, eventually, kedge};

const LOST: u64 = 2 * SNAPSHOT_EVERY + 9;

/// The keepers and four of five disks go back to before `LOST` payments, or are emptied but for the first `kept`.
/// Gives the fifth, which is left stopped, and the last seqno that all share.
fn roll_back_four(kept: usize) -> (Cluster, Witness, Node, u64) {
    let (cluster, witness) = busy_cluster(5);
    cluster.settle_signed();
    let fork = cluster.wait_open(&cluster.leader())["commit"].clone();
    cluster.command("down").ok();
    let backups = Vec::from_iter(cluster.replicas().iter().map(|it| Backup::of(&it.data)));
    let put_keepers_back = cluster.image_keepers();
    cluster.start(&cluster.nodes());
    witness.pay(SNAPSHOT_EVERY);
    witness.pay(SNAPSHOT_EVERY);
    let mut request = witness.request(8);
    request["payments"][0]["reference"] = "=SUM(A1), \"quoted\"".into();
    witness.send(&request);
    // The block of the next payment signs the commit point of these.
    witness.pay(1);
    cluster.settle();
    cluster.command("down").ok();
    let mut nodes = cluster.replicas();
    let good = nodes.pop().unwrap();
    for (node, backup) in nodes.iter().zip(backups) {
        backup.restore(&node.data);
        // Whole machines go back, or their marks would show the loss.
        fs::remove_file(node.data.with_file_name("marks")).unwrap();
    }
    nodes[kept..].iter().for_each(Node::empty_disk);
    put_keepers_back();
    cluster.start_with_keepers(&nodes);
    (cluster, witness, good, fork.as_u64().unwrap())
}

fn recover(cluster: &Cluster, words: &str) {
    let settings = cluster.dir().join("operator.toml");
    kedge("recover")
        .words(words)
        .with("--config", settings)
        .ok();
}

fn return_with_the_new_certificate(cluster: &Cluster, node: &Node) -> String {
    fs::copy(cluster.identity(), node.data.with_file_name("service.pem")).unwrap();
    cluster.start(slice::from_ref(node));
    eventually("an alarm", || {
        let status = cluster.status(node)?;
        let mut alarms = status["alarms"]
            .as_array()?
            .iter()
            .filter_map(Value::as_str);
        Some(alarms.find(|alarm| alarm.contains("kedge lost"))?.into())
    })
}

fn lost(node: &Node, words: &str) -> Value {
    kedge("lost").words(words).with("--data", &node.data).ok()
}

#[test]
fn a_loss_that_no_link_admits_stops_the_service_and_is_listed() {
    let (cluster, witness, good, fork) = roll_back_four(4);
    recover(&cluster, "");
    witness.forget_after(fork);
    witness.pay(3 * SNAPSHOT_EVERY);
    let alarm = return_with_the_new_certificate(&cluster, &good);
    assert!(
        alarm.starts_with("committed transactions are lost"),
        "{alarm}"
    );
    assert!(alarm.contains(&format!("from seqno {fork} ")), "{alarm}");

    for node in cluster.replicas() {
        eventually("it has stopped", || {
            (cluster.status(&node)?["state"] == "recovering").then_some(())
        });
    }
    cluster.node(&good.name).kill();
    assert_eq!(return_with_the_new_certificate(&cluster, &good), alarm);
    assert_eq!(lost(&good, "")["branches"][0]["accepted"], false);

    cluster.lose_keepers();
    recover(
        &cluster,
        &format!("--without-keepers --accept-loss-after {fork}"),
    );
    witness.pay(SNAPSHOT_EVERY);
    cluster.settle();
    witness.check();
    cluster.node(&good.name).kill();
    fs::copy(cluster.identity(), good.data.with_file_name("service.pem")).unwrap();
    cluster.start(slice::from_ref(&good));
    eventually("no alarm says that the loss is not admitted", || {
        let status = cluster.status(&good)?;
        (status["state"] == "open" && !status["alarms"].to_string().contains("are lost"))
            .then_some(())
    });
    let listed = lost(&good, "--bank bank01");
    assert_eq!(listed["count"], LOST, "{listed}");
    assert_eq!(listed["branches"][0]["accepted"], true);
    let transactions = listed["transactions"].as_array().unwrap();
    assert!(
        transactions
            .iter()
            .rev()
            .skip(1)
            .all(|it| it["committed"] == true)
    );
    assert_eq!(lost(&good, "--bank bank02")["count"], 0);
    assert_eq!(lost(&cluster.replicas()[0], "")["branches"], json!([]));
}

#[test]
fn what_lies_beyond_an_accepted_loss_is_kept_and_saved_as_text() {
    let (cluster, _, good, fork) = roll_back_four(2);
    cluster.lose_keepers();
    recover(
        &cluster,
        &format!("--without-keepers --accept-loss-after {fork}"),
    );
    assert_eq!(lost(&good, "")["count"], 0);
    let unheard = lost(&good, &format!("--bank bank01 --after {fork}"));
    assert_eq!(unheard["count"], LOST);

    // The recovery has left it out, so it never loads the new ledger, and has no HTTPS certificate.
    fs::copy(cluster.identity(), good.data.with_file_name("service.pem")).unwrap();
    cluster.start(slice::from_ref(&good));
    let listed = eventually("it has compared", || {
        Some(lost(&good, "--bank bank01")).filter(|listed| listed["count"] != 0)
    });
    assert_eq!(listed["transactions"], unheard["transactions"]);
    assert_eq!(listed["branches"][0]["accepted"], true);
    assert_eq!(listed["branches"][0]["exact"], true);

    let file = cluster.dir().join("lost.csv");
    let save = kedge("lost --bank bank01").with("--data", &good.data);
    assert_eq!(save.with("--csv", &file).ok()["branches"][0]["after"], fork);
    let text = fs::read_to_string(&file).unwrap();
    assert_eq!(text.lines().count() as u64, 1 + LOST);
    assert!(text.contains(r#","'=SUM(A1), ""quoted""",true,"#), "{text}");
    let elsewhere = kedge("lost").with("--data", cluster.dir()).refused();
    assert!(
        elsewhere.message.contains("holds no ledger"),
        "{elsewhere:?}"
    );
}

#[test]
fn a_banks_list_has_the_lost_payments_to_it_and_no_other_banks() {
    let cluster = Cluster::up("--replicas 1 --banks 3");
    let run = |words: &str| cluster.change(words).result().ok();
    for (bank, id) in [("bank01", "A"), ("bank02", "B"), ("bank03", "C")] {
        let open = format!("open-accounts --bank {bank} --currency EUR --credit-limit 10 {id}");
        run(&open).unwrap();
    }
    let node = cluster.node("replica1");
    let after = cluster.wait_open(&node)["commit"].clone();
    // The third is rejected, so its payee never hears of it.
    for (to, amount) in [("B", 1), ("C", 2), ("B", 99)] {
        run(&format!(
            "pay --as bank01 --from A --to {to} --amount {amount} --currency EUR"
        ));
    }
    run("change-accounts B --credit-limit 20").unwrap();
    node.kill();
    let amounts = |bank: &str| {
        let listed = lost(
            &node,
            &format!("--bank {bank} --after {after} --nothing-kept"),
        );
        let transactions = listed["transactions"].as_array().unwrap().iter();
        Value::from_iter(transactions.map(|it| it.get("amount").unwrap_or(&it["kind"]).clone()))
    };
    assert_eq!(amounts("bank01"), json!([1, 2, 99]));
    assert_eq!(amounts("bank02"), json!([1, "account_change"]));
    assert_eq!(amounts("bank03"), json!([2]));
}
