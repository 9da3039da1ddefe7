"""Keepers that know their logs to be damaged do not vouch for each other."""

import os
import shutil

import pytest

from rigs.disasters import expect_nothing_lost, kept_service, lose_everything
from rigs.disks import lose_unsynced_pledge, watch_pledges
from rigs.images import flip
from rigs.keepers import counts, holders, says
from rigs.operators import code
from rigs.service import KEEPERS, LONG, empty, expect, open_segment, require, within


def spoil(service, name, fault, images):
    log = open_segment(service.data(name))
    match fault:
        case "damaged":
            flip(log, log.read_bytes().index(b"early"))
        case "torn":
            flip(log, log.read_bytes().rindex(b"latest"))
        case "cut":
            os.truncate(log, log.read_bytes().index(b"latest"))
        case "emptied":
            empty(service.data(name))
        case "reinstalled":
            empty(service.data(name))
            for pledge in service.node(name).rglob("pledge"):
                pledge.unlink()
        case "old_disk" | "old_machine":
            folder = service.data(name) if fault == "old_disk" else service.node(name)
            shutil.rmtree(folder)
            shutil.copytree(images / name / folder.relative_to(service.node(name)), folder)


def all_count(service):
    return within(LONG, lambda: all(counts(service, it) for it in KEEPERS))


def lose_the_replicas_and_spoil(site, faults):
    """Only the first three keepers have the last payments. Every keeper is left stopped."""
    service, images = kept_service(site), site.dir / "images"
    service.pay(5, "early")
    require(all_count(service), "one does not count")
    require(within(LONG, lambda: holders(service, "early") == set(KEEPERS)), "a keeper lags")
    service.kill(*KEEPERS[:3])
    for name in KEEPERS[:3]:
        shutil.copytree(service.node(name), images / name)
    service.start(*KEEPERS[:3])
    require(all_count(service), "one does not count")
    service.kill(*KEEPERS[3:])
    service.pay(1, "latest")
    service.kill(*KEEPERS[:3])
    lose_everything(service)
    for name, fault in zip(KEEPERS, faults.split("+"), strict=False):
        spoil(service, name, fault, images)
    return service


def start_all_but_the_third(service):
    def has_decided(name):
        """An emptied keeper has no certificate with which to show its status."""
        log = service.log(name)
        return "this keeper counts, from" in log or "links to them: keeper3\n" in log

    four = KEEPERS[:2] + KEEPERS[3:]
    service.start(*four)
    require(within(LONG, lambda: all(map(has_decided, four))), "a keeper is still loading")


@pytest.mark.parametrize(
    "faults",
    [
        "damaged+damaged",
        "torn+cut",
        "old_disk+old_disk",
        "reinstalled+reinstalled",
        "emptied+old_machine",
    ],
)
def test_two_damaged_keepers_do_not_call_a_short_log_whole(site, faults):
    service = lose_the_replicas_and_spoil(site, faults)
    start_all_but_the_third(service)
    recovery = service.recover()
    expect(code(recovery) == "too_few_keepers", "a call for keeper3", recovery)
    service.start("keeper3")
    wake = within(LONG, lambda: all("counts, from" in service.log(it) for it in KEEPERS))
    expect(wake, "five keepers that count", "fewer")
    expect_nothing_lost(service, service.recover())


@pytest.mark.parametrize("faults", ["cut+cut", "old_disk+old_disk"])
def test_two_damaged_keepers_know_of_their_loss_after_a_power_cut(site, faults):
    watch_pledges(site)
    service = lose_the_replicas_and_spoil(site, faults)
    for name in KEEPERS[:2]:
        lose_unsynced_pledge(service, name)
    start_all_but_the_third(service)
    recovery = service.recover()
    if recovery.ok:
        require((balance := service.balance()) is not None, "no balance")
        expect(balance == service.paid, f"{service.paid} payments", f"{balance}, and no loss")
    assert code(recovery) == "too_few_keepers", recovery


def test_a_recovery_from_three_damaged_keepers_records_a_possible_loss(site):
    service = lose_the_replicas_and_spoil(site, "damaged+cut+emptied")
    service.start(*KEEPERS)
    names = "keeper1, keeper2, keeper3"
    expect(says(service, "keeper4", f"vouch for nothing: {names}"), "a wait", "none")
    refusal = service.recover("--disks-intact")
    expect(code(refusal) == "too_few_keepers" and refusal.names(names), "a refusal", refusal)
    service.add_empty_keepers()
    recovery = service.recover_as_advised("--without-keepers")
    expect("loss_accepted" in recovery.json.get("completeness", {}), "a possible loss", recovery)


def test_emptied_keepers_that_ran_and_were_then_restored_still_know_of_their_loss(site):
    service, restored = lose_the_replicas_and_spoil(site, "emptied+emptied"), KEEPERS[:2]
    service.start(*restored, *KEEPERS[3:])
    copied = within(LONG, lambda: all("vouch for nothing" in service.log(it) for it in restored))
    require(copied, "one has no copy")
    service.stop(*restored)
    for name in restored:
        spoil(service, name, "old_disk", site.dir / "images")
    service.start(*restored)
    knows = within(LONG, lambda: all("once held more" in service.log(it) for it in restored))
    expect(knows, "two alarms of a loss", "fewer")
    recovery = service.recover()
    expect(code(recovery) == "too_few_keepers", "a call for keeper3", recovery)
    service.start("keeper3")
    expect(all_count(service), "five keepers that count", "fewer")
    expect_nothing_lost(service, service.recover())


def test_keepers_that_ran_before_their_disks_were_mounted_count_again(site):
    service, late = kept_service(site), KEEPERS[:3]
    service.pay(10)
    require(all_count(service), "one does not count")
    service.stop(*late)
    for name in late:
        service.data(name).rename(site.dir / name)
        service.data(name).mkdir()
    service.start(*late)
    require(not service.try_to_pay(seconds=3), "emptied keepers acknowledged a payment")
    copied = within(LONG, lambda: all("vouch for nothing" in service.log(it) for it in late))
    require(copied, "one has no copy")
    service.stop(*late)
    for name in late:
        shutil.rmtree(service.data(name))
        (site.dir / name).rename(service.data(name))
    service.start(*late)
    expect(all_count(service), "five keepers that count", "fewer")
