"""Payments need a majority of the keepers, and no more than that."""

from signal import SIGSTOP

from rigs.keepers import ALL, counts, heard, holders, paying, payment, says
from rigs.service import KEEPERS, LONG, THREE, within


def test_two_keepers_may_hang_and_the_other_three_then_hold_every_payment(site):
    service = site.service(names=ALL)
    service.signal(SIGSTOP, *KEEPERS[3:])
    for number in range(100):  # More than fill the pipelines of the two.
        service.pay(1, f"paid-{number}.")
        assert holders(service, f"paid-{number}.") == set(KEEPERS[:3])
    assert service.balance() == 100
    assert within(LONG, lambda: heard(service).get("working") == list(KEEPERS[:3]))


def test_without_a_majority_nothing_is_acknowledged_or_read(site):
    service = site.service(names=ALL)
    service.pay(1)
    service.kill(*KEEPERS[2:])
    assert service.ask("/v1/payments", payment("late"), seconds=0)[0] != 200
    assert within(LONG, lambda: heard(service).get("too_few"))
    assert says(service, service.leader(), "keeper3, keeper4, keeper5")
    assert service.ask("/v1/accounts/B", seconds=0)[0] != 200
    assert [service.status(name)["commit"] for name in KEEPERS[:2]] == [service.seqno] * 2

    service.start(*KEEPERS[2:])
    assert service.ask("/v1/payments", payment("late"), seconds=LONG)[0] == 200
    assert service.balance() == 2


def test_a_restarted_keeper_waits_for_a_majority_of_the_others(site):
    service = site.service(names=ALL)
    service.kill(*KEEPERS[2:])
    service.start("keeper3")
    assert says(service, "keeper3", "links to them: keeper4, keeper5")
    assert within(LONG, lambda: heard(service).get("too_few"))
    assert service.ask("/v1/payments", payment("late"), seconds=0)[0] != 200
    assert not counts(service, "keeper3")

    service.start("keeper4")
    assert service.ask("/v1/payments", payment("late"), seconds=LONG)[0] == 200


def test_every_node_returns_from_a_power_cut_by_itself(site):
    service = site.service(names=ALL, snapshot_every=200)
    with paying(service) as go_on:
        go_on(300)
        service.kill()
        service.start()
        go_on()
    assert service.balance() == service.paid


def test_a_leader_that_reaches_too_few_keepers_hands_over(isolated_site):
    service = isolated_site.service(names=ALL)
    leader = service.leader()
    isolated_site.network.cut(service.ports_of(leader), service.ports_of(*KEEPERS[2:]))
    assert service.ask("/v1/payments", payment("late"), seconds=LONG)[0] == 200

    def has_handed_over():
        roles = {name: service.status(name).get("role") for name in THREE}
        return "leader" in roles.values() and roles[leader] not in ("leader", None)

    assert within(LONG, has_handed_over)
