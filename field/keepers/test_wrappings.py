"""A recovery goes through keepers that an intruder has given one block, each in other bytes."""

import pytest

from rigs.disasters import expect_nothing_lost, kept_service, lose_everything
from rigs.intruder import TIME_PASSED, Intruder
from rigs.operators import settle
from rigs.service import KEEPERS, LONG, require, sealed_ends, within

# Each takes another number of bytes.
COMMITS = 1, 24, 300, 70_000, 2**33


@pytest.mark.parametrize("is_sealed", [False, True])
def test_one_block_under_five_headers_stops_no_recovery(isolated_site, is_sealed):
    service = kept_service(isolated_site, snapshot_every=200_000)
    service.pay(5)
    intruder = Intruder(service)
    stamp, ports = intruder.stamp(), service.ports_of(*KEEPERS)
    # Or one would fetch the block from another.
    isolated_site.network.block(ports, callers=ports)
    for keeper, commit in zip(KEEPERS, COMMITS, strict=True):
        twin = intruder.twin()
        twin.add_block([TIME_PASSED], stamp, commit=commit)
        if is_sealed:
            twin.add_cut(stamp=stamp)
            twin.add_block([TIME_PASSED], stamp, commit=twin.tree.size)
        require(twin.deliver([keeper]).holders, f"{keeper} does not hold it")
    for keeper in KEEPERS if is_sealed else ():
        require(within(LONG, lambda it=keeper: sealed_ends(service.data(it))), "it is not sealed")
    isolated_site.network.heal()
    lose_everything(service)
    expect_nothing_lost(service, service.recover())
    service.await_keepers()
    settle(service)
