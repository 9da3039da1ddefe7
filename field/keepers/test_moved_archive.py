"""A recovery through keepers reopens on machines that were given the archive's old place."""

import shutil

import pytest

from rigs.disasters import destroy, lose_everything
from rigs.failing_reads import ONCE, DiskReads
from rigs.operators import CLEAN, await_archive, copy_live_archive, set_archive, settle
from rigs.service import (
    KEEPERS,
    LONG,
    THREE,
    expect,
    kedge,
    require,
    sealed_ends,
    within,
)


def move_archive(service, place):
    service.stop()
    for name in service.names:
        set_archive(service.node(name) / "node.toml", place)
    service.start()


def test_the_alarm_of_missing_segments_leads_to_the_new_place(site):
    old, new = site.dir / "old", site.dir / "new"
    old.mkdir()
    service = site.service(names=[*THREE, *KEEPERS[:3]], archive=old, disk_budget="50KB")
    service.pay(2500)
    await_archive(service)
    copy_live_archive(old, new)
    move_archive(service, new)
    service.pay(8000)
    await_archive(service)
    require(within(LONG, (old / "kedge-archive-moved").exists), "no note")

    def have_dropped_segments():
        return all(len(sealed_ends(service.data(name))) < 3 for name in service.names)

    require(within(LONG, have_dropped_segments), "the disks keep all")
    lose_everything(service)
    require((recovery := service.recover()).ok, recovery)
    is_named = within(LONG, lambda: any(str(new) in alarm for alarm in service.alarms()))
    expect(is_named, "an alarm that names the new place", service.alarms())
    move_archive(service, new)
    assert service.payments_from(1, seconds=LONG)[0] == service.paid


def test_the_place_on_which_the_service_has_reopened_is_the_archive_again(site):
    old, new = site.dir / "old", site.dir / "new"
    service = site.service(names=[*THREE, *KEEPERS[:3]], archive=old)
    service.pay(7)
    await_archive(service)
    copy_live_archive(old, new)
    move_archive(service, new)
    service.pay(10)
    require(within(LONG, (old / "kedge-archive-moved").exists), "no note")
    lose_everything(service)
    require((recovery := service.recover()).ok, recovery)
    service.pay(100)
    await_archive(service)
    service.kill()
    drill = kedge("rehearse", "--archive", old, "--identity", service.identity)
    expect(drill.ok and drill.json["seqno"] >= service.seqno, f"seqno {service.seqno}", drill)


def test_a_seated_survivor_that_missed_the_move_does_not_hide_it(site):
    old, new, clean = site.dir / "old", site.dir / "new", CLEAN[:2]
    service = site.service(names=[*THREE, *KEEPERS[:3]], archive=old)
    service.pay(7)
    await_archive(service)
    copy_live_archive(old, new)
    for name in THREE[:2]:
        service.stop(name)
        set_archive(service.node(name) / "node.toml", new)
        service.start(name)
        require(service.opens(LONG), f"{name} is not back")
    require(within(LONG, (old / "kedge-archive-moved").exists), "no note")
    destroy(service, *THREE[:2])
    service.prepare(*clean)
    for name in clean:
        set_archive(service.node(name) / "node.toml", new)
    service.start(*clean)
    require((done := service.recover("--onto", ",".join([*clean, "replica3"]))).ok, done)
    service.pay(1)
    settle(service)
    service.stop("replica3")
    service.pay(100)
    service.kill()
    drill = kedge("rehearse", "--archive", old, "--identity", service.identity)
    expect(not drill.ok, "a refusal", drill)


@pytest.mark.parametrize("note", ["archive-was", "archives-left"])
def test_one_failed_read_does_not_keep_the_old_place_from_hearing_of_the_move(site, note):
    """The old place is out of reach until a later start, so only these notes remember it."""
    old, new = site.dir / "old", site.dir / "new"
    service = site.service(names=["replica1"], archive=old)
    service.pay(7)
    await_archive(service)
    service.stop()
    shutil.copytree(old, new)
    away, reads = old.rename(site.dir / "away"), DiskReads(site, service.data("replica1"))
    # The keepers would tell the old place too.
    for name in service.keepers:
        set_archive(service.node(name) / "node.toml", None)
    set_archive(service.node("replica1") / "node.toml", new)
    if note == "archives-left":
        service.start()
        service.pay(1)
        await_archive(service)
        service.stop()
    # A start reads the places that were left once to add to them, and once to tell them.
    reads.begin((ONCE, int(note == "archives-left"), f"open {service.data('replica1') / note}"))
    service.start()
    service.pay(1)
    await_archive(service)
    require(within(LONG, lambda: reads.times_met() > reads.fault[1]), "the read did not fail")
    away.rename(old)
    expect(within(LONG, (old / "kedge-archive-moved").exists), "a note in the old place", "none")
