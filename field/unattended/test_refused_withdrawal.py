"""A withdrawal that reaches too few keepers is sent to none, since they would copy it."""

from rigs.operators import code, killed_recovery
from rigs.service import KEEPERS, LONG, THREE, expect, require, within
from rigs.unattended import standing_by


def test_a_refused_withdrawal_changes_nothing(isolated_site):
    def is_fenced(name):
        return service.status(name)["keeper"]["fenced"]

    service = standing_by(isolated_site)
    killed_recovery(service, "fence")
    require(within(LONG, lambda: all(map(is_fenced, KEEPERS))), "not all are fenced")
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
