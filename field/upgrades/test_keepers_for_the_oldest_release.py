"""A service from 0.1.0 is upgraded, and then given keepers."""

import shutil

from rigs.outages import WATCH
from rigs.service import KEEPERS, LONG, expect, kedge, release, require, within


def test_keepers_are_refused_until_the_recovery_that_the_refusal_asks_for(site):
    with release("0.1.0"):
        service = site.service()
        service.pay(10)
        service.stop()
    service.start()
    is_upgraded = within(LONG, lambda: service.status("replica1").get("storage_format") == 4)
    require(is_upgraded, "the format stays old")
    service.prepare(*KEEPERS)
    service.start(*KEEPERS)
    added = kedge("keeper", "add", *KEEPERS, "--dir", service.office, "--timeout", WATCH)
    expect(not added.ok and added.names("kedge recover"), "the way to keepers", added)

    require((recovery := service.recover()).ok, recovery)
    for name in KEEPERS:
        shutil.copy(service.office / "service.pem", service.node(name) / "service.pem")
    service.operate("keeper", "add", *KEEPERS, "--timeout", LONG)
    service.pay(1)
