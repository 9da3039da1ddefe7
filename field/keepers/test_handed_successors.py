"""A run is killed as it publishes, and every node is started with the new certificate."""

import shutil

import pytest

from rigs.disasters import approval_of, kept_service
from rigs.operators import APPROVALS, killed_recovery
from rigs.service import LONG, require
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
