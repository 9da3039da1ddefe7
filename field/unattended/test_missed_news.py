"""What only some keepers were told holds up no recovery."""

from rigs.service import KEEPERS, LONG, THREE, require, within
from rigs.unattended import SPARES, fence_every_keeper, pay_as_bank, standing_by


def test_a_withdrawal_reaches_keepers_that_kept_running(isolated_site):
    def knows_of_it(name):
        return "have withdrawn it" in service.status(name)["message"]

    service = standing_by(isolated_site)
    fence_every_keeper(service)
    service.kill(*THREE, *SPARES)
    with isolated_site.network.out_of_clients_reach(service.ports_of(*KEEPERS[3:])):
        withdrawal = service.recover("--withdraw")
    require(withdrawal.json.get("withdrawn") == list(KEEPERS[:3]), withdrawal)
    service.kill(*KEEPERS[:1])
    assert within(LONG, lambda: all(map(knows_of_it, KEEPERS[1:])))
    service.start(*SPARES)
    pay_as_bank(service)
    assert service.balance() == service.paid
