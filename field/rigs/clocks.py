"""Clocks that are wrong, and reads for a time."""

import os
import shutil
import subprocess
from datetime import UTC, datetime, timedelta
from functools import partial
from unittest.mock import patch

from rigs.service import LONG, expect, require, within


def stamp(seconds=0):
    moment = datetime.now(UTC) + timedelta(seconds=seconds)
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def answer(service, name, path):
    def final():
        status, reply = service.call(name, path)
        return 0 < status < 500 and (status, reply)

    return within(LONG, final) or (0, {})


def balance_at(service, name, moment):
    status, account = answer(service, name, f"/v1/accounts/B?at={moment}")
    expect(status == 200, f"a balance at {moment} from {name}", (status, account))
    return account["balance"]


def clocks_off_by(offset):
    """Nodes that start within this block see a wrong time of day."""
    library = os.environ.get("LIBFAKETIME")
    if not library:
        require(shutil.which("faketime"), "install faketime, or set LIBFAKETIME")
        command = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
        # It fails if a killed process with the same id has left it a semaphore.
        ask = partial(subprocess.run, command, capture_output=True, text=True, check=False)
        library = within(LONG, lambda: ask().stdout.strip())
        require(library, "faketime names no library")
    quiet = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1"}
    return patch.dict(os.environ, LD_PRELOAD=library, FAKETIME=offset, **quiet)
