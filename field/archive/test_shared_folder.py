"""Writers that share an archive's folder keep out of each other's files."""

import os
import subprocess

import pytest

from rigs.archives import archived_service
from rigs.disks import use_faulty_disks
from rigs.service import LONG, expect, program, require, within


@pytest.mark.skipif(os.geteuid() != 0, reason="a container needs root")
def test_two_containers_can_write_one_file_at_once(site):
    """Each is process 1."""
    service, archive = archived_service(site, names=["replica1"])
    require(within(LONG, lambda: service.status("replica1").get("opening_archived")), "no archive")
    service.stop()
    use_faulty_disks(site)
    stall = archive / "stall"
    stall.touch()
    container = ("unshare", "--pid", "--fork", "--kill-child")
    command = [*container, program(), "archive", "init", "--archive", archive]
    command += ["--identity", service.identity]
    writers = [subprocess.Popen(command, stdin=subprocess.DEVNULL) for _ in range(2)]
    site.callback(lambda: [(writer.kill(), writer.wait()) for writer in writers])

    def drafts():
        return list(archive.glob(".kedge-archive.*"))

    expect(within(LONG, lambda: len(drafts()) == 2), "a draft for each", drafts())
    stall.unlink()
    assert [writer.wait(LONG) for writer in writers] == [0, 0]
