"""A clean stop bars a recovery only while somebody means the whole service to be stopped."""

import pytest

from rigs.keepers import says
from rigs.outages import lose
from rigs.service import KEEPERS, LONG, THREE, require, within
from rigs.unattended import SPARES, has_alarm, pay_as_bank, standing_by


@pytest.mark.parametrize("retired", ["spare3", "replica3"])
def test_a_node_that_was_once_stopped_bars_no_recovery(site, retired):
    service = standing_by(site)
    service.stop(retired)
    lose(service, "replica3")
    # The leader misses a replica after a second. Until then its stop may be the first of all.
    require(not within(3, lambda: not service.try_to_pay()), "payments stopped")
    service.stop(*THREE[:2])
    service.start(*THREE[:2])
    pay_as_bank(service)
    assert service.balance() == service.paid


def two_keepers_are_patched_while_banks_pay(service):
    service.stop(*KEEPERS[:2])
    service.pay(1)


def two_keepers_are_patched_in_a_lull(service):
    for name in KEEPERS[:2]:
        service.stop(name)


def two_keepers_miss_the_end_of_a_planned_stop(service):
    service.stop(*THREE)
    require(all(says(service, name, "on purpose") for name in KEEPERS), "it is not noted")
    service.kill(*KEEPERS[:2])
    service.start(*THREE)
    for _ in range(2):
        service.pay(1)


@pytest.mark.parametrize(
    "history",
    [
        two_keepers_are_patched_while_banks_pay,
        two_keepers_are_patched_in_a_lull,
        two_keepers_miss_the_end_of_a_planned_stop,
    ],
)
def test_keepers_that_were_away_bar_no_recovery_after_a_power_cut(site, history):
    service = standing_by(site)
    history(service)
    service.kill(*filter(service.is_running, service.names))
    service.start(*SPARES, *KEEPERS[:4])
    pay_as_bank(service)
    assert service.balance() == service.paid


def test_nodes_that_wait_for_a_stopped_service_say_so(site):
    service = standing_by(site)
    service.stop(*THREE)
    assert within(LONG, lambda: has_alarm(service, "since it was stopped on purpose"))
    assert within(LONG, lambda: has_alarm(service, f"These do not: {', '.join(KEEPERS)}."))
    service.start(*THREE)
    service.pay(1)
    assert within(LONG, lambda: not service.alarms()), service.alarms()
