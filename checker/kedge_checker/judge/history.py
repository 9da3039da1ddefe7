"""The record, indexed for the checks."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate

from kedge.model import Json
from kedge_checker.judge.books import Books
from kedge_checker.record import Attempt, Read, Record, Request


class Floor:
    """The highest seqno that some client had been shown before a given moment."""

    def __init__(self, sightings: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(sightings)
        self._times = [moment for moment, _ in ordered]
        self._highest = [0, *accumulate((seqno for _, seqno in ordered), max)]

    def before(self, moment: float) -> int:
        return self._highest[bisect_left(self._times, moment)]


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.books = Books(record.ledger)
        self.requests = {request.id: request for request in record.all(Request)}
        self.attempts: dict[str, list[Attempt]] = defaultdict(list)
        for attempt in record.all(Attempt):
            self.attempts[attempt.request].append(attempt)
        self.acknowledgements = [each for each in record.all(Attempt) if each.status == 200]
        self.applied: dict[str, list[Json]] = defaultdict(list)
        """The ledger's payments, by the request that their references name."""
        for transaction in record.ledger:
            if transaction["kind"] == "payment":
                self.applied[request_of(transaction)].append(transaction)
        acknowledged = [(a.end, a.body["results"][-1]["seqno"]) for a in self.acknowledgements]
        read = [(each.end, self._shown(each)) for each in record.all(Read) if each.status == 200]
        self.floor = Floor(acknowledged + read)

    def first_sent(self, request: str) -> float:
        return min((each.start for each in self.attempts.get(request, [])), default=float("inf"))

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


def request_of(payment: Json) -> str:
    return str(payment["reference"]).partition("/")[0]
