"""Holds and deadlines work again once wrong clocks have been set right."""

from rigs.clocks import clocks_off_by, stamp
from rigs.holds import add_payee, pay, payment, statuses
from rigs.service import expect, known_issue


@known_issue("after most clocks were ahead, deadlines go by a time that stands still")
def test_a_deadline_in_ten_minutes_has_not_passed(site):
    service = add_payee(site.service(names=["replica1"]), 1000)
    service.stop()
    with clocks_off_by("+1d"):
        service.start()
    pay(service, [payment("ahead")])
    service.stop()
    service.start()
    said = statuses(pay(service, [payment("due", not_after=stamp(600))]))
    expect(said == ["settled"], "a payment", said)
