"""A caller that keeps reading from one node, mostly what was acknowledged a moment ago."""

import base64
import random
from concurrent.futures import Future, ThreadPoolExecutor, wait

from kedge.model import Json
from kedge.transport import segment
from kedge_checker import digests
from kedge_checker.clients.session import Exchange, Lines, Session
from kedge_checker.record import BROKEN, OPERATOR, Read

PAUSE = 0.02
PAGE = 50
READ_TIMEOUT = 4.0
"""Seconds that a read waits for its answer. A mirror that is cut off gives one after 2."""
OVERLAP_AFTER = 1.5
"""Seconds after which the next read goes out anyway, so that waiting costs no reads."""


class Reader:
    def __init__(self, session: Session, node: str, seed: int) -> None:
        self._session = session
        self._idle: list[Lines] = []
        self._node = node
        self._rng = random.Random(f"{seed} {node}")

    def run(self) -> None:
        pending: set[Future[None]] = set()
        with ThreadPoolExecutor() as threads:
            while not self._session.stop.wait(self._rng.uniform(0, 2 * PAUSE)):
                if self._session.recent:
                    read = threads.submit(self._read, *self._choose())
                    wait([read], OVERLAP_AFTER)
                    pending = _unfinished({read, *pending})
        _unfinished(pending)

    def _choose(self) -> tuple[str, str, str, str]:
        """The kind, target, caller and path of the next read."""
        request, payment, seqno = self._session.recent[-1]
        caller = self._rng.choice([request.bank, OPERATOR])
        if self._rng.random() < 0.2:
            seqno = self._rng.randint(1, seqno)
        draw = self._rng.random()
        if draw < 0.55:
            account = payment[self._rng.choice(["from", "to"])]
            return "account", account, caller, f"/v1/accounts/{segment(account)}"
        if draw < 0.75:
            path = f"/v1/channels/{segment(request.channel)}"
            return "channel", request.channel, request.bank, path
        if draw < 0.95:
            return "page", str(seqno), caller, f"/v1/transactions?from={seqno}&limit={PAGE}"
        return "receipt", str(seqno), caller, f"/v1/transactions/{seqno}/receipt"

    def _read(self, kind: str, target: str, caller: str, path: str) -> None:
        try:
            lines = self._idle.pop()
        except IndexError:
            lines = Lines(self._session, READ_TIMEOUT)
        sent = lines.send(caller, self._node, path)
        self._idle.append(lines)
        if sent is None:
            return
        status = sent.response.status
        body = {} if status in (BROKEN, 503) else _kept(kind, sent)
        mirror = self._node in self._session.site.mirrors
        self._session.record.add(
            Read(kind, target, caller, self._node, mirror, sent.start, sent.end, status, body)
        )


def _unfinished(reads: set[Future[None]]) -> set[Future[None]]:
    """Raises whatever a finished read raised."""
    finished, unfinished = wait(reads, 0)
    for read in finished:
        read.result()
    return unfinished


def _kept(kind: str, sent: Exchange) -> Json:
    if sent.response.status == 200 and kind == "receipt":
        return {"receipt": base64.b64encode(sent.response.body).decode()}
    body = sent.json()
    if sent.response.status == 200 and kind == "page":
        found = body["transactions"]
        seqnos = [transaction["seqno"] for transaction in found]
        return {"seqnos": seqnos, "digest": digests.of_page(found), "next": body["next"]}
    return body
