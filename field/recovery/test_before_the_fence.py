"""What would defeat a recovery, or merely seems to, is told apart before anything is stopped."""

import os
import shutil
import subprocess

import pytest

from rigs.network import private_network
from rigs.operators import await_archive, code, is_lossless, kept, settle, warnings
from rigs.outages import repeat_until_done
from rigs.rivals import archived_service
from rigs.service import THREE, expect, open_segment


@pytest.mark.parametrize("secret", ["service.pem", "service-*.key"])
def test_a_mounted_secret_makes_no_recovery_close_the_service(site, secret):
    if os.geteuid() != 0:
        pytest.skip("a mount needs root")
    service = site.service()
    file = next(service.node("replica2").glob(secret))
    subprocess.run(["mount", "--bind", "-o", "ro", file, file], check=True)
    site.callback(subprocess.run, ["umount", "-l", file], check=True)
    for flags in (["--dry-run"], []):
        recovery = service.recover(*flags)
        is_told = code(recovery) == "storage_failed" and recovery.names(file.name)
        expect(is_told, "a refusal that names the file", recovery)
    service.pay(1)


def test_an_overwritten_archive_is_not_taken_for_an_empty_or_a_whole_one(site):
    service = archived_service(site, 3500)
    backup = service.back_up(site.dir / "backup")
    min(backup.glob("ledger/*.segment")).unlink()
    service.kill()
    for path in filter(lambda it: it.is_file(), (site.dir / "store").rglob("*")):
        path.write_bytes(os.urandom(path.stat().st_size))
    service.restore(backup)
    recovery = service.recover_as_advised("--dry-run")
    expect(code(recovery) == "archive_unread", "archive_unread", recovery)
    recovery = service.recover_as_advised("--dry-run", "--without-archive")
    expect("history_incomplete" in warnings(recovery), "the missing seqnos", recovery.text)


@pytest.mark.parametrize("arrives", ["uploaded", "copied in"])
def test_a_recovery_that_was_practised_on_a_copy_costs_the_service_nothing(isolated_site, arrives):
    site = isolated_site
    service = archived_service(site, 1500)
    service.stop()
    clone = site.machines(shutil.copytree(service.office, site.dir / "clone"), service.names)
    clone.ports = service.ports
    if arrives == "copied in":
        shutil.copytree(site.dir / "store", site.dir / "real")
    with private_network():
        clone.start(flags=["--hold"])
        repeat_until_done(clone.recover)
        await_archive(clone)
        clone.kill()
    if arrives == "copied in":
        shutil.rmtree(site.dir / "store")
        shutil.move(site.dir / "real", site.dir / "store")
        shutil.copy(open_segment(clone.data(THREE[0])), site.dir / "store/ledger")
    service.start()
    service.pay(10)
    settle(service)
    recovery = service.recover()
    expect(is_lossless(recovery), "nothing lost", recovery)
    assert kept(service) == service.paid
