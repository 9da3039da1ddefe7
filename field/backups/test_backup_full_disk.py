"""A refresh that runs out of room says so, and leaves a backup that still serves a recovery."""

import os
import shutil
from unittest.mock import patch

import pytest

from rigs.disks import library
from rigs.operators import kept
from rigs.service import LONG, expect, kedge, require, sealed_ends, within

# Writes to files fail as on a full disk, once they add up to $ROOM bytes.
FULL = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void *bytes, size_t count) {
    static long used;
    struct stat file;
    if (fd > 2 && fstat(fd, &file) == 0 && S_ISREG(file.st_mode)) {
        long room = atol(getenv("ROOM")) - __sync_fetch_and_add(&used, count);
        if (room <= 0) return errno = ENOSPC, -1;
        if (room < count) count = room;
    }
    return syscall(SYS_write, fd, bytes, count);
}
"""


@pytest.mark.parametrize("share", [0.3, 0.7, 0.99])
def test_a_full_disk_leaves_a_backup_that_serves_a_recovery(site, share):
    """The replica has dropped segments since, so the first that are copied lie beyond a gap."""
    service, backup = site.service(names=["replica1"]), site.dir / "backup"
    data = service.data("replica1")
    service.pay(1500)
    require((done := kedge("backup", "--data", data, "--to", backup)).ok, done)
    service.pay(6000)
    is_saved = within(LONG, lambda: any(int(it.stem) > 6000 for it in data.glob("*/*.snapshot")))
    require(is_saved, "no snapshot")
    service.stop()
    for end in (end for end in sealed_ends(data) if end < 4500):
        next(data.glob(f"ledger/*-{end:020}-*")).unlink()
    whole = kedge("backup", "--data", data, "--to", shutil.copytree(backup, site.dir / "whole"))
    require(whole.ok, whole)

    room = int(share * whole.json["bytes_copied"])
    with patch.dict(os.environ, LD_PRELOAD=str(library(site, "full", FULL)), ROOM=str(room)):
        done = kedge("backup", "--data", data, "--to", backup)
    expect(not done.ok and done.names("No space"), "a failure that says why", done)
    again = shutil.copytree(backup, site.dir / "again")
    require((done := kedge("backup", "--data", data, "--to", again)).ok, done)
    drill = service.offline("rehearse", again)
    expect(drill.json.get("seqno", 0) >= service.seqno, "the next refresh to finish", drill)

    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) >= 1500, "the payments of the last backup", recovery)
