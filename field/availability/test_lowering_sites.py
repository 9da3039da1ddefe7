"""Too few sites work, and the operators lower `sites_needed`."""

import pytest

from rigs.bank_programs import APPROVALS
from rigs.disks import hang_disks, use_faulty_disks
from rigs.operators import approve
from rigs.outages import leader_first, lose, replicas, takes_payments
from rigs.service import LONG, SAMPLE, expect, kedge, within

WEST, SOUTH = ("replica6", "replica7"), ("spare1", "spare2", "spare3")


def lower(service, number):
    words = ["policy", "--sites-needed", number, "--timeout", 10, "--dir", service.office]
    if service.settings.get("operators_needed"):
        plan = service.office.parent / "plan.json"
        plan.unlink(missing_ok=True)
        kedge(*words, "--dry-run", "--plan", plan)
        if plan.exists():
            approve(service, plan)
            words += ["--approved", plan]
    kedge(*words)


def expect_two_sites_to_do(service, seconds=LONG):
    def flows_once_lowered():
        lower(service, 2)
        return any(takes_payments(service, name) for name in replicas(5))

    expect(within(seconds, flows_once_lowered), "payments on two sites", "none")


def test_sites_needed_is_lowered_while_a_sites_disks_hang(site):
    use_faulty_disks(site)
    service = site.service(names=SAMPLE, sites_needed=3)
    lose(service, *WEST)
    leader = leader_first(service)[0]
    hang_disks(service, *SOUTH)
    for _ in range(20):
        takes_payments(service, leader, timeout=0.4)
    expect_two_sites_to_do(service)


def test_sites_needed_is_lowered_twice_with_approvals(site):
    service = site.service(names=SAMPLE, sites_needed=4, operators=3, operators_needed=2)
    service.kill(*WEST, *SOUTH)
    within(LONG, lambda: any(service.status(name).get("too_few_sites") for name in replicas(5)))
    lower(service, 3)
    expect_two_sites_to_do(service)


@pytest.mark.parametrize("settings", [{}, APPROVALS], ids=["alone", "approved"])
def test_sites_needed_is_lowered_after_a_restart(site, settings):
    service = site.service(names=SAMPLE, sites_needed=3, **settings)
    service.kill(*WEST, *SOUTH)
    service.stop(*replicas(5))
    service.start(*replicas(5))
    expect_two_sites_to_do(service)
