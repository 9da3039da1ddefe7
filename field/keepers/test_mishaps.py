"""What befalls one keeper's disk or process costs neither a recovery nor that keeper."""

import shutil

import pytest

from rigs.alterations import Log
from rigs.disasters import expect_nothing_lost, kept_service, lose_everything
from rigs.disks import hang_disks, library, mend_disks, use_faulty_disks
from rigs.keepers import counts, paying
from rigs.operators import await_evidence, settle
from rigs.service import KEEPERS, LONG, open_segment, require, within
from rigs.unattended import has_alarm

# An open segment cannot be opened while the file that $FAULT names is there.
UNREADABLE = r"""
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    if (strstr(path, "-open-") && access(getenv("FAULT"), F_OK) == 0) return errno = EIO, -1;
    return syscall(SYS_openat, -100, path, flags, mode);
}
"""


@pytest.mark.parametrize("part", ["", "ledger", "snapshots", "keeper"], ids=lambda it: it or "all")
def test_a_keeper_returns_after_its_files_were_deleted_under_it(site, part):
    service = kept_service(site, snapshot_every=250)
    with paying(service) as go_on:
        go_on(300)
        gone = service.data("keeper1") / part
        require(within(LONG, gone.exists), "it has no such file")
        gone.rename(site.dir / "gone")
        shutil.rmtree(site.dir / "gone", ignore_errors=True)
        go_on(300)

    def is_back():
        """A node that finds its log gone exits, and its service manager starts it again."""
        if not service.is_running("keeper1"):
            service.start("keeper1")
        return service.is_current("keeper1") and (service.data("keeper1") / "keeper").exists()

    assert within(LONG, is_back), service.log("keeper1")[-1000:]
    service.kill(*KEEPERS[3:])
    service.pay(1)
    lose_everything(service)
    expect_nothing_lost(service, service.recover())


def test_a_keeper_that_cannot_read_its_log_raises_an_alarm_until_it_can(site):
    service, fault = kept_service(site), site.dir / "fault"
    service.kill("keeper1")
    fault.touch()
    preloaded = library(site, "unreadable", UNREADABLE)
    service.environments["keeper1"] = {"LD_PRELOAD": str(preloaded), "FAULT": str(fault)}
    service.start("keeper1")
    assert within(LONG, lambda: has_alarm(service, "cannot load its ledger"))
    fault.unlink()
    assert within(LONG, lambda: counts(service, "keeper1"))
    assert not has_alarm(service, "cannot load its ledger")


def test_a_keeper_whose_disk_hangs_raises_an_alarm_until_it_is_mended(site):
    use_faulty_disks(site)
    service = kept_service(site)
    hang_disks(service, "keeper1")
    service.pay(1)
    assert within(LONG, lambda: has_alarm(service, "keeper's disk hangs"))
    mend_disks(service, "keeper1")
    assert within(LONG, lambda: not has_alarm(service, "keeper's disk hangs"))


def test_a_keeper_whose_log_fails_only_its_signatures_copies_another(site):
    service = kept_service(site, snapshot_every=100)
    service.pay(110)
    await_evidence(service, "keeper1")
    service.pay(1, "marked")
    settle(service, "keeper1")
    service.kill("keeper1")
    log = Log(open_segment(service.data("keeper1")))
    log.entries = [entry.replace(b"marked", b"masked") for entry in log.entries]
    log.save()
    service.start("keeper1")
    assert within(LONG, lambda: counts(service, "keeper1"))
    assert has_alarm(service, "keeper's log is damaged")
