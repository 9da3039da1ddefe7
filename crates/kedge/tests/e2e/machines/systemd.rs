//! `deploy/kedge.service`, held against what real nodes do. No systemd runs here.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use super::Site;
use crate::harness::{Kedge, eventually, kedge, scratch};

const UNIT: &str = include_str!(concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../deploy/kedge.service"
));

fn setting(name: &str) -> Option<&'static str> {
    (UNIT.lines()).find_map(|line| line.strip_prefix(name)?.strip_prefix('='))
}

/// Whether the unit restarts a node that exited with `status`.
fn is_restarted_after(status: i32) -> bool {
    assert_eq!(setting("Restart"), Some("always"));
    let mut prevented = setting("RestartPreventExitStatus").unwrap_or("").split(' ');
    !prevented.any(|listed| listed == status.to_string())
}

/// Runs the unit's `ExecCondition` on that machine's folder.
fn is_started(site: &Site, number: usize) -> bool {
    let condition = setting("ExecCondition")
        .unwrap_or("true")
        .replace("/var/lib/kedge/", "");
    let mut shell = Command::new("sh");
    shell
        .args(["-c", &condition])
        .current_dir(site.machine(number));
    shell.status().unwrap().success()
}

fn node(site: &Site, number: usize) -> Kedge {
    kedge("node").with("--config", site.machine(number).join("node.toml"))
}

fn wait_until_open(site: &Site, number: usize) {
    eventually("it is open", || {
        let status = kedge("status").with("--dir", site.office()).result().ok()?;
        (status["nodes"][number]["state"] == "open").then_some(())
    });
}

#[test]
fn a_removed_replica_is_neither_restarted_nor_started_and_a_failed_one_is_both() {
    let mut site = Site::new(4);
    site.prepare("", 0..4);
    wait_until_open(&site, 3);
    let second = node(&site, 0).output().status.code().unwrap();
    assert!(is_restarted_after(second) && is_started(&site, 0));

    kedge("replica remove r3").with("--dir", site.office()).ok();
    let removed = site.nodes.get_mut(&3).unwrap();
    let status = eventually("it exits", || removed.try_wait().unwrap());
    assert!(!is_restarted_after(status.code().unwrap()), "{status}");
    assert!(!is_started(&site, 3));
}

#[test]
#[ignore = "needs `unshare`, and leave to mount in a namespace"]
fn a_node_refuses_to_start_under_its_unmounted_disk() {
    assert!(
        setting("RequiresMountsFor")
            .unwrap()
            .contains("/var/lib/kedge/data")
    );
    let mut site = Site::new(3);
    site.prepare("", 0..3);
    let (data, plain) = (site.machine(2).join("data"), node(&site, 2));
    let on_an_empty_disk = || {
        let mut unshare = Command::new("unshare");
        let script = "mount -t tmpfs disk \"$0\" && exec \"$@\"";
        unshare.args(["--mount", "--map-root-user", "sh", "-c", script]);
        unshare.arg(&data).arg(plain.0.get_program());
        unshare.args(plain.0.get_args());
        Kedge(unshare).spawn()
    };
    for _ in ["its first disk", "another in its place"] {
        (0..3).for_each(|number| wait_until_open(&site, number));
        site.stop(2, Signal::KILL);
        fs::remove_dir_all(&data).unwrap();
        fs::create_dir(&data).unwrap();
        site.nodes.insert(2, on_an_empty_disk());
    }
    wait_until_open(&site, 2);
    site.stop(2, Signal::KILL);

    site.start(2);
    let status = eventually("it exits", || {
        assert!(!data.join("ledger").exists(), "it fills the mount point");
        site.nodes.get_mut(&2).unwrap().try_wait().unwrap()
    });
    assert!(
        is_restarted_after(status.code().unwrap()),
        "until the disk is back"
    );
    let refusal = node(&site, 2).refused();
    assert!(refusal.message.contains("none is mounted"), "{refusal:?}");
    assert_eq!(fs::read_dir(&data).unwrap().count(), 0);

    fs::remove_file(site.machine(2).join("data-mount")).unwrap();
    site.start(2);
    wait_until_open(&site, 2);
}

#[test]
#[ignore = "needs systemd-analyze"]
fn systemd_understands_every_line_of_the_unit() {
    // It requires the program to be installed.
    let dir = scratch();
    fs::write(
        dir.path().join("kedge.service"),
        UNIT.replace("/usr/local/bin/kedge", "/bin/true"),
    )
    .unwrap();
    let mut verify = Command::new("systemd-analyze");
    let output = verify
        .args(["verify", "./kedge.service"])
        .current_dir(dir.path())
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && !said.contains("kedge"),
        "{output:?}"
    );
}
