"""Under a disk budget only `ids/` tells a new id from a used one, so a hand-over waits for it."""

import shutil
import signal
import subprocess

import kedge as client
from rigs.disasters import destroy
from rigs.disks import hold_back_runs, library
from rigs.guarded import approved, describe, pay, recover, start
from rigs.keepers import counts
from rigs.operators import approve
from rigs.service import (
    KEEPERS,
    LONG,
    THREE,
    expect,
    kedge,
    known_issue,
    program,
    require,
    sealed_ends,
    within,
)

NEW, SPARES = ("keeper7", "keeper8", "keeper9"), ("spare7", "spare8", "spare9")
NO_ROOM_FOR_IDS = r"""
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    if (flags & 0100 && strstr(path, "/ids/")) return errno = ENOSPC, -1;
    return syscall(SYS_openat, -100, path, flags, mode);
}
"""
UNAWAITED = known_issue("a keeper that cannot get its ids counts as having them", always=False)


def under_a_budget(site):
    """A service whose nodes have all dropped their first segments."""
    (archive := site.dir / "archive").mkdir()
    service = start(site, archive=archive, disk_budget="500KB")
    pay(service, "invoice", 8000, "x" * 100)

    def has_dropped(name):
        return min(sealed_ends(service.data(name)), default=0) > 4000

    require(within(LONG, lambda: all(map(has_dropped, service.names))), "nothing was dropped")
    return service, archive


def lose(archive):
    shutil.rmtree(archive)
    archive.mkdir()


def expect_a_new_id_to_pay(service):
    try:
        pay(service, "new", 1, patience=8)
    except (client.OutcomeUnknown, client.Unavailable):
        expect(False, "a new id to pay", [it for it in service.alarms() if "ids" in it][:1])


@UNAWAITED
def test_apply_returns_only_once_the_new_keepers_have_the_ids(site):
    service, archive = under_a_budget(site)
    describe(service, add=NEW, drop=KEEPERS[:3])
    full = {"LD_PRELOAD": str(library(site, "full", NO_ROOM_FOR_IDS))}
    service.environments = dict.fromkeys(NEW, full)
    service.start(*NEW)
    applied = approved(service, "apply", "--dir", service.office)
    if not applied.ok:
        return

    # A keeper answers over HTTPS only once a replica has certified it under the new identity.
    require(within(LONG, lambda: all(counts(service, it) for it in NEW)), "one does not answer")
    destroy(service, *KEEPERS[:3], *THREE)
    lose(archive)
    service.stop(*NEW)
    service.environments = {}
    describe(service, add=SPARES)
    service.start()
    service.await_keepers()
    require((done := recover(service)).ok, f"recover: {done}")
    expect_a_new_id_to_pay(service)


@UNAWAITED
def test_the_last_resort_returns_only_once_it_has_the_survivors_ids(site):
    service, archive = under_a_budget(site)
    destroy(service, *THREE, "keeper2", "keeper3")
    lose(archive)
    # The clean machines get no budget, so that they take all of the survivor's segments.
    file = service.office.with_suffix(".toml")
    file.write_text(file.read_text().replace('disk_budget = "500KB"', ""))
    describe(service, add=(*SPARES, *NEW))
    slow = hold_back_runs(site, service, *SPARES, *NEW)
    service.start()
    plan, words = site.dir / "plan.json", ("recover", "--config", service.office / "operator.toml")
    flags = "--without-keepers", "--accept-loss", "--without-archive"
    require((dry_run := kedge(*words, *flags, "--dry-run", "--plan", plan)).ok, dry_run)
    approve(service, plan)
    with (site.dir / "recover.log").open("w") as log:
        command = subprocess.Popen([program(), *words, "--approved", plan], stdout=log, stderr=log)
    site.callback(command.kill)

    def has_segments(name):
        return sealed_ends(service.data(name)) >= sealed_ends(service.data("keeper1"))

    require(within(LONG, lambda: all(map(has_segments, (*SPARES, *NEW)))), "nothing is copied")
    require(command.poll() is None, "the ids were not held back")
    service.signal(signal.SIGSTOP, "keeper1")
    slow.unlink()
    within(25, lambda: command.poll() is not None)
    if command.poll() is None:
        service.signal(signal.SIGCONT, "keeper1")
    if command.wait(LONG) != 0:
        return

    destroy(service, "keeper1")
    expect_a_new_id_to_pay(service)
