"""Whoever does what the refusal of a file says pays each row exactly once.

Each row has an amount of its own, a power of ten, so a balance's digits count their payments.
"""

import pytest

from rigs.desk import REQUEST, Desk, code
from rigs.holds import add_payee, decide, funds, pay, payment
from rigs.service import require

ATOMIC, HOLD = "--atomic", ("--hold", "1h")


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10_000)


@pytest.fixture
def run(site, service):
    desk = Desk(site, service)

    def run(rows, *flags):
        lines = "".join(f"{id},bank,other,{amount},EUR\n" for id, amount in rows)
        (path := site.dir / "day.csv").write_text("id,from,to,amount,currency\n" + lines)
        return desk.pay("--file", path, *flags)

    return run


def says(done, words):
    return not done.ok and words in done.json["error"]["message"]


@pytest.mark.parametrize("flags", [(), ("--batch", "wages")], ids=["no batch", "a batch"])
def test_rows_that_were_sent_before(service, run, flags):
    require(run([("", 1)], *flags).ok, "the first row")
    rows = [("", 1), ("", 10)]
    assert says(run(rows), "give that --batch and --resume" if flags else "--resume pays the rest")
    assert run(rows, *flags, "--resume").ok and funds(service) == (-11, 0)


def test_a_group_with_a_row_that_is_held(service, run):
    require(run([("X", 1)], *HOLD).ok, "the hold")
    done = run([("X~retry1", 1), ("Y", 10)], ATOMIC, *HOLD)
    assert says(done, "Take out those that are settled or held"), done
    assert run([("Y", 10)], ATOMIC, *HOLD).ok
    decide(service, ["X", "Y"])
    assert funds(service) == (-11, 0)


def test_a_group_with_a_row_that_settled_and_one_that_was_cancelled(site, service, run):
    require(run([("X", 1)]).ok, "the payment")
    require(Desk(site, service, "other").start("payment", "Y", "--cancel").outcome().ok, "Y")
    done = run([("X~retry1", 1), ("Y~retry1", 10), ("Z", 100)], ATOMIC)
    assert says(done, "give every row that is left a new id"), done
    assert run([("Y2", 10), ("Z2", 100)], ATOMIC).ok and funds(service) == (-111, 0)


@pytest.mark.parametrize("way", ["together", "new ids", "a part"])
def test_a_rejected_group(service, run, way):
    require(code(run([("X", 1), ("Y", 10**6)], ATOMIC)) == "payment_rejected", "the rejection")
    retries = [("X~retry1", 1), ("Y~retry1", 10)]
    if way == "a part":
        assert says(run(retries[:1], ATOMIC), "Send the whole group, or give new ids")
    else:
        assert says(run(retries), "Give --atomic to send them together, or new ids")
    assert (run([("X2", 1), ("Y2", 10)]) if way == "new ids" else run(retries, ATOMIC)).ok
    assert funds(service) == (-11, 0)


def test_a_group_that_is_too_large(service, run):
    rows = [(f"row{at}", 1) for at in range(REQUEST + 1)]
    assert says(run(rows, ATOMIC), "nothing was paid") and funds(service) == (0, 0)
    assert run(rows).ok and funds(service) == (-len(rows), 0)


def test_a_retry_whose_earlier_try_is_held(service, run):
    require(run([("X", 1)], *HOLD).ok, "the hold")
    assert says(run([("X~retry1", 1)], *HOLD), "run this again once it has ended")
    decide(service, ["X"])
    assert run([("X~retry1", 1)], *HOLD).ok and funds(service) == (-1, 0)


def test_an_id_that_another_payment_has(site, service, run):
    pay(service, [payment("X", 1)])
    assert says(run([("X", 10)]), "check with `kedge payment ID`")
    assert Desk(site, service, "other").start("payment", "X").outcome().json["amount"] == 1
    assert run([("X2", 10)]).ok and funds(service) == (-11, 0)
