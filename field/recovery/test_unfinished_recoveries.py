"""A recovery is killed after its record, and more machines are lost before the next one."""

import re
import shutil

import pytest

from rigs.bank_programs import Desk, pays, running
from rigs.operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    approve,
    await_archive,
    await_evidence,
    kept,
    killed_recovery,
    loss_after,
    planned,
    settle,
    warnings,
)
from rigs.outages import lose_disks, repeat_until_done, replicas
from rigs.service import (
    LONG,
    SAMPLE,
    THREE,
    expect,
    kedge,
    open_segment,
    require,
    sealed_ends,
)


def plan_hash(plan):
    return kedge("approve", plan, "--show").json["hash"]


def test_a_lossy_successor_that_lacks_a_machine_is_named_and_can_be_abandoned(site):
    (site.dir / "store").mkdir()
    service = site.service(archive=site.dir / "store")
    service.pay(100)
    settle(service)
    await_archive(service)
    service.kill()
    service.lose_keepers()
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
    service = site.service(names=SAMPLE, **APPROVALS)
    desk = Desk(service, site.dir / "desk")
    gateway = running(site, desk)
    service.pay(100)
    settle(service)
    if lost_first:
        service.kill(*lost_first)
        service.pay(1)
    dry_run, first = planned(service)
    require(dry_run.ok, dry_run)
    killed_recovery(service, "record", "--approved", first)
    service.kill(*(["replica4"] if lost_first else THREE))

    flags = ("--supersede", plan_hash(first))
    second = site.dir / "second.json"
    dry_run = service.recover("--dry-run", "--plan", second, *flags)
    require(dry_run.ok, dry_run)
    approve(service, second)
    recovery = service.recover("--approved", second)
    expect(recovery.ok, "the run that the dry run planned", recovery)
    said, done = ((it.json["following"], it.json["completeness"]) for it in (dry_run, recovery))
    expect(said == done, said, done)
    paid = pays(gateway)
    expect(paid == "settled", "a bank that follows", paid)


def replanned(service, *flags, after):
    plan = after.with_suffix(".next.json")
    dry_run = service.recover("--dry-run", "--plan", plan, *flags)
    require(dry_run.ok, dry_run)
    approve(service, plan)
    return dry_run, plan


def test_a_third_plan_says_whether_banks_follow(site):
    service = site.service(names=SAMPLE, **APPROVALS)
    service.pay(100)
    settle(service)
    first = planned(service)[1]
    killed_recovery(service, "record", "--approved", first)
    # The record does not wait for all seven. Some may be storing the opening, or lack it.
    by_progress = sorted(replicas(7), key=lambda name: len(sealed_ends(service.data(name))))
    service.kill(*by_progress[:3])
    flags = ("--supersede", plan_hash(first))
    repeat_until_done(service.recover, "--dry-run", *flags)
    second = replanned(service, *flags, after=first)[1]
    killed_recovery(service, "publish", "--approved", second)
    dry_run, third = replanned(service, after=second)
    recovery = service.recover("--approved", third)
    expect(recovery.ok, "a recovery", recovery)
    said, done = dry_run.json["following"], recovery.json["following"]
    expect(said == done, said, done)


def archive_behind_the_keepers(site, **settings):
    """All is down but clean machines. Only the keepers have the last 300 payments."""
    (site.dir / "store").mkdir()
    service = site.service(archive=site.dir / "store", **settings)
    service.pay(100)
    settle(service)
    await_archive(service)
    archive = (site.dir / "store").rename(site.dir / "away")
    service.pay(300)
    settle(service)
    point = service.ask("/v1/checkpoint?from=1", seconds=LONG)[1]
    receipt = service.as_bank("receipt", service.seqno, "--out", site.dir / "last.receipt")
    require(receipt.ok, receipt)
    service.kill()
    service.lose_keepers()
    shutil.rmtree(site.dir / "store", ignore_errors=True)
    archive.rename(site.dir / "store")
    add_clean_machines(service)
    return service, f"{point['seqno']}:{point['root']}"


