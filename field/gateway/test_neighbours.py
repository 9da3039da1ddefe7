"""No caller waits for another's item, and no reader at a node that has been left."""

import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from rigs.bank_programs import Desk
from rigs.holds import add_payee, hold
from rigs.ids import fill, send, until_tidy, uuid7
from rigs.interfaces import Json, Python
from rigs.iso20022 import Gateway
from rigs.reads import lose_segment_of
from rigs.service import LONG, require, within


def request_for(id):
    return {"payments": [{"id": id, "from": "A", "to": "B", "amount": 1, "currency": "EUR"}]}


def test_an_id_that_cannot_be_read_fails_no_other_payment(site):
    service = site.service(snapshot_every=40, names=["replica1"])
    sent = fill(service, 10, 40)
    until_tidy(service, runs=3)
    require(
        within(LONG, lambda: service.snapshot_seqno("replica1") >= service.seqno), "no snapshot"
    )
    service.stop()
    old = list(sent)[80]
    lose_segment_of(service, sent[old][0])
    service.start()
    send(service, ["new"])
    require(service.call("replica1", "/v1/payments", request_for(old))[0] == 503, "it can be read")
    gateway = Gateway(site, service, "bank", timeout=30)
    ids = [uuid7() for _ in range(60)]
    ids.insert(30, old)
    address = "127.0.0.1", gateway.port
    callers = [site.enter_context(closing(socket.create_connection(address, LONG))) for _ in ids]
    for caller, id in zip(callers, ids, strict=True):
        body = json.dumps(request_for(id))
        head = f"POST /v1/payments HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}"
        caller.sendall(f"{head}\r\n\r\n{body}".encode())
    others = [it for it, id in zip(callers, ids, strict=True) if id != old]
    assert {int(it.recv(64)[9:12]) for it in others} == {200}


@pytest.mark.parametrize("interface", [Json, Python])
def test_a_hold_is_read_in_time_although_its_reader_waited_at_a_leader_that_is_cut_off(
    isolated_site, interface
):
    site, service = isolated_site, add_payee(isolated_site.service(), limit=1000)
    leader, desk = service.leader(), Desk(service, site.dir / "payee", caller="other")
    desk.urls.sort(key=lambda url: not url.endswith(str(service.ports[leader])))
    payee, is_reading = interface(site, service, desk, "other"), threading.Event()
    payer = Python(site, service, Desk(service, site.dir / "payer"), "bank")

    def confirm_the_first():
        for wait in 0, 0, 60, 60:
            path = f"/v1/transactions?kinds=holds&wait={wait}"
            if wait:
                is_reading.set()
            page = (
                payee.call(path) if interface is Json else payee.client.call(path, hold=wait).json()
            )
            if page["transactions"]:
                return payee.decide("X", True)
        return None

    with ThreadPoolExecutor(1) as pool:
        ending = pool.submit(confirm_the_first)
        require(is_reading.wait(LONG), "no reader")
        # A wait that began after the payee's has ended, so that one is under way.
        require(not payer.client.page(1, wait=1, kinds="holds").transactions, "an early hold")
        others = set(service.names) - {leader}
        site.network.cut(service.ports_of(leader), service.ports_of(*others))
        require(payer.pay([hold("X", ms=30_000)]) in (["held"], ["settled"]), "no hold")
        assert ending.result() == "settled"
