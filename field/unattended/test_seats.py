"""A recovery that starts by itself leaves a sound replica its seat."""

from rigs.disks import slow_disks, use_faulty_disks
from rigs.service import expect
from rigs.unattended import pay_as_bank, roles, standing_by


def test_a_replica_with_slow_syncs_keeps_its_seat(site):
    use_faulty_disks(site)
    service = standing_by(site)
    service.kill("replica1", "replica2")
    slow_disks(service, 300, "replica3")
    pay_as_bank(service)
    replicas, _ = roles(service)
    expect("replica3" in replicas, "a seat for replica3", replicas)
