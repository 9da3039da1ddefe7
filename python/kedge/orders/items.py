"""The bytes that an author signs for each thing that he asks for (docs/formats/orders.md).

They are made from the JSON that is sent, as the service makes them.
"""

import base64
import re
import struct
from datetime import UTC, datetime, timedelta
from urllib.parse import unquote

from kedge.by_id import as_recorded
from kedge.model import Json

PAYMENT, TURN, CANCELLATION, DECISION = b"\x01", b"\x02", b"\x03", b"\x04"
ACCOUNT, ACCOUNT_CHANGES, STOP, ACKNOWLEDGEMENT = b"\x05", b"\x06", b"\x08", b"\x09"
HOLD, NOT_AFTER, RETURNS, ATTACHMENT, GROUP = 8, 16, 32, 64, 128
LATEST = 253_402_300_799_999
TIME = re.compile(r"(.{17})(\d\d)(?:\.(\d{1,3})(\d{0,6})\d*)?(.*)")


def works_once(items: list[bytes]) -> bool:
    """A change has no id, so the service carries its order out only once."""
    return items[0][:1] in (ACCOUNT_CHANGES, STOP, ACKNOWLEDGEMENT)


def of_request(bank: str, path: str, body: Json) -> tuple[list[bytes], bool] | None:
    """The items of a write, and whether they stand all together. `None` for what has none."""
    own, is_atomic = _short(bank), bool(body.get("atomic"))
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
            changes = list(map(_account_change, body["changes"]))
            return [ACCOUNT_CHANGES + _varint(len(changes)) + b"".join(changes)], True
        case ["controls", "stop"]:
            return [STOP + own], True
        case ["recoveries", epoch, "acknowledge"]:
            return [ACKNOWLEDGEMENT + own + struct.pack("<Q", int(epoch))], True
    return None


def _payments(own: bytes, body: Json, is_atomic: bool) -> list[bytes]:
    sent, channel = body["payments"], body.get("channel")
    origin = own + _short(channel or "") + struct.pack("<Q", body.get("sequence") or 0)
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
    names = b"".join(_short(payment[name]) for name in ("from", "to", "currency"))
    reference: bytes = payment.get("reference", "").encode()
    return names + struct.pack("<QH", payment["amount"], len(reference)) + reference


def _parts(payment: Json, group: tuple[int, int] | None) -> bytes:
    """Its flags, and then the optional values that they name."""
    parts = {}
    if hold := payment.get("hold"):
        parts[HOLD] = struct.pack("<I", hold["ms"]) + _short(hold.get("decider") or "")
    if time := payment.get("not_after"):
        parts[NOT_AFTER] = _millis(time).to_bytes(6)
    if original := payment.get("returns"):
        parts[RETURNS] = _name(original)
    if (text := payment.get("attachment")) is not None:
        attached = base64.b64decode(text)
        parts[ATTACHMENT] = struct.pack("<H", len(attached)) + attached
    if group:
        parts[GROUP] = struct.pack("<HH", *group)
    return bytes([sum(parts)]) + b"".join(parts.values())


def _account(account: Json) -> bytes:
    names = b"".join(_short(account[name]) for name in ("id", "bank", "currency"))
    return names + struct.pack("<Q", account.get("credit_limit", 0))


def _account_change(change: Json) -> bytes:
    name: bytes = change["id"].encode()
    values = (change.get(field) for field in ("credit_limit", "frozen"))
    options = (b"\0" if value is None else b"\1" + _varint(value) for value in values)
    return _varint(len(name)) + name + b"".join(options)


def _varint(number: int) -> bytes:
    if number < 0x80:
        return bytes([number])
    return bytes([number & 0x7F | 0x80]) + _varint(number >> 7)


def _millis(text: str) -> int:
    """A time between two milliseconds is the later. Digits beyond nanoseconds do not count."""
    found = TIME.fullmatch(text.upper())
    if not found:
        raise ValueError(f"{text!r} is no time")
    to_the_minute, seconds, thousandths, rest, zone = found.groups("")
    minute = datetime.fromisoformat(f"{to_the_minute}00{zone}") - datetime(1970, 1, 1, tzinfo=UTC)
    beyond = int(seconds + thousandths.ljust(3, "0")) + bool(rest.strip("0"))
    return min(max(minute // timedelta(milliseconds=1) + beyond, 0), LATEST)


def _name(named: Json) -> bytes:
    return _short(named["bank"]) + _id(named["id"])


def _id(text: str) -> bytes:
    return _short(as_recorded(text))


def _short(text: str) -> bytes:
    encoded = text.encode()
    return bytes([len(encoded)]) + encoded
