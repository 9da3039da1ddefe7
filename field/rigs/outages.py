"""Shared steps of the tests in which a fault may stop payments, or a recovery."""

from contextlib import closing, suppress
from http.client import HTTPException
from itertools import cycle
from json import dumps
from signal import SIGSTOP
from subprocess import DEVNULL, Popen

from rigs.service import LONG, empty, expect, program, require, within

# Seconds for what a known issue keeps from happening. Its test waits them out in every run.
WATCH = 20


def replicas(count):
    return [f"replica{number}" for number in range(1, count + 1)]


def leader_first(service):
    """The replicas' names, beginning with the leader's."""
    leader = service.leader()
    require(leader, "nobody leads")
    others = (name for name in service.names if service.role(name) == "replica")
    return [leader, *(name for name in others if name != leader)]


def takes_payments(service, name, count=1, reference="", timeout=3):
    """Asks this node alone, and once."""
    service.requests += 1
    payment = {"from": "A", "to": "B", "amount": 1, "currency": "EUR", "reference": reference}
    request = {"channel": f"c{service.requests}", "sequence": 1, "payments": [payment] * count}
    node = service.connect(name, timeout=timeout)
    with closing(node), suppress(OSError, HTTPException):
        node.request("POST", "/v1/payments", dumps(request))
        return node.getresponse().status == 200
    return False


def expect_payments(service, *names, seconds=LONG):
    """Through any of these nodes."""
    turns = cycle(names)
    flows = within(seconds, lambda: takes_payments(service, next(turns)))
    expect(flows, f"payments through {names}", service.status(names[0]).get("message"))


def repeat_until_done(command, *words):
    """For a step that is safe to repeat, and that a busy machine could fail."""
    require(within(LONG, lambda: command(*words).ok), f"{words} failed")


def lose(service, *names):
    """Kills nodes that the service can spare, and waits until the rest have gone on."""
    service.kill(*names)
    service.pay(1)
    running = [name for name in service.names if service.is_running(name)]
    require(within(LONG, lambda: all(map(service.is_current, running))), f"{running} lag")


def lose_disks(service, *names):
    """These nodes crash, and start again with nothing."""
    service.kill(*names)
    for name in names:
        empty(service.data(name))
    service.start(*names)


def begin_recovery(site, service, *flags, stderr=None):
    """Gives the running command, which ends with the test at the latest."""
    words = [program(), *service.recovery_words(*flags)]
    command = site.enter_context(Popen(words, stdin=DEVNULL, stderr=stderr))
    site.callback(command.kill)
    return command


def pay_while_pausing(service, leader, others, payments):
    """Leaves `payments` uncommitted in the log of `leader`, which soon misses the paused `others`.

    So the handshake and the body are done with before the signal.
    """
    body = dumps({"channel": "x", "sequence": 1, "payments": payments}).encode()
    with closing(service.connect(leader, timeout=LONG)) as node:
        node.request("GET", "/v1/status")
        node.getresponse().read()
        node.sock.settimeout(5)
        service.signal(SIGSTOP, *others, waits=False)
        node.request("POST", "/v1/payments", body)
        with suppress(OSError, HTTPException):
            node.getresponse().read()


def lose_every_disk(service):
    """And the keepers, so that only the last resort is left. The other nodes start again."""
    service.lose_keepers()
    lose_disks(service, *service.names)
