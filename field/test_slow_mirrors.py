"""A recovery reads a mirror for as long as its bytes keep coming."""

import os

from rig import LONG, require
from test_mirror_disasters import await_mirror, expect_all_kept, lose_replicas, mirrored


def test_a_mirror_whose_log_takes_half_a_minute_to_read_is_not_passed_over(site):
    service = mirrored(site, proxied=True, snapshot_every=20_000)
    for _ in range(4):
        require(service.try_to_pay(1000, os.urandom(500).hex(), LONG), "a payment failed")
    await_mirror(service)
    lose_replicas(service)
    held = sum(file.stat().st_size for file in service.data("mirror1").glob("ledger/*.segment"))
    service.links["mirror1"].rate = held / 30
    expect_all_kept(service)
