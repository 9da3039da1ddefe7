"""The record, indexed for the checks."""

import multiprocessing
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import accumulate, count, groupby
from typing import TypeVar

from kedge.model import Json
from kedge_checker import digests
from kedge_checker.judge.books import Books, Name, name_of
from kedge_checker.ledger import BATCH, Ledger
from kedge_checker.record import (
    UPGRADE,
    Attempt,
    Fault,
    IdAnswer,
    IdCall,
    LossAcknowledged,
    Read,
    Record,
    Request,
)

T = TypeVar("T")


class Floor:
    """The highest seqno that some client had been shown before a given moment."""

    def __init__(self, sightings: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(sightings)
        self._times = [moment for moment, _ in ordered]
        self._highest = [0, *accumulate((seqno for _, seqno in ordered), max)]

    def before(self, moment: float) -> int:
        return self._highest[bisect_left(self._times, moment)]


@dataclass(slots=True)
class Applied:
    """All the payments in the ledger whose references name one request."""

    first: int
    senders: set[tuple[str, str, int]]
    """Each bank, channel and sequence number that they are listed under."""
    size: int = 0
    terms: int = 0
    outcomes: int = 0

    def is_whole(self, request: Request) -> bool:
        sender = request.bank, request.channel, request.sequence
        return (self.senders, self.size, self.terms) == ({sender}, request.size, request.terms)


class Times:
    """Follows the recorded times along the ledger. They all have one form, so compare as text."""

    def __init__(self) -> None:
        self.count = 0
        self.backwards: list[tuple[str, Json]] = []
        """Transactions with no time, or an earlier one, after the time given."""
        self._latest = ""

    def follow(self, batch: list[Json]) -> None:
        for found in batch:
            time = found.get("time") or ""
            if time < self._latest:
                self.backwards.append((self._latest, found))
            elif time:
                self.count += 1
            self._latest = time


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.ledger = record.ledger
        self.requests = {request.id: request for request in record.all(Request)}
        self.attempts: dict[str, list[Attempt]] = defaultdict(list)
        for attempt in record.all(Attempt):
            self.attempts[attempt.request].append(attempt)
        self.acknowledgements = [each for each in record.all(Attempt) if each.status == 200]
        self.acknowledged = {each.request: each for each in reversed(self.acknowledgements)}
        """Each request's first 200."""
        self.losses = record.all(LossAcknowledged)
        self.upgrade = next((each for each in record.all(Fault) if each.name == UPGRADE), None)
        self.id_calls: dict[Name, list[IdCall]] = defaultdict(list)
        self.groups: dict[Name, tuple[Name, ...]] = {}
        """For each payment that was sent in a group, all its members."""
        for call in record.all(IdCall):
            self.id_calls[call.bank, call.id].append(call)
            if call.verb == "pay" and call.group:
                self.groups[call.bank, call.id] = tuple((call.bank, each) for each in call.group)
        self.by_id: dict[Name, list[Json]] = {}
        """The ledger's payments and cancellations, by their bank and id."""
        self.endings: dict[Name, list[Json]] = {}
        """Likewise the transactions that end holds."""
        self.inherited: dict[int, int] = {}
        """For each epoch that a recovery opened, the last seqno that it kept."""
        self.books = Books()
        self.unruly: list[tuple[int, Json, str | None]] = []
        """Transactions out of place or with a wrong outcome: the place, and the rules' reason."""
        with _beside(_by_request, self.ledger) as sorted_out:
            for place, batch in zip(count(1, BATCH), self.ledger.batches()):
                self._execute(place, batch)
            self.applied, self.times = sorted_out()
        acknowledged = [(each.end, each.body["last"]) for each in self.acknowledgements]
        read = [(each.end, self._shown(each)) for each in record.all(Read) if each.status == 200]
        by_id = [(each.end, each.body.get("seqno", 0)) for each in record.all(IdAnswer)]
        self.floor = Floor(acknowledged + read + by_id)

    def id_first_sent(self, found: Json) -> float:
        """When a worker first asked for just this payment, cancellation or ending."""
        if found["status"] == "expired":
            return float("-inf")

        def asks(call: IdCall) -> bool:
            if "held_at" in found:
                return call.verb == ("confirm" if found["status"] == "settled" else "refuse")
            if found["kind"] == "cancellation":
                return call.verb == "cancel"
            return call.verb == "pay" and call.payment.items() <= found.items()

        calls = filter(asks, self.id_calls.get((found["bank"], found["id"]), []))
        return min((call.start for call in calls), default=float("inf"))

    def first_sent(self, request: str) -> float:
        return min((each.start for each in self.attempts.get(request, [])), default=float("inf"))

    def _execute(self, first: int, batch: list[Json]) -> None:
        for place, found in enumerate(batch, start=first):
            if found["kind"] == "endorsement":
                self.inherited[found["epoch"]] = found["last"]
            if "change" in found:
                self.books.note_change(found)
            if found["seqno"] != place:
                self.unruly.append((place, found, "another place"))
            if "held_at" in found:
                self.endings.setdefault(name_of(found), []).append(found)
                if not self.books.end(found):
                    self.unruly.append((place, found, "no such ending"))
                continue
            if has_id(found):
                self.by_id.setdefault(name_of(found), []).append(found)
            if found["kind"] == "account":
                self.books.open(found)
            elif has_id(found) and (group := self.groups.get(name_of(found))):
                if all(name in self.by_id for name in group):
                    legs = [self.by_id[name][0] for name in group]
                    for leg, reason in zip(legs, self.books.pay_together(legs), strict=True):
                        self._compare(leg, reason)
            elif found["kind"] in ("payment", "hold"):
                self._compare(found, self.books.pay(found))

    def _compare(self, found: Json, reason: str | None) -> None:
        due = "rejected" if reason else "held" if "hold" in found else "settled"
        if (found["status"], found.get("reason")) != (due, reason):
            self.unruly.append((found["seqno"], found, reason))

    def _shown(self, read: Read) -> int:
        """The highest seqno that a successful read showed to be committed."""
        if read.kind == "account":
            return int(read.body["as_of"])
        if read.kind == "page":
            return int(max(read.body["seqnos"], default=0))
        if read.kind == "receipt":
            return int(read.target)
        starts = self.books.channels.get((read.caller, read.target), [])
        return starts[read.body["sequence"] - 1] if 0 < read.body["sequence"] <= len(starts) else 0


def _by_request(ledger: Ledger) -> tuple[dict[str, Applied], Times]:
    def origin(payment: Json) -> tuple[str, str, str, int]:
        return request_of(payment), payment["bank"], payment["channel"], payment["sequence"]

    requests: dict[str, Applied] = {}
    times = Times()
    for batch in ledger.batches():
        times.follow(batch)
        payments = (each for each in batch if each["kind"] == "payment" and not has_id(each))
        for (request, bank, channel, sequence), group in groupby(payments, origin):
            run = list(group)
            applied = requests.setdefault(request, Applied(run[0]["seqno"], set()))
            applied.senders.add((bank, channel, sequence))
            applied.size += len(run)
            applied.terms = digests.of_terms(run, applied.terms)
            applied.outcomes = digests.of_outcomes(run, applied.outcomes)
    return requests, times


@contextmanager
def _beside(work: Callable[[Ledger], T], ledger: Ledger) -> Iterator[Callable[[], T]]:
    """Does the work in a fork, since one core takes minutes over a long ledger."""
    fork = multiprocessing.get_context("fork")
    ours, theirs = fork.Pipe(duplex=False)
    process = fork.Process(target=lambda: theirs.send(work(ledger)), daemon=True)
    process.start()
    theirs.close()
    yield ours.recv
    process.join()


def has_id(found: Json) -> bool:
    return "id" in found and found["kind"] in ("payment", "hold", "cancellation")


def request_of(payment: Json) -> str:
    return str(payment["reference"]).partition("/")[0]
