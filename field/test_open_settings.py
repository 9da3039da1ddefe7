"""Known issues: a command succeeds, and leaves something that a later one cannot work with."""

import subprocess

from operators import await_archive
from outages import WATCH
from rig import empty, expect, kedge, known_issue, program, require, sealed_ends, within


@known_issue("after one `archive init` with a fast clock, a lost archive cannot be set up again")
def test_a_lost_archive_is_set_up_again_after_an_init_with_a_fast_clock(site):
    archive = site.dir / "store"
    archive.mkdir()
    service = site.service(archive=archive)
    init = ["archive", "init", "--archive", archive, "--identity", service.identity]
    subprocess.run(["faketime", "-f", "+1d", program(), *init], check=True, capture_output=True)
    service.stop()
    service.start()
    service.pay(1200)
    await_archive(service)
    service.stop()
    empty(archive)
    done = kedge(*init)
    require(done.ok, f"archive init: {done}")
    service.start()
    service.pay(100)
    filled = within(WATCH, lambda: sealed_ends(archive))
    expect(filled, "the archive to fill again", service.alarms()[:1])
