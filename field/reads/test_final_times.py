"""An answer for a time that has passed never changes."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from datetime import datetime

import pytest

from rigs.bank_programs import Desk
from rigs.clocks import answer, balance_at, clocks_off_by, stamp
from rigs.disks import use_faulty_disks
from rigs.outages import takes_payments
from rigs.service import LONG, THREE, expect, require


@contextmanager
def payments_in_flight(service):
    is_over = threading.Event()

    def pay(channel):
        payments = [{"from": "A", "to": "B", "amount": 1, "currency": "EUR"}]
        request = {"channel": channel, "sequence": 1, "payments": payments}
        while not is_over.is_set():
            request["sequence"] += service.ask("/v1/payments", request)[0] == 200

    with ThreadPoolExecutor() as pool:
        payers = [pool.submit(pay, channel) for channel in "abcd"]
        try:
            yield
        finally:
            is_over.set()
    for payer in payers:
        payer.result()


def listed_until(service, name, moment):
    page = answer(service, name, f"/v1/transactions?until={moment}&limit=10000")[1]
    return len(page["transactions"])


def expect_final(service, told):
    """`told` has moments, each with the number of payments that were said to come before it."""
    service.slow_down()
    service.pay(1)
    later = [(moment, balance_at(service, "replica1", moment)) for moment, _ in told]
    expect(told == later, later, told)


def test_payments_in_flight_are_on_the_statement_of_their_time(site):
    service = site.service(names=(*THREE, "mirror1"), snapshot_every=200_000, proxied=True)
    service.slow_down(round_trip=0.04)
    told = []
    with payments_in_flight(service):
        for name in (*THREE, "mirror1") * 2:
            for read in balance_at, listed_until:
                # A connection takes a few round trips, so the read arrives about then.
                moment = stamp(0.4)
                told.append((moment, read(service, name, moment)))
    expect_final(service, told)


@pytest.mark.parametrize("slow_from", [0, 0.7])
def test_a_page_is_final_although_the_clocks_are_heard_late(site, slow_from):
    """The followers' answers turn late before the page is asked for, or while it waits."""
    service, told = site.service(snapshot_every=200_000, proxied=THREE), []

    def slow_down_followers(leader):
        for name in set(THREE) - {leader}:
            service.links[name].delay = 0.12

    with payments_in_flight(service):
        for _ in range(3):
            service.slow_down()
            leader = service.leader()
            slowing = threading.Timer(slow_from, slow_down_followers, [leader])
            slowing.start()
            time.sleep(0.1 if slow_from else 0.5)
            moment = stamp(0.95)
            told.append((moment, listed_until(service, leader, moment)))
            slowing.join()
    expect_final(service, told)


def test_a_time_stays_final_when_the_clocks_go_back(site):
    """The ledger is quiet, so no transaction shows that the time has passed."""
    service = site.service()
    service.pay(3)
    time.sleep(0.1)
    closed = stamp()
    follower = next(name for name in THREE if name != service.leader())
    require(balance_at(service, follower, closed) == 3, "the balance is wrong")
    service.kill()
    with clocks_off_by("-10m"):
        service.start()
    service.pay(2)
    later = balance_at(service, follower, closed)
    expect(later == 3, "the balance that was told", later)


def test_no_statement_closes_at_a_time_that_is_still_to_come(site):
    service = site.service()
    service.pay(3)
    statement = service.as_bank("statement", "B", "--until", stamp(86400))
    expect(statement.names("still to come"), "a refusal", statement)
    page = service.ask(f"/v1/transactions?until={stamp(86400)}")[1]
    expect(len(page["transactions"]) == 3, "the payments so far", page)

    # A bank whose clock is ahead waits for the service's.
    moment = stamp(3)
    told = balance_at(service, "replica1", moment)
    service.pay(1)
    later = balance_at(service, "replica1", moment)
    expect(told == later == 3, "one balance", (told, later))


@pytest.mark.parametrize("by", ["command", "python"])
def test_a_statement_that_begins_a_moment_ahead_opens_with_the_balance_of_that_time(site, by):
    service, is_over = site.service(), threading.Event()
    desk = Desk(service, site.dir / "bank")

    def pay():
        while not is_over.wait(0.02):
            service.pay(1)

    with ThreadPoolExecutor() as pool, desk.client() as bank:
        payer, since = pool.submit(pay), stamp(3)
        try:
            if by == "python":
                opening = bank.statement("B", datetime.fromisoformat(since)).opening_balance
            else:
                done = desk.run("statement", "B", "--since", since)
                expect(done.ok, "a statement", done)
                opening = done.json["opening_balance"]
        finally:
            is_over.set()
    payer.result()
    expect(opening == (then := balance_at(service, "replica1", since)), then, opening)


def test_one_slow_clock_refuses_no_time(site):
    with clocks_off_by("-3h"):
        service = site.service()
    service.pay(5)
    service.stop()
    service.start("replica1", "replica3", *service.keepers)
    with clocks_off_by("-1d"):
        service.start("replica2")
    require(service.opens(LONG), "no restart")
    service.pay(7)
    balances = [balance_at(service, name, stamp(-3600)) for name in THREE]
    expect(balances == [5] * 3, "the balance of the quiet spell", balances)


def test_a_read_whose_time_cannot_be_made_final_gets_a_503(site):
    use_faulty_disks(site)
    service = site.service(names=THREE[:1])
    (service.data("replica1") / "ledger" / "stall").touch()
    # More blocks than a leader keeps in flight.
    for _ in range(24):
        takes_payments(service, "replica1", timeout=0.2)
    time.sleep(0.1)
    with closing(service.connect("replica1", timeout=LONG)) as node:
        node.request("GET", f"/v1/accounts/B?at={stamp()}")
        reply = node.getresponse()
        expect(reply.status == 503, "a 503", (reply.status, reply.read()))
