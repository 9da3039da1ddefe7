"""Adding a keeper while another is dead stops nothing, whatever becomes of the newcomer."""

from rigs.disasters import lose_everything, machine_images
from rigs.keepers import name_keepers
from rigs.outages import WATCH
from rigs.service import KEEPERS, LONG, THREE, expect, known_issue, require, within


def list_a_keeper_that_cannot_wake(site):
    """It misses one of the two that run. Gives what puts it back to before it held its list."""
    service, network = site.service(names=[*THREE, *KEEPERS[:3]]), site.network
    service.kill("keeper1")
    service.prepare("keeper4")
    newcomer = service.ports_of("keeper4")
    network.cut(newcomer, service.ports_of(*THREE))
    name_keepers(service, "keeper4")
    service.start("keeper4")
    require(within(LONG, lambda: "does not name" in service.log("keeper4")), "it has no ledger")
    put_back = machine_images(service, "keeper4")
    service.kill("keeper4")
    network.heal()
    network.cut(newcomer, service.ports_of("keeper3"))
    service.start("keeper4")
    require(within(LONG, lambda: "mend the links" in service.log("keeper4")), "it is not listed")
    return service, put_back


@known_issue("a keeper is listed although it cannot reach enough others to count")
def test_payments_flow_beside_a_new_keeper_that_cannot_wake(isolated_site):
    service, _ = list_a_keeper_that_cannot_wake(isolated_site)
    expect(service.try_to_pay(seconds=WATCH), "payments", "none")


@known_issue("a new keeper fetches only what was released, and so never its own list")
def test_a_list_that_the_new_keeper_lacks_stops_no_recovery(isolated_site):
    service, put_back = list_a_keeper_that_cannot_wake(isolated_site)
    lose_everything(service)
    put_back()
    isolated_site.network.heal()
    service.start("keeper4")
    is_possible = within(WATCH, lambda: service.recover("--dry-run").ok)
    expect(is_possible, "a recovery", service.recover("--dry-run"))
