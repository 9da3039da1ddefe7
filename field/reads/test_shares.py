"""No reader keeps for ever, or from the others, the room that reads share."""

import ssl
import threading
from concurrent.futures import ThreadPoolExecutor

from rigs.clocks import stamp
from rigs.link import narrow_socket
from rigs.reads import ONE
from rigs.service import LONG, expect, require, within


def test_a_reader_that_takes_nothing_of_its_reply_loses_its_room(site):
    service = site.service(names=ONE, snapshot_every=200_000)
    service.pay(8000, "x" * 1000)

    def held():
        node = service.connect("replica1", "operator")
        site.callback(node.close)
        node.request("GET", "/metrics")
        lines = node.getresponse().read().decode().splitlines()
        return next(int(it.split()[1]) for it in lines if it.startswith("kedge_request_bytes"))

    context = ssl.create_default_context(cafile=service.identity)
    context.load_cert_chain(service.office / "banks/bank.pem", service.office / "banks/bank.key")
    plain = narrow_socket()
    plain.connect(("127.0.0.1", service.ports["replica1"]))
    paused = site.enter_context(context.wrap_socket(plain, server_hostname="127.0.0.1"))
    paused.sendall(b"GET /v1/transactions?limit=10000 HTTP/1.1\r\nHost: x\r\n\r\n" * 4)
    paused.settimeout(LONG)
    require(paused.recv(12) == b"HTTP/1.1 200" and within(LONG, lambda: held() > 1e6), "no page")
    expect(within(LONG, lambda: held() < 1e5), "the room to be free", held())


def test_a_reader_on_many_mirrors_leaves_room_for_a_bank(site):
    """A read for a time that is just ahead stays at the replica until that has come."""
    own, *others = (f"mirror{number}" for number in range(1, 13))
    service, done = site.service(names=[*ONE, own, *others]), threading.Event()
    service.pay(1)
    require(service.opens(), "a mirror lags")
    answers = []

    def read_on(name):
        while not done.is_set():
            answers.append(service.call(name, f"/v1/accounts/B?at={stamp(0.9)}", caller="operator"))

    with ThreadPoolExecutor(8 * len(others)) as pool:
        try:
            pool.map(read_on, others * 8)
            require(within(LONG, lambda: len(answers) > 200), "the operator does not read")
            paths = [f"/v1/transactions/{service.seqno}", "/v1/checkpoint?from=1"] * 20
            replies = [service.call(own, path)[1] for path in paths]
        finally:
            done.set()
    refused = [it for it in replies if it.get("error", {}).get("code") == "overloaded"]
    expect(not refused and any("seqno" in it for it in replies), "room for the bank", refused[:1])
