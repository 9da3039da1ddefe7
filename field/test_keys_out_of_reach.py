"""A service key on a machine that nobody can reach stays there, and signs as it always did."""

import shutil

from operators import settle
from outages import WATCH, lose, replicas
from rig import THREE, expect, known_issue, require, within
from test_ended_identities import answering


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


@known_issue("a retired service key fools a caller that reaches no true node")
def test_a_retired_key_is_not_believed_by_a_bank_that_missed_the_recovery(site):
    service = site.service()
    service.pay(10)
    settle(service)
    service.stop()
    for name in THREE:
        shutil.copytree(service.node(name), site.dir / name)
    service.start()
    old = shutil.copy(service.identity, site.dir / "old.pem")
    require((recovery := service.recover()).ok, recovery)
    service.pay(10)
    service.kill()
    for name in THREE:
        shutil.rmtree(service.node(name))
        (site.dir / name).rename(service.node(name))
    service.start()
    service.identity = old
    stale = within(WATCH, lambda: answering(service))
    expect(not stale, "no answer under the retired key", stale)
