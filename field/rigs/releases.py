"""What earlier releases stored, and its way back into service."""

import os
import shutil
import subprocess
import sys

from rigs.operators import planned
from rigs.service import (
    KEEPERS,
    LONG,
    default_keepers,
    empty,
    expect,
    kedge,
    release,
    released,
    require,
    within,
)

STATE = ("seqno", "epoch", "state_digest")
REQUEST = 20

# What a bank wrote against that release's documents. It pays until its input ends.
RELEASED_BANK = f"""
import pathlib, select, sys, time
import kedge

home, urls = pathlib.Path(sys.argv[1]), sys.argv[2:]
assert pathlib.Path(kedge.__file__).is_relative_to(sys.path[0]), kedge.__file__
keys = {{"certificate": home / "bank.pem", "key": home / "bank.key"}}
with kedge.Client(urls, identity=home / "service.pem", **keys) as bank:
    channel = bank.channel("gateway")
    while not select.select([sys.stdin], [], [], 0.005)[0]:
        outcomes = channel.pay([kedge.Payment("A", "B", 1, "EUR", "old client")] * {REQUEST})
        print(time.monotonic(), outcomes[-1].seqno, flush=True)
"""


class ReleasedBank:
    """It holds its own copy of the certificate, which no operator replaces."""

    def __init__(self, site, service, version):
        self.home = shutil.copytree(service.office / "banks", site.dir / "gateway")
        shutil.copy(service.identity, self.home)
        self.urls = [f"https://127.0.0.1:{service.ports[name]}" for name in service.replicas]
        self.journal = self.home / "journal"
        with self.journal.open("w") as journal:
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-c", RELEASED_BANK, self.home, *self.urls],
                env=os.environ | {"PYTHONPATH": str(released(version) / "python")},
                stdin=subprocess.PIPE,
                stdout=journal,
            )
        site.enter_context(self.process)
        site.callback(self.process.kill)

    def times(self):
        return [float(line.split()[0]) for line in self.journal.read_text().split("\n")[:-1]]

    def pays_on(self):
        due = len(self.times()) + 30
        assert within(60, lambda: len(self.times()) > due), self.process.poll()

    def stop(self):
        """Gives the number of its payments."""
        self.process.stdin.close()
        assert self.process.wait() == 0
        return REQUEST * len(self.times())


def released_service(site, version, keepers=(), **settings):
    default_keepers[:] = keepers
    with release(version):
        service = site.service(snapshot_every=500, **settings)
    default_keepers[:] = KEEPERS[:3]
    return service


def state(command, data, identity, *flags):
    done = kedge(*command.split(), "--data", data, "--identity", identity, *flags)
    assert done.ok, done
    return [done.json.get(part) for part in STATE]


def _recover_approved(service, *flags):
    dry_run, plan = planned(service, *flags)
    return service.recover("--approved", plan) if dry_run.ok else dry_run


def take_the_last_resort(service, *flags, needs_approvals=False):
    """Its nodes run this release, on whatever disks are left. It gets new keepers."""
    if not service.needs_last_resort:
        service.lose_keepers()
    if not service.keepers:
        service.add_empty_keepers()
    if needs_approvals:
        recovery = _recover_approved(service, "--accept-loss", *flags)
    else:
        recovery = service.recover_as_advised(*flags)
    expect(len(recovery.json.get("new_keepers", [])) == 3, "three new keepers", recovery)
    return recovery


def expect_kept_whole(service, needs_approvals=False, others=0):
    """It takes payments, and its keepers alone then bring back every one, old or new.

    The bank has made so many `others` besides those from A to B.
    """
    service.pay(300)
    service.kill(*service.replicas)
    for name in service.replicas:
        empty(service.data(name))
    service.start(*service.replicas)
    recovery = _recover_approved(service) if needs_approvals else service.recover()
    require(recovery.ok, recovery)
    expect(recovery.json["completeness"] == "keepers", "the keepers' word", recovery)
    found = service.balance(), service.payments_from(1, LONG)
    expect(found == (service.paid, (service.paid + others, 200)), f"{service.paid} payments", found)
