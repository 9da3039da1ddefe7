"""A recovery refuses before its fence, or opens; and hands out no right that it should not."""

import shutil

import pytest

from rigs.mirrors import rot
from rigs.operators import (
    APPROVALS,
    CLEAN,
    FIVE,
    await_archive,
    change,
    code,
    copy_office,
    directory,
    kept,
    planned,
    put_office_back,
    rotate_operator,
    seats,
    settle,
    use_a_listed_key,
)
from rigs.service import LONG, SAMPLE, THREE, empty, expect, kedge, require, sealed_ends, within


def back_up(site, service):
    settle(service)
    backup = site.dir / "backup"
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    return backup


def onto_clean_machines(service, backup):
    service.kill(*THREE)
    service.lose_keepers()
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start(*CLEAN)


@pytest.mark.parametrize("down", [("west",), ("west", "south")])
def test_approved_plan_opens_with_a_site_down(site, down):
    service = site.service(names=SAMPLE, **APPROVALS)
    service.pay(100)
    settle(service)
    _, plan = planned(service)
    dark = [name for name in SAMPLE if SAMPLE[name] in down]
    service.kill(*dark)
    recovery = service.recover("--approved", plan)
    expect(recovery.ok, "an opening", recovery)
    expect(service.try_to_pay(seconds=LONG), "payments", "none")


@pytest.mark.parametrize("witness", ["mirror1", "replica1"])
def test_plan_runs_although_the_backup_lacks_an_approved_change(site, witness):
    service = site.service(names=(*THREE, "mirror1"), **APPROVALS)
    service.pay(1500)
    backup = back_up(site, service)
    service.new_key("other")
    change(service, "bank", "add", "other", service.office / "other.pem")
    service.pay(100)
    settle(service)
    service.stop("mirror1")
    onto_clean_machines(service, backup)
    if witness == "replica1":
        empty(service.data(witness))
    service.start(witness)
    dry_run, plan = planned(service, "--accept-loss")
    require(dry_run.ok, dry_run)
    recovery = service.recover("--approved", plan)
    expect(recovery.ok, "the plan to run", recovery)


def test_plan_runs_although_the_mirror_lacks_an_approved_change(site):
    service = site.service(names=(*THREE, "mirror1"), **APPROVALS)
    service.pay(100)
    settle(service)
    service.stop("mirror1")
    service.new_key("other")
    change(service, "bank", "add", "other", service.office / "other.pem")
    service.pay(100)
    service.names.remove("mirror1")
    backup = back_up(site, service)
    service.names.append("mirror1")
    onto_clean_machines(service, backup)
    service.start("mirror1")
    recovery = service.recover("--approved", planned(service, "--accept-loss")[1])
    expect(recovery.ok and kept(service) == 200, "the plan to run", recovery)


def test_files_beyond_a_gap_leave_the_history_before_it(site):
    archive = site.dir / "archive"
    archive.mkdir()
    service = site.service(archive=archive, snapshot_every=1000)
    service.pay(4500)
    await_archive(service)
    service.kill()
    service.lose_keepers()
    ends = sorted(sealed_ends(archive))
    for segment in archive.glob("ledger/*.segment"):
        if int(segment.name.split("-")[1]) in ends[1:]:
            segment.unlink()
    shutil.rmtree(archive / "snapshots", ignore_errors=True)
    runs = sorted(archive.glob("unsealed/*"))
    require(runs and len(ends) >= 4, "the archive is too short")
    # The newest segment goes up first, and that is all that followed the outage.
    (newest,) = service.data("replica1").glob(f"ledger/*-{ends[-1]:020}-*.segment")
    shutil.copy(newest, archive / "ledger")
    drill = kedge("rehearse", "--archive", archive, "--identity", service.identity)
    for name in THREE:
        empty(service.data(name))
    service.start()
    recovery = service.recover_as_advised()
    expect(recovery.ok and recovery.json["seqno"] >= ends[0], "the first segment", recovery)
    is_foretold = drill.names(f"up to seqno {recovery.json['seqno']} do restore")
    expect(not drill.ok and is_foretold, "a drill that fails, and names what is kept", drill.text)


@pytest.mark.parametrize("is_refreshed", [False, True])
def test_copied_operator_file_replaces_no_operators(site, is_refreshed):
    """The key that runs the command is revoked in the backup, or else unknown to it."""
    service = site.service(**APPROVALS)
    service.pay(100)
    old_office, backup = copy_office(service, "old"), back_up(site, service)
    rotate_operator(service)
    if not is_refreshed:
        service.pay(2500)
        backup = back_up(site, service)
        put_office_back(service, old_office)
    onto_clean_machines(service, backup)
    dry_run, _ = planned(service, "--accept-loss")
    expect(code(dry_run) == "not_admitted", "not_admitted", dry_run)

    use_a_listed_key(service)
    recovery = service.recover("--approved", planned(service, "--accept-loss")[1])
    expect(recovery.ok, "a listed operator's recovery", recovery)
    expect(directory(service)["operators_needed"] == 2, "approvals still on", directory(service))


