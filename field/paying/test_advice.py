"""Whoever does what a payment's error says pays exactly once."""

import signal
from contextlib import contextmanager

import pytest

from kedge import Halted, KedgeError, Payment
from rigs.bank_programs import PAY, Desk, go_back_to, image_of
from rigs.desk import advice, expect_paid, payment_file
from rigs.service import LONG, require, within

ONE, SHORT = [Payment("A", "B", 1, "EUR")], 3


@contextmanager
def down(service, _):
    service.stop()
    yield
    service.start()


@contextmanager
def stalled(service, _):
    leader = service.leader()
    others = [name for name in service.replicas if name != leader]
    service.signal(signal.SIGSTOP, *others)
    yield
    service.signal(signal.SIGCONT, *others)


@contextmanager
def unrecorded(_, desk):
    (record := desk.dir / "service.pem.state.seen").unlink()
    record.mkdir()
    yield
    record.rmdir()


@contextmanager
def halted(service, desk):
    go_back_to(service, image_of(service, desk.dir.with_name("backup")))
    yield
    desk.accept(service)


@contextmanager
def unrecorded_and_then_lost(service, desk):
    backup = image_of(service, desk.dir.with_name("backup"))
    with unrecorded(service, desk):
        yield
    go_back_to(service, backup)
    desk.accept(service)


FAULTS = pytest.mark.parametrize(
    "fault", [down, stalled, unrecorded, halted, unrecorded_and_then_lost]
)


@pytest.fixture
def desk(site, service):
    desk = Desk(service, site.dir / "desk")
    require(desk.run("balance", "B").ok, "no answer")
    return desk


@FAULTS
def test_the_commands(site, service, desk, fault):
    commands = PAY, ("pay", "--file", payment_file(site.dir / "rows.csv", "ab"))
    with fault(service, desk):
        failures = [desk.run(*words, timeout=SHORT) for words in commands]
    for words, failure in zip(commands, failures, strict=True):
        require(not failure.ok, "it paid")
        assert (done := desk.run(*words, *advice(failure.json["error"]["message"]))).ok, done
    expect_paid(service, 3)


@FAULTS
def test_pythons(site, service, desk, fault):
    by_id, numbered = (site.enter_context(desk.client(patience=SHORT, timeout=SHORT)) for _ in "ab")
    due = {by_id.pay: ONE, numbered.channel("gateway", sequence=0).pay: ONE}

    def is_paid(pay):
        try:
            return pay(due[pay])[0].settled
        except KedgeError as error:
            assert not isinstance(error, Halted) or "--accept" in str(error)
            due[pay] = error.payments if "this error's `payments`" in str(error) else due[pay]
            return False

    def finish():
        for pay in due:
            assert within(LONG, lambda pay=pay: is_paid(pay))
            due[pay] = ONE

    finish()
    with fault(service, desk):
        require(not any(map(is_paid, due)), "it paid")
    finish()
    expect_paid(service, 4)
