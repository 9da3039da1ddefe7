"""A bank that asks for thousands of long listings at once waits for them itself."""

import json
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import islice

from rigs.reads import ONE, payment
from rigs.service import LONG, expect, require

CHANNELS, ASKED = 4095, 4000
DATA, HEADERS, SETTINGS, WINDOW = 0, 1, 4, 8
END_STREAM, END_HEADERS = 1, 4


def frame(kind, flags, stream, body):
    return len(body).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + body


def ask_at_once(site, service, path):
    """Over HTTP/2. Gives the last bytes of each reply, as they come."""
    context = ssl.create_default_context(cafile=service.identity)
    context.load_cert_chain(service.office / "banks/bank.pem", service.office / "banks/bank.key")
    context.set_alpn_protocols(["h2"])
    plain = socket.create_connection(("127.0.0.1", service.ports["replica1"]), LONG)
    node = site.enter_context(context.wrap_socket(plain, server_hostname="127.0.0.1"))
    window, head = (1 << 30).to_bytes(4), b"\x82\x87\x04%c%s\x01\x01x" % (len(path), path)
    start = frame(SETTINGS, 0, 0, b"\0\4" + window) + frame(WINDOW, 0, 0, window)
    asked = (frame(HEADERS, END_STREAM | END_HEADERS, 2 * n + 1, head) for n in range(ASKED))
    node.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + start + b"".join(asked))
    replies = site.enter_context(node.makefile("rb"))

    def endings():
        while header := replies.read(9):
            body = replies.read(int.from_bytes(header[:3]))
            if header[3] == DATA and header[4] & END_STREAM:
                yield body[-100:]

    return endings()


def test_a_payment_overtakes_them(site):
    """It is on a new channel, so each listing shows whether it was made before or after."""
    service = site.service(names=ONE, snapshot_every=200_000)

    def request(channel):
        return {"channel": channel, "sequence": 1, "payments": [payment("A", "B")]}

    def use(channel):
        return service.ask("/v1/payments", request(channel))[0]

    with ThreadPoolExecutor(16) as pool:
        statuses = set(pool.map(use, (f"{number:064}" for number in range(CHANNELS))))
    require(statuses == {200}, "not every channel was used")
    payer = site.enter_context(closing(service.connect("replica1")))
    payer.connect()
    listings = islice(ask_at_once(site, service, b"/v1/channels"), ASKED)
    next(listings)
    payer.request("POST", "/v1/payments", json.dumps(request("last")))
    before = next((n for n, ending in enumerate(listings) if b'"last"' in ending), ASKED)
    require(payer.getresponse().status == 200, "no payment")
    expect(before < ASKED / 2, "the payment before most listings", f"it after {before}")
