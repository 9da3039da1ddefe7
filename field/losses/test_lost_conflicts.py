"""A payment that was refused for another's id does not take that id after a loss."""

import pytest

from rigs.bank_programs import Desk, go_back_to, image_of
from rigs.holds import add_payee, payment
from rigs.interfaces import Json, Python
from rigs.service import expect, known_issue, require


@known_issue("only `kedge pay` and ISO 20022 bar a payment that got id_conflict")
@pytest.mark.parametrize("interface", [Json, Python])
def test_a_duplicate_stays_refused_after_a_loss(site, interface):
    service = add_payee(site.service(names=["replica1"]), limit=1000)
    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    bank, due, duplicate = interface(site, service, desk, "bank"), payment("X"), payment("X", 9)
    require(bank.pay([due]) + bank.pay([duplicate]) == ["settled", "refused"], "no conflict")
    go_back_to(service, backup)
    desk.accept(service)
    said = bank.pay([duplicate]) + bank.pay([due])
    expect(said == ["refused", "settled"], "the first payment to keep its id", said)
