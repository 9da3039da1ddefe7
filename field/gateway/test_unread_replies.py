"""A caller that stops reading does not keep its connection to a gateway."""

import select
import socket
from contextlib import suppress

from rigs.holds import add_payee
from rigs.iso20022 import Gateway, new_uetr, pacs008, transfer
from rigs.service import expect, require

# A reply may stand still for 30 s.
PATIENCE = 100
REQUESTS = b"GET /nowhere HTTP/1.1\r\nHost: localhost\r\n\r\n" * 1000


def test_a_caller_that_stops_reading_is_cut_off(site):
    gateway = Gateway(site, add_payee(site.service(names=["replica1"]), limit=100), "bank")
    caller = site.enter_context(socket.create_connection(("127.0.0.1", gateway.port), timeout=1))
    # The gateway stops reading once it cannot write.
    with suppress(TimeoutError):
        while True:
            caller.sendall(REQUESTS)
    require(gateway.send(pacs008(transfer(new_uetr()))) == ["ACSC"], "others are not served")
    (watch := select.poll()).register(caller, select.POLLHUP)
    expect(watch.poll(PATIENCE * 1000), "the connection to end", "it is open")
