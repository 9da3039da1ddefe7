"""Neither a failed read nor a replica's reply spoils what a keeper has noted."""

import socket
import ssl
import threading
from contextlib import suppress

from rigs.disasters import kept_service
from rigs.encodings import listed, varint_at
from rigs.failing_reads import ONCE, DiskReads
from rigs.operators import settle
from rigs.service import KEEPERS, LONG, THREE, expect, require, within

# The variants of `Call` and `ServiceCall` in crates/protocol.
SERVICE, CERTIFY = 0, 18


def test_a_keeper_that_cannot_read_its_proofs_does_not_overwrite_them(site):
    service = kept_service(site)
    service.pay(5)
    settle(service)
    service.stop()
    proofs = service.data("keeper1") / "keeper-proofs"
    before, reads = proofs.read_bytes(), DiskReads(site, service.data("keeper1"))
    reads.begin((ONCE, 0, f"open {proofs}"))
    service.start("keeper1")
    require(within(LONG, reads.times_met), "the read did not fail")
    within(LONG, lambda: not service.is_running("keeper1") or proofs.read_bytes() != before)
    expect(proofs.read_bytes() == before, "the same proofs", "others")
    assert "keeper-proofs" in service.log("keeper1")
    service.start()
    service.await_keepers()


def certify_as(site, service, name, certificate):
    """Takes a dead replica's port and key. Gives a list that grows with each answer."""
    context, answers = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(service.node(name) / "node.pem", service.node(name) / "node.key")
    context.set_alpn_protocols(["kedge-peer/4"])
    listener = site.enter_context(socket.create_server(("127.0.0.1", service.ports[name])))
    site.callback(listener.shutdown, socket.SHUT_RDWR)

    def serve(plain):
        with (
            suppress(OSError),
            context.wrap_socket(plain, server_side=True) as link,
            link.makefile("rb") as calls,
        ):
            while frame := calls.read(int.from_bytes(calls.read(4))):
                at = varint_at(frame, 1)[1] if len(frame) > 34 else 0
                if at and (frame[at], frame[at + 33 : at + 34]) == (SERVICE, bytes([CERTIFY])):
                    reply = frame[:at] + b"\0" + listed(listed(certificate))
                    link.sendall(len(reply).to_bytes(4) + reply)
                    answers.append(name)

    def accept():
        with suppress(OSError):
            while True:
                threading.Thread(target=serve, args=listener.accept()[:1], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return answers


def test_a_keeper_stores_no_false_certificate(site):
    service, false = kept_service(site), b"not a certificate" * 1000
    service.pay(5)
    settle(service)
    service.kill(*THREE, KEEPERS[0])
    # It has to ask again once it has lost its note.
    (note := service.data(KEEPERS[0]) / "keeper").unlink()
    answers = certify_as(site, service, THREE[0], false)
    service.start(KEEPERS[0])

    def is_stored():
        return note.exists() and false in note.read_bytes()

    require(within(LONG, lambda: len(answers) > 2 or is_stored()), "the keeper does not ask")
    expect(not is_stored(), "a note without it", "one with it")
