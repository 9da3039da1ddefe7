"""Every way to a state gives one digest, with holds open across cuts and recoveries."""

import base64
import os

from rigs.holds import add_payee, answer, decide, funds, hold, pay, payment, statuses
from rigs.operators import await_signed
from rigs.service import LONG, kedge, require, within

# A recovery divides a full replay from 250,000 transactions on.
ROUNDS, EACH, LEFT_OPEN = 26, 5000, 100


def offline(service, command, *flags):
    done = kedge(
        command, "--data", service.data("replica1"), "--identity", service.identity, *flags
    )
    assert done.ok, done
    return done.json


def test_snapshots_slices_replays_and_the_audit_agree(site):
    service = add_payee(site.service(snapshot_every=EACH * 2), limit=10**9)
    snapshots = service.data("replica1") / "snapshots"
    for turn in range(ROUNDS):
        ids = [f"{turn}.{number}" for number in range(EACH)]
        pay(service, list(map(hold, ids)))
        decide(service, ids[LEFT_OPEN:])
        decide(service, [f"{turn // 2}.{turn}"], confirm=False)
        if turn == ROUNDS // 2:
            require((recovered := service.recover()).ok, recovered)
    require(service.opens(LONG), "a replica lags")
    replayed = service.recover("--full-replay")
    assert replayed.ok, replayed
    assert not any("do not meet" in service.log(name) for name in service.names)
    assert funds(service) == (-ROUNDS * (EACH - LEFT_OPEN), ROUNDS * (LEFT_OPEN - 1))
    assert statuses(decide(service, ["0.0", "0.2"])) == ["released", "settled"]

    require(within(LONG, lambda: service.snapshot_seqno("replica1")), "no snapshot")
    await_signed(service, "replica1")
    service.stop()
    newest = offline(service, "rehearse")
    by_slices = offline(service, "rehearse", "--snapshot", min(snapshots.glob("*.snapshot")))
    # The leader may write a cut's evidence as its followers stop. Every way then names that end.
    of_the_end = [it for it in newest["warnings"] if "were committed" in it["message"]]
    codes = [it["code"] for it in by_slices["warnings"] if it not in of_the_end]
    assert codes == ["history_unread"]
    assert (by_slices["path"], by_slices["segments_executed"]) == ("snapshot", 0)
    others = by_slices, offline(service, "rehearse", "--full-replay"), offline(service, "audit")
    assert [report["state_digest"] for report in others] == [newest["state_digest"]] * 3


def test_a_ledger_of_the_longest_attachments_is_sealed_read_and_replayed(service):
    add_payee(service, limit=10**9)
    attachment = base64.b64encode(os.urandom(8192)).decode()
    for turn in range(12):
        pay(service, [payment(f"{turn}.{row}", attachment=attachment) for row in range(500)])
    assert within(LONG, lambda: service.snapshot_seqno("replica1"))
    assert (replayed := service.recover("--full-replay")).ok, replayed
    assert answer(service, "/v1/payments/3.3", caller="bank")["attachment"] == attachment
    require(service.opens(LONG), "a replica lags")
    service.stop()
    offline(service, "audit")
