"""The bytes that an author signs for each thing that he asks for (docs/formats/orders.md).

They are made from the JSON that is sent, as the service makes them.
"""

import base64
import struct
from urllib.parse import unquote

from kedge.by_id import as_recorded
from kedge.model import Json
from kedge.orders import changes
from kedge.orders.changes import ACCOUNT_CHANGES, ACKNOWLEDGEMENT, CHANGES, STOP
from kedge.orders.wire import millis, short

PAYMENT, TURN, CANCELLATION, DECISION = b"\x01", b"\x02", b"\x03", b"\x04"
ACCOUNT = b"\x05"
HOLD, NOT_AFTER, RETURNS, ATTACHMENT, GROUP = 8, 16, 32, 64, 128


def works_once(items: list[bytes]) -> bool:
    """A change has no id, so the service carries its order out only once."""
    return items[0][:1] in (ACCOUNT_CHANGES, CHANGES, STOP, ACKNOWLEDGEMENT)


def of_request(bank: str, path: str, body: Json) -> tuple[list[bytes], bool] | None:
    """The items of a write, and whether they stand all together. `None` for what has none."""
    own, is_atomic = short(bank), bool(body.get("atomic"))
    match path.split("/")[2:]:
        case ["payments"]:
            return _payments(own, body, is_atomic), is_atomic
        case ["payments", payment_id, "cancel"]:
            return [CANCELLATION + own + _id(unquote(payment_id))], False
        case ["decisions"]:
            holds = [_name(each) + bytes([each["confirm"]]) for each in body["decisions"]]
            return [DECISION + own + hold for hold in holds], is_atomic
        case ["accounts"]:
            return [ACCOUNT + _account(each) for each in body["accounts"]], False
        case ["account-changes"]:
            return [changes.of_accounts(body["changes"])], True
        case ["directory"]:
            return [changes.of_directory(body["changes"])], True
        case ["controls", "stop"]:
            return [STOP + own], True
        case ["recoveries", epoch, "acknowledge"]:
            return [ACKNOWLEDGEMENT + own + struct.pack("<Q", int(epoch))], True
    return None


def _payments(own: bytes, body: Json, is_atomic: bool) -> list[bytes]:
    sent, channel = body["payments"], body.get("channel")
    origin = own + short(channel or "") + struct.pack("<Q", body.get("sequence") or 0)
    groups = [(len(sent), place) if is_atomic else None for place in range(len(sent))]
    ids = [_id(each.get("id") or "") for each in sent]
    fields, parts = list(map(_fields, sent)), list(map(_parts, sent, groups))
    items = [PAYMENT + origin + b"".join(each) for each in zip(ids, fields, parts, strict=True)]
    if not channel:
        return items
    from blake3 import blake3  # Only a channel needs it.

    # A request's digest leaves out what none of its payments has.
    if set(parts) != {b"\0"}:
        mark, columns = b"\xff", [ids, fields, parts]
    else:
        mark, columns = (b"\0", [ids, fields]) if set(ids) != {b"\0"} else (b"", [fields])
    rows = b"".join(map(b"".join, zip(*columns, strict=True)))
    return [*items, TURN + origin + blake3(mark + origin + rows).digest()]


def _fields(payment: Json) -> bytes:
    names = b"".join(short(payment[name]) for name in ("from", "to", "currency"))
    reference: bytes = payment.get("reference", "").encode()
    return names + struct.pack("<QH", payment["amount"], len(reference)) + reference


def _parts(payment: Json, group: tuple[int, int] | None) -> bytes:
    """Its flags, and then the optional values that they name."""
    parts = {}
    if hold := payment.get("hold"):
        parts[HOLD] = struct.pack("<I", hold["ms"]) + short(hold.get("decider") or "")
    if time := payment.get("not_after"):
        parts[NOT_AFTER] = millis(time).to_bytes(6)
    if original := payment.get("returns"):
        parts[RETURNS] = _name(original)
    if (text := payment.get("attachment")) is not None:
        attached = base64.b64decode(text)
        parts[ATTACHMENT] = struct.pack("<H", len(attached)) + attached
    if group:
        parts[GROUP] = struct.pack("<HH", *group)
    return bytes([sum(parts)]) + b"".join(parts.values())


def _account(account: Json) -> bytes:
    names = b"".join(short(account[name]) for name in ("id", "bank", "currency"))
    return names + struct.pack("<Q", account.get("credit_limit", 0))


def _name(named: Json) -> bytes:
    return short(named["bank"]) + _id(named["id"])


def _id(text: str) -> bytes:
    return short(as_recorded(text))
