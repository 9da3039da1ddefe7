"""A recovery takes a mirror's payments although they are hard to come by."""

import os

from rigs.mirrors import (
    await_mirror,
    await_whole,
    expect_all_kept,
    lose_replicas,
    mirrored,
    without_the_mirror,
)
from rigs.operators import settle
from rigs.outages import begin_recovery
from rigs.service import LONG, THREE, expect, known_issue, open_segment, release, require, within


def two_mirrors(site):
    service = site.service(
        names=[*THREE, "mirror1", "mirror2"], proxied=True, snapshot_every=20_000
    )
    service.pay(1)
    settle(service)
    return service


def pay_megabytes(service, *mirrors):
    for _ in range(4):
        require(service.try_to_pay(1000, os.urandom(500).hex(), LONG), "a payment failed")
    settle(service, *mirrors)
    lose_replicas(service)
    return sum(file.stat().st_size for file in service.data("mirror1").glob("ledger/*.segment"))


def test_a_mirror_whose_log_takes_half_a_minute_to_read_is_not_passed_over(site):
    service = two_mirrors(site)
    service.stop("mirror2")
    service.links["mirror1"].rate = pay_megabytes(service, "mirror1") / 26
    service.start("mirror2")
    expect_all_kept(service)


def test_a_slow_mirror_is_not_read_to_its_end_if_a_fast_one_has_as_much(site):
    service = two_mirrors(site)
    held, slow = pay_megabytes(service, "mirror1", "mirror2"), service.links["mirror1"]
    slow.rate = 40_000
    service.start(*THREE)
    offer = service.recover("--dry-run")
    expect(offer.json["error"].get("last") == service.seqno, "every payment", offer)
    expect(slow.moved < held, "the slow one to be given up", f"{slow.moved} bytes")


@known_issue("a mirror earns time with bytes that are no part of the ledger", always=False)
def test_junk_from_a_mirror_earns_it_no_time(site):
    """Its log takes a second to read, and the junk after it four minutes.

    This mirror is honest, so the junk has a file of its own, which the mirror never looks at.
    """
    service = two_mirrors(site)
    service.stop("mirror2")
    await_mirror(service)
    await_whole(service)
    lose_replicas(service)
    log = open_segment(service.data("mirror1"))
    log.with_name(f"{service.seqno + 100:020}{log.name[20:]}").write_bytes(bytes([1]) * (16 << 20))
    service.links["mirror1"].rate = 64 << 10
    service.start(*THREE)
    command = begin_recovery(site, service, "--dry-run")
    expect(within(40, lambda: command.poll() is not None), "an answer in 40 s", "none")


def test_a_mirror_that_began_under_replicas_of_the_last_release_is_not_passed_over(site):
    with release("0.4.0"):
        service = mirrored(site)
    without_the_mirror(service, 2500)
    lose_replicas(service)
    expect_all_kept(service)


def test_an_upgraded_mirror_completes_a_snapshot_that_it_saved_without_its_manifest(site):
    with release("0.3.0"):
        service = mirrored(site)
        without_the_mirror(service, 2500, budget=None)
    service.stop()
    saved = max(service.data("mirror1").glob("snapshots/*.snapshot"))
    before = saved.read_bytes()
    service.start()
    service.pay(10)
    await_mirror(service)
    is_replaced = within(LONG, lambda: not saved.exists() or saved.read_bytes() != before)
    expect(is_replaced, "it to be saved again", service.status("mirror1"))
    lose_replicas(service)
    expect_all_kept(service)
