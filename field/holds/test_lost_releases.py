"""A hold that its decider was told was released does not settle after a loss."""

import pytest

from rigs.bank_programs import Desk, go_back_to, image_of
from rigs.clocks import clocks_off_by
from rigs.holds import add_payee, decide, funds, hold, pay, statuses
from rigs.iso20022 import OTHER_HELD, Gateway, new_uetr, pacs002, pacs008, transfer
from rigs.operators import code
from rigs.service import LONG, expect, require, within


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10**6)


@pytest.fixture
def desk(site, service):
    return Desk(service, site.dir / "payee", caller="other")


def ending(desk, id, verdict):
    return statuses(desk.run("decide", "--bank", "bank", id, verdict).json["results"])


def test_accepting_a_loss_releases_again_what_a_gateway_gave_as_released(site, service, desk):
    payer = Gateway(site, service, "bank")
    payee = Gateway(site, service, "other", "--identity", desk.identity)
    answered, read, undecided = uetrs = [new_uetr() for _ in range(3)]
    message = pacs008(*(transfer(uetr, payee=OTHER_HELD) for uetr in uetrs))
    require(payer.send(message) == ["PDNG"] * 3, "the holds")
    backup = image_of(service, site.dir / "backup")
    require(statuses(decide(service, [read], confirm=False)) == ["released"], "a release")
    require(payee.inbox("holds")[0][-1].get("status") == "released", "its item")
    require(payee.send(pacs002(answered, "RJCT")) == ["RJCT MS03"], "the other release")
    payer.kill()
    payee.kill()
    go_back_to(service, backup)
    require(funds(service) == (0, 300), "the loss")

    desk.accept(service)
    expect(funds(service) == (0, 100), "two to be released again", funds(service))
    payee.start()
    said = [payee.send(pacs002(uetr, "ACCP")) for uetr in (answered, read, undecided)]
    assert said == [["RJCT MS03"], ["RJCT MS03"], ["ACSC"]]


def test_a_confirmation_settles_no_hold_whose_release_was_lost(site, service, desk):
    pay(service, [hold("kept")])
    backup = image_of(service, site.dir / "backup")
    pay(service, [hold("lost")])
    for id in "kept", "lost":
        require(ending(desk, id, "--refuse") == ["released"], "the release")
    go_back_to(service, backup)
    # The payer's key accepts the loss in the decider's folder, and cannot end the hold.
    by_payer = Desk(service, site.dir / "payer")
    by_payer.identity = desk.identity
    identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    done = by_payer.run("follow", "--once", "--accept", identity)
    expect(done.names("with a key of each of the banks"), "a call for the decider's key", done)
    require(funds(service) == (0, 1), "the loss")

    assert ending(desk, "kept", "--confirm") == ["released"]
    # Its payer had not heard, and sends it again. Another hold is the decider's to confirm.
    require(statuses(pay(service, [hold("lost"), hold("new", 5)])) == ["held"] * 2, "the holds")
    assert ending(desk, "lost", "--confirm") == ["released"]
    assert ending(desk, "new", "--confirm") == ["settled"]
    assert funds(service) == (-5, 0)


def test_accepting_a_loss_ends_a_hold_whose_expiry_was_lost(site, service, desk):
    """Its payer's retry would wait for it, and its decider for that retry."""
    pay(service, [hold("X")])
    backup = image_of(service, site.dir / "backup")
    service.stop()
    with clocks_off_by("+2h"):
        service.start()
        require(within(LONG, lambda: funds(service) == (0, 0)), "no expiry")
        require(ending(desk, "X", "--confirm") == ["expired"], "no word of it")
        go_back_to(service, backup)
        require(funds(service) == (0, 1), "the loss")
        desk.accept(service)
        assert funds(service) == (0, 0)


def test_a_release_that_cannot_be_noted_leaves_the_outcome_unknown(site, service, desk):
    pay(service, [hold("first"), hold("yes"), hold("no")])
    require(ending(desk, "first", "--confirm") == ["settled"], "no first decision")
    (rows := site.dir / "rows.csv").write_text("bank,id,confirm\nbank,yes,true\nbank,no,false\n")
    desk.dir.chmod(0o555)
    done = desk.run("decide", "--file", rows, obey_modes=True, timeout=10)
    require(funds(service) == (-2, 0), done)
    expect(code(done) == "outcome_unknown", "no claim that nothing was applied", done)
