"""A recovery takes a mirror's payments although they are hard to come by."""

import os

from rig import LONG, known_issue, release, require
from test_mirror_disasters import (
    await_mirror,
    expect_all_kept,
    lose_replicas,
    mirrored,
    without_the_mirror,
)


def test_a_mirror_whose_log_takes_half_a_minute_to_read_is_not_passed_over(site):
    service = mirrored(site, proxied=True, snapshot_every=20_000)
    for _ in range(4):
        require(service.try_to_pay(1000, os.urandom(500).hex(), LONG), "a payment failed")
    await_mirror(service)
    lose_replicas(service)
    held = sum(file.stat().st_size for file in service.data("mirror1").glob("ledger/*.segment"))
    service.links["mirror1"].rate = held / 30
    expect_all_kept(service)


@known_issue("a mirror whose snapshot has no manifest counts only where its log joins other files")
def test_a_mirror_that_began_under_replicas_of_the_last_release_is_not_passed_over(site):
    with release("0.3.0"):
        service = mirrored(site)
    without_the_mirror(service, 2500)
    lose_replicas(service)
    expect_all_kept(service)
