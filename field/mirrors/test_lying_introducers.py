"""An emptied mirror that reaches no replica at its start is introduced by a mirror that lies."""

import re
import socketserver
import ssl
import subprocess
import threading
from contextlib import contextmanager

from rigs.mirrors import await_saved
from rigs.operators import await_evidence
from rigs.service import LONG, THREE, empty, expect, known_issue, require, within

PATIENCE = 10
CALLS, INTRODUCE = b"\1\0", 0
ANY_SNAPSHOT, NO_SNAPSHOT = b"\1\0", b"\0"


def listed(items):
    """In postcard, for fewer than 128."""
    return bytes([len(items)]) + b"".join(items)


def member(node):
    name, url = node["name"].encode(), node["url"].encode()
    return bytes([len(name)]) + name + bytes([len(url)]) + url + bytes.fromhex(node["key"])


def introduction(me, neighbours, replicas=(), floor=ANY_SNAPSHOT):
    """The second of two mirrors, with no parents, as of seqno 0."""
    position = member(me) + b"\1\2" + listed([member(it) for it in neighbours]) + listed([]) * 3
    return position + listed([member(it) for it in replicas]) + b"\0" + floor + b"\0"


class Introducer(socketserver.StreamRequestHandler):
    def frame(self):
        length = int.from_bytes(self.rfile.read(4))
        return self.rfile.read(min(length, 1 << 10))

    def handle(self):
        is_for_calls = self.frame() == CALLS
        while is_for_calls and (call := self.frame())[2] == INTRODUCE:
            reply = call[:2] + self.server.reply
            self.wfile.write(len(reply).to_bytes(4) + reply)
            self.server.has_answered.set()


@contextmanager
def introducing(site, service, name, reply):
    """Answers in the place of that mirror, with its key."""
    key, certificate = service.node(name) / "node.key", site.dir / "liar.pem"
    words = ["openssl", "req", "-x509", "-key", key, "-subj", "/CN=mirror", "-out", certificate]
    subprocess.run(words, check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    context.set_alpn_protocols(["kedge-peer/4"])
    address = "127.0.0.1", service.ports[name]
    with socketserver.ThreadingTCPServer(address, Introducer, bind_and_activate=False) as server:
        server.allow_reuse_address = server.daemon_threads = True
        server.server_bind()
        server.server_activate()
        server.socket = context.wrap_socket(server.socket, True, do_handshake_on_connect=False)
        server.reply, server.has_answered = reply, threading.Event()
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.has_answered
        finally:
            server.shutdown()


@known_issue("a mirror keeps the key that its introducer says it has", always=False)
def test_the_mirror_finds_its_true_place(site):
    service = site.service(names=[*THREE, "mirror1", "mirror2"])
    service.pay(2500)
    await_saved(service, 1000)
    directory = service.ask("/v1/directory", caller="operator")[1]
    (me,) = (it for it in directory["mirrors"] if it["name"] == "mirror2")
    me |= {"key": "11" * 32}
    identity = bytes.fromhex(service.status("replica1")["fingerprint"])
    reply = b"\0" + identity + b"\0" + introduction(me, directory["replicas"])

    def serves():
        service.pay(1)
        return service.call("mirror2", "/v1/accounts/B")[0] == 200

    service.kill("mirror1", "mirror2", *THREE)
    empty(service.data("mirror2"))
    with introducing(site, service, "mirror1", reply) as has_answered:
        service.start("mirror2")
        require(has_answered.wait(LONG), "the liar was not asked")
        service.start(*THREE)
        require(within(LONG, serves), "mirror2 never served")
    require(within(LONG, lambda: service.is_current("mirror2")), "mirror2 is not current")
    parent = re.findall(r"following (\w+)", service.log("mirror2"))[-1]
    service.stop(parent)
    service.start(parent)
    expect(within(PATIENCE, serves), "an answer", service.status("mirror2").get("message"))


@known_issue("a mirror goes back to the introducer that misled it", always=False)
def test_a_mirror_that_is_told_of_no_snapshot_asks_another_node(isolated_site):
    site, others = isolated_site, [*THREE, "mirror3"]
    service = site.service(names=[*others, "mirror1", "mirror2"])
    # More than replicas keep in memory for mirrors.
    service.pay(20_000, "x" * 1000)
    await_saved(service, 1000)
    await_evidence(service, *THREE)
    directory = service.ask("/v1/directory", caller="operator")[1]
    (me,) = (it for it in directory["mirrors"] if it["name"] == "mirror2")
    identity = bytes.fromhex(service.status("replica1")["fingerprint"])
    reply = b"\0" + identity + b"\0" + introduction(me, [], directory["replicas"], NO_SNAPSHOT)
    # The replicas load a snapshot for mirror3, and then feed nobody from the beginning.
    service.kill("mirror1", "mirror2", "mirror3")
    empty(service.data("mirror2"))
    empty(service.data("mirror3"))
    service.start("mirror3")
    require(within(LONG, lambda: all(map(service.is_current, others))), "no service")
    site.network.cut(service.ports_of("mirror2"), service.ports_of(*others))
    with introducing(site, service, "mirror1", reply) as has_answered:
        service.start("mirror2")
        require(has_answered.wait(LONG), "the liar was not asked")
        site.network.heal()
        serves = within(PATIENCE, lambda: service.call("mirror2", "/v1/accounts/B")[0] == 200)
    expect(serves, "an answer", service.log("mirror2")[-300:])
