"""Checks of what was paid: against what banks were told, and against the payment rules."""

from collections import Counter

from kedge.model import Json
from kedge_checker.judge.history import History
from kedge_checker.judge.verdict import Check
from kedge_checker.record import BROKEN, Final, Opened, Request, digest


def acknowledged_survive(history: History) -> Check:
    check = Check("P1: every acknowledged payment is in the ledger, as and where it was told")
    seen = set()
    for attempt in history.acknowledgements:
        request, results = history.requests[attempt.request], attempt.body["results"]
        if request.id in seen:
            continue
        seen.add(request.id)
        for index, payment in enumerate(request.payments):
            told = results[index] if index < len(results) else {"seqno": 0}
            found = history.books.at(told["seqno"])
            intact = found is not None and _holds(found, _as_sent(request, payment) | told)
            check.expect(intact, request.id, "was told", told, "by", attempt.node, "; found", found)
    return check


def accounts_survive(history: History) -> Check:
    check = Check("P1: every acknowledged account is in the ledger")
    for opened in history.record.all(Opened):
        found = history.books.accounts.get(opened.account["id"], {})
        check.expect(_holds(found, opened.account), opened, "; found", found)
    return check


def order_is_real_time(history: History) -> Check:
    check = Check("P1: a payment comes after all that were acknowledged before it was sent")
    for request, payments in history.applied.items():
        floor = history.floor.before(history.first_sent(request))
        check.expect(payments[0]["seqno"] > floor, payments[0], "was sent after seqno", floor)
    return check


def applied_once_and_whole(history: History) -> Check:
    check = Check("Each request in the ledger was sent, and is there once, whole and in sequence")
    last: Counter[tuple[str, str]] = Counter()
    for name, found in history.applied.items():
        request = history.requests.get(name)
        if request is None:
            check.expect(False, "nobody sent", found[0])
            continue
        sent = [_as_sent(request, payment) for payment in request.payments]
        whole = len(found) == len(sent) and all(map(_holds, found, sent))
        follows = request.sequence == last[request.bank, request.channel] + 1
        last[request.bank, request.channel] = request.sequence
        check.expect(whole and follows, request, "is at", [each["seqno"] for each in found])
    return check


def resends_agree(history: History) -> Check:
    check = Check("A request that is sent again gets its first results")
    for attempts in history.attempts.values():
        answers = [attempt for attempt in attempts if attempt.status == 200]
        for later in answers[1:]:
            check.expect(later.body["results"] == answers[0].body["results"], answers[0], later)
    return check


def refused_never_applied(history: History) -> Check:
    check = Check("P4: a request that was only ever refused is never applied")
    for name, attempts in history.attempts.items():
        if all(attempt.status == 503 for attempt in attempts):
            check.expect(name not in history.applied, attempts, history.applied.get(name))
    return check


def answers_are_allowed(history: History) -> Check:
    check = Check("A spent number gets a 409 that names the next, and a fresh one never does")
    for name, attempts in history.attempts.items():
        request = history.requests[name]
        for attempt in attempts:
            if attempt.status in (BROKEN, 503, 504):
                continue
            if request.conflicting:
                expected = attempt.body.get("error", {}).get("expected", 0)
                allowed = attempt.status == 409 and expected > request.sequence
            else:
                allowed = attempt.status == 200
            check.expect(allowed, attempt, request)
    return check


def outcomes_follow_the_rules(history: History) -> Check:
    check = Check("Seqnos have no gaps, and each outcome is what the rules give")
    for seqno, found in enumerate(history.record.ledger, start=1):
        right = found["seqno"] == seqno
        reason = history.books.reasons.get(seqno)
        if found["kind"] == "payment":
            status = "rejected" if reason else "settled"
            right &= (found["status"], found.get("reason")) == (status, reason)
        check.expect(right, "place", seqno, "holds", found, "; the rules give", reason)
    return check


def nodes_agree(history: History) -> Check:
    check = Check("Every node serves the same ledger and balances, and money is conserved")
    ledger, books = history.record.ledger, history.books
    whole = digest(ledger)
    balances = books.balances(len(ledger))
    for final in history.record.all(Final):
        check.expect(final.digest == whole, final.node, "serves another ledger")
        totals: Counter[str] = Counter()
        for account, balance in final.balances.items():
            totals[books.accounts.get(account, {}).get("currency", "")] += balance
            check.expect(balance == balances.get(account), final.node, account, balance)
        check.expect(not any(totals.values()), final.node, "has totals of", totals)
    return check


def _as_sent(request: Request, payment: Json) -> Json:
    return payment | {
        "bank": request.bank,
        "channel": request.channel,
        "sequence": request.sequence,
    }


def _holds(found: Json, wanted: Json) -> bool:
    return all(found.get(name) == value for name, value in wanted.items())
