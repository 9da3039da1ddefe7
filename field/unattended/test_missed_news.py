"""What only some keepers were told holds up no recovery."""

from rigs.keepers import counts, heard
from rigs.operators import killed_recovery
from rigs.service import KEEPERS, LONG, THREE, kedge, require, within
from rigs.unattended import SPARES, pay_as_bank, standing_by


def test_a_withdrawal_reaches_keepers_that_kept_running(isolated_site):
    def is_fenced(name):
        return service.status(name)["keeper"]["fenced"]

    def knows_of_it(name):
        return "have withdrawn it" in service.status(name)["message"]

    service = standing_by(isolated_site)
    killed_recovery(service, "fence")
    require(within(LONG, lambda: sum(map(is_fenced, KEEPERS)) == 5), "not all are fenced")
    service.kill(*THREE, *SPARES)
    with isolated_site.network.out_of_clients_reach(service.ports_of(*KEEPERS[3:])):
        withdrawal = service.recover("--withdraw")
    require(withdrawal.json.get("withdrawn") == list(KEEPERS[:3]), withdrawal)
    service.kill(*KEEPERS[:1])
    assert within(LONG, lambda: all(map(knows_of_it, KEEPERS[1:])))
    service.start(*SPARES)
    pay_as_bank(service)
    assert service.balance() == service.paid


def test_a_new_keeper_whose_list_was_never_released_is_asked_for_its_report(isolated_site):
    service, network = standing_by(isolated_site), isolated_site.network
    service.kill(*KEEPERS[:2])
    service.prepare("keeper6")
    # It cannot count while it misses one of the three, so its list is not released.
    network.cut(service.ports_of("keeper6"), service.ports_of("keeper5"))
    service.start("keeper6")
    kedge("keeper", "add", "keeper6", "--dir", service.office, "--timeout", 5)

    def is_listed():
        return service.status("keeper6").get("keeper", {}).get("listed")

    require(within(LONG, is_listed), f"it is not listed: {heard(service)}")
    service.kill(*THREE)
    network.heal()
    require(within(LONG, lambda: counts(service, "keeper6")), "it does not count")
    pay_as_bank(service)
    assert service.balance() == service.paid
