"""Seats that never got an operator's successor, or have lost it, need no second command."""

import pytest

from rigs.disasters import approval_of, machine_images
from rigs.operators import APPROVALS, killed_recovery
from rigs.service import require
from rigs.unattended import SPARES, pay_as_bank, standing_by

ONTO = "--onto", ",".join(SPARES)


@pytest.mark.parametrize("approvals", [{}, APPROVALS], ids=["alone", "approved"])
def test_the_nodes_finish_a_recovery_that_is_withdrawn_after_its_publication(site, approvals):
    service = standing_by(site, **approvals)
    flags = approval_of(service, *ONTO)
    killed_recovery(service, "publish", *flags)
    withdrawal = service.recover("--withdraw", *(flags if approvals else ()))
    require(withdrawal.ok, withdrawal)
    pay_as_bank(service)
    assert service.balance() == service.paid


def test_seats_that_are_put_back_from_before_their_recovery_go_on(site):
    service = standing_by(site)
    put_back = machine_images(service, *SPARES[:2])
    require(service.opens(), "the spares are not back")
    require((recovery := service.recover(*ONTO)).ok, recovery)
    pay_as_bank(service)
    put_back()
    service.start(*SPARES[:2])
    pay_as_bank(service)
    assert service.balance() == service.paid
