"""What the archive or a disk lacks, the last resort takes from a keeper that is left."""

import os
import shutil

import pytest

from rigs.archives import archived_service, pay_into_archive
from rigs.disasters import lose_everything
from rigs.gaps import (
    await_segments,
    pay_a_segment,
    refill_slowly,
    remove_snapshots,
    sealed,
    unmounted,
)
from rigs.mirrors import await_whole, rot
from rigs.operators import await_archive, await_evidence, kept, settle
from rigs.outages import lose_disks, replicas
from rigs.service import LONG, THREE, expect, kedge, require, sealed_ends, within

LEFT = "keeper1"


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
    service, bring_back = with_archive_away(site, [*lost, survivor])
    service.stop(survivor)
    service.pay(4000)
    await_whole(service, LEFT)
    await_evidence(service, "replica1")
    service.kill(*lost)
    service.lose_keepers(but=[LEFT])
    archive, data = bring_back(), service.data("replica1")
    # It is sent its backlog newest first.
    for end in sorted(sealed_ends(data))[-2:]:
        shutil.copy(*data.glob(f"ledger/*-{end:020}-*.segment"), archive / "ledger")
    if also_sent == "the snapshots":
        shutil.copytree(data / "snapshots", archive / "snapshots", dirs_exist_ok=True)
    lose_disks(service, *lost)
    service.start(survivor)
    expect_whole_history(service)


@pytest.mark.parametrize("keeper", ["runs", "is lost"])
def test_a_segment_that_is_cut_short_in_the_archive_is_as_good_as_missing(site, keeper):
    service, bring_back = with_archive_away(site, THREE)
    service.pay(3000)
    await_whole(service, LEFT)
    await_evidence(service, "replica1")
    service.kill(*THREE)
    service.lose_keepers(but=[LEFT])
    archive, data = bring_back(), service.data("replica1")
    ends = sorted(sealed_ends(data))
    for end in set(ends) - sealed_ends(archive):
        shutil.copy(*data.glob(f"ledger/*-{end:020}-*.segment"), archive / "ledger")
    (segment,) = archive.glob(f"ledger/*-{ends[-2]:020}-*.segment")
    os.truncate(segment, segment.stat().st_size // 2)
    lose_disks(service, *THREE)
    if keeper == "runs":
        expect_whole_history(service)
        return
    service.kill(LEFT)
    offered = service.recover("--dry-run").json["error"]["last"]
    recovery = service.recover("--accept-loss-after", offered)
    expect(recovery.ok and offered == ends[-3], "the recovery that was offered", recovery)
    assert recovery.names(f"seqnos {ends[-3] + 1} to ")


@pytest.mark.parametrize(
    ("places", "damage"),
    [([-3], "a byte"), ([-3], "cut short"), ([-1, -4, -5], "a byte")],
    ids=["a byte", "cut short", "three files"],
)
def test_a_rotted_segment_that_the_restore_skips_is_taken_from_the_keeper(site, places, damage):
    service, bring_back = with_archive_away(site, THREE)
    service.pay(3000)
    await_whole(service, LEFT)
    await_evidence(service, "replica1")
    service.kill(*THREE)
    service.lose_keepers(but=[LEFT])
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


@pytest.mark.parametrize("keeper", ["runs", "is lost"])
def test_a_backlog_that_the_archive_lacks_is_taken_from_the_keeper_or_named(site, keeper):
    """As when it returns from an outage, and has been sent only the newest files."""
    archive, away = site.dir / "archive", site.dir / "away"
    service = site.service(archive=archive)
    service.pay(1500)
    require(within(LONG, lambda: sealed_ends(archive)), "nothing was archived")
    archive.rename(away)
    service.pay(4000)
    await_whole(service, LEFT)
    data = service.data("replica1")
    await_evidence(service, "replica1")
    service.kill(*THREE)
    service.lose_keepers(but=[LEFT])
    shutil.rmtree(archive, ignore_errors=True)
    away.rename(archive)
    first_missing = max(sealed_ends(archive)) + 1
    for end in sorted(sealed_ends(data))[-2:]:
        (segment,) = data.glob(f"ledger/*-{end:020}-*.segment")
        shutil.copy(segment, archive / "ledger")
    shutil.copytree(data / "snapshots", archive / "snapshots", dirs_exist_ok=True)
    lose_disks(service, *THREE)
    if keeper == "runs":
        expect_whole_history(service)
    else:
        service.kill(LEFT)
        for done in (service.recover("--dry-run"), service.recover_as_advised()):
            expect(done.names(f"seqnos {first_missing} to "), "the hole to be named", done.text)


def test_a_keeper_that_ends_before_the_archive_fills_its_gap(site):
    service, archive = archived_service(site, snapshot_every=250)
    pay_into_archive(service, 1000)
    before = service.seqno
    with unmounted(service, archive):
        ends = [pay_a_segment(service) for _ in range(17)]
        await_segments(service.data(LEFT), gap := ends[:3])
        service.stop(LEFT)
        ends += [pay_a_segment(service) for _ in range(2)]
    await_segments(archive, ends)
    require(within(LONG, service.is_archived), "not archived")
    service.lose_keepers()
    lose_everything(service)
    # An archive that was away is sent the newest segments first.
    remove_snapshots(archive, after=before)
    for end in gap:
        sealed(archive)[end].unlink()

    service.start(LEFT)
    service.recover("--dry-run")
    expect_whole_history(service)


def test_a_keeper_supplies_what_the_only_survivor_has_yet_to_fetch(site):
    service = site.service(snapshot_every=250, proxied=True)
    refill_slowly(service, "replica1")
    require(within(LONG, lambda: service.call("replica1", "/v1/accounts/B")[0] == 200), "it lags")
    await_whole(service, LEFT)
    service.lose_keepers(but=[LEFT])
    lose_disks(service, "replica2", "replica3")
    service.slow_down()
    expect_whole_history(service)


@pytest.mark.parametrize("harm", ["missing", "rotten"])
def test_a_keeper_supplies_what_the_only_survivor_has_lost(site, harm):
    service = site.service(snapshot_every=250)
    ends = [pay_a_segment(service) for _ in range(4)]
    await_evidence(service, *THREE)
    await_segments(service.data(LEFT), ends)
    await_whole(service, LEFT)
    service.kill("replica2", "replica3")
    service.lose_keepers(but=[LEFT])
    segment = sealed(service.data("replica1"))[ends[1]]
    segment.unlink() if harm == "missing" else rot(segment)
    lose_disks(service, "replica2", "replica3")
    expect_whole_history(service)
