//! Restarts: planned ones, crashes, disks that cannot be read, and disks that went back in time.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use super::busy_cluster;
use crate::harness::{Backup, Cluster, Node, alter, eventually, files_under};

/// Kills three followers of seven, and gives the others, the leader first.
fn leave_four(cluster: &Cluster) -> Vec<Node> {
    let (leader, mut replicas) = (cluster.leader(), cluster.replicas());
    replicas.sort_by_key(|node| node.name != leader.name);
    replicas.split_off(4).iter().for_each(Node::kill);
    replicas
}

fn wait_for_message(cluster: &Cluster, node: &Node, words: &str) -> Value {
    eventually(&format!("{} says {words:?}", node.name), || {
        cluster
            .status(node)
            .filter(|status| status["message"].to_string().contains(words))
    })
}

#[test]
fn with_three_down_a_clean_restart_of_a_fourth_does_not_close_the_service() {
    let (cluster, witness) = busy_cluster(7);
    let left = leave_four(&cluster);
    witness.under_load(|| {
        for is_leader in [false, true, false, true] {
            let leader = cluster.leader();
            let node = left
                .iter()
                .find(|node| (node.name == leader.name) == is_leader)
                .unwrap();
            cluster.command("stop").arg(&node.name).ok();
            cluster.start(std::slice::from_ref(node));
            cluster.wait_open(node);
            witness.wait_for_more();
        }
    });
    witness.check();
}

#[test]
fn with_three_down_a_crash_of_a_fourth_closes_the_service_and_its_status_says_why() {
    let (cluster, witness) = busy_cluster(7);
    let left = leave_four(&cluster);
    left[1].kill();
    cluster.start(&left[1..2]);
    let status = wait_for_message(&cluster, &left[1], "take no payments by themselves");
    let message = status["message"].as_str().unwrap();
    let down: Vec<_> = cluster
        .replicas()
        .into_iter()
        .filter(|node| !node.is_running())
        .collect();
    assert!(
        down.iter().all(|node| message.contains(&node.name)),
        "{message}"
    );
    cluster.start(&down);
    witness.pay(1);
    witness.check();
}

