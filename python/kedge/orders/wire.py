"""Numbers, names and times, as the ledger writes them (docs/formats/transactions.md)."""

import re
from datetime import UTC, datetime, timedelta

LATEST = 253_402_300_799_999
TIME = re.compile(r"(.{17})(\d\d)(?:\.(\d{1,3})(\d{0,6})\d*)?(.*)")


def varint(number: int) -> bytes:
    if number < 0x80:
        return bytes([number])
    return bytes([number & 0x7F | 0x80]) + varint(number >> 7)


def short(text: str) -> bytes:
    encoded = text.encode()
    return bytes([len(encoded)]) + encoded


def millis(text: str) -> int:
    """A time between two milliseconds is the later. Digits beyond nanoseconds do not count."""
    found = TIME.fullmatch(text.upper())
    if not found:
        raise ValueError(f"{text!r} is no time")
    to_the_minute, seconds, thousandths, rest, zone = found.groups("")
    minute = datetime.fromisoformat(f"{to_the_minute}00{zone}") - datetime(1970, 1, 1, tzinfo=UTC)
    beyond = int(seconds + thousandths.ljust(3, "0")) + bool(rest.strip("0"))
    return min(max(minute // timedelta(milliseconds=1) + beyond, 0), LATEST)
