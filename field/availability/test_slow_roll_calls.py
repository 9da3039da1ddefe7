"""Disks that are fast enough for payments are fast enough to reopen the service."""

from rigs.disks import slow_disks, use_faulty_disks
from rigs.service import LONG, THREE, expect, known_issue


def test_the_service_reopens_on_slow_disks_after_a_crash(site):
    use_faulty_disks(site)
    service = site.service()
    service.pay(1)
    service.kill()
    slow_disks(service, 600, *THREE)
    service.start()
    expect(service.opens(LONG), "an open service", service.status("replica1"))


@known_issue("a roll call gives a far slower disk than its own too little time", always=False)
def test_the_service_reopens_although_one_needed_disk_is_slow(site):
    use_faulty_disks(site)
    service = site.service()
    service.pay(1)
    service.kill()
    slow_disks(service, 1000, "replica2")
    service.start()
    expect(service.try_to_pay(seconds=40), "a payment", service.status("replica1"))
