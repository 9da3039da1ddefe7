"""When holds expire: on a quiet service, after an outage, and after a loss."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from rigs.clocks import clocks_off_by
from rigs.disasters import kept_service, lose_everything
from rigs.holds import add_payee, answer, decide, funds, hold, pay, payment, statuses
from rigs.service import LONG, THREE, require, within

# More than three blocks of expiries.
BACKLOG = 13_000


def test_a_hold_expires_although_nobody_calls(service):
    add_payee(service, limit=10)
    (held,) = pay(service, [hold("a", 10, ms=300)])
    service.seqno += 1
    assert service.opens(LONG)
    ending = answer(service, "/v1/payments/a", caller="bank")
    assert (ending["status"], ending["seqno"]) == ("expired", held["seqno"] + 1)
    assert ending["time"] >= held["expires"]
    assert statuses(decide(service, ["a"])) == ["expired"] and funds(service) == (0, 0)


def test_the_first_payments_after_an_outage_find_the_funds_of_every_overdue_hold(service):
    add_payee(service, limit=2 * BACKLOG)
    for first in range(0, BACKLOG, 1000):
        pay(service, [hold(str(number)) for number in range(first, first + 1000)])
    pay(service, [hold("last", BACKLOG)])
    require(service.opens(LONG), "a replica lags")
    service.kill()
    # One with no id waits for no look-up, and so reaches the leader first.
    row = {key: value for key, value in payment(None, 2 * BACKLOG).items() if value}
    request = {"channel": "c", "sequence": 1, "payments": [row]}

    def hammer(name):
        return within(LONG, lambda: service.call(name, "/v1/payments", request)[1].get("results"))

    with ThreadPoolExecutor(12) as pool:
        answers = pool.map(hammer, THREE * 4)
        with clocks_off_by("+2h"):
            service.start()
        assert all(statuses(results) == ["settled"] for results in answers)
    assert statuses(decide(service, ["0", "last"])) == ["expired"] * 2
    assert funds(service) == (-2 * BACKLOG, 0)


def test_keepers_alone_know_each_open_hold_its_deadline_and_each_ending(site):
    service = add_payee(kept_service(site, snapshot_every=20), limit=1000)
    pay(service, [hold(str(number)) for number in range(50)])
    endings = decide(service, ["0"]) + decide(service, ["1"], confirm=False)
    pay(service, [hold("brief", 100, ms=1000)])
    lose_everything(service)
    require((recovered := service.recover()).ok, recovered)
    assert within(LONG, lambda: funds(service) == (-1, 48))
    assert decide(service, ["0", "1"]) == [{**ending, "repeated": True} for ending in endings]
    assert statuses(decide(service, ["2", "brief"])) == ["settled", "expired"]


@pytest.mark.parametrize("word", ["decider's", "operators'"])
def test_a_lost_confirmation_can_be_given_again_after_its_deadline(site, service, word):
    add_payee(service, limit=1000)
    pay(service, [hold("confirmed", 1), hold("undecided", 10)])
    early = {"changes": [{"release_holds": {"epoch": 1}}]}
    assert (
        service.ask("/v1/directory", early, "operator", LONG)[1]["error"]["code"]
        == "change_refused"
    )
    backup = service.back_up(site.dir / "backup")
    assert statuses(decide(service, ["confirmed"])) == ["settled"]
    with clocks_off_by("+2h"):
        service.restore(backup)
        service.add_empty_keepers()
    require((recovered := service.recover_as_advised()).ok, recovered)
    epoch = answer(service, "/v1/recoveries")["recoveries"][-1]["epoch"]

    def acknowledge(bank):
        answer(service, f"/v1/recoveries/{epoch}/acknowledge", [0], bank)

    def is_alarmed():
        return any("--release-holds" in alarm for alarm in service.alarms())

    acknowledge("bank")
    pay(service, [hold("later", 100, ms=1)])
    assert within(LONG, lambda: funds(service) == (0, 111)) and within(LONG, is_alarmed)
    assert statuses(decide(service, ["confirmed"], was_settled=True)) == ["settled"]
    if word == "decider's":
        acknowledge("other")
    else:
        answer(service, "/v1/directory", {"changes": [{"release_holds": {"epoch": epoch}}]})
    assert within(LONG, lambda: funds(service) == (-1, 0) and not is_alarmed())
    assert statuses(decide(service, ["confirmed", "undecided"])) == ["settled", "expired"]


def test_a_decider_whose_feed_is_behind_misses_no_hold_and_is_told_each_true_ending(service):
    add_payee(service, 1000)
    late = [f"late{n}" for n in range(300)]
    seqno = pay(service, [hold(id, ms=1) for id in late] + [hold("open")])[0]["seqno"]
    assert within(LONG, lambda: funds(service) == (0, 1))
    told = {}
    while seqno:
        page = answer(service, f"/v1/transactions?kinds=holds&from={seqno}&limit=50", None, "other")
        if ids := [it["id"] for it in page["transactions"] if it["status"] == "held"]:
            told |= zip(ids, statuses(decide(service, ids)), strict=True)
        seqno = page.get("next")
    assert told == dict.fromkeys(late, "expired") | {"open": "settled"}
    assert funds(service) == (-1, 0)
