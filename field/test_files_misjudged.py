"""Files that `kedge pay` takes for others, or fails to know again."""

import json
import os
import subprocess
import threading
from contextlib import ExitStack, closing, contextmanager
from itertools import count
from pathlib import Path
from unittest.mock import patch

import pytest
from desk import ONE, REQUEST, Desk, a_week_later, advice, code, invoices, ledger, payment_file
from link import Link, spawn
from network import CLONE_NEWNET, call, private_network
from rig import LONG, expect, kedge, release, require, within


@pytest.mark.parametrize("tail", [["mon"], []], ids=["longer", "even"])
def test_a_daily_file_whose_first_request_never_changes(site, service, desk, tail):
    standing = invoices(REQUEST, "standing order")
    require(desk.pay("--file", payment_file(site.dir / "mon.csv", standing + tail)).ok, "Monday")
    before = service.balance()
    done = desk.pay("--file", payment_file(site.dir / "tue.csv", [*standing, "tue"]))
    moved = service.balance() - before
    expect(moved == (REQUEST + 1 if done.ok else 0), "all of it paid, or a refusal", moved)


@pytest.mark.parametrize("is_overtaken", [False, True], ids=["control", "overtaken"])
def test_again_cut_short_after_the_upgrade(site, service, desk, is_overtaken):
    rent = ("--file", payment_file(site.dir / "rent.csv", invoices(3, "rent")))
    with release("0.3.0"):
        require(desk.pay(*rent).ok, "last month's rent")
    printed = desk.cut_short(*rent, "--again")
    if is_overtaken:
        require(desk.pay("--file", payment_file(site.dir / "other.csv", ["other"])).ok, "another")
    before = service.balance()
    done = desk.pay(*rent, "--again", *printed)
    moved = service.balance() - before
    expect(moved == (3 if done.ok else 0), "this month's rent paid, or a refusal", moved)


@pytest.mark.parametrize("earlier", [0, 1], ids=["control", "numbers_meet"])
def test_a_file_that_0_3_0_had_rejected_is_cut_short(site, service, desk, earlier):
    def freeze(flag):
        service.operate("change-accounts", "A", flag)

    day = ("--file", payment_file(site.dir / "day.csv", invoices(3)))
    freeze("--freeze")
    with release("0.3.0"):
        require(not desk.pay(*day).ok, "every row is rejected")
    freeze("--unfreeze")
    for _ in range(earlier):
        require(desk.pay("--file", payment_file(site.dir / "other.csv", ["other"])).ok, "another")
    trap = desk.trapped(*day)
    printed = advice(trap.run.kill().text)
    require(desk.pay(*day, *printed).json, "no report")
    trap.release()
    twice = within(5, lambda: service.balance() > earlier + 3)
    expect(not twice, "3 to move", service.balance() - earlier)


@pytest.mark.parametrize("cards", [0, 50], ids=["control", "busy"])
def test_a_busy_payers_file_with_padded_references(site, service, desk, cards):
    row = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    for sequence in range(1, cards + 1):
        request = {"channel": "cards", "sequence": sequence, "payments": [row] * 8000}
        require(service.ask("/v1/payments", request, seconds=LONG)[0] == 200, "a card payment")
    export = site.dir / "day.json"
    export.write_text(json.dumps([row | {"reference": f"{it:16}"} for it in invoices(3)]))
    require(desk.pay("--file", export).ok, "the first run")
    saved = payment_file(site.dir / "day.csv", [f"{it:16}" for it in invoices(3)])
    desk.pay("--file", saved)
    expect(service.balance() == cards * 8000 + 3, "3 to move", service.balance() - cards * 8000)


@pytest.mark.parametrize("is_alike", [False, True], ids=["control", "alike"])
def test_last_weeks_file_after_one_that_began_alike(site, service, desk, is_alike):
    standing = invoices(REQUEST, "standing order")
    old = ("--file", payment_file(site.dir / "old.csv", [*standing, "last week"]))
    rows = [*standing, "this week"] if is_alike else ["this week"]
    new = ("--file", payment_file(site.dir / "new.csv", rows), "--again")
    require(desk.pay(*old).ok, "last week's file")
    with a_week_later(service):
        require(desk.pay(*new).ok, "this week's file")
        before = service.balance()
        done = desk.pay(*old)
        moved = service.balance() - before
    expect(moved == 0, "the same file to be refused", f"{moved} moved, and {done}")


def test_last_weeks_file_with_padded_references(site, service, desk):
    row = {"from": "A", "to": "B", "amount": 1, "currency": "EUR", "reference": "rent  "}
    (site.dir / "day.json").write_text(json.dumps([row]))
    require(desk.pay("--file", site.dir / "day.json").ok, "the first run")
    with a_week_later(service):
        done = desk.pay("--file", payment_file(site.dir / "day.csv", ["rent  "]))
    expect(code(done) == "already_sent", "the same file to be refused", done)


def test_a_named_channel_on_a_machine_that_is_read_only(site, service, desk):
    flags = ["--url", f"https://127.0.0.1:{service.ports['replica1']}"]
    flags += ["--identity", desk.dir / "service.pem"]
    flags += ["--cert", desk.dir / "bank.pem", "--key", desk.dir / "bank.key"]
    desk.dir.chmod(0o555)
    with patch.dict(os.environ, TMPDIR=str(desk.dir)):
        done = kedge("pay", *ONE, "--channel", "desk", *flags, obey_modes=True)
    expect(done.ok, "a payment, as in 0.3.0", done)


class Bridge(Link):
    """Listens in this thread's network, and calls the same port in the network `outer`."""

    def __init__(self, port, outer):
        self.outer = outer
        super().__init__(port, port)

    def _accept(self):
        call("setns", self.outer.fileno(), CLONE_NEWNET)
        super()._accept()


@contextmanager
def distant(service, round_trip, rate=None):
    """Commands that this thread starts meanwhile are that far from every node."""
    with ExitStack() as stack:
        outer = stack.enter_context(Path("/proc/thread-self/ns/net").open())
        stack.enter_context(private_network())
        for port in service.ports.values():
            link = stack.enter_context(closing(Bridge(port, outer)))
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


def test_a_desk_that_died_with_the_turn_holds_nobody_back_for_good(site, service, desk):
    row = {"from": "X", "to": "X", "amount": 1, "currency": "EUR"}
    taken = {"channel": "file-turns", "sequence": 1, "payments": [row]}
    require(service.ask("/v1/payments", taken, seconds=LONG)[0] == 200, "the turn")
    words = ("--file", payment_file(site.dir / "day.csv", ["day"]), "--timeout", 2)
    expect(within(LONG, lambda: desk.pay(*words).ok or service.balance()), "a payment", "none")
    turn = service.ask("/v1/channels/file-turns")[1]
    expect(turn == {"sequence": 2}, "the turn to be free", turn)
