"""Every machine is put back from an image, and the archive that knows better is damaged."""

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.disasters import machine_images
from rigs.gaps import pay_to_an_archived_snapshot, remove_snapshots, sealed
from rigs.mirrors import rot
from rigs.operators import code, kept, loss_after
from rigs.service import THREE, expect, known_issue


def size(file):
    return file.stat().st_size


def imaged_service(site, snapshot_every=200_000):
    service, archive = archived_service(site, snapshot_every=snapshot_every)
    pay_into_archive(service, 10)
    earlier = set(runs(archive))
    return service, archive, machine_images(service, *THREE), lambda: set(runs(archive)) - earlier


def expect_a_recorded_loss(service):
    service.start(flags=["--hold"])
    expect_its_loss(service, service.recover_as_advised())


def expect_its_loss(service, recovery):
    expect(recovery.ok and loss_after(recovery) is not None, "a recorded loss", recovery.text)
    expect(kept(service) >= 10, "the disks' payments", kept(service))


@pytest.mark.parametrize("flags", [[], ["--disks-intact"]], ids=["plain", "attested"])
@pytest.mark.parametrize("harm", ["rotten", "missing"])
def test_a_damaged_run_does_not_make_the_archive_agree(request, site, harm, flags):
    """A later run is signed, and so contradicts the operator too."""
    service, archive, put_back, _ = imaged_service(site)
    pay_into_archive(service, 250)
    pay_into_archive(service, 50)
    put_back()
    largest = max(runs(archive), key=size)
    rot(largest) if harm == "rotten" else largest.unlink()
    service.start(flags=["--hold"])
    recovery = service.recover_as_advised(*flags)
    if runs(archive)[0] == largest and code(recovery) == "too_few_ledgers":
        request.applymarker(known_issue("rot in the newest run makes two searches end differently"))
    expect_its_loss(service, recovery)


def test_runs_of_which_none_can_be_read_do_not_agree(site):
    service, _, put_back, later_runs = imaged_service(site)
    pay_into_archive(service, 250)
    put_back()
    for run in later_runs():
        run.write_bytes(b"")
    expect_a_recorded_loss(service)


@pytest.mark.parametrize("left", ["a snapshot", "cut segments"])
def test_what_is_left_of_later_segments_does_not_agree(site, left):
    service, archive, put_back, later_runs = imaged_service(site, snapshot_every=250)
    pay_to_an_archived_snapshot(service, archive)
    put_back()
    for run in later_runs():
        run.unlink()
    for segment in sealed(archive).values():
        segment.unlink() if left == "a snapshot" else segment.write_bytes(b"")
    if left == "cut segments":
        remove_snapshots(archive, after=0)
    expect_a_recorded_loss(service)


def test_damage_within_what_the_disks_hold_is_no_loss(site):
    service, archive = archived_service(site, snapshot_every=200_000)
    pay_into_archive(service, 250)
    pay_into_archive(service, 50)
    service.kill()
    rot(max(runs(archive), key=size))
    service.start(flags=["--hold"])
    recovery = service.recover()
    expect(recovery.ok and loss_after(recovery) is None, "no loss", recovery)
    expect(kept(service) == service.paid, "every payment", kept(service))
