"""Paying, deciding, finding and cancelling by id.

The service makes one payment for each id, so these calls need no channel. Any of
them may be repeated by any process, at any replica, before or after a recovery.
"""

import re
import secrets
import time
import uuid
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import replace
from urllib.parse import urlencode

from kedge.errors import Halted, KedgeError, OutcomeUnknown, Refused, Unavailable
from kedge.model import Decision, Json, Outcome, Payment
from kedge.transport import Response, segment

MOST_IDS = 8192
UUID = re.compile(r"[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}")
ANOTHER = "the answer is to another request; send this one again"
MAY_HAVE_SETTLED = "A payment with that id may have settled"
MAY_YET_SETTLE = "It may yet be paid, so cancel it again once that date has come"
WITH_THEIR_IDS = (
    "To send it again, call pay with this error's `payments`, which have their ids. "
    "Those that you gave would get new ids, and could be paid twice"
)


def new_id() -> str:
    """A new UUIDv7, by this machine's clock."""
    millis = time.time_ns() // 1_000_000
    high = millis << 16 | 0x7000 | secrets.randbits(12)
    return str(uuid.UUID(int=high << 64 | 1 << 63 | secrets.randbits(62)))


class ById(ABC):
    """The calls of a `Client` that name payments by their ids."""

    @abstractmethod
    def call(self, path: str, body: Json | None = None, *, hold: float = 0) -> Response: ...

    def pay(self, payments: Sequence[Payment], *, atomic: bool = False) -> list[Outcome]:
        """Makes each payment once for its id, and returns the outcomes in order.

        A payment with no id gets a `new_id`. After an error, send its `payments`, which have them.
        With `atomic`, all of them are made or none.
        """
        given = tuple(payments)
        named = tuple(replace(it, id=new_id()) if it.id is None else it for it in given)
        sent = [payment.to_json() for payment in named]
        try:
            return self._write("payments", sent, atomic, all(it.id is None for it in given))
        except KedgeError as error:
            error.payments = named
            in_doubt = isinstance(error, OutcomeUnknown) or getattr(error, "in_doubt", False)
            if in_doubt and named != given:
                error.args = (f"{error}. {WITH_THEIR_IDS}",)
            raise

    def decide(self, decisions: Sequence[Decision], *, atomic: bool = False) -> list[Outcome]:
        """Confirms or refuses holds, and returns how each has ended, which may not be as asked.

        With `atomic`, all of them end as asked or none does.
        """
        return self._write("decisions", [vars(it) for it in decisions], atomic, are_new=False)

    def _write(self, what: str, sent: list[Json], atomic: bool, are_new: bool) -> list[Outcome]:
        """Unless the ids `are_new`, another worker may have sent them."""
        body: Json = {what: sent, "atomic": True} if atomic else {what: sent}
        try:
            results = self.call(f"/v1/{what}", body).json()["results"]
        except Unavailable as error:
            if are_new:
                raise
            raise OutcomeUnknown(str(error)) from error
        except Halted as halted:
            halted.in_doubt |= not are_new
            raise
        if [it.get("id") for it in results] != [as_recorded(it["id"]) for it in sent]:
            raise OutcomeUnknown(ANOTHER)
        return [Outcome.from_json(result) for result in results]

    def payment(self, payment_id: str, *, bank: str | None = None) -> Json | None:
        """The payment with that id as it now stands, or the id's cancellation.

        It is this bank's, unless another `bank` is named. `None` is not final, since a request may
        still be on its way. `cancel` is.
        """
        if bank is None:
            return self.payments([payment_id])[0]
        query = urlencode({"bank": bank})
        try:
            return self.call(f"/v1/payments/{segment(payment_id)}?{query}").json()
        except Refused as refusal:
            if refusal.code != "not_found":
                raise
            return None

    def payments(self, ids: Sequence[str]) -> list[Json | None]:
        """The same for any number of ids, in order."""
        if isinstance(ids, str):
            raise TypeError("give a list of ids, or call payment() for one")
        found: list[Json | None] = []
        while asked := list(ids[len(found) : len(found) + MOST_IDS]):
            part = self.call("/v1/payments/lookup", {"ids": asked}).json()["payments"]
            if not 0 < len(part) <= len(asked) or any(
                it and it.get("id") != as_recorded(own)
                for it, own in zip(part, asked, strict=False)
            ):
                raise KedgeError(ANOTHER)
            found += part
        return found

    def cancel(self, payment_id: str) -> Outcome:
        """Makes sure that no payment ever uses the id, unless one has.

        The outcome has the status `cancelled`, or is that payment's. It is final unless `held`.
        A UUIDv7 that is dated ahead, or too old, cannot be cancelled, and raises `Refused`.
        """
        answer = self.call(f"/v1/payments/{segment(payment_id)}/cancel", {}).json()
        if answer.get("id") != as_recorded(payment_id):
            raise OutcomeUnknown(ANOTHER)
        if answer["status"] == "refused":
            why = answer.get("reason")
            outlook = MAY_HAVE_SETTLED if why == "id_too_old" else MAY_YET_SETTLE
            message = f"{payment_id!r} was not cancelled, because of its date ({why}). {outlook}"
            raise Refused(409, "payment_rejected", message)
        return Outcome.from_json(answer)


def as_recorded(payment_id: str) -> str:
    lower = payment_id.lower()
    return lower if lower == payment_id or UUID.fullmatch(payment_id) else payment_id
