"""Checks of what was paid: against what banks were told, and against the payment rules."""

from collections import Counter

from kedge_checker.judge.history import History
from kedge_checker.judge.verdict import Check
from kedge_checker.record import BROKEN, Final, Opened


def acknowledged_survive(history: History) -> Check:
    check = Check("P1: every acknowledged payment is in the ledger, as and where it was told")
    for name, attempt in history.acknowledged.items():
        request, found = history.requests[name], history.applied.get(name)
        intact = (
            found is not None
            and found.is_whole(request)
            and found.outcomes == attempt.body["outcomes"]
        )
        check.expect(intact, request, attempt, "; found", found, cases=request.size)
    return check


def accounts_survive(history: History) -> Check:
    check = Check("P1: every acknowledged account is in the ledger")
    for opened in history.record.all(Opened):
        found = history.books.opening(opened.account["id"])
        check.expect(opened.account.items() <= found.items(), opened, "; found", found)
    return check


def order_is_real_time(history: History) -> Check:
    check = Check("P1: a payment comes after all that were acknowledged before it was sent")
    for request, found in history.applied.items():
        floor = history.floor.before(history.first_sent(request))
        check.expect(found.first > floor, request, found, "was sent after seqno", floor)
    return check


def applied_once_and_whole(history: History) -> Check:
    check = Check("Each request in the ledger was sent, and is there once, whole and in sequence")
    last: Counter[tuple[str, str]] = Counter()
    for name, found in history.applied.items():
        request = history.requests.get(name)
        if request is None:
            check.expect(False, "nobody sent", name, found)
            continue
        follows = request.sequence == last[request.bank, request.channel] + 1
        last[request.bank, request.channel] = request.sequence
        check.expect(found.is_whole(request) and follows, request, "; found", found)
    return check


def resends_agree(history: History) -> Check:
    check = Check("A request that is sent again gets its first results")
    for attempts in history.attempts.values():
        answers = [attempt for attempt in attempts if attempt.status == 200]
        for later in answers[1:]:
            check.expect(later.body == answers[0].body, answers[0], later)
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
    for place, found, reason in history.unruly:
        check.expect(False, "place", place, "holds", found, "; the rules give", reason)
    check.expect(True, cases=len(history.ledger) - len(history.unruly))
    return check


def times_never_decrease(history: History) -> Check:
    check = Check("Recorded times never decrease along the ledger")
    for latest, found in history.times.backwards:
        check.expect(False, found, "comes after", latest)
    check.expect(True, cases=history.times.count)
    return check


def nodes_agree(history: History) -> Check:
    check = Check("Every node serves the same ledger and balances, and money is conserved")
    books = history.books
    balances = books.balances(len(history.ledger))
    for final in history.record.all(Final):
        check.expect(not final.differs_at, final.node, "serves another ledger at", final.differs_at)
        totals: Counter[str] = Counter()
        for account, balance in final.balances.items():
            totals[books.opening(account).get("currency", "")] += balance
            check.expect(balance == balances.get(account), final.node, account, balance)
        check.expect(not any(totals.values()), final.node, "has totals of", totals)
    return check
