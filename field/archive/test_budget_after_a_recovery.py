"""Under a disk budget, new replicas hold the current state themselves."""

import os
import shutil

import pytest

from rigs.operators import CLEAN, add_clean_machines, await_archive, kept, settle
from rigs.outages import WATCH
from rigs.service import LONG, empty, expect, kedge, require, sealed_ends, within


def lose_open_segment(archive):
    """As if the disaster had come before its first entries were uploaded."""
    for run in archive.glob("unsealed/*.entries"):
        *_, inverted_end, start = (int(part, 16) for part in run.stem.split("-"))
        if inverted_end + start != 2**64 - 1:
            run.unlink()


def await_first_snapshot(service, end):
    has_come = within(LONG, lambda: all(service.snapshot_seqno(name) >= end for name in CLEAN))
    expect(has_come, "the opening's snapshot on every replica", "none")


def recovered_from_a_sealed_end(site, how):
    archive = site.dir / "archive"
    service = site.service(archive=archive, disk_budget="200GB")
    service.pay(10300)
    require(within(LONG, lambda: any(archive.glob("snapshots/*.snapshot"))), "no snapshot")
    service.pay(2000)
    await_archive(service)
    require(within(LONG, lambda: len(sealed_ends(archive)) == 12), "too few segments")
    end = max(sealed_ends(archive))
    newest = service.data("replica1") / "snapshots" / f"{end:020}.snapshot"
    require(how != "rot" or within(LONG, newest.exists), "no snapshot of the last cut")
    service.kill()
    service.lose_keepers()
    lose_open_segment(archive)
    add_clean_machines(service)
    service.names = list(CLEAN)
    if how == "no snapshot":
        empty(archive / "snapshots")
    if how in ("old snapshot", "rot"):
        for later in sorted(archive.glob("snapshots/*.snapshot"))[1:]:
            later.unlink()
    if how == "rot":
        shutil.copy(newest, archive / "snapshots")
        shutil.copytree(newest.parent / "pieces", archive / "snapshots/pieces", dirs_exist_ok=True)
        rotten = sorted(archive.glob("ledger/*.segment"))[-2]
        content = bytearray(rotten.read_bytes())
        content[len(content) // 3] ^= 1
        rotten.write_bytes(content)
    recovery = service.recover_as_advised(*(["--full-replay"] if how == "full replay" else []))
    require(recovery.ok and recovery.json["seqno"] == end, recovery)
    service.pay(100)
    settle(service)
    await_first_snapshot(service, end)
    return service


@pytest.mark.parametrize("how", ["full replay", "no snapshot"])
def test_a_full_replay_does_not_copy_the_whole_ledger(site, how):
    service = recovered_from_a_sealed_end(site, how)
    held = [len(sealed_ends(service.data(name))) for name in CLEAN]
    expect(max(held) < 12, "only the newest segments", held)


@pytest.mark.parametrize("how", ["plain", "full replay", "no snapshot", "old snapshot", "rot"])
def test_balances_outlast_an_archive_that_ended_on_a_sealed_segment(site, how):
    service = recovered_from_a_sealed_end(site, how)
    before = kept(service)
    service.stop()
    empty(site.dir / "archive")
    for name in CLEAN:
        drill = service.offline("rehearse", service.data(name))
        expect(drill.ok, "the state on each disk", drill)
    new = kedge(
        "archive", "init", "--archive", site.dir / "archive", "--identity", service.identity
    )
    require(new.ok, new)
    service.start()
    expect(kept(service) == before, "every balance", service.status(CLEAN[0]))


def test_a_backup_can_be_made_at_once(site):
    service = recovered_from_a_sealed_end(site, "old snapshot")
    backup = kedge("backup", "--data", service.data(CLEAN[0]), "--to", site.dir / "backup")
    expect(backup.ok, "a backup", backup)


def test_rot_before_the_newest_snapshot_fails_no_recovery(site):
    recovered_from_a_sealed_end(site, "rot")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_state_that_does_not_fit_fails_no_recovery(isolated_site, restarts):
    archive = isolated_site.dir / "archive"
    service = isolated_site.service(archive=archive, disk_budget="1MB")
    service.pay(2300)
    require(within(LONG, lambda: any(archive.glob("snapshots/*.snapshot"))), "no snapshot")
    while service.paid < 60250:
        service.pay(250, os.urandom(16).hex())
    await_archive(service)
    service.kill()
    service.lose_keepers()
    lose_open_segment(archive)
    for later in sorted(archive.glob("snapshots/*.snapshot"))[1:]:
        later.unlink()
    size = sum(path.stat().st_size for path in archive.glob("ledger/*")) // 3
    service.prepare(*CLEAN)
    for name in CLEAN:
        service.data(name).mkdir(exist_ok=True)
        isolated_site.network.mount(service.data(name), "-t", "tmpfs", "-o", f"size={size}", "disk")
    service.start(*CLEAN)
    recovery = service.recover_as_advised()
    expect(recovery.ok, "a recovery", recovery)
    service.pay(1)
    if restarts:
        await_first_snapshot(service, recovery.json["seqno"])
        service.kill(*CLEAN)
        service.start(*CLEAN)
        expect(service.try_to_pay(1, seconds=WATCH), "a payment", service.log(CLEAN[0])[-300:])
