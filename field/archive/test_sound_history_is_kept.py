"""A recovery from a damaged archive keeps all that its sound files can restore."""

import shutil

from rigs.archives import archived_service, pay_into_archive
from rigs.disasters import lose_everything
from rigs.gaps import (
    await_segments,
    expect_kept,
    pay_a_segment,
    pay_to_an_archived_snapshot,
    remove_snapshots,
    sealed,
    snapshots,
)
from rigs.mirrors import rot
from rigs.outages import WATCH
from rigs.service import known_issue, require, within


@known_issue("damage in the archive's last sealed segment refuses the recovery", always=False)
def test_a_damaged_last_segment_costs_only_its_own_payments(site):
    service, archive = archived_service(site, snapshot_every=250)
    service.pay(300)
    require((first := service.recover()).ok, first)
    pay_into_archive(service, 1)
    ends = [pay_a_segment(service) for _ in range(4)]
    await_segments(archive, ends)
    within(WATCH, lambda: any(archive.glob(f"unsealed/*-{2**64 - 2 - ends[-1]:016x}-*.entries")))
    lose_everything(service)
    # Under load the archive ends on a sealed segment, mostly without that cut's snapshot.
    remove_snapshots(archive, after=ends[-2])
    rot(last := sealed(archive)[ends[-1]])

    recovery = service.recover_as_advised()
    if recovery.ok or last.name not in recovery.json["error"]["message"]:
        expect_kept(service, recovery, service.paid - 250)


@known_issue("a damaged file in --snapshot drops all that follows an old gap in the archive")
def test_a_damaged_named_snapshot_costs_no_payment(site):
    service, archive = archived_service(site, snapshot_every=250)
    ends = [pay_a_segment(service) for _ in range(4)]
    ends += pay_to_an_archived_snapshot(service, archive)
    pay_into_archive(service, 1)
    await_segments(archive, ends)
    lose_everything(service)
    sealed(archive)[ends[2]].unlink()
    rot(named := snapshots(shutil.copytree(archive, site.dir / "copy"))[ends[-1]])

    recovery = service.recover_as_advised("--snapshot", named)
    expect_kept(service, recovery if recovery.ok else service.recover_as_advised(), service.paid)


@known_issue("the archive's last payments cannot rest on a snapshot alone", always=False)
def test_a_snapshot_bridges_a_missing_last_segment(site):
    """It passes if the archive has yet to delete that segment's unsealed files."""
    service, archive = archived_service(site, snapshot_every=250)
    await_segments(archive, [pay_a_segment(service)])
    cut = pay_to_an_archived_snapshot(service, archive)[-1]
    pay_into_archive(service, 1)
    lose_everything(service)
    sealed(archive)[cut].unlink()

    expect_kept(service, service.recover_as_advised(), service.paid)
