"""For a service on other machines: puts faults that others cause, and recoveries, on the record."""

import random
import signal
import time
from pathlib import Path

from kedge_checker.clients.site import Site
from kedge_checker.faults import tampering
from kedge_checker.program import Program, Sources, Stalled
from kedge_checker.record import Fault, Refusal, Restore, Stall, Writer


def cut_off(record: Writer, urls: list[str], seconds: float) -> None:
    """Notes that the nodes at `urls` are cut off, and will be until this returns."""
    start = time.monotonic()
    time.sleep(seconds)
    record.add(Fault("cut off", urls, start, time.monotonic(), cut_off=urls))


def survived(record: Writer, site: Site, name: str | None, patience: float) -> bool:
    """Notes a fault that has just ended, and waits until every node serves again."""
    now = time.monotonic()
    if name:
        record.add(Fault(name, [], now, now))
    try:
        site.wait_until_open(patience)
    except Stalled as stall:
        record.add(Stall(f"after {name}: {stall}"))
        return False
    return True


def tamper(program: Program, data: Path, sources: Sources, how: str) -> None:
    """Tampers with a stopped node's disk, once its chains reach today's identity."""
    program.run("sidecars", "--data", data, *sources.flags)
    tampering.apply(how, random.Random(), data)


def must_refuse(
    record: Writer, program: Program, config: Path, code: str, flags: list[str]
) -> None:
    record.add(Refusal(code, program.run("recover", "--config", config, *flags).output))


def recover(
    record: Writer, program: Program, config: Path, die_after: list[str], flags: list[str]
) -> bool:
    """Runs `kedge recover`, first letting it die after each of the steps `die_after`."""
    command = ["recover", "--config", str(config), *flags]
    deaths = [program.run(*command, "--die-after", step).status for step in die_after]
    start = time.monotonic()
    result = program.run(*command)
    if result.status != 0:
        record.add(Stall(f"kedge recover: {result}"))
        return False
    killed = deaths.count(-signal.SIGKILL)
    record.add(Restore("recovery", start, time.monotonic(), result.output, interruptions=killed))
    return True
