"""The operators recover from ransomware after the service has reopened by itself."""

import pytest

from rigs.disasters import approval_of
from rigs.operators import APPROVALS, CLEAN, add_clean_machines
from rigs.service import THREE, expect, require
from rigs.unattended import pay_as_bank, roles, standing_by


@pytest.mark.parametrize(("onto", "approvals"), [(CLEAN, APPROVALS), ((), {})], ids=["new", "same"])
def test_a_recovery_by_hand_removes_the_replicas_that_were_lost_before(site, onto, approvals):
    service = standing_by(site, **approvals)
    service.kill(*THREE)
    pay_as_bank(service)
    flags = ()
    if onto:
        add_clean_machines(service, onto)
        flags = "--onto", ",".join(onto)
    require((recovery := service.recover(*approval_of(service, *flags))).ok, recovery)
    pay_as_bank(service)
    listed = set.union(*roles(service))
    expect(listed.isdisjoint(THREE), "none of the lost replicas", listed)
    assert set(THREE) <= set(recovery.json["lost"]) and service.balance() == service.paid
