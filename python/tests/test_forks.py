"""A client that was made before a `fork()` never gives one process the other's answers."""

import os
import socket
import threading
from functools import partial

import pytest

from kedge import Client, KedgeError, Payment, threads
from real_cluster import LONG, PAYEE, PAYER, succeeds


def in_child(work):
    if not (child := os.fork()):
        try:
            work()
            os._exit(0)
        finally:
            os._exit(1)
    return child


def test_each_process_hears_of_its_own_payments(cluster):
    def pay(channel):
        (outcome,) = channel.pay([Payment(PAYER, PAYEE, 1, "EUR", channel.name)])
        assert bank.transaction(outcome.seqno)["reference"] == channel.name

    with cluster.client("banks/bank01") as bank:
        for number in range(20):
            ours, theirs = bank.channel(f"parent {number}"), bank.channel(f"child {number}")
            assert succeeds(in_child(partial(pay, theirs)))
            pay(ours)
            child = in_child(partial(pay, bank.channel(f"rival {number}")))
            pay(ours)
            assert succeeds(child)


def test_a_channel_that_a_child_has_used_is_refused_to_its_parent(cluster):
    one = [Payment(PAYER, PAYEE, 1, "EUR")]
    with cluster.client("banks/bank01") as bank:
        channel = bank.channel("inherited")
        assert succeeds(in_child(lambda: channel.pay(one)))
        with pytest.raises(KedgeError, match="its own channel"):
            channel.pay(one)


def leave_a_handshake_behind(cluster, silent):
    """Calls through a first node that does not answer, and returns the threads left running."""
    urls = [f"https://127.0.0.1:{silent.getsockname()[1]}", *cluster.urls()]
    keys = {"certificate": cluster.home / "operator.pem", "key": cluster.home / "operator.key"}
    before = threading.enumerate()
    with Client(urls, identity=cluster.identity, timeout=1000 * LONG, **keys) as operator:
        operator.account(PAYER)
    return [each for each in threading.enumerate() if each not in before and each.name == "kedge"]


def test_a_fork_waits_for_handshakes_that_outlast_a_call(cluster, monkeypatch):
    monkeypatch.setattr(threads, "LONGEST_WAIT", LONG)
    with socket.create_server(("127.0.0.1", 0)) as slow:
        left = leave_a_handshake_behind(cluster, slow)
        assert left
        threading.Timer(0.5, slow.accept()[0].close).start()
        child = in_child(lambda: None)
        assert not any(thread.is_alive() for thread in left)
    assert succeeds(child)


def test_a_fork_calls_off_a_handshake_with_a_dark_node(cluster):
    with socket.create_server(("127.0.0.1", 0)) as dark:
        left = leave_a_handshake_behind(cluster, dark)
        child = in_child(lambda: None)
        assert left and not any(thread.is_alive() for thread in left)
    assert succeeds(child)
