"""A recovery keeps more than it can show to be committed, and the nodes that joined meanwhile."""

import shutil
import signal
import threading

import pytest

from rigs.operators import APPROVALS, kept, killed_recovery, loss_after, planned, seats, settle
from rigs.service import LONG, expect, kedge, open_segment, require, within

REPLICAS = ("replica1", "replica2", "replica3")
SPARES = ("spare1", "spare2", "spare3")


def spares_miss_the_last_commit(site, *keepers_left):
    """They get the last block while it cannot commit. Then the replicas and keepers are lost."""
    service = site.service(names=(*REPLICAS, *SPARES), **APPROVALS)
    service.pay(100)
    settle(service)
    rows = [{"from": "A", "to": "B", "amount": 1, "currency": "EUR", "reference": "KEPT"}] * 50
    body = {"channel": "x", "sequence": 1, "payments": rows}
    leader = service.leader()
    followers = [name for name in REPLICAS if name != leader]
    service.signal(signal.SIGSTOP, *followers)
    sender = threading.Thread(target=service.call, args=(leader, "/v1/payments", body))
    sender.start()

    def has_block():
        return any(b"KEPT" in open_segment(service.data(name)).read_bytes() for name in SPARES)

    within(5, has_block)
    service.kill(*SPARES)
    service.signal(signal.SIGCONT, *followers)
    sender.join()
    status, reply = service.ask("/v1/payments", body, seconds=LONG)
    require(status == 200, "the payments failed")
    service.seqno = reply["results"][-1]["seqno"]
    settle(service, *REPLICAS, *keepers_left)
    service.kill(*REPLICAS)
    service.lose_keepers(but=keepers_left)
    service.start(*SPARES)
    return service


@pytest.mark.parametrize("dies_after", [None, "fence"])
def test_plan_runs_although_the_keeper_that_dated_its_loss_has_gone(site, dies_after):
    service = spares_miss_the_last_commit(site, "keeper1")
    dry_run, plan = planned(service, "--accept-loss")
    require(dry_run.ok, dry_run)
    if dies_after:
        killed_recovery(service, dies_after, "--approved", plan)
    service.kill("keeper1")
    recovery = service.recover("--approved", plan)
    expect(recovery.ok or needs_keeper(dry_run), "the plan to run", recovery)
    expect(not recovery.ok or kept(service) == 150, "every payment", recovery)


def needs_keeper(dry_run):
    """An election may have replaced the spares' block, so that only the keeper has it."""
    return any(search["merged"] for search in dry_run.json["searches"])


def test_lost_lists_only_what_was_lost(site):
    service = spares_miss_the_last_commit(site)
    recovery = service.recover("--approved", planned(service, "--accept-loss")[1])
    require(recovery.ok, recovery)
    data, due = service.data("replica1"), 150 - kept(service)
    copy = shutil.copytree(data, site.dir / "returned")
    note = next(service.office.glob("service.recovery-*.json"))

    def lost(data, *flags):
        done = kedge("lost", "--data", data, "--after", loss_after(recovery), *flags)
        rows = done.json["transactions"]
        return done, [row.get("verdict", "lost") for row in rows if row.get("reference") == "KEPT"]

    for words in [data], [copy, "--recovery", note], [copy, "--recovery", service.office]:
        done, verdicts = lost(*words)
        expect(done.ok and verdicts == ["lost"] * due, "only lost payments", (verdicts, done))
    done, verdicts = lost(copy)
    expect(not done.ok and verdicts == ["may_be_kept"] * 50, "no verdict without the note", done)


def test_replica_that_joined_since_the_backup_is_seated(site):
    service, backup = site.service(), site.dir / "backup"
    service.pay(100)
    settle(service)
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    service.prepare("replica4")
    service.start("replica4")
    service.kill("replica3")
    service.operate("replica", "replace", "replica3", "replica4")
    service.names.remove("replica3")
    settle(service)
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(seats(recovery) == set(service.replicas), service.replicas, recovery)
