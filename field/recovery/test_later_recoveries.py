"""Plans and reports, where the backup or the operator's folder is from before the last event."""

import os
import shutil

from rigs.operators import (
    APPROVALS,
    CLEAN,
    change,
    code,
    is_lossless,
    kept,
    killed_recovery,
    planned,
    settle,
    warnings,
)
from rigs.service import LONG, SAMPLE, empty, expect, kedge, require


def backed_up(site, **settings):
    service = site.service(**settings)
    service.pay(100)
    settle(service)
    made = kedge("backup", "--data", service.data("replica1"), "--to", site.dir / "backup")
    require(made.ok, made)
    return service


def onto_clean_machines(site, service):
    service.kill()
    service.lose_keepers()
    service.prepare(*CLEAN)
    shutil.copytree(site.dir / "backup", service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start(*CLEAN)


def test_plan_runs_although_only_an_unlisted_node_knows_the_later_version(site):
    service = backed_up(site, **APPROVALS)
    service.prepare("spare1")
    service.start("spare1")
    change(service, "spare", "add", "spare1")
    service.pay(10)
    settle(service)
    service.stop("spare1")  # It notes the version beside its key by then at the latest.
    onto_clean_machines(site, service)
    empty(service.data("spare1"))
    service.start("spare1")
    dry_run, plan = planned(service, "--accept-loss")
    if code(dry_run) == "unknown_node":
        _, plan = planned(service, "--accept-loss", "--onto", ",".join([*CLEAN[:2], "spare1"]))
    recovery = service.recover("--approved", plan)
    expect(recovery.ok, "the plan to run", recovery)


def test_loss_of_an_identity_that_has_served_is_only_a_warning(site):
    service = backed_up(site)
    onto_clean_machines(site, service)
    last = service.recover("--dry-run").json["error"]["last"]
    killed_recovery(service, "publish", "--accept-loss-after", last)
    service.needs_last_resort = False
    for name in (*CLEAN, *service.keepers):
        shutil.copy(service.identity, service.node(name) / "service.pem")
    service.pay(500)
    settle(service, *CLEAN)
    recovery = service.recover()
    require(recovery.ok and kept(service) == service.paid, recovery)
    expect(is_lossless(recovery), "a lossless report", recovery.json)
    expect("loss_accepted" in warnings(recovery), "word of the earlier loss", recovery.json)


def test_new_plan_after_a_killed_run_says_truly_whether_banks_follow(site):
    service = site.service(names=SAMPLE, **APPROVALS)
    service.pay(100)
    settle(service)
    service.kill(*(name for name in SAMPLE if SAMPLE[name] in ("north", "east")))
    service.lose_keepers()
    killed_recovery(service, "publish", "--approved", planned(service, "--accept-loss")[1])
    service.kill("replica6", "replica7")
    dry_run, plan = planned(service, "--accept-loss")
    require(dry_run.ok, dry_run)
    recovery = service.recover("--approved", plan)
    require(recovery.ok, recovery)
    said, found = dry_run.json["following"], recovery.json["following"]
    expect(said == found, said, found)


def test_opening_with_a_large_segment_is_handed_in(site):
    service = backed_up(site, snapshot_every=200000)
    for _ in range(9):
        require(service.try_to_pay(8000, os.urandom(500).hex(), LONG), "a payment failed")
    settle(service)
    service.lose_keepers()
    require(service.recover_as_advised().ok, "no recovery")
    onto_clean_machines(site, service)
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)
