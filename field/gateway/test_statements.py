"""A camt.053 has every payment of the period that it names."""

from xml.etree import ElementTree

import pytest

from rigs.clocks import clocks_off_by
from rigs.holds import add_payee, answer, pay, payment
from rigs.iso20022 import text
from rigs.service import LONG, require


@pytest.mark.parametrize("offset", ["+5", "+120", "-120"])
def test_its_closing_balance_is_that_of_its_time_whatever_the_desks_clock(site, offset):
    service, file = add_payee(site.service(names=["replica1"]), limit=10), site.dir / "day.xml"
    pay(service, [payment("before")])
    with clocks_off_by(offset):
        done = service.as_bank("statement", "bank", "--camt053", file, "--timeout", LONG)
    require(done.ok, done)
    pay(service, [payment("after")])
    closing = ElementTree.parse(file).findall(".//{*}Bal")[1]
    then = answer(service, f"/v1/accounts/bank?at={text(closing, 'DtTm')}")
    assert (text(closing, "Amt"), then["balance"]) == ("0.01", -1)
