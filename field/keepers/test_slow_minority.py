"""A minority of slow clocks, now that a majority of the keepers must allow each time."""

import time

import pytest

from rigs.bank_programs import PAY, Desk
from rigs.clocks import at_noon, clocks_off_by, stamp
from rigs.keepers import payment
from rigs.operators import APPROVALS
from rigs.service import KEEPERS, expect, known_issue, require

HELD_BACK = known_issue("two slow keepers of five hold the time back while a third is down")


@pytest.mark.parametrize("down", [0, pytest.param(1, marks=HELD_BACK)])
def test_two_slow_keepers_of_five_hold_no_time_back_after_a_power_cut(site, down):
    """The last block is an hour old."""
    with clocks_off_by("-1h"):
        service = site.service(names=("replica1", *KEEPERS), **at_noon(), **APPROVALS)
    service.await_keepers()
    service.kill()
    with clocks_off_by("-1d"):
        service.start(*KEEPERS[:2])
    service.start("replica1", *KEEPERS[2 : 5 - down])
    service.pay(1)
    time.sleep(3)
    request = payment("overdue")
    request["payments"][0]["not_after"] = stamp(-1800)
    status, reply = service.ask("/v1/payments", request)
    require(status == 200, reply)
    overdue = reply["results"][0]["status"]
    paid = Desk(service, site.dir / "desk", service.replicas).run(*PAY)
    outcome = overdue, paid.json["results"][0].get("reason") if not paid.ok else "settled"
    expect(outcome == ("rejected", "settled"), "only the timely payment to settle", outcome)
