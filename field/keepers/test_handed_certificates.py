"""A keeper with a sound disk stays whole when it is handed the newest certificate."""

import shutil

from rigs.disasters import kept_service
from rigs.keepers import ALL, counts
from rigs.operators import killed_recovery
from rigs.service import KEEPERS, LONG, expect, require, within


def count(service, names):
    return within(LONG, lambda: all(counts(service, it) for it in names))


def hand_over(service, names):
    for name in names:
        shutil.copy(service.identity, service.node(name) / "service.pem")


def counting(site):
    service = kept_service(site)
    service.pay(10)
    require(count(service, KEEPERS), "one does not count")
    return service


def recovered_without_two_keepers(site):
    service = counting(site)
    service.stop(*KEEPERS[3:])
    require((recovery := service.recover()).ok, recovery)
    service.pay(1)
    return service


def test_keepers_start_with_the_certificate_that_was_published_as_the_power_failed(site):
    service = counting(site)
    killed_recovery(service, "publish")
    service.kill()
    hand_over(service, ALL)
    service.start()
    expect(count(service, KEEPERS), "five keepers that count", "fewer")


def test_keepers_restart_before_they_have_the_ledger_of_their_new_certificate(site):
    service, late = recovered_without_two_keepers(site), KEEPERS[3:]
    service.kill(*filter(service.is_running, service.names))
    service.start(*late)
    require(within(LONG, lambda: all("counts once" in service.log(it) for it in late)), late)
    hand_over(service, late)
    moved = within(LONG, lambda: all("going on under" in service.log(it) for it in late))
    require(moved, "one has not taken the certificate")
    service.kill(*late)
    service.start(*KEEPERS[1:])
    # They give no status until a replica has issued their HTTPS certificates.
    wake = within(LONG, lambda: all("counts, from seqno" in service.log(it) for it in late))
    expect(wake, "keepers that count", "none")
