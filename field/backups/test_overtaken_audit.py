"""An audit of a live directory blames no file for what a recovery writes while it runs."""

import json
import os
import subprocess

import pytest

from rigs.disks import library
from rigs.operators import killed_recovery, settle
from rigs.service import LONG, expect, program, require, within

# The audit lists `set-aside/` just before it checks the snapshots.
PAUSE = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

DIR *opendir(const char *path) {
    static int has_paused;
    if (strstr(path, "/set-aside") && !has_paused++) {
        close(creat(getenv("PAUSED"), 0600));
        while (access(getenv("PAUSED"), F_OK) == 0) usleep(20000);
    }
    return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
"""


@pytest.mark.parametrize("recovery", ["opens", "is killed"])
def test_an_audit_that_a_recovery_overtakes_calls_no_snapshot_bad(site, recovery):
    service = site.service(snapshot_every=500)
    service.pay(1100)
    settle(service)
    data, paused = service.data("replica1"), site.dir / "paused"
    words = [program(), "--json", "audit", "--data", data, "--identity", service.identity]
    pausing = {"LD_PRELOAD": str(library(site, "pause", PAUSE)), "PAUSED": str(paused)}
    audit = subprocess.Popen(words, stdout=subprocess.PIPE, env=os.environ | pausing)
    site.callback(site.enter_context(audit).kill)
    require(within(LONG, paused.exists), "the audit did not pause")
    if recovery == "opens":
        require((done := service.recover()).ok, done)
        first = data / "snapshots" / f"{done.json['seqno']:020}.snapshot"
        require(within(LONG, first.exists), "the new identity has no snapshot")
    else:
        killed_recovery(service, "record")
    paused.unlink()
    error = json.loads(audit.communicate()[0]).get("error", {})
    verdict = "stale_identity" if recovery == "opens" else None
    expect(error.get("code") == verdict, verdict, error)
