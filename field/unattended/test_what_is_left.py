"""Whatever made the identity, the operator's folder reopens any backup or archive whole."""

import re
import shutil

import pytest

from rigs.archives import pay_into_archive
from rigs.descriptions import apply, strike
from rigs.disasters import destroy
from rigs.operators import CLEAN, copy_office, kept, loss_after
from rigs.service import LONG, THREE, expect, kedge, require, within
from rigs.unattended import SPARES, pay_as_bank, standing_by


def recover_unattended(service):
    destroy(service, *THREE)
    pay_as_bank(service)


def replace_a_keeper(service, old, new):
    service.prepare(new)
    strike(service, old)
    service.start(new)
    require((applied := apply(service)).ok, applied)
    destroy(service, old)
    del service.ports[old]


def backed_up(site, service, name):
    def has_all():
        made = kedge("backup", "--data", service.data(name), "--to", site.dir / "backup")
        return made.ok and made.json["seqno"] >= service.seqno

    require(within(LONG, has_all), "no backup")
    return site.dir / "backup"


def lose_every_disk(service, backup=None):
    service.lose_keepers()
    destroy(service, *service.names)
    service.prepare(*CLEAN)
    if backup:
        shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start(*CLEAN)


def expect_all(service, recovery, paid):
    expect(recovery.ok, "a recovery", recovery)
    service.identity = service.office / "service.pem"
    expect(kept(service) == paid, f"{paid} payments", kept(service))


@pytest.mark.parametrize("source", ["archive", "backup"])
def test_files_lead_on_from_the_certificate_that_the_operators_have(site, source):
    (archive := site.dir / "archive").mkdir()
    service = standing_by(site, **({"archive": archive} if source == "archive" else {}))
    office = copy_office(service, "copy")
    replace_a_keeper(service, "keeper1", "keeper6")
    pay_as_bank(service)
    require(service.opens(LONG), "the nodes are not all current")
    recover_unattended(service)
    service.pay(1200)
    if source == "archive":
        pay_into_archive(service, 1)
    backup = backed_up(site, service, SPARES[0]) if source == "backup" else None
    service.kill()
    for path in service.office.glob("service.*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copy(office / "service.pem", service.office)
    lose_every_disk(service, backup)

    place = ("--data", backup) if backup else ("--archive", archive)
    drill = kedge("rehearse", *place, "--identity", service.office / "service.pem")
    expect(drill.ok and drill.json["seqno"] >= service.seqno, "a drill of it all", drill)
    expect_all(service, service.recover_as_advised(), service.paid)


def test_a_backup_from_before_a_change_of_keepers_opens(site):
    service = standing_by(site)
    service.pay(1200)
    backup = backed_up(site, service, THREE[0])
    replace_a_keeper(service, "keeper1", "keeper6")
    lose_every_disk(service, backup)
    expect_all(service, service.recover_as_advised(), service.paid)


@pytest.mark.parametrize("command", ["status", "directory"])
def test_a_command_that_follows_keeps_the_way_to_earlier_backups(site, command):
    service = standing_by(site)
    service.pay(1200)
    seqno = service.seqno
    service.pay(1)  # Only a later block shows a backup that those were committed.
    backup, paid = backed_up(site, service, THREE[0]), service.paid
    recover_unattended(service)
    held = (service.office / "service.pem").read_bytes()

    def has_followed():
        kedge(command, "--dir", service.office)
        return (service.office / "service.pem").read_bytes() != held

    require(within(LONG, has_followed), "the folder has not followed")
    shutil.rmtree(service.office / "service.opening", ignore_errors=True)
    lose_every_disk(service, backup)

    refused = service.recover_as_advised()
    earlier = re.search(r"--identity (\S+\.pem)", refused.text)
    expect(earlier, "the earlier certificate", refused)
    recovery = service.recover_as_advised("--identity", earlier[1])
    expect_all(service, recovery, paid)
    expect(loss_after(recovery) >= seqno, f"no loss before seqno {seqno}", recovery)
