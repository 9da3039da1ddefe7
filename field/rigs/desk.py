"""A bank's machine that runs `kedge pay`, and a path on which its requests come to harm."""

import json
import math
import re
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from itertools import count

from rigs.clocks import clocks_off_by
from rigs.link import spawn
from rigs.service import LONG, Outcome, expect, program, require, within

HEADER = "from,to,amount,currency,reference"
# The payments in one request of a long file.
REQUEST = 8192
ONE = ("--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR")


def payment_file(path, references, line_end="\n"):
    """Each row moves 1 from A to B. One whose reference ends in `typo` is rejected."""
    rows = (f'A,{"X" if it.endswith("typo") else "B"},1,EUR,"{it}"' for it in references)
    path.write_bytes("\n".join([HEADER, *rows, ""]).replace("\n", line_end).encode())
    return path


def invoices(number, name="invoice"):
    return [f"{name} {each}" for each in range(number)]


def code(outcome):
    return outcome.json.get("error", {}).get("code")


def advice(text):
    """The flag that a run printed last for finishing it."""
    flags = re.findall(r"--resume|--id [0-9a-f-]{36}", text)
    return tuple(flags[-1].split()) if flags else ()


def repeated(outcome):
    """The places in its file of the rows that a run says were sent before."""
    return [each["line"] - 2 for each in outcome.json["results"] if each.get("repeated")]


def statuses(outcome):
    return [each["status"] for each in outcome.json["results"]]


def ledger(service, start=1):
    """The payments from that seqno on, as the operator reads them."""
    found = []
    while start:
        path = f"/v1/transactions?from={start}&limit=10000&kinds=payments"
        status, page = service.ask(path, caller="operator", seconds=LONG)
        require(status == 200, page)
        found, start = found + page["transactions"], page["next"]
    return found


def use_up_channels(service):
    """Leaves the bank no room for another."""
    row = {"from": "A", "to": "X", "amount": 1, "currency": "EUR"}
    used = len(service.ask("/v1/channels", seconds=LONG)[1]["channels"])

    def take(numbers):
        with closing(service.connect(leader, timeout=LONG)) as node:
            for number in numbers:
                request = {"channel": f"gateway{number}", "sequence": 1, "payments": [row]}
                node.request("POST", "/v1/payments", json.dumps(request))
                (reply := node.getresponse()).read()
                is_taken = reply.status == 200
                require(
                    is_taken or service.ask("/v1/payments", request, seconds=LONG)[0] == 200, number
                )

    leader = service.leader()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(take, (range(used + at, 4096, 16) for at in range(16))))
    service.seqno = service.ask("/v1/accounts/B", seconds=LONG)[1]["as_of"]


def expect_paid(service, amount):
    expect(service.balance() == amount, f"{amount} to have moved", service.balance())


@contextmanager
def a_week_later(service):
    service.stop()
    with clocks_off_by("+7d"):
        service.start()
        first = ledger(service)[0]["time"][:10]

        def is_later():
            service.pay(1, "tick")
            return ledger(service, service.seqno)[-1]["time"][:10] > first

        require(within(LONG, is_later), "the ledger's time stands still")
        yield


class Run:
    """A command under way."""

    def __init__(self, words, stem):
        self.out, self.err = stem.with_suffix(".out"), stem.with_suffix(".err")
        with self.out.open("w") as out, self.err.open("w") as err:
            command = [program(), "--json", *map(str, words)]
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=out, stderr=err
            )

    def has_ended(self):
        return self.process.poll() is not None

    def kill(self):
        self.process.kill()
        return self.outcome()

    def outcome(self):
        status, out, report = self.process.wait(2 * LONG), self.out.read_text(), {}
        with suppress(ValueError):
            report = json.loads(out)
        return Outcome(status == 0, report, self.err.read_text() + out)


