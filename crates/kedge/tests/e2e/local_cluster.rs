//! `kedge cluster`, `kedge demo` and `kedge bench reopen`.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{
    Backup, Cluster, Node, Witness, eventually, files_under, kedge, scratch, state_in,
};

fn pids(cluster: &Cluster) -> Vec<i32> {
    cluster.nodes().iter().map(|node| node.pid).collect()
}

#[test]
fn up_restarts_only_the_stopped_nodes_and_down_stops_paused_ones_too() {
    let cluster = Cluster::up("--replicas 3 --banks 1");
    let witness = Witness::of(&cluster);
    witness.pay(3);
    let (before, urls) = (
        pids(&cluster),
        cluster.nodes().into_iter().map(|node| node.url),
    );
    cluster.node("replica2").signal(Signal::KILL);
    cluster.command("up").ok();
    let after = pids(&cluster);
    assert_eq!((after[0], after[2]), (before[0], before[2]));
    assert!(after[1] != before[1] && cluster.nodes().iter().all(Node::is_running));
    assert!(cluster.nodes().into_iter().map(|node| node.url).eq(urls));
    witness.check();

    cluster.node("replica3").signal(Signal::STOP);
    cluster.command("down").ok();
    cluster.nodes().iter().for_each(Node::wait_gone);
}

#[test]
fn a_pid_that_has_passed_to_another_process_is_left_alone() {
    let cluster = Cluster::up("--replicas 1 --banks 1");
    let node = cluster.node("replica1");
    node.kill();
    let mut stranger = Command::new("sleep").arg("600").spawn().unwrap();
    let listing = cluster.dir().join("cluster.json");
    let text = fs::read_to_string(&listing).unwrap();
    fs::write(
        listing,
        text.replace(
            &format!("\"pid\": {}", node.pid),
            &format!("\"pid\": {}", stranger.id()),
        ),
    )
    .unwrap();

    cluster.command("down").ok();
    cluster.command("up").ok();
    let unharmed = stranger.try_wait().unwrap().is_none();
    stranger.kill().unwrap();
    stranger.wait().unwrap();
    assert!(unharmed);
    assert!(cluster.node("replica1").is_running());
}

#[test]
fn mistakes_are_named_and_keys_are_private() {
    let cluster = Cluster::empty();
    assert_eq!(cluster.command("down").refused().code, "no_cluster");
    cluster.command("up --replicas 1 --banks 1").ok();
    assert_eq!(
        cluster.command("start replica9").refused().code,
        "unknown_node"
    );
    let second = kedge("node").with("--config", cluster.dir().join("nodes/replica1/node.toml"));
    assert_eq!(second.refused().code, "data_in_use");

    cluster.command("recover").ok();
    cluster.command("down").ok();
    let is_secret =
        |file: &_| String::from_utf8_lossy(&fs::read(file).unwrap()).contains("PRIVATE KEY");
    let secrets: Vec<_> = files_under(cluster.dir())
        .into_iter()
        .filter(is_secret)
        .collect();
    assert_eq!(
        secrets.len(),
        7,
        "the operator's, the bank's, each node's and the service's: {secrets:?}"
    );
    for secret in secrets {
        assert_eq!(
            secret.metadata().unwrap().permissions().mode() & 0o777,
            0o600,
            "{secret:?}"
        );
        assert!(!secret.starts_with(cluster.node("replica1").data));
    }
}

#[test]
fn no_other_user_of_the_machine_can_read_a_nodes_ledger_or_its_backup() {
    let cluster = Cluster::up("--replicas 1 --mirrors 1 --banks 1");
    let backup = cluster.dir().join("backups/kedge");
    let back_up = kedge("backup").with("--data", cluster.node("replica1").data);
    back_up.with("--to", &backup).ok();
    let nodes = ["replica1", "mirror1"].map(|name| cluster.dir().join("nodes").join(name));
    for folder in nodes.iter().chain([&backup]) {
        let mode = folder.metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o700, "{folder:?}");
    }
}

#[test]
fn a_cluster_opens_from_a_synthetic_history_without_changing_or_copying_it() {
    let source = scratch();
    let synth =
        kedge("synth --size 3MB --recoveries 5 --crashed 2 --accounts 500 --snapshot-every 500");
    let made = synth.with("--dir", source.path()).ok();
    let (data, before) = (source.path().join("data"), Backup::of(source.path()));
    let cluster = Cluster::empty();
    let up = || {
        cluster
            .command("up --replicas 3")
            .with("--from", &data)
            .with("--identity", source.path().join("service.pem"))
    };

    assert_eq!(state_in(&up().ok()), state_in(&made));
    let witness = Witness::of(&cluster);
    witness.pay(5);
    assert!(witness.read("/v1/transactions/2/receipt").body.len() > 100);
    cluster.crash();
    up().ok();
    cluster.command("recover --full-replay").ok();
    witness.pay(5);

    cluster.command("down").ok();
    // A replica's directory knows of the archive that holds the rest of its history.
    let audit = kedge("audit").with("--data", &cluster.replicas()[0].data);
    audit.with("--identity", cluster.identity()).ok();

    assert!(before == Backup::of(source.path()));
    let bytes = |folder: &std::path::Path| {
        files_under(&folder.join("ledger"))
            .iter()
            .map(|file| file.metadata().unwrap().size())
            .sum::<u64>()
    };
    assert!(
        cluster
            .replicas()
            .iter()
            .all(|node| bytes(&node.data) < bytes(&data) / 4)
    );
}

