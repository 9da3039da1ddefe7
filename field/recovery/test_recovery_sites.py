"""A recovery of a working service leaves it working, in as many sites."""

from rigs.operators import settle, warnings
from rigs.service import LONG, THREE, expect, require


def test_a_needed_site_that_has_only_spares_stays_needed(site):
    names = dict.fromkeys(THREE, "main") | {"spare1": "standby"}
    service = site.service(names=names, sites_needed=2)
    service.pay(10)
    settle(service)
    require((recovery := service.recover()).ok, recovery)
    needed = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["sites_needed"]
    assert needed == 2 or "sites_lowered" in warnings(recovery)
    expect(needed == 2, "two sites", needed)


def test_a_replica_that_is_cut_off_from_its_peers_makes_no_recovery_close_the_service(
    isolated_site,
):
    service = isolated_site.service()
    isolated_site.network.cut(service.ports_of("replica3"), service.ports_of(*THREE[:2]))
    service.pay(10)
    recovery = service.recover()
    expect(service.try_to_pay(seconds=5), "payments under either identity", recovery)
