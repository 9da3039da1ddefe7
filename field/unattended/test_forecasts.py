"""A service that could not recover by itself says so while it still pays."""

import pytest

from rigs.holds import answer
from rigs.service import KEEPERS, LONG, THREE, expect, free_port, kedge, require, within
from rigs.unattended import SPARES, has_alarm, pay_as_bank, standing_by

WARNING = "could not recover by itself if its replicas were lost now"


def is_warned(service):
    verdict = kedge("status", "--dir", service.office).json["verdict"]
    return WARNING in verdict and has_alarm(service, WARNING)


def a_spare_is_down(service):
    service.kill("spare2")
    return lambda: service.start("spare2")


def a_spare_misses_the_keepers(service):
    service.network.cut(service.ports_of("spare2"), service.ports_of(*KEEPERS))
    return service.network.heal


def a_spare_misses_the_others(service):
    service.network.cut(service.ports_of("spare2"), service.ports_of("spare1", "spare3"))
    return service.network.heal


@pytest.mark.parametrize(
    "fault", [a_spare_is_down, a_spare_misses_the_keepers, a_spare_misses_the_others]
)
def test_what_would_bar_a_recovery_is_named_until_it_is_mended(isolated_site, fault):
    service = standing_by(isolated_site)
    mend = fault(service)
    expect(within(LONG, lambda: is_warned(service)), "a warning", service.alarms())
    assert has_alarm(service, "spare2")
    service.pay(1)

    mend()
    assert within(LONG, lambda: not service.alarms()), service.alarms()
    require(within(LONG, lambda: all(map(service.is_current, SPARES))), "a spare lags")
    service.kill(*THREE)
    pay_as_bank(service)


def test_a_service_with_too_few_spares_says_how_many_it_has_now(site):
    service = standing_by(site, (*THREE, "spare1"))
    expect(within(LONG, lambda: is_warned(service)), "a warning", service.alarms())
    assert has_alarm(service, "it needs three spares, and has 1")

    url, key = f"https://127.0.0.1:{free_port()}", service.new_key("spare2")
    added = {"add_spare": {"name": "spare2", "url": url, "key": key}}
    answer(service, "/v1/directory", {"changes": [added]})
    service.pay(1)
    require(within(LONG, lambda: all(map(service.is_current, THREE))), "a replica lags")
    assert not has_alarm(service, "and has 1"), service.alarms()
    assert within(LONG, lambda: has_alarm(service, "and has 2")), service.alarms()
