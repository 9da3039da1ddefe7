"""Keepers whose data directories are put back know that they may have been fenced."""

import shutil

from rigs.disasters import kept_service
from rigs.keepers import counts, payment, says
from rigs.operators import await_signed, killed_recovery, settle
from rigs.service import KEEPERS, LONG, THREE, expect, require, within
from rigs.unattended import SPARES


def test_two_keepers_whose_backups_lack_only_the_fence_confirm_no_payment(isolated_site):
    site, network, restored = isolated_site, isolated_site.network, KEEPERS[:2]
    service, far = kept_service(site, (*THREE, *SPARES)), (*THREE, *KEEPERS[3:])
    service.pay(10)
    await_signed(service, *THREE)
    settle(service)
    for name in restored:
        service.kill(name)
        shutil.copytree(service.data(name), site.dir / name)
        service.start(name)
    require(within(LONG, lambda: all(counts(service, it) for it in KEEPERS)), "one does not count")

    network.cut(service.ports_of(*far), service.ports_of(*SPARES, *KEEPERS[:3]))
    with network.out_of_clients_reach(service.ports_of(*far)):
        old = shutil.copy(service.identity, site.dir / "old.pem")
        killed_recovery(service, "publish")
    new, service.identity = service.identity, old

    service.kill(*restored)
    network.heal()
    network.cut(service.ports_of(*far, *restored), service.ports_of(*SPARES, KEEPERS[2]))
    for name in restored:
        shutil.rmtree(service.data(name))
        shutil.copytree(site.dir / name, service.data(name))
    service.start(*restored)
    for name in restored:
        expect(says(service, name, "vouch for nothing"), "a keeper in doubt", service.status(name))
    status, reply = service.ask("/v1/payments", payment("last"), seconds=5)
    expect(status != 200, "no payment under the identity that has ended", reply)

    network.heal()
    require(within(LONG, lambda: all(counts(service, it) for it in KEEPERS)), "one does not count")
    service.identity = new
    require((again := service.recover()).ok, again)
    service.pay(1)
