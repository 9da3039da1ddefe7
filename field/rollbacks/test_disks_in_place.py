"""A replica counts, and says `open`, only for what its disk really holds."""

import shutil
import time

import pytest

from rigs.disks import preload
from rigs.gaps import await_segments
from rigs.operators import await_evidence
from rigs.outages import takes_payments
from rigs.service import LONG, expect, open_segment, require, sealed_ends, within


def delete_all(data):
    for path in list(data.iterdir()):
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)


def replace_log(data):
    shutil.copy(open_segment(data), data / "copy")
    (data / "copy").rename(open_segment(data))


def overwrite_log(data):
    open_segment(data).write_bytes(open_segment(data).read_bytes()[:-300])


@pytest.mark.parametrize("mishap", [delete_all, replace_log, overwrite_log])
def test_a_log_that_has_lost_its_name_acknowledges_nothing(site, mishap):
    service = site.service(names=["replica1"])
    service.pay(10)
    mishap(service.data("replica1"))
    expect(not service.try_to_pay(seconds=1), "no acknowledgement", "one")


def test_an_idle_replica_whose_files_are_deleted_stops_and_then_refills(site):
    service = site.service()
    service.pay(2500)
    require(service.opens(LONG), "the replicas are not current")
    delete_all(service.data("replica3"))
    expect(within(LONG, lambda: not service.is_running("replica3")), "a stop", "none")
    service.start("replica3")
    assert service.opens(LONG)
    assert sealed_ends(service.data("replica3")) == sealed_ends(service.data("replica1"))


def test_a_replica_whose_log_is_overwritten_at_its_own_length_stops_and_then_mends_it(site):
    service = site.service()
    service.pay(750, "x" * 200)
    require(service.opens(LONG), "the replicas are not current")
    log = open_segment(service.data("replica3"))
    with log.open("r+b") as file:
        file.seek(log.stat().st_size // 2)
        file.write(b"overwritten")
    expect(within(LONG, lambda: not service.is_running("replica3")), "a stop", "none")
    service.start("replica3")
    assert service.opens(LONG)
    assert b"overwritten" not in log.read_bytes()


def test_no_payment_is_acknowledged_behind_an_overwrite_of_a_long_log(site):
    service = site.service(names=["replica1"], snapshot_every=100_000)
    for _ in range(100):
        service.pay(100, "x" * 700)
    log = open_segment(service.data("replica1"))
    # An overwrite in the same clock tick as the node's own write waits for its round.
    require(within(LONG, lambda: time.time() > log.stat().st_ctime + 1), "it keeps writing")
    with log.open("r+b") as file:
        file.seek(log.stat().st_size * 9 // 10)
        file.write(b"overwritten")
    expect(not takes_payments(service, "replica1"), "no acknowledgement", "a 200")


def test_a_missing_bind_mount_is_not_a_new_disk(isolated_site):
    service, network = isolated_site.service(), isolated_site.network
    data, real = service.data("replica1"), isolated_site.dir / "real"
    service.stop("replica1")
    data.rename(real)
    data.mkdir()
    network.mount(data, "--bind", real)
    service.start("replica1")
    require(service.opens(LONG), "it did not open on the mount")
    service.stop("replica1")
    network.unmount(data)
    service.start("replica1")
    expect(not service.is_running("replica1"), "a refusal", "a start")
    assert "none is mounted there" in service.log("replica1")
    assert not list(data.iterdir())


def lacked_when_open(service, name):
    """Starts a replica, and gives the sealed segments that it lacks when it first says `open`."""
    wanted = sealed_ends(service.data("replica1"))
    service.start(name)
    require(within(LONG, lambda: service.status(name).get("state") == "open"), "it did not open")
    return wanted - sealed_ends(service.data(name))


def test_a_replica_that_came_through_a_snapshot_is_open_only_with_its_history(site):
    """The gap crosses no power of two, as on any long ledger."""
    service = site.service(snapshot_every=250, proxied=True)
    service.pay(4250)
    require(service.opens(LONG), "the replicas are not current")
    service.stop("replica3")
    service.pay(3500, "x" * 1000)
    # A leader sends a follower only what it has sealed since it started.
    service.stop("replica1", "replica2")
    service.start("replica1", "replica2")
    service.slow_down(rate=500_000)
    lacked = lacked_when_open(service, "replica3")
    expect(not lacked, "every segment", f"a lack of {sorted(lacked)}")


def await_seals(service):
    """A replica that is current may have several segments yet to seal."""
    require(service.opens(LONG), "the replicas are not current")
    await_evidence(service, "replica1")
    await_segments(service.data("replica3"), sealed_ends(service.data("replica1")))


def test_a_replica_whose_segments_were_deleted_is_open_only_with_them(site):
    service = site.service(snapshot_every=250, proxied=True)
    service.pay(4000, "x" * 1000)
    await_seals(service)
    service.stop("replica3")
    for segment in sorted(service.data("replica3").glob("ledger/*.segment"))[5:12]:
        segment.unlink()
    service.slow_down(rate=300_000)
    lacked = lacked_when_open(service, "replica3")
    expect(not lacked, "every segment", f"a lack of {sorted(lacked)}")


def test_segments_that_are_deleted_under_a_running_replica_come_back(site):
    service = site.service(snapshot_every=250)
    service.pay(4000)
    data = service.data("replica3")
    await_seals(service)
    require(within(LONG, lambda: service.status("replica3").get("history_complete")), "unread")
    wanted = sealed_ends(data)
    for segment in sorted(data.glob("ledger/*.segment"))[5:7]:
        segment.unlink()
    expect(within(LONG, lambda: sealed_ends(data) >= wanted), "a repair", "none")


# A file `trigger` beside the data directory has the next segment deleted as soon as it is sealed.
DELETER = r"""
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    char trigger[PATH_MAX + 16];
    int result = syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
    if (result || !strstr(from, "-open-") || strstr(to, "-open-")) return result;
    snprintf(trigger, sizeof trigger, "%.*s/../../trigger", (int)(strrchr(to, '/') - to), to);
    return unlink(trigger) ? 0 : unlink(to);
}
"""


def test_a_segment_that_is_deleted_as_it_is_sealed_comes_back(site):
    preload(site, "deleter", DELETER)
    service = site.service(snapshot_every=250)
    name = service.leader()
    other = next(other for other in service.names if other != name)
    trigger = service.node(name) / "trigger"
    trigger.touch()
    service.pay(1000)
    require(within(LONG, lambda: not trigger.exists()), "nothing was sealed")
    wanted = within(LONG, lambda: sealed_ends(service.data(other)))
    within(LONG, lambda: sealed_ends(service.data(name)) >= wanted or not service.is_running(name))
    expect(service.is_running(name), "the replica to go on", service.log(name)[-300:])
    expect(sealed_ends(service.data(name)) >= wanted, "a repair", "none")
    is_told = within(LONG, lambda: "has been repaired" in str(service.status(name).get("alarms")))
    expect(is_told, "an alarm for the repair", service.status(name))
    assert service.payments_from(1, LONG)[0] >= 1000
