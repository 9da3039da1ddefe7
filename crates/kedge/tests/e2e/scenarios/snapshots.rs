//! Snapshots that are damaged, and what must survive in the good ones.

use std::fs;

use super::{busy_cluster, pay_past_a_snapshot, stop_and_replay};
use crate::harness::{alter, eventually, files_under, state_in};

#[test]
fn empty_short_and_renamed_snapshots_are_each_rejected_with_a_reason() {
    let (cluster, witness) = busy_cluster(3);
    for _ in 0..3 {
        pay_past_a_snapshot(&cluster, &witness);
    }
    let replayed = stop_and_replay(&cluster);
    for node in cluster.replicas() {
        let snapshots = node.snapshots();
        let [.., misnamed, short, empty] = &snapshots[..] else {
            panic!("{snapshots:?}")
        };
        alter(empty, Vec::clear);
        alter(short, |bytes| bytes.truncate(bytes.len() - 9));
        let digits = misnamed.file_stem().unwrap().len();
        fs::rename(
            misnamed,
            misnamed.with_file_name(format!("{:0digits$}.snapshot", 9999)),
        )
        .unwrap();
    }

    let report = cluster.command("recover").ok();
    assert_eq!(
        (state_in(&report), &report["path"]),
        (replayed, &"snapshot".into())
    );
    let rejected = report["rejected"].as_array().unwrap();
    for ending in ["9999.snapshot", ".snapshot"] {
        assert!(
            rejected
                .iter()
                .any(|one| one["file"].as_str().unwrap().ends_with(ending))
        );
    }
    assert!(rejected.len() >= 3, "{report}");
    assert!(
        rejected
            .iter()
            .all(|one| one["code"].is_string() && one["message"] != "")
    );
    witness.check();
}

#[test]
fn a_bad_piece_on_every_disk_is_fetched_from_a_peer_whose_bad_one_is_another() {
    let (cluster, witness) = busy_cluster(3);
    let replayed = stop_and_replay(&cluster);
    for (place, node) in cluster.replicas().iter().enumerate() {
        for piece in files_under(&node.data.join("snapshots/pieces")) {
            let name = piece.file_name().unwrap().as_encoded_bytes();
            // Half of the pieces on the first disk, and the other half on the rest.
            if (name[0] % 2 == 0) == (place == 0) {
                alter(&piece, |bytes| bytes.push(0));
            }
        }
    }
    let report = cluster.command("recover").ok();
    assert_eq!(
        (state_in(&report), &report["path"]),
        (replayed, &"snapshot".into())
    );
    assert!(
        report["warnings"].to_string().contains("copy_damaged"),
        "{report}"
    );
    witness.check();
}

#[test]
fn with_no_good_snapshot_a_full_replay_reaches_the_same_state() {
    let (cluster, witness) = busy_cluster(3);
    let replayed = stop_and_replay(&cluster);
    for node in cluster.nodes() {
        node.snapshots()
            .iter()
            .for_each(|snapshot| alter(snapshot, Vec::clear));
    }
    let report = cluster.command("recover").ok();
    assert_eq!(
        (state_in(&report), &report["path"]),
        (replayed, &"full_replay".into())
    );
    assert_eq!(report["rejected"][0]["code"], "snapshot_damaged");
    witness.check();
}

#[test]
fn a_request_resent_after_a_snapshot_and_three_recoveries_moves_its_money_once() {
    let (cluster, witness) = busy_cluster(3);
    let request = witness.request(12);
    let first = witness.send(&request);
    pay_past_a_snapshot(&cluster, &witness);
    for _ in 0..3 {
        cluster.crash();
        assert_eq!(cluster.command("recover").ok()["path"], "snapshot");
    }
    assert_eq!(witness.send(&request), first);
    witness.check();
}

#[test]
fn nothing_is_answered_from_a_snapshot_whose_last_bytes_are_damaged() {
    let (cluster, witness) = busy_cluster(3);
    pay_past_a_snapshot(&cluster, &witness);
    let paths = [0, 3, 7].map(|number| format!("/v1/accounts/account-{number}"));
    let balances = paths
        .each_ref()
        .map(|path| witness.read(path).json()["balance"].clone());
    let operator = cluster.operator();
    for damaged in ["snapshot", "piece"] {
        cluster.command("down").ok();
        let replicas = cluster.replicas();
        for node in &replicas {
            let folder = node.data.join("snapshots");
            let mut files = files_under(&folder);
            files.retain(|file| file.parent() != Some(&folder));
            if damaged == "snapshot" {
                files = node.snapshots().split_off(node.snapshots().len() - 1);
            }
            assert!(!files.is_empty());
            files
                .iter()
                .for_each(|file| alter(file, |bytes| *bytes.last_mut().unwrap() ^= 1));
        }

        let mut starting = cluster.command("up").spawn();
        std::thread::scope(|scope| {
            for ((node, path), balance) in replicas.iter().zip(&paths).zip(&balances) {
                let read = || {
                    operator
                        .get(&node.url, path)
                        .ok()
                        .filter(|reply| reply.status != 503)
                };
                scope.spawn(move || {
                    assert_eq!(&eventually("an answer", read).json()["balance"], balance)
                });
            }
        });
        assert!(starting.wait().unwrap().success());
    }
    witness.check();
}

#[test]
fn recoveries_leave_no_pile_of_old_open_segments() {
    let (cluster, witness) = busy_cluster(3);
    let open_files_fall_to = |most: usize| {
        for node in cluster.replicas() {
            eventually("old logs to go", || {
                let files = files_under(&node.data.join("ledger"));
                let open = files
                    .iter()
                    .filter(|file| file.to_string_lossy().contains("-open-"));
                (open.count() <= most).then_some(())
            });
        }
    };
    for _ in 0..3 {
        cluster.crash();
        cluster.command("recover").ok();
        witness.pay(2);
        open_files_fall_to(2);
    }
    pay_past_a_snapshot(&cluster, &witness);
    open_files_fall_to(1);
    witness.check();
}
