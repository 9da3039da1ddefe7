"""A client believes only what it has verified, and says that nothing was applied only if so."""

import http.client
import http.server
import json
import socketserver
import ssl
import threading
from contextlib import closing, contextmanager

import pytest
from bank_programs import Desk
from desk import ONE
from rig import LONG, SAMPLE, THREE, kedge, require, within

from kedge import KedgeError, Payment, Refused

FORGED = {"message": "forged", "expected": 2, "after": 0, "epoch": 1}
DATA, HEADERS, SETTINGS, END_STREAM, END_HEADERS = 0, 1, 4, 1, 4


class Liar(http.server.BaseHTTPRequestHandler):
    """Gives `server.answer(method, path)`. It reads no HTTP/2 headers, and passes None for both."""

    protocol_version = "HTTP/1.1"

    def handle(self):
        if self.request.selected_alpn_protocol() != "h2":
            return super().handle()
        self.rfile.read(24)
        self.frame(SETTINGS, 0, bytes(4))
        while len(head := self.rfile.read(9)) == 9:
            self.rfile.read(int.from_bytes(head[:3]))
            if head[3] == SETTINGS and not head[4]:
                self.frame(SETTINGS, 1, bytes(4))
            if head[3] == HEADERS:
                status, body = self.server.answer(None, None)
                self.frame(HEADERS, END_HEADERS, head[5:], b"\x08\x03%d" % status)
                self.frame(DATA, END_STREAM, head[5:], json.dumps(body).encode())
        return None

    def frame(self, kind, flags, stream, payload=b""):
        self.wfile.write(len(payload).to_bytes(3) + bytes([kind, flags]) + stream + payload)

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, body = self.server.answer(self.command, self.path)
        body = json.dumps(body).encode()
        self.wfile.write(
            b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body)
        )

    do_POST = do_GET


@contextmanager
def lying(certificate, key, answer):
    """Gives the URL of a server with that key."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    context.set_alpn_protocols(["h2"])
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Liar) as server:
        server.socket = context.wrap_socket(server.socket, True, do_handshake_on_connect=False)
        server.answer, server.daemon_threads = answer, True
        server.handle_error = lambda *_: None
        server.finish_request = lambda caller, address: (
            caller.do_handshake() or Liar(caller, address, server)
        )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"https://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def stolen(service, name, folder):
    """The HTTPS certificate and the key of a node."""
    context = ssl.create_default_context(cafile=service.identity)
    context.load_cert_chain(service.office / "operator.pem", service.office / "operator.key")
    node = http.client.HTTPSConnection("127.0.0.1", service.ports[name], context=context)
    with closing(node):
        node.connect()
        (folder / "stolen.pem").write_text(ssl.DER_cert_to_PEM_cert(node.sock.getpeercert(True)))
    return folder / "stolen.pem", service.node(name) / "node.key"


@pytest.mark.parametrize(
    ("status", "code"), [(409, "sequence_conflict"), (403, "recovering"), (403, "unknown_key")]
)
def test_a_strangers_refusal_is_not_passed_on(site, status, code):
    service = site.service(names=["replica1"])
    desk = Desk(service, site.dir / "desk")
    service.kill()
    require(kedge("key", "new", site.dir / "stranger").ok, "no key")
    files = site.dir / "stranger.pem", site.dir / "stranger.key"
    with lying(*files, lambda *_: (status, {"error": FORGED | {"code": code}})) as url:
        desk.urls.insert(0, url)
        assert desk.run("transactions", timeout=1).json["error"]["code"] == "unavailable"
        with desk.client(patience=1) as bank, pytest.raises(KedgeError) as raised:
            bank.channel("gateway", sequence=0).pay([Payment("A", "B", 1, "EUR")])
        assert not isinstance(raised.value, Refused)


def test_a_mirrors_refusal_of_a_write_is_not_passed_on(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, writes = Desk(service, site.dir / "desk", THREE), []

    def answer(method, path):
        if method == "GET":
            return service.call("mirror1", path)
        writes.append(path)
        return 409, {"error": FORGED | {"code": "sequence_conflict"}}

    with lying(*stolen(service, "mirror1", site.dir), answer) as url:
        # A liar that is slow to answer may be passed over before it is sent the write.
        while not writes:
            with desk.client(urls=[url]) as bank:
                assert bank.channel("gateway", 0).pay([Payment("A", "B", 1, "EUR")])[0].settled
    assert service.balance() == 1


def test_a_revoked_mirrors_refusal_of_a_write_is_not_passed_on(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, files = Desk(service, site.dir / "desk", THREE), stolen(service, "mirror1", site.dir)
    require(within(LONG, lambda: service.is_current("mirror1")), "the mirror does not follow")
    answers = {}

    def answer(method, path):
        if method != "GET":
            return 409, {"error": FORGED | {"code": "sequence_conflict"}}
        if (given := service.call("mirror1", path))[0] == 200:
            answers[path.partition("?")[0]] = given
        return answers.get(path.partition("?")[0], given)

    with lying(*files, answer) as url:
        with desk.client(urls=[url]) as bank:
            bank.account("B")
        service.operate("mirror", "revoke", "mirror1")
        service.kill()
        desk.urls = [url]
        with desk.client(patience=2) as bank, pytest.raises(KedgeError) as raised:
            bank.channel("gateway", sequence=0).pay([Payment("A", "B", 1, "EUR")])
        assert not isinstance(raised.value, Refused)
        done = desk.run("pay", *ONE, "--sequence", 1, "--channel", "desk", timeout=2)
        assert done.json["error"]["code"] == "outcome_unknown"


def test_a_change_of_sites_that_gets_no_answer_is_not_said_to_have_applied_nothing(site):
    service = site.service(names=SAMPLE, sites_needed=4)
    down = [name for name, place in SAMPLE.items() if place in ("west", "south")]
    service.kill(*down)

    def is_short():
        return any(service.status(name).get("too_few_sites") for name in service.names)

    require(within(LONG, is_short), "no shortfall")
    done = kedge("policy", "--sites-needed", 3, "--timeout", 3, "--dir", service.office)
    service.start(*down)
    needed = kedge("policy", "--timeout", LONG, "--dir", service.office).json["sites_needed"]
    assert needed == 4 or done.ok or done.json["error"]["code"] == "outcome_unknown"


def test_a_revoked_mirrors_key_gives_no_balance(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, files, asked = (
        Desk(service, site.dir / "desk", THREE),
        stolen(service, "mirror1", site.dir),
        [],
    )
    service.operate("mirror", "revoke", "mirror1")

    def answer(_, path):
        asked.append(path)
        status, reply = service.ask(path)
        return status, reply | ({"balance": 777} if "balance" in reply else {})

    with lying(*files, answer) as url, desk.client(urls=[url]) as bank:
        assert bank.account("B").balance == 0
    assert asked
