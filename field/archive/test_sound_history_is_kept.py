"""A recovery from a damaged archive keeps all that its sound files can restore."""

import shutil

import pytest

from rigs.archives import archived_service, pay_into_archive
from rigs.disasters import lose_everything
from rigs.gaps import (
    await_segments,
    expect_kept,
    pay_a_segment,
    pay_to_an_archived_snapshot,
    remove_segment,
    remove_snapshots,
    sealed,
    snapshots,
)
from rigs.mirrors import rot
from rigs.outages import WATCH
from rigs.service import LONG, expect, require, within


@pytest.mark.parametrize("has_runs", [True, False])
def test_a_damaged_last_segment_costs_only_its_own_payments(site, has_runs):
    service, archive = archived_service(site, snapshot_every=250)
    service.pay(300)
    require((first := service.recover()).ok, first)
    pay_into_archive(service, 1)
    ends = [pay_a_segment(service) for _ in range(4)]
    await_segments(archive, ends)
    within(WATCH, lambda: any(archive.glob(f"unsealed/*-{2**64 - 2 - ends[-1]:016x}-*.entries")))
    service.lose_keepers()
    lose_everything(service)
    # Under load the archive ends on a sealed segment, mostly without that cut's snapshot.
    remove_snapshots(archive, after=ends[-2])
    rot(sealed(archive)[ends[-1]])
    if not has_runs:
        shutil.rmtree(archive / "unsealed")

    expect_kept(service, service.recover_as_advised(), service.paid - 250)


def test_a_damaged_named_snapshot_costs_no_payment(site):
    service, archive = archived_service(site, snapshot_every=250)
    ends = [pay_a_segment(service) for _ in range(4)]
    ends += pay_to_an_archived_snapshot(service, archive)
    pay_into_archive(service, 1)
    await_segments(archive, ends)
    service.lose_keepers()
    lose_everything(service)
    sealed(archive)[ends[2]].unlink()
    rot(named := snapshots(shutil.copytree(archive, site.dir / "copy"))[ends[-1]])

    recovery = service.recover_as_advised("--snapshot", named)
    expect(recovery.names(named), "that it names the file", recovery.text)
    expect_kept(service, recovery, service.paid)


def test_a_snapshot_bridges_a_missing_last_segment(site):
    service, archive = archived_service(site, snapshot_every=250)
    await_segments(archive, [pay_a_segment(service)])
    cut = pay_to_an_archived_snapshot(service, archive)[-1]
    pay_into_archive(service, 1)
    service.lose_keepers()
    lose_everything(service)
    remove_segment(archive, cut)

    expect_kept(service, service.recover_as_advised(), service.paid)


def test_an_openings_snapshot_bridges_the_last_segment_before_it(site):
    service, archive = archived_service(site)
    service.pay(300)
    require((first := service.recover()).ok, first)
    pay_into_archive(service, 100)
    require(within(LONG, lambda: snapshots(archive)), "no snapshot was archived")
    await_segments(archive, [cut := max(snapshots(archive))])
    service.lose_keepers()
    lose_everything(service)
    remove_segment(archive, cut)
    shutil.rmtree(service.office / "service.opening", ignore_errors=True)

    expect_kept(service, service.recover_as_advised(), service.paid)
