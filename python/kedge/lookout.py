"""Asks the keepers, one at a time and in the background, where the service has gone.

Every replica is destroyed, and the service reopens on machines that no bank has heard of. Or a
thief answers with a retired replica's key, so that nothing seems amiss. A keeper outlives both.

Only what a keeper's lineage proves is taken from it. It never halts a caller.
"""

import math
import random
import time
from contextlib import suppress

from kedge import threads
from kedge.check import Caller
from kedge.pacing import Word, process
from kedge.transport import Link

CALM, TROUBLED = 5.0, 0.04
"""The seconds between two questions: of a client while calls succeed, and of all that share
its process and its files while none does."""
AFTER_NEWS, LONGEST_GAP_AFTER_NEWS = 30.0, 1.0
"""For so long after news of a successor, the keepers are asked ever less often. They have said what
they know, and it is the successor's own nodes that say when it opens."""


class Lookout:
    def __init__(self, caller: Caller) -> None:
        self._caller = caller
        self._being_asked: set[str] = set()
        self._idle: dict[str, Link] = {}
        self._turn, self._asked_at = random.getrandbits(16), -math.inf
        self._identity, self._news_at = caller.trust.newest(), -math.inf

    def look(self, gap: float) -> None:
        """Asks the next keeper, unless one was asked within `gap`."""
        if (now := time.monotonic()) < self._asked_at + gap:
            return
        if (newest := self._caller.trust.newest()) != self._identity:
            self._identity, self._news_at = newest, now
        since_news = now - self._news_at if now < self._news_at + AFTER_NEWS else 0
        if now < self._asked_at + min(since_news / 2, LONGEST_GAP_AFTER_NEWS):
            return
        if gap == TROUBLED:
            turns = process.lookouts.setdefault(self._caller.trust.folder.files.state, Word(gap))
            if not turns.take_turn(self):
                return
        self._asked_at = now
        if urls := [url for url in self._caller.trust.keepers() if url not in self._being_asked]:
            self._turn += 1
            with suppress(RuntimeError):  # No thread can be had now.
                threads.start(lambda: self._ask(urls[self._turn % len(urls)], gap == TROUBLED))

    def close(self) -> None:
        with suppress(KeyError):
            while True:
                self._idle.popitem()[1].close()

    def _ask(self, url: str, will_ask_again: bool) -> None:
        self._being_asked.add(url)
        # Whatever a stranger at that address provokes costs only this question.
        with suppress(Exception):
            if not will_ask_again:
                self.close()
            keeper = self._idle.pop(url, None) or self._caller.connect(url, None)
            try:
                self._caller.learn_from(keeper)
            finally:
                if will_ask_again and keeper.is_open and not self._caller.trust.folder.is_closed:
                    self._idle[url] = keeper
                else:
                    keeper.close()
        self._being_asked.discard(url)
