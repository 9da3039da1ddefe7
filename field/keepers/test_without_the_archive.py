"""Keepers need no archive to count again."""

from rigs.disasters import kept_service
from rigs.operators import settle
from rigs.outages import WATCH
from rigs.service import KEEPERS, LONG, THREE, expect, require, sealed_ends, within


def test_keepers_that_were_long_away_wake_with_the_rest_after_a_power_cut(site):
    def has_dropped(name):
        return min(sealed_ends(service.data(name)), default=0) > 1500

    archive, away, others = site.dir / "archive", KEEPERS[:2], (*THREE, *KEEPERS[2:])
    service = kept_service(site, snapshot_every=250, archive=archive, disk_budget="1kB")
    service.pay(307)
    settle(service)
    service.stop(*away)
    service.pay(3000)
    require(within(LONG, lambda: all(map(has_dropped, others))), "nothing was dropped")
    service.kill(*others)
    archive.rename(site.dir / "gone")
    service.start()
    expect(service.try_to_pay(seconds=WATCH), "a payment", service.status("keeper3").get("message"))
