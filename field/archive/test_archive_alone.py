"""While the replicas say that nothing is unarchived, the archive alone gives everything back."""

import os
import shutil

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.images import files, flip
from rigs.operators import take_images, warnings
from rigs.outages import lose_every_disk
from rigs.service import LONG, THREE, expect, require, sealed_ends, within

# The seconds by which the archive may trail the ledger.
PROMISED = 15


def is_whole(service, archive):
    drill = service.offline("rehearse", archive)
    is_broken = "history_incomplete" in warnings(drill)
    return drill.ok and drill.json["seqno"] >= service.seqno and not is_broken


def expect_whole_or_said(service, archive, mishap):
    def is_said():
        statuses = [service.status(name) for name in THREE]
        return all(it.get("unarchived") and it["archive_failing"] for it in statuses)

    is_honest = within(LONG, lambda: is_whole(service, archive) or is_said())
    expect(is_honest, f"a whole archive or an alarm, with {mishap}", service.status("replica1"))


def pay_and_upload(service, archive, count):
    before = runs(archive)
    service.pay(count)
    require(within(LONG, lambda: runs(archive) != before), "nothing was uploaded")


def filled(site):
    service, archive = archived_service(site)
    for count in 2200, 5, 5:
        pay_and_upload(service, archive, count)
    pay_into_archive(service, 5)
    require(within(LONG, lambda: list(archive.glob("snapshots/*.snapshot"))), "no snapshot")
    require(within(LONG, lambda: is_whole(service, archive)), "it was never whole")
    return service, archive


@pytest.mark.parametrize("kind", ["ledger/*", "unsealed/*", "snapshots/**/*", "*"])
@pytest.mark.parametrize("harm", ["deleted", "damaged"])
def test_any_one_file_may_be_lost(site, kind, harm):
    service, archive = filled(site)
    targets = sorted(path for path in archive.glob(kind) if path.is_file() and path.name[0] != ".")
    require(targets, "no such file")
    for file in targets:
        content = file.read_bytes()
        file.unlink() if harm == "deleted" else flip(file, len(content) // 2)
        if (kind, harm) == ("ledger/*", "damaged"):
            is_mended = within(LONG, lambda: service.offline("audit", archive).ok)
            expect(is_mended, f"{file.name} to be mended", service.status("replica1"))
        expect_whole_or_said(service, archive, f"{file.name} {harm}")
        if not kind.startswith(("ledger", "unsealed")):
            file.write_bytes(content)


def test_rot_in_an_archived_segment_is_soon_mended_or_said(site):
    service, archive = archived_service(site, names=["replica1"])
    pay_into_archive(service, 2200)
    require(within(LONG, lambda: len(sealed_ends(archive)) == 2), "not archived")
    segment = min(archive.glob("ledger/*.segment"))
    flip(segment, segment.stat().st_size // 2)

    def is_mended_or_said():
        return service.status("replica1").get("unarchived") or service.offline("audit", archive).ok

    is_honest = within(PROMISED, is_mended_or_said)
    expect(is_honest, "a whole archive, or `unarchived` above 0", "neither")


def test_rot_that_no_listing_shows_is_mended_after_a_start(site):
    service, archive = filled(site)
    service.stop()
    segment = min(archive.glob("ledger/*"))
    before = segment.stat()
    flip(segment, before.st_size // 2)
    os.utime(segment, ns=(before.st_atime_ns, before.st_mtime_ns))
    service.start()
    is_mended = within(LONG, lambda: service.offline("audit", archive).ok)
    expect(is_mended, "it to be mended", service.status("replica1"))


@pytest.mark.parametrize("paid_since", [5, 2000])
def test_an_older_copy_may_be_put_back(site, paid_since):
    service, archive = filled(site)
    service.stop()
    older = shutil.copytree(archive, site.dir / "older")
    service.start()
    pay_into_archive(service, paid_since)
    archive.rename(site.dir / "newer")
    older.rename(archive)
    expect_whole_or_said(service, archive, "an older copy")


def test_a_recovery_from_a_mended_archive_keeps_every_payment(site):
    service, archive = filled(site)
    min(archive.glob("ledger/*")).unlink()
    min(archive.glob("unsealed/*")).unlink()
    expect(within(LONG, lambda: is_whole(service, archive)), "it to be mended", service.alarms())
    lose_every_disk(service)
    recovery = service.recover_as_advised()
    expect(recovery.ok and service.opens(LONG), "a recovery", recovery)
    assert service.payments_from(1, LONG) == (service.paid, 200)


def test_runs_from_before_a_rollback_are_not_overwritten(site):
    """The service goes on under the same identity, so its runs get the same names."""
    service, archive = archived_service(site, names=["replica1"])
    pay_into_archive(service, 1)
    service.stop()
    put_back = take_images(service, *service.names)
    held = set()
    for _ in range(2):
        put_back()
        service.start()
        for _ in range(2):
            pay_into_archive(service, 1)
        service.stop()
        gone = held - set(files(archive).values())
        expect(not gone, "every run to stay", f"{len(gone)} of {len(held)} overwritten")
        held = {run.read_bytes() for run in runs(archive)}


def test_an_opening_counts_as_archived_only_with_what_it_rests_on(site):
    service, archive = archived_service(site, snapshot_every=250)
    pay_into_archive(service, 500)
    archive.rename(away := site.dir / "away")
    service.pay(15000)
    require(service.opens(LONG), "a replica lags")
    service.stop()
    away.rename(archive)
    service.lose_keepers()
    service.start(flags=["--hold"])
    require((recovery := service.recover_as_advised()).ok, recovery)
    service.kill()
    is_kept = (service.office / "service.opening").exists()
    expect(is_kept or service.offline("rehearse", archive).ok, "a way to reopen", "none")
