"""What the replicas call archived can be had from the archive alone."""

import shutil

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.service import LONG, empty, expect, require, sealed_ends, within


def restorable(service, archive):
    drill = service.offline("rehearse", archive)
    return drill.json.get("seqno", 0) if drill.ok else 0


def flip_a_bit(path):
    data = bytearray(path.read_bytes())
    data[-20] ^= 1
    path.write_bytes(data)


def test_a_payment_counts_as_unarchived_from_its_acknowledgement_on(site):
    service, archive = archived_service(site, names=["replica1"])
    for _ in range(2):
        pay_into_archive(service, 1)
        service.pay(1)
        unarchived = service.status("replica1")["unarchived"]
        expect(unarchived or restorable(service, archive) >= service.seqno, "above 0", unarchived)


@pytest.mark.parametrize("mishap", [lambda run: run.unlink(), flip_a_bit], ids=["gone", "rotten"])
def test_a_hole_among_the_runs_is_mended(site, mishap):
    service, archive = archived_service(site, names=["replica1"])
    pay_into_archive(service, 10)
    while int(runs(archive)[0].stem[-16:], 16) == 0:
        pay_into_archive(service, 10)
    for run in runs(archive)[1:]:
        mishap(run)
    is_mended = within(LONG, lambda: restorable(service, archive) >= service.seqno)
    expect(is_mended, "the newest payments in the archive", service.status("replica1"))


def test_a_lost_branchs_file_does_not_hide_a_missing_segment(site):
    service, archive = archived_service(site, snapshot_every=250)
    pay_into_archive(service, 2000)
    segment = sorted(archive.glob("ledger/*.segment"))[3]
    rival = segment.with_name(segment.name.rsplit("-", 1)[0] + "-0123456789abcdef.segment")
    shutil.move(segment, rival)
    expect(within(LONG, segment.exists), "another upload", service.status("replica1"))


def test_under_a_budget_a_replaced_disk_holds_the_state(site):
    service, archive = archived_service(site, snapshot_every=250, disk_budget="200GB")
    pay_into_archive(service, 2000)

    def newest_snapshot():
        return max((int(it.stem) for it in archive.glob("snapshots/*.snapshot")), default=0)

    # The archive takes a snapshot only when the ledger has grown by a quarter since its last.
    while (held := newest_snapshot()) < (end := max(sealed_ends(archive))):
        if end - held >= held // 4:
            has_come = within(LONG, lambda held=held: newest_snapshot() > held)
            require(has_come, "the archive lacks a snapshot that is due")
        else:
            require(service.paid < 6000, "the archive lacks the newest snapshot")
            pay_into_archive(service, 250)
    service.stop("replica3")
    empty(service.data("replica3"))
    service.start("replica3")
    require(service.opens(LONG), "it did not open")
    service.stop("replica3")
    archive.rename(site.dir / "away")
    restored = restorable(service, service.data("replica3"))
    expect(restored >= service.seqno, "the state from that disk alone", restored)


def test_a_drill_sees_through_a_lost_branchs_file(site):
    service, archive = archived_service(site, names=["replica1"], snapshot_every=250)
    pay_into_archive(service, 4000)
    service.stop()
    data = service.data("replica1")
    archive.rename(site.dir / "away")
    segment = sorted(data.glob("ledger/*.segment"))[2]
    segment.rename(segment.with_name(segment.name.rsplit("-", 1)[0] + "-0123456789abcdef.segment"))
    drill = service.offline("rehearse", data)
    expect(not drill.ok or drill.names("history_incomplete"), "a warning", drill)


def test_the_next_uploader_does_not_build_on_a_peers_hole(site):
    """The follower whose turn is first comes back, and hears how far the other has uploaded."""
    service, archive = archived_service(site)
    leader = service.leader()
    for returning in [name for name in service.replicas if name != leader]:
        service.stop(returning)
        service.names.remove(returning)
        pay_into_archive(service, 10)
        while int(runs(archive)[0].stem[-16:], 16) == 0:
            pay_into_archive(service, 10)
        service.names.append(returning)
        service.start(returning)
        require(service.opens(LONG), "it did not come back")
        service.pay(10)
        for run in runs(archive)[1:]:
            run.unlink()
        pay_into_archive(service, 0)
        is_whole = within(LONG, lambda: restorable(service, archive) >= service.seqno)
        expect(is_whole, "all payments in the archive", [run.name for run in runs(archive)])
