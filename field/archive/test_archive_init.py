"""`kedge archive init` takes effect, whatever the clock said at an earlier one."""

from rigs.clocks import clocks_off_by
from rigs.operators import await_archive
from rigs.service import LONG, empty, expect, kedge, require, sealed_ends, within


def test_a_lost_archive_is_set_up_again_after_an_init_with_a_fast_clock(site):
    archive = site.dir / "store"
    archive.mkdir()
    service, marker = site.service(archive=archive), archive / "kedge-archive"
    init = ["archive", "init", "--archive", archive, "--identity", service.identity]

    def init_at(offset):
        with clocks_off_by(offset):
            require((done := kedge(*init)).ok, done)

    await_archive(service)
    init_at("-1d")
    earlier = marker.read_bytes()
    init_at("+1d")
    service.stop()
    service.start()
    service.pay(1200)
    require(within(LONG, service.is_archived), "not archived")

    service.stop()
    marker.write_bytes(earlier)
    service.start()
    is_refused = within(LONG, lambda: any("gone backwards" in it for it in service.alarms()))
    expect(is_refused, "an old copy's marker to be refused", service.alarms())

    service.stop()
    empty(archive)
    require((done := kedge(*init)).ok, done)
    service.start()
    service.pay(100)
    is_filled = within(LONG, lambda: sealed_ends(archive) and service.is_archived())
    expect(is_filled, "the archive to fill again", service.alarms()[:1])
