"""A recovery is killed after its record, and more machines are lost before the next one."""

import re
import shutil

import pytest
from bank_programs import PAY, Desk
from operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    approve,
    await_archive,
    kept,
    killed_recovery,
    loss_after,
    planned,
    settle,
)
from outages import WATCH, lose_disks, repeat_until_done
from rig import LONG, SAMPLE, THREE, expect, kedge, known_issue, open_segment, require, within
from test_mirror_disasters import await_mirror, mirrored


def plan_hash(plan):
    return kedge("approve", plan, "--show").json["hash"]


def test_a_lossy_successor_that_lacks_a_machine_is_named_and_can_be_abandoned(site):
    (site.dir / "store").mkdir()
    service = site.service(archive=site.dir / "store")
    service.pay(100)
    settle(service)
    await_archive(service)
    service.kill()
    add_clean_machines(service)
    last = service.recover("--dry-run").json["error"]["last"]
    killed_recovery(service, "record", "--accept-loss-after", last)
    service.kill(CLEAN[0])
    add_clean_machines(service, ["spare10"])

    dry_run = service.recover("--dry-run", "--accept-loss-after", last)
    successor = re.search(r"--supersede (\w{64})", dry_run.text)
    expect(not dry_run.ok and successor, "a refusal that names the way on", dry_run)
    recovery = service.recover_as_advised("--supersede", successor[1])
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)


@pytest.mark.parametrize("lost_first", [(), THREE], ids=["a site after", "a site and a replica"])
def test_a_new_plan_goes_through_the_first_plans_successor_and_banks_follow(site, lost_first):
    service = site.service(names=SAMPLE, sites_needed=2, **APPROVALS)
    desk = Desk(service, site.dir / "desk")
    require(desk.run(*PAY).ok, "no payment")
    service.pay(100)
    settle(service)
    if lost_first:
        service.kill(*lost_first)
        service.pay(1)
    dry_run, first = planned(service, "--disks-intact")
    require(dry_run.ok, dry_run)
    killed_recovery(service, "record", "--approved", first)
    service.kill(*(["replica4"] if lost_first else THREE))

    flags = ("--accept-loss", "--disks-intact", "--supersede", plan_hash(first))
    second = site.dir / "second.json"
    dry_run = service.recover("--dry-run", "--plan", second, *flags)
    require(dry_run.ok, dry_run)
    approve(service, second)
    recovery = service.recover("--approved", second)
    expect(recovery.ok, "the run that the dry run planned", recovery)
    said, done = ((it.json["following"], loss_after(it)) for it in (dry_run, recovery))
    expect(said == done, said, done)
    paid = desk.run(*PAY)
    expect(paid.ok, "a bank that follows", paid)


def replanned(service, *flags, after):
    plan = after.with_suffix(".next.json")
    dry_run = service.recover("--dry-run", "--plan", plan, *flags)
    require(dry_run.ok, dry_run)
    approve(service, plan)
    return dry_run, plan


def test_a_third_plan_says_whether_banks_follow(site):
    service = site.service(names=SAMPLE, sites_needed=2, **APPROVALS)
    service.pay(100)
    settle(service)
    first = planned(service)[1]
    killed_recovery(service, "record", "--approved", first)
    service.kill(*THREE)
    second = replanned(service, "--disks-intact", "--supersede", plan_hash(first), after=first)[1]
    killed_recovery(service, "publish", "--approved", second)
    dry_run, third = replanned(service, "--disks-intact", after=second)
    recovery = service.recover("--approved", third)
    expect(recovery.ok, "a recovery", recovery)
    said, done = dry_run.json["following"], recovery.json["following"]
    expect(said == done, said, done)


def test_a_plan_that_finishes_an_attempt_runs_although_a_mirror_has_returned(site):
    (site.dir / "store").mkdir()
    service = mirrored(site, archive=site.dir / "store", **APPROVALS)
    service.pay(100)
    settle(service)
    await_archive(service)
    archive = (site.dir / "store").rename(site.dir / "away")
    service.pay(300)
    await_mirror(service)
    service.kill()
    shutil.rmtree(site.dir / "store", ignore_errors=True)
    archive.rename(site.dir / "store")
    add_clean_machines(service)
    dry_run, first = planned(service, "--accept-loss")
    killed_recovery(service, "record", "--approved", first)
    service.start("mirror1")
    flags = ("--accept-loss-after", loss_after(dry_run), "--supersede", plan_hash(first))
    recovery = service.recover("--approved", replanned(service, *flags, after=first)[1])
    expect(recovery.ok, "the run that the dry run planned", recovery)


def test_the_opening_is_handed_in_again_if_its_copy_is_lost(site):
    service, backup = site.service(), site.dir / "backup"
    service.pay(100)
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    require(service.recover().ok, "no recovery")
    opening = open_segment(service.office / "service.opening")
    lose_disks(service, *THREE)
    shutil.copytree(backup, service.data(THREE[0]), dirs_exist_ok=True)
    last = service.recover("--dry-run").json["error"]["last"]
    killed_recovery(service, "fence", "--accept-loss-after", last)
    service.kill()
    for name in THREE:
        for log in service.data(name).glob(f"ledger/{opening.name}"):
            log.unlink()
    service.start()
    recovery = service.recover_as_advised()
    expect(recovery.ok, "a recovery", recovery)


@known_issue("what a killed run sealed is restored in place of a mirror's whole log")
def test_a_mirrors_history_is_kept_after_a_killed_run_and_the_loss_of_the_backup(site):
    service, backup = mirrored(site), site.dir / "backup"
    service.pay(2600)
    require(
        within(LONG, lambda: (service.status(THREE[0]).get("snapshot_seqno") or 0) > 2000), "cut"
    )
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    service.pay(100)
    await_mirror(service)
    service.kill(*THREE)
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start(*CLEAN)
    last = service.recover("--dry-run").json["error"]["last"]
    killed_recovery(service, "record", "--accept-loss-after", last)
    service.kill(CLEAN[0])
    add_clean_machines(service, ["spare10"])
    successor = re.search(r"--supersede (\w{64})", service.recover_as_advised().text)
    require(successor and service.recover_as_advised("--supersede", successor[1]).ok, "no way on")
    readable = service.payments_from(1, WATCH)
    expect(readable == (service.paid, 200), "all of the history", readable)
