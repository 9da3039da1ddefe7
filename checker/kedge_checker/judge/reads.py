"""Checks that reads are linearizable, and show a bank only what is its own.

The ledger fixes the order of all writes, so no search is needed: a read must show the state at
some seqno no lower than any that a client had been shown before the read was sent.
"""

from bisect import bisect_right

from kedge_checker import digests
from kedge_checker.judge.history import History, has_id, request_of
from kedge_checker.judge.verdict import Check
from kedge_checker.record import BROKEN, OPERATOR, Fault, Read


def on_replicas(history: History) -> Check:
    reads = [read for read in history.record.all(Read) if not read.mirror]
    return _judge("P4: reads on replicas are linearizable", history, reads)


def on_mirrors(history: History) -> Check:
    reads = [read for read in history.record.all(Read) if read.mirror]
    return _judge("P4: reads on mirrors are linearizable", history, reads)


def when_cut_off(history: History) -> Check:
    """Here a refusal counts as a case, since refusing is all that a cut-off node can do."""
    check = Check("P4: a node that is cut off refuses reads or answers them rightly")
    cuts = [fault for fault in history.record.all(Fault) if fault.cut_off]
    for read in history.record.all(Read):
        if any(read.node in cut.cut_off and cut.start < read.start < cut.end for cut in cuts):
            check.expect(_unanswered(read) or _is_right(history, read), read)
    return check


def _judge(promise: str, history: History, reads: list[Read]) -> Check:
    check = Check(promise)
    for read in reads:
        if not _unanswered(read):
            floor = history.floor.before(read.start)
            check.expect(_is_right(history, read), read, "was sent after seqno", floor)
    return check


def _unanswered(read: Read) -> bool:
    return read.status in (BROKEN, 503)


def _is_right(history: History, read: Read) -> bool:
    judge = {"account": _account, "channel": _channel, "page": _page, "receipt": _receipt}
    return judge[read.kind](history, read, history.floor.before(read.start))


def _account(history: History, read: Read, floor: int) -> bool:
    opened = history.books.opening(read.target)
    if not opened or read.caller not in (OPERATOR, opened["bank"]):
        return read.status == 404
    if read.status != 200:
        return read.status == 404 and opened["seqno"] > floor
    as_of, standing = read.body["as_of"], (read.body["balance"], read.body.get("held", 0))
    return (
        floor <= as_of
        and _existed(history, as_of, read)
        and standing == history.books.standing(read.target, as_of)
        and all(read.body[name] == opened[name] for name in ("bank", "currency", "credit_limit"))
    )


def _channel(history: History, read: Read, floor: int) -> bool:
    if read.status != 200:
        return False
    starts = history.books.channels.get((read.caller, read.target), [])
    sequence = read.body["sequence"]
    if not bisect_right(starts, floor) <= sequence <= len(starts):
        return False
    return sequence == 0 or _existed(history, starts[sequence - 1], read)


def _page(history: History, read: Read, floor: int) -> bool:
    books, first = history.books, int(read.target)
    # A seqno beyond a loss may mean either history, until the bank has acknowledged that loss.
    beyond = [
        each for each in history.losses if each.bank == read.caller and first > each.after + 1
    ]
    if read.status != 200:
        error = read.body.get("error", {})
        told = read.status, *(error.get(name) for name in ("code", "epoch", "after"))
        return any(
            told == (409, "history_lost", loss.epoch, loss.after) and read.start < loss.end
            for loss in beyond
        )
    if any(loss.since < read.start and read.end < loss.start for loss in beyond):
        return False
    seqnos, following = read.body["seqnos"], read.body["next"]
    last = max([floor if following is None else following - 1, *seqnos])
    visible = [
        each for each in history.ledger.between(first, last) if books.is_on_page(read.caller, each)
    ]
    shown = set(seqnos)
    # The interface does not say whether a bank's page lists the opening of its own accounts.
    due = [
        each
        for each in visible
        if read.caller == OPERATOR or each["kind"] == "payment" or each["seqno"] in shown
    ]
    return (
        digests.of_page(due) == read.body["digest"]
        and (following is None or following > max([first, *seqnos]))
        and (not seqnos or _existed(history, seqnos[-1], read))
    )


def _receipt(history: History, read: Read, floor: int) -> bool:
    found = history.ledger.at(int(read.target))
    if found is None or not history.books.may_prove(read.caller, found):
        return read.status == 404
    optional = read.caller != OPERATOR and found["kind"] != "payment"
    if read.status == 403:  # What 0.1.0 recorded has no time, and no salt to hide its neighbours.
        return optional and history.upgrade is not None and found.get("time") is None
    return read.status == 200 or (read.status == 404 and (optional or found["seqno"] > floor))


def _existed(history: History, seqno: int, read: Read) -> bool:
    """Whether the ledger's transaction at `seqno` can have been there when the read ended."""
    found = history.ledger.at(seqno)
    if found is None:
        return False
    if has_id(found):
        return history.id_first_sent(found) < read.end
    return found["kind"] != "payment" or history.first_sent(request_of(found)) < read.end
