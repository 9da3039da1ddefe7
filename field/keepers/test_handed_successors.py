"""A run is killed as it publishes, and nodes are started with the new certificate."""

import shutil

import pytest

from rigs.disasters import approval_of, kept_service
from rigs.operators import APPROVALS, killed_recovery
from rigs.service import KEEPERS, LONG, THREE, expect, require, within
from rigs.unattended import pay_as_bank


@pytest.mark.parametrize("approvals", [{}, APPROVALS], ids=["one operator", "approved"])
def test_banks_follow_once_the_command_is_repeated(site, approvals):
    service = kept_service(site, **approvals)
    service.pay(3)
    banks_own = shutil.copy(service.identity, site.dir / "bank.pem")
    flags = approval_of(service)
    killed_recovery(service, "publish", *flags)
    service.kill()
    for name in service.names:
        shutil.copy(service.identity, service.node(name) / "service.pem")
    service.start()
    require(service.opens(LONG), "the published identity did not open")

    require((rerun := service.recover(*flags)).ok, rerun)
    service.identity = banks_own
    pay_as_bank(service)


def test_replicas_fetch_a_succession_that_only_the_keepers_were_given(site):
    def have_gone_on():
        service.recover("--dry-run")  # Its look shows them the succession.
        return all("going on under" in service.log(name) for name in KEEPERS)

    def shown():
        return service.call("replica1", f"/v1/succession?from={parent}")[1].get(
            "keeper_successions"
        )

    service = kept_service(site)
    parent = service.ask("/v1/status")[1]["fingerprint"]
    killed_recovery(service, "publish")
    service.kill(*THREE)
    require(within(LONG, have_gone_on), "a keeper has not gone on")
    for name in THREE:
        shutil.copy(service.identity, service.node(name) / "service.pem")
    service.start()
    expect(within(LONG, shown), "a replica that can lead a bank on", service.status("replica1"))
