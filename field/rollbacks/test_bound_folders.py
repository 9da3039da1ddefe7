"""A node starts on its own disk, and on no other."""

import shutil

from rigs.disks import library
from rigs.service import LONG, empty, expect, require, within


def test_a_bind_mount_does_not_pass_for_the_missing_disk(isolated_site):
    """systemd's `ReadWritePaths` binds a folder whether or not its disk is mounted."""
    service, network = isolated_site.service(), isolated_site.network
    data = service.data("replica3")
    service.stop("replica3")
    empty(data)
    network.mount(data, "-t", "tmpfs", "disk")
    service.start("replica3")
    require(service.opens(LONG) and (service.node("replica3") / "data-mount").exists(), "no note")
    service.stop("replica3")
    network.unmount(data)
    network.mount(data, "--bind", data)
    service.start("replica3")
    refused = within(LONG, lambda: not service.is_running("replica3"))
    expect(refused and not list(data.iterdir()), "a refusal", service.status("replica3"))


def test_a_missing_bind_mount_below_the_disk_is_noticed(isolated_site):
    service, network = isolated_site.service(), isolated_site.network
    data, disk = service.data("replica3"), isolated_site.dir / "disk"
    service.stop("replica3")
    disk.mkdir()
    network.mount(disk, "-t", "tmpfs", "disk")
    shutil.move(data, disk / "real")
    (bound := disk / "bound").mkdir()
    data.symlink_to(bound)
    network.mount(bound, "--bind", disk / "real")
    service.start("replica3")
    require(service.opens(LONG), "it did not open on the mount")
    service.stop("replica3")
    network.unmount(bound)
    service.start("replica3")
    expect(not service.is_running("replica3") and not list(bound.iterdir()), "a refusal", "a start")

    shutil.copytree(disk / "real", bound, dirs_exist_ok=True)
    service.start("replica3")
    assert service.opens(LONG)


FAILING_STAT = r"""
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int at, const char *volatile path, int flags, unsigned mask, void *out) {
    if (path && strlen(path) > 5 && !strcmp(path + strlen(path) - 5, "/data"))
        return errno = EIO, -1;
    return syscall(SYS_statx, at, path, flags, mask, out);
}
"""


def test_one_failed_stat_refuses_no_later_start(site):
    service = site.service()
    service.stop("replica3")
    service.environments["replica3"] = {"LD_PRELOAD": str(library(site, "eio", FAILING_STAT))}
    service.start("replica3")
    require(within(LONG, lambda: not service.is_running("replica3")), "the fault was not met")
    service.environments.clear()
    service.start("replica3")
    expect(
        service.is_running("replica3") and service.opens(LONG), "a start", service.log("replica3")
    )
