"""The last resort opens with new keepers, which its plan names, and never with none."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from rigs.disasters import destroy, expect_nothing_lost, kept_service, lose_everything
from rigs.operators import (
    APPROVALS,
    code,
    copy_office,
    killed_recovery,
    loss_after,
    planned,
    printed,
    put_office_back,
    settle,
    warnings,
)
from rigs.outages import lose_disks
from rigs.service import KEEPERS, LONG, SAMPLE, THREE, empty, expect, kedge, require, within

NEW = ("keeper6", "keeper7", "keeper8")


def new_keepers(outcome):
    return tuple(keeper["name"] for keeper in outcome.json.get("new_keepers", []))


def listed(service):
    return kedge("directory", "--dir", service.office, "--timeout", LONG).json


def replace_three(service):
    destroy(service, *KEEPERS[:3])
    service.prepare(*NEW)
    service.start(*NEW)


def expect_keepers(service, names):
    """They are the listed ones, they take payments, and they alone bring everything back."""
    service.pay(1)
    keepers = tuple(keeper["name"] for keeper in listed(service)["keepers"])
    expect(keepers == tuple(names), f"the keepers {names}", keepers)
    for name in set(service.keepers) - set(names):
        destroy(service, name)
    lose_everything(service)
    flags = ("--approved", planned(service)[1]) if "operators" in service.settings else ()
    expect_nothing_lost(service, service.recover(*flags))
    found = service.payments_from(1)
    expect(found[0] == service.paid, f"{service.paid} payments in the history", found)


def test_it_opens_with_the_empty_keepers_and_keeps_recover_after(site):
    service = kept_service(site, snapshot_every=100, recover_after="1h")
    service.pay(500)
    before = listed(service)["recover_after_ms"]
    replace_three(service)
    plain = service.recover()
    expect(plain.names("--without-keepers") and plain.names("empty disks"), "advice", plain)
    dry_run = service.recover("--dry-run", "--without-keepers")
    expect(new_keepers(dry_run) == NEW, "a plan with the new keepers", dry_run)
    recovery = service.recover("--without-keepers")
    expect(loss_after(recovery) is not None, "a possible loss", recovery)
    after = listed(service).get("recover_after_ms")
    expect(before and after == before, f"recover_after of {before} ms", after)
    for name in KEEPERS[3:]:
        standing = service.status(name) or {"keeper": {"fenced": True}}
        expect(standing["keeper"]["fenced"], f"{name} to stay behind", standing)
    expect_keepers(service, NEW)


@pytest.mark.parametrize("emptied", [3, 5])
def test_old_keepers_on_emptied_disks_are_new_ones(site, emptied):
    service, names = kept_service(site, snapshot_every=100), KEEPERS[:emptied]
    service.pay(300)
    settle(service)
    service.kill(*names)
    for name in names:
        empty(service.data(name))
    service.start(*names)
    plain = service.recover()
    expect(plain.names("--without-keepers"), "the advice of the last resort", plain)
    recovery = service.recover("--without-keepers")
    expect(new_keepers(recovery) == names, f"the keepers {names}", recovery)
    expect_keepers(service, names)


def test_with_too_few_empty_keepers_nothing_is_fenced(site):
    service = kept_service(site)
    service.pay(10)
    service.kill(*KEEPERS[:3])
    service.prepare(*NEW[:2])
    service.start(*NEW[:2])
    for flags in ([], ["--dry-run"]):
        refused = service.recover("--without-keepers", *flags)
        is_advised = code(refused) == "too_few_keepers" and refused.names("kedge init --add")
        expect(is_advised, "a call for more keepers", refused)
    service.start(*KEEPERS[:3])
    service.pay(1)


def test_approvers_see_the_new_keepers_and_nobody_changes_them(site):
    service = kept_service(site, **APPROVALS)
    service.pay(10)
    replace_three(service)
    dry_run, plan = planned(service, "--without-keepers")
    require(dry_run.ok, dry_run)
    shown = printed("approve", plan, "--show")
    for keeper in dry_run.json.get("new_keepers") or [{"key": "a keeper's key"}]:
        expect(keeper["key"] in shown, f"{keeper} among what is approved", shown)

    service.prepare("keeper9")
    service.start("keeper9")
    late = service.recover("--dry-run", "--without-keepers").json["new_keepers"][-1]
    forged = json.loads(plan.read_text())
    forged["plan"]["recovery"]["sites"][f"keeper {late['key']} keeper9"] = late["url"]
    (altered := plan.with_suffix(".altered")).write_text(json.dumps(forged))
    refused = service.recover("--approved", altered)
    expect(code(refused) == "not_approved", "no keeper that was not approved", refused)

    recovery = service.recover("--approved", plan)
    expect(new_keepers(recovery) == NEW, "the approved keepers", recovery)
    expect(recovery.json["following"] == "approved", "banks to follow", recovery.text)
    again = service.recover("--approved", plan)
    expect(code(again) == "not_approved", "the plan to be used up", again)
    expect_keepers(service, NEW)


@pytest.mark.parametrize("settings", [{}, APPROVALS], ids=["alone", "approved"])
@pytest.mark.parametrize("step", ["fence", "mint", "record", "publish", "open"])
def test_a_rerun_finishes_it(site, step, settings):
    service = kept_service(site, **settings)
    service.pay(10)
    replace_three(service)
    flags = ["--without-keepers"]
    if settings:
        flags += ["--approved", planned(service, *flags)[1]]
    killed_recovery(service, step, *flags)
    recovery = service.recover(*flags)
    expect(loss_after(recovery) is not None, "a possible loss", recovery)
    ended = list(service.office.glob("service.before-*.pem"))
    expect(step != "record" or len(ended) == 1, "no second identity, and so no second loss", ended)
    expect(not settings or recovery.json["followed"], "banks to follow", recovery.text)
    said = [it["message"] for it in recovery.json["warnings"] if it["code"] == "too_few_keepers"]
    named = [message.rpartition(": ")[2] for message in said]
    expect(named == [", ".join(KEEPERS[:3]), ", ".join(KEEPERS[3:])], "those left behind", said)
    operator = (service.office / "operator.toml").read_text().split("[[removed]]")[0]
    expect("keeper4" not in operator, "the old keepers to be filed as removed", operator)
    expect_keepers(service, NEW)


def test_sound_disks_are_not_called_rolled_back(site):
    service, is_over = site.service(names=SAMPLE | dict.fromkeys(KEEPERS)), Event()

    def pay():
        while not is_over.is_set():
            service.try_to_pay(50, seconds=1)

    with ThreadPoolExecutor(4) as pool:
        try:
            for _ in range(4):
                pool.submit(pay)
            require(within(LONG, lambda: service.paid > 500), "no load")
            replace_three(service)
            dry_run = service.recover("--dry-run", "--without-keepers")
        finally:
            is_over.set()
    expect(dry_run.ok and not dry_run.names("rolled back"), "a plan", dry_run)


def test_the_last_keeper_gives_its_history_although_it_restarts(isolated_site):
    service = isolated_site.service(names=[*THREE, *KEEPERS[:3]], snapshot_every=2000)
    network = isolated_site.network
    for _ in range(160):
        service.pay(250, os.urandom(64).hex())
    require(service.opens(), "a node lags")
    require(within(LONG, lambda: service.snapshot_seqno("keeper3") > 38_000), "no snapshot")
    lose_everything(service)
    destroy(service, *KEEPERS[:2])
    service.prepare(*NEW)
    service.start(*NEW)
    # At 4 Mbit/s, 8 MB stand for a real ledger.
    slow = "meta length > 4000 limit rate over 500 kbytes/second drop"
    network.rules.append(f"tcp sport {service.ports['keeper3']} {slow}")
    network.block([])

    before = service.identity.read_text()
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(service.recover_as_advised, "--without-keepers")
        try:
            require(within(LONG, lambda: service.identity.read_text() != before), "no successor")
            require(service.try_to_pay(), "it did not open")
            service.stop("keeper3")
            service.start("keeper3")
        finally:
            network.heal()
    require(running.result().ok, running.result())
    destroy(service, "keeper3")
    read = service.payments_from(1)
    expect(read == (service.paid, 200), f"{service.paid} payments in the history", read)


@pytest.mark.parametrize("source", ["the replicas", "a backup"])
def test_a_removed_keeper_stays_out_although_an_old_office_lists_it(site, source):
    service = site.service(names=[*THREE, *KEEPERS[:4]])
    saved = copy_office(service, "saved")
    service.operate("keeper", "remove", "keeper4", "--timeout", LONG)
    service.pay(10)
    settle(service, *THREE)
    service.kill(*KEEPERS[:4])
    if source == "a backup":
        service.stop("replica1")
        shutil.copytree(service.data("replica1") / "ledger", site.dir / "backup" / "ledger")
        service.start("replica1")
        lose_disks(service, *THREE)
        service.stop("replica1")
        shutil.copytree(site.dir / "backup", service.data("replica1"), dirs_exist_ok=True)
        service.start("replica1")
        shutil.copy(service.identity, saved / "service.pem")
    empty(service.data("keeper4"))
    service.start("keeper4")
    put_office_back(service, saved)
    service.prepare(*NEW)
    service.start(*NEW)
    recovery = service.recover_as_advised("--without-keepers")
    expect(new_keepers(recovery) == NEW, "the removed keeper to stay out", recovery.text)


def test_a_keeper_that_takes_long_over_one_segment_is_waited_for(isolated_site):
    service = isolated_site.service(names=[*THREE, *KEEPERS[:3]], snapshot_every=20_000)
    for _ in range(81):
        service.pay(250, os.urandom(64).hex())
    require(service.opens(), "a node lags")
    require(within(LONG, lambda: service.snapshot_seqno("keeper3") >= 20_000), "no snapshot")
    lose_everything(service)
    destroy(service, *KEEPERS[:2])
    service.prepare(*NEW)
    service.start(*NEW)
    network = isolated_site.network
    slow = "meta length > 4000 limit rate over 100 kbytes/second drop"
    network.rules.append(f"tcp sport {service.ports['keeper3']} {slow}")
    network.block([])
    before = service.identity.read_text()
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(service.recover_as_advised, "--without-keepers")
        require(within(LONG, lambda: service.identity.read_text() != before), "no successor")
        # The command gives replicas 30 s to gain a segment, once they have sought it in vain.
        within(35, running.done)
        network.heal()
    recovery = running.result()
    expect(recovery.ok and "history_incomplete" not in warnings(recovery), "a wait", recovery.text)
