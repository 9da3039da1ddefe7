"""The archive holds elections that a rollback undid, at higher indexes than later payments."""

import shutil

import pytest

from rigs.disasters import kept_service, machine_images
from rigs.network import private_network
from rigs.operators import await_archive, await_signed, kept, settle, warnings
from rigs.outages import lose_disks
from rigs.service import LONG, THREE, expect, kedge, require, within


def restart_a_few_times(service):
    """Each restart adds entries, but no transaction, and each stop archives them."""
    for _ in range(4):
        require(service.opens(LONG), "the service did not reopen")
        service.stop(*THREE)
        service.start(*THREE)
    require(service.opens(LONG), "the service did not reopen")


@pytest.mark.parametrize("requests", [1, 4, 30])
def test_what_is_paid_after_images_of_a_quiet_ledger_is_found_in_the_archive(site, requests):
    archive = site.dir / "archive"
    service = kept_service(site, archive=archive)
    service.pay(5)
    settle(service)
    await_archive(service)
    put_back = machine_images(service, *THREE)
    restart_a_few_times(service)
    service.stop(*THREE)
    put_back()
    service.start(*THREE)
    for _ in range(requests):
        service.pay(3)
    settle(service)
    await_archive(service)
    service.kill()
    drill = service.offline("rehearse", archive)
    expect(drill.ok and drill.json["seqno"] >= service.seqno, f"seqno {service.seqno}", drill)
    audit = service.offline("audit", service.data("replica1"))
    expect(audit.ok, "a clean audit", audit)


def test_a_backup_of_the_undone_elections_is_refreshed(site):
    service, backup = kept_service(site), site.dir / "backup"
    words = "backup", "--data", service.data("replica1"), "--to", backup
    service.pay(5)
    settle(service)
    put_back = machine_images(service, *THREE)
    restart_a_few_times(service)
    service.stop(*THREE)
    require((first := kedge(*words)).ok, first)
    put_back()
    service.start(*THREE)
    service.pay(100)
    await_signed(service, "replica1")
    service.stop("replica1")
    expect((refresh := kedge(*words)).ok, "a refresh", refresh)
    assert service.offline("rehearse", backup).json["seqno"] >= service.seqno


def test_a_clones_payments_beneath_the_real_elections_stay_out(isolated_site):
    site, archive = isolated_site, isolated_site.dir / "archive"
    service = site.service(archive=archive)
    service.pay(5)
    settle(service)
    await_archive(service)
    service.kill()
    clone = site.machines(shutil.copytree(service.office, site.dir / "clone"), service.names)
    service.start()
    restart_a_few_times(service)
    clone.ports, clone.requests = service.ports, 100
    with private_network():
        clone.start()
        clone.pay(7, "TEST")
        await_archive(clone)
        clone.kill()
    is_noted = within(LONG, (archive / "kedge-archive-conflict").exists)
    expect(is_noted, "a note of the other history", service.alarms())
    service.lose_keepers()
    lose_disks(service, *THREE[1:])
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)
    assert "history_diverged" in warnings(recovery)
