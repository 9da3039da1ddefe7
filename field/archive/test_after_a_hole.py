"""A service that was recovered across a hole in its history can be used as any other."""

import pytest

from rigs.bank_programs import image_of
from rigs.gaps import expect_kept, make_hole
from rigs.operators import await_evidence
from rigs.service import LONG, THREE, expect, require

HOLE = range(2000, 4500)


@pytest.fixture
def service(site):
    service = site.service()
    service.pay(5700)
    await_evidence(service, *THREE)
    return service


def restore(site, service, hole):
    make_hole(backup := image_of(service, site.dir / "backup"), hole)
    service.restore(backup)


@pytest.mark.parametrize("has_hole", [False, True])
def test_a_new_file_is_paid_or_the_way_is_named(site, service, has_hole):
    restore(site, service, HOLE if has_hole else ())
    expect_kept(service, service.recover_as_advised(), service.paid)
    require(service.opens(LONG), "not open")
    file = site.dir / "today.csv"
    file.write_text("from,to,amount,currency,reference\nA,B,7,EUR,new\n")
    done = service.as_bank("pay", "--file", file)
    expect(done.ok or done.names("--batch"), "a payment, or the flag that makes it", done)


@pytest.mark.parametrize("paid", ["after", "in"])
def test_a_receipt_from_the_hole_does_not_condemn_the_history(site, service, paid):
    """A refusal will do, if it says that the receipt is the reason."""
    file = site.dir / "bank.cose"
    saved = service.as_bank("receipt", 2500 if paid == "in" else service.seqno, "--out", file)
    require(saved.ok, saved)
    restore(site, service, HOLE)
    done = service.recover_as_advised("--receipts", file)
    expect(done.ok or "receipt" in done.json["error"]["code"] or done.names(file.name), "why", done)
    require(done.ok or service.recover_as_advised().ok, "no recovery")
    assert service.balance() == service.paid
