"""The operators go back behind one recovery or more. What they leave stays ended, and is no bar."""

import fcntl
import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from rigs.failing_reads import ONCE, DiskReads
from rigs.identities import NEW, TWO_OPERATORS, answering, bring_back, expect_shut, recover
from rigs.operators import (
    APPROVALS,
    approve,
    await_archive,
    change,
    code,
    copy_office,
    is_lossless,
    kept,
    killed_recovery,
    loss_after,
    planned,
    put_office_back,
    settle,
)
from rigs.outages import WATCH, lose_disks
from rigs.service import LONG, THREE, empty, expect, kedge, require, within


@pytest.mark.parametrize(
    ("settings", "recoveries"),
    [({}, 1), ({}, 2), (TWO_OPERATORS, 2), (APPROVALS, 1)],
    ids=["one", "descendant", "two operators", "followed"],
)
def test_the_way_back_ends_each_identity_that_it_leaves(site, settings, recoveries):
    archive, away = site.dir / "archive", site.dir / "away"
    service = site.service(archive=archive, **settings)
    service.pay(100)
    await_archive(service)
    first = shutil.copy(service.identity, site.dir / "first.pem")
    archive.rename(away)
    for _ in range(recoveries):
        require((done := recover(service, settings)).ok, done)
        service.pay(1)
        settle(service)
    left = shutil.copy(service.identity, site.dir / "left.pem")
    service.kill()
    service.lose_keepers()
    shutil.rmtree(archive, ignore_errors=True)
    away.rename(archive)
    service.prepare(*NEW)
    service.start(*NEW)
    way_back = recover(service, settings, "--identity", first, "--onto", ",".join(NEW))
    require(way_back.ok, way_back)
    notice = archive / f"kedge-archive-ended-{done.json['fingerprint']}"
    expect(within(LONG, notice.exists), "a notice for the identity that was left", "none")
    service.kill(*NEW)
    service.identity = left
    expect_shut(service, *THREE)


def end_an_unseen_successor(site, settings, recoveries, names=THREE):
    """Its machines are off, and the archive has never shown it."""
    archive, away = site.dir / "archive", site.dir / "away"
    service = site.service(archive=archive, names=names, **settings)
    service.pay(100)
    await_archive(service)
    older, first = copy_office(service, "older"), service.status("replica1")["fingerprint"]
    archive.rename(away)
    for _ in range(recoveries):
        require((done := recover(service, settings)).ok, done)
        service.pay(1)
        settle(service)
    left = shutil.copy(service.identity, site.dir / "left.pem")
    service.kill()
    service.lose_keepers()
    shutil.rmtree(archive, ignore_errors=True)
    away.rename(archive)
    put_office_back(service, older)
    service.prepare(*NEW)
    service.start(*NEW)
    require((done := recover(service, settings, "--onto", ",".join(NEW))).ok, done)
    require(within(LONG, (archive / f"kedge-archive-ended-{first}").exists), "no notice")
    service.kill(*NEW)
    service.identity = left
    return service, archive


@pytest.mark.parametrize(
    ("settings", "recoveries"), [({}, 1), (APPROVALS, 2)], ids=["one", "approved, descendant"]
)
def test_an_older_office_ends_a_successor_that_it_knows_nothing_of(site, settings, recoveries):
    service, _ = end_an_unseen_successor(site, settings, recoveries)
    expect_shut(service, *THREE)


def test_one_failed_read_does_not_end_the_watch_for_that_notice(site):
    service, archive = end_an_unseen_successor(site, APPROVALS, 1, names=["replica1"])
    away, reads = archive.rename(site.dir / "away"), DiskReads(site, service.data("replica1"))
    service.lose_keepers()
    bring_back(service, "replica1")
    require(within(LONG, lambda: answering(service, ["replica1"])), "it did not reopen")
    reads.begin((ONCE, 0, f"open {service.data('replica1')}/unseen"))
    require(within(LONG, reads.times_met), "the read did not fail")
    shutil.rmtree(archive, ignore_errors=True)
    away.rename(archive)
    has_stopped = within(LONG, lambda: service.status("replica1").get("state") == "recovering")
    expect(has_stopped, "the ended identity to stop", service.status("replica1"))


def behind_two_recoveries(site):
    """A service that has gone back and outgrown its old branch; the operator's folder of that
    branch; and where they part."""
    archive = site.dir / "archive"
    service = site.service(archive=archive, snapshot_every=400)
    service.pay(600)
    first, left = shutil.copy(service.identity, site.dir / "first.pem"), []
    for _ in range(2):
        require((done := service.recover()).ok, done)
        left.append(done.json["fingerprint"])
        service.pay(500)
        settle(service)
    await_archive(service)
    last = copy_office(service, "earlier")
    service.lose_keepers()
    lose_disks(service, *THREE)
    shutil.copytree(archive, site.dir / "earlier archive")
    way_back = service.recover_as_advised("--identity", first, "--supersede", left[0])
    require(way_back.ok, way_back)
    expect(kept(service) == 600, "all that the first identity had", kept(service))
    service.paid = 600
    service.pay(3000)
    await_archive(service)
    return service, last, loss_after(way_back)


