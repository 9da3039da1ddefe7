"""Reads a proven leaf as the JSON that `/v1/transactions` gives (docs/formats/transactions.md)."""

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
)
TIME_BYTES, SALT_BYTES, DIGEST_BYTES = 6, 16, 32


def transaction(leaf: bytes) -> Json:
    """All fields of a payment or an account; of other records, the seqno, time and kind."""
    body = io.BytesIO(leaf[9:])

    def number(size: int) -> int:
        return int.from_bytes(body.read(size), "little")

    def text(length_size: int = 1) -> str:
        return body.read(number(length_size)).decode()

    found: Json = {"seqno": int.from_bytes(leaf[:8]), "kind": KINDS[leaf[8]]}
    if found["kind"] == "account":
        found |= {"id": text(), "bank": text(), "currency": text(), "credit_limit": number(8)}
    if found["kind"] == "payment":
        outcome, _payees_bank = number(1), text()
        found |= {"bank": text(), "channel": text(), "sequence": number(8)}
        found |= {"from": text(), "to": text(), "currency": text(), "amount": number(8)}
        found |= {"reference": text(2), "status": "rejected" if outcome else "settled"}
        if outcome:
            found["reason"] = REASONS[outcome - 1]
    if found["kind"] in ("payment", "account"):
        has_trailer = len(body.read()) % DIGEST_BYTES != 0
    else:
        has_trailer = leaf[8] > MARK
    return found | {"time": _time(leaf) if has_trailer else None}


def _time(leaf: bytes) -> str | None:
    """The time in a leaf's trailer. Zero stands for none."""
    millis = int.from_bytes(leaf[-SALT_BYTES - TIME_BYTES : -SALT_BYTES])
    time = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=millis)
    return time.isoformat(timespec="milliseconds").replace("+00:00", "Z") if millis else None
