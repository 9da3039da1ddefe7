"""Operators keep the last word, and need no file that an unattended recovery would have written."""

import pytest

from rigs.operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    code,
    killed_recovery,
    planned,
    seats,
)
from rigs.service import THREE
from rigs.unattended import SPARES, await_spares, pay_as_bank, roles, standing_by


def test_a_recovery_by_hand_goes_on_from_the_certificate_that_the_operator_had(site):
    service = standing_by(site)
    service.kill(*THREE)
    pay_as_bank(service)
    service.kill(*SPARES)
    add_clean_machines(service)

    certificate = service.office / "service.pem"
    before = certificate.read_bytes()
    assert seats(service.recover("--dry-run")) == set(CLEAN)
    assert certificate.read_bytes() == before
    recovery = service.recover()
    assert recovery.json.get("completeness") == "keepers", recovery
    pay_as_bank(service)
    assert roles(service)[0] == set(CLEAN) and service.balance() == service.paid


def test_an_approved_plan_holds_across_an_unattended_recovery_and_is_used_once(site):
    service = standing_by(site, **APPROVALS)
    add_clean_machines(service, CLEAN[:2])
    onto = {SPARES[0], *CLEAN[:2]}
    _, plan = planned(service, "--onto", ",".join(onto))
    service.kill(*THREE)
    pay_as_bank(service)

    recovery = service.recover("--approved", plan)
    assert seats(recovery) == onto, recovery
    pay_as_bank(service)
    assert service.balance() == service.paid
    assert code(service.recover("--approved", plan)) == "not_approved"


@pytest.mark.parametrize("step", ["fence", "record"])
def test_the_nodes_finish_an_operators_recovery_once_it_is_withdrawn(site, step):
    service = standing_by(site, **APPROVALS)
    _, plan = planned(service)
    killed_recovery(service, step, "--approved", plan)
    assert code(service.recover("--withdraw")) == "not_approved"

    withdrawal = service.recover("--withdraw", "--approved", plan)
    assert len(withdrawal.json.get("withdrawn", [])) >= 3, withdrawal
    pay_as_bank(service)
    assert service.balance() == service.paid


def test_a_drill_follows_an_unattended_recovery_too(site):
    service = standing_by(site)
    service.kill(*THREE)
    pay_as_bank(service)
    service.start(*THREE)
    await_spares(service, THREE)
    drill = service.recover("--drill", "--onto", ",".join(THREE))
    assert drill.ok and drill.json["seqno"] >= service.seqno, drill
