"""Signs each write as an order, and again only when the last one will no longer do.

A second order for one request is as harmless as a second attempt: its ids, or its turn on a
channel, are the same. Changes have neither, so each attempt at one has an order of its own.
"""

import base64
import json
import secrets
import struct
from dataclasses import dataclass, replace
from pathlib import Path

from kedge.check import Caller
from kedge.model import Scope
from kedge.orders import dating, items
from kedge.transport import Link, NotSent, Signer

try:
    from kedge.orders.signature import key_in, root_of

    MISSING = None
except ImportError as error:
    MISSING = error

LIFE = 30 * 60_000
"""An intruder can leave the ledger's time ten minutes ahead, and an order must outlast that."""
MOST_REDATINGS = 3
"""The clocks may be set between a refusal and the next attempt."""
RENEWED_AFTER = 15 * 60_000
MALFORMED = (ValueError, TypeError, LookupError, AttributeError, OverflowError, struct.error)


@dataclass(frozen=True)
class Order:
    headers: dict[str, str]
    signer: Signer
    signed: int
    works_once: bool
    has_undated_ids: bool


class Author:
    """Signs for one client. `why_not` says what last kept it from that."""

    def __init__(self, key: Path, caller: Caller, ahead: int) -> None:
        self._path, self._folder = key, caller.trust.folder
        self._confirmed = dating.HeldDate(caller)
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
        if last and not last.works_once and last.signer == signer:
            age = self._date(last.has_undated_ids) - last.signed
            if 0 <= age < RENEWED_AFTER:
                return last
        try:
            if MISSING:
                raise ImportError(MISSING)
            body = json.loads(data or b"{}")
            asked = items.of_request(on.signer.bank or "", path, body)
            if not asked:
                return None
            now = self._date(has_undated_ids := dating.has_undated_ids(path, body))
            (listed, is_atomic), seed = asked, secrets.token_bytes(32)
            tree = [is_atomic, len(listed), root_of(listed, seed)]
            terms = [now, now + LIFE, bytes.fromhex(previous) if previous else None]
            signed = key_in(self._pem(on)).signed([*signer.scope, *tree, *terms])
            works_once = items.works_once(listed)
        except (ImportError, OSError, *MALFORMED) as error:
            self.why_not = f"This client could not sign: {error}"
            return None
        headers = {"Kedge-Order": _text(signed), "Kedge-Seed": _text(seed)}
        return Order(headers, signer, now, works_once, has_undated_ids)

    def follow(self, refused: Order | None, ledger_time: str | None, began: float) -> bool:
        """Takes in the time in the refusal of an attempt that `began` then, and says whether a new
        order may help.

        The ledger's time falls back into step, so a fixed offset would soon be too large. No
        replica's word takes it beyond what the bank has allowed.
        """
        if not (refused and ledger_time):
            return False
        told = dating.millis_of(ledger_time)
        self._ahead = sorted((0, told - dating.clock(), self._most_ahead))[1]
        self._confirmed.confirm(told, began)
        return -dating.NEAR <= told - self._date(refused.has_undated_ids) <= LIFE

    def _date(self, has_undated_ids: bool) -> int:
        word = self._confirmed.get()
        if word and (word.keeps_ids or not has_undated_ids):
            return word.millis
        return dating.clock() + self._ahead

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
