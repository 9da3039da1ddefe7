"""An atomic request tells no bank of payments between others."""

import uuid

import pytest

from rigs.holds import add_payee, answer, pay, payment, statuses
from rigs.service import expect, require

MOST = 2**63 - 1


@pytest.fixture
def service(site):
    """With the banks `other` and `third`, which has the account T."""
    service = add_payee(site.service(), limit=10**9)
    third = {"add_bank": {"name": "third", "key": service.new_key("third")}}
    answer(service, "/v1/directory", {"changes": [third]})
    answer(service, "/v1/accounts", {"accounts": [{"id": "T", "bank": "third", "currency": "EUR"}]})
    return service


def to_third(source, amount):
    return payment(str(uuid.uuid4()), to="T") | {"from": source, "amount": amount}


def test_the_reasons_for_a_rejection_do_not_depend_on_the_payees_balance(service):
    def reasons():
        return statuses(pay(service, [to_third("A", 1), to_third("B", MOST - 1000)], atomic=True))

    before = reasons()
    require(statuses(pay(service, [to_third("other", 5000)], "other")) == ["settled"], "not paid")
    expect((after := reasons()) == before, before, after)


def test_what_a_payee_sees_of_a_group_does_not_depend_on_its_other_payments(service):
    def seen(id):
        pay(service, [payment(id), to_third("A", 1)], atomic=True)
        return answer(service, f"/v1/payments/{id}?bank=bank", caller="other")["group"]

    groups = [seen("first"), seen("second")]
    expect(groups == [{"size": 2, "position": 0}] * 2, "only its size and place", groups)


@pytest.mark.parametrize("second", ["b1", "new"])
def test_a_member_in_other_company_is_no_repeat(service, second):
    def send(*ids):
        return statuses(pay(service, list(map(payment, ids)), atomic=True))

    require(send("a0", "a1") + send("b0", "b1") == ["settled"] * 4, "not paid")
    expect((said := send("a0", second))[0] == "id_conflict", "a conflict", said)
    expect((said := send("a0", "a1")) == ["settled"] * 2, "the first results", said)
