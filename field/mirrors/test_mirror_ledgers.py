"""Without keepers a mirror keeps a bounded ledger with no gap. With keepers it keeps none."""

import shutil

from rigs.losses import lost
from rigs.mirrors import (
    NO_ROOM,
    await_mirror,
    await_saved,
    await_whole,
    expect_all_kept,
    expect_all_readable,
    lose_replicas,
    mirrored,
    set_budget,
    without_the_mirror,
)
from rigs.operators import settle
from rigs.service import KEEPERS, LONG, THREE, expect, kedge, require, sealed_ends, within


def test_what_lies_between_a_backup_and_a_mirrors_log_can_be_read(site):
    service, backup = mirrored(site), site.dir / "backup"
    service.pay(500)
    settle(service)
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    without_the_mirror(service, 3000, budget=None)
    service.pay(100)
    await_whole(service)
    lose_replicas(service)
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    expect_all_readable(service)


def test_a_child_takes_what_it_missed_from_its_parent(site):
    *parents, child = (f"mirror{number}" for number in range(1, 6))
    service = site.service(names=[*THREE, *parents, child])
    service.stop(child)
    service.pay(3500)
    require(within(LONG, lambda: service.snapshot_seqno("mirror1") > 2000), "no snapshot")
    service.start(child)
    await_whole(service, child)
    service.kill(*parents)
    lose_replicas(service)
    expect_all_readable(service)


def test_a_child_gets_what_its_parent_had_no_room_for(site):
    *parents, child = (f"mirror{number}" for number in range(1, 6))
    service = site.service(names=[*THREE, *parents, child])
    service.stop(child, *parents)
    for name in parents:
        set_budget(service, name, NO_ROOM)
    service.start(*parents)
    service.pay(3500)
    for name in parents:
        await_whole(service, name)

    def are_trimmed():
        return all(end > 2500 for name in parents for end in sealed_ends(service.data(name)))

    require(within(LONG, are_trimmed), "the parents exceed their budgets")
    service.start(child)
    await_whole(service, child)
    service.kill(*parents)
    lose_replicas(service)
    expect_all_readable(service)


def test_a_mirror_says_so_while_it_cannot_replace_a_segment(site):
    service = mirrored(site)
    service.pay(2500)
    await_saved(service, 2000)
    await_whole(service)
    service.kill(*THREE)
    (first := min(service.data("mirror1").glob("ledger/*.segment"))).unlink()

    def alarms():
        return service.status("mirror1").get("alarms")

    expect(within(LONG, lambda: "cannot replace" in str(alarms())), "an alarm", alarms())
    service.start(*THREE)
    expect(within(LONG, lambda: first.exists() and alarms() == []), "the segment", alarms())


def test_a_mirror_stays_within_its_budget_and_still_has_the_balances(site):
    service = mirrored(site, snapshot_every=250)
    data = service.data("mirror1")
    without_the_mirror(service, 1000, budget="1MiB")
    service.pay(4000)
    await_whole(service)
    # A segment counts for a quarter of a MiB at least.
    expect(within(LONG, lambda: len(sealed_ends(data)) == 4), "four segments", sealed_ends(data))
    lose_replicas(service)
    assert expect_all_kept(service).names("history_incomplete")


def test_a_mirror_gives_up_its_ledger_once_the_service_has_keepers(site):
    service = mirrored(site)
    data = service.data("mirror1")
    service.pay(2500)
    await_whole(service)
    service.prepare(*KEEPERS[:3])
    service.start(*KEEPERS[:3])
    service.operate("keeper", "add", *KEEPERS[:3], "--timeout", LONG)
    service.pay(1500)
    await_mirror(service)
    is_cache = within(LONG, lambda: not any(data.glob("ledger/*")) and lost(data)[0].ok)
    expect(is_cache, "no ledger, and nothing lost", (list(data.glob("*/*")), lost(data)[0]))
    assert service.status("mirror1")["alarms"] == []
