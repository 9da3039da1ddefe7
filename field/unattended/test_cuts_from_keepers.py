"""A recovery goes by the links between the seats and the keepers, and among the keepers."""

import json
from contextlib import closing

import pytest

from rigs.disasters import expect_nothing_lost, kept_service, lose_everything
from rigs.keepers import counts, holders, payment
from rigs.operators import CLEAN, add_clean_machines, code, settle
from rigs.service import KEEPERS, LONG, THREE, expect, require, within
from rigs.unattended import SPARES, pay_as_bank, roles, standing_by


@pytest.mark.parametrize("one_dies", [False, True], ids=["three", "two"])
def test_replicas_that_reach_two_keepers_give_way_to_a_node_that_reaches_more(
    isolated_site, one_dies
):
    service = standing_by(isolated_site)
    follower = next(name for name in THREE if name != service.leader())
    isolated_site.network.cut(service.ports_of(*THREE), service.ports_of(*KEEPERS[:3]))
    if one_dies:
        service.kill(follower)
    pay_as_bank(service)
    # A spare that is slow to answer is left out. The simulation shows that all three sit otherwise.
    assert roles(service)[0] & set(SPARES)


def test_no_service_is_closed_for_machines_that_reach_two_keepers(isolated_site):
    service = kept_service(isolated_site)
    add_clean_machines(service)
    isolated_site.network.cut(service.ports_of(*CLEAN), service.ports_of(*KEEPERS[:3]))
    refusal = service.recover("--onto", ",".join(CLEAN))
    expect(code(refusal) == "too_few_replicas", "a refusal", refusal)
    assert all(f"cannot reach {name}" in refusal.text for name in KEEPERS[:3]), refusal
    service.pay(1)


def leave_two_keepers_ahead(service):
    """They are cut off from the other three, and alone hold a payment that nobody was told of."""
    network, ahead, others = service.network, KEEPERS[:2], KEEPERS[2:]
    settle(service)
    # The leader takes payments for only a second more, so the handshake comes first.
    with closing(service.connect(service.leader())) as leader:
        leader.connect()
        network.cut(service.ports_of(*others), service.ports_of(*ahead, *THREE))
        leader.request("POST", "/v1/payments", json.dumps(payment("ahead")))
        is_held = within(LONG, lambda: holders(service, "ahead") == set(ahead))
    require(is_held, "not on two keepers")


def test_the_spares_take_over_although_two_keepers_are_ahead_behind_a_cut(isolated_site):
    service = standing_by(isolated_site)
    leave_two_keepers_ahead(service)
    service.kill(*THREE)
    pay_as_bank(service)
    assert service.balance() == service.paid


@pytest.mark.parametrize("cut_off", [(), CLEAN], ids=["from the keepers", "from the seats too"])
def test_a_recovery_by_hand_passes_over_two_keepers_that_are_ahead(isolated_site, cut_off):
    service = kept_service(isolated_site)
    require(within(LONG, lambda: all(counts(service, it) for it in KEEPERS)), "one does not count")
    service.pay(3)
    leave_two_keepers_ahead(service)
    lose_everything(service)
    isolated_site.network.cut(service.ports_of(*cut_off), service.ports_of(*KEEPERS[:2]))
    expect_nothing_lost(service, service.recover())
