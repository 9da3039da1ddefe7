"""Restarts that keep a service without keepers closed end by themselves in one that has them."""

import pytest

from rigs.outages import leader_first, lose, replicas
from rigs.unattended import pay_as_bank, standing_by


def three_crash_while_a_fourth_is_down(service, names):
    lose(service, names[6])
    service.kill(*names[:3])
    service.start(*names[:3])


def two_restart_cleanly_while_three_are_down(service, names):
    lose(service, *names[4:])
    service.stop(names[3])
    service.stop(names[2])
    service.start(*names[2:4])


def three_fail_while_a_fourth_is_stopped(service, names):
    service.stop(names[3])
    service.kill(*names[4:])
    service.start(names[3])


def the_leader_leaves_no_successor_while_three_are_down(service, names):
    lose(service, *names[4:])
    leader = service.leader()
    service.kill(leader)
    service.start(leader)


def a_sites_only_node_crashes_while_another_site_is_down(service, _):
    lose(service, "replica7")
    service.kill("replica6")
    service.start("replica6")


@pytest.mark.parametrize(
    "fault",
    [
        three_crash_while_a_fourth_is_down,
        two_restart_cleanly_while_three_are_down,
        three_fail_while_a_fourth_is_stopped,
        the_leader_leaves_no_successor_while_three_are_down,
        a_sites_only_node_crashes_while_another_site_is_down,
    ],
)
def test_payments_go_on_with_nobody_acting(site, fault):
    service = standing_by(site, dict(zip(replicas(7), "aaabbcd", strict=True)))
    fault(service, leader_first(service))
    pay_as_bank(service)
    assert service.balance() == service.paid
