"""A service key on a machine that nobody can reach stays there, and signs until a recovery."""

from rigs.operators import settle
from rigs.outages import lose, replicas
from rigs.service import expect, require


def test_a_recovery_retires_the_key_of_a_replica_that_was_removed_while_it_was_down(site):
    service = site.service(names=replicas(5))
    lose(service, "replica5")
    service.operate("replica", "remove", "replica5")
    require(service.recover().json.get("followed"), "no recovery that banks follow")
    service.pay(1)
    settle(service, "replica1")

    def keys(name):
        return {path.name for path in service.node(name).glob("service-*.key")}

    require(keys("replica1"), "no replica has a key")
    expect(not keys("replica5") & keys("replica1"), "another key in use", keys("replica5"))
