"""A service of 0.1.0 to 0.4.0 comes through 0.5.0, and a start too soon does it no harm."""

import pytest

from rigs.disasters import expect_nothing_lost, lose_everything
from rigs.service import LONG, expect, release, require, within
from rigs.upgrading import upgrade

VERSIONS = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"]


@pytest.mark.parametrize("version", VERSIONS)
def test_it_gets_keepers_under_0_5_0_and_then_loses_nothing(site, version):
    with release(version):
        service = site.service(snapshot_every=200)
        service.pay(500)
    upgrade(service)
    service.pay(300)
    lose_everything(service)
    expect_nothing_lost(service, service.recover())
    assert service.payments_from(1) == (service.paid, 200)


@pytest.mark.parametrize("version", VERSIONS)
def test_a_replica_that_is_upgraded_too_soon_gives_no_majority_and_can_go_back(site, version):
    with release(version):
        service = site.service()
        service.pay(3)
    early, down = set(service.replicas) - {service.leader()}
    service.stop(early)
    service.start(early)
    is_refused = within(LONG, lambda: "has no keepers" in service.log(early))
    expect(is_refused, "it to stay closed", service.log(early))
    service.stop(down)
    expect(not service.try_to_pay(seconds=3), "no payment", "one")

    service.stop(early)
    with release(version):
        service.start(early, down)
    require(service.opens(LONG), "the service did not reopen under its own release")
    # The payment that got no answer may have been kept.
    assert service.balance() - service.paid in (0, 1)
