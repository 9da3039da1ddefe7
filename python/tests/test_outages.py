"""What an outage of the nodes, or of a name server, costs a bank's process."""

import queue
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from kedge import Client, Unavailable, route, transport
from test_retry_rules import make_certificate


def test_clients_in_one_process_share_their_checks_of_a_dead_node(tmp_path, monkeypatch):
    (certificate, key), attempts = make_certificate(tmp_path, "bank"), []

    def refuse(*_):
        attempts.append(time.monotonic())
        raise ConnectionRefusedError

    def call(_):
        files = {"identity": certificate, "certificate": certificate, "key": key}
        with Client(["https://127.0.0.1:1"], patience=2, **files) as it, pytest.raises(Unavailable):
            it.recoveries()

    monkeypatch.setattr(transport, "_connect", refuse)
    with ThreadPoolExecutor(clients := 14) as pool:
        list(pool.map(call, range(clients)))
    assert clients <= len(attempts) <= 3 * clients + 20 * (attempts[-1] - attempts[0])


def test_clients_in_one_process_leave_a_silent_node_to_the_one_that_asks(tmp_path, monkeypatch):
    (certificate, key), is_over = make_certificate(tmp_path, "bank"), threading.Event()
    attempts = queue.SimpleQueue()

    def hang(*_):
        attempts.put(time.monotonic())
        is_over.wait(60)
        raise TimeoutError

    def call():
        files = {"identity": certificate, "certificate": certificate, "key": key}
        with Client([url], patience=2, **files) as it, pytest.raises(Unavailable):
            it.recoveries()

    url, began, connect = "https://127.0.0.1:2", time.monotonic(), transport._connect
    monkeypatch.setattr(transport, "_connect", lambda *to: (hang if to[1] == 2 else connect)(*to))
    with ThreadPoolExecutor(14) as pool:
        calls = [pool.submit(call)]
        attempts.get(timeout=60)
        time.sleep(route.SILENT)
        calls += [pool.submit(call) for _ in range(13)]
        second = attempts.get(timeout=60)
        is_over.set()
    assert [each.result() for each in calls] == [None] * 14
    assert second >= began + 1, "they were not to ask within a second of the first"


def test_a_name_server_that_falls_silent_holds_up_no_new_connection(monkeypatch):
    is_up, ended = threading.Event(), []
    with socket.create_server(("127.0.0.1", 0)) as node:

        def look_up(*_, **__):
            ended.append(is_up.wait(20))
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", node.getsockname())]

        monkeypatch.setattr(socket, "getaddrinfo", look_up)
        is_up.set()
        transport._connect("replica.test", node.getsockname()[1], 60).close()
        is_up.clear()
        transport._connect("replica.test", node.getsockname()[1], 60).close()
        assert ended == [True]
        is_up.set()
