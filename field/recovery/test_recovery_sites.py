"""A recovery of a working service leaves it working."""

from rigs.service import THREE, expect


def test_a_replica_that_is_cut_off_from_its_peers_makes_no_recovery_close_the_service(
    isolated_site,
):
    service = isolated_site.service()
    isolated_site.network.cut(service.ports_of("replica3"), service.ports_of(*THREE[:2]))
    service.pay(10)
    recovery = service.recover()
    expect(service.try_to_pay(seconds=5), "payments under either identity", recovery)
