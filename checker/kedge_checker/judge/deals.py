"""Checks of holds, atomic groups and returns. `ids` checks what the banks were told of them."""

from collections import defaultdict
from datetime import datetime, timedelta

from kedge.model import Json
from kedge_checker.judge.books import name_of
from kedge_checker.judge.history import History
from kedge_checker.judge.verdict import Check
from kedge_checker.record import LossAcknowledged


def holds_end_once(history: History) -> Check:
    check = Check("Every hold ends exactly once: as its decider asked, or else at its deadline")
    for name in history.by_id.keys() | history.endings.keys():
        hold, endings = history.by_id.get(name, [{}])[0], history.endings.get(name, [])
        if hold.get("status") != "held" and not endings:
            continue
        holds = hold.get("status") == "held" and len(endings) == 1
        if holds:
            began, deadline = (datetime.fromisoformat(hold[each]) for each in ("time", "expires"))
            holds = deadline - began == timedelta(milliseconds=hold["hold"]["ms"])
            asked = history.id_first_sent(endings[0])
            holds &= asked < float("inf") and endings[0]["seqno"] > history.floor.before(asked)
            holds &= _is_timely(history, hold, endings[0])
        check.expect(holds, hold, "ended as", endings)
    return check


def losses_of_decider(history: History, hold: Json, seqno: int) -> list[LossAcknowledged]:
    """How the hold's decider acknowledged each loss that came before that seqno."""
    decider = hold["hold"].get("decider") or history.books.opening(hold["to"]).get("bank")
    # A recovery may keep more than it vouches for. All of that was executed before the loss.
    own = (loss for loss in history.losses if loss.bank == decider)
    return [loss for loss in own if history.inherited.get(loss.epoch, loss.after) < seqno]


def _is_timely(history: History, hold: Json, ending: Json) -> bool:
    """Until its decider has acknowledged an accepted loss, an overdue hold can only be refused."""
    losses = losses_of_decider(history, hold, ending["seqno"])
    is_late = ending["time"] >= hold["expires"]
    if ending["status"] == "expired":
        return is_late and all(ending["seqno"] > history.floor.before(it.start) for it in losses)
    if not is_late:
        return ending["status"] in ("settled", "released")
    is_excused = any(history.id_first_sent(ending) < loss.end for loss in losses)
    return ending["status"] == "released" and is_excused


def groups_are_whole(history: History) -> Check:
    check = Check("No group is half applied, or half confirmed")
    for names in set(history.groups.values()):
        legs = [history.by_id[name][0] for name in names if name in history.by_id]
        if not legs:
            continue
        first = legs[0]["seqno"]
        is_whole = [leg["seqno"] for leg in legs] == list(range(first, first + len(names)))
        endings = [ending for name in names for ending in history.endings.get(name, [])]
        rejected = {leg["status"] == "rejected" for leg in legs}
        confirmed = {ending["status"] == "settled" for ending in endings}
        check.expect(is_whole and len(rejected) == 1 and len(confirmed) <= 1, legs, endings)
    return check


def returned_once(history: History) -> Check:
    check = Check("No payment is returned twice")
    returns = defaultdict(list)
    for leaves in [*history.by_id.values(), *history.endings.values()]:
        for leaf in leaves:
            if "returns" in leaf and leaf["status"] == "settled":
                returns[name_of(leaf["returns"])].append(leaf)
    for settled in returns.values():
        check.expect(len(settled) == 1, settled)
    return check
