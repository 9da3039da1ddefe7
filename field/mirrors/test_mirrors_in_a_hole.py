"""A mirror whose history ends in a hole of the recovered one says what it waits for."""

import shutil

from rigs.mirrors import await_mirror, lose_replicas, without_the_mirror
from rigs.operators import APPROVALS, planned, settle
from rigs.service import LONG, THREE, expect, kedge, require, within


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
