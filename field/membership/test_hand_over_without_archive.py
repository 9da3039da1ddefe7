"""The archive stands in for a leaver's disk only where a newcomer has found the history in it."""

import shutil
import subprocess

import pytest

from rigs.archives import archived_service, pay_into_archive
from rigs.service import LONG, THREE, expect, program, require, sealed_ends, within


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


def test_a_replica_with_nothing_to_hand_over_leaves_while_the_archive_is_away(site):
    names = (*THREE, "replica4")
    service, archive = archived_service(site, names=names, snapshot_every=250, disk_budget="1kB")
    pay_into_archive(service, 3000)
    sealed = sealed_ends(archive)

    def has_nothing_to_hand_over():
        *others, own = [sealed_ends(service.data(name)) for name in names]
        return all(sealed - theirs and own <= theirs for theirs in others)

    def archive_goes_away_then():
        if not has_nothing_to_hand_over():
            return False
        away = archive.rename(site.dir / "away")
        alarms = within(LONG, lambda: all(service.status(n).get("archive_failing") for n in names))
        require(alarms, "no alarm")
        # Some may have dropped another segment meanwhile, which the leaver would rightly stay for.
        if has_nothing_to_hand_over():
            return True
        shutil.rmtree(archive, ignore_errors=True)
        away.rename(archive)
        return False

    require(within(LONG, archive_goes_away_then), "the disks differ")
    words = ("replica", "remove", "replica4", "--dir", service.office)
    removing = subprocess.Popen([program(), *words, "--timeout", "600"], stdout=subprocess.DEVNULL)
    site.callback(lambda: (removing.kill(), removing.wait()))
    within(LONG, lambda: removing.poll() is not None)
    expect(removing.poll() == 0, "the removal", removing.poll())