class Trap:
    """A proxy for one run. From its request number `at` on, no reply comes back, and unless the
    request `arrives` it is held until `release`. A run announces a request before it sends it.

    A run that knows the nodes' own addresses soon goes round the trap, unless that `pauses` it."""

    def __init__(self, port, at, arrives, pauses=False):
        self.port, self.at, self.arrives, self.pauses = port, at, arrives, pauses
        self.run, self.is_sprung, self.held, self.ends = None, False, [], []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"https://127.0.0.1:{self.listener.getsockname()[1]}"

    def watch(self, run):
        self.run = run
        spawn(self._accept)

    def release(self):
        while self.held:
            node, chunk = self.held.pop(0)
            with suppress(OSError):
                node.sendall(chunk)

    def open(self):
        """Drops what is held, with its connection, and harms nothing more."""
        self.at, self.held = math.inf, []
        for end in list(self.ends):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        self.run.process.send_signal(signal.SIGCONT)

    def close(self):
        for end in (self.listener, *self.ends):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
            end.close()

    def _accept(self):
        with suppress(OSError):
            while caller := self.listener.accept()[0]:
                self.ends.append(caller)
                node = socket.create_connection(("127.0.0.1", self.port))
                self.ends.append(node)
                spawn(self._carry, caller, node, True)
                spawn(self._carry, node, caller, False)

    def _carry(self, source, sink, is_request):
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 16):
                is_due = self.run.err.read_text().count("Sending request") >= self.at
                if not is_due or (is_request and self.arrives):
                    sink.sendall(chunk)
                elif is_request:
                    self.held.append((sink, chunk))
                    if self.pauses and not self.is_sprung:
                        self.run.process.send_signal(signal.SIGSTOP)
                self.is_sprung |= is_due and is_request


class Desk:
    """A folder with its own copies of the service's certificate and the bank's key."""

    def __init__(self, site, service, name="desk"):
        self.site, self.service, self.dir, self.runs = site, service, site.dir / name, count()
        self.dir.mkdir()
        for file in ("service.pem", "banks/bank.pem", "banks/bank.key"):
            shutil.copy(service.office / file, self.dir)

    def start(self, *words, url=None):
        urls = url or ",".join(f"https://127.0.0.1:{it}" for it in self.service.ports.values())
        flags = ["--url", urls, "--identity", self.dir / "service.pem"]
        flags += ["--cert", self.dir / "bank.pem", "--key", self.dir / "bank.key"]
        flags += [] if "--timeout" in words else ["--timeout", LONG]
        run = Run([*words, *flags], self.dir / f"run{next(self.runs)}")
        self.site.callback(run.kill)
        return run

    def pay(self, *words):
        return self.start("pay", *words).outcome()

    def keep_current(self):
        """Takes a new checkpoint. A desk whose last one cannot be read pays nothing at all."""
        require((done := self.start("balance", "B").outcome()).ok, done)

    def is_left_unread(self, *words):
        """Whether a file fails because its ids' payments are unread."""

        def is_told():
            done = self.pay(*words, "--timeout", 15)
            expect(code(done) == "outcome_unknown" and not done.json["results"], "doubt", done)
            return done.names("cannot tell now whether id")

        return within(2 * LONG, is_told)

    def trapped(self, *words, at=1, arrives=False, pauses=False):
        """Returns once that request is in the trap, or the run has ended without sending it."""
        trap = Trap(self.service.ports[self.service.leader()], at, arrives, pauses)
        self.site.callback(trap.close)
        trap.watch(self.start("pay", *words, url=trap.url))
        require(within(LONG, lambda: trap.is_sprung or trap.run.has_ended()), "the run hangs")
        return trap

    def cut_short(self, *words, at=1, paid=None):
        """Kills a run at that request, which arrives if B is to have `paid`. Gives the advice."""
        trap = self.trapped(*words, at=at, arrives=paid is not None, pauses=True)
        require(trap.is_sprung, f"the run sent too little: {trap.run.err.read_text()}")
        require(paid is None or within(LONG, lambda: self.service.balance() == paid), "not paid")
        return advice(trap.run.kill().text)
