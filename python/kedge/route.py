"""Which node to call. Nodes are tried side by side, so that a dark address delays nothing.

The replicas in the roster are tried only once none of the given nodes will do.
"""

import queue
import threading
import time
from collections.abc import Sequence
from contextlib import closing, suppress

from kedge.follow import Answered, Check, Disqualified
from kedge.model import Json
from kedge.transport import Broken, Credentials, Link, NotSent, Response, address
from kedge.trust import Trust

HEAD_START = 0.05
SILENT = 0.25
"""A node that has taken this long is not waited for, though its answer is still welcome."""
DARK = 2.0
"""After this long it no longer holds up the verdict that no node passes."""

Failures = dict[str, Exception | Response]
"""Why each node has failed in this round."""


class Route:
    def __init__(
        self, urls: Sequence[str], credentials: Credentials, timeout: float, trust: Trust
    ) -> None:
        for url in urls:
            address(url)
        self._given, self._credentials = list(urls), credentials
        self._timeout, self._trust = timeout, trust
        self._open: Link | None = None
        self._checking: dict[str, float] = {}
        self._checked: queue.SimpleQueue[tuple[str, Link | Exception, float]]
        self._checked = queue.SimpleQueue()
        self._scouted = 0

    def connect(self, failures: Failures, deadline: float) -> Link | None:
        """A checked connection to a node that has not failed, or None when the round is over."""
        if self._open and self._open.is_open and self._open.era == self._trust.era:
            return self._open
        self.close()
        began = time.monotonic()
        while untried := [url for url in self._urls() if url not in failures]:
            now = time.monotonic()
            hopeful = [url for url in untried if now - self._checking.get(url, now) < SILENT]
            if not hopeful and failures and now < deadline:
                break
            hopeful = [url for url in hopeful if url in self._given] or hopeful
            for url in hopeful if now - began >= HEAD_START else hopeful[:1]:
                self._check(url)
            with suppress(queue.Empty):
                url, outcome, at = self._checked.get(timeout=HEAD_START)
                del self._checking[url]
                if not isinstance(outcome, Link):
                    failures[url] = outcome.response if isinstance(outcome, Answered) else outcome
                elif url in failures or at < began - SILENT:
                    outcome.close()
                else:
                    self._open = outcome
                    return outcome
        return None

    def send(self, on: Link, path: str, body: Json | None, hold: float) -> Response:
        def is_futile() -> bool:
            self._scout()
            return on.era != self._trust.era

        can_follow = self._trust.newest().names_roster
        response = on.send(path, body, hold, is_futile if can_follow else None)
        if response.checkpoint:
            self._trust.note(on.era, response.checkpoint)
        return response

    def leave(self, url: str) -> None:
        """Turns away from a node that could not serve a call."""
        self._given.sort(key=lambda given: given == url)
        if self._open:
            self._open.close()

    def gravest(self, failures: Failures) -> Disqualified | None:
        """What stops the caller, if every node has been heard and none passes."""
        unheard = [url for url in self._urls() if url not in failures]
        now = time.monotonic()
        if any(now - self._checking.get(url, now) < DARK for url in unheard):
            return None
        order = ["loss_accepted", "disks_attested", "succession_invalid", "history_diverged"]
        return min(
            (each for each in failures.values() if isinstance(each, Disqualified)),
            key=lambda each: (not each.is_credible, order.index(each.halted.code)),
            default=None,
        )

    def status(self) -> Response | None:
        """A node's status needs only its certificate, since a closed node passes no other check."""
        self._trust.held()
        context = self._credentials.trusting(self._trust.newest().pem)
        for url in self._given:
            with (
                suppress(NotSent, Broken),
                closing(Link(url, context, self._timeout)) as node,
            ):
                if (response := node.send("/v1/status")).status == 200:
                    return response
        return None

    def close(self) -> None:
        if self._open:
            self._open.close()
        self._discard_checked()

    def _urls(self) -> list[str]:
        rostered = [replica["url"] for replica in self._trust.replicas()]
        return list(dict.fromkeys(self._given + rostered))

    def _scout(self) -> None:
        """Asks the next node in turn whether there has been a recovery."""
        self._discard_checked()
        if idle := [url for url in self._urls() if url not in self._checking]:
            self._scouted += 1
            self._check(idle[self._scouted % len(idle)])

    def _discard_checked(self) -> None:
        """Forgets the checks that ended while nothing waited for them, unless just now."""
        for url, outcome, at in [self._checked.get() for _ in range(self._checked.qsize())]:
            if time.monotonic() - at < SILENT and isinstance(outcome, Link):
                self._checked.put((url, outcome, at))
                continue
            del self._checking[url]
            if isinstance(outcome, Link):
                outcome.close()

    def _check(self, url: str) -> None:
        def check() -> None:
            outcome: Link | Exception
            try:
                outcome = Check(url, self._credentials, self._timeout, self._trust).run()
            except (NotSent, Answered, Disqualified) as failure:
                outcome = failure
            except Exception as error:  # Whatever a stranger provokes costs only that node.
                outcome = NotSent(f"{url}: {error!r}")
            self._checked.put((url, outcome, time.monotonic()))

        if url not in self._checking:
            self._checking[url] = time.monotonic()
            threading.Thread(target=check, daemon=True).start()
