"""Who changed what, who approved a recovery, and whether funds are low."""

from concurrent.futures import ThreadPoolExecutor

from rigs.disasters import approval_of
from rigs.holds import add_payee, answer, hold, pay, payment
from rigs.operators import APPROVALS
from rigs.service import LONG, expect, kedge, require


def test_changes_are_listed_without_the_payments(site):
    service = site.service(snapshot_every=50)
    for limit in 10**8, 10**9:
        for _ in range(6):
            service.pay(50)
        service.operate("change-accounts", "A", "--credit-limit", limit)
    add_payee(service, 1)
    service.pay(100)

    def listed(kinds, *caller):
        words = "transactions", "--kinds", kinds, "--limit", 10_000, "--dir", service.office
        return kedge(*words, *caller).json["transactions"]

    for caller in (), ("--as", "bank"):
        changes, every = listed("changes", *caller), listed("all", *caller)
        due = [
            each
            for each in every
            if each["kind"] in ("change", "account_change")
            or (each["kind"] == "account" and each["credit_limit"])
        ]
        expect(changes == due[: len(changes)], due, changes)
        limits = [each["credit_limit"] for each in changes if each["kind"] == "account_change"]
        expect(limits == [10**8, 10**9], "both limits", changes)
        expect(('"other"' in str(changes).replace("'", '"')) == (not caller), "its own", changes)


def test_an_auditor_sees_who_approved_a_recovery(site):
    service = site.service(**APPROVALS)
    require((recovery := service.recover(*approval_of(service))).ok, recovery)
    (shown,) = answer(service, "/v1/recoveries")["recoveries"]
    approvers, operators = set(shown["approved_by"]), answer(service, "/v1/directory")["operator"]
    expect(len(approvers) == 2 and approvers <= set(operators), "two operators", shown)
    (shown,) = answer(service, "/v1/recoveries", caller="bank")["recoveries"]
    expect("approved_by" not in shown, "no operator's key for a bank", shown)


def test_a_bank_is_told_when_its_funds_are_low_and_lists_past_balances(site):
    service = add_payee(site.service(), 100)
    (first,) = pay(service, [payment("first", 30)])
    words = "balance", "bank", "--low", 50, "--timeout", LONG
    expect((ample := service.as_bank(*words)).ok, "70 to be enough", ample)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(service.as_bank, *words, "--wait")
        pay(service, [hold("second", 21)])
        low = waiting.result()
    expect(low.names("funds_low") and low.names(49), "an alert at 49", low)

    answer(service, "/v1/accounts", {"accounts": [{"id": "AB", "bank": "bank", "currency": "EUR"}]})
    pay(service, [payment("third", 5)])
    for when, due in (("--as-of", first["seqno"]), -30), (("--at", first["time"]), 0):
        listed = service.as_bank("accounts", *when).json["accounts"]
        balances = {each["id"]: each["balance"] for each in listed}
        expect("AB" not in balances and balances.get("bank", 0) == due, due, listed)
