"""No other bank can make an inbox mislead its reader, or stop it."""

import base64
import hashlib

import pytest

from rigs.holds import HOUR, add_payee, answer, decide, funds, pay, payment, statuses
from rigs.iso20022 import OTHER, Gateway, new_uetr, pacs002, pacs004, pacs008, text, transfer


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10**6)


def test_a_hold_that_a_bank_only_decides_is_not_shown_as_paid_to_it(site, service):
    """The file of agents has only the first of these accounts, and B is the payer's own."""
    unlisted = {"id": "..", "bank": "other", "currency": "EUR"}
    answer(service, "/v1/accounts", {"accounts": [unlisted]})
    payees = {"listed": "other", "decided": "B", "unlisted": ".."}
    terms = {"ms": HOUR, "decider": "other"}
    pay(service, [payment(id, to=to, hold=terms) for id, to in payees.items()])
    assert statuses(decide(service, payees)) == ["settled"] * 3
    for bank, ids in ("other", ["listed", "unlisted"]), ("bank", list(payees)):
        items, _ = Gateway(site, service, bank).inbox("holds")
        assert [it.get("id") for it in items if it.get("status") == "settled"] == ids
        assert {it.get("id") for it in items} == set(ids)


def test_no_attachment_spoils_a_page(site, service):
    def with_note(note):
        extra = f"<SplmtryData><Envlp>{note}</Envlp></SplmtryData></CdtTrfTxInf>"
        message = pacs008(transfer(uetr := new_uetr(), "0.01").replace("</CdtTrfTxInf>", extra))
        return payment(uetr, attachment=base64.b64encode(message.encode()).decode())

    sound = '<Note xmlns:p="http://example.com/a?b#c" p:a="1" xml:lang="de">ü</Note>'
    odd = [
        "<xml:note/>",
        '<Note xmlns:p="" p:a="1"/>',
        "<N\U00010000/>",
        '<Note a\U00010000="1"/>',
        *(f'<Note xmlns="{it}"/>' for it in ("a}b c", "urn:x:100%", "urn:x:a#b#c", ":x", "1:x")),
        *(f'<Note xmlns="http://{it}/"/>' for it in ("a:b", "a:", "a@b@c", "a/b&amp;c#d")),
    ]
    pay(service, [with_note(it) for it in (*odd, sound)])
    (*notices, last), _ = Gateway(site, service, "other").inbox("payments")
    assert [text(it, "Ntfctn/Ntry/Amt") for it in notices] == ["0.01"] * len(odd)
    assert text(last, "Note") == "ü"


def test_a_payment_to_its_own_unlisted_account_is_shown_to_a_bank(site, service):
    pay(service, [payment("plain", to="B"), payment("held", to="B", hold={"ms": HOUR})])
    gateway = Gateway(site, service, "bank")
    shown = [[it.get("status") for it in gateway.inbox(name)[0]] for name in ("payments", "holds")]
    assert shown == [["settled"], ["held"]]


@pytest.mark.parametrize("has_message", [False, True], ids=["bare", "with its pacs.004"])
def test_the_answer_to_a_held_return_decides_no_other_hold(site, service, has_message):
    """Each bank's ids are its own, so the other may have a hold under the returned one's."""
    gateway, original = Gateway(site, service, "bank"), new_uetr()
    pay(service, [payment(original, 100)])
    back = {"from": "other", "to": "bank", "hold": {"ms": HOUR}}
    held = payment(new_uetr(), 40, returns={"bank": "bank", "id": original}, **back)
    if has_message:
        held["id"] = f"{original}-return-{hashlib.sha256(b'r1').hexdigest()[:20]}"
        held["attachment"] = base64.b64encode(pacs004(original, "0.40", "r1").encode()).decode()
    assert statuses(pay(service, [held, payment(original, 5000, **back)], "other")) == ["held"] * 2
    item = gateway.inbox("holds")[0][0]
    named = text(item, "UETR") or text(item, "OrgnlUETR")
    assert (text(item, "Ntry/Amt"), named) == ("0.40", None if has_message else held["id"])
    if named:
        assert gateway.send(pacs002(named, "ACCP", payer=OTHER)) == ["ACSC"]
        assert funds(service) == (-60, 0)
