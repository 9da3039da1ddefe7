"""A recovery fills a gap in its history from any mirror that holds it."""

import pytest

from rigs.archives import archived_service, pay_into_archive
from rigs.disasters import lose_everything
from rigs.gaps import (
    await_segments,
    expect_kept,
    pay_a_segment,
    refill_slowly,
    remove_snapshots,
    sealed,
    unmounted,
)
from rigs.mirrors import await_mirror, await_whole, mirrored, rot
from rigs.operators import await_evidence
from rigs.outages import lose_disks
from rigs.service import LONG, THREE, expect, require, within


def expect_whole_history(service):
    expect_kept(service, service.recover_as_advised(), service.paid)
    readable = service.payments_from(1)
    expect(readable == (service.paid, 200), "all of the history", readable)


@pytest.mark.parametrize("accounts", [0, 200_000])
def test_a_mirror_that_ends_before_the_archive_fills_its_gap(site, accounts):
    """With many accounts, the mirror is due no snapshot after the gap."""
    service, archive = archived_service(site, names=[*THREE, "mirror1"], snapshot_every=250)
    for first in range(0, accounts, 8000):
        some = [{"id": f"n{first + it}", "bank": "bank", "currency": "EUR"} for it in range(8000)]
        require(service.ask("/v1/accounts", {"accounts": some}, "operator")[0] == 200, "accounts")
    pay_into_archive(service, 1000)
    before = service.seqno
    with unmounted(service, archive):
        ends = [pay_a_segment(service) for _ in range(17)]
        await_mirror(service)
        await_segments(service.data("mirror1"), gap := ends[:3])
        service.stop("mirror1")
        ends += [pay_a_segment(service) for _ in range(2)]
    await_segments(archive, ends)
    require(within(LONG, service.is_archived), "not archived")
    lose_everything(service)
    # An archive that was away is sent the newest segments first.
    remove_snapshots(archive, after=before)
    for end in gap:
        sealed(archive)[end].unlink()

    service.start("mirror1")
    service.recover("--dry-run")
    expect_whole_history(service)


def test_a_mirror_supplies_what_the_only_survivor_has_yet_to_fetch(site):
    service = mirrored(site, snapshot_every=250, proxied=True)
    refill_slowly(service, "replica1")
    require(within(LONG, lambda: service.call("replica1", "/v1/accounts/B")[0] == 200), "it lags")
    await_whole(service)
    lose_disks(service, "replica2", "replica3")
    service.slow_down(rate=None)
    expect_whole_history(service)


@pytest.mark.parametrize("harm", ["missing", "rotten"])
def test_a_mirror_supplies_what_the_only_survivor_has_lost(site, harm):
    service = mirrored(site, snapshot_every=250)
    ends = [pay_a_segment(service) for _ in range(4)]
    await_evidence(service, *THREE)
    await_segments(service.data("mirror1"), ends)
    await_whole(service)
    service.kill("replica2", "replica3")
    segment = sealed(service.data("replica1"))[ends[1]]
    segment.unlink() if harm == "missing" else rot(segment)
    lose_disks(service, "replica2", "replica3")
    expect_whole_history(service)
