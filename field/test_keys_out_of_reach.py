"""A service key on a machine that nobody can reach stays there, and signs as it always did."""

from outages import lose, replicas
from rig import expect, known_issue, require


@known_issue("a replica that is removed while it is down keeps the current service key")
def test_a_replica_that_is_removed_while_it_is_down_is_left_no_key_of_the_service(site):
    service = site.service(names=replicas(5))
    lose(service, "replica5")
    service.operate("replica", "remove", "replica5")
    service.pay(1)

    def keys(name):
        return {path.name for path in service.node(name).glob("service-*.key")}

    require(keys("replica1"), "no replica has a key")
    expect(not keys("replica5") & keys("replica1"), "another key in use", keys("replica5"))
