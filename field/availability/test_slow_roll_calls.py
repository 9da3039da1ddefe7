"""Disks that are fast enough for payments are fast enough to reopen the service."""

from rigs.disks import slow_disks, use_faulty_disks
from rigs.service import LONG, THREE, expect


def test_the_service_reopens_on_slow_disks_after_a_crash(site):
    use_faulty_disks(site)
    service = site.service()
    service.pay(1)
    service.kill()
    slow_disks(service, 600, *THREE)
    service.start()
    expect(service.opens(LONG), "an open service", service.status("replica1"))
