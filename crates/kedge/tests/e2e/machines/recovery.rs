//! What `kedge recover` must leave alone, and what it must own up to.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::Site;
use crate::harness::{Backup, Kedge, Witness, eventually, files_under, kedge};

/// `command`, run so that no file can grow, as on a full disk.
fn on_a_full_disk(command: Kedge) -> Kedge {
    let mut shell = Command::new("sh");
    shell.args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$@\"", "sh"]);
    shell
        .arg(command.0.get_program())
        .args(command.0.get_args());
    Kedge(shell)
}

fn has_warning(report: &Value, code: &str) -> bool {
    let mut warnings = report["warnings"].as_array().unwrap().iter();
    warnings.any(|warning| warning["code"] == code)
}

impl Site {
    /// Three replicas that have taken payments, and room for three more.
    fn paying() -> (Self, Witness) {
        let mut site = Self::new(6);
        site.prepare("", 0..3);
        let witness = Witness::at(&site.office(), site.urls[..3].to_vec());
        witness.pay(100);
        site.until_all_hold(witness.pay(5));
        (site, witness)
    }

    fn certificate(&self) -> Vec<u8> {
        fs::read(self.office().join("service.pem")).unwrap()
    }

    /// Prepares machines 3 to 5, with a backup of machine 0 on the first.
    fn prepare_spares(&mut self) {
        self.prepare("--add", 3..6);
        self.stop(0, Signal::TERM);
        let mut backup = Backup::of(&self.machine(0).join("data"));
        (backup.0).retain(|path, _| path.starts_with("ledger") || path.starts_with("snapshots"));
        self.start(0);
        self.stop(3, Signal::KILL);
        backup.restore(&self.machine(3).join("data"));
        self.start(3);
    }

    /// Keeps in the operator's file only the replicas from this number on.
    fn list_only_from(&self, number: usize) {
        let path = self.office().join("operator.toml");
        let text = fs::read_to_string(&path).unwrap();
        let mut tables = Vec::from_iter(text.split("[[replicas]]"));
        tables.drain(1..=number);
        fs::write(path, tables.join("[[replicas]]")).unwrap();
    }

    fn hold(&self, number: usize) -> Kedge {
        kedge("node --hold").with("--config", self.machine(number).join("node.toml"))
    }

    fn start_with(&mut self, number: usize, mut node: Kedge) {
        node.0.stdin(std::process::Stdio::piped());
        self.nodes.insert(number, node.spawn());
    }
}

