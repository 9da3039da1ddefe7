"""Reads a proven leaf as the JSON that `/v1/transactions` gives (docs/formats/transactions.md)."""

import base64
import io
from datetime import UTC, datetime, timedelta

from kedge.model import Json
from kedge.verifier.formats import KINDS, MARK

REASONS = (
    "unknown_account",
    "not_owner",
    "same_account",
    "currency_mismatch",
    "insufficient_funds",
    "overflow",
    "account_frozen",
    "too_late",
    "group_failed",
    "unknown_decider",
    "too_many_holds",
    "unknown_original",
    "return_mismatch",
    "already_returned",
    "bank_stopped",
)
HOLD_STATUSES = {64: "held", 65: "released", 66: "expired"}
STATUSES = {0: "settled"} | HOLD_STATUSES
TIME_BYTES, SALT_BYTES, DIGEST_BYTES = 6, 16, 32
HAS_ID, HAS_CHANNEL, HAS_REQUEST_DIGEST, HAS_HOLD = 1, 2, 4, 8
HAS_DEADLINE, IS_RETURN, HAS_ATTACHMENT, IS_IN_GROUP = 16, 32, 64, 128
CANCELLATION, HOLD_ENDING = 10, MARK + 11


class Body(io.BytesIO):
    def number(self, size: int) -> int:
        return int.from_bytes(self.read(size), "little")

    def sized(self, length_size: int) -> bytes:
        return self.read(self.number(length_size))

    def counted(self, length_size: int = 1) -> bytes:
        """With its length."""
        length = self.read(length_size)
        return length + self.read(int.from_bytes(length, "little"))

    def text(self, length_size: int = 1) -> str:
        return self.sized(length_size).decode()


def kind_of(leaf: bytes) -> str:
    kind = KINDS[leaf[8]]
    is_hold = kind == "payment" and leaf[8] > MARK and int.from_bytes(leaf[9:10]) in HOLD_STATUSES
    return "hold" if is_hold else kind


def transaction(leaf: bytes) -> Json:
    """All fields of a payment, hold, cancellation or account; of others, seqno, time and kind."""
    body, is_marked = Body(leaf[9:]), leaf[8] > MARK
    text, number = body.text, body.number
    millis = int.from_bytes(leaf[-SALT_BYTES - TIME_BYTES : -SALT_BYTES])
    found: Json = {"seqno": int.from_bytes(leaf[:8]), "kind": kind_of(leaf)}
    if found["kind"] == "account":
        found |= {"id": text(), "bank": text(), "currency": text(), "credit_limit": number(8)}
    if found["kind"] in ("payment", "hold"):
        outcome, _payees_bank = number(1), text()
        found |= {"bank": text(), "channel": "", "sequence": 0}
        if not is_marked:
            found |= {"channel": text(), "sequence": number(8)}
        found |= {"from": text(), "to": text(), "currency": text(), "amount": number(8)}
        found |= {"reference": text(2), "status": STATUSES.get(outcome, "rejected")}
        if outcome not in STATUSES:
            found["reason"] = REASONS[outcome - 1]
        found |= _optional_parts(body) if is_marked else {}
        if found["status"] == "held":
            found["expires"] = _time(millis + found["hold"]["ms"])
        if leaf[8] == HOLD_ENDING:
            found["held_at"] = number(8)
    if found["kind"] == "cancellation":
        found |= {"bank": text(), "id": text(), "status": "cancelled"}
    has_trailer = is_marked or (
        found["kind"] in ("payment", "account") and len(body.read()) % DIGEST_BYTES != 0
    )
    return found | {"time": _time(millis) if has_trailer and millis else None}


def item_of(leaf: bytes) -> bytes:
    """What the author of a payment, a cancellation, a decision or an account has signed for it."""
    kind, whole = leaf[8] & ~MARK, leaf[9 : -SALT_BYTES - TIME_BYTES]
    if kind == CANCELLATION:
        return b"\3" + whole
    if KINDS[kind] == "account":
        return b"\5" + whole
    if KINDS[kind] != "payment":
        raise ValueError("no order has an item for such a transaction")
    body = Body(whole)
    outcome, payees_bank, bank = body.number(1), body.counted(), body.counted()
    turn = body.counted() + body.read(8) if kind == 1 else bytes(9)
    fields = body.counted() + body.counted() + body.counted() + body.read(8) + body.counted(2)
    if kind == 1:
        return b"\1" + bank + turn + b"\0" + fields + b"\0"
    flags = body.number(2)
    own_id = body.counted() if flags & HAS_ID else b"\0"
    turn = body.counted() + body.read(8) if flags & HAS_CHANNEL else turn
    body.read(DIGEST_BYTES if flags & HAS_REQUEST_DIGEST else 0)
    if leaf[8] != HOLD_ENDING:
        return b"\1" + bank + turn + own_id + fields + bytes([flags & 0xF8]) + body.read()
    if STATUSES.get(outcome) == "expired":
        raise ValueError("nobody asks for an expiry")
    _ms, named = body.read(4), body.counted()
    return b"\4" + (payees_bank if named == b"\0" else named) + bank + own_id + bytes([not outcome])


def _optional_parts(body: Body) -> Json:
    text, number = body.text, body.number
    found: Json = {}
    flags = number(2)
    if flags & HAS_ID:
        found["id"] = text()
    if flags & HAS_CHANNEL:
        found |= {"channel": text(), "sequence": number(8)}
    if flags & HAS_REQUEST_DIGEST:
        body.read(DIGEST_BYTES)
    if flags & HAS_HOLD:
        ms, decider = number(4), text()
        found["hold"] = {"ms": ms, "decider": decider} if decider else {"ms": ms}
    if flags & HAS_DEADLINE:
        found["not_after"] = _time(int.from_bytes(body.read(TIME_BYTES)))
    if flags & IS_RETURN:
        found["returns"] = {"bank": text(), "id": text()}
    if flags & HAS_ATTACHMENT:
        found["attachment"] = base64.b64encode(body.sized(2)).decode()
    if flags & IS_IN_GROUP:
        found["group"] = {"size": number(2), "position": number(2)}
    return found


def _time(millis: int) -> str:
    time = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=millis)
    return time.isoformat(timespec="milliseconds").replace("+00:00", "Z")
