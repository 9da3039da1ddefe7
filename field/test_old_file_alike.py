"""Two files that begin alike are both over five days old. The first comes back."""

import re

import pytest
from desk import REQUEST, a_week_later, invoices, payment_file
from rig import expect, require


@pytest.mark.parametrize("is_alike", [False, True], ids=["control", "alike"])
def test_an_old_file_after_an_old_one_that_began_alike(site, service, desk, is_alike):
    standing = invoices(REQUEST, "standing order")
    mon = ("--file", payment_file(site.dir / "mon.csv", standing + invoices(5, "mon")))
    rows = (standing if is_alike else []) + invoices(5, "tue")
    tue = ("--file", payment_file(site.dir / "tue.csv", rows), "--again")
    require(desk.pay(*mon).ok, "Monday's file")
    require(desk.pay(*tue).ok, "Tuesday's file")
    with a_week_later(service):
        before = service.balance()
        done = desk.pay(*mon)
        if advised := re.search(r"--sequence (\d+) sends the rest", done.text):
            done = desk.pay(*mon, "--sequence", advised[1])
        moved = service.balance() - before
    expect(moved == 0, "a file that was paid whole to pay nothing", f"{moved} moved, ok={done.ok}")