fn offered_loss(message: &str) -> u64 {
    let (_, rest) = message.rsplit_once("--accept-loss-after ").expect(message);
    rest.split(|c: char| !c.is_ascii_digit())
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

#[test]
fn passing_over_a_lost_successor_is_a_loss_whose_number_is_checked_and_recorded() {
    let (mut site, witness) = Site::paying();
    let old = site.certificate();
    site.kill_keepers();
    let images = Vec::from_iter(site.keepers_machines().iter().map(|it| Backup::of(it)));
    site.start_keepers();
    site.prepare("--add", 3..6);
    let successor = site.recover("--onto r3,r4,r5").ok()["fingerprint"].take();
    witness.move_to(site.urls[3..].to_vec());
    let newest = witness.pay(20);
    (3..6).for_each(|number| site.destroy(number));
    fs::write(site.office().join("service.pem"), &old).unwrap();
    site.kill_keepers();
    (images.iter().zip(site.keepers_machines())).for_each(|(image, it)| image.restore(&it));
    site.lose_keepers();

    assert_eq!(
        site.recover("--without-keepers").refused().code,
        "stale_identity"
    );
    let back = format!(
        "--without-keepers --supersede {}",
        successor.as_str().unwrap()
    );
    let refusal = site.recover(&back).refused();
    let last = offered_loss(&refusal.message);
    for wrong in [1, last - 1, newest] {
        let refusal = site
            .recover(&format!("{back} --accept-loss-after {wrong}"))
            .refused();
        assert_eq!(offered_loss(&refusal.message), last);
    }
    assert_eq!(site.certificate(), old);

    let report = site
        .recover(&format!("{back} --accept-loss-after {last}"))
        .ok();
    let recorded = json!({"loss_accepted": {"disks": 3, "of": 3, "after": last}});
    assert_eq!(report["completeness"], recorded);
    assert!(has_warning(&report, "loss_accepted"), "{report}");
    witness.move_to(site.urls[..3].to_vec());
    witness.forget_after(last);
    assert_eq!(witness.check()[last as usize]["completeness"], recorded);
}

#[test]
fn a_loss_beyond_the_end_of_whole_disks_is_refused() {
    let (mut site, _) = Site::paying();
    let certificate = site.certificate();
    site.lose_keepers();
    let refusal = site
        .recover("--without-keepers --accept-loss-after 100000")
        .refused();
    assert!(refusal.message.contains("not 100000"), "{refusal:?}");
    assert_eq!(site.certificate(), certificate);
}

#[test]
fn full_or_unreadable_disks_are_named_and_no_loss_is_offered() {
    let (mut site, witness) = Site::paying();
    for number in 0..3 {
        site.stop(number, Signal::TERM);
    }
    let is_open = |path: &&std::path::PathBuf| path.to_string_lossy().contains("-open-");
    let files = files_under(&site.machine(1).join("data/ledger"));
    let segment = files.iter().rfind(is_open).unwrap();
    let aside = site.machine(1).join("aside");
    fs::rename(segment, &aside).unwrap();
    // This looks like a file of 4,096 bytes, and every read of it fails.
    std::os::unix::fs::symlink("/sys/class/net/lo/speed", segment).unwrap();
    site.start_with(0, on_a_full_disk(site.hold(0)));
    site.start_with(1, site.hold(1));
    site.start_with(2, site.hold(2));

    for flags in ["", "--accept-loss-after 100"] {
        let refusal = site.recover(flags).refused();
        assert_eq!(refusal.code, "storage_failed", "{refusal:?}");
        let says = |text: &str| refusal.message.contains(text);
        assert!(says("r0: ") && says("r1: ") && !says("r2: "), "{refusal:?}");
        assert!(!says("backup") && !says("--accept-loss"), "{refusal:?}");
    }
    fs::rename(aside, segment).unwrap();
    site.stop(0, Signal::KILL);
    site.start_with(0, site.hold(0));
    assert_eq!(site.recover("").ok()["keepers"]["quorum"]["disks"], 3);
    witness.check();
}

#[test]
fn a_dry_run_says_whom_it_would_stop_and_changes_nothing() {
    let (mut site, witness) = Site::paying();
    site.prepare("--add", 3..6);
    let (before, plan) = (
        Backup::of(&site.office()),
        site.lender.dir().join("plan.json"),
    );
    let said = site
        .recover("--dry-run --onto r3,r4,r5")
        .with("--plan", &plan)
        .ok();
    assert_eq!(said["stops"], json!(["r0", "r1", "r2", "r3", "r4", "r5"]));
    assert_eq!(said["onto"][0]["name"], "r3");
    assert_eq!(said["keepers"], json!({"quorum": {"disks": 3, "of": 3}}));
    let saved: Value = serde_json::from_slice(&fs::read(plan).unwrap()).unwrap();
    assert_eq!(saved["identity"], said["identity"]);
    // The office only notes that the plan was made there.
    fs::remove_file(site.office().join("service.plans.json")).unwrap();
    assert!(before == Backup::of(&site.office()));
    assert!(files_under(&site.machine(3).join("data/ledger")).is_empty());
    witness.pay(1);
}

#[test]
fn a_recovery_stops_no_replica_that_the_operators_file_does_not_list() {
    let (mut site, witness) = Site::paying();
    site.prepare_spares();
    let path = site.office().join("operator.toml");
    let listed = fs::read(&path).unwrap();
    site.list_only_from(3);
    site.lose_keepers();
    let refusal = site.recover("--without-keepers --onto r3,r4,r5").refused();
    assert_eq!(refusal.code, "unknown_node");
    assert!(refusal.message.contains("--drill") && refusal.message.contains(&site.urls[1]));
    fs::write(path, listed).unwrap();
    site.recover("--without-keepers").ok();
    witness.pay(1);
    witness.check();
}

#[test]
fn a_drill_is_marked_as_one_and_leaves_the_service_recoverable() {
    let (mut site, witness) = Site::paying();
    site.prepare_spares();
    let certificate = site.certificate();
    let refusal = site.recover("--drill --onto r2,r3,r4").refused();
    assert!(refusal.message.contains("would stop r2"), "{refusal:?}");

    let report = site.recover("--drill --onto r3,r4,r5").ok();
    assert_eq!(report["stopped"], json!(["r3", "r4", "r5"]));
    assert_eq!(site.certificate(), certificate);
    let identity = Path::new(report["certificate"].as_str().unwrap());
    let caller = crate::harness::Caller::new(identity, &site.office().join("operator"));
    let path = format!(
        "/v1/transactions?from={}&limit=1",
        report["seqno"].as_u64().unwrap() + 1
    );
    let page = eventually("the drill answers", || {
        caller
            .get(&site.urls[4], &path)
            .ok()
            .filter(|reply| reply.status == 200)
    });
    assert_eq!(
        page.json()["transactions"][0]["completeness"]["drill"]["after"],
        report["seqno"]
    );

    witness.pay(1);
    assert_eq!(site.recover("").ok()["keepers"]["quorum"]["disks"], 3);
    witness.check();
}

#[test]
fn a_recovery_that_could_not_save_its_certificate_leaves_the_service_open() {
    let (site, witness) = Site::paying();
    for flags in ["", "--dry-run"] {
        let refusal = on_a_full_disk(site.recover(flags)).refused();
        assert_eq!(refusal.code, "io_error", "{refusal:?}");
    }
    witness.pay(1);
}

#[test]
fn every_certificate_that_is_replaced_is_kept() {
    let (site, _) = Site::paying();
    let replace = |_| (site.certificate(), site.recover("").ok());
    for (old, report) in [0, 1].map(replace) {
        let name = format!(
            "service.before-{:.16}.pem",
            report["fingerprint"].as_str().unwrap()
        );
        assert_eq!(fs::read(site.office().join(name)).unwrap(), old);
    }
}

#[test]
fn a_drill_on_empty_machines_is_no_obstacle_to_a_real_recovery_onto_them() {
    let (mut site, witness) = Site::paying();
    site.prepare_spares();
    site.recover("--drill --onto r3,r4,r5").ok();
    witness.pay(5);
    site.recover("--onto r3,r4,r5").ok();
    witness.move_to(site.urls[3..].to_vec());
    witness.pay(5);
    witness.check();
}

#[test]
fn a_plan_seats_the_live_machine_with_the_only_backup_and_no_dead_one() {
    let (mut site, witness) = Site::paying();
    site.prepare_spares();
    for number in [0, 1, 2] {
        site.destroy(number);
    }
    site.lose_keepers();
    let last = offered_loss(
        &site
            .recover("--without-keepers --without-archive")
            .refused()
            .message,
    );
    let report = site
        .recover(&format!(
            "--without-keepers --without-archive --accept-loss-after {last}"
        ))
        .ok();
    let onto = Vec::from_iter(
        report["onto"]
            .as_array()
            .unwrap()
            .iter()
            .map(|one| &one["name"]),
    );
    assert_eq!(onto[0], "r3");
    assert_eq!(
        (onto.len(), &report["lost"]),
        (3, &json!(["r0", "r1", "r2"]))
    );
    witness.move_to(site.urls[3..].to_vec());
    witness.check();
}
