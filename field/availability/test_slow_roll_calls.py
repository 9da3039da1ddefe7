"""Disks that are fast enough for payments are fast enough to reopen the service."""

import tomllib

import pytest

from rigs.disks import slow_disks, use_faulty_disks
from rigs.operators import settle
from rigs.service import LONG, THREE, expect


def test_the_service_reopens_on_slow_disks_after_a_crash(site):
    use_faulty_disks(site)
    service = site.service()
    service.pay(1)
    service.kill()
    slow_disks(service, 600, *THREE)
    service.start()
    expect(service.opens(LONG), "an open service", service.status("replica1"))


@pytest.mark.parametrize("slow", ["a longer log's", "the shorter log's"])
def test_the_service_reopens_with_unequal_logs_and_one_slow_disk(site, slow):
    use_faulty_disks(site)
    service = site.service()
    service.kill("replica2")
    service.pay(1)
    settle(service, "replica1", "replica3")
    service.kill()
    slow_disks(service, 1000, "replica2" if slow == "the shorter log's" else "replica1")
    service.start()
    expect(service.try_to_pay(seconds=40), "a payment", service.status("replica1"))


@pytest.mark.parametrize("choose", [min, max], ids=["the candidate's", "a voter's"])
def test_the_service_reopens_although_one_needed_disk_is_slow(site, choose):
    use_faulty_disks(site)
    service = site.service()
    service.pay(1)
    settle(service)
    service.kill()
    listed = tomllib.loads((service.office / "operator.toml").read_text())["replicas"]
    # The least key wins a tie between equal logs.
    slow_disks(service, 1000, choose(listed, key=lambda node: node["key"])["name"])
    service.start()
    expect(service.try_to_pay(seconds=40), "a payment", service.status("replica1"))
