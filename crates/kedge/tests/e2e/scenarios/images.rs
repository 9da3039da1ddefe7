//! A whole machine is put back from an image, keys and notes included.

use std::time::Duration;

use rustix::process::Signal;

use super::busy_cluster;
use crate::harness::{Backup, Caller, Node, eventually};

#[test]
fn an_image_from_a_clean_stop_does_not_revive_the_identity_that_a_recovery_ended() {
    let (cluster, witness) = busy_cluster(7);
    let (leader, mut nodes) = (cluster.leader(), cluster.replicas());
    nodes.sort_by_key(|node| node.name != leader.name);
    let (stalled, recovered) = nodes.split_at(3);
    let (imaged, old) = (&recovered[0], cluster.save_identity("old.pem"));
    cluster.command("stop").arg(&imaged.name).ok();
    let machine = imaged.data.parent().unwrap();
    let image = Backup::of(machine);
    stalled.iter().for_each(|node| node.signal(Signal::STOP));
    cluster.start(std::slice::from_ref(imaged));
    let onto = Vec::from_iter(recovered.iter().map(|node| node.name.as_str()));
    let recovery = cluster.recover().words("--onto");
    recovery.arg(onto.join(",")).ok();

    let now = |node: &Node| cluster.node(&node.name);
    recovered.iter().map(now).for_each(|node| node.kill());
    image.restore(machine);
    std::fs::copy(&old, cluster.identity()).unwrap();
    // The keepers would tell it of the recovery, and it would say that instead.
    cluster.while_keepers_are_paused(|| {
        cluster.start(std::slice::from_ref(imaged));
        stalled.iter().for_each(|node| node.signal(Signal::CONT));
        eventually("it has found that nobody vouches for it", || {
            let status = cluster.status(imaged)?;
            assert_ne!(status["state"], "open");
            status["message"]
                .as_str()?
                .contains("without a planned stop")
                .then_some(())
        });
    });
    let bank = Caller::new(&old, &cluster.dir().join("banks/bank01"));
    let limit = Duration::from_secs(3);
    let paid = bank.post_within(limit, &leader.url, "/v1/payments", &witness.request(1));
    assert!(!paid.is_ok_and(|reply| reply.status == 200));
}
