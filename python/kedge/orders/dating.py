"""Asks the keepers what time the ledger has, once it has refused an order that this clock dated.

No order is dated beyond this clock unless most keepers have a block of that time, or an intruder
would collect orders for next year. And an id that is no UUIDv7 is signed only by this clock where
ids are forgotten. He could otherwise have it booked so far back that its retry pays again.
"""

import queue
import re
import time
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from urllib.parse import unquote

from kedge import threads
from kedge.check import Caller, key_of
from kedge.model import Json

GOOD_FOR = 5 * 60
"""For so many seconds their word dates orders. It does not run on, since the ledger may not."""
LONGEST_WAIT, PAUSE = 5.0, 0.2
NEAR = 10 * 60_000
UUID7 = re.compile(r"[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}", re.I)


@dataclass(frozen=True)
class LedgerTime:
    millis: int
    keeps_ids: bool


def clock() -> int:
    return time.time_ns() // 1_000_000


def millis_of(text: str) -> int:
    return round(1000 * datetime.fromisoformat(text).timestamp())


def has_undated_ids(path: str, body: Json) -> bool:
    """Whether the write pays or cancels under an id that is no UUIDv7."""
    match path.split("/")[2:]:
        case ["payments"]:
            ids = [each.get("id") for each in body["payments"]]
        case ["payments", payment_id, "cancel"]:
            ids = [unquote(payment_id)]
        case _:
            ids = []
    return any(each and not UUID7.fullmatch(each) for each in ids)


def for_orders(listed: int, said: list[LedgerTime], told: int, own: int) -> LedgerTime | None:
    """The date for orders, by what some `listed` keepers have `said` and a replica `told`."""
    if len(said) < (needed := listed // 2 + 1):
        return None
    reached = sorted(each.millis for each in said)[-needed]
    return LedgerTime(min(told, max(reached, own)), sum(each.keeps_ids for each in said) >= needed)


class HeldDate:
    def __init__(self, caller: Caller) -> None:
        self._caller = caller
        self._word: tuple[LedgerTime | None, float] = None, -float("inf")

    def get(self) -> LedgerTime | None:
        word, asked = self._word
        return word if time.monotonic() < asked + GOOD_FOR else None

    def confirm(self, told: int, began: float) -> None:
        """Has the keepers confirm the time in the refusal of an attempt that `began` then."""
        asked, listed = time.monotonic(), self._caller.trust.keeper_list()
        if self._word[1] > began or not listed:
            return
        answers: queue.SimpleQueue[LedgerTime] = queue.SimpleQueue()
        said: list[LedgerTime] = []
        word, keepers, deadline = None, listed["keepers"], asked + LONGEST_WAIT
        with suppress(queue.Empty, RuntimeError):  # It is late, or no thread can be had.
            for keeper in keepers:
                threads.start(partial(self._insist, listed["identity"], keeper, deadline, answers))
            while len(said) < len(keepers) and not (word and word.millis + NEAR >= told):
                said.append(answers.get(timeout=max(0, deadline - time.monotonic())))
                word = for_orders(len(keepers), said, told, clock())
        self._word = word, asked

    def _insist(
        self, identity: str, keeper: Json, deadline: float, answers: queue.SimpleQueue[LedgerTime]
    ) -> None:
        while time.monotonic() < deadline and not threads.is_called_off():
            # Whatever a stranger at that address provokes costs only this question.
            with suppress(Exception), self._caller.connect(keeper["url"], None) as node:
                status = node.send("/v1/status").json() if key_of(node) == keeper["key"] else {}
                if status["fingerprint"] == identity:
                    said = status["ledger_time"]
                    answers.put(LedgerTime(millis_of(said["time"]), said["keeps_ids"] is True))
                    return
            time.sleep(PAUSE)
