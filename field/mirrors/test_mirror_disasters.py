"""With every replica lost, a recovery keeps all that a running mirror has executed."""

import shutil

import pytest

from rigs.mirrors import (
    await_mirror,
    await_saved,
    await_whole,
    expect_all_kept,
    expect_all_readable,
    lose_replicas,
    mirrored,
    rot,
    without_the_mirror,
)
from rigs.operators import await_evidence
from rigs.service import LONG, THREE, empty, expect, require, sealed_ends, within


@pytest.mark.parametrize("budget", [None, "1MiB"], ids=["room", "four segments"])
def test_a_mirror_that_began_beyond_the_archive_fills_the_hole_or_it_is_named(site, budget):
    archive, away = site.dir / "archive", site.dir / "away"
    service = mirrored(site, archive=archive)
    service.pay(1500)
    require(within(LONG, lambda: sealed_ends(archive)), "nothing was archived")
    archive.rename(away)
    without_the_mirror(service, 3000, budget)
    after_hole = service.seqno + 1
    service.pay(3000)
    await_whole(service)
    if budget:
        is_trimmed = within(LONG, lambda: min(sealed_ends(service.data("mirror1"))) > 2500)
        require(is_trimmed, "the mirror exceeds its budget")
    lose_replicas(service)
    shutil.rmtree(archive, ignore_errors=True)
    away.rename(archive)
    first_missing = max(sealed_ends(archive)) + 1

    if budget:
        recovery = expect_all_kept(service)
        expect(recovery.names(f"seqnos {first_missing} to "), "the hole to be named", recovery.text)
    else:
        expect_all_readable(service)
    readable = service.payments_from(after_hole, LONG)
    expect(readable == (3000, 200), "the payments after the hole", readable)

    # The replicas need the mirror no more.
    service.pay(1500)
    service.stop()
    service.start(*THREE)
    service.pay(1)
    expect(service.balance() == service.paid, service.paid, service.balance())


def test_a_restarted_mirror_alone_brings_back_the_balances_after_each_of_two_disasters(site):
    service = mirrored(site)
    without_the_mirror(service, 2500)
    for _ in range(2):
        service.pay(1200)
        await_mirror(service)
        lose_replicas(service)
        service.kill("mirror1")
        service.start("mirror1")
        expect_all_kept(service)
        shutil.copy(service.identity, service.node("mirror1") / "service.pem")
        await_mirror(service)
        await_saved(service, service.seqno)


def test_a_mirror_bridges_a_hole_in_the_archive_that_no_snapshot_there_follows(site):
    archive = site.dir / "archive"
    service = mirrored(site, archive=archive)
    without_the_mirror(service, 3500)
    require(within(LONG, lambda: len(sealed_ends(archive)) == 3), "not all was archived")
    lose_replicas(service)
    shutil.rmtree(archive / "snapshots", ignore_errors=True)
    sorted(archive.glob("ledger/*.segment"))[1].unlink()
    expect_all_kept(service)


def test_a_mirror_whose_snapshot_is_damaged_does_not_stop_a_recovery(site):
    service = mirrored(site)
    service.pay(500)
    backup = service.back_up(site.dir / "backup")
    without_the_mirror(service, 3000)
    lose_replicas(service)
    service.stop("mirror1")  # One that runs would mend it.
    for piece in service.data("mirror1").glob("snapshots/pieces/*"):
        piece.write_bytes(bytes(piece.stat().st_size))
    service.start("mirror1")
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.paid = 500
    recovery = expect_all_kept(service)
    expect(recovery.names(".snapshot"), "a word on the mirror's snapshot", recovery.text)


def test_a_mirror_keeps_more_than_128_mib_since_a_backup(site):
    service = mirrored(site, snapshot_every=20_000)
    service.pay(500)
    backup = service.back_up(site.dir / "backup")
    for _ in range(35):
        require(service.try_to_pay(4000, "x" * 1000, LONG), "a payment failed")
    await_mirror(service)
    # It trims its log before it notes a commit point.
    noted = (service.data("mirror1") / "commit").read_bytes
    for _ in range(2):
        before = noted()
        service.pay(1)
        require(within(LONG, lambda before=before: noted() != before), "the mirror did not sync")
    await_mirror(service)
    lose_replicas(service)
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    expect_all_kept(service)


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


def test_a_mirror_that_could_fill_a_gap_after_rot_does_not_stop_a_recovery(site):
    service = mirrored(site, snapshot_every=200)
    for _ in range(20):
        service.pay(250)
        await_mirror(service)

    def is_cut():
        return (service.status("replica1").get("snapshot_seqno") or 0) > service.seqno - 500

    require(within(LONG, is_cut), "no snapshot")
    backup = service.back_up(site.dir / "backup")
    lose_replicas(service)
    segments = sorted(backup.glob("ledger/*.segment"))
    segments[5].unlink()
    rot(segments[2])
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    expect_all_kept(service)


def test_a_mirror_that_restarts_beside_an_old_backup_keeps_its_own_snapshot(site):
    service = mirrored(site)
    service.pay(1300)
    await_evidence(service, *THREE)
    data = service.data("replica1")
    require(within(LONG, lambda: any(data.glob("*/*.snapshot"))), "no snapshot")
    backup = service.back_up(site.dir / "backup")
    service.stop("mirror1")
    empty(service.data("mirror1"))
    without_the_mirror(service, 3000)
    service.stop("mirror1")
    lose_replicas(service)
    shutil.copytree(backup, data, dirs_exist_ok=True)
    for name in "replica1", "mirror1":
        service.start(name)
        require(within(LONG, lambda name=name: service.status(name).get("commit")), name)
    require(within(LONG, lambda: "is not current" in service.log("mirror1")), "it is current")
    service.stop("replica1")
    expect_all_kept(service)
