"""Keepers that all restart while two hold a dead branch count again, or say why they cannot."""

from rigs.disasters import lose_everything
from rigs.keepers import clone_of, counts, holders, payment
from rigs.operators import code, kept, settle
from rigs.service import KEEPERS, LONG, expect, require, within


def restart_with_two_tails(site, blocks):
    """Two keepers hold a payment that was never acknowledged, and three hold `blocks` that were."""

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
    service.kill("replica1", *KEEPERS[:2])
    clone.start()
    for _ in range(blocks):
        clone.pay(1, "acknowledged")
    clone.kill()
    service.kill(*KEEPERS[2:])
    lose_everything(service)
    service.start(*KEEPERS)
    return service


def test_keepers_wake_beside_a_branch_that_their_logs_show_to_be_dead(isolated_site):
    service = restart_with_two_tails(isolated_site, blocks=2)
    wake = within(LONG, lambda: all(counts(service, it) for it in KEEPERS))
    expect(wake, "five keepers that count", service.status("keeper3").get("message"))
    recovery = service.recover()
    expect(recovery.json.get("completeness") == "keepers", "the keepers' word", recovery)
    assert kept(service) == 2


def test_a_recovery_names_the_rival_histories_that_only_an_attestation_tells_apart(isolated_site):
    service = restart_with_two_tails(isolated_site, blocks=1)

    def is_told():
        refusal = service.recover()
        expect(code(refusal) == "too_few_keepers", "a refusal", refusal)
        return refusal.names("rival histories") and refusal.names("--disks-intact")

    expect(within(LONG, is_told), "word of the rival histories", "none")
    require((recovery := service.recover("--disks-intact")).ok, recovery)
    assert kept(service) == 1
