"""A bank's programs of release 0.4.0 still add up on a ledger with holds."""

import json
import os
import subprocess
import sys

from rigs.holds import CALLERS, add_payee, answer, decide, funds, hold, pay, payment
from rigs.service import EXEMPT, LONG, kedge, release, released, require, within

PYTHON_READER = """
import json, sys
from kedge import Client

url, identity, key, account = sys.argv[1:]
with Client([url], identity=identity, certificate=f"{key}.pem", key=f"{key}.key") as bank:
    assert not hasattr(bank, "decide")
    statement = bank.statement(account)
    moved = [it.amount for it in statement.movements]
    print(json.dumps([moved, statement.closing.balance, next(bank.feed(1)).transactions]))
"""


def total(transactions, account):
    """As a program may that knows only payments which settle or are rejected."""
    paid = (it for it in transactions if it["kind"] == "payment" and it["status"] != "rejected")
    return sum(it["amount"] if it["to"] == account else -it["amount"] for it in paid)


def test_statements_pages_and_feeds_of_the_last_release_add_up(site, monkeypatch):
    # Those programs cannot sign, and neither could those that opened their accounts.
    monkeypatch.setattr("rigs.signing.SigningConnection.order", lambda *_: {})
    service = add_payee(site.service(names=["replica1"], snapshot_every=10, **EXEMPT), limit=10**6)
    pay(service, [hold("yes", 10), hold("no", 100), hold("open", 1000), hold("late", 10_000, ms=1)])
    decide(service, ["yes"])
    decide(service, ["no"], confirm=False)
    pay(service, [payment("one", 2, attachment="AAEC"), payment("two", 3)], atomic=True)
    back = payment("back", 4, returns={"bank": "bank", "id": "yes"})
    pay(service, [back | {"from": "other", "to": "bank"}], "other")
    require(within(LONG, lambda: funds(service) == (-11, 1000)), "the hold did not expire")
    assert total(answer(service, "/v1/transactions")["transactions"], "other") == 11

    url = f"https://127.0.0.1:{service.ports['replica1']}"
    for bank, sign in ("bank", -1), ("other", 1):
        key, moved = service.office / CALLERS[bank], [sign * it for it in (10, 2, 3, -4)]
        flags = "--url", url, "--identity", service.identity, "--timeout", LONG
        flags += "--cert", f"{key}.pem", "--key", f"{key}.key"
        with release("0.4.0"):
            statement = kedge("statement", bank, *flags)
            assert [it["amount"] for it in statement.json["movements"]] == moved, statement
            for kinds in "payments", "settled", "all":
                assert (page := kedge("transactions", "--kinds", kinds, *flags)).ok, page
                assert total(page.json["transactions"], bank) == sum(moved)
        environment = os.environ | {"PYTHONPATH": str(released("0.4.0") / "python")}
        command = [sys.executable, "-c", PYTHON_READER, url, service.identity, key, bank]
        listed, balance, fed = json.loads(subprocess.check_output(command, env=environment))
        assert (listed, balance, total(fed, bank)) == (moved, sum(moved), sum(moved))
