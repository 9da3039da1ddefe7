"""The archive stands in for a leaver's disk only where a newcomer has found the history in it."""

import subprocess

import pytest

from rigs.archives import archived_service, pay_into_archive
from rigs.service import LONG, expect, program, require, sealed_ends, within


@pytest.mark.parametrize("settings", [{}, {"disk_budget": "1GB"}], ids=["plain", "budget"])
def test_no_replica_leaves_on_the_strength_of_a_lost_archive(site, settings):
    service, archive = archived_service(site, names=["replica1"], snapshot_every=250, **settings)
    pay_into_archive(service, 2000)
    require(within(LONG, lambda: service.status("replica1").get("history_complete")), "history")
    archive.rename(site.dir / "lost")
    require(within(LONG, lambda: service.status("replica1").get("archive_failing")), "no alarm")
    service.prepare("replica2")
    # The newcomer cannot store this one for now, as if the link were slow.
    segment = sorted(service.data("replica1").glob("ledger/*.segment"))[1]
    obstacle = service.data("replica2") / "ledger" / segment.name
    obstacle.mkdir(parents=True)
    service.start("replica2")
    words = ("replica", "replace", "replica1", "replica2", "--dir", service.office)
    replacing = subprocess.Popen([program(), *words, "--timeout", "600"], stdout=subprocess.DEVNULL)
    site.callback(lambda: (replacing.kill(), replacing.wait()))

    require(within(LONG, lambda: "replica2" in service.status("replica2").get("voters", [])), "add")
    has_left = within(8, lambda: not service.is_running("replica1"))
    expect(not has_left, "replica1 to stay", "its exit")
    obstacle.rmdir()
    assert replacing.wait(LONG) == 0
    assert within(LONG, lambda: not service.is_running("replica1"))
    assert sealed_ends(service.data("replica1")) <= sealed_ends(service.data("replica2"))
