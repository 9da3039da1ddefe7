"""A leader whose disk hangs, and that nobody can relieve, does not pass for a service at work."""

from rigs.disks import hang_disks, use_faulty_disks
from rigs.outages import leader_first, lose
from rigs.unattended import pay_as_bank, standing_by


def test_the_spares_take_over_from_a_bare_majority_whose_leader_hangs(site):
    use_faulty_disks(site)
    service = standing_by(site)
    lose(service, leader_first(service)[-1])
    leader = service.leader()
    hang_disks(service, leader)
    pay_as_bank(service)
    service.kill(leader)
    assert service.balance() == service.paid
