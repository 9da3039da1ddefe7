"""Disks can be replaced in a service whose history has a hole, and nothing more is lost by it."""

import pytest

from rigs.bank_programs import image_of
from rigs.gaps import expect_kept, make_hole
from rigs.operators import await_evidence
from rigs.service import LONG, THREE, empty, expect, require, sealed_ends, within


@pytest.mark.parametrize("hole", [range(5500), range(3000, 5500)], ids=["first", "in the middle"])
def test_every_disk_is_replaced_in_turn(site, hole):
    service = site.service()
    service.pay(6700)
    await_evidence(service, *THREE)
    make_hole(backup := image_of(service, site.dir / "backup"), hole)
    service.restore(backup)
    expect_kept(service, service.recover_as_advised(), service.paid)
    require(within(LONG, lambda: all(map(service.is_current, THREE))), "not open")
    held = set().union(*(sealed_ends(service.data(name)) for name in THREE))
    require(sealed_ends(backup) <= held, "the backup's segments have gone")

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
