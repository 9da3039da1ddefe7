"""The operators recover from ransomware after the service has reopened by itself."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from rigs.disasters import approval_of
from rigs.disks import mend_disks, slow_disks, use_faulty_disks
from rigs.operators import APPROVALS, CLEAN, FIVE, add_clean_machines, seats, warnings
from rigs.service import LONG, THREE, expect, require, within
from rigs.unattended import SPARES, pay_as_bank, roles, standing_by


@pytest.mark.parametrize(("onto", "approvals"), [(CLEAN, APPROVALS), ((), {})], ids=["new", "same"])
def test_a_recovery_by_hand_removes_the_replicas_that_were_lost_before(site, onto, approvals):
    service = standing_by(site, **approvals)
    service.kill(*THREE)
    pay_as_bank(service)
    flags = ()
    if onto:
        service.prepare(*onto)
        service.start(*onto)
        flags = "--onto", ",".join(onto)
    require((recovery := service.recover(*approval_of(service, *flags))).ok, recovery)
    pay_as_bank(service)
    listed = set.union(*roles(service))
    expect(listed.isdisjoint(THREE), "none of the lost replicas", listed)
    assert set(THREE) <= set(recovery.json["lost"]) and service.balance() == service.paid


@pytest.mark.parametrize("count", [5, 4])
def test_a_recovery_by_hand_fills_the_seats_that_the_spares_left_vacant(site, count):
    service, clean = standing_by(site, (*FIVE, *SPARES)), [f"spare{11 + it}" for it in range(count)]
    service.kill(*FIVE)
    pay_as_bank(service)
    service.kill(*SPARES)
    add_clean_machines(service, clean)
    require((recovery := service.recover()).ok, recovery)
    expect(seats(recovery) == set(clean), f"{count} seats", recovery)
    assert ("below_strength" in warnings(recovery)) == (count < len(FIVE)), recovery


def test_a_machine_may_take_up_the_ended_identity_in_the_middle_of_its_recovery(site):
    service, machine = standing_by(site), CLEAN[0]
    service.prepare(*CLEAN)
    service.kill(*THREE)
    pay_as_bank(service)
    use_faulty_disks(site)
    service.start(*CLEAN, flags=["--hold"])  # So they follow nobody by themselves.
    slow_disks(service, 400, CLEAN[2])
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(service.recover, "--onto", ",".join(CLEAN))
        within(LONG, lambda: running.done() or "restored seqno" in service.log(machine))
        draft = shutil.copy(service.identity, service.node(machine) / "draft")
        shutil.move(draft, service.node(machine) / "service.pem")
        within(LONG, lambda: running.done() or "anchor file now holds" in service.log(machine))
        mend_disks(service, CLEAN[2])
    expect(running.result().ok, "a recovery", running.result())
    pay_as_bank(service)


def test_a_recovery_without_keepers_removes_the_lost_replicas(site):
    service = standing_by(site)
    service.kill(*THREE)
    pay_as_bank(service)
    require(roles(service)[1] == set(THREE), "the lost replicas are no spares")
    service.lose_keepers()
    require((recovery := service.recover_as_advised()).ok, recovery)
    listed = set.union(*roles(service))
    expect(listed.isdisjoint(THREE), "none of the lost replicas", listed)
