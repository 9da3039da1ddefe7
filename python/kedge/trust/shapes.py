"""The types of the fields in a client's files, by docs/formats/client-files.md.

A shape is a type, a list of one shape, a tuple of alternatives, or a dictionary of them by name.
"""

import json

from kedge.model import Json

_NODES = [{"name": str, "url": str, "key": str}]
CHECKPOINT = {"seqno": int, "root": str}
_CHECKPOINT = (CHECKPOINT, None)
_LISTING = {"ledger": str, "identity": str, "version": int, "previous": (str, None)}
_ROSTER = {**_LISTING, "replicas": _NODES}
_POLICY = {
    "identity": str,
    "version": int,
    "roster": str,
    "banks_follow": str,
    "operators": [str],
    "needed": int,
    "spares": _NODES,
}
_PARENT = {"certificate": str, "roster": _ROSTER, "policy": _POLICY, "superseded": ([str], None)}
_LOSS = {"identity": str, "epoch": int, "after": (int, None)}

STOP = {"claimed": str, "loss": (_LOSS, None), "why": str}
PUBLICATION = {"identity": str, "inode": int, "admits": (STOP, None)}
STATE = {
    "identity": str,
    "certificate": (str, None),
    "replaces": (str, None),
    "supplied": (str, None),
    "roster": (_ROSTER, None),
    "policy": (_POLICY, None),
    "parent": (_PARENT, None),
    "keepers": ({**_LISTING, "keepers": _NODES}, None),
    "checkpoint": _CHECKPOINT,
    "unproved": ([CHECKPOINT], None),
    "owed": _CHECKPOINT,
    "decisions": int,
    "earlier": ([str], None),
    "decided_epoch": (int, None),
    "began_after": (int, None),
    "follow": (str, None),
    "halted": (STOP, None),
    "crossed": (STOP, None),
    "published": (PUBLICATION, None),
}
RECORD = {
    "identity": str,
    "decisions": int,
    "checkpoint": _CHECKPOINT,
}


def read(data: bytes, shape: Json) -> Json:
    """The fields of `shape` that `data` has. A `ValueError` if one is wrong, or missing."""
    try:
        found = json.loads(data)
    except RecursionError:
        raise ValueError("it is nested too deeply") from None
    if not _fits(found, shape):
        raise ValueError("a field is missing, or of the wrong type")
    return {name: found[name] for name in shape if name in found}


def _fits(value: object, shape: object) -> bool:
    match shape:
        case tuple():
            return any(_fits(value, each) for each in shape)
        case [item]:
            return isinstance(value, list) and all(_fits(each, item) for each in value)
        case dict():
            return isinstance(value, dict) and all(_fits(value.get(n), shape[n]) for n in shape)
        case None:
            return value is None
    return type(value) is shape and (type(value) is not int or 0 <= value < 1 << 64)
