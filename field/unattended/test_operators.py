"""Operators keep the last word, and need no file that an unattended recovery would have written."""

import json

import pytest

from rigs.disasters import approval_of
from rigs.disks import slow_disks, use_faulty_disks
from rigs.operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    code,
    killed_recovery,
    planned,
    seats,
)
from rigs.service import KEEPERS, LONG, THREE, expect, require, within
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


@pytest.mark.parametrize("step", ["record", "publish"])
def test_a_rerun_finishes_a_plan_from_before_an_unattended_recovery(site, step):
    service = standing_by(site, **APPROVALS)
    flags = approval_of(service, "--onto", ",".join(SPARES))
    service.kill(*THREE)
    pay_as_bank(service)
    killed_recovery(service, step, *flags)
    certificate = json.loads((service.office / "service.minted.json").read_text())
    certificate = certificate["minting"]["lineage"]["certificate"]
    again = service.recover(*flags)
    expect(again.ok, "the rerun to finish", again)
    is_opened = (service.office / "service.pem").read_text() == certificate
    expect(is_opened, "the recorded identity to open", again)
    pay_as_bank(service)


def test_a_used_plan_does_not_fence_an_unattended_successor_that_has_yet_to_open(site):
    def is_recorded():
        return sum(service.log(name).count("going on under") > 1 for name in KEEPERS) >= 3

    use_faulty_disks(site)
    service = standing_by(site, **APPROVALS)
    flags = approval_of(service)
    require((first := service.recover(*flags)).ok, first)
    pay_as_bank(service)
    require(service.opens(), "some node is behind")
    slow_disks(service, 300, *SPARES)
    service.kill(*THREE)
    require(within(LONG, is_recorded), "no unattended recovery")
    service.kill(*SPARES)
    service.start(*THREE)

    expect(not (again := service.recover(*flags)).ok, "a refusal", again)
    pay_as_bank(service)
