"""A mirror whose disk was full for a while works as before."""

import shutil
from contextlib import suppress

from rigs.gaps import pay_a_segment
from rigs.mirrors import await_mirror
from rigs.service import LONG, expect, require, within


def test_a_mirror_serves_while_it_is_full_and_follows_the_next_recovery(isolated_site):
    def pay_segments():
        for _ in range(3):
            pay_a_segment(service)
            await_mirror(service)

    def alarms():
        return service.status("mirror1").get("alarms")

    service = isolated_site.service(names=["replica1", "mirror1"])
    service.stop("mirror1")
    data = service.data("mirror1")
    isolated_site.network.mount(data, "-t", "tmpfs", "-o", "size=16m", "disk")
    service.start("mirror1")
    pay_segments()

    with suppress(OSError):
        (data / "other").write_bytes(bytes(shutil.disk_usage(data).total))
    pay_segments()
    (data / "other").unlink()

    require((recovery := service.recover()).ok, recovery)
    pay_segments()
    expect(within(LONG, lambda: alarms() == []), "no alarm", alarms())
