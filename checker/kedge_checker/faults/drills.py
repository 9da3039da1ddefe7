"""Drills on copies of one stopped disk: full replay first, then each way of tampering."""

import csv
import random
import tempfile
import time
from pathlib import Path

from kedge_checker.faults import disks, signers, tampering
from kedge_checker.program import Program, Sources
from kedge_checker.record import Restore, Writer


def drill(program: Program, data: Path, sources: Sources, record: Writer) -> bool:
    """Returns whether the disk had snapshots enough to put a bad chain beside one."""
    with tempfile.TemporaryDirectory() as scratch:
        return _drill(program, data, sources, record, Path(scratch))


def _drill(program: Program, data: Path, sources: Sources, record: Writer, scratch: Path) -> bool:
    anchor = signers.of_certificate(sources.identity)
    copy, balances = scratch / "drill", scratch / "balances.csv"
    disk = f"{data.parent.name}/{data.name} at {time.monotonic():.0f}"
    rng = random.Random(disk)

    def rehearse(how: str, forged: dict[str, str], *flags: object) -> None:
        balances.unlink(missing_ok=True)
        start = time.monotonic()
        report = program.run(
            "rehearse", "--data", copy, *sources.flags, "--balances", balances, *flags
        ).output
        end = time.monotonic()
        record.add(
            Restore("drill", start, end, report, how, forged, anchor, 0, disk, _read(balances))
        )

    disks.replace(copy, data)
    rehearse("full replay", {}, "--full-replay")
    rehearse("none", {})
    has_forged = False
    for how in tampering.WAYS if tampering.snapshots(data) else []:
        disks.replace(copy / "snapshots", data / "snapshots")
        program.run("sidecars", "--data", copy, *sources.flags)
        forged = tampering.apply(how, rng, copy)
        has_forged |= bool(forged)
        rehearse(how, forged)
        for oldest in tampering.snapshots(copy)[:1]:
            rehearse(f"{how}, from the oldest", forged, "--snapshot", oldest)
    return has_forged


def _read(balances: Path) -> dict[str, int] | None:
    if not balances.exists():
        return None
    with balances.open(newline="", encoding="utf-8") as rows:
        return {row["account"]: int(row["balance"]) for row in csv.DictReader(rows)}
