"""With every replica lost, a recovery keeps all that a running mirror has executed."""

import shutil

import pytest

from rigs.mirrors import (
    await_mirror,
    expect_all_kept,
    lose_replicas,
    mirrored,
)
from rigs.operators import await_evidence
from rigs.service import LONG, THREE, expect, require, sealed_ends, within


@pytest.mark.parametrize("mirror", ["runs", "is lost"])
def test_a_backlog_that_the_archive_lacks_is_taken_from_the_mirror_or_named(site, mirror):
    """As when it returns from an outage, and has been sent only the newest files."""
    archive, away = site.dir / "archive", site.dir / "away"
    service = mirrored(site, archive=archive)
    service.pay(1500)
    require(within(LONG, lambda: sealed_ends(archive)), "nothing was archived")
    archive.rename(away)
    service.pay(4000)
    await_mirror(service)
    data = service.data("replica1")
    await_evidence(service, "replica1")
    service.kill(*THREE)
    shutil.rmtree(archive, ignore_errors=True)
    away.rename(archive)
    first_missing = max(sealed_ends(archive)) + 1
    for end in sorted(sealed_ends(data))[-2:]:
        (segment,) = data.glob(f"ledger/*-{end:020}-*.segment")
        shutil.copy(segment, archive / "ledger")
    shutil.copytree(data / "snapshots", archive / "snapshots", dirs_exist_ok=True)
    lose_replicas(service)
    if mirror == "runs":
        expect_all_kept(service)
        readable = service.payments_from(1, LONG)
        expect(readable == (service.paid, 200), "all of the history", readable)
    else:
        service.kill("mirror1")
        service.start(*THREE)
        for done in (service.recover("--dry-run"), service.recover_as_advised()):
            expect(done.names(f"seqnos {first_missing} to "), "the hole to be named", done.text)
