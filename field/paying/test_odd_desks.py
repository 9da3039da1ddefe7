"""Desks that are far from the service, or can write nothing."""

import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import count
from unittest.mock import patch

import pytest

from rigs.desk import ONE, Desk, code, invoices, ledger, payment_file
from rigs.link import Link, listen, spawn
from rigs.network import private_network
from rigs.service import LONG, expect, kedge, require


def test_a_machine_that_is_read_only_pays_once_its_state_has_a_place(site, service, desk):
    flags = ["--url", f"https://127.0.0.1:{service.ports['replica1']}"]
    flags += ["--identity", desk.dir / "service.pem"]
    flags += ["--cert", desk.dir / "bank.pem", "--key", desk.dir / "bank.key"]
    desk.dir.chmod(0o555)
    with patch.dict(os.environ, TMPDIR=str(desk.dir)):
        refused = kedge("pay", *ONE, *flags, "--timeout", 2, obey_modes=True)
        done = kedge("pay", *ONE, *flags, "--state", site.dir / "state", obey_modes=True)
    expect(code(refused) == "unavailable", "a refusal", refused)
    expect(done.ok and service.balance() == 1, "one payment", done)


@contextmanager
def distant(service, round_trip, rate=0):
    """Commands that this thread starts meanwhile are that far from every node."""
    with ExitStack() as stack:
        outside = stack.enter_context(ThreadPoolExecutor(1))
        outside.submit(int).result()  # Its thread starts now, and so stays in the nodes' network.
        stack.enter_context(private_network())
        for port in service.ports.values():
            link = outside.submit(Link.open, listen(port), port).result()
            stack.callback(link.close)
            link.delay, link.rate = round_trip / 2, rate
        yield


@contextmanager
def repeating(work, pause):
    over = threading.Event()

    def repeat():
        for number in count(1):
            if over.wait(pause):
                return
            work(number)

    thread = spawn(repeat)
    try:
        yield
    finally:
        over.set()
        thread.join()


@pytest.mark.skipif(os.geteuid() != 0, reason="a network of its own needs root")
def test_a_distant_desks_file_beside_a_busy_desk(site, service, desk):
    far = Desk(site, service, "far")

    def pay_small(number):
        desk.pay("--file", payment_file(site.dir / "small.csv", [f"small {number}"]))

    payroll = payment_file(site.dir / "payroll.csv", invoices(3))
    with repeating(pay_small, 0.05), distant(service, 0.2):
        run = far.start("pay", "--file", payroll, "--timeout", 5)
        try:
            run.process.wait(LONG)
        except subprocess.TimeoutExpired:
            run.process.kill()
    done = run.outcome()
    expect(done.ok, "the file to be paid", done)
    require(code(far.pay("--file", payroll)) in (None, "already_sent"), "the rerun")
    paid = [it["reference"] for it in ledger(service) if it["reference"].startswith("invoice")]
    expect(paid == invoices(3), "each row to be paid once", paid)
