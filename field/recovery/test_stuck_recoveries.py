"""A recovery waits for nothing that hangs, if it can do without."""

import os
from contextlib import suppress

import pytest

from rigs.network import call
from rigs.operators import (
    await_archive,
    settle,
)
from rigs.outages import (
    begin_recovery,
    leader_first,
    lose_disks,
    replicas,
)
from rigs.service import LONG, THREE, expect, within


def hang_folder(site, folder):
    """Covers it with a file system that never answers, like a hard NFS mount with no server."""
    try:
        device = os.open("/dev/fuse", os.O_RDWR)
        site.callback(os.close, device)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
        call("mount", b"silent", bytes(folder), b"fuse", 0, options.encode())
    except OSError as error:
        pytest.skip(f"a folder that hangs needs FUSE: {error}")
    site.network.mounts.append(folder)


def test_a_recovery_does_not_wait_for_an_archive_that_hangs(isolated_site):
    archive = isolated_site.dir / "store"
    archive.mkdir()
    service = isolated_site.service(archive=archive)
    service.pay(2500)
    settle(service)
    await_archive(service)
    service.lose_keepers()
    lose_disks(service, *THREE[1:])
    hang_folder(isolated_site, archive)
    recovery = service.recover_as_advised("--without-archive")
    expect(recovery.ok and service.try_to_pay(seconds=LONG), "an open service", recovery)


def test_a_recovery_does_not_wait_for_a_replica_whose_log_is_blocked(site):
    service = site.service(names=replicas(5))
    name = leader_first(service)[-1]
    service.stop(name)
    log = service.log_file(name)
    log.unlink()
    os.mkfifo(log)
    pipe = os.open(log, os.O_RDWR | os.O_NONBLOCK)
    site.callback(os.close, pipe)
    service.start(name)
    service.pay(10)
    settle(service)
    with suppress(BlockingIOError):
        while True:
            os.write(pipe, b"\n")
    recovery = begin_recovery(site, service)
    within(LONG, lambda: recovery.poll() is not None)
    expect(recovery.poll() == 0, "a recovery on the other four", f"exit {recovery.poll()}")
