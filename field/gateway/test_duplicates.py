"""A transfer that was turned away as a duplicate settles after a loss by no road."""

import pytest

from rigs.bank_programs import Desk, go_back_to, image_of
from rigs.holds import add_payee, funds
from rigs.iso20022 import Gateway, agents_file, new_uetr, pacs008, transfer
from rigs.service import expect, require


@pytest.mark.parametrize("before", ["gateway", "pay"])
@pytest.mark.parametrize("after", ["gateway", "pay"])
def test_a_duplicate_stays_rejected_after_a_loss(site, before, after):
    def settles(by, message):
        if by == "pay":
            (path := site.dir / "message.xml").write_text(message)
            return desk.run("pay", "--file", path, "--agents", agents_file(site), "--resume").ok
        gateway = Gateway(site, service, "bank", "--identity", desk.identity)
        said = gateway.send(message)
        gateway.kill()
        return said == ["ACSC"]

    service = add_payee(site.service(names=["replica1"]), limit=10**6)
    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    uetr = new_uetr()
    first, duplicate = (pacs008(transfer(uetr, amount)) for amount in ("1.00", "900.00"))
    require(settles(before, first) and not settles(before, duplicate), "one of the two")
    go_back_to(service, backup)
    desk.accept(service)
    said = settles(after, duplicate), settles(after, first), funds(service)
    expect(said == (False, True, (-100, 0)), "only the first to settle", said)


def test_a_new_msgid_makes_no_duplicate(site):
    def pay(name):
        (path := site.dir / "message.xml").write_text(pacs008(only, id=name))
        return desk.run("pay", "--file", path, "--agents", agents_file(site))

    service = add_payee(site.service(names=["replica1"]), limit=10**6)
    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    only = transfer(new_uetr(), "1.00")
    require(pay("m1").ok and pay("m2").names("id_conflict"), "one of the two")
    go_back_to(service, backup)
    desk.accept(service)
    expect((done := pay("m1")).ok and funds(service) == (-100, 0), "the lost one to settle", done)
