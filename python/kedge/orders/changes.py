"""The one item of a request for changes, whose values are in postcard (docs/formats/orders.md)."""

import struct
from collections.abc import Callable
from datetime import date
from typing import Any

from kedge.model import Json
from kedge.orders.wire import millis, short, varint

ACCOUNT_CHANGES, CHANGES, STOP, ACKNOWLEDGEMENT = b"\x06", b"\x07", b"\x08", b"\x09"
Writer = Callable[[Any], bytes]


def of_accounts(changes: list[Json]) -> bytes:
    return ACCOUNT_CHANGES + _list(_account_change)(changes)


def of_directory(changes: list[Json], is_forced: bool = False) -> bytes:
    """Force counts only for a request that removes a replica or a spare."""
    match changes:
        case [{"stop": {"bank": bank}}]:
            return STOP + short(bank)
        case [{"acknowledge_loss": {"bank": bank, "epoch": epoch}}]:
            return ACKNOWLEDGEMENT + short(bank) + struct.pack("<Q", epoch)
    removes = any(each.keys() & {"remove_replica", "remove_spare", "add_spare"} for each in changes)
    return CHANGES + bytes([is_forced and removes]) + _list(_change)(changes)


def _bytes(data: bytes) -> bytes:
    return varint(len(data)) + data


def _string(text: str) -> bytes:
    return _bytes(text.encode())


def _hex(text: str) -> bytes:
    return _bytes(bytes.fromhex(text))


def _date(text: str) -> bytes:
    return varint((date.fromisoformat(text) - date(1970, 1, 1)).days)


def _optional(write: Writer) -> Writer:
    return lambda value: b"\0" if value is None else b"\1" + write(value)


def _list(write: Writer) -> Writer:
    return lambda values: varint(len(values)) + b"".join(map(write, values))


def _fields(**writers: Writer) -> Writer:
    return lambda values: b"".join(write(values.get(name)) for name, write in writers.items())


def _choice(**variants: tuple[int, Writer | None]) -> Writer:
    """In JSON, a variant with no value is its name, and any other an object with that one key."""

    def write(chosen: str | Json) -> bytes:
        ((name, value),) = [(chosen, None)] if isinstance(chosen, str) else chosen.items()
        number, write_value = variants[name]
        return varint(number) + (write_value(value) if write_value else b"")

    return write


_hash = bytes.fromhex
_account_change = _fields(id=_string, credit_limit=_optional(varint), frozen=_optional(varint))
_member = _fields(name=_string, url=_string, key=_hash)
_name, _key, _bank = _fields(name=_string), _fields(key=_hash), _fields(bank=_string)
_approval = _fields(
    statement=_fields(identity=_hash, version=varint, plan=_hash),
    signatures=_list(_fields(key=_hex, signature=_hex)),
)
# The numbers that are missing are those of changes that only the service records.
_change = _choice(
    add_bank=(0, _fields(name=_string, key=_hash)),
    revoke_key=(1, _key),
    add_operator=(2, _key),
    add_replica=(3, _member),
    remove_replica=(4, _name),
    add_mirror=(5, _member),
    remove_mirror=(6, _name),
    snapshot_every=(7, varint),
    add_auditor=(8, _key),
    acknowledge_loss=(9, _fields(bank=_string, epoch=varint)),
    operators_needed=(12, varint),
    approved=(13, _approval),
    add_spare=(14, _member),
    remove_spare=(15, _name),
    site=(16, _fields(name=_string, site=_string)),
    sites_needed=(17, varint),
    banks_follow=(18, _choice(lossless=(0, None), approved=(1, None))),
    add_keeper=(23, _member),
    remove_keeper=(24, _name),
    forget_ids_after=(30, _optional(varint)),
    recover_after_ms=(31, _optional(varint)),
    stop=(32, _bank),
    lift_stop=(33, _fields(bank=_string, version=_optional(varint))),
    credit_cap=(34, _fields(bank=_optional(_string), currency=_string, amount=_optional(varint))),
    release_holds=(35, _fields(epoch=varint)),
    unfreeze=(36, _fields(account=_string, as_of=_optional(varint))),
    require_signatures=(38, _choice(all=(0, None), operators=(1, None), bank=(2, _string))),
    allow_unsigned=(39, _bank),
    day_ends=(40, _fields(minute=varint, zone=_string, posix=_string)),
    postpone_day=(41, _fields(date=_date, until=lambda time: varint(millis(time)))),
    close_day=(42, _fields(date=_date)),
)
