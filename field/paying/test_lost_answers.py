"""A command that has lost an answer claims nothing that it cannot know."""

import signal
import socket
import threading
from contextlib import suppress

import pytest

from rigs.bank_programs import Desk as Folder
from rigs.desk import code
from rigs.holds import add_payee, decide, funds, statuses
from rigs.link import spawn
from rigs.service import LONG, require, within


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=1000)


def test_a_cancellation_that_was_made_is_never_given_as_not_applied(site, service):
    desk, looking = Folder(service, site.dir / "canceller"), threading.Lock()
    onlooker = site.enter_context(Folder(service, site.dir / "onlooker").client())
    listener, crashed = (
        site.enter_context(socket.create_server(("127.0.0.1", 0))),
        threading.Event(),
    )

    def crash_once_cancelled():
        with looking:
            if not crashed.is_set() and onlooker.payment("X"):
                service.kill("replica1")
                crashed.set()

    def carry(source, sink, before_each):
        with suppress(OSError), source, sink:
            while data := source.recv(1 << 16):
                before_each()
                sink.sendall(data)

    def serve():
        with suppress(OSError):
            while caller := listener.accept()[0]:
                node = socket.create_connection(("127.0.0.1", service.ports["replica1"]))
                spawn(carry, caller, node, crash_once_cancelled)
                spawn(carry, node, caller, lambda: None)

    spawn(serve)
    desk.urls = [f"https://127.0.0.1:{listener.getsockname()[1]}"]
    done = desk.run("payment", "X", "--cancel", timeout=10)
    # On a slow machine the command may have gone round the link.
    assert done.ok or (crashed.is_set() and code(done) == "outcome_unknown"), done


def test_holds_are_not_said_to_be_anothers_because_one_has_ended(site, service, desk):
    rows = "".join(f"r{at},bank,other,1,EUR\n" for at in range(9))
    (file := site.dir / "holds.csv").write_text("id,from,to,amount,currency\n" + rows)
    trap = desk.trapped("--file", file, "--hold", "1h", arrives=True)
    require(within(LONG, lambda: funds(service) == (0, 9)), "the request did not arrive")
    trap.run.process.send_signal(signal.SIGSTOP)
    require(statuses(decide(service, ["r4"])) == ["settled"], "no confirmation")
    trap.open()
    done = trap.run.outcome()
    assert [it["sent"] for it in done.json["results"] if "sent" in it] == ["unknown"] * 9, done
