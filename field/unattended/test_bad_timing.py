"""A disaster strikes in the middle of the operators' routine work."""

import shutil

from rigs.descriptions import apply, approved_plan, strike
from rigs.keepers import counts, says
from rigs.operators import APPROVALS
from rigs.service import KEEPERS, LONG, THREE, empty, require, within
from rigs.unattended import RECOVER_AFTER, SPARES, pay_as_bank, roles, standing_by
from rigs.upgrading import add_first_keepers, restart_in_this_release, service_without_keepers


def test_keepers_that_were_stopped_while_banks_paid_call_for_a_recovery_once_back(site):
    service = standing_by(site)
    service.stop(*KEEPERS[:2])
    service.pay(1)
    service.kill(*THREE, KEEPERS[2])
    service.start(*KEEPERS[:2])
    pay_as_bank(service)
    assert service.balance() == service.paid


def test_spares_that_restart_know_the_keepers_listed_since_their_snapshot(site):
    service = service_without_keepers(site, names=(*THREE, *SPARES))
    add_first_keepers(service, KEEPERS)
    restart_in_this_release(service)
    service.operate("policy", "--recover-after", RECOVER_AFTER)
    service.identity = shutil.copy(service.identity, site.dir / "bank.pem")
    pay_as_bank(service)
    require(service.opens(LONG), "the nodes are not all current")

    service.kill(*THREE, *SPARES)
    service.start(*SPARES)
    pay_as_bank(service)
    assert service.balance() == service.paid


def test_a_spare_that_missed_the_setting_takes_part(isolated_site):
    service = isolated_site.service(names=(*THREE, *SPARES, *KEEPERS))
    require(within(LONG, lambda: all(counts(service, name) for name in KEEPERS)), "no keepers")
    service.identity = shutil.copy(service.identity, isolated_site.dir / "bank.pem")
    isolated_site.network.cut(service.ports_of(*THREE), service.ports_of("spare1"))
    service.operate("policy", "--recover-after", RECOVER_AFTER)
    pay_as_bank(service)

    service.kill(*THREE)
    pay_as_bank(service)
    assert service.balance() == service.paid


def test_a_plan_that_removes_spares_does_not_leave_one_voter(site):
    service = standing_by(site, **APPROVALS)
    strike(service, *SPARES[:2])
    plan = approved_plan(service)
    service.kill(*THREE)
    pay_as_bank(service)

    assert not apply(service, "--approved", plan).ok
    assert roles(service)[0] == set(SPARES)


def test_a_replica_with_an_empty_disk_can_hold_the_recovery(site):
    service = site.service(names=(*THREE, *KEEPERS[:3]), recover_after="1h")
    service.kill(*THREE)
    empty(service.data("replica1"))
    service.start("replica1", flags=["--hold"])
    assert says(service, "keeper1", "--hold")
