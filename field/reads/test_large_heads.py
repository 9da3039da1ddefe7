"""A request whose head is more than the HTTP libraries read, or is no HTTP."""

import json
import socket
import ssl
from http.client import HTTPResponse

import pytest

from rigs.service import LONG, expect

PAYMENT = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
REQUEST = {"channel": "c", "sequence": 1, "payments": [PAYMENT]}
DATA, HEADERS, RESET, SETTINGS, GO_AWAY, CONTINUATION = 0, 1, 3, 4, 7, 9
END_STREAM, END_HEADERS = 1, 4


def connect(site, service, protocol):
    context = ssl.create_default_context(cafile=service.identity)
    context.load_cert_chain(service.office / "banks/bank.pem", service.office / "banks/bank.key")
    context.set_alpn_protocols([protocol])
    plain = socket.create_connection(("127.0.0.1", service.ports["replica1"]), LONG)
    return site.enter_context(context.wrap_socket(plain, server_hostname="127.0.0.1"))


def exchange(node, request):
    node.sendall(request.encode())
    reply = HTTPResponse(node)
    reply.begin()
    return reply.status, reply.read(), reply.will_close


@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize(
    ("query", "headers", "status", "code"),
    [
        ("", f"Note: {'x' * 140_000}\r\n", 431, "too_large"),
        ("", f"Note: {'x' * 8_000_000}\r\n", 431, "too_large"),
        ("", "Note: x\r\n" * 101, 431, "too_large"),
        ("?" + "x" * 70_000, "", 431, "too_large"),
        ("", "No colon\r\n", 400, "bad_request"),
    ],
    ids=["long", "huge", "many", "url", "malformed"],
)
def test_a_head_that_is_not_read_gets_an_error_body_and_applies_nothing(
    site, is_first, query, headers, status, code
):
    service = site.service(names=["replica1"])
    node, body = connect(site, service, "http/1.1"), json.dumps(REQUEST)
    if not is_first:
        assert b"not_found" in exchange(node, "GET /v1/nothing HTTP/1.1\r\n\r\n")[1]
    head = f"POST /v1/payments{query} HTTP/1.1\r\nContent-Length: {len(body)}\r\n{headers}"
    got = exchange(node, f"{head}\r\n{body}")
    expect(got[0] == status and code.encode() in got[1] and got[2], f"the code {code}", got)
    assert json.loads(got[1])["error"]["code"] == code
    assert service.balance() == 0
    assert service.ask("/v1/payments", REQUEST, seconds=LONG)[0] == 200


# Its length, and the digits in HPACK's Huffman code.
STATUS_431 = b"\x83\x69\x90\xff"


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


@pytest.mark.parametrize(("parts", "has_body"), [(2, True), (5, False)])
def test_a_long_head_gets_a_431_over_http2_with_a_body_up_to_64_kib(site, parts, has_body):
    node = connect(site, site.service(names=["replica1"]), "h2")
    # GET https:// /, and then fields of 107 bytes, which count as 136.
    get, notes = b"\x82\x87\x84", (b"\x00\x04note\x64" + b"x" * 100) * 100
    frames = [frame(SETTINGS, 0, 0), frame(HEADERS, END_STREAM, 1, get)]
    frames += [frame(CONTINUATION, 0, 1, notes)] * (parts - 1)
    frames += [frame(CONTINUATION, END_HEADERS, 1, notes)]
    node.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + b"".join(frames))
    replies, kind, payload = site.enter_context(node.makefile("rb")), None, b""
    while kind not in (DATA, RESET, GO_AWAY) and (head := replies.read(9)):
        kind, payload = head[3], replies.read(int.from_bytes(head[:3]))
        if kind == HEADERS and head[4] & END_STREAM:
            break
    if has_body:
        expect(b'"too_large"' in payload, "the code too_large", (kind, payload))
    else:
        expect(kind == HEADERS and payload[1:] == STATUS_431, "a bare 431", (kind, payload))
