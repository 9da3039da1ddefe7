"""Upgraded keepers record the successors that replicas of the release before make."""

from rigs.disasters import expect_nothing_lost, lose_everything
from rigs.operators import kept
from rigs.service import KEEPERS, THREE, release
from rigs.unattended import pay_as_bank, standing_by


def test_with_nobody_attending_and_then_for_the_operators(site):
    with release("0.6.0"):
        service = standing_by(site)
    for name in KEEPERS:
        service.stop(name)
        service.start(name)
        service.await_keepers()
    service.kill(*THREE)
    pay_as_bank(service)
    assert kept(service) == service.paid
    service.identity = service.office / "service.pem"
    with release("0.6.0"):
        lose_everything(service)
    expect_nothing_lost(service, service.recover())
