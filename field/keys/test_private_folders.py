"""Folders of payments that the commands make on the operator's machine."""

import os

import pytest

from rigs.service import LONG, expect, kedge, require


@pytest.fixture(autouse=True)
def usual_umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def expect_private(folder):
    require(any(folder.rglob("*.segment")), f"{folder} has no segment")
    mode = folder.stat().st_mode
    expect(mode & 0o077 == 0, f"only its owner to enter {folder.name}", oct(mode))


def last_resort(service):
    """Only it leaves an opening in the office."""
    service.lose_keepers()
    require((recovery := service.recover_as_advised()).ok, recovery)


def test_the_opening_that_a_recovery_keeps(site):
    service = site.service()
    service.pay(1500)
    last_resort(service)
    expect_private(service.office / "service.opening")


def test_an_opening_that_was_readable_by_all(service):
    (opening := service.office / "service.opening").mkdir(0o705)
    service.pay(1)
    last_resort(service)
    expect_private(opening)


def test_the_archive_of_a_cluster_that_opens_from_a_history(site):
    history, office = site.dir / "history", site.dir / "office"
    shape = ("--size", "300KB", "--accounts", 50, "--snapshot-every", 500)
    require(kedge("synth", *shape, "--dir", history).ok, "no history was made")
    site.callback(kedge, "cluster", "down", "--dir", office)
    source = ("--from", history / "data", "--identity", history / "service.pem")
    done = kedge("cluster", "up", "--replicas", 1, *source, "--dir", office)
    require(done.ok, done)
    expect_private(office / "archive")
    (office / "archive").chmod(0o705)
    require(kedge("cluster", "up", "--dir", office).ok, "it did not come up again")
    expect_private(office / "archive")


def test_an_opening_that_was_readable_by_all_waits_for_no_recovery(service):
    service.pay(1)
    last_resort(service)
    (opening := service.office / "service.opening").chmod(0o705)
    service.operate("directory", "--timeout", LONG)
    expect_private(opening)


def test_a_backup_into_a_folder_that_was_readable_by_all(site):
    service, backup = site.service(), site.dir / "backup"
    service.pay(1500)
    backup.mkdir(0o755)
    done = kedge("backup", "--data", service.data(service.leader()), "--to", backup)
    require(done.ok and any(backup.glob("ledger/*.segment")), done)
    modes = {name: (backup / name).stat().st_mode & 0o007 for name in ("ledger", "snapshots")}
    expect(not any(modes.values()), "no stranger to enter them", modes)
