"""A key has one role in the recovered ledger, and the recovery would give it another."""

import shutil

import pytest

from rigs.keys import operators, use_key
from rigs.operators import code, settle
from rigs.service import LONG, THREE, expect, within


def list_as(service, role, certificate):
    words = {"auditor": ("key", "add", "--auditor"), "bank": ("bank", "add", "other")}
    service.operate(*words[role], certificate)


def expect_early_refusal(service, expected, *flags):
    for dry_run in (["--dry-run"], []):
        refusal = service.recover(*dry_run, *flags)
        expect(code(refusal) == expected, "a refusal before the fence", refusal)


@pytest.mark.parametrize("role", ["auditor", "bank"])
def test_a_key_that_became_an_operators_in_the_lost_part_holds_no_recovery_up(site, role):
    service = site.service()
    key, certificate = service.new_key("moved"), service.office / "moved.pem"
    list_as(service, role, certificate)
    service.pay(5)
    backup = service.back_up(site.dir / "backup")
    service.operate("key", "revoke", certificate)
    service.operate("key", "add", "--operator", certificate)
    service.pay(1)
    settle(service)
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(recovery.ok, "a recovery", recovery)
    assert key in operators(service)
    assert service.ask("/v1/directory", caller="moved", seconds=LONG)[0] == 200
    service.pay(1)


@pytest.mark.parametrize("key", ["banks/bank", "nodes/replica1/node"])
def test_root_cannot_name_a_key_that_has_another_role(site, key):
    service = site.service()
    service.stop()
    use_key(service, service.office / key)
    for name in THREE:
        shutil.copy(service.office / "operator.pem", service.node(name))
    keepers = service.lose_keepers()
    service.start(flags=["--hold"])
    expect_early_refusal(service, "not_admitted")
    service.stop()
    service.start(*THREE, *keepers)
    expect(within(LONG, service.try_to_pay), "payments under the same identity", "none")


def test_a_key_that_has_another_role_gets_no_seat(site):
    service = site.service()
    service.prepare("replica4")
    service.start("replica4")
    list_as(service, "auditor", service.node("replica4") / "node.pem")
    service.pay(1)
    settle(service, *THREE)
    expect_early_refusal(service, "unknown_node", "--onto", "replica1,replica2,replica4")
    service.pay(1)
