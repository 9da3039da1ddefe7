"""The service reopens by itself when its replicas are lost, and loses nothing."""

from signal import SIGCONT, SIGSTOP

from rigs.keepers import payment
from rigs.service import KEEPERS, LONG, THREE, empty, within
from rigs.unattended import SPARES, await_spares, has_alarm, pay_as_bank, roles, standing_by


def test_the_spares_take_over_and_the_replicas_that_return_survive_a_second_disaster(site):
    service = standing_by(site)
    service.kill(*THREE)
    pay_as_bank(service)
    assert roles(service) == (set(SPARES), set(THREE))
    assert within(LONG, lambda: has_alarm(service, "below full strength"))

    empty(service.data("replica3"))
    service.start(*THREE)
    await_spares(service, THREE)
    assert within(LONG, lambda: service.alarms() == []), service.alarms()

    service.kill(*SPARES)
    pay_as_bank(service)
    assert roles(service) == (set(THREE), set(SPARES))
    assert service.balance() == service.paid


def test_replicas_that_were_only_out_of_reach_rejoin_as_spares_and_erase_their_key(site):
    service = standing_by(site)
    away = ("replica1", "replica2")
    service.signal(SIGSTOP, *away)
    pay_as_bank(service)
    replicas, _ = roles(service)
    assert len(replicas) == 3 and replicas - set(SPARES) == {"replica3"}

    service.signal(SIGCONT, *away)
    pay_as_bank(service)
    await_spares(service, away)
    assert [key for name in away for key in service.node(name).glob("service-*.key")] == []
    assert service.balance() == service.paid


def test_too_few_nodes_fence_nothing_and_an_empty_one_is_enough_to_make_three(site):
    service = standing_by(site)
    service.kill(*THREE, "spare3")
    assert within(LONG, lambda: has_alarm(service, "hears only spare1 and spare2"))
    assert not any(service.status(name).get("keeper", {}).get("fenced") for name in KEEPERS)

    empty(service.data("spare3"))
    service.start("spare3")
    pay_as_bank(service)
    assert roles(service)[0] == set(SPARES) and service.balance() == service.paid
    assert within(LONG, lambda: not has_alarm(service, "keeps trying"))


def test_replicas_that_are_cut_off_together_acknowledge_nothing_and_rejoin(isolated_site):
    service, network = standing_by(isolated_site), isolated_site.network
    network.cut(service.ports_of(*THREE), service.ports_of(*SPARES, *KEEPERS))
    request = payment("in-flight")
    assert service.call("replica1", "/v1/payments", request)[0] != 200
    pay_as_bank(service)

    network.heal()
    await_spares(service, THREE)
    status, reply = service.ask("/v1/payments", request, seconds=LONG)
    assert status == 200 and reply["results"][0]["seqno"] > service.seqno
    assert service.balance() == service.paid + 1
    assert within(LONG, lambda: service.alarms() == []), service.alarms()
