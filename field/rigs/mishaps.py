"""A bank's program that runs once for each payment, and what may befall it meanwhile."""

import fcntl
import json
import os
import resource
import signal
import subprocess
import sys
from contextlib import ExitStack

from rigs.bank_programs import CLIENT_FILES, PAY, give_up_override, read_only
from rigs.service import LONG, program, require

GATEWAY = """
import json, sys
from kedge import Client, Halted, Payment, Unavailable
try:
    with Client(**json.loads(sys.argv[1])) as bank:
        (paid,) = bank.pay([Payment("A", "B", 1, "EUR")])
        print(json.dumps({"results": [{"seqno": paid.seqno}]}))
except (Halted, Unavailable) as why:
    print(json.dumps({"error": {"code": getattr(why, "code", "unavailable"), "message": str(why)}}))
"""
RECORD_BYTES = 512


def pay_once(desk, by, state, mishap):
    """Gives the JSON of the `command`, or the like from `python`."""

    def confine():
        give_up_override()
        if mishap == "full disk":  # The record is written in place, so it still has room.
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (RECORD_BYTES, RECORD_BYTES))

    patience = 1 if mishap == "read only" else LONG
    words = [program(), "--json", *PAY, "--url", ",".join(desk.urls), "--timeout", patience]
    words += ["--identity", desk.identity, "--cert", desk.certificate, "--key", desk.key]
    words += ["--state", state] if state else []
    if by == "python":
        settings = json.dumps(desk.settings(state=state, patience=patience), default=str)
        words = [sys.executable, "-B", "-c", GATEWAY, settings]
    with ExitStack() as mishaps:
        if mishap == "read only":
            mishaps.enter_context(read_only(desk.dir))
        if mishap == "held lock":
            mishaps.callback(os.close, folder := os.open(desk.dir, os.O_RDONLY))
            fcntl.flock(folder, fcntl.LOCK_EX)
        done = subprocess.run(list(map(str, words)), capture_output=True, preexec_fn=confine)
    require(done.stdout, done.stderr)
    return json.loads(done.stdout)


def drafts(_, names):
    """A running gateway may be about to rename them."""
    return [name for name in names if not name.endswith(CLIENT_FILES)]
