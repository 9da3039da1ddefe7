"""Two disks are rolled back, and no commit point tells of the payments that they held."""

import shutil
import signal

import pytest

from rigs.disks import lose_unsynced_pledge, watch_pledges
from rigs.outages import WATCH, leader_first, replicas, takes_payments
from rigs.service import LONG, empty, expect, require, within


@pytest.mark.parametrize("fault", ["a crash", "a power loss"])
def test_two_rollbacks_just_after_a_payment_do_not_lose_it(isolated_site, fault):
    watch_pledges(isolated_site)
    service, network = isolated_site.service(names=replicas(7)), isolated_site.network
    service.pay(1)
    require(service.opens(LONG), "the replicas lag")
    names = leader_first(service)
    near, far = names[:4], names[4:]
    rolled_back, crashed = near[2:], far[:2]
    for name in rolled_back:
        service.kill(name)
        shutil.copytree(service.data(name), service.node(name) / "image")
        service.start(name)
        require(service.opens(LONG), f"{name} did not come back")

    network.cut(service.ports_of(*near), service.ports_of(*far))
    paid = within(LONG, lambda: any(takes_payments(service, name, 100) for name in near))
    require(paid, "four of seven took no payment")
    service.kill(*crashed, *rolled_back)
    for name in rolled_back:
        empty(service.data(name))
        shutil.copytree(service.node(name) / "image", service.data(name), dirs_exist_ok=True)
        if fault == "a power loss":
            lose_unsynced_pledge(service, name)
    service.signal(signal.SIGSTOP, far[2])  # It must hear nothing while the cut moves.
    network.heal()
    network.cut(service.ports_of(*near[:2]), service.ports_of(*rolled_back, *far))
    service.signal(signal.SIGCONT, far[2])
    service.start(*crashed, *rolled_back)

    shown = within(WATCH, lambda: service.call(far[2], "/v1/accounts/B")[1].get("balance"))
    expect(not shown or shown > 100, "no answer, or every acknowledged payment", shown)
    # The keepers hide a leader that lacks the payments. But the service would stay closed.
    network.heal()
    expect((service.balance() or 0) > 100, "every payment", service.alarms())
