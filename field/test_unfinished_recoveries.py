"""A recovery is killed after its record, and more machines are lost before the next one."""

import re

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
from rig import SAMPLE, THREE, expect, kedge, require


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
