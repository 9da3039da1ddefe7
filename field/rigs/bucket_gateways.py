"""Two gateways of one bucket, each of which can lag, refuse or be slow."""

import os
import threading
from http.server import ThreadingHTTPServer
from unittest.mock import patch
from urllib.parse import unquote

from rigs.bucket import Bucket


class Gateway(Bucket):
    """Each request meets the server's `fault`, which may wait, or give a status and a code."""

    def reply(self, *words, **headers):
        if refusal := self.server.fault(unquote(self.path)):
            status, code = refusal
            return super().reply(status, f"<Error><Code>{code}</Code></Error>".encode())
        return super().reply(*words, **headers)


def no_fault(_path):
    return None


def two_gateways(site):
    """They share their `objects`. Give one a copy, and it lags from then on."""
    servers, objects = [], {}
    for _ in range(2):
        server = site.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Gateway))
        server.socket.listen(512)
        server.objects, server.quirk, server.fault = objects, None, no_fault
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        site.callback(server.shutdown)
        servers.append(server)
    endpoints = ",".join(f"http://127.0.0.1:{server.server_port}" for server in servers)
    keys = dict.fromkeys(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"), "test")
    site.enter_context(patch.dict(os.environ, keys, AWS_ENDPOINT=endpoints))
    return servers
