"""A mirror notes on its disk what it has yet to compare, and `kedge lost` goes by that note."""

import os
import shutil
import signal
from contextlib import contextmanager

from rigs.losses import lost
from rigs.mirror_rollbacks import ONE, pay_beyond, pay_what_is_rolled_back, with_an_archive
from rigs.mirrors import await_mirror, await_saved
from rigs.operators import await_archive
from rigs.outages import WATCH
from rigs.service import LONG, expect, require, sealed_ends, within


@contextmanager
def failing(service, archive):
    away = archive.with_name("away")
    service.signal(signal.SIGSTOP, ONE)
    archive.rename(away)
    archive.touch()
    service.signal(signal.SIGCONT, ONE)
    yield
    service.signal(signal.SIGSTOP, ONE)
    archive.unlink()
    away.rename(archive)
    service.signal(signal.SIGCONT, ONE)


def with_a_small_mirror(isolated_site, **settings):
    service, archive = with_an_archive(isolated_site, **settings)
    data = service.data("mirror1")
    service.stop("mirror1")
    isolated_site.network.mount(data, "-t", "tmpfs", "-o", "size=16m", "disk")
    service.start("mirror1")
    await_mirror(service)
    return service, archive, data


def restarted_full_after_a_rollback(site):
    service, archive, data = with_a_small_mirror(site)
    roll_back = pay_what_is_rolled_back(site, service, archive, 510)
    require(within(LONG, lambda: lost(data)[0].ok), "the log was not compared")
    service.stop("mirror1")
    (data / "other").write_bytes(bytes(shutil.disk_usage(data).free))
    roll_back()
    service.start("mirror1")
    return service, data


def test_a_full_mirror_does_not_pass_what_a_rollback_took(isolated_site):
    _, data = restarted_full_after_a_rollback(isolated_site)
    expect(within(WATCH, lambda: not lost(data)[0].ok), "no pass", lost(data)[0])


def test_a_mirror_that_restarts_on_a_nearly_full_disk_trims_its_log(isolated_site):
    service, archive, data = with_a_small_mirror(isolated_site, snapshot_every=10000)
    with failing(service, archive):
        service.pay(10200, os.urandom(100).hex())
        await_mirror(service)
        await_saved(service, 9000)
        require(within(LONG, lambda: lost(data)[0].ok), "the log was not compared")
        service.stop("mirror1")
    service.pay(2000, os.urandom(100).hex())
    await_archive(service)
    first = min(data.glob("ledger/*.segment"))
    (data / "other").write_bytes(bytes(shutil.disk_usage(data).free - 65536))
    service.start("mirror1")
    is_gone = within(LONG, lambda: service.pay(1) or not first.exists())
    expect(is_gone, "the archived part to go", service.status("mirror1"))
    expect(within(LONG, lambda: service.pay(1) or lost(data)[0].ok), "a pass", lost(data)[0])


def test_a_child_does_not_pass_a_lost_history_that_its_parent_feeds_it(site):
    archive, mirrors = site.dir / "archive", [f"mirror{number}" for number in range(1, 6)]
    service = site.service(names=[ONE, *mirrors], archive=archive)
    service.pay(300)
    roll_back = pay_what_is_rolled_back(site, service, archive, 510)
    require(service.opens(LONG), "a mirror lags")
    service.stop("mirror5")
    roll_back()
    within(WATCH, lambda: service.status("mirror1").get("alarms"))
    service.stop(ONE)
    service.start("mirror5")
    data = service.data("mirror5")
    within(WATCH, lambda: not lost(data)[0].ok)
    expect(not within(WATCH, lambda: lost(data)[0].ok), "no pass", lost(data)[0])


def test_a_mirror_is_passed_once_the_archive_is_back_after_a_lossless_recovery(site):
    service, archive = with_an_archive(site, disk_budget="1MB")
    data, node = service.data("mirror1"), service.node("mirror1")
    await_mirror(service)
    service.stop("mirror1")
    pay_beyond(service, 5000, lambda: min(sealed_ends(service.data(ONE)), default=0) > 5000)
    with failing(service, archive):
        service.start("mirror1")
        service.pay(1500)
        await_mirror(service)
        require((recovery := service.recover()).ok, recovery)
        shutil.copy(service.identity, node / "new.pem")
        (node / "new.pem").rename(node / "service.pem")
        service.pay(10)
        require(not within(WATCH, lambda: lost(data)[0].ok), "it could compare")
    expect(within(LONG, lambda: lost(data)[0].ok), "a pass", lost(data)[0])
