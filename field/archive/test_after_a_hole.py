"""A service that was recovered from a mirror's snapshot can be used and kept up as any other."""

import shutil

import pytest

from rigs.mirrors import (
    await_mirror,
    expect_all_kept,
    lose_replicas,
    mirrored,
    without_the_mirror,
)
from rigs.service import LONG, THREE, expect, require, within


def recovered(site, has_hole):
    service = mirrored(site)
    service.pay(1500)
    if has_hole:
        without_the_mirror(service, 3000)
    service.pay(1200)
    await_mirror(service)
    lose_replicas(service)
    expect_all_kept(service)
    service.kill("mirror1")
    require(within(LONG, lambda: all(map(service.is_current, THREE))), "not open")
    return service


@pytest.mark.parametrize("has_hole", [False, True])
def test_a_new_file_is_paid_or_the_way_is_named(site, has_hole):
    service = recovered(site, has_hole)
    file = site.dir / "today.csv"
    file.write_text("from,to,amount,currency,reference\nA,B,7,EUR,new\n")
    done = service.as_bank("pay", "--file", file)
    expect(done.ok or done.names("--batch"), "a payment, or the flag that makes it", done)


@pytest.mark.parametrize("paid", ["after", "in"])
def test_a_receipt_from_the_hole_does_not_condemn_the_mirrors_history(site, paid):
    """A refusal will do, if it says that the receipt is the reason."""
    service, file = mirrored(site), site.dir / "bank.cose"
    service.pay(1500)
    backup = service.back_up(site.dir / "backup")
    in_hole = service.seqno + 1000
    without_the_mirror(service, 3000)
    service.pay(1200)
    await_mirror(service)
    saved = service.as_bank("receipt", in_hole if paid == "in" else service.seqno, "--out", file)
    require(saved.ok, saved)
    lose_replicas(service)
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*THREE)
    done = service.recover_as_advised("--receipts", file)
    expect(done.ok or "receipt" in done.json["error"]["code"] or done.names(file.name), "why", done)
    require(service.recover_as_advised().ok and service.balance() == service.paid, "no recovery")
