"""A bank's gateway that pays without rest, and takes every liberty that the interface allows.

It gives up requests that only ever got a 503, so that the judge can see one applied after all.
It sends acknowledged requests again, some many recoveries later, and reuses spent numbers.
"""

import itertools
import random
import time
from typing import NamedTuple

from kedge.model import Json
from kedge_checker import digests
from kedge_checker.clients.session import Lines, Session
from kedge_checker.clients.workload import Workload
from kedge_checker.record import Attempt, Request, acknowledgement

MOST_CHANNELS = 280
"""So that all of a bank's payers together stay within its limit."""
RETRY_PAUSE = 0.05
MOST_ARREARS = 0.25
"""Seconds of its pace that a payer makes up for after it was held up."""


class Order(NamedTuple):
    request: Request
    payments: list[Json]


class Payer:
    def __init__(
        self, session: Session, workload: Workload, number: int, rate: float, seed: int
    ) -> None:
        banks, replicas = session.site.banks(), session.site.replicas
        self._session = session
        self._lines = Lines(session)
        self._workload = workload
        self._name = f"{workload.name}{number}"
        self._bank = banks[number % len(banks)]
        self._home = replicas[number % len(replicas)]
        """Gets every first attempt, so that a node is tried even while it is cut off."""
        self._period = workload.mean_size / rate
        self._rng = random.Random(f"{seed} {self._name}")
        self._numbers = itertools.count()
        self._channels = 0
        self._last: Order | None = None
        self._dormant: list[Order] = []
        """The last acknowledged request of each channel that is no longer used."""

    def run(self) -> None:
        due = time.monotonic()
        while not self._session.stop.wait(due - time.monotonic()):
            due = max(due, time.monotonic() - MOST_ARREARS) + self._rng.uniform(0, 2 * self._period)
            draw = self._rng.random()
            if draw < 0.03 and self._last:
                self._attempt(self._last, self._any_replica())
            elif draw < 0.05 and self._dormant:
                self._attempt(self._rng.choice(self._dormant), self._any_replica())
            elif draw < 0.06 and self._last:
                spent = max(1, self._last.request.sequence - self._rng.randint(0, 1))
                self._attempt(self._order(spent, conflicting=True), self._any_replica())
            elif draw < 0.062:
                self._leave_channel()
            else:
                self._pay()

    def _pay(self) -> None:
        order = self._order(self._last.request.sequence + 1 if self._last else 1)
        node, in_doubt = self._home, False
        while not self._session.stop.is_set():
            attempt = self._attempt(order, node)
            if attempt and attempt.status == 200:
                self._last = order
                self._session.recent.append(
                    (order.request, order.payments[0], attempt.body["first"])
                )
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

    def _order(self, sequence: int, conflicting: bool = False) -> Order:
        name = f"{self._name}-{next(self._numbers)}"
        accounts = self._session.accounts
        own = [account for account in accounts if account.bank == self._bank]
        payments = self._workload.payments(self._rng, name, own, accounts)
        channel = f"{self._name} ç/{self._channels}"
        terms = digests.of_terms(payments)
        request = Request(name, self._bank, channel, sequence, len(payments), terms, conflicting)
        self._session.record.add(request)
        return Order(request, payments)

    def _attempt(self, order: Order, node: str) -> Attempt | None:
        request = order.request
        body = {
            "channel": request.channel,
            "sequence": request.sequence,
            "payments": order.payments,
        }
        sent = self._lines.send(self._bank, node, "/v1/payments", body)
        if sent is None:
            return None
        status, answer = sent.response.status, sent.json()
        kept = acknowledgement(answer["results"]) if status == 200 else answer
        attempt = Attempt(request.id, sent.node, sent.start, sent.end, status, kept)
        self._session.record.add(attempt)
        return attempt

    def _any_replica(self) -> str:
        return self._rng.choice(self._session.site.replicas)
