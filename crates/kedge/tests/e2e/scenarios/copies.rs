//! Disks and archives are replaced, and no acknowledged payment loses its last copy.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use super::archive::{archiving_cluster, oldest, sealed};
use super::pay_past_a_snapshot;
use crate::harness::{
    Backup, Cluster, Node, Scratch, Witness, alter, eventually, files_under, kedge,
};

#[track_caller]
fn until_all(cluster: &Cluster, what: &str, holds: impl Fn(&Value) -> bool) {
    for node in cluster.replicas() {
        eventually(what, || cluster.status(&node).filter(&holds));
    }
}

fn until_archived(cluster: &Cluster) {
    cluster.settle();
    until_all(cluster, "all is archived", |status| {
        status["unarchived"] == 0
    });
}

#[test]
fn disks_emptied_three_three_and_one_at_a_time_lose_no_payment() {
    let cluster = Cluster::up("--replicas 7 --banks 1 --snapshot-every 20");
    let witness = Witness::of(&cluster);
    while sealed(&cluster.node("replica1").data).len() < 600 {
        (0..20).for_each(|_| _ = witness.pay(20));
    }
    cluster.settle();
    let names = |data: &Path| {
        Vec::from_iter(
            sealed(data)
                .iter()
                .map(|path| PathBuf::from(path.file_name().unwrap())),
        )
    };
    let history = names(&cluster.node("replica1").data);
    eventually("every replica has sealed as much", || {
        let has_sealed = |node: &Node| names(&node.data).starts_with(&history);
        cluster.replicas().iter().all(has_sealed).then_some(())
    });
    for wave in cluster.replicas().chunks(3) {
        wave.iter().for_each(|node| node.kill());
        wave.iter().for_each(|node| node.empty_disk());
        cluster.start(wave);
        for node in cluster.replicas() {
            cluster.wait_open(&node);
            assert!(
                names(&node.data).starts_with(&history),
                "{} says open too soon",
                node.name
            );
        }
    }
    witness.check();
    until_all(&cluster, "seven copies", |status| {
        status["history_copies"] == 7
    });
}

#[test]
fn a_replica_that_cannot_complete_its_history_serves_and_holds_up_no_recovery() {
    let (cluster, witness) = super::busy_cluster(3);
    (0..3).for_each(|_| pay_past_a_snapshot(&cluster, &witness));
    let (replicas, emptied) = (cluster.replicas(), cluster.node("replica3"));
    let second = |node: &crate::harness::Node| sealed(&node.data).remove(1);
    let (path, good) = (
        second(&replicas[0]),
        fs::read(second(&replicas[0])).unwrap(),
    );
    emptied.kill();
    for node in replicas[..2].iter().chain(&cluster.keepers()) {
        eventually("it is sealed", || sealed(&node.data).get(1).cloned());
        alter(&second(node), |bytes| bytes[good.len() / 3] ^= 1);
    }
    emptied.empty_disk();
    cluster.command("up").ok();
    let is_refilling =
        |status: &Value| status["refilling"] == true && status["state"] == "catching_up";
    for command in ["up", "recover"] {
        cluster.command(command).ok();
        eventually("it serves", || {
            cluster.status(&emptied).filter(is_refilling)
        });
        witness.move_to(vec![emptied.url.clone()]);
        witness.pay(1);
        cluster.node("replica3").kill();
        cluster.start(std::slice::from_ref(&emptied));
    }
    fs::write(path, good).unwrap();
    assert_eq!(cluster.wait_open(&emptied)["history_complete"], true);
    witness.check();
}

#[test]
fn an_emptied_replica_under_a_budget_is_complete_only_with_copies_that_it_has_read() {
    let (cluster, witness, archive) = archiving_cluster("--disk-budget 1GB");
    until_archived(&cluster);
    let first = oldest(archive.path()).unwrap();
    let good = fs::read(&first).unwrap();
    for path in sealed(archive.path()) {
        alter(&path, |bytes| bytes[900] ^= 1);
    }
    for node in cluster.replicas() {
        node.kill();
        node.empty_disk();
        cluster.start(std::slice::from_ref(&node));
        eventually("it is complete", || {
            cluster
                .status(&node)
                .filter(|status| status["history_complete"] == true)
        });
    }
    assert!(fs::read(first).unwrap() == good);
    witness.check();
}

