//! Endless, oversized and deeply nested input, given to processes whose memory is capped.
//!
//! Nothing here is timed. A reader without a limit would never finish an endless input, and one
//! without a bound on depth would abort.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::{Service, ok, payment};
use crate::harness::Kedge;

const MIB: u64 = 1 << 20;

/// The program in the service's folder, with 1 GiB of heap and 30 s of processor time.
fn capped(service: &Service, words: &str) -> Kedge {
    let mut shell = Command::new("sh");
    shell
        .args([
            "-c",
            r#"ulimit -d 1048576 && ulimit -t 30 && exec "$0" "$@""#,
        ])
        .arg(env!("CARGO_BIN_EXE_kedge"))
        // Every thread's stack counts, and a large machine would start many.
        .envs([("TOKIO_WORKER_THREADS", "2"), ("RAYON_NUM_THREADS", "2")])
        .current_dir(service.cluster.dir());
    Kedge(shell).words(words)
}

fn write_inputs(service: &Service) {
    let inputs = [
        ("arrays.toml", format!("a = {}", "[".repeat(2_000_000))),
        ("tables.toml", format!("a = {}", "{a=".repeat(600_000))),
        ("keys.toml", format!("{}a = 1", "a.".repeat(1_000_000))),
        ("arrays.json", "[".repeat(16_000_000)),
        ("objects.json", r#"{"payments":["#.repeat(1_000_000)),
        (
            "rows.csv",
            format!(
                "from,to,amount,currency\n{}a,b,x,EUR\n",
                "a,b,1,EUR\n".repeat(1_600_000)
            ),
        ),
    ];
    let dir = service.cluster.dir();
    for (name, text) in inputs {
        fs::write(dir.join(name), text).unwrap();
    }
    fs::write(
        dir.join("arrays.cbor"),
        [&[0xd2][..], &[0x81; 50_000]].concat(),
    )
    .unwrap();
    for name in ["endless", "endless.json"] {
        symlink("/dev/zero", dir.join(name)).unwrap();
    }
}

#[test]
fn commands_refuse_such_files_and_name_the_cause() {
    let service = Service::up("");
    write_inputs(&service);
    let settings = [
        "init --dir new --config",
        "node --config",
        "recover --config",
    ];
    let pay = ["pay --dir . --as bank01 --file"];
    let certificates = [
        "verify arrays.cbor --identity",
        "rehearse --data . --identity",
        "bank add --dir . new",
    ];
    let keys = ["status --dir . --cert operator.pem --key"];
    let receipts = [
        "verify --identity service.pem",
        "recover --config operator.toml --receipts",
    ];
    let cases: [(&[&str], &[&str], &str); 9] = [
        (&settings, &["endless"], "larger than"),
        (
            &settings,
            &["arrays.toml", "tables.toml", "keys.toml"],
            "depth",
        ),
        (&pay, &["endless", "endless.json"], "larger than 256 MiB"),
        (&pay, &["arrays.json", "objects.json"], "line 1"),
        (&pay, &["rows.csv"], "line 1600002"),
        (
            &["open-accounts --dir . --file"],
            &["endless"],
            "larger than 256 MiB",
        ),
        (&certificates, &["endless"], "larger than"),
        (&keys, &["endless"], "no unencrypted PEM private key"),
        (&receipts, &["endless", "arrays.cbor"], "receipt"),
    ];
    for (commands, files, cause) in cases {
        for (command, file) in commands
            .iter()
            .flat_map(|command| files.iter().map(move |file| (command, file)))
        {
            let message = capped(&service, command).arg(file).refused().message;
            assert!(
                message.contains(cause) && message.len() < 1000,
                "{command} {file}: {message:.1000}"
            );
        }
    }
}

/// Lets a running process's heap grow by `more` bytes at most.
pub(super) fn cap_growth(pid: i32, more: u64) {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmData:"));
    let kib: u64 = line.unwrap().trim_end_matches("kB").trim().parse().unwrap();
    let (current, maximum) = (Some(kib * 1024 + more), None);
    prlimit(
        Pid::from_raw(pid),
        Resource::Data,
        Rlimit { current, maximum },
    )
    .unwrap();
}

#[test]
fn a_node_refuses_such_requests_and_goes_on_serving() {
    let service = Service::up("");
    write_inputs(&service);
    let nodes = service.cluster.replicas();
    nodes
        .iter()
        .for_each(|node| cap_growth(node.pid, 512 * MIB));
    let send = |file| {
        let mut curl = service.curl("/v1/payments");
        curl.args(["--http1.1", "-X", "POST", "-T", "-"]);
        let input = fs::File::open(service.cluster.dir().join(file)).unwrap();
        let output = curl.stdin(input).output().unwrap();
        (
            output.status.code(),
            String::from_utf8(output.stdout).unwrap(),
        )
    };
    // The node hangs up on a sender that never stops, who may not have read its answer by then.
    let (status, reply) = send("endless");
    assert!(
        reply.contains("too_large") || matches!(status, Some(55 | 56)),
        "{status:?} {reply}"
    );
    for file in ["arrays.json", "objects.json"] {
        let (_, reply) = send(file);
        assert!(reply.contains("bad_request"), "{file}: {reply}");
    }
    assert!(nodes.iter().all(|node| node.is_running()));
    let bank = service.cluster.bank("bank01");
    ok(service.pay(&bank, 1, &[payment("a1", "b", 1)]));
}
