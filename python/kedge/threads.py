"""Threads that may outlast the call that began them, and that a fork therefore waits for.

A thread that is in a handshake holds a lock of OpenSSL's. The process forks. Nobody in the child
will release that lock, so its first connection hangs, on any client.
"""

import os
import threading
import time
from collections.abc import Callable
from pathlib import Path

LONGEST_WAIT = 2.0
"""From a thread's start. An older one is taken to wait for a dark node, and so to hold no lock."""
POLL = 0.0005

_awaited_until: dict[threading.Thread, float] = {}


def start(work: Callable[[], None]) -> None:
    now = time.monotonic()
    for thread, deadline in _awaited_until.copy().items():
        if deadline < now:
            _awaited_until.pop(thread, None)
    thread = threading.Thread(target=work, name="kedge", daemon=True)
    _awaited_until[thread] = now + LONGEST_WAIT
    thread.start()


def _before_fork() -> None:
    for thread, deadline in _awaited_until.copy().items():
        while _exists(thread) and time.monotonic() < deadline:
            time.sleep(POLL)


def _exists(thread: threading.Thread) -> bool:
    """Python takes a thread for ended before OpenSSL has cleaned up after it. Linux can tell."""
    return thread.is_alive() or Path(f"/proc/self/task/{thread.native_id}").exists()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork)
