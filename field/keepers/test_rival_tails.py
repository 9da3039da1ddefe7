"""Keepers that all restart while two hold a dead branch count again, or say why they cannot."""

from signal import SIGCONT, SIGSTOP

import pytest

from rigs.disasters import lose_everything
from rigs.keepers import clone_of, counts, holders, payment
from rigs.operators import code, kept, settle
from rigs.outages import WATCH
from rigs.service import KEEPERS, LONG, expect, known_issue, require, within


def pay_twice(_, clone):
    for _ in range(2):
        clone.pay(1, "acknowledged")


def pay_before_a_lull(service, clone):
    def has_noted(name):
        return root in (service.data(name) / "keeper").read_bytes()

    clone.pay(1, "acknowledged")
    root = bytes.fromhex(clone.ask(f"/v1/checkpoint?from={clone.seqno}")[1]["root"])
    within(LONG, lambda: all(map(has_noted, KEEPERS[2:])))


def pay_as_two_keepers_fail(service, clone):
    """They hold the payment, and never hear that it was released."""

    def is_held():
        clone.call("replica1", "/v1/payments", payment("acknowledged"))
        return holders(service, "acknowledged") == set(KEEPERS[2:4])

    require(clone.balance() == 0, "the clone does not answer")
    service.signal(SIGSTOP, KEEPERS[4])
    require(within(LONG, is_held), "not on two keepers")
    service.kill(*KEEPERS[2:4])
    service.signal(SIGCONT, KEEPERS[4])
    require(within(LONG, lambda: KEEPERS[4] in holders(service, "acknowledged")), "not on three")


def branch_on_two_keepers(site):
    """Gives a service whose last payment reached only two keepers, and a clone from before that."""

    def reach_two_keepers():
        site.network.heal()
        require(service.balance() == 0, "the service does not answer")
        site.network.cut(service.ports_of("replica1"), service.ports_of(*KEEPERS[2:]))
        require(service.call("replica1", "/v1/payments", payment("branch"))[0] != 200, "paid")
        return holders(service, "branch")

    service = site.service(names=("replica1", *KEEPERS))
    require(within(LONG, lambda: all(counts(service, it) for it in KEEPERS)), "one does not count")
    service.stop("replica1")
    clone = clone_of(site, service, "replica1")
    service.start("replica1")
    settle(service)
    require(within(LONG, reach_two_keepers), "no keeper has the branch")
    require(within(LONG, lambda: holders(service, "branch") == set(KEEPERS[:2])), "not on two")
    return service, clone


def restart_with_two_tails(site, pay):
    """Two keepers hold a payment that was never acknowledged, and three hold what a clone paid."""
    service, clone = branch_on_two_keepers(site)
    service.kill("replica1", *KEEPERS[:2])
    clone.start()
    pay(service, clone)
    clone.kill()
    service.kill(*filter(service.is_running, KEEPERS))
    lose_everything(service)
    service.start(*KEEPERS)
    return service


@pytest.mark.parametrize(("pay", "paid"), [(pay_twice, 2), (pay_before_a_lull, 1)])
def test_keepers_wake_beside_a_branch_that_their_disks_show_to_be_dead(isolated_site, pay, paid):
    service = restart_with_two_tails(isolated_site, pay)
    wake = within(LONG, lambda: all(counts(service, it) for it in KEEPERS))
    expect(wake, "five keepers that count", service.status("keeper3").get("message"))
    recovery = service.recover()
    expect(recovery.json.get("completeness") == "keepers", "the keepers' word", recovery)
    assert kept(service) == paid


@known_issue("keepers that restart beside a rival block, before they have noted a release")
def test_keepers_wake_beside_a_branch_that_only_two_hold(isolated_site):
    service = restart_with_two_tails(isolated_site, pay_as_two_keepers_fail)
    wake = within(WATCH, lambda: all(counts(service, it) for it in KEEPERS))
    expect(wake, "five keepers that count", service.status("keeper3").get("message"))


def test_a_recovery_names_the_rival_histories_that_only_an_attestation_tells_apart(isolated_site):
    service = restart_with_two_tails(isolated_site, pay_as_two_keepers_fail)

    def is_told():
        refusal = service.recover()
        expect(code(refusal) == "too_few_keepers", "a refusal", refusal)
        return refusal.names("rival histories") and refusal.names("--disks-intact")

    expect(within(LONG, is_told), "word of the rival histories", "none")
    require((recovery := service.recover("--disks-intact")).ok, recovery)
    assert kept(service) == 1


@known_issue("a keeper on a dead branch is no witness, though a release is signed", always=False)
def test_three_keepers_that_kept_running_suffice_although_two_hold_a_dead_branch(isolated_site):
    service, clone = branch_on_two_keepers(isolated_site)
    service.kill("replica1")
    service.signal(SIGSTOP, *KEEPERS[:2])
    clone.start()
    pay_twice(service, clone)
    clone.kill()
    service.kill(*KEEPERS[2:4])
    service.signal(SIGCONT, *KEEPERS[:2])
    lose_everything(service)
    recovery = service.recover()
    expect(code(recovery) != "too_few_keepers", "a recovery", recovery)
    assert recovery.json.get("completeness") == "keepers", recovery
    assert kept(service) == 2
