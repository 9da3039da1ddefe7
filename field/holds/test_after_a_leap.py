"""Holds and deadlines once clocks that were ahead have been set right."""

import time
from datetime import datetime

from rigs.clocks import clocks_off_by, stamp
from rigs.holds import add_payee, answer, decide, funds, hold, pay, payment, statuses
from rigs.service import LONG, THREE, expect, known_issue, within


def after_a_leap(site, names):
    service = add_payee(site.service(names=names), 1000)
    service.stop()
    with clocks_off_by("+1d"):
        service.start()
    pay(service, [payment("ahead")])
    service.stop()
    service.start()
    return service


def test_a_hold_expires_and_not_before_its_time(site):
    service = after_a_leap(site, THREE)
    began = time.monotonic()
    assert statuses(pay(service, [hold("short", ms=1000), hold("long")])) == ["held"] * 2

    def has_expired():
        return answer(service, "/v1/payments/short", caller="bank")["status"] == "expired"

    expect(within(LONG, has_expired), "the hold to expire", funds(service))
    expect(time.monotonic() - began >= 1, "it to last its second", "less")
    assert statuses(decide(service, ["long"])) == ["settled"]
    assert funds(service) == (-2, 0)
    # With no hold open it goes on too, so that orders expire, but lets the clocks catch up.
    began, (first,) = time.monotonic(), pay(service, [payment("first")])
    time.sleep(0.5)
    (second,), passed = pay(service, [payment("second")]), time.monotonic() - began
    step = datetime.fromisoformat(second["time"]) - datetime.fromisoformat(first["time"])
    assert 0.2 <= step.total_seconds() <= passed / 2 + 0.05


@known_issue("a limit: a deadline that the ledger's time has passed stays passed")
def test_a_deadline_in_ten_minutes_has_not_passed(site):
    service = after_a_leap(site, ["replica1"])
    said = statuses(pay(service, [payment("due", not_after=stamp(600))]))
    expect(said == ["settled"], "a payment", said)
