"""Times that are wrong, or were never recorded."""

import os
import re
import shutil
import subprocess
import time
from datetime import UTC, datetime, timedelta
from functools import partial
from unittest.mock import patch

from rig import LONG, expect, kedge, release, require, within


def clocks_off_by(offset):
    """Nodes that start within this block see a wrong time of day."""
    library = os.environ.get("LIBFAKETIME")
    if not library:
        require(shutil.which("faketime"), "install faketime, or set LIBFAKETIME")
        command = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
        # It fails if a killed process with the same id has left it a semaphore.
        ask = partial(subprocess.run, command, capture_output=True, text=True, check=False)
        library = within(LONG, lambda: ask().stdout.strip())
        require(library, "faketime names no library")
    quiet = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1"}
    return patch.dict(os.environ, LD_PRELOAD=library, FAKETIME=offset, **quiet)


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
        service.stop()
    service.start()
    require(within(15, lambda: service.status("replica1").get("format") == 2), "no upgrade")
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
