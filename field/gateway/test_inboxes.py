"""No other bank can make an inbox mislead its reader, or stop it."""

import base64

import pytest

from rigs.holds import HOUR, add_payee, answer, decide, pay, payment, statuses
from rigs.iso20022 import Gateway, new_uetr, pacs008, text, transfer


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
