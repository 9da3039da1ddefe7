"""The operators go back behind one recovery or more. What they leave stays ended, and is no bar."""

import shutil

import pytest
from operators import (
    APPROVALS,
    await_archive,
    change,
    copy_office,
    kept,
    killed_recovery,
    loss_after,
    planned,
    put_office_back,
    settle,
)
from outages import lose_disks, replicas
from rig import LONG, THREE, empty, expect, kedge, known_issue, require, within
from test_ended_identities import NEW, TWO_OPERATORS, expect_shut


def recover(service, settings, *flags):
    if not settings:
        return service.recover_as_advised(*flags)
    after = service.recover("--dry-run", *flags).json.get("error", {}).get("last")
    dry_run, plan = planned(service, *flags, *(["--accept-loss-after", after] if after else []))
    require(dry_run.ok, dry_run)
    return service.recover("--approved", plan, *flags)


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
    lose_disks(service, *THREE)
    recovery = service.recover_as_advised("--identity", earlier / "service.pem")
    require(recovery.ok, recovery)
    expect(loss_after(recovery) <= shared, f"a loss after {shared}", loss_after(recovery))
    service.pay(1)


def test_a_note_from_an_abandoned_identity_brings_back_no_operator(site):
    *others, sleeper = names = replicas(5)
    service = site.service(names=names)

    def lose_all(names, backup, holder):
        service.kill()
        for name in names:
            empty(service.data(name))
        shutil.copytree(backup, service.data(holder), dirs_exist_ok=True)
        service.start(*names)

    service.pay(100)
    older, newer = service.back_up(site.dir / "older"), site.dir / "newer"
    first = shutil.copy(service.identity, site.dir / "first.pem")
    service.pay(2000)
    require((left := service.recover()).ok, left)
    key = service.new_key("added")
    service.operate("key", "add", "--operator", service.office / "added.pem")
    service.pay(1)
    settle(service)
    lose_all(others, older, others[0])
    flags = "--identity", first, "--supersede", left.json["fingerprint"]
    require((way_back := service.recover_as_advised(*flags)).ok, way_back)

    def is_listed():
        return key in service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["operator"]

    expect(is_listed(), "the operators that the replicas remember", "one fewer")
    service.operate("key", "revoke", service.office / "added.pem")
    service.pay(1)
    settle(service, *others)
    require(not is_listed(), "it is not revoked")
    require(kedge("backup", "--data", service.data(others[0]), "--to", newer).ok, "no backup")
    shutil.copy(service.identity, service.node(sleeper) / "service.pem")
    lose_all(names, newer, sleeper)
    require((recovery := service.recover_as_advised()).ok, recovery)
    expect(not is_listed(), "the operators of the history that was kept", "one more")


@pytest.mark.parametrize("settings", [{}, APPROVALS], ids=["one operator", "approvals"])
@pytest.mark.parametrize("steps", ["rotate recover", "recover rotate"])
def test_the_way_back_keeps_out_an_operators_key_that_the_replicas_know_revoked(
    site, settings, steps
):
    service = site.service(**(settings or {"operators": 3}))
    office = service.office
    # The second operator runs the commands, and the first one leaves.
    for kind in ("pem", "key"):
        shutil.copy(office / f"operator.{kind}", office / f"leaver.{kind}")
        shutil.copy(office / f"operators/operator2.{kind}", office / f"operator.{kind}")

    def status():
        return service.ask("/v1/directory", caller="leaver", seconds=5)[0]

    service.pay(100)
    backup = service.back_up(site.dir / "backup")
    first = shutil.copy(service.identity, site.dir / "first.pem")
    for step in steps.split():
        if step == "rotate":
            service.new_key("next")
            words = "key", "rotate", office / "leaver.pem", office / "next.pem"
            change(service, *words) if settings else service.operate(*words)
        else:
            require((left := recover(service, settings)).ok, left)
        service.pay(1)
        settle(service)
    require(status() != 200, "it was not revoked")
    service.restore(backup)
    flags = "--identity", first, "--supersede", left.json["fingerprint"]
    require((way_back := recover(service, settings, *flags)).ok, way_back)
    service.pay(1)
    expect(status() != 200, "the revoked key to stay out", 200)


NEVER_OPENED = known_issue("a way back that was published and never opened counts as a successor")


@pytest.mark.parametrize("held", ["its own", pytest.param("the way back's", marks=NEVER_OPENED)])
def test_a_way_back_that_never_opened_does_not_make_the_live_identity_stale(site, held):
    service = site.service()
    service.pay(100)
    backup = service.back_up(site.dir / "backup")
    first = shutil.copy(service.identity, site.dir / "first.pem")
    require(service.recover().ok, "no recovery")
    service.pay(500)
    settle(service)
    live = shutil.copy(service.identity, site.dir / "live.pem")
    service.kill()
    service.prepare(*NEW)
    shutil.copytree(backup, service.data(NEW[0]), dirs_exist_ok=True)
    service.start(*NEW)
    flags = "--identity", first, "--onto", ",".join(NEW)
    after = service.recover("--dry-run", *flags).json["error"]["last"]
    killed_recovery(service, "publish", *flags, "--accept-loss-after", after)
    if held == "its own":
        shutil.copy(live, service.identity)
    service.start(*THREE)
    service.names, newest, service.identity = list(THREE), service.identity, live
    service.pay(5)
    recovery = service.recover("--identity", live, "--onto", ",".join(THREE))
    expect(recovery.ok and loss_after(recovery) is None, "no loss", recovery)
    service.identity = newest
    assert kept(service) == service.paid
