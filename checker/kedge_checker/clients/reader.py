"""A caller that keeps reading from one node, mostly what was acknowledged a moment ago."""

import base64
import random

from kedge.model import Json
from kedge.transport import segment
from kedge_checker import digests
from kedge_checker.clients.session import Exchange, Lines, Session
from kedge_checker.record import BROKEN, OPERATOR, Read

PAUSE = 0.02
PAGE = 50
PATIENCE = 4.0
"""Seconds that a mirror's second reader waits, since a cut-off mirror answers after 2."""


class Reader:
    def __init__(self, session: Session, node: str, seed: int, timeout: float) -> None:
        self._session = session
        self._lines = Lines(session, timeout)
        self._node = node
        self._rng = random.Random(f"{seed} {node}")

    def run(self) -> None:
        while not self._session.stop.wait(self._rng.uniform(0, 2 * PAUSE)):
            if self._session.recent:
                self._read_something()

    def read_account(self, account: str, caller: str) -> bool:
        """Whether the read was sent."""
        return self._read("account", account, caller, f"/v1/accounts/{segment(account)}")

    def _read_something(self) -> None:
        request, payment, seqno = self._session.recent[-1]
        caller = self._rng.choice([request.bank, OPERATOR])
        if self._rng.random() < 0.2:
            seqno = self._rng.randint(1, seqno)
        draw = self._rng.random()
        if draw < 0.55:
            self.read_account(payment[self._rng.choice(["from", "to"])], caller)
        elif draw < 0.75:
            path = f"/v1/channels/{segment(request.channel)}"
            self._read("channel", request.channel, request.bank, path)
        elif draw < 0.95:
            self._read("page", str(seqno), caller, f"/v1/transactions?from={seqno}&limit={PAGE}")
        else:
            self._read("receipt", str(seqno), caller, f"/v1/transactions/{seqno}/receipt")

    def _read(self, kind: str, target: str, caller: str, path: str) -> bool:
        sent = self._lines.send(caller, self._node, path)
        if sent is None:
            return False
        status = sent.response.status
        body = {} if status in (BROKEN, 503) else _kept(kind, sent)
        mirror = self._node in self._session.site.mirrors
        self._session.record.add(
            Read(kind, target, caller, sent.node, mirror, sent.start, sent.end, status, body)
        )
        return True


def _kept(kind: str, sent: Exchange) -> Json:
    if sent.response.status == 200 and kind == "receipt":
        return {"receipt": base64.b64encode(sent.response.body).decode()}
    body = sent.json()
    if sent.response.status == 200 and kind == "page":
        found = body["transactions"]
        seqnos = [transaction["seqno"] for transaction in found]
        return {"seqnos": seqnos, "digest": digests.of_page(found), "next": body["next"]}
    return body
