"""A slow answer is recorded, and does not hold up the reads after it."""

import threading
from types import SimpleNamespace

import pytest

from kedge.transport import Response
from kedge_checker.clients import reader
from kedge_checker.clients.session import Exchange, Session
from kedge_checker.record import Request


def read_until_stopped(monkeypatch, send):
    events = []
    session = Session(SimpleNamespace(mirrors=[]), SimpleNamespace(add=events.append), None)
    session.recent.append((Request("r", "bank", "c", 1, 1, 0), {"from": "a", "to": "b"}, 1))
    lines = SimpleNamespace(send=lambda *_: send(session.stop))
    monkeypatch.setattr(reader, "Lines", lambda *_: lines)
    reader.Reader(session, "node", seed=1).run()
    return events


def test_the_next_read_overtakes_a_slow_one_and_both_are_recorded(monkeypatch):
    first = threading.Lock()

    def send(stop):
        if first.acquire(blocking=False):
            assert stop.wait(60), "no other read was sent"
            return Exchange(0, 2, Response(503, b"{}"))
        stop.set()
        return Exchange(1, 1, Response(404, b"{}"))

    assert {read.status for read in read_until_stopped(monkeypatch, send)} == {404, 503}


def test_a_read_that_raises_ends_the_reader(monkeypatch):
    def send(stop):
        stop.set()
        raise ValueError("unforeseen")

    with pytest.raises(ValueError, match="unforeseen"):
        read_until_stopped(monkeypatch, send)
