"""Disks can be replaced in a service whose history has a hole, and nothing more is lost by it."""

import shutil

import pytest

from rigs.mirrors import (
    await_mirror,
    expect_all_kept,
    lose_replicas,
    mirrored,
    without_the_mirror,
)
from rigs.service import LONG, THREE, empty, expect, require, sealed_ends, within


@pytest.mark.parametrize("has_backup", [False, True])
def test_every_disk_is_replaced_in_turn(site, has_backup):
    """The backup's segments lie before the hole."""
    service = mirrored(site)
    service.pay(2500)
    require(within(LONG, lambda: len(sealed_ends(service.data("replica1"))) == 2), "not sealed")
    backup = service.back_up(site.dir / "backup")
    without_the_mirror(service, 3000)
    service.pay(1200)
    await_mirror(service)
    lose_replicas(service)
    if has_backup:
        shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    expect_all_kept(service)
    service.kill("mirror1")
    require(within(LONG, lambda: all(map(service.is_current, THREE))), "not open")
    held = set().union(*(sealed_ends(service.data(name)) for name in THREE))
    require(not has_backup or sealed_ends(backup) <= held, "the backup's segments have gone")

    for name in THREE:
        service.kill(name)
        empty(service.data(name))
        service.start(name)
        is_open = within(LONG, lambda name=name: service.is_current(name))
        expect(is_open, "`open`", service.status(name).get("message"))
        own = sealed_ends(service.data(name))
        expect(held <= own, f"all that others held: {held}", own)
    assert service.balance() == service.paid
    assert within(LONG, lambda: any("no good copy" in alarm for alarm in service.alarms()))
