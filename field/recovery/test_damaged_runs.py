"""The keepers are lost, the replicas put back from images, and the archive is damaged."""

import pytest

from rigs.alterations import in_second_segment, lose_disks, newest_run
from rigs.archives import archived_service, pay_into_archive, runs
from rigs.disasters import machine_images
from rigs.gaps import pay_to_an_archived_snapshot, remove_snapshots, sealed
from rigs.mirrors import rot
from rigs.operators import is_lossless, kept, loss_after
from rigs.service import THREE, expect


def size(file):
    return file.stat().st_size


def imaged_service(site, snapshot_every=200_000):
    service, archive = archived_service(site, snapshot_every=snapshot_every)
    pay_into_archive(service, 10)
    earlier = set(runs(archive))
    return service, archive, machine_images(service, *THREE), lambda: set(runs(archive)) - earlier


def expect_a_recorded_loss(service):
    service.lose_keepers()
    service.start(flags=["--hold"])
    recovery = service.recover_as_advised()
    expect(recovery.ok and loss_after(recovery) is not None, "a recorded loss", recovery.text)
    expect(kept(service) >= 10, "the disks' payments", kept(service))


@pytest.mark.parametrize("harm", ["rotten", "missing"])
def test_a_damaged_run_stops_no_recovery(site, harm):
    service, archive, put_back, _ = imaged_service(site)
    pay_into_archive(service, 250)
    pay_into_archive(service, 50)
    put_back()
    largest = max(runs(archive), key=size)
    rot(largest) if harm == "rotten" else largest.unlink()
    expect_a_recorded_loss(service)


def block_with(run, seqno):
    entries = list(run.entries)
    found = run.end_at(seqno)
    run.entries = entries
    return found


@pytest.mark.parametrize("harm", ["a transaction", "a term", "an entry is dropped"])
def test_a_signed_run_that_does_not_follow_on_adds_nothing(site, harm):
    """The archive's one run fails just where the disks end, and its checksums are right."""
    service, archive = in_second_segment(site)
    put_back, paid = machine_images(service, *THREE), service.paid
    service.pay(1)
    first_lost = service.seqno
    pay_into_archive(service, 50)
    put_back()
    run = newest_run(archive)
    block = block_with(run, first_lost)
    if harm == "an entry is dropped":
        run.entries.remove(block)
    else:
        block[-1 if harm == "a transaction" else 0] ^= 1
    run.save()
    service.lose_keepers()
    service.start(flags=["--hold"])
    recovery = service.recover_as_advised()
    expect(recovery.ok and loss_after(recovery) is not None, "a recorded loss", recovery.text)
    assert kept(service) == paid


@pytest.mark.parametrize("harm", ["rot", "a forgery", "a rotten header", "a rotten head"])
@pytest.mark.parametrize("older_run", [True, False], ids=["beside an older run", "alone"])
def test_damage_in_a_run_costs_only_what_no_other_run_has(site, harm, older_run):
    """The older run ends with the damaged block. No disk is left that knows any of it."""
    service, archive = in_second_segment(site)
    service.pay(20)
    paid = service.paid
    service.pay(1)
    harmed = service.seqno
    pay_into_archive(service, 30)
    lose_disks(service)
    run = newest_run(archive)
    run.save()
    whole, content = run.file, bytearray(run.file.read_bytes())
    block = run.end_at(harmed)
    run.save()
    older = run.file.read_bytes()
    if harm == "a forgery":
        block[-1] ^= 1
        run.save()
        content[: len(older)] = run.file.read_bytes()
    else:
        at = {"rot": len(older) - 1, "a rotten header": len(older) - len(block) - 9}.get(harm, 20)
        content[at] ^= 1
    run.file.write_bytes(older) if older_run else run.file.unlink()
    whole.write_bytes(content)
    service.start()
    recovery = service.recover_as_advised()
    expect(recovery.ok and recovery.names(whole.name), "the file to be named", recovery.text)
    if older_run:
        assert kept(service) == service.paid
    elif harm != "a rotten head":
        assert kept(service) == paid


def test_runs_of_which_none_can_be_read_stop_no_recovery(site):
    service, _, put_back, later_runs = imaged_service(site)
    pay_into_archive(service, 250)
    put_back()
    for run in later_runs():
        run.write_bytes(b"")
    expect_a_recorded_loss(service)


@pytest.mark.parametrize("left", ["a snapshot", "cut segments"])
def test_what_is_left_of_later_segments_stops_no_recovery(site, left):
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


def test_damage_within_what_the_keepers_hold_is_no_loss(site):
    service, archive = archived_service(site, snapshot_every=200_000)
    pay_into_archive(service, 250)
    pay_into_archive(service, 50)
    service.kill()
    rot(max(runs(archive), key=size))
    service.start(flags=["--hold"])
    recovery = service.recover()
    expect(is_lossless(recovery), "no loss", recovery)
    expect(kept(service) == service.paid, "every payment", kept(service))
