"""With `forget_ids_after`, a hold or a return is not taken for that of a later use of its id."""

import time

import pytest

from rigs.clocks import clocks_off_by
from rigs.holds import HOUR, add_payee, answer, decide, hold, pay, payment, statuses
from rigs.service import EXEMPT, LONG, expect, require, within

DAY = 86_400_000


@pytest.mark.parametrize("case", ["same leader", "late ending"])
def test_a_rejected_leg_fails_its_group(site, case):
    def fill():
        return pay(service, [payment(f"{time.time_ns()}-{n}") for n in range(5)])

    def fill_for(seconds):
        until = time.monotonic() + seconds
        within(LONG, lambda: fill() and time.monotonic() > until)

    # Its clocks run so fast that an order would expire on its way.
    service = add_payee(site.service(snapshot_every=5, names=["replica1"], **EXEMPT), 10**6)
    service.stop()
    with clocks_off_by("+0 x4000"):  # A day takes 22 s.
        service.start()
        pay(service, [hold("H", 100, DAY)])
        fill_for(6 if case == "late ending" else 0)
        require(statuses(decide(service, ["H"])) == ["settled"], "the first H")
        service.operate("policy", "--forget-ids-after", 1)
        require(within(LONG, lambda: fill() and service.ask("/v1/payments/H")[0] == 404), "kept")
        service.operate("policy", "--forget-ids-after", "off")
        if case != "same leader":
            service.stop("replica1")
            service.start("replica1")
        sent = statuses(pay(service, [hold("H", 10**9, DAY), hold("G", 5, DAY)]))
        require(sent == ["insufficient_funds", "held"], sent)
        told = decide(service, ["H", "G"], atomic=True)
    expect(statuses(told) == ["unknown_hold", "group_failed"], "no leg to settle", told)


def refund(id, amount, **more):
    back = {"from": "other", "to": "bank", "returns": {"bank": "bank", "id": "X"}}
    return payment(id, amount) | back | more


def forgotten_beside_its_held_return(site):
    """A service that has forgotten the id X, while the return R1 of that payment is held."""

    def fill():
        return pay(service, [payment(f"{time.time_ns()}-{n}") for n in range(5)])

    # Its clocks run so fast that an order would expire on its way.
    service = add_payee(site.service(snapshot_every=5, names=["replica1"], **EXEMPT), 10**6)
    pay(service, [payment("X", 100)])
    service.stop()
    with clocks_off_by("+0 x100000"):  # Some days pass.
        service.start()
        for _ in range(60):
            fill()
            time.sleep(0.05)
        service.stop("replica1")
    service.start("replica1")
    require(
        statuses(pay(service, [refund("R1", 100, hold={"ms": HOUR})], "other")) == ["held"], "R1"
    )
    service.operate("policy", "--forget-ids-after", 1)
    require(within(LONG, lambda: fill() and service.ask("/v1/payments/X")[0] == 404), "X is kept")
    return service


def test_an_id_is_free_only_once_no_held_return_names_it(site):
    service = forgotten_beside_its_held_return(site)
    assert statuses(pay(service, [payment("X", 777)])) == ["id_conflict"]
    decision = {"decisions": [{"bank": "other", "id": "R1", "confirm": True}]}
    done = answer(service, "/v1/decisions", decision, "bank")["results"]
    require(statuses(done) == ["settled"], done)
    (new,) = pay(service, [payment("X", 777)])
    require(new["status"] == "settled" and not new.get("repeated"), new)
    told = statuses(pay(service, [refund("R2", 777)], "other"))
    expect(told == ["settled"], "the first return of the new payment to settle", told)


def test_a_resend_beside_a_held_return_gets_its_first_results(site):
    service = forgotten_beside_its_held_return(site)
    request = {"channel": "one", "sequence": 1, "payments": [payment("X", 7), payment("Y", 7)]}
    status, first = service.ask("/v1/payments", request)
    require(status == 200 and statuses(first["results"]) == ["id_conflict", "settled"], first)
    status, again = service.ask("/v1/payments", request, seconds=3)
    expect(status == 200 and statuses(again["results"]) == statuses(first["results"]), first, again)
