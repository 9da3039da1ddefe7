"""A bank's gateway that pays without rest, and takes every liberty that the interface allows.

It gives up requests that only ever got a 503, so that the judge can see one applied after all.
It sends acknowledged requests again, some many recoveries later, and reuses spent numbers.
"""

import itertools
import random

from kedge_checker.clients import workload
from kedge_checker.clients.session import Lines, Session
from kedge_checker.record import Attempt, Request

MOST_CHANNELS = 500
RETRY_PAUSE = 0.05


class Payer:
    def __init__(
        self, session: Session, name: str, bank: str, home: str, pause: float, seed: int
    ) -> None:
        self._session = session
        self._lines = Lines(session)
        self._name = name
        self._bank = bank
        self._home = home
        """Gets every first attempt, so that a node is tried even while it is cut off."""
        self._pause = pause
        self._rng = random.Random(f"{seed} {name}")
        self._numbers = itertools.count()
        self._channels = 0
        self._last: Request | None = None
        self._dormant: list[Request] = []
        """The last acknowledged request of each channel that is no longer used."""

    def run(self) -> None:
        while not self._session.stop.wait(self._rng.uniform(0, 2 * self._pause)):
            draw = self._rng.random()
            if draw < 0.03 and self._last:
                self._attempt(self._last, self._any_replica())
            elif draw < 0.05 and self._dormant:
                self._attempt(self._rng.choice(self._dormant), self._any_replica())
            elif draw < 0.06 and self._last:
                spent = max(1, self._last.sequence - self._rng.randint(0, 1))
                self._attempt(self._request(spent, conflicting=True), self._any_replica())
            elif draw < 0.062:
                self._leave_channel()
            else:
                self._pay()

    def _pay(self) -> None:
        request = self._request(self._last.sequence + 1 if self._last else 1)
        node, in_doubt = self._home, False
        while not self._session.stop.is_set():
            attempt = self._attempt(request, node)
            if attempt and attempt.status == 200:
                self._last = request
                self._session.recent.append((request, attempt.body["results"][0]["seqno"]))
                return
            if attempt and 400 <= attempt.status < 500:
                self._last = None  # The judge will object; go on with a channel that works.
                self._channels += 1
                return
            in_doubt |= attempt is not None and attempt.status != 503
            if attempt and not in_doubt and self._rng.random() < 0.3:
                # On a channel that is left alone, no later request can mask a late application.
                if self._rng.random() < 0.3:
                    self._leave_channel(resend_later=False)
                return
            self._session.stop.wait(RETRY_PAUSE)
            node = self._any_replica()

    def _leave_channel(self, resend_later: bool = True) -> None:
        if self._channels < MOST_CHANNELS:
            if self._last and resend_later:
                self._dormant.append(self._last)
            self._channels += 1
            self._last = None

    def _request(self, sequence: int, conflicting: bool = False) -> Request:
        name = f"{self._name}-{next(self._numbers)}"
        payments = workload.payments(self._rng, name, self._bank, self._session.accounts)
        channel = f"{self._name} ç/{self._channels}"
        request = Request(name, self._bank, channel, sequence, payments, conflicting)
        self._session.record.add(request)
        return request

    def _attempt(self, request: Request, node: str) -> Attempt | None:
        body = {
            "channel": request.channel,
            "sequence": request.sequence,
            "payments": request.payments,
        }
        sent = self._lines.send(self._bank, node, "/v1/payments", body)
        if sent is None:
            return None
        attempt = Attempt(request.id, node, sent.start, sent.end, sent.response.status, sent.json())
        self._session.record.add(attempt)
        return attempt

    def _any_replica(self) -> str:
        return self._rng.choice(self._session.site.replicas)
