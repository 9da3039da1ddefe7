"""A camt.053 has every payment of the period that it names."""

from xml.etree import ElementTree

import pytest

from rigs.clocks import clocks_off_by
from rigs.holds import add_payee, answer, pay, payment
from rigs.iso20022 import text
from rigs.service import LONG, kedge, require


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


def test_a_business_date_comes_in_numbered_pages_whose_balances_join(site):
    service = add_payee(site.service(names=["replica1"]), limit=100)

    def close():
        return kedge("day", "close", "--dir", service.office, "--timeout", LONG).json["closed"]

    def statement(date, size):
        flags = "--date", date, "--camt053", site.dir / "day.xml", "--page-size", size
        return service.as_bank("statement", "bank", *flags, "--timeout", LONG)

    def pages(date, size):
        require((done := statement(date, size)).ok, done)
        found = [ElementTree.parse(file) for file in done.json["pages"]]
        assert len({text(page, "Stmt/Id") for page in found}) == 1
        return [
            (
                text(page, "PgNb"),
                text(page, "LastPgInd"),
                [(text(it, "Amt"), text(it, "SubTp/Cd")) for it in page.iterfind(".//{*}Bal")],
                [text(it, "Amt") for it in page.iterfind(".//{*}Ntry")],
            )
            for page in found
        ]

    pay(service, [payment("before", 50)])
    close()
    pay(service, [payment(f"p{amount}", amount) for amount in (1, 2, 3, 4)])
    busy, quiet = close(), close()
    pay(service, [payment("after")])

    assert not statement("2999-01-01", 2).ok
    assert list(site.dir.glob("day*")) == []
    assert pages(busy, 2) == [
        ("1", "false", [("0.50", None), ("0.53", "INTM")], ["0.01", "0.02"]),
        ("2", "true", [("0.53", "INTM"), ("0.60", None)], ["0.03", "0.04"]),
    ]
    assert sorted(it.name for it in site.dir.glob("day*")) == ["day-00001.xml", "day-00002.xml"]
    assert [entries for *_, entries in pages(busy, 3)] == [["0.01", "0.02", "0.03"], ["0.04"]]
    assert pages(quiet, 2) == [("1", "true", [("0.60", None)] * 2, [])]
