"""A thief who answers in place of a node."""

import http.client
import http.server
import json
import socketserver
import ssl
import threading
from contextlib import closing, contextmanager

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
