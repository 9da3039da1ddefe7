"""Times that are wrong, or were never recorded."""

import re
import time
from datetime import UTC, datetime, timedelta

from rigs.clocks import clocks_off_by, stamp
from rigs.desk import ONE
from rigs.service import LONG, THREE, expect, kedge, known_issue, release, require, within
from rigs.upgrading import upgrade


def test_every_clock_a_year_ahead_for_a_moment(site):
    """One bad time server. If the ledger's time then stands still, the operator must be told."""
    service = site.service()
    service.pay(10)
    service.stop()
    with clocks_off_by("+365d"):
        service.start()
    service.opens()
    service.try_to_pay()
    service.stop()
    service.start()
    service.pay(100)

    def recorded():
        service.pay(1)
        return datetime.fromisoformat(service.ask(f"/v1/transactions/{service.seqno}")[1]["time"])

    def is_true_or_told():
        verdict = kedge("status", "--dir", service.office).json.get("verdict", "")
        is_true = abs(recorded() - datetime.now(UTC)) < timedelta(hours=1)
        return is_true or service.alarms() or re.search(r"clock|\btime\b", verdict)

    expect(
        within(20, is_true_or_told),
        "true times once the clocks are right, or an alarm",
        f"no alarm, and every new payment dated {recorded():%Y-%m-%d %H:%M:%S}",
    )


def test_statement_for_the_week_of_the_upgrade(site):
    """Payments from before the upgrade have no time. A statement must not date them in silence."""
    with release("0.1.0"):
        service = site.service()
        service.pay(40)
    upgrade(service)
    service.pay(2)
    since = time.strftime("%Y-%m-%d", time.gmtime(time.time() - 3 * 86400))
    statement = service.as_bank("statement", "B", "--since", since)
    is_told = re.search(r"(?i)warn|upgrad|format.1|no time|untimed|undated", statement.text)
    expect(
        is_told or statement.json.get("opening_balance") == 0,
        "all 42 payments, or word that those from before the upgrade cannot be placed",
        f"{len(statement.json.get('movements', []))} payments, and an opening balance of "
        f"{statement.json.get('opening_balance')} three days before the service was made",
    )


@known_issue("in a bare majority, a slow clock cannot be told from a fast one")
def test_a_new_id_is_paid_while_one_of_the_two_running_clocks_is_slow(site):
    """An hour passes, but not for replica2. Nobody can ask replica3."""
    service = site.service()
    service.stop("replica1")
    with clocks_off_by("+1h"):
        service.start("replica1")
    service.pay(1)
    require(service.opens(), "replica1 did not come back")
    service.stop("replica3")
    service.pay(1)
    with clocks_off_by("+1h"):
        done = service.as_bank("pay", *ONE, "--timeout", LONG)
    require(done.ok or done.names("id_from_the_future") or done.names("order_untimely"), done)
    expect(done.ok, "the payment to settle", done)


def test_a_read_between_the_keepers_clocks_and_the_replicas_records_nothing(site):
    service = site.service()
    service.stop(*THREE)
    with clocks_off_by("+1h"):
        service.start(*THREE)
    service.pay(1)
    status, reply = service.call(service.leader(), f"/v1/accounts/B?at={stamp(1800)}")
    expect(status == 503, "no balance for a time that the ledger cannot reach", reply)
    end = service.ask("/v1/accounts/B")[1]["as_of"]
    expect(end == service.seqno, "no transaction after the payment", end)
