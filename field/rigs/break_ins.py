"""A service with the product's defaults that is broken into, and recovered by the runbook."""

from rigs.disasters import approval_of, expect_nothing_lost, kept_service, lose_everything
from rigs.intruder import Intruder
from rigs.operators import APPROVALS


def guarded(site, snapshot_every=200_000, **settings):
    """It has five keepers, and has made five payments."""
    service = kept_service(site, snapshot_every=snapshot_every, **APPROVALS, **settings)
    service.await_keepers()
    service.pay(5)
    return service


def broken_into(site, **settings):
    service = guarded(site, **settings)
    return service, Intruder(service)


def recovered(service):
    lose_everything(service)
    return service.recover(*approval_of(service))


def expect_a_recovery(service):
    expect_nothing_lost(service, recovered(service))
