"""What a recovery must carry over to the new identity, or tell of it, besides the ledger."""

import shutil
import time

from operators import CLEAN, settle
from rig import THREE, expect, require
from test_final_times import balance_at, stamp
from test_times import clocks_off_by


def test_a_time_stays_final_on_new_machines_whose_clocks_are_behind(site):
    service = site.service()
    service.pay(3)
    time.sleep(0.1)
    closed = stamp()
    require(balance_at(service, THREE[0], closed) == 3, "the balance is wrong")
    service.prepare(*CLEAN)
    with clocks_off_by("-10m"):
        service.start(*CLEAN)
    recovery = service.recover("--onto", ",".join(CLEAN))
    require(recovery.ok, recovery)
    service.kill(*THREE)
    service.pay(2)
    later = balance_at(service, CLEAN[0], closed)
    expect(later == 3, "the balance that was told", later)


def test_the_run_itself_says_that_root_replaces_the_operators(site):
    service = site.service()
    service.pay(3)
    settle(service)
    service.kill()
    service.new_key("next")
    for kind in ("pem", "key"):
        shutil.copy(service.office / f"next.{kind}", service.office / f"operator.{kind}")
    for name in THREE:
        shutil.copy(service.office / "next.pem", service.node(name) / "operator.pem")
    service.start(flags=["--hold"])
    recovery = service.recover()
    expect(recovery.ok and recovery.names("ONLY operator"), "a warning", recovery.text)
