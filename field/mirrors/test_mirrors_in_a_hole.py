"""A mirror whose history ends in a hole of the recovered one says what it waits for."""

import shutil

from rigs.gaps import sealed
from rigs.mirrors import shown
from rigs.operators import APPROVALS, await_evidence, planned, settle
from rigs.service import LONG, THREE, expect, kedge, require, within


def test_it_asks_for_the_certificate_and_then_rejoins(site):
    service = site.service(names=[*THREE, "mirror1"], **APPROVALS)
    backup, seen = site.dir / "backup", service.data("mirror1") / "seen"
    service.pay(2000)
    settle(service)
    # Of two later notes, the second was begun after these payments.
    for _ in range(2):
        noted = seen.exists() and seen.read_bytes()
        service.pay(1)
        is_noted = within(LONG, lambda noted=noted: seen.exists() and seen.read_bytes() != noted)
        require(is_noted, "it noted no checkpoint")
    service.kill("mirror1")
    service.names.remove("mirror1")
    before = service.seqno
    service.pay(3000)
    await_evidence(service, "replica1")
    settle(service)
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    for last, segment in sealed(backup).items():
        if 1500 < last < before + 1500:
            segment.unlink()
    service.restore(backup)
    recovery = service.recover("--approved", planned(service, "--accept-loss")[1])
    require(recovery.ok and recovery.names("history_incomplete"), recovery)

    def serves():
        return shown(service) == service.paid

    service.start("mirror1")
    is_said = within(LONG, lambda: serves() or "service.pem" in service.log("mirror1"))
    expect(is_said, "it to follow, or to say why not", service.log("mirror1")[-500:])
    shutil.copy(service.identity, service.node("mirror1") / "service.pem")
    expect(within(LONG, serves), "it to rejoin", service.log("mirror1")[-500:])
