"""A mirror whose history ends in a hole of the recovered one says what it waits for."""

import shutil

import pytest

from rigs.mirrors import await_mirror, lose_replicas, shown, without_the_mirror
from rigs.operators import APPROVALS, add_clean_machines, planned, settle
from rigs.service import LONG, THREE, empty, expect, kedge, require, within


def test_it_asks_for_the_certificate_and_then_rejoins(site):
    service = site.service(names=[*THREE, "mirror1", "mirror2"], **APPROVALS)
    backup, seen = site.dir / "backup", service.data("mirror2") / "seen"
    service.pay(500)
    settle(service)
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    service.pay(1500)
    settle(service)
    # Of two later notes, the second was begun after these payments.
    for _ in range(2):
        noted = seen.exists() and seen.read_bytes()
        service.pay(1)
        is_noted = within(LONG, lambda noted=noted: seen.exists() and seen.read_bytes() != noted)
        require(is_noted, "it noted no checkpoint")
    service.kill("mirror2")
    without_the_mirror(service, 3000)
    service.pay(100)
    await_mirror(service)
    lose_replicas(service)
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*THREE)
    recovery = service.recover("--approved", planned(service, "--accept-loss")[1])
    require(recovery.ok and recovery.names("history_incomplete"), recovery)

    def serves():
        return service.call("mirror2", "/v1/accounts/B")[1].get("balance") == service.paid

    service.start("mirror2")
    is_said = within(LONG, lambda: serves() or "service.pem" in service.log("mirror2"))
    expect(is_said, "it to follow, or to say why not", service.log("mirror2")[-500:])
    shutil.copy(service.identity, service.node("mirror2") / "service.pem")
    expect(within(LONG, serves), "it to rejoin", service.log("mirror2")[-500:])


@pytest.mark.parametrize("is_handed", [False, True])
def test_a_restarted_mirror_rejoins_a_recovery_from_its_own_snapshot(site, is_handed):
    service = site.service(names=[*THREE, "mirror1"], **APPROVALS)
    service.stop("mirror1")
    empty(data := service.data("mirror1"))
    without_the_mirror(service, 2300)
    service.pay(100)
    await_mirror(service)
    service.kill(*THREE)
    service.stop("mirror1")
    # The first lags by seconds. Without the second too, it knows of no root but its snapshot's.
    for note in ["seen", "commit"] if is_handed else ["seen"]:
        (data / note).unlink(missing_ok=True)
    service.start("mirror1")
    require(within(LONG, lambda: service.status("mirror1").get("commit")), "it did not resume")
    add_clean_machines(service)
    recovery = service.recover("--approved", planned(service, "--accept-loss")[1])
    require(recovery.ok and recovery.names("history_incomplete"), recovery)
    if is_handed:
        shutil.copy(service.identity, service.node("mirror1") / "service.pem")
    service.pay(1)
    is_back = within(LONG, lambda: shown(service) == service.paid)
    expect(is_back, "it to rejoin", service.log("mirror1")[-500:])
