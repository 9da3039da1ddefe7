"""Threads that may outlast the call that began them, and that a fork therefore waits for.

A thread that is in a handshake holds a lock of OpenSSL's. The process forks. Nobody in the child
will release that lock, so its first connection hangs, on any client. A thread that waits for a
dark node holds none, but that node may answer at any moment. So a fork calls it off.
"""

import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

LONGEST_WAIT = 2.0
"""From a thread's start until a fork calls it off, and from then until it has ended."""
POLL = 0.0005


class _Worker(threading.Thread):
    def __init__(self, work: Callable[[], None]) -> None:
        super().__init__(target=work, name="kedge", daemon=True)
        self.awaited_until = time.monotonic() + LONGEST_WAIT
        self.is_called_off = False
        self.socket: socket.socket | None = None

    def exists(self) -> bool:
        """Python takes a thread for ended before OpenSSL has cleaned up. Linux can tell."""
        return self.is_alive() or Path(f"/proc/self/task/{self.native_id}").exists()


_workers: set[_Worker] = set()


def start(work: Callable[[], None]) -> None:
    now = time.monotonic()
    for each in _workers.copy():
        if each.awaited_until < now and not each.exists():
            _workers.discard(each)
    worker = _Worker(work)
    _workers.add(worker)
    worker.start()


def uses(connection: socket.socket) -> None:
    """Notes what this thread is about to wait on. Fails if a fork has called it off."""
    if isinstance(worker := threading.current_thread(), _Worker):
        worker.socket = connection
        if worker.is_called_off:
            raise ConnectionAbortedError("the process has forked")


def is_called_off() -> bool:
    return isinstance(worker := threading.current_thread(), _Worker) and worker.is_called_off


def _before_fork() -> None:
    for worker in _workers.copy():
        _wait_for(worker, worker.awaited_until)
        if worker.is_alive():
            worker.is_called_off = True
            # One that is still connecting has yet to use OpenSSL, and now never will.
            if worker.socket:
                with suppress(OSError):
                    socket.socket.shutdown(worker.socket, socket.SHUT_RDWR)
        if worker.socket:
            _wait_for(worker, time.monotonic() + LONGEST_WAIT)


def _wait_for(worker: _Worker, deadline: float) -> None:
    while worker.exists() and time.monotonic() < deadline:
        time.sleep(POLL)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_child=_workers.clear)
