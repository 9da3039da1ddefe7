"""Holds from `bank` to the bank `other`, and their decisions, as plain HTTPS requests."""

from rigs.service import LONG, require

CALLERS = {"bank": "banks/bank", "other": "other"}
HOUR = 3_600_000


def answer(service, path, body=None, caller="operator"):
    status, reply = service.ask(path, body, CALLERS.get(caller, caller), LONG)
    require(status == 200, f"{path} got {status} {reply}")
    return reply


def add_payee(service, limit):
    """Adds `other`. Each bank gets an account of its own name, with that credit limit."""
    added = {"add_bank": {"name": "other", "key": service.new_key("other")}}
    answer(service, "/v1/directory", {"changes": [added]})
    terms = {"currency": "EUR", "credit_limit": limit}
    accounts = [{"id": bank, "bank": bank, **terms} for bank in CALLERS]
    answer(service, "/v1/accounts", {"accounts": accounts})
    return service


def payment(id, amount=1, **parts):
    return {"id": id, "from": "bank", "to": "other", "amount": amount, "currency": "EUR", **parts}


def hold(id, amount=1, ms=HOUR):
    return payment(id, amount, hold={"ms": ms})


def pay(service, payments, bank="bank", **more):
    results = answer(service, "/v1/payments", {"payments": payments, **more}, bank)["results"]
    service.seqno = max(service.seqno, *(result.get("seqno") or 0 for result in results))
    return results


def decisions(ids, confirm=True, was_settled=False, **more):
    word = {"bank": "bank", "confirm": confirm} | ({"was_settled": True} if was_settled else {})
    return {"decisions": [{"id": id, **word} for id in ids], **more}


def decide(service, ids, confirm=True, **more):
    return answer(service, "/v1/decisions", decisions(ids, confirm, **more), "other")["results"]


def statuses(results):
    return [result.get("reason") or result["status"] for result in results]


def funds(service):
    """The payer's balance, and what it has on hold."""
    account = answer(service, "/v1/accounts/bank")
    return account["balance"], account["held"]


def ledger(service):
    """Every payment, hold and ending, in order."""
    found, seqno = [], 1
    while seqno:
        page = answer(service, f"/v1/transactions?from={seqno}&limit=1000&kinds=all")
        found += [each for each in page["transactions"] if each["kind"] in ("payment", "hold")]
        seqno = page.get("next")
    return found
