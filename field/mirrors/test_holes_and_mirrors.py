"""What the archive lacks, or has only damaged, a recovery takes from any mirror that holds it."""

import os
import shutil

import pytest

from rigs.mirrors import await_mirror
from rigs.operators import await_archive, await_evidence, kept, settle
from rigs.outages import lose_disks, replicas
from rigs.service import LONG, THREE, expect, kedge, require, sealed_ends, within


def with_archive_away(site, names):
    """A service whose archive has its first segments, and what brings that back as it was."""
    archive, away = site.dir / "archive", site.dir / "away"
    service = site.service(names=names, archive=archive, snapshot_every=500)
    service.pay(750)
    await_archive(service)
    require(within(LONG, lambda: sealed_ends(archive)), "nothing was archived")
    settle(service)
    archive.rename(away)

    def bring_back():
        shutil.rmtree(archive, ignore_errors=True)
        return away.rename(archive)

    return service, bring_back


def expect_whole_history(service):
    service.recover("--dry-run")
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)
    expect("history_incomplete" not in str(recovery.json), "no hole", recovery.json["warnings"])
    readable = service.payments_from(1, LONG)
    expect(readable == (service.paid, 200), "all of the history", readable)


@pytest.mark.parametrize("also_sent", ["nothing", "the snapshots"])
def test_a_survivor_that_is_far_behind_does_not_hide_the_backlog(site, also_sent):
    *lost, survivor = replicas(5)
    service, bring_back = with_archive_away(site, [*lost, survivor, "mirror1"])
    service.stop(survivor)
    service.pay(4000)
    await_mirror(service)
    await_evidence(service, "replica1")
    service.kill(*lost)
    archive, data = bring_back(), service.data("replica1")
    # It is sent its backlog newest first.
    for end in sorted(sealed_ends(data))[-2:]:
        shutil.copy(*data.glob(f"ledger/*-{end:020}-*.segment"), archive / "ledger")
    if also_sent == "the snapshots":
        shutil.copytree(data / "snapshots", archive / "snapshots", dirs_exist_ok=True)
    lose_disks(service, *lost)
    service.start(survivor)
    expect_whole_history(service)


@pytest.mark.parametrize("mirror", ["runs", "is lost"])
def test_a_segment_that_is_cut_short_in_the_archive_is_as_good_as_missing(site, mirror):
    service, bring_back = with_archive_away(site, [*THREE, "mirror1"])
    service.pay(3000)
    await_mirror(service)
    await_evidence(service, "replica1")
    service.kill(*THREE)
    archive, data = bring_back(), service.data("replica1")
    ends = sorted(sealed_ends(data))
    for end in set(ends) - sealed_ends(archive):
        shutil.copy(*data.glob(f"ledger/*-{end:020}-*.segment"), archive / "ledger")
    (segment,) = archive.glob(f"ledger/*-{ends[-2]:020}-*.segment")
    os.truncate(segment, segment.stat().st_size // 2)
    lose_disks(service, *THREE)
    if mirror == "runs":
        expect_whole_history(service)
        return
    service.kill("mirror1")
    offered = service.recover("--dry-run").json["error"]["last"]
    recovery = service.recover("--accept-loss-after", offered)
    expect(recovery.ok and offered == ends[-3], "the recovery that was offered", recovery)
    assert recovery.names(f"seqnos {ends[-3] + 1} to ")


@pytest.mark.parametrize(
    ("places", "damage"),
    [([-3], "a byte"), ([-3], "cut short"), ([-1, -4, -5], "a byte")],
    ids=["a byte", "cut short", "three files"],
)
def test_a_rotted_segment_that_the_restore_skips_is_taken_from_the_mirror(site, places, damage):
    service, bring_back = with_archive_away(site, [*THREE, "mirror1"])
    service.pay(3000)
    await_mirror(service)
    await_evidence(service, "replica1")
    service.kill(*THREE)
    archive, data = bring_back(), service.data("replica1")
    ends = sorted(sealed_ends(data))
    for end in set(ends) - sealed_ends(archive):
        shutil.copy(*data.glob(f"ledger/*-{end:020}-*.segment"), archive / "ledger")
    for place in places:
        (file,) = archive.glob(f"ledger/*-{ends[place]:020}-*.segment")
        content = bytearray(file.read_bytes())
        content[len(content) // 3] ^= 255
        file.write_bytes(content if damage == "a byte" else content[: len(content) // 3])
    lose_disks(service, *THREE)
    expect_whole_history(service)

    def is_mended():
        return kedge("audit", "--archive", archive, "--identity", service.identity).ok

    expect(within(LONG, is_mended), "a sound archive", "damage")