#[test]
fn the_demo_passes_and_cleans_up() {
    let (_turn, temporary) = (Cluster::empty(), scratch());
    let mut demo = kedge("demo --recoveries 6");
    demo.0.env("TMPDIR", temporary.path());
    let summary = demo.ok();
    assert_eq!(summary["oldest_snapshot"]["snapshot"]["chain_links"], 6);
    assert_eq!(summary["forged_chain"]["path"], "full_replay");
    assert!(summary["payments_acknowledged"].as_u64().unwrap() > 1000);
    assert_eq!(fs::read_dir(temporary.path()).unwrap().count(), 0);
}

#[test]
fn an_interrupted_demo_cleans_up() {
    let (_turn, temporary) = (Cluster::empty(), scratch());
    let mut demo = kedge("demo --recoveries 1000");
    demo.0.env("TMPDIR", temporary.path());
    let mut demo = demo.spawn();
    let mentions_it = |process: &fs::DirEntry| {
        let arguments = fs::read(process.path().join("cmdline")).unwrap_or_default();
        String::from_utf8_lossy(&arguments).contains(temporary.path().to_str().unwrap())
    };
    let processes = || {
        fs::read_dir("/proc")
            .unwrap()
            .flatten()
            .filter(mentions_it)
            .count()
    };
    eventually("its replicas run", || (processes() >= 7).then_some(()));
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    eventually("its replicas are gone", || (processes() == 0).then_some(()));
    assert_eq!(fs::read_dir(temporary.path()).unwrap().count(), 0);
}

#[test]
fn the_reopening_benchmark_takes_each_path_that_it_names() {
    let (_turn, dir) = (Cluster::empty(), scratch());
    let bench = kedge(
        "bench reopen --size 3MB --recoveries 4 --crashed 1 --accounts 500 --snapshot-every 500",
    );
    let figures = bench
        .words("--runs 1 --replicas 3")
        .with("--dir", dir.path())
        .ok();
    let used = |series: usize| &figures["results"][series]["runs"][0]["report"]["snapshot"];
    assert_eq!(used(0)["chain_from"], "ledger");
    assert!(used(0)["seqno"].as_u64() < used(1)["seqno"].as_u64());
    assert!(used(2).is_null() && figures["results"][2]["from"] == "full_replay");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn keys_and_certificates_saved_on_windows_with_a_note_on_top_still_work() {
    let cluster = Cluster::up("--replicas 1 --banks 1");
    cluster.command("down").ok();
    for file in files_under(cluster.dir()) {
        let is_own = file
            .file_name()
            .unwrap()
            .to_str()
            .unwrap()
            .starts_with("service-");
        let note = match file.extension().and_then(|ending| ending.to_str()) {
            Some("pem") => "Subject: r\u{e9}seau\n",
            Some("key" | "toml") if !is_own => "",
            _ => continue,
        };
        let text = format!("\u{feff}{note}{}", fs::read_to_string(&file).unwrap());
        fs::write(file, text.replace('\n', "\r\n")).unwrap();
    }
    cluster.command("up").ok();
    let open = kedge("open-accounts --bank bank01 --currency EUR --credit-limit 5 A B");
    open.with("--dir", cluster.dir()).ok();
    cluster.command("recover").ok();
    let pay = kedge("pay --as bank01 --from A --to B --amount 5 --currency EUR");
    assert_eq!(
        pay.with("--dir", cluster.dir()).ok()["results"][0]["status"],
        "settled"
    );
}

#[test]
fn an_endless_file_is_refused_wherever_it_is_given() {
    let cluster = Cluster::up("--replicas 1 --banks 1");
    let status = |flags| kedge("status").words(flags).with("--dir", cluster.dir());
    for (command, code) in [
        (
            cluster.command("recover --identity /dev/zero"),
            "certificate_invalid",
        ),
        (
            cluster.command("recover --receipts /dev/zero"),
            "receipt_invalid",
        ),
        (kedge("node --config /dev/zero"), "bad_settings"),
        (status("--identity /dev/zero"), "bad_settings"),
        (status("--cert /dev/zero --key /dev/zero"), "bad_settings"),
    ] {
        assert_eq!(command.refused().code, code);
    }
    assert_eq!(cluster.wait_open(&cluster.leader())["epoch"], 0);
}
