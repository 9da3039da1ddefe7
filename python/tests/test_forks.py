"""A client that was made before a `fork()` never gives one process the other's answers."""

import os
from functools import partial

import pytest

from kedge import KedgeError, Payment
from real_cluster import PAYEE, PAYER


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
            assert os.waitpid(in_child(partial(pay, theirs)), 0)[1] == 0
            pay(ours)
            child = in_child(partial(pay, bank.channel(f"rival {number}")))
            pay(ours)
            assert os.waitpid(child, 0)[1] == 0


def test_a_channel_that_a_child_has_used_is_refused_to_its_parent(cluster):
    one = [Payment(PAYER, PAYEE, 1, "EUR")]
    with cluster.client("banks/bank01") as bank:
        channel = bank.channel("inherited")
        assert os.waitpid(in_child(lambda: channel.pay(one)), 0)[1] == 0
        with pytest.raises(KedgeError, match="its own channel"):
            channel.pay(one)
