"""Backups are refreshed across recoveries, losses, rollbacks, disk budgets and kills."""

import os
import random
import re
import signal
import subprocess

import pytest

from rigs.disks import library
from rigs.images import files, go_back, take_images
from rigs.operators import kept
from rigs.service import LONG, expect, kedge, program, require

# Kills its process in place of the rename or unlink that $CHANGES counts down to.
KILLER = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void count(void) {
    static int made;
    if (__sync_fetch_and_add(&made, 1) >= atoi(getenv("CHANGES"))) kill(getpid(), SIGKILL), pause();
}
int rename(const char *from, const char *to) {
    return count(), syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
int unlink(const char *path) { return count(), syscall(SYS_unlinkat, AT_FDCWD, path, 0); }
"""


def references(folder):
    return {it for content in files(folder).values() for it in re.findall(rb"<\d+\.\d+>", content)}


class Storm:
    def __init__(self, site, seed):
        self.site, self.choose = site, random.Random(seed)
        self.service = site.service(snapshot_every=300)
        self.images = take_images(self.service, site.dir / "images")
        self.killer = library(site, "killer", KILLER)
        self.backup, self.held = site.dir / "backup0", {}
        # The payments in the last complete backup, while the service has them all.
        self.complete = None

    def pay(self, count):
        service = self.service
        for done in range(0, count, 250):
            service.requests += 1
            payment = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
            numbers = range(min(250, count - done))
            payments = [payment | {"reference": f"<{service.requests}.{it}>"} for it in numbers]
            request = {"channel": f"c{service.requests}", "sequence": 1, "payments": payments}
            status, reply = service.ask("/v1/payments", request, seconds=LONG)
            require(status == 200, "a payment failed")
            service.seqno = reply["results"][-1]["seqno"]
        require(service.opens(LONG), "a replica lags")

    def source(self):
        """A replica's disk, or a copy of it without the segments that a budget may drop."""
        data = self.service.data("replica1")
        if self.choose.random() < 0.6:
            return data
        copy = take_images(self.service, self.site.dir / "budget") / "replica1"
        cut = max((int(it.stem) for it in copy.glob("snapshots/*.snapshot")), default=0)
        for segment in copy.glob("ledger/*.segment"):
            if (last := segment.name.split("-")[1]).isdigit() and int(last) < cut:
                segment.unlink()
        return copy

    def kill_a_refresh(self, source):
        fault = {"LD_PRELOAD": str(self.killer), "CHANGES": str(self.choose.randrange(14))}
        command = [program(), "backup", "--data", source, "--to", self.backup]
        done = subprocess.run(command, env=os.environ | fault, capture_output=True, check=False)
        self.check_held("a kill")
        return done.returncode == -signal.SIGKILL

    def recover_from_the_backup(self):
        self.service.restore(self.backup)
        self.service.seqno = 0
        recovery = self.service.recover_as_advised()
        expect(recovery.ok, "a recovery from the interrupted backup", recovery)
        count = kept(self.service)
        expect(count >= self.complete, f"{self.complete} payments", (count, recovery.text))
        take_images(self.service, self.images)

    def refresh(self, source):
        if not (done := kedge("backup", "--data", source, "--to", self.backup)).ok:
            assert done.json["error"]["code"] == "backup_refused", done
            self.backup = self.site.dir / f"backup{len(self.held)}"
            require((done := kedge("backup", "--data", source, "--to", self.backup)).ok, done)
        self.check_held("a refresh")
        self.held[self.backup], self.complete = references(self.backup), kept(self.service)
        last = f"<{self.service.requests}.0>".encode()
        expect(last in self.held[self.backup], "the last payments", "none")
        drill = self.service.offline("rehearse", self.backup)
        expect(drill.ok and drill.json["seqno"] >= self.service.seqno, "a whole backup", drill)

    def check_held(self, event):
        for backup, held in self.held.items():
            gone = held - references(backup)
            expect(not gone, f"{backup.name} to keep all after {event}", f"{len(gone)} gone")

    def step(self):
        service = self.service
        event = self.choose.choice(["images", "recovery", "loss", "rollback", "nothing", "nothing"])
        if event in ("loss", "rollback"):
            go_back(service, self.images, event)
        elif event == "recovery":
            require((done := service.recover()).ok, done)
        if event in ("images", "recovery", "loss"):
            take_images(service, self.images)
        self.pay(self.choose.choice([3, 200, 700, 1300]))
        source = self.source()
        was_killed = self.kill_a_refresh(source)
        if was_killed and self.complete and event in ("images", "nothing"):
            self.recover_from_the_backup()
            self.pay(3)
            source = self.source()
        self.refresh(source)
        return was_killed


@pytest.mark.parametrize("seed", range(4))
def test_whatever_a_backup_has_held_it_holds_for_ever(site, seed):
    storm = Storm(site, seed)
    kills = sum(storm.step() for _ in range(10))
    require(kills, "no refresh was killed")
