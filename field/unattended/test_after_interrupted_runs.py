"""Recoveries by hand that were killed leave a service that can still recover by itself."""

import pytest

from rigs.operators import APPROVALS, killed_recovery, planned
from rigs.service import LONG, THREE, require
from rigs.unattended import SPARES, pay_as_bank, roles, standing_by


@pytest.mark.parametrize("flags", [(), ("--withdraw",)], ids=["repeated", "withdrawn"])
def test_the_spares_take_over_after_two_killed_recoveries(site, flags):
    service = standing_by(site, **APPROVALS)
    for _ in range(2):
        dry_run, plan = planned(service, "--onto", ",".join(THREE))
        require(dry_run.ok, dry_run)
        killed_recovery(service, "publish", "--approved", plan)
        if not flags:
            service.kill(*THREE, *SPARES)
            service.start(*THREE, *SPARES)
        require((ended := service.recover("--approved", plan, *flags)).ok, ended)
        pay_as_bank(service)
        require(service.opens(LONG), "some node has not followed")

    seated, others = roles(service)
    service.kill(*seated)
    pay_as_bank(service)
    assert roles(service)[0] == others and service.balance() == service.paid
