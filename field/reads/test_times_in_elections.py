"""A time that has passed is never refused as one that is still to come."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPException

import pytest

from rigs.clocks import answer, balance_at, clocks_off_by, stamp
from rigs.service import LONG, THREE, expect, require, within


@pytest.mark.parametrize("restarts", [0, 4])
def test_a_past_time_is_no_bad_request_while_the_leader_changes(site, restarts):
    """The last payment was an hour ago, and every clock is right."""
    with clocks_off_by("-1h"):
        service = site.service(proxied=True)
    service.pay(3)
    service.stop()
    service.start()
    require(service.opens(LONG), "no restart")
    service.slow_down(round_trip=0.06)
    path, is_over, told = f"/v1/accounts/B?at={stamp(-1800)}", threading.Event(), set()

    def read(name):
        while not is_over.wait(0.1):
            with closing(service.connect(name)) as node, suppress(OSError, HTTPException):
                while not is_over.wait(0.01):
                    node.request("GET", path)
                    reply = node.getresponse()
                    body = json.loads(reply.read())
                    if reply.status < 500:
                        told.add((reply.status, body.get("balance") or body["error"]["message"]))

    with ThreadPoolExecutor(12) as pool:
        readers = [pool.submit(read, name) for name in THREE * 4]
        try:
            require(within(LONG, lambda: told), "no answer")
            for _ in range(restarts):
                service.stop(leader := service.leader())
                time.sleep(1)
                service.start(leader)
                require(service.opens(LONG), "the old leader did not return")
        finally:
            is_over.set()
    for reader in readers:
        reader.result()
    expect(told == {(200, 3)}, "the balance, or a 503", told)


def test_a_time_that_two_clocks_dispute_is_no_bad_request(site):
    """One replica is down, and one of the others is half an hour slow."""
    with clocks_off_by("-1h"):
        service = site.service()
    service.pay(3)
    service.stop()
    service.start()
    require(service.opens(LONG), "no restart")
    leader = service.leader()
    right, slow = (name for name in THREE if name != leader)
    service.stop(slow)
    with clocks_off_by("-30m"):
        service.start(slow)
    require(service.opens(LONG), "the slow one did not return")
    service.kill(leader)
    require(answer(service, right, "/v1/accounts/B")[0] == 200, "no new leader")
    moment = stamp(-600)
    status, reply = service.call(right, f"/v1/accounts/B?at={moment}")
    expect(status != 400, "no final refusal", reply)
    service.start(leader)
    balance = balance_at(service, right, moment)
    expect(balance == 3, "the balance, once the third clock is heard", balance)
