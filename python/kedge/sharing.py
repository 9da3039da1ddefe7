"""Work that the checks of many nodes need at once. Python's threads share one core, so each doing
it for itself would use up a call's patience."""

import os
from collections.abc import Callable, Hashable
from concurrent.futures import CancelledError, Future
from contextlib import suppress
from typing import Any, TypeVar

Result = TypeVar("Result")

_under_way: dict[Hashable, Future[Any]] = {}


def shared(subject: Hashable, work: Callable[[], Result]) -> Result:
    """Takes the result of a thread that is working on `subject` now, or else does the work.

    No failure is shared, and nothing is kept of work that has ended.
    """
    own: Future[Result] = Future()
    try:
        first: Future[Result] = _under_way.setdefault(subject, own)
        if first is not own:
            with suppress(CancelledError):
                return first.result()
        own.set_result(work())
        return own.result()
    finally:
        if _under_way.get(subject) is own:
            del _under_way[subject]
        own.cancel()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_under_way.clear)
