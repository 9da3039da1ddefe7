"""A clone has written to the real archive."""

import re
import shutil

import pytest

from rigs.disasters import expect_nothing_lost
from rigs.network import private_network
from rigs.operators import (
    await_archive,
    await_evidence,
    kept,
    loss_after,
    settle,
    take_images,
    warnings,
)
from rigs.outages import lose_disks, lose_every_disk, repeat_until_done
from rigs.rivals import archived_service
from rigs.service import LONG, THREE, expect, kedge, known_issue, require, within


def after_a_clone(site, payments, real_payments=0):
    """The backup `first` is from when the clone was made."""
    store = site.dir / "store"
    store.mkdir()
    service = site.service(archive=store)
    service.pay(1500)
    await_evidence(service, *THREE)
    settle(service)
    await_archive(service)
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", site.dir / "first")
    service.kill()
    copy = shutil.copytree(service.office, site.dir / "clone")
    service.start()
    settle(service)
    service.pay(real_payments)
    settle(service)
    await_archive(service)
    clone = site.machines(copy, service.names)
    clone.ports, clone.requests = service.ports, 100
    with private_network():
        clone.start()
        clone.pay(payments, "TEST")
        require(within(LONG, (store / "kedge-archive-conflict").exists), "no note")
        clone.kill()
    return service


def test_the_real_archive_is_not_passed_over_for_an_older_backup(isolated_site):
    service, backup = after_a_clone(isolated_site, 1), isolated_site.dir / "backup"
    service.pay(1000)
    settle(service)
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    service.pay(2200)
    settle(service)
    await_archive(service)
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)


def test_a_clones_payments_stay_out_after_the_documented_remedy(isolated_site):
    service, store = after_a_clone(isolated_site, 200), isolated_site.dir / "store"
    done = kedge("archive", "init", "--archive", store, "--identity", service.identity)
    require(done.ok, done)
    within(20, lambda: not service.alarms())
    service.lose_keepers()
    lose_disks(service, *THREE[1:])
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)


def test_an_idle_clones_note_does_not_make_a_backup_beat_the_archive(isolated_site):
    service = after_a_clone(isolated_site, 0, real_payments=300)
    service.restore(isolated_site.dir / "first")
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)


def test_with_all_else_lost_the_loss_begins_before_a_clones_payments_and_a_floor_drops_them(
    isolated_site,
):
    service = after_a_clone(isolated_site, 200)
    real_end = max(service.status(name)["commit"] for name in THREE)
    lose_every_disk(service)
    offer = service.recover("--dry-run")
    last = offer.json["error"].get("last")
    expect(last and service.seqno <= last <= real_end, f"a loss after seqno {real_end}", offer.text)
    floor = re.search(rf"--floor ({last}:\w+)", offer.text)
    expect(floor, "the floor of the other side", offer.text)
    recovery = service.recover_as_advised("--floor", floor[1])
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)
    assert loss_after(recovery) == last
    service.pay(1)


@known_issue("with only the archive left, a clone's longer history is taken for the real one")
def test_with_all_else_lost_a_clones_payments_stay_out_unasked(isolated_site):
    service = after_a_clone(isolated_site, 200)
    lose_every_disk(service)
    recovery = service.recover_as_advised()
    require(recovery.ok and "history_diverged" in warnings(recovery), recovery.text)
    expect(kept(service) == service.paid, f"{service.paid} payments", kept(service))


def test_a_clone_in_the_archive_costs_a_recovery_through_keepers_nothing(isolated_site):
    service = after_a_clone(isolated_site, 200)
    expect_nothing_lost(service, service.recover())


@pytest.mark.parametrize("way_on", ["archive init", "--without-archive"])
def test_a_last_resort_with_every_disk_keeps_the_real_history_once_the_clone_is_disowned(
    isolated_site, way_on
):
    service, store = after_a_clone(isolated_site, 200), isolated_site.dir / "store"
    service.lose_keepers()
    if way_on == "archive init":
        disown(service, store)
    recovery = service.recover_as_advised(*[way_on] * way_on.startswith("--"))
    expect(recovery.ok and loss_after(recovery) >= service.seqno, "no earlier loss", recovery)
    assert kept(service) == service.paid


def disown(service, store):
    require(kedge("archive", "init", "--archive", store, "--identity", service.identity).ok, "init")


def test_a_clones_own_recovery_is_disowned_with_it(isolated_site):
    service, store = archived_service(isolated_site, 100), isolated_site.dir / "store"
    service.kill()
    copy = shutil.copytree(service.office, store.with_name("clone"))
    clone = isolated_site.machines(copy, service.names)
    clone.ports = service.ports
    clone.start()
    repeat_until_done(clone.recover)
    require(within(LONG, lambda: clone.status(THREE[0]).get("opening_archived")), "no opening")
    clone.kill()
    for notice in store.glob("kedge-archive-ended-*"):
        notice.unlink()
    service.start()
    require(within(LONG, (store / "kedge-archive-conflict").exists), "no note")
    disown(service, store)
    service.pay(100)
    settle(service)
    await_archive(service)
    expect_nothing_lost(service, service.recover())


def test_the_archive_is_still_heard_after_a_clone_was_disowned(isolated_site):
    service = after_a_clone(isolated_site, 5)
    disown(service, isolated_site.dir / "store")
    service.pay(1500)
    await_evidence(service, *THREE)
    settle(service)
    await_archive(service)
    service.kill()
    put_back = take_images(service, *THREE)
    service.start()
    service.pay(300)
    settle(service)
    await_archive(service)
    service.kill()
    put_back()
    service.lose_keepers()
    for name in THREE:
        (service.node(name) / "marks").unlink(missing_ok=True)
    service.start(flags=["--hold"])
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)
