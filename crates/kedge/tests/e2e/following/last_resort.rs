//! Every replica is lost for good, and then the keepers too.

use super::{Bank, identity_in, up};
use crate::harness::{Node, eventually};

#[test]
fn one_dry_run_names_the_loss_and_saves_the_plan_unless_there_is_another_way_on() {
    let (cluster, witness) =
        up("--replicas 3 --spares 3 --operators 3 --operators-needed 2 --banks-follow approved");
    let (old, bank) = (cluster.replicas(), Bank::of(&cluster, "gateway"));
    let spares = ["spare1", "spare2", "spare3"].map(|name| cluster.node(name));
    let gateway = bank.gateway(&format!("{},{}", old[0].url, spares[0].url));
    let (paid, path) = (witness.pay(7), cluster.dir().join("plan.json"));
    for node in old.iter().chain(&spares) {
        cluster.until_holds(node, paid);
    }
    let plan = || (cluster.recover().words("--dry-run --accept-loss")).with("--plan", &path);
    let unplanned = cluster.recover().arg("--accept-loss").output();
    assert_eq!(unplanned.status.code(), Some(2));
    assert_eq!(plan().ok()["following"], "keepers");
    std::fs::remove_file(&path).unwrap();

    old.iter().for_each(Node::kill);
    cluster.leave_a_bare_majority_of_keepers();
    eventually("a bare majority is offered its attestation", || {
        let refusal = plan().result().err()?;
        refusal.message.contains("--disks-intact").then_some(())
    });
    cluster.lose_keepers();
    let preview = plan().arg("--without-keepers").ok();
    let after = &preview["completeness"]["loss_accepted"]["after"];
    assert!(
        after.as_u64() >= Some(paid) && *after == preview["seqno"],
        "{preview}"
    );
    cluster.approve(&path, &[1, 2]);
    let report = cluster.recover().with("--approved", &path).ok();
    assert_eq!(report["completeness"]["loss_accepted"]["after"], *after);
    witness.move_to(spares.iter().map(|node| node.url.clone()).collect());
    assert_eq!(gateway.pay().unwrap(), identity_in(&cluster.identity()));
}
