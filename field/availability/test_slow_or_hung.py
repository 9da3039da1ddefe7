"""Each disk, link and archive in turn is slow or hangs, under each kind of work.

Slow gives the same answer. Hung gives that too, or a refusal, and the status names it. Memory stays
bounded, and payments go on. `KEDGE_SWEEP=all` runs every case, and otherwise those in `FIXED` run.
"""

import os
import re
import time
from pathlib import Path

import pytest

from rigs.disks import use_faulty_disks
from rigs.operators import FIVE
from rigs.outages import leader_first
from rigs.service import KEEPERS, LONG, empty, expect, kedge, within
from rigs.slowness import SlowBucket, faults, inflict

MOST_MEMORY = 512 << 20
LONGEST_RECOVERY = 3 * LONG
FIXED = {
    "leader-disk-hung-reads",
    "leader-link-drops-large-packets-payments",
    "follower-link-hung-recovery",
    "keeper-disk-100-restart",
    "every-link-100-refill",
    "the-archive-hung-payments",
}


class Trial:
    def __init__(self, service, fault):
        self.service, self.fault, self.sent = service, fault, 0
        leader, follower, self.bystander, *_ = leader_first(service)
        roles = {"leader": [leader], "follower": [follower], "keeper": [KEEPERS[0]], "the": []}
        self.struck = roles.get(fault.whose, service.names)
        self.sound = [it for it in service.names if fault.is_slow or it not in self.struck]
        self.voters = [name for name in self.sound if name in FIVE]

    def pay(self, requests=1):
        """Their references are random, so that no block fits a small packet."""
        for _ in range(requests):
            row = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
            ids = [f"p{self.sent + n}" for n in range(100)]
            rows = [row | {"id": id, "reference": os.urandom(100).hex()} for id in ids]
            self.sent += len(rows)
            results = self.answer(self.voters, "/v1/payments", {"payments": rows})["results"]
            expect({it["status"] for it in results} == {"settled"}, "all to settle", results)
            self.service.seqno = results[-1]["seqno"]

    def answer(self, names, path, body=None):
        def final():
            replies = (self.service.call(name, path, body) for name in names)
            return next((it for it in replies if 0 < it[0] < 500), None)

        reply = within(LONG, final)
        expect(reply and reply[0] == 200, f"{path} from one of {names}", reply or self.said())
        return reply[1]

    def said(self):
        return kedge("status", "--dir", self.service.office).json.get("verdict")

    def expect_current(self, *names):
        is_current = within(LONG, lambda: all(map(self.service.is_current, names)))
        expect(is_current, f"{names} to catch up", self.said())

    def expect_all_payments(self, name):
        balance = self.answer([name], "/v1/accounts/B")["balance"]
        count, seqno = 0, 1
        while seqno:
            page = self.answer([name], f"/v1/transactions?from={seqno}&limit=500")
            count, seqno = count + len(page["transactions"]), page.get("next")
        expect(balance == count == self.sent, f"{self.sent} from {name}", (balance, count))


def payments(trial):
    trial.pay(12)
    service = trial.service

    def is_told():
        if trial.struck:
            return trial.fault.is_slow or trial.struck[0] in (trial.said() or "")
        said = [service.status(name) for name in FIVE]
        is_late = all(it.get("archive_failing") for it in said)
        return is_late or (trial.fault.is_slow and all(it.get("unarchived") == 0 for it in said))

    expect(within(LONG, is_told), "the status to name the fault", trial.said())


def reads(trial):
    trial.pay(2)
    for name in FIVE:
        if name in trial.sound:
            trial.expect_all_payments(name)
            continue
        seqno = trial.service.seqno
        asked = {
            "/v1/accounts/B": lambda it: it["balance"] == trial.sent,
            f"/v1/transactions/{seqno}": lambda it, seqno=seqno: it["seqno"] == seqno,
            f"/v1/payments/p{trial.sent - 1}": lambda it: it["status"] == "settled",
        }
        for path, is_right in asked.items():
            status, reply = trial.service.call(name, path, timeout=LONG)
            is_true = status == 503 or (status == 200 and is_right(reply))
            expect(is_true, f"{path} or a refusal from {name}", (status, reply))


def restart(trial, loses_disk=False):
    service, names = trial.service, [trial.bystander]
    trial.pay()
    if trial.fault.is_slow and len(trial.struck) == 1:
        names += trial.struck
    for name in names:
        service.kill(name)
        if loses_disk:
            empty(service.data(name))
        service.start(name)
        trial.pay()
        trial.expect_current(name)
    trial.expect_all_payments(trial.bystander)


def refill(trial):
    restart(trial, loses_disk=True)


def recovery(trial):
    """No payment has shown the fault yet."""
    began = time.monotonic()
    done = trial.service.recover()
    took = time.monotonic() - began
    expect(took < LONGEST_RECOVERY, "the command to end", f"{done} after {took:.0f} s")
    expect(done.ok, "a recovery, which accepts no loss unless it is told to", done)


def cases():
    for fault in faults():
        for work in payments, reads, restart, refill, recovery:
            name = f"{fault}-{work.__name__}"
            if name in FIXED or os.environ.get("KEDGE_SWEEP") == "all":
                yield pytest.param(fault, work, id=name)


def peak_memory(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10


@pytest.mark.parametrize(("fault", "work"), list(cases()))
def test_slow_or_hung(isolated_site, bucket, monkeypatch, fault, work):
    site = isolated_site
    use_faulty_disks(site)
    archive = SlowBucket(site, bucket, monkeypatch)
    is_proxied = fault.part == "link" and fault.is_slow
    service = site.service(names=FIVE, archive="s3://b/ledger", proxied=is_proxied)
    trial = Trial(service, fault)
    trial.pay(12)
    trial.expect_current(*service.names)
    mend = inflict(fault, service, trial.struck, archive)

    work(trial)
    trial.pay()
    expect(all(map(service.is_running, service.names)), "every node to run", trial.said())
    peaks = {name: peak_memory(process) for name, process in service.processes.items()}
    expect(max(peaks.values()) < MOST_MEMORY, "bounded memory", peaks)

    mend()
    trial.expect_current(*service.names)
    for name in FIVE:
        trial.expect_all_payments(name)
    expect(within(LONG, lambda: not service.alarms()), "the alarms to end", service.alarms())
