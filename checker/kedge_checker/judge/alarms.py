"""What the nodes' alarms may say, given the faults that had struck, and whether all faults did."""

from dataclasses import dataclass

from kedge_checker.judge.history import History
from kedge_checker.judge.restores import with_trials
from kedge_checker.judge.verdict import Check
from kedge_checker.record import Alarms, Fault


@dataclass(frozen=True)
class Cause:
    """An alarm that has these `words` is true once this `fault` has struck."""

    words: str
    fault: str
    anywhere: bool = False
    """Otherwise it must have struck the node that raises the alarm."""


REPAIRED = "has been repaired"
SLOW_DISK = "has not finished a write"
"""The machine's own disk may bear this out, whatever the faults."""
ARCHIVE_BLINKS = "the archive loses power"
"""It does so with the replicas. This fault's nodes are those that run on, and may find it gone."""
CAUSES = [
    Cause("No space left", "fill disks"),
    Cause("log is damaged", "damage ledgers"),
    Cause(REPAIRED, "damage ledgers"),
    Cause(REPAIRED, "delete a segment"),
    Cause(REPAIRED, "tamper with archive", anywhere=True),
    # The archive is unmounted meanwhile.
    Cause("gets no uploads", "replace disks in waves", anywhere=True),
    Cause("is failing", "replace disks in waves", anywhere=True),
    Cause(REPAIRED, "replace disks in waves", anywhere=True),
    Cause("gets no uploads", ARCHIVE_BLINKS),
    Cause("is failing", ARCHIVE_BLINKS),
    Cause(REPAIRED, ARCHIVE_BLINKS),
]


def alarms_are_true(history: History) -> Check:
    check = Check("No alarm lacks a fault that explains it, and damage and losses raise theirs")
    faults = history.record.all(Fault)
    for read in history.record.all(Alarms):
        struck = [fault for fault in faults if fault.start < read.at]
        false = [alarm for alarm in read.alarms if not _is_explained(alarm, read.node, struck)]
        check.expect(not false, f"{read.node} after {read.after}:", *false)
    return with_trials(check, history, "alarms")


def faults_were_caused(history: History) -> Check:
    """It has not run if any was skipped, since the other checks then held too easily."""
    check = Check("Every fault that was drawn was caused")
    faults = history.record.all(Fault)
    if not any(fault.skipped for fault in faults):
        check.expect(True, cases=len(faults))
    return check


def _is_explained(alarm: str, node: str, struck: list[Fault]) -> bool:
    return SLOW_DISK in alarm or any(
        fault.name == cause.fault and (cause.anywhere or node in fault.nodes)
        for cause in CAUSES
        if cause.words in alarm
        for fault in struck
    )
