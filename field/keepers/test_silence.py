"""Keepers report a silence that nobody intends, and no other."""

from signal import SIGCONT, SIGSTOP

import pytest

from rigs.disasters import machine_images
from rigs.keepers import says
from rigs.service import KEEPERS, LONG, THREE, within
from rigs.unattended import RECOVER_AFTER, SPARES, pay_as_bank, standing_by

# Seconds in which a recovery would have started.
AMPLE = 1.5 * int(RECOVER_AFTER.rstrip("s"))
# Seconds for which a leader with too few keepers still gives signs of life.
LACKING_KEEPERS = 15


def has_begun(service):
    """Whether a keeper is fenced, or has left the bank's identity."""

    def shows_it(name):
        is_fenced = service.status(name).get("keeper", {}).get("fenced")
        anchor = (service.node(name) / "service.pem").read_text()
        return is_fenced or anchor != service.identity.read_text()

    return any(map(shows_it, KEEPERS))


def expect_a_recovery(service):
    before = service.identity.read_text()
    pay_as_bank(service)
    assert service.identity.read_text() != before
    assert within(LONG, lambda: service.balance() == service.paid)


@pytest.mark.parametrize("first", [THREE, KEEPERS], ids=["replicas", "keepers"])
def test_a_planned_stop_starts_no_recovery_and_excuses_no_later_disaster(site, first):
    service = standing_by(site)
    service.stop(*first)
    service.stop()
    service.start(*KEEPERS, *SPARES)
    assert not within(AMPLE, lambda: has_begun(service))
    service.start(*THREE)
    service.pay(1)
    assert within(LONG, lambda: not any(service.status(one).get("message") for one in KEEPERS))
    service.kill(*THREE)
    expect_a_recovery(service)


def test_keepers_whose_hosts_stop_them_one_after_another_start_no_recovery(site):
    service = standing_by(site)
    for name in KEEPERS[:3]:
        service.stop(name)
    assert not service.try_to_pay(seconds=LACKING_KEEPERS + AMPLE)
    service.stop(*KEEPERS[3:])
    service.stop(*THREE, *SPARES)
    service.start(*KEEPERS, *SPARES)
    assert not within(2 * AMPLE, lambda: has_begun(service))
    service.start(*THREE)
    assert service.try_to_pay()


def test_no_recovery_starts_while_a_node_is_on_hold(site):
    service = standing_by(site)
    service.stop("replica1")
    service.start("replica1", flags=["--hold"])
    assert all(says(service, name, "--hold") for name in KEEPERS)
    service.kill("replica2", "replica3")
    assert not within(AMPLE, lambda: has_begun(service))
    service.kill("replica1")
    expect_a_recovery(service)


def test_a_pause_of_the_keepers_and_a_power_cut_start_no_recovery(site):
    service = standing_by(site)
    service.signal(SIGSTOP, *KEEPERS)
    assert service.ask("/v1/accounts/B", seconds=AMPLE)[0] != 200
    service.signal(SIGCONT, *KEEPERS)
    service.pay(1)
    service.kill()
    service.start(*THREE)
    assert within(LONG, lambda: all(map(service.status, THREE)))
    service.start(*KEEPERS, *SPARES)
    service.pay(1)
    assert not has_begun(service)


def test_a_disaster_in_the_middle_of_a_rolling_restart_starts_one(site):
    service = standing_by(site)
    service.stop("replica1")
    service.pay(1)
    service.kill("replica2", "replica3")
    expect_a_recovery(service)


def test_rolled_back_replicas_that_elect_a_leader_are_recovered_all_the_same(site):
    service = standing_by(site, THREE)
    service.signal(SIGSTOP, *KEEPERS)
    put_back = machine_images(service, *THREE)
    service.signal(SIGCONT, *KEEPERS)
    service.pay(10)
    put_back()
    service.start(*THREE)
    expect_a_recovery(service)