def test_an_outgrown_branch_of_two_identities_does_not_make_the_newest_stale(site):
    service, _, _ = behind_two_recoveries(site)
    drill = kedge("rehearse", "--archive", site.dir / "archive", "--identity", service.identity)
    expect(drill.ok, "a drill", drill)
    service.lose_keepers()
    lose_disks(service, *THREE)
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)


@pytest.mark.parametrize("known_to", ["the operator's folder", "the archive"])
def test_a_return_to_an_abandoned_branch_dates_its_loss_where_the_two_part(site, known_to):
    service, earlier, shared = behind_two_recoveries(site)
    if known_to == "the archive":
        put_office_back(service, earlier)
    else:
        service.kill()
        shutil.rmtree(site.dir / "archive")
        shutil.copytree(site.dir / "earlier archive", site.dir / "archive")
    service.lose_keepers()
    lose_disks(service, *THREE)
    recovery = service.recover_as_advised("--identity", earlier / "service.pem")
    require(recovery.ok, recovery)
    expect(loss_after(recovery) <= shared, f"a loss after {shared}", loss_after(recovery))
    service.pay(1)


def way_back_killed_at_publishing(site, runs=1, onto=NEW, **settings):
    """A service whose replicas were taken for lost, and have returned; and their certificate."""
    service = site.service(**settings)
    service.pay(100)
    backup = service.back_up(site.dir / "backup")
    first = shutil.copy(service.identity, site.dir / "first.pem")
    require((left := recover(service, settings)).ok, left)
    service.pay(500)
    settle(service)
    live = shutil.copy(service.identity, site.dir / "live.pem")
    service.kill()
    service.lose_keepers()
    service.prepare(*onto)
    shutil.copytree(backup, service.data(onto[0]), dirs_exist_ok=True)
    service.start(*onto)
    flags = "--identity", first, "--onto", ",".join(onto)
    loss = "--accept-loss-after", service.recover("--dry-run", *flags).json["error"]["last"]
    if settings:
        loss = "--approved", planned(service, *flags, *loss)[1]
    killed_recovery(service, "publish", *flags, *loss)
    for _ in range(runs - 1):
        service.kill(*onto)
        service.start(*onto, flags=["--hold"])
        killed_recovery(service, "publish", *flags[2:])
    return service, live


def pay_under(service, certificate):
    service.start(*THREE)
    service.names, newest, service.identity = list(THREE), service.identity, certificate
    service.take_keepers_back()
    service.pay(5)
    service.identity = newest


@pytest.mark.parametrize(
    ("held", "runs", "settings"),
    [("its own", 1, {}), ("newest", 1, {}), ("newest", 2, {}), ("newest", 1, APPROVALS)],
    ids=["its own", "the way back's", "killed twice", "approvals"],
)
def test_a_way_back_that_never_opened_does_not_make_the_live_identity_stale(
    site, held, runs, settings
):
    service, live = way_back_killed_at_publishing(site, runs, **settings)
    if held == "its own":
        shutil.copy(live, service.identity)
    pay_under(service, live)
    flags = "--identity", live, "--onto", ",".join(THREE)
    if settings:
        dry_run, plan = planned(service, *flags)
        expect(dry_run.ok, "a plan", dry_run)
        flags += "--approved", plan
    recovery = service.recover(*flags)
    expect(is_lossless(recovery), "no loss", recovery)
    assert kept(service) == service.paid


def test_a_way_back_whose_replicas_are_silent_is_not_advised_in_place_of_the_live_identity(site):
    service, live = way_back_killed_at_publishing(site)
    service.kill(*NEW)
    pay_under(service, live)
    flags = "--identity", live, "--onto", ",".join(THREE)
    refusal = service.recover(*flags)
    require(code(refusal) == "stale_identity", refusal)
    expect(refusal.names("Start its replicas"), "advice that loses nothing", refusal)
    assert not refusal.names("newest certificate")
    service.start(*NEW)
    recovery = service.recover(*flags)
    expect(is_lossless(recovery), "no loss", recovery)
    assert kept(service) == service.paid


