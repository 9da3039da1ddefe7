"""Clocks that are wrong, and reads for a time."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from unittest.mock import patch

from rigs.service import LONG, expect, require, within


def stamp(seconds=0):
    moment = datetime.now(UTC) + timedelta(seconds=seconds)
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def zone_ending(day, end):
    """The POSIX rule of a zone in which midnight ends that date at `end`."""
    midnight = datetime.fromisoformat(f"{day}T00:00Z") + timedelta(days=1)
    behind = int((end - midnight).total_seconds())
    hours, seconds = divmod(abs(behind), 3600)
    return f"<ZZZ>{'-' if behind < 0 else '+'}{hours}:{seconds // 60:02}:{seconds % 60:02}"


def at_noon():
    """The settings under which no date ends by itself for twelve hours."""
    now = datetime.now(UTC)
    return {"time_zone": zone_ending(now.date(), now + timedelta(hours=12))}


def answer(service, name, path):
    def final():
        status, reply = service.call(name, path)
        return 0 < status < 500 and (status, reply)

    return within(LONG, final) or (0, {})


def balance_at(service, name, moment):
    status, account = answer(service, name, f"/v1/accounts/B?at={moment}")
    expect(status == 200, f"a balance at {moment} from {name}", (status, account))
    return account["balance"]


def faketime_library():
    require(shutil.which("faketime"), "install faketime, or set LIBFAKETIME")
    command = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
    # It fails if a killed process with the same id has left it a semaphore.
    ask = partial(subprocess.run, command, capture_output=True, text=True, check=False)
    require(library := within(LONG, lambda: ask().stdout.strip()), "faketime names no library")
    return library


@contextmanager
def clocks_off_by(offset):
    """Nodes that start within this block see a wrong time of day.

    libfaketime 0.9.10 makes two shared files for each, which stay if it is killed. A process that
    has started needs their names no longer.
    """

    def start_and_note(process, *words, **options):
        start(process, *words, **options)
        started.append(process.pid)

    library = os.environ.get("LIBFAKETIME") or faketime_library()
    quiet = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1"}
    start, started = subprocess.Popen.__init__, []
    try:
        with (
            patch.dict(os.environ, LD_PRELOAD=library, FAKETIME=offset, **quiet),
            patch.object(subprocess.Popen, "__init__", start_and_note),
        ):
            yield
    finally:
        for pid in started:
            for name in "faketime_shm", "sem.faketime_sem":
                Path(f"/dev/shm/{name}_{pid}").unlink(missing_ok=True)
