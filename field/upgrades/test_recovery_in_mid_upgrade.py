"""Today's command recovers a service at any step of its upgrade from 0.4.0."""

import pytest

from rigs.mirrors import await_mirror, await_saved, lose_replicas, mirrored
from rigs.service import LONG, THREE, expect, release, require


@pytest.mark.parametrize("upgraded", [0, 1, 2, 3])
@pytest.mark.parametrize("source", ["the disks", "the mirror"])
def test_a_service_is_recovered_with_some_of_its_nodes_upgraded(site, source, upgraded):
    new = ("mirror1", *THREE)[:upgraded]
    with release("0.4.0"):
        service = mirrored(site)
        service.pay(1500)
        await_mirror(service)
        await_saved(service, 0)
    for name in new:
        service.stop(name)
        service.start(name)
        require(service.opens(LONG), f"{name} stays closed")
    service.pay(2500)
    await_mirror(service)
    if source == "the mirror":
        lose_replicas(service)
        for name in THREE:
            if name in new:
                service.start(name)
            else:
                with release("0.4.0"):
                    service.start(name)
    recovery = service.recover_as_advised()
    if source == "the mirror" and not recovery.ok and recovery.names("runs 0.4.0"):
        service.stop(*THREE)
        service.start(*THREE)
        recovery = service.recover_as_advised()
    expect(recovery.ok, "a recovery", recovery.text)
    kept = service.ask("/v1/accounts/B", seconds=LONG)[1].get("balance")
    expect(kept == service.paid, f"{service.paid} payments", (kept, recovery.text))
    service.pay(1)
