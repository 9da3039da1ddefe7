"""A recovery goes by the links between the seats and the keepers, and among the keepers."""

from rigs.disasters import kept_service
from rigs.operators import CLEAN, add_clean_machines, code
from rigs.service import KEEPERS, THREE, expect
from rigs.unattended import SPARES, pay_as_bank, roles, standing_by


def test_replicas_that_reach_two_keepers_lose_their_seats(isolated_site):
    service = standing_by(isolated_site)
    isolated_site.network.cut(service.ports_of(*THREE), service.ports_of(*KEEPERS[:3]))
    pay_as_bank(service)
    assert roles(service)[0] == set(SPARES)


def test_no_service_is_closed_for_machines_that_reach_two_keepers(isolated_site):
    service = kept_service(isolated_site)
    add_clean_machines(service)
    isolated_site.network.cut(service.ports_of(*CLEAN), service.ports_of(*KEEPERS[:3]))
    refusal = service.recover("--onto", ",".join(CLEAN))
    expect(code(refusal) == "too_few_replicas", "a refusal", refusal)
    assert all(f"cannot reach {name}" in refusal.text for name in KEEPERS[:3]), refusal
    service.pay(1)
