"""A machine that was prepared as a replica, and got no seat in a recovery."""

import shutil

import pytest

from rigs.service import LONG, THREE, empty, expect, require, within


@pytest.mark.parametrize("holder", ["replica1", "replica4"])
def test_a_new_machine_that_a_loss_left_without_a_seat_can_be_added(site, holder):
    service = site.service(snapshot_every=500)
    service.pay(2100)
    backup = service.back_up(site.dir / "backup")
    service.kill()
    service.lose_keepers()
    for name in THREE:
        empty(service.data(name))
    service.prepare("replica4")
    shutil.copytree(backup, service.data(holder), dirs_exist_ok=True)
    service.start()
    require((recovery := service.recover_as_advised("--onto", ",".join(THREE))).ok, recovery)
    own, newest = service.node("replica4") / "service.pem", service.identity.read_text()
    expect(within(LONG, lambda: own.read_text() == newest), "the new certificate", "the old")
    whole = within(LONG, lambda: all(service.status(it).get("history_complete") for it in THREE))
    expect(whole, "the backup's history on every replica", service.status("replica1"))
    service.operate("replica", "add", "replica4")
    service.pay(1)
    expect(service.opens(LONG), "four open replicas", service.status("replica4"))
