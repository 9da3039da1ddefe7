"""However many segments an intruder has closed, the operators' recovery reopens the service."""

from rigs.break_ins import recovered
from rigs.disasters import expect_nothing_lost
from rigs.intruder import Intruder
from rigs.operators import APPROVALS
from rigs.service import KEEPERS, THREE, expect, require

# More than keepers take evidence for in one segment.
CUTS, AT_ONCE = 3100, 100


def test_his_unreleased_cuts_do_not_keep_the_successor_closed(site):
    service = site.service(names=[*THREE, *KEEPERS[:3]], snapshot_every=200_000, **APPROVALS)
    service.await_keepers()
    service.pay(5)
    intruder = Intruder(service)
    released = intruder.after[0]
    for _ in range(CUTS // AT_ONCE):
        for _ in range(AT_ONCE):
            intruder.add_cut(commit=released)
        intruder.deliver()

    recovery = recovered(service)
    expect(recovery.ok, "a service that opens", recovery)
    require(service.try_to_pay(), "no payment was taken")
    expect_nothing_lost(service, recovery)
