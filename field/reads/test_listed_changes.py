"""The list of changes shows all credit, however it was given."""

import pytest

from rigs.holds import answer
from rigs.reads import pay_until_saved
from rigs.service import expect


def changes(service, caller):
    found, seqno = [], 1
    while seqno:
        page = answer(service, f"/v1/transactions?from={seqno}&kinds=changes", caller=caller)
        found, seqno = found + page["transactions"], page.get("next")
    return found


@pytest.mark.parametrize("is_sealed", [False, True])
def test_credit_that_is_given_at_an_opening_is_listed_with_its_author(site, is_sealed):
    """Its segment has no other change, so the search would pass over it."""
    service = site.service()
    pay_until_saved(service, service.seqno + 1000)
    terms = {"bank": "bank", "currency": "EUR"}
    accounts = [{"id": "rich", "credit_limit": 777, **terms}, {"id": "plain", **terms}]
    answer(service, "/v1/accounts", {"accounts": accounts})
    if is_sealed:
        pay_until_saved(service, service.seqno + 1000)
    operators = answer(service, "/v1/directory")["operator"]
    for caller in "operator", "bank":
        opened = {it["id"]: it for it in changes(service, caller) if it["kind"] == "account"}
        expect(set(opened) == {"A", "B", "rich"}, "each account with credit", opened)
        assert opened["rich"]["credit_limit"] == 777
    assert changes(service, "operator")[-1]["signed_by"] in operators
