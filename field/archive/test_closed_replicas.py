"""Replicas that cannot open say what the archive lacks, and upload it."""

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.operators import settle
from rigs.service import KEEPERS, LONG, THREE, expect, known_issue, require, within


@pytest.mark.parametrize("flags", [(), ("--hold",)])
def test_a_replica_that_restarts_alone_counts_and_uploads_its_last_payments(site, flags):
    service, archive = archived_service(site)
    pay_into_archive(service, 100)
    away = archive.rename(site.dir / "away")
    service.pay(2400)
    acknowledged = service.seqno
    # This block signs the commit of those before it.
    service.pay(1)
    settle(service)
    service.kill()
    service.start("replica1", flags=flags)

    def unarchived():
        return service.status("replica1").get("unarchived")

    require(within(LONG, lambda: unarchived() is not None), "it never counts")
    expect(unarchived() > 2400, "every payment to count", unarchived())
    away.rename(archive)
    is_level = within(LONG, lambda: unarchived() in (0, 1))
    drill = service.offline("rehearse", archive)
    expect(is_level and drill.json["seqno"] >= acknowledged, "them in the archive", drill)


@known_issue("with keepers, a replica that cannot reopen uploads nothing", always=False)
def test_a_replica_that_restarts_alone_beside_keepers_uploads_its_last_payments(site):
    service, archive = archived_service(site, names=THREE + KEEPERS[:3])
    require(within(LONG, lambda: service.status("replica1").get("opening_archived")), "no archive")
    service.pay(1, "before the crash")
    service.pay(1)
    require(within(LONG, lambda: service.is_current("replica1")), "replica1 lags")
    service.kill(*THREE)
    service.start("replica1")

    def is_uploaded():
        return any(b"before the crash" in run.read_bytes() for run in runs(archive))

    expect(within(20, is_uploaded), "the payment in the archive", runs(archive))
