"""A mirror whose disk was full for a while works as before."""

import shutil
from contextlib import suppress

from rigs.archives import archived_service
from rigs.gaps import pay_a_segment
from rigs.losses import lost
from rigs.mirrors import await_mirror, shown
from rigs.service import LONG, expect, require, within


def test_a_mirror_that_was_once_full_trims_its_log_after_the_next_recovery(isolated_site):
    def pay_segments():
        for _ in range(3):
            pay_a_segment(service)
            require(within(LONG, lambda: shown(service) == service.paid), "the mirror lags")

    def alarms():
        return service.status("mirror1").get("alarms")

    def is_trimmed():
        pay_segments()
        return all(int(file.name[:20]) > later for file in data.glob("ledger/*.segment"))

    service, _ = archived_service(isolated_site, names=["replica1", "mirror1"])
    service.stop("mirror1")
    data = service.data("mirror1")
    isolated_site.network.mount(data, "-t", "tmpfs", "-o", "size=64m", "disk")
    service.start("mirror1")
    pay_segments()
    await_mirror(service)
    with suppress(OSError):
        (data / "other").write_bytes(bytes(shutil.disk_usage(data).total))
    require(within(LONG, lambda: pay_segments() or alarms()), "the disk did not fill")
    (data / "other").unlink()
    require(within(LONG, lambda: pay_segments() or alarms() == []), "the alarm did not end")

    require((recovery := service.recover()).ok, recovery)
    pay_segments()
    later = service.seqno
    expect(within(LONG, is_trimmed), "a trimmed log", sorted(data.glob("ledger/*")))
    expect(within(LONG, lambda: lost(data)[0].ok), "`kedge lost` to work", lost(data)[0])
    expect(within(LONG, lambda: alarms() == []), "no alarm", alarms())
