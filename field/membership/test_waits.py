"""A command that waits ends, or says what it waits for."""

import subprocess

from rigs.archives import archived_service, pay_into_archive
from rigs.operators import code
from rigs.service import LONG, THREE, expect, kedge, program, require, sealed_ends, within


def test_adding_a_replica_that_does_not_run_ends_and_can_be_repeated(site):
    service = site.service(names=["replica1"])
    service.prepare("replica2")

    def gives_up():
        added = kedge("replica", "add", "replica2", "--dir", service.office, "--timeout", 3)
        return code(added) == "catching_up" and added.names("replica2 does not answer")

    expect(within(LONG, gives_up), "a refusal that names the newcomer", "none")
    service.start("replica2")
    service.operate("replica", "add", "replica2", "--timeout", LONG)


def test_a_removal_that_waits_for_the_archive_names_it(site):
    names = (*THREE, "replica4")
    service, archive = archived_service(site, names=names, snapshot_every=250, disk_budget="1kB")
    pay_into_archive(service, 3000)

    def has_dropped(name):
        return min(sealed_ends(archive), default=0) < min(
            sealed_ends(service.data(name)), default=0
        )

    require(within(LONG, lambda: sealed_ends(archive) and all(map(has_dropped, names))), "no drop")
    archive.rename(site.dir / "away")
    alarms = within(LONG, lambda: all(service.status(it).get("archive_failing") for it in names))
    require(alarms, "no alarm")
    service.kill("replica4")
    words = "replica", "remove", "replica4", "--dir", service.office, "--timeout", str(LONG)
    with (said := site.dir / "said").open("w") as file:
        removing = subprocess.Popen([program(), *words], stdout=file, stderr=file)
    site.callback(lambda: (removing.kill(), removing.wait()))
    is_named = within(LONG, lambda: "archive is failing" in said.read_text())
    expect(is_named, "word of the archive", said.read_text())
