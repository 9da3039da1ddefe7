"""A process that is paused while it holds a lock keeps no command from ending."""

import fcntl

from rigs.desk import ONE, expect_paid
from rigs.service import LONG, expect, kedge, require, within


def test_a_retry_is_noted_and_paid_while_the_rejections_are_locked(service, desk):
    require(desk.pay(*ONE, "--id", "X~retry1").ok, "a retry")
    with (path := next(desk.dir.glob("*.rejected-*"))).open("a") as notes:
        fcntl.flock(notes, fcntl.LOCK_EX)
        run = desk.start("pay", *ONE, "--id", "Y~retry1")
        expect(within(LONG, run.has_ended), "an answer", "none")
    assert run.outcome().ok and '"id":"Y"' in path.read_text()
    expect_paid(service, 2)


def test_a_change_is_reported_while_the_operators_files_are_locked(site):
    service = site.service(names=["replica1", "mirror1"])
    with (service.office / "operator.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        done = kedge("mirror", "revoke", "mirror1", "--dir", service.office, "--timeout", 20)
    assert done.ok and done.names("another command has held"), done
