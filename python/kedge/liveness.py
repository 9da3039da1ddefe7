"""Signs of life, by which a slow link is told from a dark one, and questions to several nodes."""

import queue
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from kedge import threads
from kedge.pacing import process
from kedge.transport import Broken, NotSent

DARK, LONGEST_WAIT = 1.0, 5.0
"""A replica that gives no sign of life for the first is dark, however far away it is. The time for
which it has been silent already counts. One that does has the second to answer."""
POLL = 0.01

Question = tuple[str, Callable[[], bool | None]]


class Pulses:
    """By URL. `asked_since` is there while a node is being checked, without a break."""

    def __init__(self) -> None:
        self.asked_since: dict[str, float] = {}
        self._heard_at: dict[str, float] = {}

    def beat(self, url: str) -> None:
        self._heard_at[url] = process.words[url].heard_at = time.monotonic()

    def silence(self, url: str, since: float) -> float:
        return time.monotonic() - max(since, self._heard_at.get(url, since))


def first_answer(questions: Sequence[Question], pulses: Pulses) -> bool | None:
    """Asks all at once, until one has an answer other than None."""
    answers: queue.SimpleQueue[tuple[int, bool | None, bool]] = queue.SimpleQueue()
    began = time.monotonic()
    waiting: dict[int, tuple[str, float]] = {}

    def ask(number: int, question: Callable[[], bool | None]) -> None:
        answer = None
        with suppress(NotSent, Broken, ValueError, LookupError, TypeError):
            answer = question()
        answers.put((number, answer, threads.is_called_off()))

    for number, (url, question) in enumerate(questions):
        waiting[number] = url, pulses.asked_since.get(url, time.monotonic())
        threads.start(partial(ask, number, question))
    while waiting and time.monotonic() < began + LONGEST_WAIT:
        try:
            number, answer, is_called_off = answers.get(timeout=POLL)
        except queue.Empty:
            waiting = {at: each for at, each in waiting.items() if pulses.silence(*each) < DARK}
        else:
            if answer is not None:
                return answer
            # A fork cuts off the question to a living replica, which would be taken for dead.
            if is_called_off:
                raise NotSent("the process forked while the replicas were being asked")
            waiting.pop(number, None)
    return None