def test_root_replaces_the_operators_on_clean_machines_and_the_dry_run_says_so(site):
    service = site.service(**APPROVALS)
    service.pay(100)
    backup = back_up(site, service)
    service.kill()
    service.lose_keepers()
    key = service.new_key("operator-new")
    for kind in ("pem", "key"):
        shutil.copy(service.office / f"operator-new.{kind}", service.office / f"operator.{kind}")
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start(*CLEAN, flags=["--hold"])
    dry_run = service.recover_as_advised("--dry-run")
    expect(dry_run.ok and "ONLY operator" in dry_run.text, "word of the replacement", dry_run)
    recovery = service.recover_as_advised()
    require(recovery.ok, recovery)
    operators = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["operator"]
    expect(operators == [key], key, operators)


def test_replica_whose_removal_was_lost_gets_no_seat(site):
    service = site.service(names=FIVE)
    service.pay(100)
    backup = back_up(site, service)
    service.kill("replica5")
    service.operate("replica", "remove", "replica5")
    service.names.remove("replica5")
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(recovery.ok and seats(recovery) == set(FIVE[:4]), FIVE[:4], seats(recovery))


def test_machine_that_a_recovery_dropped_gets_no_seat_from_an_old_file(site):
    service = site.service()
    service.pay(100)
    backup = back_up(site, service)
    onto_clean_machines(service, backup)
    settings = service.office / "operator.toml"
    before = settings.read_text()
    require(service.recover_as_advised().ok, "no recovery")
    settings.write_text(before)
    settle(service, *CLEAN)
    service.kill(CLEAN[2])
    shutil.copy(service.identity, service.node("replica1") / "service.pem")
    service.start("replica1")
    recovery = service.recover("--dry-run", "--disks-intact")
    expect("replica1" not in seats(recovery), "no seat for replica1", seats(recovery))


def test_lossless_recovery_drops_no_replica_unasked(site):
    seven = [f"replica{number}" for number in range(1, 8)]
    service = site.service(names=seven)
    service.pay(100)
    settle(service)
    service.kill(*seven[4:])
    require(service.try_to_pay(seconds=LONG), "four of seven took no payment")
    refused = service.recover()
    expect(code(refused) == "too_few_replicas", "a refusal", seats(refused))
    expect(service.try_to_pay(seconds=LONG), "the service to run on", "no payment")
    named = service.recover("--onto", ",".join(seven[:4]))
    expect(named.ok, "a recovery onto those named", named)


def test_newest_certificate_recovers_although_the_archive_missed_its_opening(site):
    archive, away = site.dir / "archive", site.dir / "away"
    archive.mkdir()
    service = site.service(archive=archive)
    service.pay(2500)
    await_archive(service)
    archive.rename(away)
    service.lose_keepers()
    require((first := service.recover_as_advised("--without-archive")).ok, first)
    service.kill()
    service.lose_keepers()
    shutil.rmtree(archive, ignore_errors=True)
    away.rename(archive)
    for name in THREE:
        empty(service.data(name))
    next(service.office.glob("service.before-*.pem")).unlink()
    service.start()
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == 2500, "every archived payment", recovery)
    require(within(LONG, service.is_archived), "the archive did not catch up")


def with_old_segments(site):
    """A stopped service, and each node's copy of its first segment."""
    service = site.service()
    service.pay(3500)

    def has_snapshot(name):
        return (service.status(name).get("snapshot_seqno") or 0) > 3000

    require(within(LONG, lambda: all(map(has_snapshot, service.names))), "no snapshot")
    service.stop()
    return service, [min(service.data(name).glob("ledger/*.segment")) for name in service.names]


def test_a_full_replay_that_lacks_a_segment_is_refused_before_the_fence(site):
    service, copies = with_old_segments(site)
    for copy in copies:
        copy.unlink()
    service.start()
    service.pay(1)
    for flags in (["--dry-run"], []):
        refused = service.recover("--full-replay", *flags)
        expect(not refused.ok and refused.names("leave out --full-replay"), "a refusal", refused)
    expect(service.try_to_pay(seconds=LONG), "a service that still pays", "a closed one")


def test_a_full_replay_that_meets_rot_leaves_the_service_open(site):
    service, copies = with_old_segments(site)
    for copy in copies:
        rot(copy)
    service.start()
    service.pay(1)
    refused = service.recover("--full-replay")
    require(not refused.ok and refused.names("leave out --full-replay"), refused)
    is_open = service.try_to_pay(seconds=LONG)
    require(service.recover().ok and service.try_to_pay(seconds=LONG), "no way on")
    expect(is_open, "a service that still pays", "a closed one")
