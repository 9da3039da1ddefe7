"""Failures that a bank has been told of, noted beside its state so that a loss cannot undo them.

A transfer is rejected, and the bank refunds its customer or pays under another id. A recovery loses
the rejection. The first message is delivered again, and this time it settles.

Invariants, which the Rust client keeps in the same files:
- No call gives a rejection, a cancellation, a release or an expiry before that is on disk. Only a
  read from a folder that cannot be written does, and no payment is sent from there.
- No call sends a noted id, or confirms a noted hold, before it has put back what a loss took.
"""

import json
import re
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from kedge.by_id import ById, as_recorded
from kedge.errors import Halted, OutcomeUnknown, Refused, Unavailable
from kedge.identity import MINTED, PEM
from kedge.model import Json
from kedge.rejections import lines
from kedge.rejections.file import Line, Notebook
from kedge.rejections.restoring import DECISIONS, PAYMENTS, Restorer
from kedge.transport import Response, encode
from kedge.trust.folder import Folder

LISTING = re.compile(r"/v1/(payments/.*|transactions(/\d+)?(\?.*)?)")
WORDS = [f'"{word}"'.encode() for word in (*lines.FAILURES, "id_conflict")]
RESULT = ("id", "seqno", "time", "status", "reason", "expires")
RESTORED_AT_ONCE = 1024

Send = Callable[[str, bytes | None, float], Response]


class Rejections:
    """Stands between a client's calls and its sending."""

    def __init__(self, folder: Folder, state: Path) -> None:
        self._folder, self._state = folder, state
        self._opened: tuple[str, Notebook] | None = None
        self.bank: str | None = None
        """The caller's, once the service has said. It is empty for one that is no bank."""

    def send(
        self, client: ById, send: Send, path: str, data: bytes | None, hold: float
    ) -> Response:
        if data is not None and path in (PAYMENTS, DECISIONS):
            with _unusable("read", self._notebook.path):
                if not self._notebook.is_empty():
                    self._restore(client, send, path, data)
        return self._send_and_note(client, send, path, data, hold)

    @property
    def _notebook(self) -> Notebook:
        pem = self._folder.state.anchor.pem
        if not self._opened or self._opened[0] != pem:
            minted = (MINTED.search(ssl.PEM_cert_to_DER_cert(it)) for it in PEM.findall(pem))
            ledger = next((it[1].decode() for it in minted if it), "")
            path = Path(f"{self._state}.rejected-{ledger}")
            held = self._opened[1] if self._opened else Notebook(path)
            self._opened = pem, held if held.path == path else Notebook(path)
        return self._opened[1]

    def _own_bank(self, client: ById) -> str:
        if self.bank is None:
            try:
                self.bank = str(client.call("/v1/controls").json()["bank"])
            except Refused as refusal:
                if refusal.code != "forbidden":
                    raise
                return ""
        return self.bank

    def _send_and_note(
        self, client: ById, send: Send, path: str, data: bytes | None, hold: float = 0
    ) -> Response:
        response, is_write = send(path, data, hold), path in (PAYMENTS, DECISIONS)
        if not (is_write or LISTING.fullmatch(path)):
            return response
        if not any(word in response.body for word in WORDS):
            return response
        if not is_write:
            with _applied(is_cancel := path.endswith("/cancel")):
                try:
                    self._note_shown(client, response.json())
                except Unavailable:
                    # A folder that cannot be written sends no payment, so its reads need no notes.
                    if is_cancel or not self._notebook.is_read_only():
                        raise
            return response
        with _applied(True):
            request, answer = json.loads(data or b""), response.json()
            if not _answers(request, answer):
                return response
            of = lines.of_payments if path == PAYMENTS else lines.of_decisions
            if any(map(lines.is_failure, answer["results"])):
                self._note(of(self._own_bank(client), request, answer["results"]))
            if path == PAYMENTS and _answer_repeats(client, request, answer["results"]):
                return replace(response, body=json.dumps(answer).encode())
        return response

    def _note_shown(self, client: ById, reply: Json) -> None:
        shown = reply.get("transactions") or reply.get("payments") or [reply]
        failures = [it for it in shown if lines.is_failure(it)]
        if failures and (bank := self._own_bank(client)):
            self._note(lines.of_transactions(bank, failures))

    def _note(self, new: list[Line]) -> None:
        if new:
            with _unusable("write", self._notebook.path):
                self._notebook.append(new)

    def _restore(self, client: ById, send: Send, path: str, data: bytes) -> None:
        ids = self._notebook.among(_ids_at_risk(path, data))
        if not (ids and (bank := self._own_bank(client))):
            return

        def write(path: str, body: Json) -> Json:
            return self._send_and_note(client, send, path, encode(body)).json()

        restorer = Restorer(client, bank, write)
        for start in range(0, len(ids), RESTORED_AT_ONCE):
            noted = self._notebook.about(part := ids[start : start + RESTORED_AT_ONCE])
            if path == DECISIONS:
                restorer.release_again(part, noted, self._folder.state.decisions > 0)
            else:
                members = [id for _, id in noted.groups]
                restorer.use_up(part, self._notebook.about(part + members) if members else noted)


def _answer_repeats(client: ById, request: Json, results: list[Json]) -> bool:
    """Gives its first result to each payment that has met only itself under its id."""
    conflicts = [at for at, it in enumerate(results) if it.get("reason") == "id_conflict"]
    found = client.payments([results[at]["id"] for at in conflicts])
    pairs = zip(conflicts, found, strict=True)
    firsts = {at: it for at, it in pairs if it and lines.is_first_of(it, request, at)}
    is_regrouped = request.get("atomic") and not lines.is_one_group(firsts, results)
    for at, first in firsts.items():
        if not is_regrouped or first["not_after"] == lines.LONG_AGO:
            results[at] = {name: first[name] for name in RESULT if name in first}
            results[at]["repeated"] = True
    return bool(conflicts)


def _ids_at_risk(path: str, data: bytes) -> list[str]:
    """The service says what is wrong with a malformed request."""
    try:
        if path == PAYMENTS:
            return [as_recorded(it["id"]) for it in json.loads(data)["payments"] if it.get("id")]
        return [as_recorded(it["id"]) for it in json.loads(data)["decisions"] if it["confirm"]]
    except (ValueError, TypeError, LookupError, AttributeError):
        return []


def _answers(request: Json, answer: Json) -> bool:
    """The caller turns away the answer to another request, and it must not be noted either."""
    sent = request.get("payments") or request["decisions"]
    ids = [it.get("id") and as_recorded(it["id"]) for it in sent]
    return ids == [it.get("id") for it in answer["results"]]


@contextmanager
def _unusable(verb: str, path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise Unavailable(f"cannot {verb} {path}: {error}") from error


@contextmanager
def _applied(is_write: bool) -> Iterator[None]:
    """The caller's own write has been applied, whatever fails now."""
    try:
        yield
    except Halted as halted:
        halted.in_doubt |= is_write
        raise
    except (Unavailable, Refused) as error:
        if is_write:
            raise OutcomeUnknown(str(error)) from error
        raise
