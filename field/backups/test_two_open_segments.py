"""A backup from before a full segment was sealed has two open ones. Neither passes for both."""

import os

import pytest

from rigs.losses import lost_after
from rigs.service import LONG, expect, kedge, open_segment, require, within


def backup_of_two(site):
    """Gives a stopped service, its backup, and the seqno that 750 payments follow."""
    service = site.service(names=["replica1"], snapshot_every=500)
    service.pay(5)
    after, data, backup = service.seqno, service.data("replica1"), site.dir / "backup"
    service.pay(750)
    require(within(LONG, lambda: service.snapshot_seqno("replica1") >= 500), "not sealed")
    service.stop()
    # A seal appends to the file and then renames it. This is the disk just before the rename.
    *_, sealed, newest = sorted(data.glob("ledger/*.segment"))
    sealed.rename(sealed.with_name(sealed.name[:20] + newest.name[20:]))
    max(data.glob("snapshots/*.snapshot")).unlink()
    (data / "tail").unlink(missing_ok=True)
    require(kedge("backup", "--data", data, "--to", backup).ok, "no backup")
    require(len(list(backup.glob("ledger/*-open-*"))) == 2, "two segments are not open")
    return service, backup, after


def test_the_whole_backup_serves_every_command(site):
    service, backup, after = backup_of_two(site)
    done, listed = lost_after(backup, after)
    expect(done.ok and listed == 750, "750 payments", f"{listed}, {done}")
    for command in ("rehearse", "audit", "inspect"):
        done = service.offline(command, backup)
        expect(done.ok and done.json["seqno"] >= service.seqno, f"all in {command}", done)
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(recovery.ok, "a recovery", recovery)
    kept = service.ask("/v1/accounts/B", seconds=LONG)[1].get("balance")
    expect(kept == service.paid, f"{service.paid} payments", kept)


@pytest.mark.parametrize("harm", ["first missing", "second missing", "second torn"])
def test_part_of_the_backup_does_not_pass_for_all(site, harm):
    """An interrupted `kedge backup` leaves the second missing: that and its notes come last."""
    service, backup, after = backup_of_two(site)
    first, second = sorted(backup.glob("ledger/*-open-*"))
    (backup / "reach").unlink()
    (backup / "contents").unlink()
    if harm == "second torn":
        os.truncate(second, second.stat().st_size // 2)
    else:
        (first if harm == "first missing" else second).unlink()
    done, listed = lost_after(backup, after)
    expect(done.names("may not be all"), "a failure", f"{listed} payments, and {done}")
    audit = service.offline("audit", backup)
    expect(not audit.ok, "a failed audit", audit)
    drill, inspection = (service.offline(command, backup) for command in ("rehearse", "inspect"))
    expect(not drill.ok, "a failed drill", drill)
    if harm != "second torn":
        expect(inspection.json["refusal"], "an inspection that says so", inspection)


def test_a_recovery_without_the_second_admits_a_loss(site):
    service, backup, _ = backup_of_two(site)
    open_segment(backup).unlink()
    (backup / "reach").unlink()
    (backup / "contents").unlink()
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(recovery.ok and "loss_accepted" in recovery.json["completeness"], "a loss", recovery)