def test_a_machine_of_the_way_back_that_hangs_after_the_look_is_not_waited_out(site):
    onto = [f"replica{number}" for number in range(4, 9)]
    service, live = way_back_killed_at_publishing(site, onto=onto)
    pay_under(service, live)
    # Between its look and its fence, the command takes this lock.
    folder = os.open(service.office, os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    waiter = re.compile(rf"-> FLOCK .*:{os.fstat(folder).st_ino} ")
    with ThreadPoolExecutor() as pool:
        run = pool.submit(service.recover, "--identity", live, "--onto", ",".join(THREE))
        has_looked = within(LONG, lambda: waiter.search(Path("/proc/locks").read_text()))
        service.signal(signal.SIGSTOP, onto[-1])
        os.close(folder)
    require(has_looked and run.result().ok, run.result())
    seconds = {step["name"]: step["seconds"] for step in run.result().json["steps"]}
    expect(seconds["fence"] < 14, "no wait until the machine is given up, after 15 s", seconds)


def test_a_way_back_that_opened_unseen_by_its_command_still_counts(site):
    service, live = way_back_killed_at_publishing(site)
    for name in (way_back := (*NEW, *service.keepers)):
        shutil.copy(service.identity, service.node(name) / "service.pem")
    service.kill(*way_back)
    service.start(*way_back)
    service.pay(1)
    pay_under(service, live)
    refusal = service.recover("--identity", live, "--onto", ",".join(THREE))
    expect(code(refusal) == "stale_identity", "a refusal", refusal)


@pytest.mark.parametrize("settings", [{}, APPROVALS], ids=["one operator", "approvals"])
@pytest.mark.parametrize("disks", ["whole", "too few"])
def test_a_way_back_that_was_passed_over_does_not_open_afterwards(site, settings, disks):
    # A spare would be handed the new certificate.
    onto = ("replica4", "replica5", "replica6")
    service, live = way_back_killed_at_publishing(site, onto=onto, **settings)
    unopened = shutil.copy(service.identity, site.dir / "unopened.pem")
    service.kill(*(way_back := (*onto, *service.keepers)))
    for name in way_back:
        shutil.copy(unopened, service.node(name) / "service.pem")
    service.start(*onto, flags=["--hold"])
    pay_under(service, live)
    if disks == "too few":
        service.lose_keepers()
        lose_disks(service, *THREE[1:])
    recovery = recover(service, settings, "--identity", live, "--onto", ",".join(THREE))
    require(recovery.ok, recovery)
    service.kill(*onto)
    for name in onto:
        shutil.copy(unopened, service.node(name) / "service.pem")
    service.start(*way_back)
    service.identity = unopened
    stale = within(WATCH, lambda: answering(service, onto))
    expect(not stale, "no answer under the identity that was passed over", stale)


def test_a_way_back_whose_machines_would_refuse_their_fences_stops_no_payments(site):
    service = site.service(names=(*THREE, *NEW), **APPROVALS)
    keys, backup = service.office / "operators", service.back_up(site.dir / "backup")
    first = shutil.copy(service.identity, site.dir / "first.pem")
    require((left := recover(service, APPROVALS)).ok, left)
    service.pay(50)
    settle(service)
    live = shutil.copy(service.identity, site.dir / "live.pem")
    service.kill()
    service.lose_keepers()
    for name in NEW:
        empty(service.data(name))
        # With the live certificate they would rejoin, and hear of the new key.
        shutil.copy(first, service.node(name) / "service.pem")
    shutil.copytree(backup, service.data(NEW[0]), dirs_exist_ok=True)
    service.start(*NEW)
    flags = "--identity", first, "--onto", ",".join(NEW), "--supersede", left.json["fingerprint"]
    loss = "--accept-loss-after", service.recover("--dry-run", *flags).json["error"]["last"]
    killed_recovery(service, "publish", *flags, "--approved", planned(service, *flags, *loss)[1])
    service.kill(*NEW)
    service.start(*NEW, flags=["--hold"])
    unopened = service.identity.read_bytes()
    shutil.copy(live, service.identity)
    pay_under(service, live)
    service.new_key("operators/next")
    change(service, "key", "rotate", keys / "operator2.pem", keys / "next.pem")
    service.pay(1)
    settle(service)
    service.identity.write_bytes(unopened)
    flags, plan = ("--identity", live, "--onto", ",".join(THREE)), site.dir / "last.json"
    require((dry_run := service.recover("--dry-run", "--plan", plan, *flags)).ok, dry_run)
    approve(service, plan, ["next", "operator3"])
    refusal = service.recover("--approved", plan, *flags)
    expect(refusal.names("missed changes to the operators"), "an early refusal", refusal)
    service.identity = live
    service.pay(1)
    approve(service, plan, ["../operator"])
    recovery = service.recover("--approved", plan, *flags)
    expect(is_lossless(recovery), "no loss", recovery)
