"""Banks start their programs in turn, and each opens HTTP/2 connections within its share."""

import socket
import ssl
from contextlib import suppress

from rigs.service import ANSWER, expect, known_issue, require

OTHERS = [f"bank{number}" for number in range(13)]
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])


def connect(site, service, bank, count):
    """As many as the node takes. They stay open for the rest of the test."""
    context = ssl.create_default_context(cafile=service.identity)
    context.load_cert_chain(*(service.office / f"banks/{bank}.{it}" for it in ("pem", "key")))
    context.set_alpn_protocols(["h2"])
    with suppress(ConnectionError, ssl.SSLEOFError):
        for _ in range(count):
            plain = socket.create_connection(("127.0.0.1", service.ports["replica1"]), ANSWER)
            link = site.enter_context(context.wrap_socket(plain, server_hostname="127.0.0.1"))
            link.sendall(PREFACE)
            if not link.recv(9):
                return


@known_issue("callers that come in turn take all of a node's connections", always=False)
def test_an_operator_and_a_bank_that_hold_none_still_get_one(site):
    service = site.machines(site.dir / "office", ["replica1", "replica2", "replica3"])
    service.init(banks=["bank", *OTHERS])
    site.open(service)
    for bank in OTHERS:
        connect(site, service, bank, 200)
    require(service.is_running("replica1"), "the replica has exited")
    got = [
        service.call("replica1", "/v1/status", caller=it)[0] for it in ("operator", "banks/bank")
    ]
    expect(got == [200, 200], "answers", got)
