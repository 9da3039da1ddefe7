"""Checks that run side by side share their work, but no failure and no stale answer."""

import os
import socket
import threading
from concurrent.futures import Future, ThreadPoolExecutor

import pytest

from kedge import liveness, sharing, threads
from kedge.transport import NotSent

LONG = 120


@pytest.mark.parametrize("fails", [False, True])
def test_a_thread_takes_the_result_of_work_that_is_under_way(monkeypatch, fails):
    is_working, is_awaited = threading.Event(), threading.Event()

    class Watched(Future):
        def result(self, timeout=None):
            is_awaited.set()
            return super().result(LONG)

    def work():
        is_working.set()
        assert is_awaited.wait(LONG)
        if fails:
            raise NotSent
        return "first"

    monkeypatch.setattr(sharing, "Future", Watched)
    with ThreadPoolExecutor() as pool:
        pool.submit(sharing.shared, "subject", work)
        assert is_working.wait(LONG)
        assert sharing.shared("subject", lambda: "own") == ("own" if fails else "first")
    assert sharing.shared("subject", lambda: "anew") == "anew"


def test_a_replica_is_not_taken_for_dead_because_a_fork_cut_off_the_question(monkeypatch):
    monkeypatch.setattr(liveness, "DARK", LONG)
    monkeypatch.setattr(liveness, "LONGEST_WAIT", LONG)
    is_asking, (near, far) = threading.Event(), socket.socketpair()

    def question():
        threads.uses(near)
        is_asking.set()
        near.recv(1)

    with near, far, ThreadPoolExecutor() as pool:
        asked = pool.submit(liveness.first_answer, [("url", question)], liveness.Pulses())
        assert is_asking.wait(LONG)
        if not (child := os.fork()):
            os._exit(0)
        os.waitpid(child, 0)
        with pytest.raises(NotSent):
            asked.result(LONG)
