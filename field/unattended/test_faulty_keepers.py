"""Keepers' disks and links neither hold up a recovery that is needed, nor start one that is not."""

import pytest

from rigs.disks import hang_disks, slow_disks, use_faulty_disks, use_freezing_disks
from rigs.keepers import counts
from rigs.outages import WATCH, leader_first
from rigs.service import KEEPERS, LONG, THREE, expect, kedge, require, within
from rigs.unattended import RECOVER_AFTER, SPARES


def has_recovered(service):
    return any("going on under" in service.log(name) for name in KEEPERS)


def recovering_after(site, silence):
    """The policy comes last, since from then on a stall of the machine may start a recovery."""

    def is_set():
        words = ["policy", "--recover-after", silence, "--dir", service.office]
        return has_recovered(service) or kedge(*words).ok

    service = site.service(names=(*THREE, *SPARES, *KEEPERS))
    require(within(LONG, lambda: all(counts(service, it) for it in KEEPERS)), "no keepers")
    leader, *_ = leader_first(service)
    require(within(LONG, is_set), "the policy was not set")
    pay_and_wait_for(service, *service.names)
    return service, leader


def pay_and_wait_for(service, *names):
    service.try_to_pay(seconds=WATCH)
    within(WATCH, lambda: all(map(service.is_current, names)))


def test_two_keepers_whose_disks_hang_hold_up_no_recovery(isolated_site):
    use_freezing_disks(isolated_site)
    service, _ = recovering_after(isolated_site, RECOVER_AFTER)
    isolated_site.network.cut(service.ports_of("spare1"), service.ports_of(*THREE))
    for _ in range(2):
        pay_and_wait_for(service, *KEEPERS)
    service.kill(*THREE)
    hang_disks(service, *KEEPERS[:2])
    is_prompt = within(WATCH, lambda: has_recovered(service))
    require(within(LONG, lambda: has_recovered(service)), "no recovery")
    expect(is_prompt, f"a recovery in {WATCH} s", "a later one")


def test_two_slow_keepers_do_not_weaken_the_grounds_of_a_recovery(site):
    def recoveries():
        listed = kedge("recoveries", "--dir", service.office, "--timeout", LONG)
        return listed.ok and listed.json["recoveries"]

    use_faulty_disks(site)
    service, _ = recovering_after(site, RECOVER_AFTER)
    slow_disks(service, 700, *KEEPERS[:2])
    service.kill(*THREE)
    require(within(LONG, lambda: has_recovered(service)), "no recovery")
    require(found := within(LONG, recoveries), "the recovery is not listed")
    expect([*found[0]["completeness"]] == ["quorum"], "four keepers or five", found[0])


@pytest.mark.parametrize("fault", ["slow_keepers", "leader_cut_from_keepers", "spare_cut_off_too"])
def test_no_recovery_starts_while_the_replicas_can_commit_or_elect(isolated_site, fault):
    def pay_and_look():
        service.try_to_pay(200, seconds=1)
        return has_recovered(service)

    use_faulty_disks(isolated_site)
    service, leader = recovering_after(isolated_site, "1s")
    if fault == "spare_cut_off_too":
        isolated_site.network.cut(service.ports_of("spare1"), service.ports_of(*THREE))
    if fault == "slow_keepers":
        slow_disks(service, 700, *KEEPERS[:3])
    else:
        isolated_site.network.cut(service.ports_of(leader), service.ports_of(*KEEPERS))
    expect(not within(WATCH, pay_and_look), "no recovery", "one")
