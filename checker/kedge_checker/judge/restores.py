"""Checks of recoveries, drills and receipts."""

from pathlib import PurePath

from kedge_checker import digests
from kedge_checker.judge.history import History
from kedge_checker.judge.verdict import Check
from kedge_checker.record import (
    ARCHIVE_LAG,
    Followed,
    Refusal,
    Reread,
    Restore,
    Stall,
    TotalLoss,
    Trial,
    Verified,
)

STATE = ("seqno", "epoch", "state_digest")


def recoveries_are_complete(history: History) -> Check:
    check = Check("P1: each recovery restores all that was acknowledged, under a later epoch")
    epoch = -1
    for recovery in _restores(history, "recovery"):
        floor, report = history.floor.before(recovery.start), recovery.report
        complete = report.get("seqno", -1) >= floor and report.get("epoch", -1) > epoch
        check.expect(complete, recovery, "began after seqno", floor, "and epoch", epoch)
        epoch = report.get("epoch", epoch)
    return check


def unsafe_recoveries_refuse(history: History) -> Check:
    check = Check("P1: a recovery with too few keepers or a retired certificate refuses")
    for refusal in history.record.all(Refusal):
        check.expect(refusal.output.get("error", {}).get("code") == refusal.due, refusal)
    return check


def bad_chains_are_never_used(history: History) -> Check:
    check = Check("P2: a snapshot is never used on the strength of a bad chain")
    for restore in history.record.all(Restore):
        if restore.forged:
            check.expect(not _misled(restore), restore.tampering, restore.report)
    return check


def _misled(restore: Restore) -> bool:
    used = restore.report.get("snapshot")
    signer = restore.forged.get(PurePath(used["file"]).name) if used else None
    # A snapshot that the anchor itself signed needs no chain.
    if used is None or signer in (None, restore.anchor):
        return False
    # The ledger's chain may stand in for another snapshot's sidecar. For a forged one it may only
    # if full replay is impossible, and a drill's disk is known to allow that.
    must_reject = restore.kind == "drill" and restore.tampering.startswith("chain ")
    return must_reject or used["chain_from"] == "sidecar"


def tampering_changes_no_state(history: History) -> Check:
    check = Check("P2, P3: whatever is done to sidecars and snapshots, the state is the same")
    replays: dict[str, Restore] = {}
    for drill in _restores(history, "drill"):
        replay = replays.setdefault(drill.disk, drill)
        same = all(drill.report.get(name, ()) == replay.report.get(name) for name in STATE)
        right = same and drill.balances == history.books.balances(drill.report["seqno"])
        check.expect(right, drill.tampering, drill.report, "; full replay gave", replay.report)
    return check


def receipts_verify(history: History) -> Check:
    check = Check("Receipts from every epoch verify against the last identity; spoilt ones do not")
    for verified in history.record.all(Verified):
        right = verified.accepted == verified.genuine
        if verified.accepted:
            right &= verified.output.get("transaction") == history.ledger.at(verified.seqno)
        check.expect(right, verified, "; the ledger holds", history.ledger.at(verified.seqno))
    return check


def history_stays_readable(history: History) -> Check:
    """If no ledger was collected, a stretch that was served cannot be compared with anything."""
    check = Check("P1: after disks are replaced, all history can be read, and has receipts")
    ledger = history.ledger
    for read in history.record.all(Reread):
        if read.error or ledger:
            right = (
                not read.error
                and read.digest == digests.of_lines(ledger.lines(read.first, read.last))
                and read.verified.get("transaction") == ledger.at(read.proven)
            )
            check.expect(right, read, cases=read.last - read.first + 1)
    return check


def outcasts_stay_out(history: History) -> Check:
    check = Check("A revoked key, a removed replica or a plan without approval stays out")
    return with_trials(check, history, "outcasts")


def banks_follow(history: History) -> Check:
    check = Check("A bank follows each recovery by itself, and stops if anything may be lost")
    for followed in history.record.all(Followed):
        check.expect(followed.code in followed.allowed, followed)
    return with_trials(check, history, "following")


def archive_is_enough(history: History) -> Check:
    check = Check("With every disk lost only the last 15 s may be, and the loss is made known")
    for loss in history.record.all(TotalLoss):
        for age, last, size, kept in loss.requests:
            if age > ARCHIVE_LAG or last <= loss.after:
                check.expect(kept, "lost: seqno", last, f"from {age:.1f} s before", cases=size)
        for account in (loss.report, loss.recorded):
            grounds = account.get("completeness")
            accepted = grounds.get("loss_accepted", {}) if isinstance(grounds, dict) else {}
            check.expect(accepted.get("after") == loss.after, "no loss after", loss.after, account)
        check.expect(loss.told == {"code": "history_lost", "after": loss.after}, loss.told)
    return with_trials(check, history, "archive")


def service_returns(history: History) -> Check:
    check = Check("The service comes back after every fault")
    for stall in history.record.all(Stall):
        check.expect(False, stall.what)
    check.expect(bool(history.ledger), "no ledger was collected")
    return check


def with_trials(check: Check, history: History, name: str) -> Check:
    for trial in history.record.all(Trial):
        if trial.check == name:
            check.expect(trial.found == trial.due, trial)
    return check


def _restores(history: History, kind: str) -> list[Restore]:
    return [restore for restore in history.record.all(Restore) if restore.kind == kind]
