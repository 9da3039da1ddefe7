"""A mirror has a copy that a recovery can use, or says that it has not."""

import signal
from contextlib import suppress

import pytest

from rigs.mirrors import (
    await_mirror,
    await_saved,
    expect_all_kept,
    lose_replicas,
    mirrored,
    without_the_mirror,
)
from rigs.service import LONG, THREE, empty, expect, require, within

ACCOUNT, REFERENCE = "never-used", "the-last-payment"


def begun_from_a_snapshot(site):
    """As on any long ledger, the mirror's log does not reach back to the first transaction."""
    service = mirrored(site)
    accounts = {"accounts": [{"id": ACCOUNT, "bank": "bank", "currency": "EUR"}]}
    require(service.ask("/v1/accounts", accounts, "operator", LONG)[0] == 200, "no account")
    service.stop("mirror1")
    empty(service.data("mirror1"))
    without_the_mirror(service, 2300)
    service.pay(1, REFERENCE)
    service.pay(10)
    await_mirror(service)
    return service


def holding(service, text):
    """The mirror's files that have this text in them."""
    found = []
    for pattern in "ledger/*", "snapshots/pieces/*":
        for path in service.data("mirror1").glob(pattern):
            with suppress(FileNotFoundError):
                found += [path] if text.encode() in path.read_bytes() else []
    return found


def spoil(service, text):
    require(files := holding(service, text), f"no file holds {text}")
    for path in files:
        with path.open("r+b") as file:
            file.seek(file.read().index(text.encode()))
            file.write(b"?")


def has_snapshot(service, after=0):
    return any(int(it.stem) > after for it in service.data("mirror1").glob("*/*.snapshot"))


@pytest.mark.parametrize("spoiled", [ACCOUNT, REFERENCE, None], ids=["snapshot", "log", "emptied"])
def test_a_running_mirror_mends_what_its_disk_has_lost(site, spoiled):
    service = begun_from_a_snapshot(site)
    service.signal(signal.SIGSTOP, "mirror1")
    if spoiled:
        spoil(service, spoiled)
    else:
        empty(service.data("mirror1"))
    service.signal(signal.SIGCONT, "mirror1")

    def is_mended():
        return holding(service, ACCOUNT) and holding(service, REFERENCE) and has_snapshot(service)

    expect(within(LONG, is_mended), "a whole copy", service.status("mirror1"))
    await_mirror(service)
    is_quiet = within(LONG, lambda: service.status("mirror1").get("alarms") == [])
    expect(is_quiet, "no lasting alarm", service.status("mirror1"))
    lose_replicas(service)
    expect_all_kept(service)


def test_a_mirror_that_cannot_mend_its_log_says_so(site):
    service = begun_from_a_snapshot(site)
    service.kill(*THREE)
    spoil(service, REFERENCE)
    alarms = within(LONG, lambda: service.status("mirror1").get("alarms"))
    expect("a recovery could not use it" in str(alarms), "an alarm", alarms)


def test_a_mirror_that_follows_a_recovery_late_can_reopen_the_service_alone(site):
    service = mirrored(site, archive=site.dir / "archive")
    service.pay(2300)
    await_mirror(service)
    await_saved(service, 0)
    service.signal(signal.SIGSTOP, "mirror1")
    require((recovery := service.recover()).ok, recovery)
    before = service.seqno - 1
    service.pay(100)
    require(within(LONG, lambda: min(map(service.snapshot_seqno, THREE)) > before), "no snapshot")
    for name in THREE:
        service.stop(name)
        service.start(name)
        require(within(LONG, lambda name=name: service.is_current(name)), f"{name} lags")
    service.signal(signal.SIGCONT, "mirror1")
    service.pay(100)
    await_mirror(service)
    is_saved = within(LONG, lambda: has_snapshot(service, before))
    expect(is_saved, "a snapshot of the new identity", service.status("mirror1"))
    lose_replicas(service)
    empty(site.dir / "archive")
    service.start(*THREE)
    expect((recovery := service.recover_as_advised("--without-archive")).ok, "a recovery", recovery)
    kept = service.ask("/v1/accounts/B", seconds=LONG)[1].get("balance")
    expect(kept == service.paid, f"{service.paid} payments", kept)
