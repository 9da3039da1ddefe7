"""A mirror's status shows how far its disk trails what it answers."""

import shutil

from rigs.mirrors import await_mirror, await_whole, mirrored, shown
from rigs.service import LONG, expect, require, within


def test_a_mirror_whose_ledger_is_closed_does_not_say_that_all_is_synced(site):
    service = mirrored(site)
    service.pay(10)
    await_whole(service)
    service.stop("mirror1")
    ledger, volume = service.data("mirror1") / "ledger", site.dir / "volume"
    ledger.symlink_to(shutil.move(ledger, volume))
    service.start("mirror1")
    await_whole(service)

    away = volume.rename(site.dir / "away")
    is_closed = within(LONG, lambda: service.status("mirror1").get("history_complete") is False)
    require(is_closed, "the ledger stays open")
    service.pay(7)
    require(within(LONG, lambda: shown(service) == service.paid), "the mirror lags")
    status = within(LONG, lambda: service.status("mirror1"))
    expect(status["unsynced"] >= 7, "7 unsynced payments", status)

    away.rename(volume)
    await_mirror(service)