/// Has `swap` put something else in the archive's place while the replicas are stopped, and requires
/// that they leave it alone and drop nothing. `swap` gets a copy from before the newest segments.
fn is_left_alone(swap: impl Fn(&Path, &Backup)) -> (Cluster, Witness, Scratch, Backup) {
    let (cluster, witness, archive) = archiving_cluster("--disk-budget 1KB");
    until_archived(&cluster);
    cluster.command("down").ok();
    let older = Backup::of(archive.path());
    cluster.command("up").ok();
    (0..2).for_each(|_| pay_past_a_snapshot(&cluster, &witness));
    until_archived(&cluster);
    cluster.command("down").ok();
    let real = Backup::of(archive.path());
    fs::remove_dir_all(archive.path()).unwrap();
    swap(archive.path(), &older);
    let (before, held) = (
        Backup::of(archive.path()),
        sealed(&cluster.node("replica1").data),
    );
    cluster.command("up").ok();
    (0..3).for_each(|_| _ = witness.pay(60));
    until_all(&cluster, "an alarm", |status| {
        status["alarms"].to_string().contains("gets no uploads")
            && status["history_complete"] == false
    });
    assert!(Backup::of(archive.path()) == before && held.iter().all(|path| path.exists()));
    (cluster, witness, archive, real)
}

#[test]
fn a_missing_mount_point_is_not_made_afresh() {
    let (cluster, witness, archive, real) = is_left_alone(|_, _| {});
    assert!(!archive.path().exists());
    real.restore(archive.path());
    until_archived(&cluster);
    witness.check();
}

#[test]
fn an_archive_that_has_gone_backwards_is_used_only_on_the_operators_word() {
    let (cluster, _, archive, _) = is_left_alone(|path, older| older.restore(path));
    let newest = sealed(&cluster.node("replica1").data).pop().unwrap();
    kedge("archive init")
        .with("--archive", archive.path())
        .with("--identity", cluster.identity())
        .ok();
    eventually("uploads go on", || {
        archive
            .path()
            .join("ledger")
            .join(newest.file_name()?)
            .exists()
            .then_some(())
    });
}

#[test]
fn another_ledgers_archive_is_not_taken_over() {
    let foreign = {
        let (cluster, _, archive) = archiving_cluster("");
        cluster.command("down").ok();
        Backup::of(archive.path())
    };
    let (cluster, _, archive, _) = is_left_alone(|path, _| foreign.restore(path));
    let init = kedge("archive init")
        .with("--archive", archive.path())
        .with("--identity", cluster.identity());
    assert_eq!(init.refused().code, "already_initialised");
}

#[test]
fn a_huge_object_in_the_archive_is_replaced_unread() {
    let (cluster, witness, archive) = archiving_cluster("");
    until_archived(&cluster);
    cluster.command("down").ok();
    let path = oldest(archive.path()).unwrap();
    let good = fs::read(&path).unwrap();
    fs::File::options()
        .write(true)
        .open(&path)
        .unwrap()
        .set_len(1 << 40)
        .unwrap();
    cluster.command("up").ok();
    eventually("it is replaced", || {
        (fs::metadata(&path).ok()?.len() == good.len() as u64).then_some(())
    });
    witness.check();
}

#[test]
fn the_archive_gets_unsealed_payments_each_opening_and_a_snapshot() {
    let (cluster, witness, archive) = archiving_cluster("");
    let count = |folder: &str| files_under(&archive.path().join(folder)).len();
    let has = |text: &[u8]| {
        let runs = files_under(&archive.path().join("unsealed"))
            .into_iter()
            .flat_map(fs::read);
        runs.into_iter()
            .any(|bytes| bytes.windows(text.len()).any(|window| window == text))
    };
    let mut request = witness.request(1);
    request["payments"][0]["reference"] = "the last payment".into();
    witness.send(&request);
    eventually("the payment is archived", || {
        has(b"the last payment").then_some(())
    });
    until_archived(&cluster);
    let (runs, last) = (
        count("unsealed"),
        cluster.command("recover").ok()["seqno"].as_u64().unwrap(),
    );
    until_all(&cluster, "the opening is archived", |status| {
        status["opening_archived"] == true
    });
    let end = sealed(archive.path()).pop().unwrap();
    assert!(count("unsealed") > runs && end.to_str().unwrap().contains(&format!("-{last:020}-")));
    let snapshot = archive
        .path()
        .join(format!("snapshots/{last:020}.snapshot"));
    for _ in 0..2 {
        eventually("a snapshot is archived", || snapshot.exists().then_some(()));
        eventually("no upload is in the way of its removal", || {
            fs::remove_dir_all(archive.path().join("snapshots")).ok()
        });
    }
}
