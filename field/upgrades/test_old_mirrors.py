"""All that a mirror of 0.4.0 stored is still there for a recovery, and for `kedge lost`.

The service has no keepers yet, so its replicas run 0.5.0 at the latest.
"""

import shutil

import pytest

from rigs.images import copies
from rigs.losses import give_the_certificate, lost, lost_after
from rigs.mirror_rollbacks import pay_what_is_rolled_back, with_an_archive
from rigs.mirrors import await_mirror, await_whole, expect_all_readable, lose_replicas, mirrored
from rigs.operators import await_evidence
from rigs.service import LONG, THREE, expect, release, require, within


@pytest.mark.parametrize("upgraded", ["in the disaster", "before the replicas", "with them"])
def test_an_upgraded_mirror_alone_brings_back_all_that_it_held(site, upgraded):
    with release("0.4.0"):
        service = mirrored(site)
        for _ in range(7):
            service.pay(500)
            await_mirror(service)
        await_evidence(service, *THREE)
    data = service.data("mirror1")
    require(within(LONG, (data / "known").exists), "it has noted nothing")
    service.stop("mirror1")
    if upgraded == "in the disaster":
        lose_replicas(service)
        service.start("mirror1")
    else:
        service.start("mirror1")
        service.pay(1500)
        await_mirror(service)
        if upgraded == "with them":
            service.stop(*THREE)
            with release("0.5.0"):
                service.start(*THREE)
            service.pay(1500)
            await_whole(service)
            is_clear = within(LONG, lambda: not any(data.glob("set-aside/*")) and lost(data)[0].ok)
            expect(is_clear, "sealed segments in the old log's place", list(data.glob("*/*")))
        lose_replicas(service)
    service.lose_keepers()
    expect_all_readable(service)


def test_an_upgraded_mirror_still_lists_what_a_recovery_lost(site):
    with release("0.4.0"):
        service = mirrored(site)
        data = service.data("mirror1")
        service.pay(100)
        backup = service.back_up(site.dir / "backup")
        service.pay(1500, "only-here")
        await_mirror(service)
        service.stop("mirror1")
        lose_replicas(service)
        shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
        service.start(*THREE)
        require((recovery := service.recover_as_advised()).ok, recovery)
        give_the_certificate(service, "mirror1")
        require(within(LONG, lambda: lost(data)[1] == 1500), "it set nothing aside")
    service.stop()
    with release("0.5.0"):
        service.start(*THREE)
    service.start("mirror1")
    service.paid = 100
    service.pay(3000)
    await_whole(service)
    is_listed = within(LONG, lambda: lost(data)[0].ok and lost(data)[1] == 1500)
    expect(is_listed, "the 1,500 payments", lost(data)[0])


def test_an_upgraded_mirror_keeps_what_a_rollback_took_while_it_was_down(site):
    with release("0.4.0"):
        service, archive = with_an_archive(site)
        data, before = service.data("mirror1"), service.seqno
        roll_back = pay_what_is_rolled_back(site, service, archive, 510)
        service.stop("mirror1")
    with release("0.5.0"):
        roll_back()
    service.pay(3000)
    service.start("mirror1")
    await_whole(service)
    expect(within(LONG, lambda: lost(data)[0].names("forked")), "a fork", lost(data)[0])
    service.stop("mirror1")
    assert copies(data, "only-here") >= 510
    rows = lost_after(data, before)[0].json["transactions"]
    assert sum(row.get("reference") == "only-here" for row in rows) == 510