def named_successor(service, *flags):
    """That of the refusal which a dry run and a run both give, having published nothing."""
    before = service.identity.read_text()
    for refused in (service.recover("--dry-run", *flags), service.recover(*flags)):
        successor = re.search(r"--supersede (\w{64})", refused.text)
        expect(not refused.ok and successor, "a refusal that names the way on", refused)
    assert service.identity.read_text() == before
    return successor[1]


def test_a_rerun_drops_nothing_that_a_keeper_has_returned_with(site):
    service, floor = archive_behind_the_keepers(site)
    accepted = "--accept-loss-after", service.recover("--dry-run").json["error"]["last"]
    killed_recovery(service, "record", *accepted)
    service.start("keeper1")
    for flags in (("--floor", floor), ("--receipts", site.dir / "last.receipt"), ()):
        successor = named_successor(service, *accepted, *flags)
    recovery = service.recover_as_advised("--supersede", successor)
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)


def test_a_new_plan_keeps_what_a_keeper_has_returned_with(site):
    service, _ = archive_behind_the_keepers(site, **APPROVALS)
    dry_run, first = planned(service, "--accept-loss")
    killed_recovery(service, "record", "--approved", first)
    service.start("keeper1")
    successor = named_successor(service, "--approved", first)
    as_before = "--accept-loss-after", loss_after(dry_run), "--supersede", plan_hash(first)
    refusal = service.recover("--dry-run", *as_before)
    expect(not refusal.ok and refusal.names(successor), "no plan that cannot run", refusal)
    flags = ("--supersede", successor)
    flags += "--accept-loss-after", service.recover("--dry-run", *flags).json["error"]["last"]
    recovery = service.recover("--approved", replanned(service, *flags, after=first)[1])
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)
    assert recovery.json["following"] == "approved"


def test_the_opening_is_handed_in_again_if_its_copy_is_lost(site):
    service, backup = site.service(), site.dir / "backup"
    service.pay(100)
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    service.lose_keepers()
    require(service.recover_as_advised().ok, "no recovery")
    opening = open_segment(service.office / "service.opening")
    service.lose_keepers()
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


def test_a_rerun_names_the_hole_that_the_killed_run_left(site):
    service = site.service()
    service.pay(2500)
    await_evidence(service, "replica1")
    backup = service.back_up(site.dir / "backup")
    min(backup.glob("ledger/*.segment")).unlink()
    service.restore(backup)
    last = service.recover("--dry-run").json["error"]["last"]
    killed_recovery(service, "publish", "--accept-loss-after", last)
    for done in (service.recover("--dry-run"), service.recover()):
        expect(done.ok and "history_incomplete" in warnings(done), "the hole", done.text)


def expect_banks_to_follow(service, gateway, *flags, after):
    last = service.recover("--dry-run", *flags).json["error"]["last"]
    plan = replanned(service, *flags, "--accept-loss-after", last, after=after)[1]
    recovery = service.recover("--approved", plan, *flags)
    expect(recovery.ok, "a recovery", recovery)
    paid = pays(gateway)
    expect(paid == "settled", "a bank that follows", paid)


@pytest.mark.parametrize("planned_from", ["the banks'", "the newest"])
def test_banks_follow_a_new_plan_after_a_lossy_run_was_killed_at_publishing(site, planned_from):
    service = site.service(names=[*THREE, "spare1", "spare2"], **APPROVALS)
    desk = Desk(service, site.dir / "desk")
    gateway = running(site, desk)
    service.pay(1)
    settle(service)
    service.kill(*THREE[1:])
    service.lose_keepers()
    first = planned(service, "--accept-loss")[1]
    killed_recovery(service, "publish", "--approved", first)
    if planned_from == "the newest":
        second = replanned(service, after=first)[1]
        killed_recovery(service, "publish", "--approved", second)
        dry_run, third = replanned(service, after=second)
        expect(dry_run.json["following"] == "approved", "banks that follow", dry_run.json)
        require((recovery := service.recover("--approved", third)).ok, recovery)
        paid = pays(gateway)
        expect(paid == "settled", "a bank that follows", paid)
    else:
        flags = (
            "--identity",
            desk.identity,
            "--supersede",
            service.recover("--dry-run").json["identity"],
        )
        expect_banks_to_follow(service, gateway, *flags, after=first)
