"""The last release's service is upgraded one node at a time, keepers last, while its banks pay."""

import os
import shutil
import subprocess
import sys
from contextlib import nullcontext
from itertools import pairwise

from rigs.releases import state
from rigs.service import KEEPERS, kedge, release, released, require, within

REPLICAS = [f"replica{number}" for number in range(1, 6)]
MIRRORS = ["mirror1", "mirror2"]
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
        self.urls = [f"https://127.0.0.1:{service.ports[name]}" for name in REPLICAS]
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
        self.process.stdin.close()
        assert self.process.wait() == 0


def change_limit_through_each_replica(service, version):
    """Either release's command, at a node of either release, under a leader of either."""
    for number, name in enumerate(REPLICAS):
        url = f"https://127.0.0.1:{service.ports[name]}"
        with release(version) if number % 2 else nullcontext():
            service.operate("change-accounts", "B", "--credit-limit", number, "--url", url)
        assert service.ask("/v1/accounts/B")[1]["credit_limit"] == number


def test_a_released_service_is_upgraded_one_node_at_a_time_under_load(site):
    version, nodes = "0.5.0", [*MIRRORS, "spare1", *REPLICAS, *KEEPERS]
    archive = site.dir / "store"
    archive.mkdir()
    with release(version):
        service = site.service(names=[*REPLICAS, *KEEPERS, "spare1", *MIRRORS], archive=archive)
        service.pay(1500)
        require(service.recover().json.get("followed") and service.opens(), "no recovery")
        bank = ReleasedBank(site, service, version)
        bank.pays_on()

    for name in nodes:
        service.stop(name)
        service.start(name)
        assert within(60, lambda name=name: service.is_current(name)), service.status(name)
        bank.pays_on()
        change_limit_through_each_replica(service, version)
    longest_gap = max(later - earlier for earlier, later in pairwise(bank.times()))
    print(f"the longest gap between acknowledgements was {longest_gap:.2f} s")
    # Only a quiet machine can judge a time, so `.ci/run` runs this test alone and sets the limit.
    assert longest_gap <= float(os.environ.get("KEDGE_LONGEST_GAP", "inf"))

    recovery = service.recover()
    assert recovery.json.get("followed") and recovery.json["completeness"] == "keepers", recovery
    with release(version):
        # The bank is running, so its drafts come and go. Its own files are replaced whole.
        drafts = shutil.ignore_patterns("*.new")
        commands = shutil.copytree(bank.home, site.dir / "commands", ignore=drafts)
        paid = kedge(
            *("pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR"),
            *("--url", ",".join(bank.urls), "--identity", commands / "service.pem"),
            *("--cert", commands / "bank.pem", "--key", commands / "bank.key"),
        )
        assert paid.ok, paid
    bank.pays_on()
    bank.stop()
    total = service.paid + REQUEST * len(bank.times()) + 1
    assert service.balance() == total
    assert service.payments_from(1, seconds=5) == (total, 200)
    for mirror in MIRRORS:
        # Its first answer must be right. A second call could get a 503 from a busy machine.
        first = within(60, lambda m=mirror: service.call(m, "/v1/accounts/B")[1].get("balance"))
        assert first == total

    service.stop()
    disk = service.data("replica1"), service.identity, "--archive", archive
    state("audit", *disk)
    assert state("rehearse", *disk) == state("rehearse --full-replay", *disk)
