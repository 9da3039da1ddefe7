"""Connections that sign each write, as a program with an HTTPS stack of its own must."""

import base64
import http.client
import json
import secrets
import time
from contextlib import suppress
from datetime import datetime

from kedge.orders import LIFE, MALFORMED, changes, items
from kedge.orders.signature import key_in, root_of
from kedge.transport import Signer

READS = "/search", "/lookup"
# Their bodies count for nothing.
BARE = "/cancel", "/acknowledge", "/stop"
# For one request: the signer, the ledger's time and the last change may each be new.
MOST_ORDERS = 10


class Signers:
    """What the callers of one service have learnt from it. A test may set `ahead`, in seconds."""

    def __init__(self):
        self.known, self.previous, self.ahead = {}, {}, 0


def _text(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class SigningConnection(http.client.HTTPSConnection):
    """A write goes unsigned if it is malformed, or if the node is from before orders.

    A test that gives `Kedge-Order` itself has that sent, or no order at all if it is `None`.
    """

    def __init__(self, port, signers, identity, key, **options):
        super().__init__("127.0.0.1", port, **options)
        self.signers, self.key, self.signer = signers, key.read_bytes(), None
        self.caller = identity.read_bytes(), self.key

    def request(self, method, path, body=None, headers=(), previous=None):
        headers = dict(headers)
        if method == "POST" and not path.endswith(READS) and "Kedge-Order" not in headers:
            previous = previous or self.signers.previous.get(headers.get("Kedge-Precondition"))
            headers |= self.order(path, body, headers.get("Kedge-Force") == "true", previous)
        super().request(method, path, body, {k: v for k, v in headers.items() if v is not None})

    def order(self, path, body, is_forced=False, previous=None):
        """The headers that sign this request."""
        self.signer = self.signers.known.get(self.caller) or self._ask_for_signer()
        asked = None
        with suppress(*MALFORMED):
            sent = {} if path.endswith(BARE) else json.loads(body)
            if path == "/v1/directory":
                asked = [changes.of_directory(sent["changes"], is_forced)], True
            else:
                asked = items.of_request(self.signer.bank or "", path, sent)
        if not (self.signer and asked and asked[0]):
            return {}
        (listed, is_atomic), seed = asked, secrets.token_bytes(32)
        now = int(1000 * (time.time() + self.signers.ahead))
        tree = [is_atomic, len(listed), root_of(listed, seed)]
        terms = [now, now + LIFE, previous and bytes.fromhex(previous)]
        signed = key_in(self.key).signed([*self.signer.scope, *tree, *terms])
        return {"Kedge-Order": _text(signed), "Kedge-Seed": _text(seed)}

    def exchange(self, path, body, headers):
        """Gives the status and the JSON. It signs anew if only its order was refused."""
        previous = None
        for _ in range(MOST_ORDERS):
            data = body and json.dumps(body)
            self.request("POST" if body else "GET", path, data, headers, previous)
            reply = self.getresponse()
            answer, told = json.loads(reply.read()), self._learn(reply)
            error = answer.get("error", {}) if reply.status >= 400 else {}
            if "previous" in error:
                self.signers.previous[error["precondition"]] = error["previous"]
            if not body or "Kedge-Order" in headers:
                break
            if error.get("code") == "order_untimely":
                self.signers.ahead = datetime.fromisoformat(error["now"]).timestamp() - time.time()
            elif error.get("previous") and "Kedge-Precondition" not in headers:
                previous = error["previous"]
            elif not (reply.status == 403 and told and told != self.signer):
                break
        return reply.status, answer

    def _ask_for_signer(self):
        super().request("GET", "/v1/live", headers={"Kedge-Signer": "?"})
        (reply := self.getresponse()).read()
        return self._learn(reply)

    def _learn(self, reply):
        if told := Signer.read(reply.getheader("Kedge-Signer", "")):
            self.signers.known[self.caller] = told
        return told
