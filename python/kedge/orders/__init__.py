"""Signs each write as an order, and again only when the last one will no longer do.

A second order for one request is as harmless as a second attempt: its ids, or its turn on a
channel, are the same. Changes have neither, so each attempt at one has an order of its own.
"""

import base64
import json
import secrets
import struct
import time
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path

from kedge.model import Scope
from kedge.orders import items
from kedge.transport import Link, NotSent, Signer
from kedge.trust.folder import Folder

try:
    from kedge.orders.signature import key_in, root_of

    MISSING = None
except ImportError as error:
    MISSING = error

LIFE = 30 * 60_000
"""An intruder can leave the ledger's time ten minutes ahead, and an order must outlast that."""
RENEWED_AFTER = 15 * 60_000
MALFORMED = (ValueError, TypeError, LookupError, AttributeError, OverflowError, struct.error)


@dataclass(frozen=True)
class Order:
    headers: dict[str, str]
    signer: Signer
    signed: int
    works_once: bool


class Author:
    """Signs for one client. `why_not` says what last kept it from that."""

    def __init__(self, key: Path, folder: Folder, ahead: int) -> None:
        self._path, self._folder = key, folder
        self._ahead = self._most_ahead = 1000 * ahead
        self._scope: tuple[int, Scope] | None = None
        self._key: tuple[Link, bytes] | None = None
        self.why_not = ""

    def order(
        self, on: Link, path: str, data: bytes, last: Order | None, previous: str | None
    ) -> Order | None:
        """`None` if the node has not said whose key this is, as one from before orders does not.

        A malformed request has none either, and the service says what is wrong with it.
        `previous` is what came with the precondition, if the last attempt was turned back.
        """
        if not (on.is_replica and on.signer):
            return None
        signer = replace(on.signer, scope=self._scope_for(on.era, on.signer.scope))
        now = time.time_ns() // 1_000_000 + self._ahead
        last = last if last and not last.works_once else None
        if last and last.signer == signer and 0 <= now - last.signed < RENEWED_AFTER:
            return last
        try:
            if MISSING:
                raise ImportError(MISSING)
            asked = items.of_request(on.signer.bank or "", path, json.loads(data or b"{}"))
            if not asked:
                return None
            (listed, is_atomic), seed = asked, secrets.token_bytes(32)
            tree = [is_atomic, len(listed), root_of(listed, seed)]
            terms = [now, now + LIFE, bytes.fromhex(previous) if previous else None]
            signed = key_in(self._pem(on)).signed([*signer.scope, *tree, *terms])
            works_once = items.works_once(listed)
        except (ImportError, OSError, *MALFORMED) as error:
            self.why_not = f"This client could not sign: {error}"
            return None
        headers = {"Kedge-Order": _text(signed), "Kedge-Seed": _text(seed)}
        return Order(headers, signer, now, works_once)

    def follow(self, ledger_time: str | None) -> bool:
        """Takes in the time in an order's refusal, and says whether a new order may help.

        A ledger's time that has leapt stands still until the clocks catch up, so a fixed offset
        would be too large after ten minutes. No word takes it beyond what the bank has allowed.
        """
        if not (ledger_time and self._most_ahead):
            return False
        ahead = int(1000 * (datetime.fromisoformat(ledger_time).timestamp() - time.time()))
        self._ahead = sorted((0, ahead, self._most_ahead))[1]
        return True

    def _scope_for(self, era: int, told: Scope) -> Scope:
        """A bank uses one key for a test copy too. An intruder there says that it is the real
        service, and takes the bank's test payments to that. So the certificate says what the scope
        is. Under one from before orders, only the first replica to say so is believed."""
        if not self._scope or self._scope[0] != era:
            scope = self._folder.state.anchor.scope or told
            if self._folder.era != era:
                raise NotSent("the service's identity has changed")
            self._scope = era, scope
        return self._scope[1]

    def _pem(self, on: Link) -> bytes:
        """A key that replaces the file's is taken up with the next connection."""
        if not self._key or self._key[0] is not on:
            self._key = on, self._path.read_bytes()
        return self._key[1]


def _text(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()
