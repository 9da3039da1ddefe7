"""The rig's cuts do what the tests that use them assume."""

from rigs.service import LONG, THREE, within


def test_a_replica_that_is_cut_off_hears_nothing_until_the_cut_heals(isolated_site):
    service, network = isolated_site.service(), isolated_site.network
    alone = next(name for name in THREE if name != service.leader())
    network.cut(service.ports_of(alone), service.ports_of(*set(THREE) - {alone}))
    service.pay(10)
    assert service.status(alone)["commit"] < service.seqno
    network.heal()
    assert within(LONG, lambda: service.is_current(alone))
