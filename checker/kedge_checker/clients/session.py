"""What the client threads share, and one thread's connections."""

import json
import threading
import time
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path

from kedge import NewAccount
from kedge.model import Json
from kedge.transport import Broken, Connection, NotSent, Response
from kedge_checker.clients.site import TIMEOUT, Site
from kedge_checker.record import BROKEN, OPERATOR, Request, Writer


@dataclass
class Session:
    site: Site
    record: Writer
    trusted: Path
    """Each caller's identities so far, so that a node under a retired one is heard too."""
    stop: threading.Event = field(default_factory=threading.Event)
    accounts: list[NewAccount] = field(default_factory=list)
    recent: deque[tuple[Request, Json, int]] = field(default_factory=lambda: deque(maxlen=4))
    """The newest acknowledged requests, each with its first payment and seqno."""
    _highest: dict[str, int] = field(default_factory=dict)
    _noting: threading.Lock = field(default_factory=threading.Lock)

    def note_checkpoint(self, caller: str, response: Response) -> None:
        with self._noting:
            if (seen := response.checkpoint) and seen[0] > self._highest.get(caller, 0):
                self._highest[caller] = seen[0]
                self.site.note_checkpoint(caller, *seen)

    def trust_current_identity(self) -> None:
        self.trusted.mkdir(exist_ok=True)
        for caller in (OPERATOR, *self.site.banks()):
            file = self.trusted / caller
            known = file.read_text() if file.exists() else ""
            current = self.site.identity_of(caller).read_text()
            if current not in known:
                draft = file.with_suffix(".new")
                draft.write_text(known + current)
                draft.replace(file)


@dataclass(frozen=True)
class Exchange:
    node: str
    start: float
    end: float
    response: Response

    def json(self) -> Json:
        try:
            return self.response.json()
        except json.JSONDecodeError:
            return {"text": self.response.body.decode(errors="replace")}


class Lines:
    """One thread's connections, by caller and node."""

    def __init__(self, session: Session, timeout: float = TIMEOUT) -> None:
        self._session = session
        self._timeout = timeout
        self._open: dict[tuple[str, str], Connection] = {}

    def send(self, caller: str, node: str, path: str, body: Json | None = None) -> Exchange | None:
        """Makes one timed attempt. None means that nothing was sent."""
        node = self._session.site.now_at(node)
        if (caller, node) not in self._open:
            credentials = self._session.site.credentials(caller, self._session.trusted / caller)
            self._open[caller, node] = Connection(node, credentials, self._timeout)
        start = time.monotonic()
        try:
            response = self._open[caller, node].send(path, body)
        except NotSent:
            return None
        except Broken:
            response = Response(BROKEN, b"{}")
        end = time.monotonic()
        self._session.note_checkpoint(caller, response)
        return Exchange(node, start, end, response)