/// The keepers and five disks go back to a backup and reopen, and pay `more` before the two good ones return.
fn a_loss_is_loud(more: u64) {
    let (cluster, witness) = busy_cluster(7);
    let commit = || {
        cluster.wait_open(&cluster.leader())["commit"]
            .as_u64()
            .unwrap()
    };
    let (replicas, fork) = (cluster.replicas(), commit());
    let (forgetful, good) = replicas.split_at(5);
    let page = |query: &str| {
        let (bank, path) = (cluster.bank("bank01"), format!("/v1/transactions?{query}"));
        eventually("a page", || {
            let reply = bank.get(&cluster.leader().url, &path).ok();
            reply.filter(|reply| !matches!(reply.status, 503 | 504))
        })
    };
    let cursor_at_end = || {
        let page = page("limit=10000").json();
        assert_eq!(page["next"], Value::Null);
        format!("cursor={}", page["cursor"].as_str().unwrap())
    };
    let before_the_fork = cursor_at_end();
    cluster.command("down").ok();
    let backups: Vec<_> = forgetful
        .iter()
        .map(|node| Backup::of(&node.data))
        .collect();
    let put_keepers_back = cluster.image_keepers();
    cluster.start(&cluster.nodes());
    let paid = (0..5).map(|_| witness.pay(100)).max().unwrap();
    cluster.settle();
    let on_one_branch = cursor_at_end();
    cluster.command("down").ok();

    for (node, backup) in forgetful.iter().zip(&backups) {
        backup.restore(&node.data);
        // Whole machines go back, or their marks would keep them from reopening.
        fs::remove_file(node.data.with_file_name("marks")).unwrap();
    }
    put_keepers_back();
    cluster.start_with_keepers(forgetful);
    witness.forget_after(fork);
    let paid_again = (0..more).map(|_| witness.pay(100)).max().unwrap();
    assert_eq!(commit() > paid, more > 5);
    let on_the_other = cursor_at_end();
    cluster.start(good);
    for node in &replicas {
        let status = wait_for_message(&cluster, node, "disks were rolled back");
        assert!(
            status["alarms"]
                .to_string()
                .contains(&format!("what follows seqno {fork}.")),
            "{status}"
        );
    }
    let sent = cluster
        .bank("bank01")
        .post(&replicas[0].url, "/v1/payments", &witness.request(1));
    assert_eq!(sent.unwrap().status, 503);
    let kept = good[0].offline("rehearse", &cluster.identity()).ok();
    assert!(kept["seqno"].as_u64().unwrap() >= paid, "{kept}");

    cluster.lose_keepers();
    let recover = || cluster.command("recover --without-keepers");
    let refusal = recover().refused();
    let acceptance = format!("--accept-loss-after {fork}");
    assert!(refusal.message.contains(&acceptance), "{refusal:?}");
    recover().words(&acceptance).ok();
    cluster.settle();

    // The recovered log goes on past the fork along either branch. A cursor says which it was on,
    // and a seqno cannot.
    let from_the_fork = page(&format!("{before_the_fork}&limit=10000")).json();
    let last = from_the_fork["transactions"]
        .as_array()
        .unwrap()
        .last()
        .unwrap();
    let (on_the_kept, on_the_lost) = match last["seqno"] == paid {
        true => (on_one_branch, on_the_other),
        false => (on_the_other, on_one_branch),
    };
    let reply = page(&on_the_kept);
    assert_eq!(reply.status, 200, "{reply:?}");
    assert_eq!(reply.json()["transactions"], Value::Array(Vec::new()));
    for query in [&on_the_lost, &format!("from={}", fork + 2)] {
        let reply = page(query);
        let error = &reply.json()["error"];
        assert_eq!(reply.status, 409, "{reply:?}");
        assert!(
            error["code"] == "history_lost" && error["after"] == fork,
            "{error}"
        );
    }
    for query in [before_the_fork, format!("from={}", fork + 1)] {
        let kept = page(&format!("{query}&limit=10000")).json();
        let last = kept["transactions"].as_array().unwrap().last().unwrap();
        assert!(
            last["seqno"] == paid || last["seqno"] == paid_again,
            "{last}"
        );
    }
}

#[test]
fn good_disks_that_return_to_a_shorter_history_stop_the_service_until_the_loss_is_accepted() {
    a_loss_is_loud(1);
}

#[test]
fn good_disks_that_return_to_a_longer_history_stop_the_service_until_the_loss_is_accepted() {
    a_loss_is_loud(8);
}

/// Three replicas need all three disks for a roll call, so the service reopens only if the one whose
/// `file` was spoiled for a while still counts.
fn the_disk_counts_once_it_is_mended(file: &str, spoil: impl FnOnce(&Path), says: &str) {
    let (cluster, witness) = busy_cluster(3);
    cluster.command("down").ok();
    let replicas = cluster.replicas();
    let is_it = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().contains(file);
    let path = files_under(&replicas[0].data)
        .into_iter()
        .find(is_it)
        .unwrap();
    let mended = cluster.dir().join("mended");
    fs::copy(&path, &mended).unwrap();
    spoil(&path);
    cluster.start(&cluster.nodes());
    wait_for_message(&cluster, &replicas[0], says);

    fs::rename(mended, path).unwrap();
    witness.pay(1);
    witness.check();
}

#[test]
fn a_disk_that_cannot_be_read_for_a_while_still_counts() {
    let unreadable = |path: &Path| {
        fs::remove_file(path).unwrap();
        std::os::unix::fs::symlink(path, path).unwrap();
    };
    the_disk_counts_once_it_is_mended("reach", unreadable, "could not use");
}

#[test]
fn a_log_in_a_newer_format_still_counts() {
    let newer = |bytes: &mut Vec<u8>| {
        bytes[3] = 99;
        let check = crc32fast::hash(&bytes[..12]);
        bytes[12..16].copy_from_slice(&check.to_be_bytes());
    };
    the_disk_counts_once_it_is_mended("open-", |log| alter(log, newer), "newer release");
}
