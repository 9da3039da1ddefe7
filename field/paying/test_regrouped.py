"""A group that moved no money is not told in part as settled."""

import pytest

from rigs.bank_programs import Desk
from rigs.holds import add_payee, funds, payment
from rigs.interfaces import Commands, Json, Python
from rigs.service import expect, require


@pytest.mark.parametrize("interface", [Python, Json, Commands])
def test_a_member_is_a_repeat_only_in_the_company_that_it_had(site, interface):
    service = add_payee(site.service(names=["replica1"]), limit=1000)
    bank = interface(site, service, Desk(service, site.dir / "desk"), "bank")
    require(bank.pay([payment("A"), payment("B")], True) == ["settled"] * 2, "the first group")
    said = bank.pay([payment("A"), payment("C", 100)], True)
    require(funds(service) == (-2, 0), "the second group has moved money")
    expect(said == ["refused"] * 2, "the whole group to be refused", said)


@pytest.mark.parametrize("interface", [Python, Json, Commands])
def test_so_is_one_whose_deadline_is_left_out(site, interface):
    service = add_payee(site.service(names=["replica1"]), limit=1000)
    desk = Desk(service, site.dir / "desk")
    first, bank = (it(site, service, desk, "bank") for it in (Json, interface))
    for ids in "AB", "CD":
        group = [payment(id, not_after="2100-01-01T00:00:00Z") for id in ids]
        require(first.pay(group, True) == ["settled"] * 2, "the first groups")
    for ids, status in ("AD", "refused"), ("AE", "refused"), ("AB", "settled"):
        assert bank.pay([payment(id) for id in ids], True) == [status] * 2, ids
    assert funds(service) == (-4, 0)
