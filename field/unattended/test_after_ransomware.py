"""The operators recover from ransomware after the service has reopened by itself."""

import shutil

import pytest

from rigs.disasters import approval_of
from rigs.operators import APPROVALS, CLEAN
from rigs.service import THREE, expect, require
from rigs.unattended import pay_as_bank, roles, standing_by


@pytest.mark.parametrize(("onto", "approvals"), [(CLEAN, APPROVALS), ((), {})], ids=["new", "same"])
def test_a_recovery_by_hand_removes_the_replicas_that_were_lost_before(site, onto, approvals):
    service = standing_by(site, **approvals)
    service.kill(*THREE)
    pay_as_bank(service)
    flags = ()
    if onto:
        service.prepare(*onto)
        # One with the earlier certificate may take up the new one just as it is to mint.
        for name in onto:
            shutil.copy(service.identity, service.node(name) / "service.pem")
        service.start(*onto)
        flags = "--onto", ",".join(onto)
    require((recovery := service.recover(*approval_of(service, *flags))).ok, recovery)
    pay_as_bank(service)
    listed = set.union(*roles(service))
    expect(listed.isdisjoint(THREE), "none of the lost replicas", listed)
    assert set(THREE) <= set(recovery.json["lost"]) and service.balance() == service.paid
