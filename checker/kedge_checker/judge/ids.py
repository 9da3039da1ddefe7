"""Checks of payments with ids: each id has one place, and every answer gives it."""

from collections import defaultdict

from kedge.model import Json
from kedge_checker.judge.deals import losses_of_decider
from kedge_checker.judge.history import History
from kedge_checker.judge.verdict import Check
from kedge_checker.record import BROKEN, IdAnswer

PLACE = "id", "seqno", "time", "status", "reason", "expires"
KNOWS_NO_IDS = {400: "unknown field `id`", 404: "/v1/openapi.json lists the paths"}
"""The words with which release 0.1.0 refuses an id, or a path that only ids need."""


def used_once(history: History) -> Check:
    check = Check("No id is in the ledger twice, and each is there as and after it was sent")
    for key, found in history.by_id.items():
        floor = history.floor.before(sent := history.id_first_sent(found[0]))
        holds = len(found) == 1 and sent < float("inf") and found[0]["seqno"] > floor
        check.expect(holds, key, found, "was sent after seqno", floor)
    return check


def answers_agree(history: History) -> Check:
    check = Check("Whatever any bank is told of an id is its place and status at that time")
    firsts = defaultdict(list)
    for answer in history.record.all(IdAnswer):
        if answer.status in (BROKEN, 503, 504) or _predates_ids(history, answer):
            continue
        key = answer.bank, answer.id
        found = history.by_id.get(key, [{}])[0]
        check.expect(_is_right(history, answer, found), answer, "; found", found)
        if answer.verb == "pay" and "seqno" in answer.body and not answer.body.get("repeated"):
            firsts[key].append(answer)
    for answers in firsts.values():
        check.expect(len(answers) == 1, "each was told that it came first:", answers)
    return check


def _predates_ids(history: History, answer: IdAnswer) -> bool:
    if not history.upgrade or history.upgrade.start < answer.end:
        return False
    message = answer.body.get("error", {}).get("message", "")
    return answer.status in KNOWS_NO_IDS and KNOWS_NO_IDS[answer.status] in message


def _is_right(history: History, answer: IdAnswer, found: Json) -> bool:
    floor = history.floor.before(answer.start)
    is_unused = not found or found["seqno"] > floor
    is_void = is_unused or found["status"] == "rejected"
    if answer.status != 200:
        may_miss = {"read": is_unused, "read as payee": is_void}
        return answer.status == 404 and may_miss.get(answer.verb, False)
    is_decision = answer.verb in ("confirm", "refuse")
    if is_decision and answer.body.get("status") == "refused":
        if answer.body.get("reason") == "group_failed":
            return _has_ended_otherwise(history, answer)
        if answer.body.get("reason") == "unreconciled":
            return _was_waiting(history, answer, found)
        return answer.body.get("reason") == "unknown_hold" and is_void
    if not found or history.id_first_sent(found) > answer.end:
        return False
    is_another = found["kind"] == "payment" and not answer.payment.items() <= found.items()
    if answer.verb == "pay" and is_another:
        found = {"id": answer.id, "status": "refused", "reason": "id_conflict"}
    endings = history.endings.get((answer.bank, answer.id), [])[:1]
    allowed = [ending for ending in endings if history.id_first_sent(ending) < answer.end]
    if not is_decision and all(ending["seqno"] > floor for ending in endings):
        allowed.append(found)
    return any(all(answer.body.get(name) == each.get(name) for name in PLACE) for each in allowed)


def _has_ended_otherwise(history: History, decision: IdAnswer) -> bool:
    """Whether another hold of its group ended, and not by this decision or its like."""
    own = decision.bank, decision.id
    others = [name for name in history.groups.get(own, ()) if name != own]
    endings = [ending for name in others for ending in history.endings.get(name, [])]
    asked_for = "settled" if decision.verb == "confirm" else "released"
    return any(each["status"] != asked_for for each in endings)


def _was_waiting(history: History, decision: IdAnswer, hold: Json) -> bool:
    """Whether a confirmation can have met the hold overdue, and its decider unaware of a loss."""
    endings = history.endings.get((decision.bank, decision.id))
    if decision.verb != "confirm" or not endings:
        return False
    sent_later = [
        applied.first
        for request, applied in history.applied.items()
        if decision.end < history.first_sent(request) < float("inf")
    ]
    preceded = min([endings[0]["seqno"], *sent_later])  # The refusal came before this seqno.
    return (
        max(hold["seqno"], history.floor.before(decision.start)) < preceded
        and (history.ledger.at(preceded) or {}).get("time", "") >= hold["expires"]
        and any(decision.start < loss.end for loss in losses_of_decider(history, hold, preceded))
    )
