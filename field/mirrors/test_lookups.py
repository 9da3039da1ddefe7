"""A reader that reaches only a mirror learns what became of a payment."""

from kedge import Payment
from rigs.bank_programs import Desk
from rigs.service import THREE


def test_a_payment_is_looked_up_through_a_mirror(isolated_site):
    site = isolated_site
    service = site.service(names=[*THREE, "mirror1"])
    with Desk(service, site.dir / "payer").client() as bank:
        bank.pay([Payment("A", "B", 1, "EUR", id="X"), Payment("A", "none", 1, "EUR", id="R")])
    desk = Desk(service, site.dir / "reader", names=["mirror1"])
    site.network.block(service.ports_of(*THREE), callers=[0])
    assert (done := desk.run("payment", "X", "--trust-mirrors")).json.get("status") == "settled", (
        done
    )
    assert (done := desk.run("payment", "R", "--trust-mirrors")).json.get("status") == "rejected", (
        done
    )
    with desk.client(trust_mirrors=True) as bank:
        assert [it and it["status"] for it in bank.payments(["X", "Y"])] == ["settled", None]
