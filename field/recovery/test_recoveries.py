"""What goes wrong around a recovery, and with the archive."""

import shutil

import pytest

from rigs.service import expect, require, sealed_ends, within


def test_cursor_beyond_an_accepted_loss(site):
    """A bank that has read further than the recovered ledger reaches must be able to tell."""
    service = site.service()
    service.pay(500)
    backup = service.back_up(site.dir / "backup")
    service.pay(2000)
    cursor = service.seqno + 1
    nothing_new = service.ask(f"/v1/transactions?from={cursor}")
    service.restore(backup)
    require(service.recover_as_advised().ok and service.balance() == 500, "no loss was accepted")
    answer = service.ask(f"/v1/transactions?from={cursor}")
    service.pay(2500)
    expect(
        answer != nothing_new,
        "an error, or a page that differs from 'nothing new', for a cursor beyond the ledger's end",
        f"{answer} as before the loss; the reader then saw "
        f"{service.payments_from(cursor)[0]} of 2500 new payments",
    )


def test_archive_ahead_of_the_backup(site):
    """With every disk lost, signed segments that only the archive has must not be overlooked."""
    archive = site.dir / "archive"
    archive.mkdir()
    service = site.service(archive=archive)
    service.pay(1500)
    backup = service.back_up(site.dir / "backup")
    service.pay(4000)
    require(within(30, lambda: len(sealed_ends(archive)) >= 5), "the archive did not fill")
    end = max(sealed_ends(archive))
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(
        recovery.json.get("seqno", 0) >= end or recovery.names(end),
        f"a recovery up to the archive's seqno {end}, or a refusal that names it",
        recovery,
    )


@pytest.mark.parametrize("is_last_resort", [False, True], ids=["plain", "the last resort"])
def test_restore_drill_beside_production(site, is_last_resort):
    """Practising a restore on spare machines must not end the service that the backup is from."""
    production = site.service()
    production.pay(1500)
    backup = production.back_up(site.dir / "backup")
    drill = site.machines(site.dir / "drill", ["drill1", "drill2", "drill3"])
    shutil.copytree(production.office, drill.office, ignore=shutil.ignore_patterns("nodes"))
    settings = drill.office / "operator.toml"
    settings.write_text(settings.read_text().partition("[[replicas]]")[0] + "replicas = []\n")
    drill.init("--add")
    drill.restore(backup)
    drill.needs_last_resort = is_last_resort
    recovery = drill.recover_as_advised("--onto", ",".join(drill.replicas))
    expect(
        production.try_to_pay(seconds=5),
        "production to keep taking payments, as the drill's settings held none of its addresses",
        f"production {production.status('replica1').get('state')} after the drill's {recovery}",
    )


def test_archive_mounted_late(site):
    """Replicas under a disk budget must not take a bare mount point for their archive."""
    archive, share = site.dir / "archive", site.dir / "share"
    archive.mkdir()
    service = site.service(archive=archive, disk_budget="150kB")
    service.pay(2500)
    require(within(30, lambda: len(sealed_ends(archive)) >= 2), "the archive did not fill")
    service.stop()
    archive.rename(share)
    archive.mkdir()
    service.start()
    if not service.opens(15):
        log = service.log("replica1")
        return expect(str(archive) in log, "a service, or a refusal naming the archive", log[-400:])
    service.pay(4000)

    def only_in_the_mount_point():
        held = [sealed_ends(folder) for folder in (share, *map(service.data, service.names))]
        return sealed_ends(archive).difference(*held)

    within(25, only_in_the_mount_point)
    archive.rename(site.dir / "covered")
    share.rename(archive)
    complete = [service.status(name).get("history_complete") for name in service.names]
    count, status = service.payments_from(1, seconds=15)
    expect(
        count == service.paid,
        f"all {service.paid} payments to be readable once the archive is mounted",
        f"{count} and then HTTP {status}; before that read, history_complete was {complete}",
    )


def test_recovery_from_a_read_only_folder(site):
    """A recovery that cannot save its certificate must find that out before it ends the service."""
    service = site.service()
    service.pay(500)
    service.identity.chmod(0o444)
    service.office.chmod(0o555)
    recovery = service.recover(obey_modes=True)
    service.office.chmod(0o755)
    expect(
        service.try_to_pay(seconds=5),
        "a refusal that leaves the service open",
        f"a service that is {service.status('replica1').get('state')} after {recovery}",
    )
