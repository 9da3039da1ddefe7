"""What the clients in this process have heard from each node, and how often they ask again.

Python's threads share one core. If each client checked every node for itself, the checks of an
outage would fill that core, and the one that finds the service would wait behind the others. A
service that is only slow would then seem slower still.

All of this decides whom a client asks, and when. It believes only its own checks.
"""

import math
import os
import random
import threading
import time
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

FIRST_PAUSE, USUAL_PAUSE, LONGEST_PAUSE = 0.02, 0.1, 0.3
COST_FACTOR = 50
"""A pause is at least so many times the processor time that the check took, up to the longest."""
RECENT = 1.0
"""For so long a pass is news, an open check needs no second, and a successor is about to open."""
POLLS_A_SECOND = 500
"""Of all the threads that wait."""
IN_A_ROW, SLOW, SLOWEST, MEMORY = 3, 0.7, 3.0, 15.0
"""So many handshakes that are slow, within that memory, make each pause as long as they took."""


@dataclass
class Word:
    """What is known of one URL."""

    pause: float = FIRST_PAUSE / 2
    due_at: float = 0
    asker: int | None = None
    heard_at: float = -math.inf
    """When it last gave any sign of life."""
    passed_at: float = -math.inf
    """When it last passed a check or served a call."""
    open_checks: list[float] = field(default_factory=list)
    """When each began."""

    def take_turn(self, client: object) -> bool:
        """Whether `client` may ask again now. The one that asked last comes first, since any other
        would need a handshake."""
        now, lag = time.monotonic(), LONGEST_PAUSE * (self.asker not in (None, id(client)))
        if is_due := self.due_at + lag <= now and not self.is_being_checked(now):
            self.asker = id(client)
            self._put_off(self.pause)
        return is_due

    def is_being_checked(self, now: float) -> bool:
        return any(now < at + RECENT for at in self.open_checks[-1:])

    def failed(self, cost: float) -> None:
        """Notes a check that failed after `cost` seconds of processor time."""
        self.pause = max(min(2 * self.pause, USUAL_PAUSE), min(COST_FACTOR * cost, LONGEST_PAUSE))
        self.passed_at = -math.inf
        self._put_off(self.pause)

    def passed(self) -> None:
        self.passed_at = self.heard_at = time.monotonic()
        self.pause, self.due_at = FIRST_PAUSE / 2, self.passed_at + LONGEST_PAUSE

    def has_passed(self, since: float = -math.inf) -> bool:
        return self.passed_at > max(since, time.monotonic() - RECENT)

    def silence(self, now: float) -> float:
        return sum(now - max(at, self.heard_at) for at in self.open_checks[:1])

    def _put_off(self, pause: float) -> None:
        self.due_at = process.after(pause)


class Process:
    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        self.words: defaultdict[str, Word] = defaultdict(Word)
        self.lookouts: dict[Path, Word] = {}
        """The turns at asking the keepers, by the state's file."""
        self.identity = ""
        """That under which a check last passed."""
        self._waiting: set[int] = set()
        self._hurries_until = -math.inf
        self._handshakes = deque([(0.0, -math.inf)] * IN_A_ROW, IN_A_ROW)

    def hurry(self) -> None:
        """The keepers have signed for a successor, so it is about to open."""
        now = time.monotonic()
        self._hurries_until = now + RECENT
        for word in list(self.words.values()):
            word.due_at = min(word.due_at, now - LONGEST_PAUSE)

    def note_handshake(self, took: float) -> None:
        """Hundreds of workers return together, and their questions fill the machine or its link. A
        handshake waits for nothing else, so a process whose every one is slow asks less often."""
        self._handshakes.append((took, time.monotonic()))

    def after(self, pause: float) -> float:
        """When a pause of about that length ends."""
        now = time.monotonic()
        pause = FIRST_PAUSE if now < self._hurries_until else pause
        fastest = min(took * (now < at + MEMORY) for took, at in self._handshakes.copy())
        if fastest >= SLOW:
            pause = min(fastest, SLOWEST)
        return now + random.uniform(0.5, 1) * pause

    @contextmanager
    def waiting(self) -> Iterator[None]:
        self._waiting.add(threading.get_ident())
        try:
            yield
        finally:
            self._waiting.discard(threading.get_ident())

    def poll_gap(self, shortest: float) -> float:
        return min(max(shortest, len(self._waiting) / POLLS_A_SECOND), LONGEST_PAUSE)


process = Process()

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=process.forget)
