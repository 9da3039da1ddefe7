"""A withdrawal that reaches too few keepers is sent to none, since they would copy it."""

from rigs.operators import code
from rigs.service import KEEPERS, THREE, expect, require, within
from rigs.unattended import fence_every_keeper, standing_by


def test_a_refused_withdrawal_changes_nothing(isolated_site):
    service = standing_by(isolated_site)
    fence_every_keeper(service)
    service.kill(*THREE)
    with isolated_site.network.out_of_clients_reach(service.ports_of(*KEEPERS[:3])):
        require(code(done := service.recover("--withdraw")) == "too_few_keepers", done)
    is_taken = within(12, lambda: "going on under identity" in service.log("keeper1"))
    expect(not is_taken, "no recovery by itself", "one onto the spares")


def test_a_withdrawal_that_no_keeper_would_store_is_refused(site):
    """The two that are away may be the only ones that a killed recovery has fenced."""
    service = standing_by(site)
    service.kill(*KEEPERS[:2])
    refusal = service.recover("--withdraw")
    assert code(refusal) == "too_few_keepers" and refusal.names("no keeper that answers"), refusal
