"""A Python program forks while others of its threads use TLS."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from rigs.bank_programs import Desk
from rigs.service import LONG, expect, known_issue, require


@known_issue("a child can inherit a held lock of OpenSSL's", always=False)
def test_the_child_can_call(site):
    desk, is_over = Desk(site.service(names=["replica1"]), site.dir / "desk"), threading.Event()

    def call():
        with desk.client() as bank:
            bank.account("A")

    def keep_calling():
        while not is_over.is_set():
            call()

    def child_hangs():
        if not (child := os.fork()):
            try:
                signal.signal(signal.SIGALRM, signal.SIG_DFL)
                signal.alarm(LONG // 3)
                call()
                os._exit(0)
            finally:
                os._exit(1)
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        require(status in (0, -signal.SIGALRM), f"the child exited with {status}")
        return status != 0

    with ThreadPoolExecutor() as pool:
        for _ in range(4):
            pool.submit(keep_calling)
        try:
            expect(not any(child_hangs() for _ in range(50)), "every child to end", "one hangs")
        finally:
            is_over.set()
