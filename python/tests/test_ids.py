"""Workers that store nothing pay each id once, against a running cluster."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from kedge import Client, OutcomeUnknown, Payment
from real_cluster import PAYEE, PAYER

BANK = "banks/bank01"
RENT = Payment(PAYER, PAYEE, 1, "EUR", "rent")


def test_workers_pay_each_message_once_across_a_recovery(cluster):
    messages = [replace(RENT, id=str(uuid.uuid4()).upper()) for _ in range(20)]

    def work(_):
        with cluster.client(BANK) as worker:
            return [worker.pay([message])[0].seqno for message in messages]

    with cluster.client(BANK) as bank, ThreadPoolExecutor(4) as pool:
        before = bank.account(PAYER).balance
        places, *others = pool.map(work, range(4))
        assert others == [places] * 3 and len(set(places)) == 20
        cluster.do("recover")
        repeats = bank.pay(messages)
        assert [it.seqno for it in repeats if it.repeated and it.settled] == places
        found = bank.payments([*["unused"] * 8190, *(it.id for it in messages)])
        assert [it and it["seqno"] for it in found] == [None] * 8190 + places
        (changed,) = bank.pay([replace(messages[0], amount=2)])
        assert (changed.status, changed.reason, changed.seqno) == ("refused", "id_conflict", 0)
        assert bank.account(PAYER).balance == before - 20


def test_a_payment_with_no_id_is_sent_again_with_the_one_that_it_got(cluster, monkeypatch):
    def lose_the_answer(*words):
        Client.call(bank, *words)
        raise OutcomeUnknown("lost")

    with cluster.client(BANK) as bank:
        began = time.time_ns() // 10**6
        with monkeypatch.context() as patched, pytest.raises(OutcomeUnknown) as raised:
            patched.setattr(bank, "call", lose_the_answer)
            bank.pay([RENT, RENT])
        assert "call pay with this error's `payments`" in str(raised.value)
        first, second = bank.pay(raised.value.payments)
        assert first.repeated and second.repeated and first.seqno < second.seqno
        name = uuid.UUID(first.id)
        assert name.version == 7 and began <= name.int >> 80 <= time.time_ns() // 10**6


def test_a_cancel_is_final_whichever_came_first(cluster):
    with cluster.client(BANK) as bank:
        assert bank.payment("late/1") is None
        assert bank.cancel("late/1").status == "cancelled"
        late, early = bank.pay([replace(RENT, id=it) for it in ("late/1", "early")])
        assert late.status == "cancelled" and early.settled and bank.cancel("early") == early


def test_a_look_up_of_large_payments_comes_in_parts_and_misses_none(cluster):
    large = [replace(RENT, id=f"large {n}", attachment=bytes(8192)) for n in range(1100)]
    ids = [it.id for it in large]
    with cluster.client(BANK) as bank:
        assert all(it.settled for it in bank.pay(large, atomic=True))
        assert len(bank.call("/v1/payments/lookup", {"ids": ids}).json()["payments"]) < len(ids)
        assert [it and it["id"] for it in bank.payments([*ids, "none"])] == [*ids, None]
